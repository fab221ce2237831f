//! Ballots and backoff of one operation. They affect only how soon it commits, never safety.

use std::time::Duration;

use barrow_consensus::Ballot;
use barrow_runtime::Environment;
use parking_lot::Mutex;
use tokio::time::Instant;

const MIN_ROUND_DURATION: Duration = Duration::from_millis(1);
const MAX_BACKOFF_WINDOW: Duration = Duration::from_secs(2);
/// A proposer that has sent its change must retry before the outcome leaves the register's log.
const MAX_ROUNDS_WITH_SENT_CHANGE: u32 = 32;

/// The logical clock from which all proposers of a node take their ballots.
///
/// It jumps to each counter that a rejection reports, and gains 1 per millisecond of monotonic time.
/// The clocks of all nodes thus converge, so that the first ballot is usually high enough.
pub struct BallotClock {
    /// The highest counter that was used or reported, and when.
    highest_counter: Mutex<(u64, Instant)>,
}

impl Default for BallotClock {
    fn default() -> Self {
        Self { highest_counter: Mutex::new((0, Instant::now())) }
    }
}

impl BallotClock {
    /// Returns the clock's value, after raising it to at least `minimum`.
    fn advance_counter(&self, minimum: u64) -> u64 {
        let mut highest_counter = self.highest_counter.lock();
        let counter = highest_counter.0 + highest_counter.1.elapsed().as_millis() as u64;
        if minimum > counter {
            *highest_counter = (minimum, Instant::now());
        }
        counter.max(minimum)
    }
}

pub struct Contention<'a> {
    environment: &'a Environment,
    clock: &'a BallotClock,
    /// The counter of this operation's previous ballot.
    last_counter: u64,
    preemption_count: u32,
}

impl<'a> Contention<'a> {
    pub fn new(environment: &'a Environment, clock: &'a BallotClock) -> Self {
        Self { environment, clock, last_counter: 0, preemption_count: 0 }
    }

    pub(crate) fn choose_ballot(&mut self) -> Ballot {
        self.last_counter = self.clock.advance_counter(self.last_counter) + 1;
        Ballot::new(self.last_counter, self.environment.generate_u64())
    }

    /// Returns how long to wait: one round for the competitor to finish, plus a random time whose
    /// window doubles with each pre-emption. Both scale with the measured `round_duration`.
    pub(crate) fn record_preemption(
        &mut self,
        promised: Ballot,
        round_duration: Duration,
        has_sent_change: bool,
    ) -> Duration {
        self.clock.advance_counter(promised.counter);
        self.preemption_count += 1;
        let round_duration = round_duration.clamp(MIN_ROUND_DURATION, MAX_BACKOFF_WINDOW);
        let round_limit = if has_sent_change { MAX_ROUNDS_WITH_SENT_CHANGE } else { u32::MAX };
        let round_count = 2u32.saturating_pow(self.preemption_count + 1).min(round_limit);
        let window = round_duration.saturating_mul(round_count);
        round_duration + self.environment.generate_jitter(window.min(MAX_BACKOFF_WINDOW))
    }
}
