//! Late messages during an expansion. Set 0 is the first set, and set 1 is added.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use barrow_consensus::Request;
use barrow_gateway::{CompleteRequest, ListedPart};
use barrow_node::Node;
use barrow_protocol::envelope::{DiskCall, Envelope, NodeCall};
use barrow_protocol::messages::{AnnounceExpansions, Propose, ReadVote};
use barrow_protocol::records::{ExpansionPhase, ExpansionRecord, decode_record};
use barrow_protocol::reports::Health;
use barrow_types::{NodeId, ObjectKey, READ_QUORUM, SET_SIZE, SetId, UploadId};
use tokio::time::sleep;

use super::{delay_calls, drop_calls, run_test};
use crate::client::{Payload, retry_request, send_request};
use crate::operations::membership::expand_cluster;
use crate::wait::wait_until;
use crate::world::World;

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
    run_test(1, &[(12, 1); 2], async |workload| {
        let world = workload.world;
        delay_calls(world, delay_rule);
        expand_cluster(world, Duration::ZERO).await;
        wait_until("the added set is active", async || {
            let is_active = get_node(world, NodeId(0)).cluster.count_active_sets() == 2;
            Ok(is_active.then_some(()).context("node 0 has one active set"))
        })
        .await?;
        test(world, &workload.keys[0].name).await
    })
}

fn get_node(world: &World, node: NodeId) -> Arc<Node> {
    world.get_endpoint(node).node
}

/// Publishes a master if one of a few uploads of the empty `key` is placed on `set`.
async fn upload_master_to_set(world: &World, key: &ObjectKey, set: SetId) -> Result<UploadId> {
    let gateway = get_node(world, NodeId(0)).gateway.clone();
    for _ in 0..MAX_PLACEMENT_ATTEMPTS {
        let id = super::create_upload_on(&gateway, key).await?;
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

/// Returns the phase of expansion 1 that `call` asks a member of `set` to accept.
fn find_proposed_phase(call: &Envelope, set: SetId) -> Option<ExpansionPhase> {
    let is_match = call.method == Propose::METHOD && call.address?.set == set;
    let Propose { id, request, .. } = is_match.then(|| call.decode_message().ok())??;
    let Request::Accept(proposal) = request else { return None };
    let is_expansion = id == ExpansionRecord::get_register_id(1);
    let record: ExpansionRecord =
        is_expansion.then(|| decode_record(&proposal.value.payload).ok())??;
    Some(record.phase)
}

#[test]
fn abandoned_expansion_that_status_has_omitted_is_never_listed() -> Result<()> {
    run_test(1, &[(12, 1); 2], async |workload| {
        let world = workload.world;
        let [acceptor, reporter] = [0, 1].map(|member| world.sets[0].get_node(member));
        // Only the acceptor receives the swap that lists the expansion, and no reader reaches it.
        let has_listing = AtomicBool::new(false);
        drop_calls(world, move |_, call| {
            let is_acceptor = call.address.is_some_and(|it| it.set == FIRST_SET && it.member == 0);
            if find_proposed_phase(call, FIRST_SET) == Some(ExpansionPhase::Listed) {
                has_listing.store(true, Relaxed);
                return !is_acceptor;
            }
            is_acceptor && has_listing.load(Relaxed)
        });
        expand_cluster(world, Duration::ZERO).await;
        sleep(SETTLING_TIME).await;
        world.kill_node(acceptor);
        (0..SET_SIZE).for_each(|member| world.kill_node(world.sets[1].get_node(member)));
        sleep(SETTLING_TIME).await;
        world.network.rules.clear_rules();

        let administration = get_node(world, reporter).administration.clone();
        ensure!(administration.get_cluster_status().await.sets.len() == 1, "set 1 has joined");
        world.start_node(acceptor);
        sleep(SETTLING_TIME).await;
        ensure!(administration.get_cluster_status().await.sets.len() == 1, "set 1 is listed later");
        Ok(())
    })
}

#[test]
fn eight_disks_serve_a_master_although_their_set_was_activated_late() -> Result<()> {
    let delay_activation = |_, call: &Envelope| {
        (find_proposed_phase(call, ADDED_SET)? == ExpansionPhase::Active).then_some(ENDLESS_DELAY)
    };
    run_after_expansion(delay_activation, async |world, key| {
        let id = match upload_master_to_set(world, key, ADDED_SET).await {
            Ok(id) => id,
            Err(_) => {
                world.network.rules.clear_rules();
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
        world.network.rules.clear_rules();
        delay_calls(world, delay_rule);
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
