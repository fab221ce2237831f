//! Keeps the write cache of a hard disk nearly empty.
//!
//! A drive accepts over half a second of writes into its cache at once. Every later fsync waits for
//! all of them, and the scheduler can no longer reorder anything. Nothing tells the host how full the
//! cache is, so the pacer predicts that from the rate of earlier groups. Its error grows until an fsync
//! empties the cache.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// A write starts when the cache should have at most this much left. It covers a late thread. With 8 MiB,
/// ext4 loses 2% to seeks.
const LEAD_BYTES: u64 = 12 << 20;
/// The rate of a smaller group is mostly that of its commit.
const MIN_SAMPLE_BYTES: u64 = 16 << 20;
/// Writes start this much faster than the measured rate, so that the drive never runs out of them.
const RATE_GAIN: f64 = 1.1;
/// The highest rate of this many groups counts, because other work only ever lowers a sample.
const SAMPLE_COUNT: usize = 4;
/// Writes proceed beside an fsync that takes longer than this.
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Pacer {
    /// Bytes per second, newest first. Without a sample, writes are not delayed.
    rates: VecDeque<f64>,
    cache_empty_at: Instant,
    hold_deadline: Option<Instant>,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { rates: VecDeque::new(), cache_empty_at: now, hold_deadline: None }
    }

    /// Returns when at most `byte_count` bytes should be left in the cache.
    pub fn predict_drain_time(&self, byte_count: u64, now: Instant) -> Instant {
        let remaining = self.cache_empty_at.saturating_duration_since(now);
        now + remaining.saturating_sub(self.compute_transfer_time(byte_count))
    }

    pub fn get_next_write_time(&self, now: Instant) -> Instant {
        self.predict_drain_time(LEAD_BYTES, now).max(self.hold_deadline.unwrap_or(now))
    }

    /// Starts no write during an fsync in the middle of a group. The cache would otherwise be as full
    /// afterwards as before, and a SAS drive would return to the middle of those writes.
    pub fn begin_hold(&mut self, now: Instant) {
        self.hold_deadline = Some(now + HOLD_TIMEOUT);
    }

    /// `has_synced` is false if the fsync was not needed.
    pub fn end_hold(&mut self, has_synced: bool, now: Instant) {
        if self.hold_deadline.take().is_some_and(|deadline| now < deadline) && has_synced {
            self.forget_cached_writes(now);
        }
    }

    pub fn record_write(&mut self, size: u64, now: Instant) {
        self.cache_empty_at = self.cache_empty_at.max(now) + self.compute_transfer_time(size);
    }

    /// Records an fsync that has ended `busy_time` of transfers of `byte_count` bytes.
    pub fn record_sync(&mut self, byte_count: u64, busy_time: Duration, now: Instant) {
        if now < self.cache_empty_at {
            // The drive is faster than predicted, so the pacer itself has limited this group.
            self.rates.clear();
        } else if byte_count >= MIN_SAMPLE_BYTES && !busy_time.is_zero() {
            self.rates.push_front(byte_count as f64 / busy_time.as_secs_f64());
            self.rates.truncate(SAMPLE_COUNT);
        }
        self.forget_cached_writes(now);
    }

    pub fn forget_cached_writes(&mut self, now: Instant) {
        self.cache_empty_at = now;
    }

    /// Returns zero while the rate is unknown.
    pub fn compute_transfer_time(&self, byte_count: u64) -> Duration {
        let rate = self.rates.iter().copied().reduce(f64::max);
        rate.map_or(Duration::ZERO, |rate| {
            Duration::from_secs_f64(byte_count as f64 / (rate * RATE_GAIN))
        })
    }
}
