//! Many requests for one key at once.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_admission::Limits;
use barrow_consensus::Request;
use barrow_gateway::PutRequest;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{Propose, ReadVote};
use barrow_protocol::records::{
    DeleteRequest, ETagPattern, KeyRecord, MAX_UPLOADS_PER_KEY, WriteConditions,
};
use barrow_set_client::run_as_deferrable;
use barrow_types::{NodeId, RegisterId, SET_SIZE};
use futures::future::{select, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use super::{ONE_SET, delay_method, drop_calls, run_test, run_test_with_parameters};
use crate::client::{Payload, create_deadlines, send_request_to};
use crate::operations::settings::Setting;
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions, Parameters};

const CHANGES_PER_NODE: usize = 10;

impl Workload<'_> {
    async fn prepare_hot_key(&self) -> Result<()> {
        self.store_setting(Setting::IsVersioningEnabled(true)).await?;
        self.put_version(false).await?;
        Ok(())
    }

    async fn send_deletion(&self, node: NodeId, request: DeleteRequest) -> Result<()> {
        let key = self.keys[0].name.clone();
        send_request_to(self.world, node, async move |connection| {
            connection.node.gateway.delete_object(&key, &request, None).await
        })
        .await?;
        Ok(())
    }

    /// Makes [`CHANGES_PER_NODE`] changes on all `nodes` at once, and returns the simulated duration.
    async fn run_writers(&self, nodes: &[NodeId]) -> Result<Duration> {
        let started_at = Instant::now();
        let writers = nodes.iter().map(async |&node| {
            for _ in 0..CHANGES_PER_NODE {
                self.send_deletion(node, DeleteRequest::default()).await?;
            }
            anyhow::Ok(())
        });
        try_join_all(writers).await.map(|_| started_at.elapsed())
    }

    /// Fails if the writers on all nodes but `impaired_node` take twice as long once the calls from
    /// one node to another get the delay that `find_delay` returns.
    async fn check_other_writers(
        &self,
        impaired_node: NodeId,
        find_delay: impl Fn(NodeId, NodeId) -> Option<Duration> + Send + 'static,
    ) -> Result<()> {
        let (nodes, rules) = (&self.world.nodes, &self.world.network.rules);
        let delay_phases = || delay_method(self.world, Propose::METHOD, Duration::from_millis(30));
        self.prepare_hot_key().await?;
        let phase_rule = delay_phases();
        let normal_duration = self.run_writers(nodes).await?;

        // Only the first matching rule applies.
        rules.remove_rule(phase_rule);
        rules.add_rule(move |message| {
            let request = Disruption::Delay(find_delay(message.sender, message.receiver)?);
            Some(Disruptions { request, ..Default::default() })
        });
        delay_phases();
        let gateway = self.world.get_endpoint(impaired_node).node.gateway.clone();
        let impaired_writer = pin!(async {
            loop {
                _ = gateway.change_key(&self.keys[0].name, KeyRecord::fence_expiries).await;
                sleep(Duration::from_millis(100)).await;
            }
        });
        let other_nodes = Vec::from_iter(nodes.iter().copied().filter(|&it| it != impaired_node));
        let other_writers = pin!(self.run_writers(&other_nodes));
        let duration = select(impaired_writer, other_writers).await.factor_first().0?;
        ensure!(duration < 2 * normal_duration, "took {duration:?} instead of {normal_duration:?}");
        Ok(())
    }

    /// Returns the node of the member that is `offset` after the one with the key's proposer queue.
    fn get_queue_node(&self, offset: usize) -> NodeId {
        let (world, key) = (self.world, &self.keys[0].name);
        let set = world.get_endpoint(world.nodes[0]).node.cluster.list_sets().remove(0);
        set.get_disk((usize::from(RegisterId::for_key(key).0[31]) + offset) % SET_SIZE).node
    }
}

#[test]
fn slow_node_with_the_proposer_queue_delays_no_other_writer() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let node = workload.get_queue_node(0);
        let find_delay =
            move |_, receiver| (receiver == node).then_some(Duration::from_millis(800));
        workload.check_other_writers(node, find_delay).await
    })
}

#[test]
fn writer_without_a_quorum_delays_no_other_writer() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let [node, peers @ ..] = [1, 2, 3, 4, 5].map(|offset| workload.get_queue_node(offset));
        let find_delay = move |sender, receiver| {
            (sender == node && peers.contains(&receiver)).then_some(Duration::from_hours(1))
        };
        workload.check_other_writers(node, find_delay).await
    })
}

#[test]
fn every_writer_of_a_versioned_key_succeeds_at_its_first_attempt() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        workload.prepare_hot_key().await?;
        delay_method(world, Propose::METHOD, Duration::from_millis(200));
        workload.run_writers(&world.nodes).await?;
        let version_count = workload.list_versions().await?.len();
        ensure!(
            version_count == 1 + world.nodes.len() * CHANGES_PER_NODE,
            "{version_count} versions"
        );
        Ok(())
    })
}

#[test]
fn concurrent_deletions_of_different_versions_do_not_outdate_each_other() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        workload.prepare_hot_key().await?;
        workload.run_writers(&world.nodes).await?;
        let versions = workload.list_versions().await?;
        delay_method(world, Propose::METHOD, Duration::from_millis(30));
        let deletions = versions.iter().zip(world.nodes.iter().cycle()).map(|(version, &node)| {
            let request = DeleteRequest { version: Some(version.id), ..Default::default() };
            workload.send_deletion(node, request)
        });
        try_join_all(deletions).await?;
        ensure!(workload.list_versions().await?.is_empty());
        Ok(())
    })
}

#[test]
fn writers_of_a_contended_key_leave_most_permits_free() -> Result<()> {
    let set_limits = |it: &mut Parameters| {
        it.admission_limits =
            Limits { permits: 8, queue_limit: 64, queue_timeout: Duration::from_secs(50) }
    };
    run_test_with_parameters(1, ONE_SET, set_limits, async |workload| {
        let (world, node) = (workload.world, workload.world.nodes[0]);
        workload.prepare_hot_key().await?;
        delay_method(world, Propose::METHOD, Duration::from_millis(100));
        workload.run_writers(&world.nodes).await?;
        let puts = (0..8).map(|_| {
            let request = PutRequest::new(workload.keys[0].name.clone());
            let payload = Payload::generate(&world.random);
            send_request_to(world, node, async |it| it.put_object(request, payload).await)
        });
        try_join_all(puts).await?;
        assert_eq!(world.get_endpoint(node).admission.get_status().permits_in_use_peak, 2);
        Ok(())
    })
}

#[test]
fn put_that_waits_for_its_own_date_holds_no_permit() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, node) = (workload.world, workload.world.nodes[0]);
        let put_object = async |size| {
            let request = PutRequest::new(workload.keys[0].name.clone());
            let payload = Payload::generate_with_size(&world.random, size);
            send_request_to(world, node, async |it| it.put_object(request, payload).await).await
        };
        // The first replacement ends as a second begins, so the next one waits for most of that second.
        for size in [0, 20_000, 0] {
            put_object(size).await?;
        }
        let mut replacement = pin!(put_object(20_000));
        let early_result = timeout(Duration::from_millis(500), &mut replacement).await;
        ensure!(early_result.is_err(), "the replacement has not waited: {early_result:?}");
        assert_eq!(world.get_endpoint(node).admission.get_status().permits_in_use, 0);
        Ok(replacement.await.map(drop)?)
    })
}

#[test]
fn concurrent_identical_puts_do_not_outdate_each_other() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let payload = Payload::generate(&world.random);
        let send_put = async |&node| {
            let conditions =
                WriteConditions { if_none_match: Some(ETagPattern::Any), ..Default::default() };
            let request = PutRequest {
                conditions,
                replaces_identical_object: true,
                ..PutRequest::new(key.clone())
            };
            let payload = payload.clone();
            send_request_to(world, node, async |it| it.put_object(request, payload).await).await
        };
        send_put(&world.nodes[0]).await?;
        delay_method(world, Propose::METHOD, Duration::from_millis(100));
        try_join_all(world.nodes.iter().map(&send_put)).await?;
        Ok(())
    })
}

#[test]
fn puts_that_crashes_have_interrupted_do_not_block_their_key() -> Result<()> {
    let delay_sweeps =
        |it: &mut Parameters| it.config.garbage.sweep_interval = Duration::from_hours(1);
    run_test_with_parameters(1, ONE_SET, delay_sweeps, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let (node, now) = (world.nodes[0], world.get_timestamp());
        let gateway = world.get_endpoint(node).node.gateway.clone();
        let begin_puts = gateway.change_key(key, |record| {
            (0..MAX_UPLOADS_PER_KEY as u64)
                .all(|nonce| record.begin_put(key, nonce, now, node, &Default::default()).is_ok())
        });
        ensure!(begin_puts.await?.1);
        workload.put_version(false).await
    })
}

#[test]
fn creates_and_puts_overtake_the_deferrable_changes_of_their_node() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        workload.prepare_hot_key().await?;
        delay_method(world, Propose::METHOD, Duration::from_millis(200));
        workload.run_writers(&world.nodes).await?;
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let changes =
            (0..160).map(|_| run_as_deferrable(gateway.change_key(key, KeyRecord::fence_expiries)));
        let deadlines = create_deadlines(Duration::from_secs(25));
        let creation = async {
            sleep(Duration::from_secs(1)).await;
            gateway.create_upload(key, Default::default(), None, "client", deadlines, None).await
        };
        let put = async {
            sleep(Duration::from_secs(1)).await;
            let (request, payload) =
                (PutRequest::new(key.clone()), Payload::generate(&world.random));
            send_request_to(world, world.nodes[0], async |it| {
                it.put_object(request, payload).await
            })
            .await?;
            ensure!(Instant::now() < deadlines.cancellation, "PutObject took over 24 s");
            Ok(())
        };
        let (changes, creation, put) = futures::join!(try_join_all(changes), creation, put);
        changes.and(creation)?;
        put?;
        ensure!(Instant::now() > deadlines.cancellation, "the changes took under 25 s");
        Ok(())
    })
}

#[test]
fn consecutive_changes_of_one_node_skip_the_prepare_phase_of_a_contended_key() -> Result<()> {
    const CHANGE_COUNT: usize = 100;
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        workload.prepare_hot_key().await?;
        let rule = delay_method(world, Propose::METHOD, Duration::from_millis(200));
        workload.run_writers(&world.nodes).await?;
        world.network.rules.remove_rule(rule);
        // The calls to a queue on its own node would keep their order.
        let (node, prepare_count) = (workload.get_queue_node(1), Arc::new(AtomicUsize::new(0)));
        let gateway = world.get_endpoint(node).node.gateway.clone();
        let owner = gateway.get_last_owner(key, None);
        ensure!(owner.set.is_contended(owner.register));
        let counter = prepare_count.clone();
        drop_calls(world, move |sender, call| {
            if sender == node && call.method == Propose::METHOD {
                let Propose { id, request, .. } = call.decode_message().unwrap();
                let is_prepare = id == owner.register && !matches!(request, Request::Accept(_));
                counter.fetch_add(is_prepare.into(), Relaxed);
            }
            false
        });
        try_join_all((0..CHANGE_COUNT).map(|_| gateway.change_key(key, KeyRecord::fence_expiries)))
            .await?;
        // The first change needs the phase, and so does one that follows a background task.
        let phase_count = prepare_count.load(Relaxed) / SET_SIZE;
        ensure!(phase_count < CHANGE_COUNT / 10, "the changes had {phase_count} prepare phases");
        Ok(())
    })
}

#[test]
fn writers_that_arrive_before_their_key_is_contended_succeed_at_their_first_attempt() -> Result<()>
{
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        workload.prepare_hot_key().await?;
        // One change of each writer takes longer than the timeout for an uncontended register.
        delay_method(world, Propose::METHOD, Duration::from_millis(60));
        let writers = world.nodes[..3].iter().cycle().take(180).map(async |&node| {
            let gateway = world.get_endpoint(node).node.gateway.clone();
            for _ in 0..2 {
                gateway.change_key(&workload.keys[0].name, KeyRecord::fence_expiries).await?;
            }
            anyhow::Ok(())
        });
        try_join_all(writers).await.map(drop)
    })
}

#[test]
fn concurrent_readers_share_phases_and_see_every_acknowledged_change() -> Result<()> {
    const READER_COUNT: usize = 500;
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        workload.prepare_hot_key().await?;
        let (node, call_count) = (world.nodes[0], Arc::new(AtomicUsize::new(0)));
        let counter = call_count.clone();
        world.network.rules.add_rule(move |message| {
            (message.sender == node && message.get_envelope().method == ReadVote::METHOD).then(
                || {
                    counter.fetch_add(1, Relaxed);
                    Disruptions {
                        reply: Disruption::Delay(Duration::from_secs(2)),
                        ..Default::default()
                    }
                },
            )
        });
        let reader = world.get_endpoint(node).node.gateway.get_last_owner(key, None);
        let later_read = async {
            // The shared phase has started, and its replies are delayed.
            sleep(Duration::from_millis(500)).await;
            workload.send_deletion(world.nodes[1], DeleteRequest::default()).await?;
            let record = reader.read_record().await?;
            ensure!(record.get_object().is_none(), "the read has missed the deletion");
            Ok(())
        };
        let earlier_reads = try_join_all((0..READER_COUNT).map(|_| reader.read_record()));
        let (records, result) = futures::join!(earlier_reads, later_read);
        ensure!(records?.iter().all(|it| it.get_object().is_some()));
        ensure!(call_count.load(Relaxed) < READER_COUNT, "call_count={call_count:?}");
        result
    })
}
