//! Observes whether the client of a running change is still waiting for it.
//!
//! A gateway normally learns that a client has given up from the close of its connection. It can
//! miss that close while it is paused or cut off, and a proxy can hide it. A [`RequestWatch`] notices
//! those conditions, and reports them to the [order of requests](barrow_protocol::records::SigningOrder).
//!
//! One mechanism detects pauses and partitions: a running request keeps confirming that this node
//! reaches a write quorum, and a long gap between two confirmations is an *interruption*.
//!
//! A request that can outlast the timeouts of clients also reports the packets from its client. They
//! show that the client is waiting only while their series has no gap. A client that has closed its
//! socket during a partition acknowledges packets afterwards too, until it repeats its FIN.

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
/// A longer time without a packet from the client ends the series. It allows for one lost probe.
const MAX_CLIENT_SILENCE: Duration = Duration::from_secs(3);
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

/// A point in time by both clocks, because the monotonic one stops while a machine is suspended.
#[derive(Clone, Copy, Debug)]
struct ObservationTime {
    instant: Instant,
    timestamp: Timestamp,
}

impl ObservationTime {
    fn from_instant(environment: &Environment, instant: Instant) -> Self {
        Self {
            instant,
            timestamp: environment.get_timestamp().subtract_duration(instant.elapsed()),
        }
    }

    fn get_age(&self, environment: &Environment) -> Duration {
        self.instant.elapsed().max(environment.get_timestamp().duration_since(self.timestamp))
    }
}

#[derive(Debug)]
struct WatchState {
    /// The latest packet of the series from the client, which begins with the request's arrival.
    client_seen_at: ObservationTime,
    /// How long the body was being transferred. A client's timeout does not run while it sends.
    transfer_time: Duration,
    has_stalled_body: bool,
    /// The keys of a request that has several. Only their sets are probed.
    listed_keys: Option<Arc<[ObjectKey]>>,
    /// When this node last confirmed its quorum.
    contact_at: ObservationTime,
    was_interrupted: bool,
}

impl RequestWatch {
    /// [`Gateway::start_watching`] must follow at once, or the request counts as interrupted.
    pub fn new(environment: &Environment, arrival: Instant) -> Arc<Self> {
        let arrival_time = ObservationTime::from_instant(environment, arrival);
        let state = WatchState {
            client_seen_at: arrival_time,
            transfer_time: Duration::ZERO,
            has_stalled_body: false,
            listed_keys: None,
            contact_at: arrival_time,
            was_interrupted: false,
        };
        Arc::new(Self {
            environment: environment.clone(),
            arrival,
            state: Mutex::new(state),
            probe_task: OnceLock::new(),
        })
    }

    /// Records that the request changes only `keys`, so that the outage of another set does not
    /// interrupt it.
    pub fn record_listed_keys(&self, keys: impl IntoIterator<Item = ObjectKey>) {
        self.state.lock().listed_keys = Some(keys.into_iter().collect());
    }

    /// Records that the client has sent nothing of its body for so long that it may have given up.
    pub fn record_stalled_body(&self) {
        self.state.lock().has_stalled_body = true;
    }

    /// Records that the latest packet from the client has arrived `age` ago.
    pub fn record_client_packet(&self, age: Duration) {
        let mut state = self.state.lock();
        let gap = state.client_seen_at.get_age(&self.environment).saturating_sub(age);
        if !gap.is_zero() && gap <= MAX_CLIENT_SILENCE {
            state.client_seen_at =
                ObservationTime::from_instant(&self.environment, Instant::now() - age);
        }
    }

    pub(crate) fn record_transfer(&self, duration: Duration) {
        self.state.lock().transfer_time += duration;
    }

    /// Records that this node had its quorum at `time`.
    fn record_contact(&self, time: Instant) {
        let mut state = self.state.lock();
        if self.is_contact_overdue(&state) {
            mark_rare_branch!("a running request is interrupted");
            state.was_interrupted = true;
        }
        state.contact_at = ObservationTime::from_instant(&self.environment, time);
    }

    fn is_contact_overdue(&self, state: &WatchState) -> bool {
        state.contact_at.get_age(&self.environment) > MAX_CONTACT_GAP
    }
}

impl DeliverySource for RequestWatch {
    fn get_delivery(&self) -> Delivery {
        let (state, age) = (self.state.lock(), self.arrival.elapsed());
        // After a pause, the request can run before the task that would record the interruption.
        let is_interrupted = state.was_interrupted || self.is_contact_overdue(&state);
        let is_connected = state.client_seen_at.get_age(&self.environment) <= MAX_CLIENT_SILENCE;
        let is_overdue = age.saturating_sub(state.transfer_time) >= MIN_CLIENT_TIMEOUT;
        let client = if is_interrupted {
            ClientState::Unknown
        } else if state.has_stalled_body || (is_overdue && !is_connected) {
            ClientState::MayHaveTimedOut
        } else {
            ClientState::Waiting
        };
        Delivery { age, client }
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
            let listed_keys =
                watch.upgrade().and_then(|watch| watch.state.lock().listed_keys.clone());
            let sets = match listed_keys {
                Some(keys) => self.list_last_owners(&keys),
                None if key.key.is_empty() => self.cluster.list_active_sets(),
                None => vec![self.get_last_owner(&key, upload).set],
            };
            let Some(time) = Box::pin(self.confirm_quorums(&sets)).await else { continue };
            if let Some(watch) = watch.upgrade() {
                watch.record_contact(time);
            }
            sleep_until(time + PROBE_INTERVAL).await;
        }
    }

    fn list_last_owners(&self, keys: &[ObjectKey]) -> Vec<SetClient> {
        let sets = keys.iter().map(|key| self.get_last_owner(key, None).set);
        BTreeMap::from_iter(sets.map(|set| (set.id, set))).into_values().collect()
    }

    /// Returns the earliest of the times at which `sets` had their quorums.
    async fn confirm_quorums(&self, sets: &[SetClient]) -> Option<Instant> {
        let probes = sets.iter().map(|set| self.quorum_contacts.confirm_quorum(set));
        // `None` is less than any time.
        join_all(probes).await.into_iter().min().unwrap_or_else(|| Some(Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(500);

    /// Runs a request whose gateway has its quorum throughout. Each of `phases` is a number of seconds,
    /// and whether packets from the client arrive in them.
    async fn observe_client(phases: &[(u32, bool)]) -> ClientState {
        let watch = RequestWatch::new(&Environment::from_system(), Instant::now());
        let mut last_packet_at = Instant::now();
        for &(seconds, has_packets) in phases {
            for _ in 0..2 * seconds {
                sleep(STEP).await;
                if has_packets {
                    last_packet_at = Instant::now();
                }
                watch.record_contact(Instant::now());
                watch.record_client_packet(last_packet_at.elapsed());
            }
        }
        watch.get_delivery().client
    }

    #[tokio::test(start_paused = true)]
    async fn client_is_waiting_at_any_age_while_its_packets_arrive() {
        assert_eq!(
            observe_client(&[(100, true), (2, false), (100, true)]).await,
            ClientState::Waiting
        );
        assert_eq!(observe_client(&[(24, false)]).await, ClientState::Waiting);
    }

    #[tokio::test(start_paused = true)]
    async fn packets_do_not_restart_the_timeout_of_a_client() {
        assert_eq!(observe_client(&[(28, true), (4, false)]).await, ClientState::MayHaveTimedOut);
    }

    #[tokio::test(start_paused = true)]
    async fn packet_after_a_short_pause_does_not_end_the_interruption() {
        let watch = RequestWatch::new(&Environment::from_system(), Instant::now());
        sleep(2 * MAX_CONTACT_GAP).await;
        watch.record_contact(Instant::now());
        sleep(STEP).await;
        watch.record_client_packet(Duration::ZERO);
        assert_eq!(watch.get_delivery().client, ClientState::Unknown);
    }

    #[tokio::test(start_paused = true)]
    async fn packets_after_a_partition_show_no_waiting_client() {
        let state = observe_client(&[(1, true), (57, false), (15, true)]).await;
        assert_eq!(state, ClientState::MayHaveTimedOut);
    }
}
