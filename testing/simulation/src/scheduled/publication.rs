//! Interleavings with a publication that the random faults seldom cause.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_gateway::{CompleteRequest, ListedPart, PutRequest};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{ClaimShard, ListChangedUploads, ListVersions, StoreManifest};
use barrow_protocol::reports::Health;
use barrow_types::SET_SIZE;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{ONE_SET, delay_method, run_test, search_seeds};
use crate::client::{Payload, send_request, send_request_to};
use crate::faults::{Incident, state_loss};
use crate::operations::get::{ReadOutcome, head_version};
use crate::operations::status::observe_object;
use crate::operations::upload::upload_master;
use crate::wait::wait_until;
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions, DriveSet, Snapshot, World};

const FAULT_DURATION: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Below the timeout of the call.
const POLL_DELAY: Duration = Duration::from_secs(2);

/// Leaves everything on `set` with 9 shards permanently, and returns when nothing else is degraded.
pub async fn empty_disks_without_repair(workload: &Workload<'_>, set: &DriveSet) -> Result<()> {
    let world = workload.world;
    // The stragglers finish first.
    sleep(FAULT_DURATION).await;
    delay_method(world, ClaimShard::METHOD, Duration::from_hours(1));
    for member in 9..SET_SIZE {
        world.kill_node(set.get_node(member));
        set.replace_files(member, Snapshot::new_empty());
        world.start_node(set.get_node(member));
    }
    sleep(FAULT_DURATION).await;
    wait_until("the emptied disks have caught up", async || {
        let is_caught_up = set.disks.iter().all(|&disk| world.is_caught_up(disk));
        let is_degraded = workload.get_status().await?.health == Health::Degraded;
        Ok((is_caught_up && is_degraded).then_some(()).context("the set has another state"))
    })
    .await
}

/// Runs `publish`. `member` is rolled back during its publishing round, and misses the record.
pub async fn roll_back_during_publication<T>(
    world: &World,
    set: &DriveSet,
    member: usize,
    publish: impl Future<Output = T>,
) -> T {
    // Otherwise anti-entropy delivers the record before Complete returns.
    let stop_anti_entropy = async {
        while !set.state_losses.lock().iter().any(|loss| loss.recovery.is_some()) {
            sleep(POLL_INTERVAL).await;
        }
        let node = set.get_node(member);
        world.network.rules.add_rule(move |message| {
            let is_match =
                message.sender == node && message.get_envelope().method == ListVersions::METHOD;
            is_match.then_some(Disruptions { request: Disruption::Loss, ..Default::default() })
        });
        std::future::pending().await
    };
    let (node, duration) = (set.get_node(member), FAULT_DURATION);
    let incident = Incident { world, set, member, node, message: None, duration };
    let fault = state_loss::roll_back_during_publication(&incident);
    tokio::select! {
        biased;
        ((), result) = futures::future::join(fault, publish) => result,
        never = stop_anti_entropy => never,
    }
}

#[test]
fn status_shows_a_holder_that_was_rolled_back_during_the_publication() -> Result<()> {
    search_seeds("the member that was rolled back is recorded as a holder", |seed| {
        run_test(seed, ONE_SET, async |workload| {
            let (world, key) = (workload.world, &workload.keys[0]);
            // A key with an object stays on its set.
            upload_master(workload, key).await?;
            let ReadOutcome::Found(object) = head_version(workload, key, None).await? else {
                return Ok(false);
            };
            let set = world.find_set(&key.name, object.upload_id);
            let member = world.random.generate_in(..SET_SIZE);
            let publish = async {
                upload_master(workload, key).await?;
                observe_object(workload, key).await
            };
            roll_back_during_publication(world, set, member, publish).await
        })
    })
}

#[test]
fn status_shows_a_degraded_upload_that_is_published_while_it_runs() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let id = super::create_upload_on(&gateway, key).await?;
        let payload = Payload::generate(&world.random);
        let parts = vec![ListedPart { number: 1, md5: payload.md5, checksum: None }];
        let name = key.clone();
        send_request(world, async move |connection| {
            connection.upload_part(&name, (id, 1), 1, connection.open_body(payload, true)).await
        })
        .await?;
        empty_disks_without_repair(workload, world.find_set(key, id)).await?;

        delay_method(world, ListChangedUploads::METHOD, POLL_DELAY);
        let complete = async {
            sleep(POLL_DELAY / 2).await;
            gateway.complete_upload(CompleteRequest::new(key.clone(), id, parts)).await
        };
        let (status, object) = futures::join!(workload.get_status(), complete);
        object?;
        ensure!(status?.health == Health::Degraded, "the status misses the part with 9 shards");
        Ok(())
    })
}

#[test]
fn put_whose_key_is_revoked_after_its_body_publishes_nothing() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        for size in [1000, 100_000] {
            let mut payload = Payload::generate_with_size(&world.random, size);
            payload.is_key_revoked_after_body = true;
            let request = PutRequest::new(key.clone());
            let result =
                send_request(world, async |it| it.put_object(request, payload).await).await;
            assert_eq!(result, Err(StoreError::Body), "{size} bytes");
        }
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        assert_eq!(gateway.open_object(key).await.err(), Some(StoreError::NoSuchKey));
        Ok(())
    })
}

#[test]
fn put_object_succeeds_if_a_restart_voids_receipts_while_others_are_late() -> Result<()> {
    // The disks of the last node start again. In the first case that voids their own receipts. In the
    // second they reply afterwards, which voids the 6 receipts that do not know of those starts.
    for late_indexes in [4..5, 3..6] {
        run_test(1, &[(6, 2)], async |workload| {
            sleep(Duration::from_mins(1)).await;
            let (world, key) = (workload.world, &workload.keys[0].name);
            let late_nodes = world.nodes[late_indexes.clone()].to_vec();
            let (sender, mut manifest_sent) = watch::channel(());
            world.network.rules.add_rule(move |message| {
                let is_manifest = message.get_envelope().method == StoreManifest::METHOD;
                let request = Disruption::Delay(Duration::from_secs(3));
                (is_manifest && late_nodes.contains(&message.receiver)).then(|| {
                    sender.send_replace(());
                    Disruptions { request, ..Default::default() }
                })
            });
            let request = PutRequest::new(key.clone());
            let payload = Payload::generate_with_size(&world.random, 100_000);
            let put_object = send_request_to(world, world.nodes[0], async |it| {
                it.put_object(request, payload).await
            });
            let reopen_disks = async {
                _ = manifest_sent.changed().await;
                sleep(Duration::from_millis(200)).await;
                for slot in &world.get_endpoint(world.nodes[5]).node.slots {
                    slot.get_opening().expect("the disk is open").disk.close().await;
                }
            };
            Ok(futures::join!(put_object, reopen_disks).0?)
        })
        .with_context(|| format!("with late nodes {late_indexes:?}"))?;
    }
    Ok(())
}
