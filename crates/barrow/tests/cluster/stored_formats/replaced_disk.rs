//! A disk of an earlier release that returns after the upgrade.

use std::fs;

use anyhow::Result;
use barrow_disk::{DiskIo, ReadOnlyDisk, Volume};
use barrow_protocol::records::{MEMBERS_REGISTER, MemberRecord, decode_record};
use barrow_testkit::wait_until;

use super::{get_archive_directory, run_tar, start_archived_cluster, verify_archived_state};
use crate::configure_cluster;
use crate::repair::wait_for_status;
use crate::salvage::replace_disks;

#[tokio::test]
async fn disk_from_before_the_upgrade_keeps_its_registers_unless_it_was_replaced() -> Result<()> {
    check_returning_disks(11).await
}

#[tokio::test]
async fn replaced_disk_is_recognized_before_the_members_have_recorded_their_incarnations()
-> Result<()> {
    check_returning_disks(0).await
}

#[tokio::test]
async fn cluster_of_the_first_release_is_not_formatted_again() -> Result<()> {
    let archive = get_archive_directory().join("0.1.0.tar.gz");
    let cluster = start_archived_cluster(configure_cluster(), &archive).await?;
    crate::second_format::check_second_format_is_refused(&cluster).await
}

/// Returns a replaced disk and one that was only down, once `min_recorded_count` members have
/// recorded their incarnations.
async fn check_returning_disks(min_recorded_count: usize) -> Result<()> {
    let archive = get_archive_directory().join("0.1.0.tar.gz");
    let cluster = &start_archived_cluster(configure_cluster(), &archive).await?;
    cluster.kill_nodes(0..12).await?;
    cluster.list_disks().iter().try_for_each(|disk| disk.wipe_files())?;
    let config = fs::read(&cluster.config_path)?;
    run_tar(cluster, "-xzf", &archive, &[])?;
    fs::write(&cluster.config_path, config)?;
    let replaced = replace_disks(cluster, 10..11, "old").await?.remove(0);
    cluster.start_nodes(0..10).await?;
    wait_for_status(cluster, "11 disks serve", |it| it["sets"][0]["live_disk_count"] == 11).await?;
    wait_until("the disks have recorded their incarnations", || async {
        let io = DiskIo::new(Volume::from_directory(&cluster.list_disks()[0].path));
        let state = ReadOnlyDisk::new(io, "").read_register(MEMBERS_REGISTER).await?;
        Ok(decode_record::<MemberRecord>(&state.accepted.value.payload)?.0.len()
            >= min_recorded_count)
    })
    .await?;

    cluster.kill_node(10).await?;
    let position = &cluster.list_disks()[10].path;
    fs::remove_dir_all(position).and_then(|()| fs::rename(replaced.path, position))?;
    cluster.start_nodes(10..12).await?;
    wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
        .await?;
    let has_orphan = |index: usize| {
        let files = cluster.list_disks()[index].list_files();
        files.iter().any(|(path, _)| path.extension().is_some_and(|it| it == "orphaned"))
    };
    assert_eq!([10, 11].map(has_orphan), [true, false]);
    verify_archived_state(&cluster.create_client()).await
}
