//! Read-only disks among the only 8 that are reachable.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::ListRequest;
use barrow_protocol::reports::Availability;
use barrow_types::{READ_QUORUM, SET_SIZE};
use tokio::time::sleep;

use super::holder_counts::{list_keys_at_risk, put_inline_object, store_part};
use super::parts::{create_upload, upload_part};
use super::{ONE_SET, create_upload_on, run_test};
use crate::client::send_request_to;
use crate::workload::Workload;
use crate::world::{Snapshot, World};

const SETTLING_TIME: Duration = Duration::from_secs(30);

fn make_drives_read_only(workload: &Workload<'_>, count: usize) {
    for drive in &workload.world.sets[0].drives[..count] {
        drive.change_faults(|it| it.is_read_only = true);
    }
}

/// Checks that the first 8 nodes give the same record as all 12, before and after their restart.
async fn check_reads_from_eight_disks(workload: &Workload<'_>) -> Result<()> {
    let world = workload.world;
    let read_record = async || {
        sleep(SETTLING_TIME).await;
        let key = workload.keys[0].name.clone();
        let read = send_request_to(world, world.nodes[0], async move |it| {
            it.node.gateway.locate_key(&key).await.map(|(_, record)| record)
        });
        read.await
    };
    let expected = read_record().await?;
    ensure!(expected.get_object().is_some());
    let (survivors, others) = world.nodes.split_at(READ_QUORUM);
    others.iter().for_each(|&node| world.kill_node(node));
    ensure!(read_record().await? == expected);
    survivors.iter().for_each(|&node| world.kill_node(node));
    survivors.iter().for_each(|&node| world.start_node(node));
    ensure!(read_record().await? == expected);
    Ok(())
}

#[test]
fn read_only_disks_count_in_the_read_of_a_change_that_they_missed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        workload.put_version(false).await?;
        sleep(SETTLING_TIME).await;
        make_drives_read_only(workload, 3);
        workload.put_version(false).await?;
        check_reads_from_eight_disks(workload).await
    })
}

#[test]
fn set_of_read_only_disks_starts_and_serves_reads() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        workload.put_version(false).await?;
        sleep(SETTLING_TIME).await;
        make_drives_read_only(workload, SET_SIZE);
        check_reads_from_eight_disks(workload).await
    })
}

#[test]
fn disk_that_becomes_read_only_after_a_failed_write_serves_reads() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let drive = &workload.world.sets[0].drives[0];
        sleep(SETTLING_TIME).await;
        drive.change_faults(|it| it.sync_error_rate = 1.0);
        workload.put_version(false).await?;
        drive.change_faults(|it| (it.sync_error_rate, it.is_read_only) = (0.0, true));
        check_reads_from_eight_disks(workload).await
    })
}

#[test]
fn four_blank_disks_catch_up_from_eight_that_include_a_read_only_one() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        workload.put_version(false).await?;
        sleep(SETTLING_TIME).await;
        make_drives_read_only(workload, 1);
        for member in READ_QUORUM..SET_SIZE {
            workload.world.sets[0].replace_files(member, Snapshot::new_empty());
        }
        sleep(SETTLING_TIME).await;
        workload.put_version(false).await
    })
}

/// Refuses a change on 7 disks and a read-only one, and then reads and lists its key. One of the 7 has
/// the record as a copy, which it takes before the refusal if `copies_first`.
async fn read_after_refused_change(workload: &Workload<'_>, copies_first: bool) -> Result<bool> {
    let (world, key) = (workload.world, &workload.keys[0].name);
    let gateway = &world.get_endpoint(world.nodes[1]).node.gateway.clone();
    world.kill_node(world.nodes[5]);
    let id = create_upload_on(gateway, key).await?;
    sleep(SETTLING_TIME).await;
    if copies_first {
        world.start_node(world.nodes[5]);
        sleep(SETTLING_TIME).await;
    }
    make_drives_read_only(workload, 1);
    world.nodes[READ_QUORUM..].iter().for_each(|&node| world.kill_node(node));
    ensure!(gateway.guess_owner(key, None).change_record(|it| it.abort_upload(id)).await.is_err());
    if !copies_first {
        world.start_node(world.nodes[5]);
    }
    sleep(SETTLING_TIME).await;
    let Ok((_, record)) = gateway.locate_key(key).await else { return Ok(false) };
    let request = ListRequest { bucket: key.bucket.clone(), limit: 10, ..Default::default() };
    ensure!(gateway.list_uploads(&request, None).await?.entries.len() == 1);
    ensure!(record.find_upload(id).is_some());
    Ok(true)
}

#[test]
#[should_panic(expected = "known issue")]
fn failed_change_leaves_a_key_readable_from_seven_disks_and_a_read_only_one() {
    let result = run_test(1, ONE_SET, async |it| read_after_refused_change(it, true).await);
    assert!(result.unwrap(), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn copy_that_follows_a_failed_change_counts_beside_a_read_only_disk() {
    let result = run_test(1, ONE_SET, async |it| read_after_refused_change(it, false).await);
    assert!(result.unwrap(), "known issue");
}

/// Leaves 8 disks, of which the last is read-only.
async fn leave_eight_disks(world: &World, is_reopened: bool) {
    sleep(SETTLING_TIME).await;
    world.sets[0].drives[READ_QUORUM - 1].change_faults(|it| it.is_read_only = true);
    if is_reopened {
        world.restart_node(world.nodes[READ_QUORUM - 1]);
    }
    world.nodes[READ_QUORUM..].iter().for_each(|&node| world.kill_node(node));
    sleep(2 * SETTLING_TIME).await;
}

#[test]
fn at_risk_counts_a_disk_that_was_reopened_read_only() -> Result<()> {
    [true, false].into_iter().try_for_each(|is_completed| {
        run_test(1, ONE_SET, async |workload| {
            let world = workload.world;
            store_part(workload, is_completed).await?;
            leave_eight_disks(world, true).await;
            let availability = list_keys_at_risk(world).await?[0].availability;
            assert_eq!(availability, Availability::Readable, "is_completed={is_completed}");
            Ok(())
        })
    })
}

#[test]
fn file_that_a_read_only_disk_lacks_proves_no_loss() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        store_part(workload, true).await?;
        sleep(SETTLING_TIME).await;
        for drive in &world.sets[0].drives[READ_QUORUM - 1..] {
            let shards = drive.list_files().into_keys().filter(|path| path.ends_with(".shard"));
            shards.for_each(|path| drive.remove_path(&path));
        }
        leave_eight_disks(world, true).await;
        world.nodes[READ_QUORUM..].iter().for_each(|&node| world.start_node(node));
        sleep(SETTLING_TIME).await;
        assert_eq!(list_keys_at_risk(world).await?[0].availability, Availability::Unavailable);
        Ok(())
    })
}

#[test]
fn parts_are_listed_from_seven_disks_and_a_read_only_one() -> Result<()> {
    [false, true].into_iter().try_for_each(|is_reopened| {
        run_test(1, ONE_SET, async |workload| {
            let (world, id) = (workload.world, create_upload(workload).await?);
            upload_part(workload, id, 1).await?;
            let expected = upload_part(workload, id, 1).await?.md5;
            leave_eight_disks(world, is_reopened).await;
            let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
            let parts = gateway.list_parts(&workload.keys[0].name, id).await?.parts;
            assert_eq!(Vec::from_iter(parts.iter().map(|part| part.md5)), [expected]);
            Ok(())
        })
    })
}

#[test]
fn read_only_disk_is_no_holder_of_an_inline_object_that_it_missed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        sleep(SETTLING_TIME).await;
        make_drives_read_only(workload, 1);
        put_inline_object(workload).await?;
        world.nodes[9..].iter().for_each(|&node| world.kill_node(node));
        for _ in 0..2 {
            let keys = list_keys_at_risk(world).await?;
            assert_eq!(Vec::from_iter(keys.iter().map(|key| key.live_holders)), [8]);
            assert_eq!(workload.get_status().await?.health.get_exit_code(), 2);
            sleep(2 * SETTLING_TIME).await;
        }
        Ok(())
    })
}
