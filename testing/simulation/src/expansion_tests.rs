//! Late messages during an expansion and a reset. Set 0 is the first set, and set 1 is added.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use barrow_consensus::Request;
use barrow_gateway::{CompleteRequest, ListedPart};
use barrow_node::Node;
use barrow_placement::ClusterMap;
use barrow_protocol::envelope::{DiskCall, Envelope, NodeCall};
use barrow_protocol::messages::{
    AnnounceExpansions, ListVersions, Propose, ReadVote, RestoreRegisters,
};
use barrow_protocol::records::{DeleteRequest, ExpansionPhase, ExpansionRecord, decode_record};
use barrow_protocol::reports::Health;
use barrow_types::{ClusterId, NodeId, ObjectKey, READ_QUORUM, SET_SIZE, SetId, UploadId};
use tokio::time::{Instant, sleep, sleep_until};

use crate::convergence::wait_until;
use crate::workload::client::{Payload, retry_request, send_request};
use crate::world::{Random, Snapshot, World};
use crate::{prepare_cluster, start_and_run_world};

const FIRST_SET: SetId = SetId(0);
const ADDED_SET: SetId = SetId(1);
/// A call with this delay arrives after the test has ended.
const ENDLESS_DELAY: Duration = Duration::from_hours(24);
const SETTLING_TIME: Duration = Duration::from_mins(1);
const MAX_PLACEMENT_ATTEMPTS: usize = 8;

/// Runs `test` with a key of an existing bucket, once node 0 has learned that set 1 is active.
fn run_after_expansion(
    delay_rule: fn(NodeId, &Envelope) -> Option<Duration>,
    test: impl AsyncFnOnce(&World, &ObjectKey) -> Result<()>,
) -> Result<()> {
    let start_world = |seed| {
        let map = ClusterMap::new_uniform(ClusterId([1; 16]), SET_SIZE, 1)?;
        let layouts = map.list_nodes().map(|node| {
            let mut layout = map.get_node(node).clone();
            layout.name.insert_str(0, "added-");
            layout
        });
        Ok(World::start_with_map(Random::from_seed(seed), map.add_nodes(layouts.collect())?))
    };
    start_and_run_world(1, start_world, async |workload| {
        let world = workload.world;
        world.network.faults.lock().delay_rule = Some(Box::new(delay_rule));
        prepare_cluster(workload).await?;
        wait_until("the added set is active", async || {
            let is_active = get_node(world, NodeId(0)).cluster.count_active_sets() == 2;
            Ok(is_active.then_some(()).context("node 0 has one active set"))
        })
        .await?;
        test(world, &workload.keys[0]).await
    })
}

fn get_node(world: &World, node: NodeId) -> Arc<Node> {
    world.get_endpoint(node).node
}

/// Publishes a master if one of a few uploads of the empty `key` is placed on `set`.
async fn upload_master_to_set(world: &World, key: &ObjectKey, set: SetId) -> Result<UploadId> {
    let gateway = get_node(world, NodeId(0)).gateway.clone();
    for _ in 0..MAX_PLACEMENT_ATTEMPTS {
        let id = gateway.create_upload(key, Default::default(), None, "client").await?;
        if world.find_set(key, id).id != set {
            gateway.abort_upload(key, id).await?;
            continue;
        }
        let payload = Payload::generate(&world.random);
        retry_request(async |_| {
            let (key, payload) = (key.clone(), payload.clone());
            send_request(world, async move |connection| {
                connection.upload_part(&key, (id, 1), 1, connection.open_body(payload, true)).await
            })
            .await
        })
        .await?;
        let parts = vec![ListedPart { number: 1, md5: payload.md5, checksum: None }];
        gateway.complete_upload(CompleteRequest::new(key.clone(), id, parts)).await?;
        return Ok(id);
    }
    bail!("set {} took none of {MAX_PLACEMENT_ATTEMPTS} uploads", set.0)
}

/// Waits until `node` takes the steps of a HEAD, and requires that it finds the upload `expected`.
async fn check_object(
    world: &World,
    node: NodeId,
    key: &ObjectKey,
    expected: UploadId,
) -> Result<()> {
    let gateway = get_node(world, node).gateway.clone();
    let find_object = async || {
        gateway.refresh_revocations(Some(FIRST_SET)).await?;
        Ok(gateway.get_object_info(key).await?.upload_id)
    };
    let actual = wait_until("the master is served", async || Ok(find_object().await)).await?;
    ensure!(actual == expected, "the key has the upload {actual}, expected {expected}");
    Ok(())
}

#[test]
fn eight_disks_serve_a_master_although_their_set_was_activated_late() -> Result<()> {
    let delay_activation = |_, call: &Envelope| {
        let is_match = call.method == Propose::METHOD && call.address?.set == ADDED_SET;
        let Propose { id, request, .. } = is_match.then(|| call.decode_message().ok())??;
        let Request::Accept(proposal) = request else { return None };
        let is_expansion = id == ExpansionRecord::get_register_id(1);
        let record: ExpansionRecord =
            is_expansion.then(|| decode_record(&proposal.value.payload).ok())??;
        (record.phase == ExpansionPhase::Active).then_some(ENDLESS_DELAY)
    };
    run_after_expansion(delay_activation, async |world, key| {
        let id = match upload_master_to_set(world, key, ADDED_SET).await {
            Ok(id) => id,
            Err(_) => {
                world.network.faults.lock().delay_rule = None;
                sleep(SETTLING_TIME).await;
                upload_master_to_set(world, key, ADDED_SET).await?
            }
        };
        sleep(SETTLING_TIME).await;
        world.nodes.iter().for_each(|&node| world.cut_power(node));
        (0..READ_QUORUM).for_each(|member| world.start_node(world.sets[1].get_node(member)));
        check_object(world, world.sets[1].get_node(0), key, id).await
    })
}

#[test]
fn status_of_a_node_with_an_outdated_map_does_not_miss_a_lost_set() -> Result<()> {
    let delay_map = |world: &World, delay| {
        let delay_rule = move |sender, call: &Envelope| match call.method {
            AnnounceExpansions::METHOD => Some(ENDLESS_DELAY),
            ReadVote::METHOD if sender == NodeId(0) => {
                let ReadVote { id, .. } = call.decode_message().ok()?;
                (id == ExpansionRecord::get_register_id(1)).then_some(delay)
            }
            _ => None,
        };
        world.network.faults.lock().delay_rule = Some(Box::new(delay_rule));
    };
    let cases = [(Duration::from_secs(2), Health::AtRisk), (ENDLESS_DELAY, Health::Unknown)];
    cases.into_iter().try_for_each(|(delay, expected)| {
        run_after_expansion(
            |_, _| None,
            async |world, _| {
                delay_map(world, ENDLESS_DELAY);
                world.kill_node(NodeId(0));
                world.start_node(NodeId(0));
                (0..5).for_each(|member| world.kill_node(world.sets[1].get_node(member)));
                sleep(SETTLING_TIME).await;
                delay_map(world, delay);
                let status = get_node(world, NodeId(0)).administration.get_cluster_status().await;
                let actual = status.health;
                ensure!(actual == expected, "the health is {actual:?}, expected {expected:?}");
                Ok(())
            },
        )
    })
}

#[test]
fn late_records_of_a_failed_reset_do_not_reach_a_replacement_disk() -> Result<()> {
    const RESTORE_DELAY: Duration = Duration::from_mins(10);
    const CLOCK_OFFSET_MS: i64 = 12 * 60_000;
    /// Keeps the replacement disk blank until the late call has arrived.
    const CATCH_UP_DELAY: Duration = Duration::from_secs(8);
    const FIRST_NODE: NodeId = NodeId(SET_SIZE as u32);
    const SECOND_NODE: NodeId = NodeId(SET_SIZE as u32 + 1);
    let delay_restoration = |sender, call: &Envelope| {
        (sender == FIRST_NODE && call.method == RestoreRegisters::METHOD).then_some(RESTORE_DELAY)
    };
    run_after_expansion(delay_restoration, async |world, key| {
        upload_master_to_set(world, key, ADDED_SET).await?;
        let empty_disk = |member| world.sets[0].replace_files(member, Snapshot::new_empty());
        (0..SET_SIZE).for_each(empty_disk);
        sleep(SETTLING_TIME).await;
        world.set_wrong_clock(FIRST_NODE, CLOCK_OFFSET_MS);
        let arrival = Instant::now() + RESTORE_DELAY;
        let result = get_node(world, FIRST_NODE).administration.reset_set(FIRST_SET).await;
        ensure!(result.is_err(), "the reset succeeded without its records");
        world.set_wrong_clock(FIRST_NODE, 0);
        get_node(world, SECOND_NODE).administration.reset_set(FIRST_SET).await?;
        sleep(SETTLING_TIME).await;

        // The key returns to its home, which the late forward would undo.
        let gateway = get_node(world, NodeId(0)).gateway.clone();
        gateway.delete_object(key, &DeleteRequest::default(), None).await?;
        let other_key = |number| ObjectKey::new(&key.bucket, format!("other{number}"));
        for number in 0..MAX_PLACEMENT_ATTEMPTS {
            gateway.create_upload(&other_key(number), Default::default(), None, "client").await?;
        }
        let id = upload_master_to_set(world, key, FIRST_SET).await?;

        sleep_until(arrival - CATCH_UP_DELAY * 3 / 4).await;
        world.network.faults.lock().method_delays.insert(ListVersions::METHOD, CATCH_UP_DELAY);
        // The node keeps running, so that its connections deliver the late call.
        empty_disk(SET_SIZE - 1);
        sleep(CATCH_UP_DELAY).await;
        world.network.faults.lock().method_delays.clear();
        sleep(SETTLING_TIME).await;
        check_object(world, SECOND_NODE, key, id).await
    })
}
