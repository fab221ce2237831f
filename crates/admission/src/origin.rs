//! Where a body comes from, and how fast.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use barrow_types::SetId;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct BodyOrigin {
    /// Equal for the requests of one client.
    pub client_id: u64,
    /// The set that a copy reads.
    pub source_set: Option<SetId>,
    pub progress: Arc<BodyProgress>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum BodySpeed {
    /// The body has ended without having been slow.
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
    is_evicted: AtomicBool,
}

impl BodyProgress {
    pub fn get_speed(&self) -> BodySpeed {
        *self.speed.lock()
    }

    pub fn set_speed(&self, speed: BodySpeed) {
        *self.speed.lock() = speed;
    }

    /// Returns whether the reader must fail the body, because a waiting request needs its permit.
    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(Relaxed)
    }

    pub(crate) fn evict_body(&self) {
        self.is_evicted.store(true, Relaxed);
    }
}
