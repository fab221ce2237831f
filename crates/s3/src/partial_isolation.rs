//! What a node does while it cannot reach a set that its peers reach.
//!
//! It fails its health check, and closes each connection after its response. Once load balancers have
//! noticed that, it refuses the changes that need such a set, so that their retries go to another node.
//! It refuses no last attempt, and no request twice: a client that comes back has no other node.

use std::collections::BTreeSet;
use std::future::pending;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_admission::{Refusal, STOCK_ATTEMPT_COUNT};
use barrow_gateway::Gateway;
use barrow_protocol::StoreError;
use barrow_types::SetId;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::connection::{ConnectionSlots, ConnectionState};
use crate::error::S3Error;
use crate::request::Request;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The generated HAProxy configuration removes a node after two checks, which are 1 s apart.
const WITHDRAWAL_DELAY: Duration = Duration::from_secs(3);
const MAX_REFUSED_REQUESTS: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

pub(crate) struct PartialIsolation {
    is_withdrawn: AtomicBool,
    refused_sets: watch::Sender<BTreeSet<SetId>>,
    /// The hashes of the requests that were refused during the current isolation.
    refused_requests: Mutex<LruCache<u64, ()>>,
}

impl Default for PartialIsolation {
    fn default() -> Self {
        Self {
            is_withdrawn: AtomicBool::default(),
            refused_sets: watch::Sender::default(),
            refused_requests: Mutex::new(LruCache::sparse(MAX_REFUSED_REQUESTS)),
        }
    }
}

impl PartialIsolation {
    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn.load(Relaxed)
    }

    /// Sends no message unless a set has failed a request.
    pub async fn run_probes(self: Arc<Self>, gateway: Arc<Gateway>, slots: Arc<ConnectionSlots>) {
        let cluster = &gateway.cluster;
        let worker = cluster.workers.register_worker("partial-isolation");
        let (mut sets, mut withdrawn_at) = (BTreeSet::new(), None);
        loop {
            sleep(PROBE_INTERVAL).await;
            let unreachable = worker.track_step(cluster.list_unreachable_sets(&sets)).await;
            sets = worker.track_step(cluster.select_sets_of_peers(&unreachable)).await;
            worker.record_success();
            match (self.is_withdrawn.swap(!sets.is_empty(), Relaxed), sets.is_empty()) {
                (false, false) => {
                    tracing::warn!(?sets, "this node cannot reach sets that its peers reach")
                }
                (true, true) => tracing::info!("this node reaches as many sets as its peers again"),
                _ => {}
            }
            withdrawn_at = (!sets.is_empty()).then(|| withdrawn_at.unwrap_or_else(Instant::now));
            let is_noticed = withdrawn_at.is_some_and(|time| time.elapsed() >= WITHDRAWAL_DELAY);
            let refused_sets = if is_noticed { sets.clone() } else { BTreeSet::new() };
            if *self.refused_sets.borrow() != refused_sets {
                if is_noticed {
                    // A client would take these for its retries.
                    slots.close_idle_connections();
                } else {
                    self.refused_requests.lock().clear();
                }
                self.refused_sets.send_replace(refused_sets);
            }
        }
    }
}

impl Request {
    /// Returns a future that ends once this change must go to another node. Its error must cancel the
    /// request, and it must be polled first.
    pub fn watch_set_isolation(
        &self,
        connection: Arc<ConnectionState>,
    ) -> impl Future<Output = S3Error> + use<> {
        let (state, hash) = (self.service.partial_isolation.clone(), self.isolation.request_hash);
        let is_repeated = state.is_withdrawn() && state.refused_requests.lock().contains(&hash);
        let is_refusable = !self.head.method.is_safe()
            && !self.target.key.is_empty()
            && self.estimate_attempt_number() < STOCK_ATTEMPT_COUNT
            && !is_repeated;
        let owner = is_refusable.then(|| {
            self.get_gateway().get_last_owner(&self.target, self.get_upload_id().ok()).set.id
        });
        let mut refused_sets = state.refused_sets.subscribe();
        async move {
            let Some(set) = owner else { return pending().await };
            let has_started = !refused_sets.borrow().contains(&set);
            _ = refused_sets.wait_for(|sets| sets.contains(&set)).await;
            state.refused_requests.lock().put(hash, ());
            // No change takes effect before its body has been read.
            match has_started && !connection.has_unread_body.load(Relaxed) {
                true => StoreError::OutcomeUnknown.into(),
                false => Refusal::Isolated.into(),
            }
        }
    }
}
