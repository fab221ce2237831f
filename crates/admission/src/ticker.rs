//! A timer that the waiting requests of a queue share, so that an empty queue has none.

use std::convert::Infallible;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::deadlines::PLAN_INTERVAL;

/// The one waiter that runs the timer holds the lock. It has the time of the next tick, so that
/// waiters that leave in quick succession do not postpone it.
pub(crate) struct Ticker(Mutex<Instant>);

impl Default for Ticker {
    fn default() -> Self {
        Self(Mutex::new(Instant::now()))
    }
}

impl Ticker {
    /// Calls `on_tick` every [`PLAN_INTERVAL`], once no earlier caller does.
    pub async fn run_ticks(&self, on_tick: impl Fn()) -> Infallible {
        let mut next_tick = self.0.lock().await;
        loop {
            sleep_until(*next_tick).await;
            *next_tick = Instant::now() + PLAN_INTERVAL;
            on_tick();
        }
    }
}
