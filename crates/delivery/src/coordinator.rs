//! The coordinator of a set runs the queues that no gateway does, oldest first.
//!
//! A disk's index totals are in memory, so a node finds without any I/O that nothing is pending.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_gateway::LocatedKey;
use barrow_protocol::messages::IsDeliveryRunning;
use barrow_protocol::records::{DeliveryTarget, IndexedQueue, TargetName};
use barrow_protocol::selection::Selection;
use barrow_protocol::usage::{list_existing_rules, list_queue_totals};
use barrow_replica::{Replica, scan_names};
use barrow_types::{Limit, MemberIndex, NodeId, RegisterId, SetId, mark_rare_branch};
use bytes::Bytes;
use futures::future::RemoteHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::dispatcher::{Delivery, Predecessor};

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// A node without targets can only drop the queues whose rules have been removed.
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
/// A disk can have a queue in its index before the gateway has learned that its swap is committed.
const MIN_QUEUE_AGE: Duration = Duration::from_secs(2);
/// For how long a node that has not answered is not asked again.
const SILENCE_LIFETIME: Duration = Duration::from_secs(10);
const PAGE_LENGTH: Limit<usize> = Limit::new(256, 2);

/// What one task does for one disk, for as long as the disk's index calls for it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    ResumeQueues(TargetName),
    QueueExisting { bucket: String, revision: u64 },
}

/// A disk that has been opened again is another one.
type JobId = (SetId, MemberIndex, Instant, Job);

impl Delivery {
    /// Runs the jobs of the open disks that `list_replicas` returns, until the node stops.
    pub async fn run_coordinator_jobs(
        self: Arc<Self>,
        list_replicas: impl Fn() -> Vec<Arc<Replica>>,
    ) {
        let mut tasks = BTreeMap::<JobId, RemoteHandle<()>>::new();
        let mut target_changes = self.targets.subscribe();
        loop {
            let is_idle = target_changes.borrow_and_update().is_empty();
            let interval = if is_idle { IDLE_INTERVAL } else { SCAN_INTERVAL };
            _ = timeout(interval, target_changes.changed()).await;
            let mut previous = std::mem::take(&mut tasks);
            for replica in list_replicas() {
                for job in self.list_jobs(&replica) {
                    let id = (replica.set.id, replica.member, replica.opened_at, job.clone());
                    let start_job = || self.start_job(replica.clone(), job);
                    let task = previous.remove(&id).unwrap_or_else(start_job);
                    tasks.insert(id, task);
                }
            }
        }
    }

    fn list_jobs(&self, replica: &Replica) -> Vec<Job> {
        // A reset imports the versions of a pending set, and must find their records unchanged.
        if !replica.is_serving()
            || self.gateway.cluster.get_retirements().is_pending(replica.set.id)
        {
            return Vec::new();
        }
        let totals =
            replica.disk.get_registers().compute_index_totals(&[], &[]).unwrap_or_default();
        let queues =
            list_queue_totals(&totals).into_iter().map(|(name, _)| Job::ResumeQueues(name));
        let scans = list_existing_rules(&totals).into_iter();
        let scans = scans.map(|(bucket, revision)| Job::QueueExisting { bucket, revision });
        queues.chain(scans).collect()
    }

    fn start_job(self: &Arc<Self>, replica: Arc<Replica>, job: Job) -> RemoteHandle<()> {
        let delivery = self.clone();
        self.gateway.environment.spawn_scoped(async move {
            match job {
                Job::ResumeQueues(name) => delivery.run_queue_scans(&replica, &name).await,
                Job::QueueExisting { bucket, .. } => {
                    delivery.run_existing_scans(&replica, &bucket).await
                }
            }
        })
    }

    async fn run_queue_scans(self: &Arc<Self>, replica: &Replica, name: &TargetName) {
        let worker = replica.workers.register_worker("outbox");
        let selection = Selection::new(name.format_scope(), "");
        let (mut start, mut last_page) = (selection.prefix.clone(), selection.prefix.clone());
        loop {
            if replica.set.is_coordinator(replica.member, &worker).await {
                let scan = async {
                    if !self.resume_queues(replica, &selection, &mut start).await? {
                        self.resume_newest_queue(replica, &selection, &mut last_page).await?;
                    }
                    DiskResult::Ok(())
                };
                worker.record_run(scan.await);
            }
            sleep(SCAN_INTERVAL).await;
        }
    }

    /// Starts the abandoned queues from the index key `start` on. While the target is down it starts
    /// only one, and the next call continues behind it. Keys that always fail thus starve no others.
    /// Returns whether it has reached the end.
    async fn resume_queues(
        self: &Arc<Self>,
        replica: &Replica,
        selection: &Selection,
        start: &mut Bytes,
    ) -> DiskResult<bool> {
        loop {
            let registers = replica.disk.get_registers();
            let page = scan_names(registers, selection, start.clone(), PAGE_LENGTH.get()).await?;
            for row in &page.rows {
                *start = selection.get_successor(&row.key);
                let Some(queue) = IndexedQueue::from_entry(&row.key, &row.summary) else {
                    continue;
                };
                let target = queue.target.clone();
                if self.resume_queue(replica, queue).await && self.is_target_down(&target) {
                    return Ok(false);
                }
            }
            if page.rows.len() < PAGE_LENGTH.get() {
                *start = selection.prefix.clone();
                return Ok(true);
            }
        }
    }

    /// Starts the newest abandoned queue, which has had the fewest attempts. A target that seems down
    /// may only be failing for the older keys, and one success ends that state.
    ///
    /// `last_page` is the index key at which the previous call has found the last rows.
    async fn resume_newest_queue(
        self: &Arc<Self>,
        replica: &Replica,
        selection: &Selection,
        last_page: &mut Bytes,
    ) -> DiskResult<()> {
        let (registers, length) = (replica.disk.get_registers(), PAGE_LENGTH.get());
        let rows = loop {
            let rows = scan_names(registers, selection, last_page.clone(), length).await?.rows;
            if rows.len() < length {
                break rows;
            }
            // The pages overlap, so that the last one is never empty.
            *last_page = rows[length / 2].key.clone();
        };
        for row in rows.iter().rev() {
            if let Some(queue) = IndexedQueue::from_entry(&row.key, &row.summary)
                && self.resume_queue(replica, queue).await
            {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether it has started a task, for which it may wait for a slot.
    async fn resume_queue(self: &Arc<Self>, replica: &Replica, indexed: IndexedQueue) -> bool {
        let (register, target) = (RegisterId::for_key(&indexed.key), indexed.target.clone());
        let key = self.locate_on_set(&indexed.key, replica.set.clone());
        if self.is_running(&IsDeliveryRunning { register, target: target.clone() })
            || self.check_abandoned(&key, &indexed).await.is_none()
        {
            return false;
        }
        let (delivery, registration) =
            (self.clone(), self.register_queue(&key.name, target.clone()));
        let slot = self.acquire_slot(&target).await;
        self.gateway.environment.spawn_task(async move {
            // The row may be that of an earlier queue, which a gateway has finished since.
            let Ok(record) = key.read_durable_record().await else { return };
            let mut queues = record.list_queues().zip(record.list_indexed_queues());
            let found = queues.find(|(_, indexed)| indexed.target == target);
            drop(queues);
            if let Some((queue, indexed)) = found
                && let Some(predecessor) = delivery.check_abandoned(&key, &indexed).await
            {
                mark_rare_branch!("a coordinator resumes a queue of an outbox");
                delivery.run_queue(&key, queue, predecessor, registration, slot).await;
            }
        });
        true
    }

    /// Like [`Self::find_predecessor`], but also returns `None` for a gateway's new queue.
    async fn check_abandoned(&self, key: &LocatedKey, queue: &IndexedQueue) -> Option<Predecessor> {
        let age = queue.since.get_distance(self.gateway.environment.get_timestamp());
        if queue.summary.node.is_some() && age < MIN_QUEUE_AGE {
            return None;
        }
        self.find_predecessor(key, &queue.target, queue.summary.node).await
    }

    /// Asks `node`, which the queue names, unless that is this one. Returns `None` if it runs the queue.
    pub(crate) async fn find_predecessor(
        &self,
        key: &LocatedKey,
        target: &DeliveryTarget,
        node: Option<NodeId>,
    ) -> Option<Predecessor> {
        let cluster = &self.gateway.cluster;
        let call = IsDeliveryRunning { register: key.register, target: target.clone() };
        let Some(node) = node.filter(|&node| node != cluster.node) else {
            // One task is the caller's. Another is an attempt that a peer has delegated to this node.
            return (self.count_tasks(&call) <= 1).then_some(Predecessor::Stopped);
        };
        if self.silent_nodes.lock().get(&node).is_some_and(|it| it.elapsed() < SILENCE_LIFETIME) {
            return Some(Predecessor::Silent);
        }
        let Ok(is_running) = cluster.call_node(node, &call).await else {
            self.silent_nodes.lock().insert(node, Instant::now());
            return Some(Predecessor::Silent);
        };
        (!is_running).then_some(Predecessor::Stopped)
    }
}
