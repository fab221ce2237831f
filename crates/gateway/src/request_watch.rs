//! Observes whether the client of a running change is still waiting for it.
//!
//! A gateway normally learns that a client has given up from the close of its connection. It can
//! miss that close while it is paused or cut off, and a proxy can hide it. A [`RequestWatch`] notices
//! those conditions, and reports them to the [order of requests](barrow_protocol::records::SigningOrder).
//!
//! One mechanism detects pauses and partitions: a running request keeps confirming that this node
//! reaches a write quorum, and a long gap between two confirmations is an *interruption*.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use barrow_protocol::records::{ClientState, Delivery, DeliverySource};
use barrow_runtime::Environment;
use barrow_set_client::SetClient;
use barrow_types::{ObjectKey, SetId, Timestamp, UploadId, mark_rare_branch};
use futures::future::{RemoteHandle, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::state::Gateway;

/// A longer time without a confirmed quorum is an interruption.
const MAX_CONTACT_GAP: Duration = Duration::from_secs(1);
/// A request that ends within this time sends no probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Below the 30 s after which the first stock clients abandon a request.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_secs(25);

/// What the gateway has observed during one request.
pub struct RequestWatch {
    environment: Environment,
    arrival: Instant,
    state: Mutex<WatchState>,
    /// Dropping it ends the probes.
    probe_task: OnceLock<RemoteHandle<()>>,
}

#[derive(Debug)]
struct WatchState {
    /// The latest time at which the client is known to have been waiting.
    client_seen_at: Instant,
    /// How long the body was being transferred. A client's timeout does not run while it sends.
    transfer_time: Duration,
    has_stalled_body: bool,
    /// When this node last confirmed its quorum.
    contact_at: Instant,
    /// The same moment by the wall clock. The monotonic clock stops while a machine is suspended.
    contact_timestamp: Timestamp,
    /// The end of the latest interruption.
    interrupted_until: Option<Instant>,
}

impl RequestWatch {
    /// [`Gateway::start_watching`] must follow at once, or the request counts as interrupted.
    pub fn new(environment: &Environment, arrival: Instant) -> Arc<Self> {
        let state = WatchState {
            client_seen_at: arrival,
            transfer_time: Duration::ZERO,
            has_stalled_body: false,
            contact_at: arrival,
            contact_timestamp: environment.get_timestamp().subtract_duration(arrival.elapsed()),
            interrupted_until: None,
        };
        Arc::new(Self {
            environment: environment.clone(),
            arrival,
            state: Mutex::new(state),
            probe_task: OnceLock::new(),
        })
    }

    /// Records that the client has sent nothing of its body for so long that it may have given up.
    pub fn record_stalled_body(&self) {
        self.state.lock().has_stalled_body = true;
    }

    /// Records that the client has answered on its connection after `time`. Whatever has happened
    /// before `time` no longer matters.
    pub fn record_connected_client(&self, time: Instant) {
        let mut state = self.state.lock();
        state.client_seen_at = state.client_seen_at.max(time);
    }

    pub(crate) fn record_transfer(&self, duration: Duration) {
        self.state.lock().transfer_time += duration;
    }

    /// Records that this node had its quorum at `time`.
    fn record_contact(&self, time: Instant) {
        let mut state = self.state.lock();
        if self.is_contact_overdue(&state) {
            mark_rare_branch!("a running request is interrupted");
            state.interrupted_until = Some(Instant::now());
        }
        state.contact_at = time;
        state.contact_timestamp =
            self.environment.get_timestamp().subtract_duration(time.elapsed());
    }

    fn is_contact_overdue(&self, state: &WatchState) -> bool {
        let wall_clock_gap =
            self.environment.get_timestamp().duration_since(state.contact_timestamp);
        state.contact_at.elapsed().max(wall_clock_gap) > MAX_CONTACT_GAP
    }
}

impl DeliverySource for RequestWatch {
    fn get_delivery(&self) -> Delivery {
        let state = self.state.lock();
        // After a pause, the request can run before the task that would record the interruption.
        let is_interrupted = self.is_contact_overdue(&state)
            || state.interrupted_until.is_some_and(|end| end > state.client_seen_at);
        let wait_time = state.client_seen_at.elapsed().saturating_sub(state.transfer_time);
        let client = if is_interrupted {
            ClientState::Unknown
        } else if state.has_stalled_body || wait_time >= MIN_CLIENT_TIMEOUT {
            ClientState::MayHaveTimedOut
        } else {
            ClientState::Waiting
        };
        Delivery { age: self.arrival.elapsed(), client }
    }
}

impl fmt::Debug for RequestWatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.state.lock().fmt(formatter)
    }
}

/// When this node last confirmed the write quorum of each set. All requests share one probe of a set,
/// whose sender holds the inner lock.
#[derive(Default)]
pub(crate) struct QuorumContacts(Mutex<BTreeMap<SetId, Arc<tokio::sync::Mutex<Option<Instant>>>>>);

impl QuorumContacts {
    /// Returns a time within the last [`PROBE_INTERVAL`] at which `set` had a write quorum, or `None`
    /// if a probe fails.
    async fn confirm_quorum(&self, set: &SetClient) -> Option<Instant> {
        let contact = self.0.lock().entry(set.id).or_default().clone();
        let mut confirmed_at = contact.lock().await;
        if confirmed_at.is_none_or(|time| time.elapsed() >= PROBE_INTERVAL) {
            if !matches!(timeout(MAX_CONTACT_GAP, set.check_write_quorum()).await, Ok(Ok(()))) {
                // The lock delays the probes of other requests too.
                sleep(PROBE_INTERVAL).await;
                return None;
            }
            *confirmed_at = Some(Instant::now());
        }
        *confirmed_at
    }
}

impl Gateway {
    /// Reports this node's contact with the set of `key` or its `upload` to `watch`, until that is
    /// dropped. An empty key stands for a request that needs every set, such as a change of a bucket.
    pub fn start_watching(
        self: &Arc<Self>,
        watch: &Arc<RequestWatch>,
        key: ObjectKey,
        upload: Option<UploadId>,
    ) {
        let probes = self.clone().probe_quorum(Arc::downgrade(watch), key, upload);
        watch.probe_task.get_or_init(|| self.environment.spawn_scoped(probes));
    }

    async fn probe_quorum(
        self: Arc<Self>,
        watch: Weak<RequestWatch>,
        key: ObjectKey,
        upload: Option<UploadId>,
    ) {
        sleep(PROBE_INTERVAL).await;
        loop {
            let Some(time) = Box::pin(self.confirm_quorums(&key, upload)).await else { continue };
            if let Some(watch) = watch.upgrade() {
                watch.record_contact(time);
            }
            sleep_until(time + PROBE_INTERVAL).await;
        }
    }

    /// Returns the earliest of the times at which the sets of a request had their quorums.
    async fn confirm_quorums(&self, key: &ObjectKey, upload: Option<UploadId>) -> Option<Instant> {
        let sets = match key.key.is_empty() {
            true => self.cluster.list_active_sets(),
            false => vec![self.get_last_owner(key, upload).set],
        };
        let probes = sets.iter().map(|set| self.quorum_contacts.confirm_quorum(set));
        // `None` is less than any time.
        join_all(probes).await.into_iter().min().flatten()
    }
}
