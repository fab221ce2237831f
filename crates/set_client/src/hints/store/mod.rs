//! One node's hints, and the memory budget that they share with the shards of running attempts.
//!
//! Running attempts reserve memory, and hints fill the rest. When the budget is full, the store
//! evicts hints in an order that all gateways share. The same uploads then lose the same member, and
//! the other uploads keep it as a holder of every part.

mod outages;
mod queue;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::messages::{HintGrant, MAX_HINT_SHARE_PERCENT, OfferHints};
use barrow_types::{
    Limit, MemberIndex, NodeId, PartInfo, SET_SIZE, SetGeneration, SetId, UploadRef,
    mark_rare_branch,
};
use bytes::Bytes;
use metrics::{Gauge, counter, gauge};
use parking_lot::Mutex;

use self::outages::Outages;
use self::queue::HintQueue;

/// Each hint is charged at least this fraction of the budget, which bounds the size of an offer.
const MAX_HINT_COUNT: Limit<u64> = Limit::new(32_768, 3);
/// Each stream that outlives its request has a connection and a file, so their number is limited.
const MAX_STREAM_COUNT: u64 = 1024;
/// While a fault moves from member to member, each has to catch up during the faults of the others.
/// A larger share would slow the set down once for each member, instead of once for all.
const MIN_SHARE: f64 = 1.0 / SET_SIZE as f64;
/// That saving is less likely the longer no member has begun to miss shards. The share is the square
/// of that time divided by this one, so it stays small while another fault is likely, and then rises quickly.
const SHARE_GROWTH_TIME: Duration = Duration::from_mins(2);
/// The share is also at least the use of the budget by the hints of healthy members, above this
/// fraction. The set then slows down before hints that can be delivered are evicted.
const PRESSURE_THRESHOLD: f64 = 0.5;

/// The member to which hints belong, whichever disk that is when they are delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Recipient {
    pub set: SetId,
    pub generation: SetGeneration,
    pub member: MemberIndex,
}

#[derive(Clone)]
pub struct Hint {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub frames: Vec<Bytes>,
}

impl Hint {
    pub fn get_length(&self) -> u64 {
        self.frames.iter().map(|frame| frame.len() as u64).sum()
    }
}

/// How the sending of a hint has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeliveryOutcome {
    Delivered,
    /// The upload has ended, or was published without the part.
    Obsolete,
    /// The network between the two nodes is too slow, so other nodes should rebuild the member's shards.
    TimedOut,
    Failed,
}

/// A cheap handle.
#[derive(Clone)]
pub struct HintStore(Arc<Mutex<StoreState>>);

struct StoreState {
    limit_bytes: u64,
    /// The memory of running attempts, which cannot be evicted.
    reserved_bytes: u64,
    /// A queue exists for as long as its delivery task runs.
    queues: BTreeMap<Recipient, HintQueue>,
    outages: Outages,
    is_draining: bool,
    reserved_gauge: Gauge,
    hint_gauge: Gauge,
}

/// Returns its bytes to the store when it is dropped.
pub struct Reservation {
    store: HintStore,
    byte_count: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.store.change_state(|state| state.reserved_bytes -= self.byte_count);
    }
}

impl StoreState {
    fn count_hint_bytes(&self) -> u64 {
        self.queues.values().map(HintQueue::get_charged_bytes).sum()
    }

    fn count_bytes_of(&self, is_selected: impl Fn(Recipient, &HintQueue) -> bool) -> u64 {
        let queues =
            self.queues.iter().filter(|&(&recipient, queue)| is_selected(recipient, queue));
        queues.map(|(_, queue)| queue.get_charged_bytes()).sum()
    }

    /// Returns the most that retained parts may use. The rest is for the frames of lagging streams.
    fn get_retention_limit(&self) -> u64 {
        self.limit_bytes / 4 * 3
    }

    /// Evicts hints until the store is within its limit, and returns whether that succeeded. The
    /// member that has been unhealthy for longest loses its hints first.
    fn evict_excess(&mut self) -> bool {
        while self.reserved_bytes + self.count_hint_bytes() > self.limit_bytes {
            let queues = self.queues.iter_mut().filter(|(_, queue)| queue.has_waiting_hint());
            let Some((_, queue)) = queues.min_by_key(|(recipient, queue)| {
                (queue.is_healthy, self.outages.find_start(**recipient))
            }) else {
                return false;
            };
            queue.evict_hint();
            mark_rare_branch!("a hint is evicted");
            count_discarded_hints("evicted", 1);
        }
        true
    }

    /// Returns the share of the saturated disk of `recipient` that its hints should get.
    fn compute_share_percent(&self, recipient: Recipient) -> u8 {
        if self.is_draining {
            return MAX_HINT_SHARE_PERCENT;
        }
        let quiet_time = self.outages.compute_quiet_time(recipient);
        let used_bytes = self.count_bytes_of(|_, queue| queue.is_healthy);
        let share = MIN_SHARE
            .max(quiet_time.div_duration_f64(SHARE_GROWTH_TIME).powi(2))
            .max(used_bytes as f64 / self.limit_bytes as f64 - PRESSURE_THRESHOLD);
        ((share * 100.0).round() as u8).min(MAX_HINT_SHARE_PERCENT)
    }
}

impl HintStore {
    pub fn new(limit_bytes: u64) -> Self {
        Self(Arc::new(Mutex::new(StoreState {
            limit_bytes,
            reserved_bytes: 0,
            queues: BTreeMap::new(),
            outages: Outages::default(),
            is_draining: false,
            reserved_gauge: gauge!("barrow_write_straggler_bytes"),
            hint_gauge: gauge!("barrow_hint_bytes"),
        })))
    }

    fn change_state<T>(&self, change: impl FnOnce(&mut StoreState) -> T) -> T {
        let mut state = self.0.lock();
        let output = change(&mut state);
        state.reserved_gauge.set(state.reserved_bytes as f64);
        state.hint_gauge.set(state.count_hint_bytes() as f64);
        output
    }

    /// Reserves `byte_count` bytes, and evicts hints if necessary. Returns `None` if they do not fit.
    pub fn reserve_bytes(&self, byte_count: u64) -> Option<Reservation> {
        self.reserve_within(byte_count, |state| state.limit_bytes)
    }

    /// Reserves a stream that outlives its request, and `byte_count` bytes for it.
    pub fn reserve_stream(&self, byte_count: u64) -> Option<Reservation> {
        let stream_cost = self.0.lock().limit_bytes.div_ceil(MAX_STREAM_COUNT);
        self.reserve_bytes(stream_cost + byte_count)
    }

    /// Reserves `byte_count` bytes for all shards of a part. They only insure against a failure, so
    /// they get half of what is left by the hints that are likely to be delivered. If a failure would
    /// end the master, the part `is_critical` and displaces any hint.
    pub fn reserve_part(&self, byte_count: u64, is_critical: bool) -> Option<Reservation> {
        self.reserve_within(byte_count, |state| {
            if is_critical {
                return state.get_retention_limit();
            }
            let hint_bytes = state.count_bytes_of(|recipient, queue| {
                queue.is_healthy || state.outages.is_recent(recipient)
            });
            state.limit_bytes.saturating_sub(hint_bytes) / 2
        })
    }

    /// Returns whether the streams that a quorum can spare should end: they are about to use up the
    /// budget, or would delay the stop of this node.
    pub fn should_drop_spare_streams(&self) -> bool {
        let state = self.0.lock();
        state.is_draining || state.reserved_bytes > state.get_retention_limit()
    }

    /// Returns `None` if all reservations together would exceed the result of `compute_limit`.
    fn reserve_within(
        &self,
        byte_count: u64,
        compute_limit: impl FnOnce(&StoreState) -> u64,
    ) -> Option<Reservation> {
        let is_reserved = self.change_state(|state| {
            state.reserved_bytes += byte_count;
            let fits = state.reserved_bytes <= compute_limit(state) && state.evict_excess();
            if !fits {
                state.reserved_bytes -= byte_count;
            }
            fits
        });
        is_reserved.then(|| Reservation { store: self.clone(), byte_count })
    }

    /// Adds `hint`. Returns true if the caller has to start the delivery task of `recipient`.
    pub fn insert_hint(&self, recipient: Recipient, hint: Hint, is_healthy: bool) -> bool {
        counter!("barrow_hints_created_total").increment(1);
        self.change_state(|state| {
            if !is_healthy {
                state.outages.record_missed_shard(recipient);
            }
            let is_new = !state.queues.contains_key(&recipient);
            let charged_bytes = hint.get_length().max(state.limit_bytes / MAX_HINT_COUNT.get());
            let create_queue = || HintQueue::new(recipient.member, is_healthy);
            let queue = state.queues.entry(recipient).or_insert_with(create_queue);
            queue.insert_hint(hint, charged_bytes);
            state.evict_excess();
            is_new
        })
    }

    /// Records the health of `recipient`, and removes its hints that are older than `max_age`.
    pub fn review_queue(&self, recipient: Recipient, is_healthy: bool, max_age: Duration) {
        if is_healthy {
            self.0.lock().outages.record_recovery(recipient);
        }
        self.change_queue(recipient, |queue| {
            queue.is_healthy = is_healthy;
            count_discarded_hints("expired", queue.remove_expired_hints(max_age));
        });
    }

    /// Returns true if the queue of `recipient` was empty, in which case its task has to end.
    pub fn remove_empty_queue(&self, recipient: Recipient) -> bool {
        let queues = &mut self.0.lock().queues;
        queues[&recipient].is_empty() && queues.remove(&recipient).is_some()
    }

    pub fn build_offer(&self, recipient: Recipient, gateway: NodeId) -> OfferHints {
        let state = self.0.lock();
        let queue = &state.queues[&recipient];
        OfferHints {
            gateway,
            uploads: queue.list_offered_uploads(),
            sending: queue.measure_hints(|is_sending| is_sending),
            share_percent: state.compute_share_percent(recipient),
            is_stopping: state.is_draining,
        }
    }

    /// Returns the hints that `grant` permits. Each needs a call of [`Self::finish_delivery`].
    pub fn start_deliveries(&self, recipient: Recipient, grant: &HintGrant) -> Vec<Hint> {
        self.change_queue(recipient, |queue| queue.start_deliveries(grant))
    }

    pub fn finish_delivery(&self, recipient: Recipient, hint: &Hint, outcome: DeliveryOutcome) {
        let is_removed = self.change_queue(recipient, |queue| queue.finish_delivery(hint, outcome));
        match outcome {
            DeliveryOutcome::Delivered => counter!("barrow_hints_delivered_total").increment(1),
            DeliveryOutcome::Obsolete => count_discarded_hints("obsolete", 1),
            DeliveryOutcome::TimedOut | DeliveryOutcome::Failed => {
                count_discarded_hints("failed", is_removed.into())
            }
        }
    }

    /// Requests the largest share from now on, because this node is about to stop.
    pub fn start_draining(&self) {
        self.0.lock().is_draining = true;
    }

    /// Returns whether `recipient` has a hint of `upload` here, even one that is not offered.
    pub fn has_hint(&self, recipient: Recipient, upload: UploadRef) -> bool {
        self.0.lock().queues.get(&recipient).is_some_and(|queue| queue.has_upload(upload))
    }

    /// Returns the members that are offered hints, each with the size of those.
    pub fn list_backlogs(&self) -> Vec<(Recipient, u64)> {
        let state = self.0.lock();
        let queues =
            state.queues.iter().filter(|(_, queue)| !queue.is_suspended() && !queue.is_empty());
        queues.map(|(&recipient, queue)| (recipient, queue.measure_hints(|_| true).bytes)).collect()
    }

    fn change_queue<T>(&self, recipient: Recipient, change: impl FnOnce(&mut HintQueue) -> T) -> T {
        self.change_state(|state| {
            change(state.queues.get_mut(&recipient).expect("only an empty queue is removed"))
        })
    }
}

fn count_discarded_hints(cause: &'static str, count: u64) {
    if count > 0 {
        counter!("barrow_hints_discarded_total", "cause" => cause).increment(count);
    }
}
