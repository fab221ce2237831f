//! A change of a bucket that is interrupted after each of its rounds, while a set fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_gateway::Gateway;
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{Propose, ReadVote};
use barrow_protocol::records::{
    BucketChange, BucketCopy, BucketRecord, Invocation, VersioningStatus,
};
use barrow_types::{ObjectKey, RegisterId, SET_SIZE, SetId};
use tokio::time::{sleep, timeout};

use super::pause::put_object;
use super::{delay_calls, drop_calls, run_test, run_test_with_parameters};
use crate::world::{Parameters, World};

/// More than the phases of consensus that any change needs in a cluster of 3 sets.
const MAX_PHASE_COUNT: usize = 24;
/// A rule applies when a message arrives, which takes less than this.
const DELIVERY_TIME: Duration = Duration::from_millis(20);
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(15);

fn get_gateway(world: &World) -> Arc<Gateway> {
    world.get_endpoint(world.nodes[1]).node.gateway.clone()
}

fn get_bucket_home(world: &World, name: &str) -> SetId {
    get_gateway(world).get_home_set(RegisterId::for_bucket(name)).id
}

/// Deletes the new bucket `name` or enables its versioning, and loses all proposals of the gateway
/// after `phase_count` phases.
async fn interrupt_change(
    world: &World,
    name: &str,
    is_deletion: bool,
    phase_count: usize,
) -> Result<(), StoreError> {
    let (gateway, proposal_count) = (get_gateway(world), AtomicUsize::new(0));
    gateway.create_bucket(name, "owner").await?;
    sleep(DELIVERY_TIME).await;
    let node = gateway.cluster.node;
    let rule = drop_calls(world, move |sender, call| {
        (sender, call.method) == (node, Propose::METHOD)
            && proposal_count.fetch_add(1, Ordering::Relaxed) >= phase_count * SET_SIZE
    });
    let result = match is_deletion {
        true => gateway.delete_bucket(name, None).await,
        false => gateway.change_bucket_settings(name, None, |it| it.set_versioning(true)).await,
    };
    sleep(DELIVERY_TIME).await;
    world.network.rules.remove_rule(rule);
    result
}

fn disconnect_set(world: &World, set: SetId) -> usize {
    drop_calls(world, move |_, call| call.address.is_some_and(|address| address.set == set))
}

async fn read_record(world: &World, set: SetId, name: &String) -> Result<BucketRecord> {
    let gateway = get_gateway(world);
    Ok(gateway.read_record(&gateway.cluster.get_set(set), name).await?)
}

/// Writes to each set but `failed_set`, and returns whether any write has succeeded.
async fn write_to_other_sets(world: &World, name: &String, failed_set: SetId) -> Result<bool> {
    let (home, mut has_objects) = (get_bucket_home(world, name), false);
    let rule = disconnect_set(world, failed_set);
    for set in world.sets.iter().map(|set| set.id).filter(|&set| set != failed_set) {
        let mut keys = (0..).map(|index| ObjectKey::new(name, format!("key-{index}")));
        let key = keys.find(|key| world.get_home(key) == set).context("no key")?;
        let result = timeout(WRITE_TIMEOUT, put_object(world, &key)).await;
        let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) else {
            has_objects = true;
            continue;
        };
        let record = read_record(world, if home == failed_set { set } else { home }, name).await?;
        let is_undecidable = home == failed_set
            && record.get_pending_change() == Some(&BucketChange::PreparedDeletion);
        ensure!(record.get_bucket().is_none() || is_undecidable, "{name}: {error:#}");
    }
    world.network.rules.remove_rule(rule);
    Ok(has_objects)
}

fn check_interrupted_changes(is_deletion: bool) -> Result<()> {
    run_test(1, &[(12, 3)], async |workload| {
        let (world, mut cases) = (workload.world, Vec::new());
        for phase_count in 0..MAX_PHASE_COUNT {
            for failed_offset in [Some(0), Some(1), None] {
                let name = format!("bucket-{}", cases.len());
                let result = interrupt_change(world, &name, is_deletion, phase_count).await;
                let home = get_bucket_home(world, &name);
                let has_begun = read_record(world, home, &name).await?.get_changed_name().is_some();
                let is_refused = !matches!(result, Ok(()) | Err(StoreError::OutcomeUnknown));
                ensure!(!(has_begun && is_refused), "{name} changes after {result:?}");
                let has_objects = match failed_offset.map(|offset| SetId((home.0 + offset) % 3)) {
                    Some(failed_set) => write_to_other_sets(world, &name, failed_set).await?,
                    None => false,
                };
                cases.push((name, result, has_begun && !(is_deletion && has_objects)));
            }
            if cases.iter().rev().take(3).all(|(_, result, _)| result.is_ok()) {
                break;
            }
        }
        ensure!(cases.iter().any(|(_, result, is_changed)| result.is_err() && *is_changed));
        sleep(REPLICATION_TIMEOUT).await;
        for (name, _, expected) in &cases {
            for set in &world.sets {
                let record = read_record(world, set.id, name).await?;
                let status = record.get_bucket().map(|bucket| bucket.settings.versioning.status);
                let is_changed = status != Some(VersioningStatus::Unversioned);
                ensure!(
                    record.get_pending_change().is_none() && is_changed == *expected,
                    "{record:?}"
                );
            }
        }
        Ok(())
    })
}

#[test]
fn interrupted_change_of_settings_stops_no_write_and_finishes() -> Result<()> {
    check_interrupted_changes(false)
}

#[test]
fn interrupted_deletion_finishes_unless_a_write_cancels_it() -> Result<()> {
    check_interrupted_changes(true)
}

#[test]
fn status_names_a_change_while_it_is_stuck() -> Result<()> {
    run_test(1, &[(12, 2)], async |workload| {
        let world = workload.world;
        let is_reported = async |name: &str| {
            let status = workload.get_status().await?;
            let mut workers = status.nodes.iter().flat_map(|node| &node.workers);
            let text = format!("of bucket {name} is stuck");
            anyhow::Ok(
                workers
                    .any(|it| it.is_failing && it.last_error.iter().any(|it| it.contains(&text))),
            )
        };
        for (name, offset) in [("failed-home", 0), ("failed-copy", 1)] {
            let result = interrupt_change(world, name, false, 2).await;
            assert_eq!(result, Err(StoreError::OutcomeUnknown));
            let rule = disconnect_set(world, SetId((get_bucket_home(world, name).0 + offset) % 2));
            sleep(3 * REPLICATION_TIMEOUT).await;
            ensure!(is_reported(name).await?, "{name} is not reported");
            world.network.rules.remove_rule(rule);
            sleep(REPLICATION_TIMEOUT).await;
            ensure!(!is_reported(name).await?, "{name} is still reported");
        }
        Ok(())
    })
}

#[test]
fn late_sets_do_not_multiply_the_reads_of_a_bucket() -> Result<()> {
    run_test(1, &[(12, 8)], async |workload| {
        let world = workload.world;
        let result = interrupt_change(world, "pending", false, world.sets.len()).await;
        assert_eq!(result, Err(StoreError::OutcomeUnknown));
        // The interruption can leave a proposal on some disks, which costs the next read a round.
        let name = "pending".to_owned();
        let reads = world.sets.iter().map(|set| read_record(world, set.id, &name));
        let records = futures::future::try_join_all(reads).await?;
        ensure!(records.iter().any(|it| it.get_pending_change().is_some()), "{records:?}");
        for (name, max_read_count) in [("pending", 3), ("absent", 4)] {
            let ids = [RegisterId::for_bucket(name), BucketCopy::get_register_id(name)];
            let (gateway, call_count) = (get_gateway(world), Arc::new(AtomicUsize::new(0)));
            let (node, counter) = (gateway.cluster.node, call_count.clone());
            // Two rounds of the search time out.
            delay_calls(world, move |sender, call| {
                let is_bucket_read = (sender, call.method) == (node, ReadVote::METHOD)
                    && call.decode_message().is_ok_and(|read: ReadVote| ids.contains(&read.id));
                counter.fetch_add(is_bucket_read.into(), Ordering::Relaxed);
                is_bucket_read.then_some(Duration::from_millis(250))
            });
            assert_eq!(gateway.get_bucket(name).await.is_ok(), name == "pending");
            sleep(Duration::from_millis(250)).await;
            let call_count = call_count.load(Ordering::Relaxed);
            ensure!(call_count <= max_read_count * SET_SIZE, "{name}: call_count={call_count}");
        }
        Ok(())
    })
}

#[test]
fn changes_without_an_invocation_displace_no_answer_during_an_upgrade() -> Result<()> {
    let use_old_programs = |it: &mut Parameters| it.has_old_programs = true;
    run_test_with_parameters(1, &[(12, 2)], use_old_programs, async |workload| {
        let (gateway, name) = (get_gateway(workload.world), &workload.keys[0].bucket.name);
        let set_versioning = |invocation, is_enabled| {
            gateway
                .change_bucket_settings(name, invocation, move |it| it.set_versioning(is_enabled))
        };
        let invocation = Some(Invocation::from_identity(&1));
        set_versioning(invocation, false).await?;
        for _ in 0..20 {
            set_versioning(None, true).await?;
        }
        set_versioning(invocation, false).await?;
        for set in &workload.world.sets {
            let record = read_record(workload.world, set.id, name).await?;
            let status = record.get_bucket().map(|bucket| bucket.settings.versioning.status);
            ensure!(
                record.is_current_copy() && status == Some(VersioningStatus::Enabled),
                "{record:?}"
            );
        }
        Ok(())
    })
}

#[test]
fn retry_of_an_interrupted_creation_succeeds_only_if_every_set_has_the_bucket() -> Result<()> {
    run_test(1, &[(12, 3)], async |workload| {
        let (world, mut unfinished_count) = (workload.world, 0);
        let gateway = get_gateway(world);
        let (node, sets) = (gateway.cluster.node, gateway.cluster.list_sets());
        for phase_count in 0..MAX_PHASE_COUNT {
            let (name, proposal_count) = (format!("new{phase_count}"), AtomicUsize::new(0));
            let rule = drop_calls(world, move |sender, call| {
                (sender, call.method) == (node, Propose::METHOD)
                    && proposal_count.fetch_add(1, Ordering::Relaxed) >= phase_count * SET_SIZE
            });
            _ = gateway.create_bucket(&name, "owner").await;
            let home = get_bucket_home(world, &name);
            let failed_set = sets.iter().find(|set| set.id != home).context("no other set")?.id;
            let failure = disconnect_set(world, failed_set);
            sleep(DELIVERY_TIME).await;
            world.network.rules.remove_rule(rule);
            let is_confirmed = gateway.create_bucket(&name, "owner").await.is_ok();
            let exists = read_record(world, home, &name).await?.get_bucket().is_some();
            unfinished_count += usize::from(exists && !is_confirmed);
            world.network.rules.remove_rule(failure);
            if !is_confirmed {
                sleep(REPLICATION_TIMEOUT).await;
            }
            for set in sets.iter().filter(|_| exists) {
                let record = read_record(world, set.id, &name).await?;
                ensure!(record.get_bucket().is_some(), "set {:?} lacks {name}", set.id);
                ensure!(is_confirmed || !record.has_pending_creation(), "{name} stays pending");
            }
        }
        ensure!(unfinished_count > 0, "no interruption has left a creation unfinished");
        Ok(())
    })
}
