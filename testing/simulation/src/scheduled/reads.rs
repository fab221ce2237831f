//! Downloads that are running when nodes pause or restart.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::{CompleteRequest, ListedPart};
use barrow_protocol::envelope::{DiskCall, StreamCall};
use barrow_protocol::messages::{ReadShard, RenewLease};
use barrow_set_client::{ObjectStream, PartCheck};
use barrow_types::PartNumber;
use futures::TryStreamExt;
use tokio::time::{sleep, timeout};

use super::parts::{PART_SIZE, create_upload, upload_part};
use super::pause::put_object;
use super::{ONE_SET, delay_calls, drop_calls, run_test, run_test_with_parameters};
use crate::workload::Workload;
use crate::world::Parameters;

/// More than a reader fetches ahead.
const PART_COUNT: PartNumber = 20;

/// Stores a master, and returns its download by node 0 once the first bytes are decoded.
async fn start_download(workload: &Workload<'_>) -> Result<ObjectStream> {
    let (world, key) = (workload.world, &workload.keys[0].name);
    let (id, mut parts) = (create_upload(workload).await?, Vec::new());
    for number in 1..=PART_COUNT {
        let md5 = upload_part(workload, id, number).await?.md5;
        parts.push(ListedPart { number, md5, checksum: None });
    }
    let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
    gateway.complete_upload(CompleteRequest::new(key.clone(), id, parts)).await?;
    let object = gateway.open_object(key).await?;
    let (set, info) = (&object.key.set, &object.info);
    Ok(set.read_object(object.key.register, info, 0..info.size, PartCheck::All).await?)
}

async fn finish_download(download: ObjectStream) -> Result<()> {
    let size = download.try_fold(0, async |size, chunk| Ok(size + chunk.len())).await?;
    ensure!(size == usize::from(PART_COUNT) * PART_SIZE, "the download has {size} bytes");
    Ok(())
}

#[test]
fn download_uses_a_restarted_node_instead_of_waiting_for_a_paused_one() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, download) = (workload.world, start_download(workload).await?);
        world.nodes[8..].iter().for_each(|&node| world.kill_node(node));
        world.get_endpoint(world.nodes[7]).process.pause();
        let restart_node = async {
            sleep(Duration::from_secs(5)).await;
            world.start_node(world.nodes[8]);
        };
        futures::join!(finish_download(download), restart_node).0
    })
}

#[test]
fn download_with_a_long_lease_survives_an_overwrite_after_restarts() -> Result<()> {
    let set_lease = |it: &mut Parameters| it.config.read.lease_duration = Duration::from_hours(1);
    run_test_with_parameters(1, ONE_SET, set_lease, async |workload| {
        let (world, download) = (workload.world, start_download(workload).await?);
        for &node in &world.nodes[1..=5] {
            sleep(Duration::from_secs(10)).await;
            world.restart_node(node);
        }
        put_object(world, &workload.keys[0].name).await?;
        sleep(Duration::from_mins(2)).await;
        finish_download(download).await
    })
}

#[test]
fn download_survives_an_overwrite_on_disks_that_its_leases_did_not_reach() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        drop_calls(world, |_, call| {
            call.method == RenewLease::METHOD && call.address.is_some_and(|it| it.member < 4)
        });
        let download = start_download(workload).await?;
        put_object(world, &workload.keys[0].name).await?;
        sleep(Duration::from_mins(2)).await;
        world.nodes[8..].iter().for_each(|&node| world.kill_node(node));
        finish_download(download).await
    })
}

#[test]
fn download_survives_an_overwrite_and_a_restart_of_disks_that_have_its_leases() -> Result<()> {
    let set_durations = |it: &mut Parameters| {
        it.config.read.lease_duration = Duration::from_secs(30);
        it.config.garbage.grace_period = Duration::from_secs(15);
    };
    run_test_with_parameters(1, ONE_SET, set_durations, async |workload| {
        let world = workload.world;
        let drop_renewals = |members: Range<usize>| {
            drop_calls(world, move |_, call| {
                call.method == RenewLease::METHOD
                    && call.address.is_some_and(|it| members.contains(&it.member))
            })
        };
        drop_renewals(1..5);
        let download = start_download(workload).await?;
        put_object(world, &workload.keys[0].name).await?;
        sleep(Duration::from_mins(1)).await;
        // The restarted disk misses one renewal.
        let rule = drop_renewals(5..6);
        world.restart_node(world.nodes[5]);
        sleep(Duration::from_secs(5)).await;
        world.network.rules.remove_rule(rule);
        sleep(Duration::from_secs(10)).await;
        world.nodes[8..].iter().for_each(|&node| world.kill_node(node));
        finish_download(download).await
    })
}

#[test]
#[should_panic(expected = "known issue")]
fn download_survives_an_overwrite_while_none_of_its_leases_arrives() {
    let is_finished = run_test(1, ONE_SET, async |workload| {
        let (world, download) = (workload.world, start_download(workload).await?);
        // To the disks, this is the same as a gateway that is paused or dead.
        let rule = drop_calls(world, |_, call| call.method == RenewLease::METHOD);
        put_object(world, &workload.keys[0].name).await?;
        sleep(Duration::from_mins(2)).await;
        world.network.rules.remove_rule(rule);
        Ok(finish_download(download).await.is_ok())
    });
    assert!(is_finished.unwrap(), "known issue");
}

#[test]
fn hedges_that_reach_silent_disks_do_not_multiply_their_delays() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let download = start_download(workload).await?;
        delay_calls(workload.world, |_, call| {
            let delay_ms = if call.address?.member < 4 { 3_600_000 } else { 200 };
            (call.method == ReadShard::METHOD).then_some(Duration::from_millis(delay_ms))
        });
        timeout(Duration::from_secs(10), finish_download(download)).await?
    })
}
