//! Ballots and backoff of one operation. They affect only how soon it commits, never safety.

use std::time::Duration;

use barrow_consensus::Ballot;
use barrow_runtime::Environment;
use tokio::time::Instant;

const MIN_ROUND_DURATION: Duration = Duration::from_millis(1);
const MAX_BACKOFF_WINDOW: Duration = Duration::from_secs(2);
/// A proposer that has sent its change must retry before the outcome leaves the register's log.
const MAX_ROUNDS_WITH_SENT_CHANGE: u32 = 32;

pub struct Contention<'a> {
    environment: &'a Environment,
    /// The highest ballot counter that was used or reported, and when.
    highest_counter: (u64, Instant),
    preemption_count: u32,
}

impl<'a> Contention<'a> {
    pub fn new(environment: &'a Environment) -> Self {
        Self { environment, highest_counter: (0, Instant::now()), preemption_count: 0 }
    }

    /// Counters follow the wall clock in milliseconds, so the first ballot is usually high enough.
    /// A reported counter is advanced by the time since, because a competitor whose clock is ahead
    /// would otherwise be ahead again after every backoff.
    pub(crate) fn choose_ballot(&mut self) -> Ballot {
        let counter = self.estimate_counter().max(self.environment.get_unix_time_ms()) + 1;
        self.highest_counter = (counter, Instant::now());
        Ballot::new(counter, self.environment.generate_u64())
    }

    /// Returns how long to wait: one round for the competitor to finish, plus a random time whose
    /// window doubles with each pre-emption. Both scale with the measured `round_duration`.
    pub(crate) fn record_preemption(
        &mut self,
        promised: Ballot,
        round_duration: Duration,
        has_sent_change: bool,
    ) -> Duration {
        self.highest_counter = (self.estimate_counter().max(promised.counter), Instant::now());
        self.preemption_count += 1;
        let round_duration = round_duration.clamp(MIN_ROUND_DURATION, MAX_BACKOFF_WINDOW);
        let round_limit = if has_sent_change { MAX_ROUNDS_WITH_SENT_CHANGE } else { u32::MAX };
        let round_count = 2u32.saturating_pow(self.preemption_count + 1).min(round_limit);
        let window = round_duration.saturating_mul(round_count);
        round_duration + self.environment.generate_jitter(window.min(MAX_BACKOFF_WINDOW))
    }

    fn estimate_counter(&self) -> u64 {
        let (counter, time) = self.highest_counter;
        counter + time.elapsed().as_millis() as u64
    }
}
