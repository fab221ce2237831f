//! Limits the running transfers of a device that does not seek by the time that they take.
//!
//! A write of metadata waits in the device for all of them, so they should only just keep it busy.
//! That takes the device's own latency, and a margin. The latency is known only from a transfer that
//! had no other ahead of it, so the window of a saturated device drains now and then.

use std::time::Duration;

use tokio::time::Instant;

use super::rate::{RateEstimator, Sample};

/// The work that waits in the device beyond its latency. It covers a late thread. A transfer that is
/// late by this much leaves the window, because it may be a straggler.
const MARGIN: Duration = Duration::from_millis(60);
/// A saturated device measures its latency again after this many times that latency.
const DRAIN_INTERVAL_FACTOR: u32 = 100;
const MIN_DRAIN_INTERVAL: Duration = Duration::from_secs(10);

/// A running transfer.
#[derive(Clone, Copy)]
pub struct Entry {
    transfer_time: Duration,
    overdue_at: Instant,
    is_first: bool,
}

/// What is measured of one direction, reads or writes.
pub struct Direction {
    pub rate: RateEstimator,
    /// The time of a transfer that waits for no other.
    latency: Duration,
    drained_at: Instant,
}

fn list_pending(entries: &[Entry], now: Instant) -> impl Iterator<Item = &Entry> + Clone {
    entries.iter().filter(move |entry| entry.overdue_at > now)
}

fn sum_pending_time(entries: &[Entry], now: Instant) -> Duration {
    list_pending(entries, now).map(|entry| entry.transfer_time).sum()
}

impl Direction {
    pub fn new(now: Instant) -> Self {
        Self { rate: RateEstimator::default(), latency: Duration::ZERO, drained_at: now }
    }

    /// Returns `now` if a transfer may join `running`, and otherwise when to ask again.
    pub fn get_start_time(&self, running: &[Entry], now: Instant) -> Instant {
        let drain_interval = MIN_DRAIN_INTERVAL.max(self.latency * DRAIN_INTERVAL_FACTOR);
        let is_full = now >= self.drained_at + drain_interval
            || sum_pending_time(running, now) >= self.latency + MARGIN;
        let overdue_at = list_pending(running, now).map(|entry| entry.overdue_at).min();
        overdue_at.filter(|_| is_full).unwrap_or(now)
    }

    /// Without a measured rate, a transfer takes no part of the window.
    pub fn record_start(&mut self, size: u64, running: &[Entry], now: Instant) -> Entry {
        let rate = self.rate.get_rate(now).map(|rate| rate.bytes_per_second.max(1));
        let seconds = rate.map_or(0.0, |rate| size as f64 / rate as f64);
        let transfer_time = Duration::from_secs_f64(seconds);
        let is_first = running.is_empty();
        if is_first {
            self.drained_at = now;
        }
        let overdue_at =
            now + sum_pending_time(running, now) + self.latency.max(transfer_time) + MARGIN;
        Entry { transfer_time, overdue_at, is_first }
    }

    pub fn record_finish(&mut self, entry: Entry, sample: Sample, now: Instant) {
        self.rate.record_sample(sample, now);
        if entry.is_first || sample.latency < self.latency {
            self.latency = sample.latency;
        }
    }
}
