//! Read-only disks among the only 8 that are reachable.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::messages::RiskCursor;
use barrow_protocol::reports::Availability;
use barrow_types::{READ_QUORUM, SET_SIZE, SetId};
use tokio::time::sleep;

use super::holder_counts::store_part;
use super::{ONE_SET, create_upload_on, run_test};
use crate::client::send_request_to;
use crate::workload::Workload;
use crate::world::Snapshot;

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

#[test]
#[should_panic(expected = "known issue")]
fn failed_change_leaves_a_key_readable_from_seven_disks_and_a_read_only_one() {
    let result = run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let gateway = &world.get_endpoint(world.nodes[1]).node.gateway.clone();
        // This member gets the record as a copy.
        world.kill_node(world.nodes[5]);
        create_upload_on(gateway, key).await?;
        sleep(SETTLING_TIME).await;
        world.start_node(world.nodes[5]);
        sleep(SETTLING_TIME).await;
        make_drives_read_only(workload, 1);
        world.nodes[READ_QUORUM..].iter().for_each(|&node| world.kill_node(node));
        gateway.locate_key(key).await?;
        ensure!(gateway.change_key(key, |_| ()).await.is_err());
        sleep(SETTLING_TIME).await;
        Ok(gateway.locate_key(key).await.is_ok())
    });
    assert!(result.unwrap(), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn at_risk_counts_a_disk_that_was_reopened_read_only() {
    let result = run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        store_part(workload, true).await?;
        sleep(SETTLING_TIME).await;
        make_drives_read_only(workload, 1);
        world.restart_node(world.nodes[0]);
        world.nodes[READ_QUORUM..].iter().for_each(|&node| world.kill_node(node));
        sleep(SETTLING_TIME).await;
        let node = world.get_endpoint(world.nodes[1]).node.clone();
        let start = RiskCursor::Object(String::new());
        Ok(node.administration.list_keys_at_risk(SetId(0), start).await?.page.objects[0]
            .availability)
    });
    assert_eq!(result.unwrap(), Availability::Readable, "known issue");
}
