//! What a node does while it is cut off from the cluster but not from its clients.
//!
//! A first attempt gets an immediate 503, because its retry may reach another node. A retry waits for
//! the partition to end, because its client may have no other node and few attempts left. Some
//! clients do not number their attempts, so the node also remembers the requests that it has failed.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{Admission, Refusal};
use barrow_gateway::Gateway;
use http::request::Parts;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout_at};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const ISOLATED_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_FAILED_REQUESTS: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// Whether this node is isolated, according to the latest [`Cluster::probe_isolation`].
pub(crate) struct IsolationMonitor {
    /// Each request in progress holds a receiver.
    is_isolated: watch::Sender<bool>,
    request_started: Notify,
    /// The hashes of the requests that have ended during the current isolation.
    failed_requests: Mutex<LruCache<u64, ()>>,
    hasher: RandomState,
}

impl Default for IsolationMonitor {
    fn default() -> Self {
        let (is_isolated, request_started, hasher) = Default::default();
        let failed_requests = Mutex::new(LruCache::sparse(MAX_FAILED_REQUESTS));
        Self { is_isolated, request_started, failed_requests, hasher }
    }
}

impl IsolationMonitor {
    /// Probes while there are requests or the node is isolated, so an idle cluster sends nothing.
    pub async fn run_probes(self: Arc<Self>, gateway: Arc<Gateway>, admission: Admission) {
        let gauge = metrics::gauge!("barrow_node_isolated");
        let worker = gateway.cluster.workers.register_worker("isolation");
        loop {
            let was_isolated = self.is_isolated();
            if !was_isolated && self.is_isolated.is_closed() {
                self.request_started.notified().await;
            }
            sleep(if was_isolated { ISOLATED_PROBE_INTERVAL } else { PROBE_INTERVAL }).await;
            let is_isolated = worker.track_step(gateway.cluster.probe_isolation()).await;
            worker.record_success();
            match (was_isolated, is_isolated) {
                (false, true) => tracing::warn!("this node is cut off from the cluster"),
                (true, false) => tracing::info!("this node reaches the cluster again"),
                _ => continue,
            }
            self.failed_requests.lock().clear();
            self.is_isolated.send_replace(is_isolated);
            admission.set_isolated(is_isolated);
            gauge.set(u8::from(is_isolated));
        }
    }

    pub fn is_isolated(&self) -> bool {
        *self.is_isolated.borrow()
    }

    /// Keeps the probes running until the result is dropped.
    pub fn start_watch(self: &Arc<Self>, client: IpAddr, head: &Parts) -> IsolationWatch {
        let receiver = self.is_isolated.subscribe();
        self.request_started.notify_one();
        let request_hash =
            self.hasher.hash_one((client, &head.method, &head.uri, head.headers.get("range")));
        let is_repeated = self.is_isolated() && self.failed_requests.lock().contains(&request_hash);
        IsolationWatch { monitor: self.clone(), receiver, request_hash, is_repeated }
    }
}

/// One request's view of the [`IsolationMonitor`].
pub(crate) struct IsolationWatch {
    monitor: Arc<IsolationMonitor>,
    receiver: watch::Receiver<bool>,
    /// Equal for all attempts of a request.
    pub request_hash: u64,
    /// Whether an earlier attempt has failed during the current isolation.
    pub is_repeated: bool,
}

impl Drop for IsolationWatch {
    fn drop(&mut self) {
        if self.monitor.is_isolated() {
            self.monitor.failed_requests.lock().put(self.request_hash, ());
        }
    }
}

impl IsolationWatch {
    /// On an isolated node, leaves time for another probe, so that a partition that has just ended
    /// refuses no request. Returns by `deadline`.
    pub async fn wait_for_probe(&self, deadline: Instant) {
        let probe_deadline = Instant::now() + 2 * ISOLATED_PROBE_INTERVAL;
        let _ = self.wait_until_connected(deadline.min(probe_deadline)).await;
    }

    pub async fn wait_until_connected(&self, deadline: Instant) -> Result<(), Refusal> {
        if !*self.receiver.borrow() {
            return Ok(());
        }
        timeout_at(deadline, self.wait_for_state(false)).await.map_err(|_| Refusal::Isolated)
    }

    pub async fn wait_until_isolated(&self) {
        self.wait_for_state(true).await;
    }

    async fn wait_for_state(&self, expected: bool) {
        let mut receiver = self.receiver.clone();
        let result = receiver.wait_for(|&is_isolated| is_isolated == expected).await;
        result.expect("the service outlives its requests");
    }
}
