//! The rate at which shards have become durable during the last seconds.
//!
//! It is a sliding window and not a decaying average, so that a stall is forgotten as soon as the
//! disk has committed a few shards after it.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The commits within this time of an interval's first one belong to that interval. A disk commits a
/// whole group at once, and a part of the group would give a wrong rate.
const MERGE_TIME: Duration = Duration::from_millis(250);
/// The window has the intervals that began within this time, and at least [`MIN_INTERVAL_COUNT`].
const WINDOW_LENGTH: Duration = Duration::from_secs(4);
const MIN_INTERVAL_COUNT: usize = 2;
/// The rate of a disk that has not changed varies by less than this factor.
const MIN_SPEEDUP: f64 = 4.0;

/// Some commits, and the time that the disk has worked for them.
struct Interval {
    started_at: Instant,
    first_commit_at: Instant,
    bytes: u64,
    busy_time: Duration,
}

impl Interval {
    fn is_closed(&self, now: Instant) -> bool {
        now >= self.first_commit_at + MERGE_TIME
    }
}

#[derive(Default)]
pub struct RateWindow {
    /// The oldest is first.
    intervals: VecDeque<Interval>,
}

impl RateWindow {
    /// Records that `bytes` became durable, `busy_time` of work after the previous commit.
    pub fn record_commit(&mut self, bytes: u64, busy_time: Duration, now: Instant) {
        if let Some(last) = self.intervals.back_mut().filter(|last| !last.is_closed(now)) {
            last.bytes += bytes;
            last.busy_time += busy_time;
            return;
        }
        while self.intervals.len() > MIN_INTERVAL_COUNT
            && self.intervals[0].started_at + WINDOW_LENGTH < now
        {
            self.intervals.pop_front();
        }
        let started_at = now - busy_time;
        self.intervals.push_back(Interval { started_at, first_commit_at: now, bytes, busy_time });
    }

    /// Returns whether the rate cannot explain that a shard of `size` bytes took only `latency` from its
    /// announcement to its commit. A disk that has recovered shows that with its first shard.
    pub fn is_outdated(&self, size: u64, latency: Duration, now: Instant) -> bool {
        let compute_max_bytes = |rate| MIN_SPEEDUP * rate * latency.as_secs_f64();
        self.compute_rate(now).is_some_and(|rate| compute_max_bytes(rate) < size as f64)
    }

    /// Returns the bytes per second, or `None` before the first commit.
    pub fn compute_rate(&self, now: Instant) -> Option<f64> {
        let is_only_interval = self.intervals.len() == 1;
        let intervals =
            self.intervals.iter().filter(|interval| is_only_interval || interval.is_closed(now));
        let bytes: u64 = intervals.clone().map(|interval| interval.bytes).sum();
        let busy_time: Duration = intervals.map(|interval| interval.busy_time).sum();
        (bytes > 0).then(|| bytes as f64 / busy_time.as_secs_f64())
    }

    /// Returns the most bytes that have become durable in one interval.
    pub fn find_largest_commit(&self) -> u64 {
        self.intervals.iter().map(|interval| interval.bytes).max().unwrap_or(0)
    }
}
