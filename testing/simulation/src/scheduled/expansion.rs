//! Late messages during an expansion and a reset. Set 0 is the first set, and set 1 is added.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use barrow_consensus::Request;
use barrow_gateway::{CompleteRequest, ListedPart};
use barrow_node::Node;
use barrow_protocol::envelope::{DiskCall, Envelope, NodeCall};
use barrow_protocol::messages::{
    AnnounceExpansions, ExchangeStarts, FormatDisk, ListVersions, MergeMember, Propose, ReadVote,
    RestoreRegisters, ScanClaims,
};
use barrow_protocol::records::{
    DeleteRequest, ExpansionPhase, ExpansionRecord, KeyRecord, decode_record,
};
use barrow_protocol::reports::Health;
use barrow_types::{
    MemberIndex, NodeId, ObjectKey, READ_QUORUM, RegisterId, SET_SIZE, SetId, UploadId,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{delay_calls, delay_method, run_test};
use crate::client::{Payload, retry_request, send_request};
use crate::operations::membership::expand_cluster;
use crate::wait::wait_until;
use crate::world::{Snapshot, World};

const FIRST_SET: SetId = SetId(0);
const ADDED_SET: SetId = SetId(1);
/// A call with this delay arrives after the test has ended.
const ENDLESS_DELAY: Duration = Duration::from_hours(24);
const SETTLING_TIME: Duration = Duration::from_mins(1);
const MAX_PLACEMENT_ATTEMPTS: usize = 8;
const CLOCK_OFFSET_MS: i64 = 12 * 60_000;
const RESTORE_DELAY: Duration = Duration::from_mins(10);
/// The node whose reset fails, and the one that repeats it.
const FIRST_NODE: NodeId = NodeId(SET_SIZE as u32);
const SECOND_NODE: NodeId = NodeId(SET_SIZE as u32 + 1);
const LAST_MEMBER: MemberIndex = SET_SIZE - 1;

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
        let id = gateway
            .create_upload(key, Default::default(), None, "client", tokio::time::Instant::now())
            .await?;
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

/// Returns the member to which `call` carries records of the reset that fails.
fn find_restored_member(sender: NodeId, call: &Envelope) -> Option<MemberIndex> {
    let is_match = sender == FIRST_NODE && call.method == RestoreRegisters::METHOD;
    let RestoreRegisters { states, .. } = is_match.then(|| call.decode_message().ok())??;
    let has_record = states.iter().any(|(_, state)| !state.accepted.value.payload.body.is_empty());
    has_record.then_some(call.address?.member)
}

fn delay_restoration(sender: NodeId, call: &Envelope) -> Option<Duration> {
    find_restored_member(sender, call).map(|_| RESTORE_DELAY)
}

/// Empties set 0, and runs a reset with a fast clock, which must fail. Returns when the calls with
/// [`RESTORE_DELAY`] arrive.
async fn run_failing_reset(world: &World) -> Result<Instant> {
    (0..SET_SIZE).for_each(|member| world.sets[0].replace_files(member, Snapshot::new_empty()));
    sleep(SETTLING_TIME).await;
    world.set_wrong_clock(FIRST_NODE, CLOCK_OFFSET_MS);
    let arrival = Instant::now() + RESTORE_DELAY;
    let result = get_node(world, FIRST_NODE).administration.reset_set(FIRST_SET).await;
    ensure!(result.is_err(), "the reset succeeded without its records");
    world.set_wrong_clock(FIRST_NODE, 0);
    Ok(arrival)
}

/// Replaces the forwarded master by one on the home of `key`, which an old forward would hide.
async fn replace_master_on_home(world: &World, key: &ObjectKey) -> Result<UploadId> {
    sleep(SETTLING_TIME).await;
    let gateway = get_node(world, NodeId(0)).gateway.clone();
    gateway.delete_object(key, &DeleteRequest::default(), None).await?;
    let other_key = |number| ObjectKey::new(&key.bucket, format!("other{number}"));
    for number in 0..MAX_PLACEMENT_ATTEMPTS {
        gateway
            .create_upload(
                &other_key(number),
                Default::default(),
                None,
                "client",
                tokio::time::Instant::now(),
            )
            .await?;
    }
    upload_master_to_set(world, key, FIRST_SET).await
}

#[test]
fn late_records_of_a_failed_reset_do_not_reach_a_replacement_disk() -> Result<()> {
    /// Keeps the replacement disk blank until the late call has arrived.
    const CATCH_UP_DELAY: Duration = Duration::from_secs(8);
    run_after_expansion(delay_restoration, async |world, key| {
        upload_master_to_set(world, key, ADDED_SET).await?;
        let arrival = run_failing_reset(world).await?;
        // These disks have none of the promises of the failed reset.
        (0..SET_SIZE).for_each(|member| world.sets[0].replace_files(member, Snapshot::new_empty()));
        sleep(SETTLING_TIME).await;
        get_node(world, SECOND_NODE).administration.reset_set(FIRST_SET).await?;
        let id = replace_master_on_home(world, key).await?;

        sleep_until(arrival - CATCH_UP_DELAY * 3 / 4).await;
        let rule = delay_method(world, ListVersions::METHOD, CATCH_UP_DELAY);
        // The node keeps running, so that its connections deliver the late call.
        world.sets[0].replace_files(LAST_MEMBER, Snapshot::new_empty());
        sleep(CATCH_UP_DELAY).await;
        world.network.rules.remove_rule(rule);
        sleep(SETTLING_TIME).await;
        check_object(world, SECOND_NODE, key, id).await
    })
}

/// From the first `FormatDisk` on, keeps the last member from exchanging registers with its peers.
fn isolate_last_member(world: &World, is_last_member_formatted: bool) {
    let (last_node, is_isolated) = (world.sets[0].get_node(LAST_MEMBER), AtomicBool::new(false));
    let delay_rule = move |sender, call: &Envelope| {
        let is_delayed = match call.method {
            ExchangeStarts::METHOD if is_isolated.load(Ordering::SeqCst) => {
                sender == last_node || call.address?.member == LAST_MEMBER
            }
            FormatDisk::METHOD => {
                is_isolated.store(true, Ordering::SeqCst);
                let FormatDisk { address, .. } = call.decode_message().ok()?;
                address.member == LAST_MEMBER && !is_last_member_formatted
            }
            _ => false,
        };
        is_delayed.then_some(ENDLESS_DELAY)
    };
    world.network.rules.clear_rules();
    delay_calls(world, delay_rule);
}

/// Repeats a failed reset, and writes while the last member exchanges no registers with its peers.
/// If `is_key_released`, the second reset finds no owner, and so corrects no forward.
fn check_write_after_repeated_reset(
    delay_rule: fn(NodeId, &Envelope) -> Option<Duration>,
    is_last_member_formatted: bool,
    is_key_released: bool,
) -> Result<()> {
    run_after_expansion(delay_rule, async |world, key| {
        upload_master_to_set(world, key, ADDED_SET).await?;
        let (node, register) = (get_node(world, SECOND_NODE), RegisterId::for_key(key));
        let record: KeyRecord = node.cluster.get_set(FIRST_SET).read_register(register).await?;
        let forward = record.get_handover().context("the key is not forwarded")?.forward;
        if is_key_released {
            node.gateway.delete_object(key, &DeleteRequest::default(), None).await?;
        }
        let arrival = run_failing_reset(world).await?;
        // A blank disk discards its registers when it restarts.
        for node in (0..LAST_MEMBER).map(|member| world.sets[0].get_node(member)) {
            world.kill_node(node);
            world.start_node(node);
        }
        if is_key_released {
            // The next step of a Create that has paused since it read `forward`.
            let release = |record: &mut KeyRecord| record.release_key(forward);
            let owner = node.cluster.get_set(ADDED_SET);
            owner.change_key_record(register, release).await?.context("the key is not empty")?;
        }
        sleep(SETTLING_TIME).await;
        isolate_last_member(world, is_last_member_formatted);
        let result = node.administration.reset_set(FIRST_SET).await;
        ensure!(result.is_ok() == is_last_member_formatted, "the reset returned {result:?}");
        let id = replace_master_on_home(world, key).await?;

        sleep_until(arrival + SETTLING_TIME).await;
        world.network.rules.clear_rules();
        sleep(2 * SETTLING_TIME).await;
        check_object(world, SECOND_NODE, key, id).await
    })
}

fn restore_only_last_member(sender: NodeId, call: &Envelope) -> Option<Duration> {
    (find_restored_member(sender, call)? != LAST_MEMBER).then_some(ENDLESS_DELAY)
}

#[test]
fn late_records_on_a_disk_that_a_reset_left_blank_do_not_replace_a_later_write() -> Result<()> {
    check_write_after_repeated_reset(delay_restoration, false, false)
}

#[test]
fn records_that_a_failed_reset_left_on_one_disk_do_not_replace_a_later_write() -> Result<()> {
    check_write_after_repeated_reset(restore_only_last_member, true, false)
}

#[test]
fn late_forward_of_a_released_key_does_not_replace_a_later_write() -> Result<()> {
    check_write_after_repeated_reset(delay_restoration, false, true)
}

#[test]
fn forward_of_a_released_key_on_one_disk_does_not_replace_a_later_write() -> Result<()> {
    check_write_after_repeated_reset(restore_only_last_member, true, true)
}

/// Deletes `key` with a fast clock, and empties every disk of its home but `survivor`.
async fn leave_high_ballot(world: &World, key: &ObjectKey, survivor: MemberIndex) -> Result<()> {
    replace_master_on_home(world, key).await?;
    world.set_wrong_clock(FIRST_NODE, CLOCK_OFFSET_MS);
    let gateway = get_node(world, FIRST_NODE).gateway.clone();
    gateway.delete_object(key, &DeleteRequest::default(), None).await?;
    world.set_wrong_clock(FIRST_NODE, 0);
    sleep(SETTLING_TIME).await;
    let empty_disk = |member| world.sets[0].replace_files(member, Snapshot::new_empty());
    (0..SET_SIZE).filter(|&member| member != survivor).for_each(empty_disk);
    sleep(SETTLING_TIME).await;
    Ok(())
}

/// Resets set 0 and writes `key`, before the isolated last member rejoins.
async fn check_write_after_reset(world: &World, key: &ObjectKey) -> Result<()> {
    sleep(SETTLING_TIME).await;
    get_node(world, SECOND_NODE).administration.reset_set(FIRST_SET).await?;
    sleep(SETTLING_TIME).await;
    let id = upload_master_to_set(world, key, ADDED_SET).await?;

    world.network.rules.clear_rules();
    sleep(2 * SETTLING_TIME).await;
    check_object(world, SECOND_NODE, key, id).await
}

#[test]
fn record_of_a_survivor_does_not_replace_a_write_after_the_reset() -> Result<()> {
    run_after_expansion(
        |_, _| None,
        async |world, key| {
            leave_high_ballot(world, key, LAST_MEMBER).await?;
            isolate_last_member(world, true);
            // The survivor cannot catch up, so it does not vote.
            world.kill_node(world.sets[0].get_node(LAST_MEMBER));
            world.start_node(world.sets[0].get_node(LAST_MEMBER));
            check_write_after_reset(world, key).await
        },
    )
}

#[test]
fn record_that_one_disk_copied_from_a_lost_survivor_does_not_replace_a_later_write() -> Result<()> {
    let merge_only_on_last_member = |sender, call: &Envelope| {
        let is_match = sender == FIRST_NODE && call.method == MergeMember::METHOD;
        (is_match && call.address?.member != LAST_MEMBER).then_some(ENDLESS_DELAY)
    };
    run_after_expansion(merge_only_on_last_member, async |world, key| {
        leave_high_ballot(world, key, 0).await?;
        let administration = get_node(world, FIRST_NODE).administration.clone();
        let result = timeout(SETTLING_TIME, administration.reset_set(FIRST_SET)).await;
        ensure!(result.is_err(), "the reset returned {result:?} without its merges");
        world.sets[0].replace_files(0, Snapshot::new_empty());
        isolate_last_member(world, true);
        check_write_after_reset(world, key).await
    })
}

#[test]
fn claim_that_a_failed_reset_copied_from_a_survivor_does_not_make_a_second_owner() -> Result<()> {
    let delay_scans = |sender, call: &Envelope| {
        (sender == FIRST_NODE && call.method == ScanClaims::METHOD).then_some(ENDLESS_DELAY)
    };
    run_after_expansion(delay_scans, async |world, key| {
        let set = &world.sets[1];
        upload_master_to_set(world, key, ADDED_SET).await?;
        sleep(SETTLING_TIME).await;
        let outdated_files = set.drives[LAST_MEMBER].take_snapshot(1.0);
        replace_master_on_home(world, key).await?;
        (0..LAST_MEMBER).for_each(|member| set.replace_files(member, Snapshot::new_empty()));
        set.replace_files(LAST_MEMBER, outdated_files);
        sleep(SETTLING_TIME).await;
        let result = get_node(world, FIRST_NODE).administration.reset_set(ADDED_SET).await;
        ensure!(result.is_err(), "the reset succeeded without its scans");
        set.replace_files(LAST_MEMBER, Snapshot::new_empty());
        sleep(SETTLING_TIME).await;

        let node = get_node(world, SECOND_NODE);
        node.administration.reset_set(ADDED_SET).await?;
        sleep(SETTLING_TIME).await;
        let record: KeyRecord =
            node.cluster.get_set(ADDED_SET).read_register(RegisterId::for_key(key)).await?;
        ensure!(!record.is_owner(false), "set 1 owns a key that has returned to its home");
        Ok(())
    })
}

#[test]
fn disk_that_loses_its_database_during_a_reset_does_not_serve_without_the_forwards() -> Result<()> {
    const DATABASE_PATH: &str = "registers.redb";
    const FORMAT_DELAY: Duration = Duration::from_secs(2);
    const SURVIVOR_COUNT: usize = READ_QUORUM - 1;
    run_after_expansion(
        |_, _| None,
        async |world, key| {
            let set = &world.sets[0];
            sleep(SETTLING_TIME).await;
            let snapshots: Vec<_> = set.drives.iter().map(|it| it.take_snapshot(1.0)).collect();
            let id = upload_master_to_set(world, key, ADDED_SET).await?;
            for (member, snapshot) in snapshots.into_iter().enumerate() {
                let files = if member < SURVIVOR_COUNT { snapshot } else { Snapshot::new_empty() };
                set.replace_files(member, files);
            }
            sleep(SETTLING_TIME).await;

            let drive = set.drives[LAST_MEMBER].clone();
            let format_only_last_member = move |_, call: &Envelope| {
                let is_match = call.method == FormatDisk::METHOD;
                let FormatDisk { address, .. } = is_match.then(|| call.decode_message().ok())??;
                drive.remove_path(DATABASE_PATH);
                Some(if address.member == LAST_MEMBER { FORMAT_DELAY } else { ENDLESS_DELAY })
            };
            world.network.rules.clear_rules();
            delay_calls(world, format_only_last_member);
            let administration = get_node(world, SECOND_NODE).administration.clone();
            let blank_nodes = || (SURVIVOR_COUNT..LAST_MEMBER).map(|member| set.get_node(member));
            let stop_blank_nodes = async {
                while set.drives[LAST_MEMBER].has_file(DATABASE_PATH) {
                    sleep(FORMAT_DELAY / 10).await;
                }
                blank_nodes().for_each(|node| world.kill_node(node));
            };
            let (result, ()) = tokio::join!(administration.reset_set(FIRST_SET), stop_blank_nodes);
            ensure!(result.is_err(), "the reset succeeded without formatting all disks");
            world.network.rules.clear_rules();
            blank_nodes().for_each(|node| world.start_node(node));
            sleep(SETTLING_TIME).await;

            // This is refused if the first reset has formatted an eighth disk.
            let result = administration.reset_set(FIRST_SET).await;
            let check = check_object(world, SECOND_NODE, key, id).await;
            check.with_context(|| format!("the second reset returned {result:?}"))
        },
    )
}
