//! Where a body comes from, and how fast.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_types::{RegisterId, SetId};
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct BodyOrigin {
    /// Equal for the requests of one client.
    pub client_id: u64,
    /// The set that a copy reads.
    pub source_set: Option<SetId>,
    /// Whether a PutObject may have a stream as its body, which its client cannot send again.
    pub may_be_stream: bool,
    /// The key of an object, if its writers wait for each other.
    pub contended_key: Option<RegisterId>,
    pub progress: Arc<BodyProgress>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum BodySpeed {
    /// The body has ended and is not slow.
    Fast,
    #[default]
    Unknown,
    /// The client has kept the permit for long.
    Slow,
    BelowMinimum,
}

/// What the reader of a body and the scheduler share.
#[derive(Default)]
pub struct BodyProgress {
    speed: Mutex<BodySpeed>,
    /// The bytes that have arrived, and how long they were awaited.
    transfer: Mutex<(u64, Duration)>,
    is_evicted: AtomicBool,
}

impl BodyProgress {
    pub fn get_speed(&self) -> BodySpeed {
        *self.speed.lock()
    }

    pub fn set_speed(&self, speed: BodySpeed) {
        *self.speed.lock() = speed;
    }

    pub fn record_wait(&self, duration: Duration, byte_count: u64) {
        let mut transfer = self.transfer.lock();
        *transfer = (transfer.0 + byte_count, transfer.1 + duration);
    }

    /// Returns whether a body of `size` bytes ends within `duration` at its mean rate.
    pub(crate) fn ends_within(&self, size: u64, duration: Duration) -> bool {
        let (received_bytes, wait_time) = *self.transfer.lock();
        size.saturating_sub(received_bytes) as f64 * wait_time.as_secs_f64()
            < received_bytes as f64 * duration.as_secs_f64()
    }

    /// Returns whether the reader must fail the body, because a waiting request needs its permit.
    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(Relaxed)
    }

    pub(crate) fn evict_body(&self) {
        self.is_evicted.store(true, Relaxed);
    }
}
