//! Salvage of disks of release 0.2.0, whose resets chose no new generation. `BARROW_RELEASE_BINARY`
//! must be that release.

use std::ops::Range;

use anyhow::Result;
use barrow_testkit::{Cluster, Disk, wait_until};

use crate::lost_objects::reset_set;
use crate::salvage::{check_salvage, list_versions, replace_disks, run_salvage};
use crate::salvage_order::{reset_with_stopped_survivors, stop_survivors};
use crate::stored_formats::release::start_release;
use crate::{BUCKET, wait_for_answer};

/// Makes later commands and starts of nodes use this build.
pub fn select_current_binary(cluster: &mut Cluster) {
    cluster.binary = env!("CARGO_BIN_EXE_barrow").into();
    cluster.nodes.iter_mut().for_each(|node| node.command[0] = env!("CARGO_BIN_EXE_barrow").into());
}

/// Returns the lost disks. The nodes after `lost_nodes` must be down.
pub async fn reset_with_release(cluster: &Cluster, lost_nodes: Range<usize>) -> Result<Vec<Disk>> {
    let old_disks = replace_disks(cluster, lost_nodes.clone(), "earlier").await?;
    cluster.start_nodes(lost_nodes.end..12).await?;
    wait_until("the release has reset the set", || async {
        cluster.try_command(&["admin", "reset-set", "0", "--accept-data-loss"]).await?;
        Ok(cluster.get_status().await?["sets"][0]["live_disk_count"] == 12)
    })
    .await?;
    Ok(old_disks)
}

#[tokio::test]
#[ignore = "needs the executable of release 0.2.0"]
async fn salvage_repeats_the_deletions_that_the_survivors_missed_under_the_release() -> Result<()> {
    let (cluster, _) = &mut start_release(1).await?;
    let client = &cluster.create_node_client(0);
    let upload = client.create_upload(BUCKET, "master").await?;
    let part = client.upload_part(&upload, 1, "content").await?;
    for key in ["deleted", "master"] {
        client.put_object(BUCKET, key, "placeholder").await?;
    }
    stop_survivors(cluster).await?;
    for key in ["deleted", "master"] {
        wait_for_answer(async || client.delete_object(BUCKET, key).await).await??;
    }
    client.complete_upload(&upload, &[part]).await?;
    select_current_binary(cluster);
    let old_disks = reset_with_stopped_survivors(cluster, "old").await?;

    check_salvage(cluster, &old_disks, "--yes", (0, "Versions restored: 1, removed: 2.")).await?;
    assert_eq!(client.get_object(BUCKET, "master").await?, "content");
    assert_eq!(client.get_object(BUCKET, "deleted").await.unwrap_err().get_code(), "NoSuchKey");
    Ok(())
}

/// Loses the set before and after a reset by the release. Returns the disks of the first loss, those of
/// both, and the ids of all versions of one key.
pub async fn lose_two_histories(
    cluster: &mut Cluster,
) -> Result<(Vec<Disk>, Vec<Disk>, Vec<String>)> {
    let client = &cluster.create_node_client(0);
    client.set_versioning(BUCKET, "Enabled").await?;
    let mut ids = vec![client.put_version(BUCKET, "master", "earlier").await?];
    cluster.wait_until_healthy().await?;
    let earlier_disks = reset_with_release(cluster, 0..12).await?;
    wait_for_answer(async || client.create_bucket(BUCKET).await).await??;
    client.set_versioning(BUCKET, "Enabled").await?;
    // Each node begins a new round, so the later history has the higher ballot.
    for node in 0..12 {
        ids.insert(
            0,
            cluster.create_node_client(node).put_version(BUCKET, "master", "later").await?,
        );
    }
    cluster.wait_until_healthy().await?;
    select_current_binary(cluster);
    let all_disks = [replace_disks(cluster, 0..8, "old").await?, earlier_disks.clone()].concat();
    cluster.kill_nodes(8..12).await?;
    cluster.start_nodes(8..12).await?;
    reset_set(cluster).await.map(|()| (earlier_disks, all_disks, ids))
}

#[tokio::test]
#[ignore = "needs the executable of release 0.2.0"]
async fn disks_of_two_histories_neither_hide_nor_remove_a_version() -> Result<()> {
    let (cluster, _) = &mut start_release(1).await?;
    let (earlier_disks, all_disks, ids) = lose_two_histories(cluster).await?;
    let client = &cluster.create_node_client(0);
    check_salvage(cluster, &all_disks, "--yes", (2, "uncertain: 1.")).await?;
    // Salvage would otherwise find the survivors of the later history.
    cluster.run_command(&["admin", "erase-retired", "0", "--accept-data-loss"]).await?;
    check_salvage(cluster, &earlier_disks, "--yes", (0, "")).await?;
    assert_eq!(list_versions(client).await?, ids);
    run_salvage(cluster, &all_disks, "--yes").await?;
    assert_eq!(list_versions(client).await?, ids);
    Ok(())
}
