//! Lets the periodic timers of a node expire together.
//!
//! Each disk has several workers that poll about once a second. Waking a thread costs far more than one
//! such poll, so with 60 disks most of an idle node's CPU time would go to wake-ups.

use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// A sequence of instants that are [`TICK_INTERVAL`] apart.
#[derive(Clone, Copy)]
pub struct Ticks {
    origin: Instant,
}

impl Ticks {
    pub fn new(origin: Instant) -> Self {
        Self { origin }
    }

    /// Sleeps until the tick that is nearest to `duration` from now. A shorter duration than that
    /// between two ticks is kept exactly.
    pub fn sleep(self, duration: Duration) -> Sleep {
        let deadline = Instant::now() + duration;
        if duration < TICK_INTERVAL {
            return sleep_until(deadline);
        }
        let tick_count = (deadline - self.origin).div_duration_f64(TICK_INTERVAL).round();
        sleep_until(self.origin + TICK_INTERVAL.mul_f64(tick_count))
    }
}
