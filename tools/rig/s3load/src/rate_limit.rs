//! Starts the parts of all clients at a fixed rate.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

pub struct RateLimit {
    start: Instant,
    part_interval: Duration,
    /// When the next part may start. A part that starts late does not move later ones.
    next_start: Mutex<Instant>,
}

impl RateLimit {
    /// Parts before `start` are not limited.
    pub fn new(start: Instant, part_interval: Duration) -> Self {
        Self { start, part_interval, next_start: Mutex::new(start) }
    }

    /// Waits until the next part may start, or until `deadline`.
    pub fn wait_for_part(&self, deadline: Instant) {
        if Instant::now() < self.start {
            return;
        }
        let part_start = {
            let mut next_start = self.next_start.lock().unwrap();
            *next_start += self.part_interval;
            *next_start - self.part_interval
        };
        thread::sleep(part_start.min(deadline).saturating_duration_since(Instant::now()));
    }
}
