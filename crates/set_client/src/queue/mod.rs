//! A gateway's side of the [queue of a set](barrow_admission::SetQueue).
//!
//! The queue is on its *host*: the first node of the set's members that answers. Every gateway tries
//! them in the same order, so there is no election. When the host fails, each body queues on the next
//! one with its original deadline. While a set has no backlog, its bodies bypass the queue.

mod host;

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{Abandonment, SetGrant, SetQueue, TARGET_DELAY, Waiter};
use barrow_erasure::DATA_SHARD_COUNT;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{
    AwaitGrant, FinishGrant, QueueOutcome, ReportAbandonment, WriteLoad,
};
use barrow_types::{Limit, NodeId, SET_SIZE, UploadId, mark_rare_branch};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::client::SetClient;
use crate::health::compute_median;
use crate::health::selection::SetLoad;

/// Below this write delay, the order of bodies does not matter.
const MAX_BYPASS_DELAY: Limit<Duration> = Limit::new(Duration::from_millis(500), Duration::ZERO);
/// Disks that have written nothing yet, or have just stalled, report a rate that is lower by far more.
const MIN_REPORTED_SPEEDUP: u64 = 2;
/// How often a body checks whether other calls have found that a quorum or a host has returned.
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct QueueState {
    /// Has bodies only while this node is the host.
    hosted: SetQueue,
    local: Mutex<LocalBodies>,
}

/// The bodies of this gateway that the disks do not count yet.
#[derive(Default)]
struct LocalBodies {
    total_bytes: u64,
    /// Those that have not bypassed the queue.
    queued_count: usize,
    /// Whether the latest body found a backlog at the disks, however long ago that was.
    has_seen_backlog: bool,
    /// The median rate of the disks that the latest body found, in bytes per second.
    reported_rate: Option<u64>,
}

impl LocalBodies {
    fn record_load(&mut self, load: &SetLoad, upload: Option<UploadId>) {
        self.has_seen_backlog = predict_delay(load, upload, 0) >= MAX_BYPASS_DELAY.get();
        self.reported_rate = compute_median_rate(load);
    }
}

/// One body, from its arrival until the disks count it. Dropping it tells the host.
struct Ticket {
    set: SetClient,
    waiter: Waiter,
    /// The host and the number of the call, unless the body bypasses the queue.
    call: Option<(NodeId, u64)>,
    granted_at: Option<Instant>,
}

impl Ticket {
    fn new(set: &SetClient, waiter: Waiter, call: Option<(NodeId, u64)>) -> Self {
        let mut local = set.queue.local.lock();
        local.total_bytes += waiter.size;
        local.queued_count += usize::from(call.is_some());
        Self { set: set.clone(), waiter, call, granted_at: None }
    }

    fn into_grant(mut self, delay_limit: Duration) -> SetGrant {
        self.granted_at = Some(Instant::now());
        SetGrant { delay_limit, guard: Box::new(self) }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let Self { set, waiter, call, granted_at } = self;
        let load = granted_at
            .filter(|_| !waiter.is_placeholder)
            .and_then(|time| set.find_load_since(time));
        {
            let mut local = set.queue.local.lock();
            local.total_bytes -= waiter.size;
            local.queued_count -= usize::from(call.is_some());
            if let Some(load) = &load {
                local.record_load(load, waiter.upload);
            }
        }
        if let Some((host, ticket)) = *call {
            let call = FinishGrant { set: set.id, ticket, load: load.map(encode_load) };
            drop(set.call_node(host, &call));
        }
    }
}

impl SetClient {
    /// Waits until the set has a write quorum, as far as this node knows.
    pub async fn wait_for_known_quorum(&self) {
        while self.check_known_quorum().is_err() {
            sleep(RECOVERY_CHECK_INTERVAL).await;
        }
    }

    /// Waits until the set has a write quorum, and its queue lets the body start.
    pub async fn wait_for_grant(&self, waiter: Waiter) -> SetGrant {
        loop {
            self.wait_for_known_quorum().await;
            let grant = match self.can_bypass_queue(waiter.upload) {
                true => None,
                false => self.wait_in_queue(waiter).await,
            };
            if self.check_known_quorum().is_ok() {
                return grant
                    .unwrap_or_else(|| Ticket::new(self, waiter, None).into_grant(TARGET_DELAY));
            }
        }
    }

    /// Tells the queue if the disks, which have just stored a body, are much faster than they seemed when
    /// it started. The queue would otherwise leave them idle until its next probe.
    pub fn report_stored_body(&self) {
        let load = self.get_load();
        {
            let mut local = self.queue.local.lock();
            let min_rate =
                local.reported_rate.map(|rate| rate.saturating_mul(MIN_REPORTED_SPEEDUP));
            if min_rate.is_none() || compute_median_rate(&load) < min_rate {
                return;
            }
            local.record_load(&load, None);
        }
        let (ticket, load) = (self.environment.generate_u64(), Some(encode_load(load)));
        self.notify_host(&FinishGrant { set: self.id, ticket, load });
    }

    pub fn report_abandonment(&self, Abandonment { upload, wait_time }: Abandonment) {
        self.notify_host(&ReportAbandonment { set: self.id, upload, wait_time });
    }

    fn notify_host(&self, call: &impl NodeCall<Reply = ()>) {
        let is_silent = |&host: &NodeId| self.nodes.liveness.is_silent(host);
        if let Some(host) = self.list_hosts().into_iter().find(|host| !is_silent(host)) {
            drop(self.call_node(host, call));
        }
    }

    fn can_bypass_queue(&self, upload: Option<UploadId>) -> bool {
        let load = self.get_load();
        let local = self.queue.local.lock();
        local.queued_count == 0
            && !local.has_seen_backlog
            && predict_delay(&load, upload, local.total_bytes) < MAX_BYPASS_DELAY.get()
    }

    /// Returns `None` if no host can queue the body, not even this node.
    async fn wait_in_queue(&self, waiter: Waiter) -> Option<SetGrant> {
        let (liveness, mut refusing_hosts) = (&self.nodes.liveness, Vec::new());
        loop {
            let mut hosts = self.list_hosts();
            hosts.retain(|host| !refusing_hosts.contains(host));
            let index = hosts.iter().position(|&host| !liveness.is_silent(host))?;
            let (host, call) = (hosts[index], self.build_queue_call(waiter));
            let ticket = Ticket::new(self, waiter, Some((host, call.ticket)));
            // Two queues for one set would each plan with its whole rate.
            let wait_for_earlier_host = async {
                while hosts[..index].iter().all(|&host| liveness.is_silent(host)) {
                    sleep(RECOVERY_CHECK_INTERVAL).await;
                }
            };
            let outcome = tokio::select! {
                biased;
                outcome = self.call_node(host, &call) => outcome,
                () = self.nodes.wait_until_silent(host) => Ok(QueueOutcome::Dropped),
                () = wait_for_earlier_host, if index > 0 => Ok(QueueOutcome::Dropped),
            };
            match outcome {
                Ok(QueueOutcome::Granted(limit)) => return Some(ticket.into_grant(limit)),
                // The caller is about to refuse the request.
                _ if Instant::now() >= waiter.deadline => pending().await,
                Ok(QueueOutcome::Dropped) => {}
                Err(_) if liveness.is_silent(host) => {}
                _ => refusing_hosts.push(host),
            }
            mark_rare_branch!("a body queues on another host");
            metrics::counter!("barrow_admission_host_changes_total").increment(1);
        }
    }

    /// Returns the nodes that may keep the queue, in the order of preference.
    fn list_hosts(&self) -> Vec<NodeId> {
        let disks = self.get_disks();
        let members = (0..SET_SIZE).map(|offset| (self.id.0 as usize + offset) % SET_SIZE);
        members.map(|member| disks[member].node).chain([self.get_local_node()]).collect()
    }

    fn build_queue_call(&self, waiter: Waiter) -> AwaitGrant {
        AwaitGrant {
            set: self.id,
            gateway: self.get_local_node(),
            ticket: self.environment.generate_u64(),
            upload: waiter.upload,
            size: waiter.size,
            retry_count: waiter.retry_count,
            can_be_resent: waiter.can_be_resent,
            timeout: waiter.timeout,
            remaining_time: waiter.deadline - Instant::now(),
            last_known_load: encode_load(self.get_load()),
        }
    }
}

/// Returns how long a body of `upload` would wait for its disks, after others of `added_bytes`.
fn predict_delay(load: &SetLoad, upload: Option<UploadId>, added_bytes: u64) -> Duration {
    // A PutObject has no upload yet, and any other stands in for it.
    let upload = upload.unwrap_or(UploadId { number: 0, nonce: 0 });
    load.predict_delay(upload, added_bytes / DATA_SHARD_COUNT as u64)
}

fn compute_median_rate(load: &SetLoad) -> Option<u64> {
    compute_median((!load.health.failed).iter().map(|it| load.estimates[it].bytes_per_second))
}

fn encode_load(SetLoad { health, estimates, .. }: SetLoad) -> WriteLoad {
    WriteLoad { estimates, slow: health.slow, failed: health.failed }
}

fn create_predictor(load: WriteLoad) -> barrow_admission::DelayPredictor {
    let WriteLoad { estimates, slow, failed } = load;
    let health = crate::SetHealth { slow, failed };
    let load = SetLoad { health, estimates, ..SetLoad::default() };
    Arc::new(move |upload, added_bytes| predict_delay(&load, upload, added_bytes))
}
