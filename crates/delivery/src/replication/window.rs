//! Adapts the number of bodies in flight to the link, as TCP does with its segments.
//!
//! Too many bodies each get so little of a narrow link that the remote cancels them all.

use std::time::Duration;

use tokio::sync::{Mutex, watch};

/// A body of this many bytes per second shows that the link has room. Barrow cancels one below an
/// eighth of it.
const UNCONGESTED_RATE: f64 = (1 << 20) as f64;

pub(super) struct CongestionWindow {
    max_size: f64,
    state: watch::Sender<State>,
    /// Serves the waiters in their order.
    turn: Mutex<()>,
}

struct State {
    size: f64,
    permit_count: usize,
    reduction_count: u64,
}

pub(super) struct WindowPermit<'a> {
    window: &'a CongestionWindow,
    /// The value in the state when this permit was granted.
    reduction_count: u64,
}

impl CongestionWindow {
    /// It starts at `max_size`, so that a working link never waits for it.
    pub fn new(max_size: usize) -> Self {
        let state = State { size: max_size as f64, permit_count: 0, reduction_count: 0 };
        Self { max_size: state.size, state: watch::Sender::new(state), turn: Mutex::default() }
    }

    pub async fn acquire_permit(&self) -> WindowPermit<'_> {
        let _turn = self.turn.lock().await;
        _ = self.state.subscribe().wait_for(|it| it.permit_count < it.size as usize).await;
        self.state.send_modify(|state| state.permit_count += 1);
        WindowPermit { window: self, reduction_count: self.state.borrow().reduction_count }
    }
}

impl WindowPermit<'_> {
    /// Fast bodies double the window in each round, and slow ones add one to it.
    pub fn record_success(self, byte_count: u64, duration: Duration) {
        let is_fast = byte_count as f64 >= UNCONGESTED_RATE * duration.as_secs_f64();
        self.window.state.send_modify(|state| {
            let increase = if is_fast { 1.0 } else { state.size.recip() };
            state.size = self.window.max_size.min(state.size + increase);
        });
    }

    /// Halves the window, once for all bodies that have shared the link.
    pub fn record_failure(self) {
        self.window.state.send_modify(|state| {
            if state.reduction_count == self.reduction_count {
                state.reduction_count += 1;
                state.size = (state.size.min(state.permit_count as f64) / 2.0).max(1.0);
            }
        });
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        self.window.state.send_modify(|state| state.permit_count -= 1);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn acquire_all_permits(window: &CongestionWindow) -> Vec<WindowPermit<'_>> {
        Vec::from_iter(std::iter::from_fn(|| window.acquire_permit().now_or_never()))
    }

    #[test]
    fn each_round_halves_doubles_or_extends_the_window() {
        let window = CongestionWindow::new(16);
        let (failure, slow, fast) = (None, Some(100 << 10), Some(2 << 20));
        let rounds =
            [failure, failure, failure, failure, failure, slow, fast, fast, fast, fast, fast];
        let sizes = rounds.map(|rate| {
            let permits = acquire_all_permits(&window);
            let size = permits.len();
            permits.into_iter().for_each(|permit| match rate {
                Some(byte_count) => permit.record_success(byte_count, Duration::from_secs(1)),
                None => permit.record_failure(),
            });
            size
        });
        assert_eq!(sizes, [16, 8, 4, 2, 1, 1, 2, 4, 8, 16, 16]);
    }
}
