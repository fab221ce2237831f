//! Shards that members miss, and hints that arrive late or too slowly.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_disk::UploadFile;
use barrow_gateway::{ListedPart, PutRequest};
use barrow_protocol::envelope::{DiskCall, StreamCall};
use barrow_protocol::messages::{
    CancelShard, ClaimShard, OfferHints, ReadInventory, StoreManifest, WriteHint, WriteShard,
};
use barrow_types::UploadRef;
use tokio::time::{Instant, sleep};

use super::holder_counts::sample_status;
use super::status::{SECOND, Upload, can_stop_node};
use super::{ONE_SET, delay_calls, delay_method, drop_calls, run_test};
use crate::client::{Payload, send_request_to};
use crate::wait::wait_until;
use crate::workload::Workload;
use crate::world::World;

/// The gateway of an [`Upload`] is node 0, so a member on another node is chosen to miss the shard.
fn find_absent_member(workload: &Workload<'_>) -> usize {
    let world = workload.world;
    usize::from(world.sets[0].get_node(0) == world.nodes[0])
}

/// Stores part 1 while a member is down, and then starts that member.
async fn store_part_without_member<'a>(
    workload: &'a Workload<'a>,
    size: usize,
) -> Result<(Upload<'a>, ListedPart)> {
    // A new cluster reaches the version that has hints within seconds.
    sleep(Duration::from_mins(1)).await;
    let (world, upload) = (workload.world, Upload::create(workload).await?);
    world.kill_node(world.sets[0].get_node(find_absent_member(workload)));
    workload.fixed_payload_size.set(100);
    // The gateway learns of the failure from this.
    workload.get_status().await?;
    world.get_endpoint(world.nodes[0]).node.cluster.list_sets()[0].measure_load().await;
    let part = upload.send_part(1, Payload::generate_with_size(&world.random, size)).await?;
    Ok((upload, part))
}

/// Starts the absent member, and returns once its hint is on the network, where it stays for `delay`.
async fn start_delayed_delivery(workload: &Workload<'_>, delay: Duration) -> Result<()> {
    let (world, is_sent) = (workload.world, Arc::new(AtomicBool::new(false)));
    let flag = is_sent.clone();
    delay_calls(world, move |_, call| {
        (call.method == WriteHint::METHOD).then_some(delay).inspect(|_| flag.store(true, Relaxed))
    });
    world.start_node(world.sets[0].get_node(find_absent_member(workload)));
    let deadline = Instant::now() + Duration::from_mins(1);
    while !is_sent.load(Relaxed) {
        ensure!(Instant::now() < deadline, "the gateway sends no hint");
        sleep(SECOND / 100).await;
    }
    Ok(())
}

/// Returns a counter of the calls of `method` from now on, unless an earlier rule applies to them.
fn count_calls(world: &World, method: &'static str) -> Arc<AtomicUsize> {
    let call_count = Arc::new(AtomicUsize::new(0));
    let counter = call_count.clone();
    delay_calls(world, move |_, call| {
        counter.fetch_add(usize::from(call.method == method), Relaxed);
        None
    });
    call_count
}

async fn wait_for_twelve_holders(workload: &Workload<'_>) -> Result<()> {
    wait_until("the object has 12 holders", async || {
        let counts = sample_status(workload.world).await?.objects_by_live_holders;
        Ok((counts[12] == 1).then_some(()).context("it has fewer"))
    })
    .await
}

#[test]
fn late_hint_of_a_replaced_part_does_not_bring_that_part_back() -> Result<()> {
    for is_published_first in [false, true] {
        run_test(1, ONE_SET, async |workload| {
            let (world, key) = (workload.world, &workload.keys[0].name);
            let (upload, _) = store_part_without_member(workload, 100).await?;
            let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
            let old_part = gateway.list_parts(key, upload.1).await?.parts.remove(0);
            let old_path = UploadFile::Shard(old_part).get_path(UploadRef::new(key, upload.1));
            // A replacement may wait for 2 s, and a delivery may take 3 s.
            start_delayed_delivery(workload, 29 * SECOND / 10).await?;

            let new_part = upload.send_part(1, workload.generate_payload()).await?;
            if !is_published_first {
                sleep(10 * SECOND).await;
                let listed = gateway.list_parts(key, upload.1).await?.parts.remove(0);
                ensure!(listed.md5 == new_part.md5, "ListParts shows the replaced body");
            }
            upload.complete(new_part).await?;
            sleep(10 * SECOND).await;
            wait_for_twelve_holders(workload).await?;
            wait_until("no drive has the replaced shard", async || {
                let copies = world.sets[0].find_copies(&old_path);
                Ok(copies.is_empty().then_some(()).context("a drive has it"))
            })
            .await
        })
        .with_context(|| format!("is_published_first={is_published_first}"))?;
    }
    Ok(())
}

#[test]
fn gateway_with_a_slow_link_does_not_keep_repair_from_rebuilding_its_hints() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (upload, part) = store_part_without_member(workload, 100).await?;
        upload.complete(part).await?;
        start_delayed_delivery(workload, Duration::from_mins(10)).await?;
        let started_at = Instant::now();
        wait_for_twelve_holders(workload).await?;
        ensure!(started_at.elapsed() < 25 * SECOND, "repair took {:?}", started_at.elapsed());
        Ok(())
    })
}

#[test]
fn can_stop_waits_for_a_hint_that_permits_the_stop() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let (upload, _) = store_part_without_member(workload, 100).await?;
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let part = gateway.list_parts(key, upload.1).await?.parts.remove(0);
        let path = UploadFile::Shard(part).get_path(UploadRef::new(key, upload.1));
        start_delayed_delivery(workload, 29 * SECOND / 10).await?;
        ensure!(can_stop_node(world, 11, 11).await?, "the check has not waited for the hint");
        ensure!(world.sets[0].find_copies(&path).len() == 12, "the hint has not arrived");
        Ok(())
    })
}

#[test]
fn hint_becomes_the_eighth_shard_of_a_set_without_a_write_quorum() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let (upload, _) = store_part_without_member(workload, 100).await?;
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let part = gateway.list_parts(key, upload.1).await?.parts.remove(0);
        let path = UploadFile::Shard(part).get_path(UploadRef::new(key, upload.1));
        let rule = drop_calls(world, |_, call| {
            [OfferHints::METHOD, ClaimShard::METHOD].contains(&call.method)
        });
        world.start_node(world.sets[0].get_node(find_absent_member(workload)));
        sleep(20 * SECOND).await;
        world.nodes[8..].iter().for_each(|&node| world.kill_node(node));
        sleep(10 * SECOND).await;
        ensure!(world.sets[0].find_copies(&path).len() == 11, "the shard has arrived too early");
        world.network.rules.remove_rule(rule);
        sleep(20 * SECOND).await;
        ensure!(world.sets[0].find_copies(&path).len() == 12, "the hint has not arrived");
        Ok(())
    })
}

#[test]
fn repair_does_not_begin_an_object_whose_hints_are_offered() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (upload, part) = store_part_without_member(workload, 100).await?;
        upload.complete(part).await?;
        start_delayed_delivery(workload, 29 * SECOND / 10).await?;
        sleep(SECOND / 2).await;
        let claim_count = count_calls(workload.world, ClaimShard::METHOD);
        wait_for_twelve_holders(workload).await?;
        ensure!(claim_count.load(Relaxed) == 0, "repair has claimed a shard that has a hint");
        Ok(())
    })
}

#[test]
fn member_defers_a_new_shard_while_a_complete_waits_for_its_hint() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        // A disk that has just started expects to need 1 s for each shard, so the last ones lack credit.
        let (upload, part) = store_part_without_member(workload, 12_000_000).await?;
        let world = workload.world;
        for number in 2..=6 {
            upload
                .send_part(number, Payload::generate_with_size(&world.random, 12_000_000))
                .await?;
        }
        // Only the Complete of a long upload waits that long for a twelfth holder.
        sleep(Duration::from_mins(3)).await;
        let other_upload = Upload::create(workload).await?;
        let [cancel_count, hint_count] =
            [CancelShard::METHOD, WriteHint::METHOD].map(|method| count_calls(world, method));
        start_delayed_delivery(workload, 2 * SECOND).await?;
        // The member's reply must be among the first 9, or the gateway does not retain its shard.
        let member = find_absent_member(workload);
        delay_calls(world, move |_, call| {
            let is_for_other = call.address.is_some_and(|address| address.member != member);
            (call.method == WriteShard::METHOD && is_for_other).then_some(SECOND / 5)
        });
        let send_other_part = async {
            sleep(SECOND).await;
            other_upload.send_part(1, workload.generate_payload()).await
        };
        futures::try_join!(upload.complete(part), send_other_part)?;
        ensure!(cancel_count.load(Relaxed) == 1, "the member has not deferred its shard");
        wait_until("the deferred shard is delivered", async || {
            let count = hint_count.load(Relaxed);
            Ok((count == 7).then_some(()).with_context(|| format!("{count} hints were sent")))
        })
        .await
    })
}

#[test]
fn complete_of_a_short_upload_waits_for_its_tenth_holder() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        let nodes = (2..12).map(|member| world.sets[0].get_node(member));
        let other_nodes = Vec::from_iter(nodes.filter(|&node| node != world.nodes[0]).take(2));
        sleep(Duration::from_mins(1)).await;
        other_nodes.iter().for_each(|&node| world.kill_node(node));
        // The disks expect to need longer for a shard than a short upload waits for further holders.
        let (upload, part) = store_part_without_member(workload, 20_000_000).await?;
        let manifest_count = count_calls(world, StoreManifest::METHOD);
        other_nodes.iter().for_each(|&node| world.start_node(node));
        start_delayed_delivery(workload, 29 * SECOND / 10).await?;
        sleep(SECOND).await;
        upload.complete(part).await?;
        let count = manifest_count.load(Relaxed);
        ensure!(count >= 10, "only {count} members have got the manifest");
        Ok(())
    })
}

#[test]
fn complete_replaces_a_tenth_holder_that_does_not_store_the_manifest() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let upload = Upload::create(workload).await?;
        let part = upload.send_part(1, workload.generate_payload()).await?;
        sleep(10 * SECOND).await;
        // Members 10 and 11 miss the inventories until member 9 has held back its manifest.
        let (is_held_back, is_replaced) =
            (AtomicBool::new(false), Arc::new(AtomicBool::new(false)));
        let flag = is_replaced.clone();
        delay_calls(workload.world, move |_, call| match (call.method, call.address?.member) {
            (ReadInventory::METHOD, 10..) if !is_held_back.load(Relaxed) => Some(2 * SECOND),
            (StoreManifest::METHOD, 9) => {
                Some(20 * SECOND).inspect(|_| is_held_back.store(true, Relaxed))
            }
            (StoreManifest::METHOD, 10..) => {
                flag.store(true, Relaxed);
                None
            }
            _ => None,
        });
        upload.complete(part).await?;
        ensure!(is_replaced.load(Relaxed), "the object was published with 9 holders");
        Ok(())
    })
}

#[test]
fn put_object_replaces_a_holder_that_fails_between_its_shard_and_its_manifest() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        sleep(Duration::from_mins(1)).await;
        let (world, request) = (workload.world, PutRequest::new(workload.keys[0].name.clone()));
        world.nodes[9..].iter().for_each(|&node| world.kill_node(node));
        let rule = delay_method(world, StoreManifest::METHOD, 15 * SECOND);
        let payload = Payload::generate_with_size(&world.random, 100_000);
        let put_object = send_request_to(world, world.nodes[0], async |it| {
            it.put_object(request, payload).await
        });
        let move_fault = async {
            sleep(5 * SECOND).await;
            world.nodes[9..].iter().for_each(|&node| world.start_node(node));
            sleep(5 * SECOND).await;
            world.network.rules.remove_rule(rule);
            world.kill_node(world.nodes[8]);
        };
        futures::join!(put_object, move_fault).0?;
        world.start_node(world.nodes[8]);
        wait_for_twelve_holders(workload).await
    })
}
