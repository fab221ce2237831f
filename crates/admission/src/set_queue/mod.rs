//! The queue of one set, which tells the waiting bodies of all gateways when to start.
//!
//! It keeps the set's *write delay* near a target: long enough that the disks never idle, and short
//! enough that the order is decided here. Each gateway reports the delay that its body found at the
//! disks, so the queue needs no measurement of its own. Between reports it extrapolates.
//!
//! The queue is advice, and is kept only in memory. The disks confirm each grant, so a lost queue or a
//! second one affects only the order.

mod client_timeouts;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_types::UploadId;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use self::client_timeouts::{Abandonment, report_if_abandoned};
pub use self::state::compute_target_delay;
use self::state::{QueueState, TicketId};
use crate::deadlines::Waiter;
use crate::ticker::Ticker;

/// The write delay up to which bodies start. A hard disk commits in groups that are 2 s apart.
pub const TARGET_DELAY: Duration = Duration::from_millis(4500);

/// One report of the disks. It returns how long a body of the upload would wait for them, after other
/// bodies of the given total size. It runs under the queue's lock, so it must be quick.
pub type DelayPredictor = Arc<dyn Fn(Option<UploadId>, u64) -> Duration + Send + Sync>;

#[derive(Default)]
pub struct SetQueue {
    /// Absent until the first body arrives.
    state: Mutex<Option<State>>,
    ticker: Ticker,
}

struct State {
    queue: QueueState,
    senders: BTreeMap<TicketId, oneshot::Sender<Duration>>,
}

impl State {
    fn withdraw_ticket(&mut self, ticket: TicketId) {
        self.senders.remove(&ticket);
        self.queue.remove_waiter(ticket, Instant::now());
    }

    fn publish_grants(&mut self) {
        for (ticket, delay_limit) in self.queue.grant_bodies(Instant::now()) {
            // If the receiver is gone, the grant expires.
            self.senders.remove(&ticket).map(|sender| sender.send(delay_limit));
        }
    }
}

struct WaitGuard<'a>(&'a SetQueue, TicketId);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.change_state(|state| state.withdraw_ticket(self.1));
    }
}

impl SetQueue {
    /// Waits until the body may start, and returns the longest delay that its disks may confirm.
    /// Returns `None` if the ticket is finished first. An idle queue starts from `last_known_delay`.
    pub async fn wait_for_grant(
        &self,
        ticket: u64,
        waiter: Waiter,
        last_known_delay: DelayPredictor,
    ) -> Option<Duration> {
        let (sender, receiver) = oneshot::channel();
        let _guard = WaitGuard(self, ticket);
        {
            let (mut state, now) = (self.state.lock(), Instant::now());
            let state = state.get_or_insert_with(|| State {
                queue: QueueState::new(last_known_delay.clone(), now),
                senders: BTreeMap::new(),
            });
            state.queue.restart_if_idle(last_known_delay, now);
            state.senders.insert(ticket, sender);
            state.queue.add_waiter(ticket, waiter, now);
            state.publish_grants();
        }
        tokio::select! {
            biased;
            grant = receiver => grant.ok(),
            never = self.ticker.run_ticks(|| self.change_state(State::publish_grants)) => match never {},
        }
    }

    /// Ends the wait or the grant of `ticket`. `report` is present if its body has reached the disks.
    pub fn finish_ticket(&self, ticket: u64, report: Option<DelayPredictor>) {
        self.change_state(|state| {
            state.withdraw_ticket(ticket);
            state.queue.finish_grant(ticket, report, Instant::now());
            state.publish_grants();
        });
    }

    /// Plans the upload's other parts with the timeout that its client has shown.
    pub fn record_abandonment(&self, abandonment: Abandonment) {
        self.change_state(|state| state.queue.client_timeouts.record_abandonment(abandonment));
    }

    fn change_state(&self, change: impl FnOnce(&mut State)) {
        self.state.lock().as_mut().map(change);
    }
}
