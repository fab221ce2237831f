//! Bounds the memory that a gateway spends on shards that lag behind their part.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use metrics::{Gauge, gauge};

/// Each stream that outlives its request has a connection and a file.
const MAX_STREAM_COUNT: u64 = 1024;

pub struct StragglerBudget {
    limit_bytes: u64,
    usage: Arc<Usage>,
}

struct Usage {
    reserved_bytes: AtomicU64,
    gauge: Gauge,
}

/// Returns its bytes to the budget when it is dropped.
pub struct Reservation {
    byte_count: u64,
    usage: Arc<Usage>,
}

impl StragglerBudget {
    pub fn new(limit_bytes: u64) -> Self {
        let gauge = gauge!("barrow_write_straggler_bytes");
        Self { limit_bytes, usage: Arc::new(Usage { reserved_bytes: AtomicU64::new(0), gauge }) }
    }

    /// Returns the charge for a stream that outlives its request, apart from its frames.
    pub(crate) fn get_stream_cost(&self) -> u64 {
        self.limit_bytes.div_ceil(MAX_STREAM_COUNT)
    }

    pub(crate) fn is_half_used(&self) -> bool {
        self.usage.reserved_bytes.load(Relaxed) >= self.limit_bytes / 2
    }

    /// Returns `None` if fewer than `byte_count` bytes are left.
    pub(crate) fn reserve_bytes(&self, byte_count: u64) -> Option<Reservation> {
        let add_bytes = |used: u64| Some(used + byte_count).filter(|&sum| sum <= self.limit_bytes);
        self.usage.reserved_bytes.fetch_update(Relaxed, Relaxed, add_bytes).ok()?;
        self.usage.gauge.increment(byte_count as f64);
        Some(Reservation { byte_count, usage: self.usage.clone() })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.usage.reserved_bytes.fetch_sub(self.byte_count, Relaxed);
        self.usage.gauge.decrement(self.byte_count as f64);
    }
}
