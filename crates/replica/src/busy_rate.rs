//! Measures a rate over the time in which there was work.
//!
//! Status divides each disk's backlog by such a rate, and reports the largest result. Over the time on
//! the clock, a disk that has just had a pause would always be that one, with a result of hours.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The weight of earlier work falls by a factor of e in this much later work. Rebuilds on saturated disks
/// end in bursts, up to 20 s apart.
const DECAY_TIME: Duration = Duration::from_secs(30);
/// The rate is unknown after this long without work.
const MAX_IDLE_TIME: Duration = Duration::from_mins(1);

#[derive(Default)]
pub struct BusyRate(Mutex<State>);

#[derive(Default)]
struct State {
    running_count: usize,
    weighted_bytes: f64,
    weighted_seconds: f64,
    /// When the weights were applied. Without running work, that is when the last one ended.
    updated_at: Option<Instant>,
}

impl State {
    fn advance_time(&mut self) {
        let now = Instant::now();
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        if self.running_count > 0 {
            let weight = (-elapsed.div_duration_f64(DECAY_TIME)).exp();
            self.weighted_bytes *= weight;
            self.weighted_seconds =
                self.weighted_seconds * weight + DECAY_TIME.as_secs_f64() * (1.0 - weight);
        } else if elapsed >= MAX_IDLE_TIME {
            (self.weighted_bytes, self.weighted_seconds) = (0.0, 0.0);
        }
    }
}

/// Its [`BusyRate`] counts the time until it is dropped. Overlapping times count once.
pub struct BusyGuard<'a>(&'a BusyRate);

impl BusyRate {
    pub fn start_work(&self) -> BusyGuard<'_> {
        let mut state = self.0.lock();
        state.advance_time();
        state.running_count += 1;
        BusyGuard(self)
    }

    /// Returns 0 if the rate is unknown.
    pub fn compute_bytes_per_second(&self) -> u64 {
        let mut state = self.0.lock();
        if state.running_count > 0 {
            state.advance_time();
        }
        let is_recent = state.updated_at.is_some_and(|time| time.elapsed() < MAX_IDLE_TIME);
        let seconds = state.weighted_seconds.max(0.001);
        if is_recent { (state.weighted_bytes / seconds) as u64 } else { 0 }
    }
}

impl BusyGuard<'_> {
    pub fn record_bytes(&self, bytes: u64) {
        let mut state = self.0.0.lock();
        state.advance_time();
        state.weighted_bytes += bytes as f64;
    }
}

impl Drop for BusyGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.advance_time();
        state.running_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Runs `count` jobs of 1,000 bytes at once, for `seconds`.
    async fn run_jobs(rate: &BusyRate, count: usize, seconds: u64) {
        let guards = Vec::from_iter((0..count).map(|_| rate.start_work()));
        advance(Duration::from_secs(seconds)).await;
        guards.iter().for_each(|guard| guard.record_bytes(1000));
    }

    #[track_caller]
    fn assert_rate(rate: &BusyRate, expected: std::ops::Range<u64>) {
        let bytes_per_second = rate.compute_bytes_per_second();
        assert!(expected.contains(&bytes_per_second), "{bytes_per_second} is not in {expected:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn pause_does_not_lower_the_rate_but_a_long_one_ends_it() {
        let rate = BusyRate::default();
        assert_rate(&rate, 0..1);
        run_jobs(&rate, 4, 1).await;
        advance(MAX_IDLE_TIME / 2).await;
        assert_rate(&rate, 4000..4100);
        advance(MAX_IDLE_TIME / 2).await;
        assert_rate(&rate, 0..1);
        advance(10 * MAX_IDLE_TIME).await;
        run_jobs(&rate, 1, 2).await;
        assert_rate(&rate, 500..520);
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_starts_after_a_pause_never_shows_a_tiny_rate() {
        for (idle_time, expected) in
            [(MAX_IDLE_TIME * 9 / 10, 1900..2100), (3 * MAX_IDLE_TIME, 0..1)]
        {
            let rate = BusyRate::default();
            run_jobs(&rate, 4, 1).await;
            advance(idle_time).await;
            let _guard = rate.start_work();
            advance(Duration::from_secs(1)).await;
            assert_rate(&rate, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bursts_vary_the_rate_by_under_a_factor_of_two_and_a_stall_lowers_it() {
        let rate = BusyRate::default();
        let _guard = rate.start_work();
        for _ in 0..10 {
            run_jobs(&rate, 20, 20).await;
        }
        assert_rate(&rate, 1000..1400);
        advance(Duration::from_secs(20)).await;
        assert_rate(&rate, 700..1000);
        advance(Duration::from_secs(100)).await;
        assert_rate(&rate, 1..50);
    }
}
