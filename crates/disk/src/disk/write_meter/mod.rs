//! Estimates the time in which a disk would make a new shard durable.
//!
//! The meter sees shards from the outside, between their announcement and their commit. So low
//! bandwidth, high latency, slow fsyncs and competing reads all show in the one estimate.

#[cfg(test)]
mod tests;

use std::time::Duration;

use tokio::time::Instant;

use crate::Disk;
use crate::report::{INITIAL_BYTES_PER_SECOND, WriteEstimate};

/// The weight of a sample falls by a factor of e in this many commit gaps.
const DECAY_GAP_COUNT: u32 = 4;

/// A faster disk counts as this fast, so that a limit on the delay also limits the memory.
const MAX_BYTES_PER_SECOND: f64 = (128 << 20) as f64;
/// More than a writer keeps in memory. The earlier bytes of a larger shard are on the device.
const MAX_COUNTED_BYTES: u64 = 16 << 20;
/// A shard whose bytes are still arriving counts for this long. Later its client is the limit.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(1);
/// Bounds of the commit gap. A disk that finishes nothing for longer is slower than measured.
const MIN_COMMIT_GAP: Duration = Duration::from_secs(1);
const MAX_COMMIT_GAP: Duration = Duration::from_secs(4);

struct Shard {
    id: u64,
    announced_at: Instant,
    /// When the shard was announced, or last began or ended a wait for the disk.
    active_at: Instant,
    /// The bytes that are not known to be on the device.
    remaining_bytes: u64,
    /// The bytes that the writer has accepted, and that `remaining_bytes` still includes.
    buffered_bytes: u64,
    /// The bytes of later shards that became durable first.
    overtaking_bytes: u64,
    waits_for_disk: bool,
}

impl Shard {
    fn get_counted_bytes(&self) -> u64 {
        self.remaining_bytes.min(MAX_COUNTED_BYTES)
    }

    /// A straggler is late by itself, and is not ahead of a new shard.
    fn is_straggler(&self) -> bool {
        self.overtaking_bytes >= 2 * self.get_counted_bytes()
    }

    fn occupies_disk(&self) -> bool {
        self.waits_for_disk && !self.is_straggler()
    }
}

/// The estimator as a state machine without I/O.
pub(crate) struct WriteMeter {
    /// In the order of announcement.
    shards: Vec<Shard>,
    next_id: u64,
    updated_at: Instant,
    sampled_at: Instant,
    /// The time since `sampled_at` in which a shard occupied the disk.
    busy_time: Duration,
    /// Exponentially weighted sums of the samples.
    sampled_bytes: f64,
    sampled_seconds: f64,
    /// The rate until the first sample: one of the largest shards per second, if that is more than
    /// [`INITIAL_BYTES_PER_SECOND`]. A single large shard would leave the disk idle after it.
    assumed_rate: f64,
    /// The most bytes that become durable at once, or 0 if shards do so one by one.
    group_bytes: u64,
}

impl WriteMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            shards: Vec::new(),
            next_id: 0,
            updated_at: now,
            sampled_at: now,
            busy_time: Duration::ZERO,
            sampled_bytes: 0.0,
            sampled_seconds: 0.0,
            assumed_rate: INITIAL_BYTES_PER_SECOND,
            group_bytes: 0,
        }
    }

    pub fn set_group_bytes(&mut self, group_bytes: u64) {
        self.group_bytes = group_bytes;
    }

    fn get_sampled_rate(&self) -> f64 {
        match self.sampled_bytes {
            0.0 => self.assumed_rate,
            bytes => bytes / self.sampled_seconds,
        }
    }

    /// Returns the longest time between two commits that the sampled rate explains.
    fn compute_commit_gap(&self) -> Duration {
        let seconds = self.group_bytes as f64 / self.get_sampled_rate();
        let gap = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
        gap.clamp(MIN_COMMIT_GAP, MAX_COMMIT_GAP)
    }

    pub fn compute_estimate(&mut self, now: Instant) -> WriteEstimate {
        self.advance_time(now);
        let mut rate = self.get_sampled_rate();
        // One shard that takes long is a straggler, and two are a slow disk.
        if self.busy_time > self.compute_commit_gap()
            && let Some(shard) = self.shards.iter().filter(|shard| shard.occupies_disk()).nth(1)
        {
            let (bytes, seconds) = self.add_to_samples(shard.get_counted_bytes(), now);
            rate = rate.min(bytes / seconds);
        }
        let is_ahead = |shard: &&Shard| {
            !shard.is_straggler()
                && (shard.waits_for_disk || now < shard.announced_at + ANNOUNCEMENT_LIFETIME)
        };
        let bytes_per_second = rate.clamp(1.0, MAX_BYTES_PER_SECOND) as u64;
        let idle = WriteEstimate { delay: Duration::ZERO, bytes_per_second };
        let bytes = self.shards.iter().filter(is_ahead).map(Shard::get_counted_bytes).sum();
        // The oldest shard is partly written. A delay that fell in steps would admit the requests
        // with different limits at the same moment.
        let oldest = self.shards.iter().find(|shard| shard.occupies_disk());
        let progress =
            self.busy_time.min(idle.predict_delay(oldest.map_or(0, Shard::get_counted_bytes)));
        WriteEstimate {
            delay: idle.predict_delay(bytes).saturating_sub(progress),
            bytes_per_second,
        }
    }

    fn add_shard(&mut self, length: u64, now: Instant) -> u64 {
        self.assumed_rate = self.assumed_rate.max(length.min(MAX_COUNTED_BYTES) as f64);
        self.next_id += 1;
        self.shards.push(Shard {
            id: self.next_id,
            announced_at: now,
            active_at: now,
            // A file takes whole blocks, and has a footer.
            remaining_bytes: length.saturating_add(barrow_buffer::ALIGNMENT as u64),
            buffered_bytes: 0,
            overtaking_bytes: 0,
            waits_for_disk: false,
        });
        self.next_id
    }

    fn set_waiting(&mut self, id: u64, waits_for_disk: bool, now: Instant) {
        self.advance_time(now);
        let index = self.find_index(id);
        self.shards[index].waits_for_disk = waits_for_disk;
        self.shards[index].active_at = now;
    }

    fn record_append(&mut self, id: u64, size: u64, now: Instant) {
        let index = self.find_index(id);
        let shard = &mut self.shards[index];
        let written_bytes = (shard.buffered_bytes + size).saturating_sub(MAX_COUNTED_BYTES);
        shard.buffered_bytes = shard.buffered_bytes + size - written_bytes;
        shard.remaining_bytes = shard.remaining_bytes.saturating_sub(written_bytes);
        if written_bytes > 0 {
            self.record_sample(written_bytes, now);
        }
    }

    fn remove_shard(&mut self, id: u64, is_durable: bool, now: Instant) {
        self.advance_time(now);
        let index = self.find_index(id);
        let size = self.shards.remove(index).remaining_bytes;
        if is_durable {
            self.record_sample(size, now);
            let earlier = self.shards[..index].iter_mut().filter(|shard| shard.waits_for_disk);
            earlier.for_each(|shard| shard.overtaking_bytes += size);
        }
    }

    fn record_sample(&mut self, size: u64, now: Instant) {
        self.advance_time(now);
        (self.sampled_bytes, self.sampled_seconds) = self.add_to_samples(size, now);
        (self.sampled_at, self.busy_time) = (now, Duration::ZERO);
    }

    /// Returns the sums of bytes and seconds, if `size` more bytes became durable at `now`.
    fn add_to_samples(&self, size: u64, now: Instant) -> (f64, f64) {
        let decay_time = self.compute_commit_gap() * DECAY_GAP_COUNT;
        let weight = (-(now - self.sampled_at).div_duration_f64(decay_time)).exp();
        let seconds = self.sampled_seconds * weight + self.busy_time.as_secs_f64();
        (self.sampled_bytes * weight + size as f64, seconds)
    }

    fn advance_time(&mut self, now: Instant) {
        if self.shards.iter().any(Shard::occupies_disk) {
            self.busy_time += now - self.updated_at;
        }
        self.updated_at = now;
    }

    fn find_index(&self, id: u64) -> usize {
        self.shards.binary_search_by_key(&id, |shard| shard.id).expect("a shard is removed once")
    }
}

/// A client's shard in its disk's [`WriteEstimate`], until it is dropped.
pub struct MeteredShard {
    disk: Disk,
    id: u64,
    is_durable: bool,
}

impl Disk {
    /// Announces a shard of `length` bytes, and returns the delay that it has ahead of it.
    pub fn announce_shard(&self, length: u64) -> (MeteredShard, Duration) {
        let mut meter = self.0.write_meter.lock();
        let delay = meter.compute_estimate(Instant::now()).delay;
        let id = meter.add_shard(length, Instant::now());
        (MeteredShard { disk: self.clone(), id, is_durable: false }, delay)
    }

    /// Returns the time between two groups of commits, or zero if shards commit one by one.
    pub fn get_group_interval(&self) -> Duration {
        let meter = self.0.write_meter.lock();
        if meter.group_bytes == 0 { Duration::ZERO } else { meter.compute_commit_gap() }
    }

    /// Returns the bytes that the announced shards have yet to write. It omits those that have
    /// waited for their gateway for `max_idle_time`.
    pub fn count_announced_bytes(&self, max_idle_time: Duration) -> u64 {
        let meter = self.0.write_meter.lock();
        let is_active = |it: &&Shard| it.waits_for_disk || it.active_at.elapsed() < max_idle_time;
        let shards = meter.shards.iter().filter(is_active);
        shards.fold(0, |sum, shard| sum.saturating_add(shard.remaining_bytes))
    }
}

impl MeteredShard {
    /// Runs `operation`, during which the shard waits for the disk and not for its gateway.
    pub async fn measure_wait<T>(&self, operation: impl Future<Output = T>) -> T {
        let meter = &self.disk.0.write_meter;
        meter.lock().set_waiting(self.id, true, Instant::now());
        let output = operation.await;
        meter.lock().set_waiting(self.id, false, Instant::now());
        output
    }

    pub fn get_remaining_bytes(&self) -> u64 {
        let meter = self.disk.0.write_meter.lock();
        meter.shards[meter.find_index(self.id)].remaining_bytes
    }

    /// Records that the writer has accepted `size` more bytes.
    pub fn record_append(&self, size: u64) {
        self.disk.0.write_meter.lock().record_append(self.id, size, Instant::now());
    }

    pub fn record_commit(mut self) {
        self.is_durable = true;
    }
}

impl Drop for MeteredShard {
    fn drop(&mut self) {
        self.disk.0.write_meter.lock().remove_shard(self.id, self.is_durable, Instant::now());
    }
}
