//! Repairs differences between the sets' cluster records, and finishes interrupted changes.
//!
//! In each pass, the coordinator of a set compares one of its disks with one disk of a random other
//! set. That takes a few calls whatever the number of sets, and an update reaches all of them in a
//! logarithmic number of passes. The disks only suggest work: every value that is copied comes from
//! a durable read.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use barrow_protocol::StoreError;
use barrow_protocol::records::{BUCKET_COPY_SCOPE, BUCKET_SCOPE, BucketRecord};
use barrow_set_client::SetClient;
use barrow_types::{RegisterId, SET_SIZE, SetGeneration, SetId, mark_rare_branch};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::disks::{MemberDisk, list_disk_names, list_set_names, read_disk_records};
use super::joining::Transfer;
use super::{ClusterRecord, KINDS, merge_records};
use crate::state::Gateway;

const REPLICATION_WORKER: &str = "record-replication";
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the load of a cluster with thousands of buckets.
const INTERVAL_PER_RECORD: Duration = Duration::from_millis(5);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// A copy that is pending for this long is reported. The outcome reaches 1,000 sets sooner.
const PENDING_COPY_TIMEOUT: Duration = Duration::from_secs(30);

/// When this node first saw each pending value, by set, register and encoded value.
type PendingTimes = BTreeMap<(SetId, RegisterId, Bytes), Instant>;

#[derive(Default)]
struct PassOutcome {
    record_count: u32,
    pending_times: PendingTimes,
    replication_error: Option<StoreError>,
    stuck_change: Option<String>,
}

impl Gateway {
    /// Replicates the records of the sets that this node coordinates. It never returns.
    pub async fn run_record_replicator(self: Arc<Self>) {
        let [replication, changes] = [REPLICATION_WORKER, "pending-changes"]
            .map(|name| self.cluster.workers.register_worker(name));
        let mut previous = PassOutcome::default();
        loop {
            sleep(MIN_PASS_INTERVAL.max(INTERVAL_PER_RECORD * previous.record_count)).await;
            let (sets, outcome) = (self.cluster.list_active_sets(), Mutex::default());
            let passes = sets.iter().map(|set| self.run_pass(set, &sets, &previous, &outcome));
            replication.track_step(join_all(passes)).await;
            previous = outcome.into_inner();
            replication.record_run(previous.replication_error.take().map_or(Ok(()), Err));
            changes.record_run(previous.stuck_change.take().map_or(Ok(()), Err));
        }
    }

    /// Returns once every bucket is on a second set. Release 0.1.0 stored a bucket only on its home,
    /// and the passes copy it some seconds after an upgrade.
    pub async fn complete_bucket_copies(&self) -> Result<(), StoreError> {
        let sets = self.cluster.list_active_sets();
        let format_generation = self.cluster.get_retirements().get_format_generation();
        if format_generation != SetGeneration::FIRST || sets.len() < 2 {
            return Ok(());
        }
        let copy_buckets = async |index: usize| {
            let pair = [index, (index + 1) % sets.len()].map(|index| sets[index].clone());
            let names = list_set_names(&pair[0], &[BUCKET_SCOPE]).await?;
            let copied_names = list_set_names(&pair[1], &[BUCKET_COPY_SCOPE]).await?;
            let transfer =
                &Transfer { gateway: self, targets: &pair[1..], live_sets: &pair, survivors: &[] };
            for name in names.difference(&copied_names) {
                transfer.copy_record::<BucketRecord>(name).await?;
            }
            Ok(())
        };
        try_join_all((0..sets.len()).map(copy_buckets)).await.map(drop)
    }

    async fn run_pass(
        &self,
        set: &SetClient,
        active_sets: &[SetClient],
        previous: &PassOutcome,
        outcome: &Mutex<PassOutcome>,
    ) {
        let worker = self.cluster.workers.register_worker(REPLICATION_WORKER);
        if !set.is_coordinated_locally(&worker).await {
            return;
        }
        let mut peers = active_sets.iter().filter(|peer| peer.id != set.id).cloned().collect();
        let peer = self.cluster.draw_sets(&mut peers, 1).first().map(select_disk);
        let pass = Pass { gateway: self, own: select_disk(set), peer, previous, outcome };
        for kind in KINDS {
            pass.record_result(kind.replicate_records(&pass).await);
        }
    }
}

/// Returns a random member of `set`, and a healthy one if there is any.
fn select_disk(set: &SetClient) -> MemberDisk {
    let (health, start) = (set.get_health(), set.environment.generate_u64() as usize % SET_SIZE);
    let is_healthy = |&member: &usize| !(health.slow | health.failed).contains(member);
    let member = (start..SET_SIZE).chain(0..start).find(is_healthy).unwrap_or(start);
    MemberDisk { set: set.clone(), member }
}

/// One comparison of two sets.
pub(super) struct Pass<'a> {
    gateway: &'a Gateway,
    own: MemberDisk,
    /// `None` in a cluster of one set.
    peer: Option<MemberDisk>,
    previous: &'a PassOutcome,
    outcome: &'a Mutex<PassOutcome>,
}

#[async_trait]
pub(super) trait ReplicatedKind: Sync {
    async fn replicate_records(&self, pass: &Pass<'_>) -> Result<(), StoreError>;
}

#[async_trait]
impl<R: ClusterRecord> ReplicatedKind for PhantomData<R> {
    async fn replicate_records(&self, pass: &Pass<'_>) -> Result<(), StoreError> {
        let indexed_names = list_disk_names(&pass.own, R::INDEX_SCOPES).await?;
        let names = Vec::from_iter(R::list_names(pass.gateway, indexed_names));
        let records = read_disk_records::<R>(&pass.own, &names).await?;
        let peer_records = pass.read_peer_records::<R>(&names).await;
        pass.outcome.lock().record_count += names.len() as u32;
        for (index, (name, record)) in names.iter().zip(&records).enumerate() {
            let differs = peer_records.as_ref().is_some_and(|records| records[index] != *record);
            let known = R::get_known_record(pass.gateway, name);
            if differs || merge_records(record.clone(), [&known]) != *record {
                let mut sets = vec![pass.own.set.clone()];
                sets.extend(pass.peer.as_ref().filter(|_| differs).map(|peer| peer.set.clone()));
                let exchange = Transfer {
                    gateway: pass.gateway,
                    targets: &sets,
                    live_sets: &sets,
                    survivors: &[],
                };
                pass.record_result(exchange.copy_record::<R>(name).await);
            }
            if let Some(change) = record.describe_pending_change(name)
                && let Err(cause) = pass.handle_pending_change(name, record).await
            {
                pass.outcome.lock().stuck_change = Some(format!("{change} is stuck: {cause}"));
            }
        }
        Ok(())
    }
}

impl Pass<'_> {
    /// Returns `None` if the peer does not answer. The status of its own set reports that.
    async fn read_peer_records<R: ClusterRecord>(&self, names: &[R::Name]) -> Option<Vec<R>> {
        timeout(PEER_TIMEOUT, read_disk_records(self.peer.as_ref()?, names)).await.ok()?.ok()
    }

    /// Only the record's home finishes a change, so that the load does not grow with the number of
    /// sets. It first gives the change's request the time of one pass.
    async fn handle_pending_change<R: ClusterRecord>(
        &self,
        name: &R::Name,
        record: &R,
    ) -> Result<(), String> {
        let (gateway, set) = (self.gateway, &self.own.set);
        let key = (set.id, R::get_register_id(name), record.to_bytes());
        let first_seen = self.previous.pending_times.get(&key).copied();
        self.outcome.lock().pending_times.insert(key, first_seen.unwrap_or_else(Instant::now));
        let Some(first_seen) = first_seen else { return Ok(()) };
        let home = R::get_home_register_id(name).map_or(set.id, |id| gateway.get_home_set(id).id);
        if home == set.id {
            mark_rare_branch!("the replicator finishes an interrupted change");
            R::finish_change(gateway, name).await.map_err(|error| error.to_string())
        } else if first_seen.elapsed() >= PENDING_COPY_TIMEOUT {
            Err(format!("set {} waits for its outcome from set {}", set.id.0, home.0))
        } else {
            Ok(())
        }
    }

    fn record_result(&self, result: Result<(), StoreError>) {
        if let Err(error) = result {
            self.outcome.lock().replication_error = Some(error);
        }
    }
}
