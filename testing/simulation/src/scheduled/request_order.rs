//! Signed changes of a key or bucket that are delayed, interrupted or concurrent.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::{BucketCall, PutRequest};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{Propose, ReadRevocations};
use barrow_protocol::records::{BucketSettings, BucketSignature, DeleteRequest, InvocationId};
use barrow_types::{NodeId, ObjectKey, Timestamp};
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{ONE_SET, delay_calls, delay_method, run_test, run_test_with_parameters};
use crate::client::{Connection, Payload, send_request_to};
use crate::operations::membership::{check_membership, upgrade_nodes};
use crate::wait::wait_until;
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions, Parameters, World};

/// Just exceeds the longest gap in its quorum that a gateway ignores.
const FAULT_DURATION: Duration = Duration::from_millis(1100);
/// A healthy change has ended after this time.
const FAULT_OFFSETS_MS: std::ops::Range<u64> = 0..40;
/// Far exceeds the distance at which a request counts as on time.
const PROXY_DELAY: Duration = Duration::from_mins(1);

#[derive(Clone, Copy, Debug)]
enum Target {
    Key,
    Bucket,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Pause,
    Partition,
}

impl Workload<'_> {
    /// Sends one attempt to `node` that adds or removes the test's object, or the tag of its bucket.
    async fn set_presence(
        &self,
        node: NodeId,
        target: Target,
        is_present: bool,
        signed_at: Timestamp,
    ) -> Result<(), StoreError> {
        self.set_presence_after(Duration::ZERO, node, target, is_present, signed_at).await
    }

    /// Like [`Self::set_presence`], but the request waits for `delay` after its arrival at `node`.
    async fn set_presence_after(
        &self,
        delay: Duration,
        node: NodeId,
        target: Target,
        is_present: bool,
        signed_at: Timestamp,
    ) -> Result<(), StoreError> {
        let (key, now) = (self.keys[0].name.clone(), self.world.get_timestamp());
        let payload = Payload::generate(&self.world.random);
        send_request_to(self.world, node, async move |connection: Connection| {
            let gateway = &connection.node.gateway;
            let watched_key = match target {
                Target::Key => key.clone(),
                Target::Bucket => ObjectKey::new(&key.bucket, ""),
            };
            let request = connection.watch_request(&watched_key, signed_at, now);
            if !delay.is_zero() {
                sleep(delay).await;
            }
            if let Target::Bucket = target {
                let change_digest = InvocationId::from_identity(&is_present);
                let signature = Some(BucketSignature { request, change_digest });
                let change = |settings: &mut BucketSettings| {
                    settings.tags =
                        is_present.then(|| ("tag".into(), "".into())).into_iter().collect();
                    Ok(())
                };
                let call = BucketCall { invocation: None, signature };
                return gateway.change_bucket_settings(&key.bucket, call, change).await;
            }
            let mut deletion = DeleteRequest::default();
            deletion.conditions.signed_request = Some(request);
            if is_present {
                let put = PutRequest { conditions: deletion.conditions, ..PutRequest::new(key) };
                connection.put_object(put, payload).await.map(drop)
            } else {
                gateway.delete_object(&key, &deletion, None).await.map(drop)
            }
        })
        .await
    }

    async fn is_present(&self, target: Target) -> Result<bool> {
        let gateway = self.world.get_endpoint(self.world.nodes[1]).node.gateway.clone();
        let key = &self.keys[0].name;
        Ok(match target {
            Target::Key => gateway.locate_key(key).await?.1.get_object().is_some(),
            Target::Bucket => !gateway.get_bucket_settings(&key.bucket).await?.tags.is_empty(),
        })
    }

    /// Sends a removal to node 0, which has `fault` from `offset` on. Meanwhile node 1 gets a later
    /// change, which must stay.
    async fn overtake_removal(&self, target: Target, fault: Fault, offset: Duration) -> Result<()> {
        let (world, node) = (self.world, self.world.nodes[0]);
        let process = world.get_endpoint(node).process;
        let add_during_fault = async {
            sleep(offset).await;
            let is_partition = matches!(fault, Fault::Partition);
            let rule = delay_calls(world, move |sender, _| {
                (is_partition && sender == node).then_some(2 * FAULT_DURATION)
            });
            if !is_partition {
                process.pause();
            }
            sleep(FAULT_DURATION).await;
            let result =
                self.set_presence(world.nodes[1], target, true, world.get_timestamp()).await;
            world.network.rules.remove_rule(rule);
            process.resume();
            result
        };
        let removal = self.set_presence(node, target, false, world.get_timestamp());
        let (removal, addition) = join(removal, add_during_fault).await;
        addition?;
        ensure!(
            self.is_present(target).await?,
            "{target:?}, {fault:?} after {offset:?}: the removal got {removal:?}"
        );
        Ok(())
    }

    async fn check_delayed_removal(&self, node: NodeId, age: Duration) -> Result<()> {
        for target in [Target::Key, Target::Bucket] {
            let signed_at = self.world.get_timestamp().subtract_duration(age);
            let result = self.set_presence(node, target, false, signed_at).await;
            ensure!(result == Err(StoreError::StaleRequest), "{target:?}: {result:?}");
            ensure!(self.is_present(target).await?, "{target:?}");
        }
        Ok(())
    }
}

async fn wait_for_write_version(world: &World) -> Result<()> {
    wait_until("every node writes the expected version", async || Ok(check_membership(world))).await
}

#[test]
fn change_that_is_interrupted_at_any_step_undoes_no_later_one() -> Result<()> {
    for has_old_programs in [false, true] {
        let adjust = |parameters: &mut Parameters| parameters.has_old_programs = has_old_programs;
        run_test_with_parameters(1, ONE_SET, adjust, async |workload| {
            wait_for_write_version(workload.world).await?;
            for target in [Target::Key, Target::Bucket] {
                for fault in [Fault::Pause, Fault::Partition] {
                    for offset_ms in FAULT_OFFSETS_MS.step_by(2) {
                        let offset = Duration::from_millis(offset_ms + 1);
                        workload.overtake_removal(target, fault, offset).await?;
                        sleep(2 * FAULT_DURATION).await;
                    }
                }
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn change_from_before_an_upgrade_makes_delayed_ones_stale_during_and_after_it() -> Result<()> {
    let adjust = |parameters: &mut Parameters| parameters.has_old_programs = true;
    run_test_with_parameters(1, ONE_SET, adjust, async |workload| {
        let (world, node) = (workload.world, workload.world.nodes[0]);
        for target in [Target::Key, Target::Bucket] {
            workload.set_presence(node, target, true, world.get_timestamp()).await?;
        }
        workload.check_delayed_removal(node, PROXY_DELAY).await?;
        upgrade_nodes(world, Duration::from_secs(10)).await?;
        wait_for_write_version(world).await?;
        sleep(Duration::from_secs(10)).await;
        // With an equal age, a request would be the retry of the previous one.
        workload.check_delayed_removal(node, 5 * PROXY_DELAY).await?;
        workload.check_delayed_removal(node, 10 * PROXY_DELAY).await
    })
}

#[test]
fn change_that_has_waited_for_a_client_timeout_undoes_no_later_one() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        for target in [Target::Key, Target::Bucket] {
            for (wait_seconds, expected) in [(24, Ok(())), (26, Err(StoreError::StaleRequest))] {
                let (delay, now) = (Duration::from_secs(wait_seconds), world.get_timestamp());
                let removal =
                    workload.set_presence_after(delay, world.nodes[0], target, false, now);
                let addition = async {
                    sleep(Duration::from_secs(20)).await;
                    workload.set_presence(world.nodes[1], target, true, world.get_timestamp()).await
                };
                let results = join(removal, addition).await;
                assert_eq!(workload.is_present(target).await?, expected.is_err(), "{target:?}");
                assert_eq!(results, (expected, Ok(())), "{target:?}");
            }
        }
        Ok(())
    })
}

#[test]
fn concurrent_changes_of_a_bucket_are_not_stale() -> Result<()> {
    run_test(0, ONE_SET, async |workload| {
        let world = workload.world;
        delay_method(world, Propose::METHOD, Duration::from_millis(100));
        let change_tags = async |index: usize| {
            let node = world.nodes[index % 3];
            workload.set_presence(node, Target::Bucket, true, world.get_timestamp()).await
        };
        let results: Vec<_> =
            stream::iter(0..24).map(&change_tags).buffer_unordered(6).collect().await;
        ensure!(!results.contains(&Err(StoreError::StaleRequest)), "{results:?}");
        Ok(())
    })
}

#[test]
fn each_of_32_writers_of_one_key_succeeds_at_its_first_attempt() -> Result<()> {
    run_test(0, ONE_SET, async |workload| {
        let world = workload.world;
        delay_method(world, Propose::METHOD, Duration::from_millis(20));
        let run_writer = async |index: usize| {
            for _ in 0..4 {
                let node = world.nodes[index % world.nodes.len()];
                workload.set_presence(node, Target::Key, true, world.get_timestamp()).await?;
            }
            Ok(())
        };
        join_all((0..32).map(&run_writer)).await.into_iter().collect()
    })
}

#[test]
fn node_that_cannot_read_the_revocations_begins_no_change() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let [node, other_node] = [world.nodes[0], world.nodes[1]];
        workload.set_presence(node, Target::Key, true, world.get_timestamp()).await?;
        // To the node, the quorum returns between its read of the revocations and its change.
        world.network.rules.add_rule(move |message| {
            let is_lost = message.receiver == node && message.sender != node
                || message.sender == node
                    && message.get_envelope().method == ReadRevocations::METHOD;
            is_lost.then(|| Disruptions { request: Disruption::Loss, ..Default::default() })
        });
        let [gateway, other_gateway] =
            [node, other_node].map(|it| world.get_endpoint(it).node.gateway.clone());
        other_gateway.revoke_key("vendor", "admin").await?;
        ensure!(gateway.check_known_revocations("vendor").is_ok(), "the node knows already");
        let request = DeleteRequest::default();
        let deletion = gateway.delete_object(key, &request, None);
        let result = gateway.run_as_signer(Some("vendor"), deletion).await.map(drop);
        ensure!(result.is_err() && workload.is_present(Target::Key).await?, "{result:?}");
        Ok(())
    })
}
