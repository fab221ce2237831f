//! Estimates the time in which a disk would make a new shard durable.
//!
//! The meter sees shards from the outside, between their announcement and their commit. So low
//! bandwidth, high latency, slow fsyncs and competing reads all show in the one estimate.

mod rate_window;
#[cfg(test)]
mod tests;

use std::time::Duration;

use tokio::time::Instant;

use self::rate_window::RateWindow;
use crate::Disk;
use crate::report::{INITIAL_BYTES_PER_SECOND, WriteEstimate};

/// A faster disk counts as this fast, so that a limit on the delay also limits the memory.
const MAX_BYTES_PER_SECOND: f64 = (128 << 20) as f64;
/// More than a writer keeps in memory. Of a larger shard, only this much is written before a later one.
pub(crate) const MAX_COUNTED_BYTES: u64 = 16 << 20;
/// A shard whose bytes are still arriving counts for this long. Later its client is the limit.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(1);
/// A disk that commits nothing for longer than this may be slower than measured.
const MIN_COMMIT_GAP: Duration = Duration::from_secs(1);

struct Shard {
    id: u64,
    announced_at: Instant,
    /// When the shard was announced, or last began or ended a wait for the disk.
    active_at: Instant,
    /// The bytes that are not known to be on the device.
    remaining_bytes: u64,
    /// The bytes that the writer has accepted, and that `remaining_bytes` still includes.
    buffered_bytes: u64,
    /// The bytes of later shards that became durable first, although this one was waiting before them.
    overtaking_bytes: u64,
    /// The start and the duration of the longest wait that has ended, which is that for the write.
    longest_wait: Option<(Instant, Duration)>,
    waits_for_disk: bool,
    /// See [`MeteredShard::expedite_shard`].
    is_expedited: bool,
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

/// A file takes whole blocks, and has a footer.
fn compute_file_size(shard_length: u64) -> u64 {
    shard_length.saturating_add(barrow_buffer::ALIGNMENT as u64)
}

/// The estimator as a state machine without I/O.
pub(crate) struct WriteMeter {
    /// In the order of announcement.
    shards: Vec<Shard>,
    next_id: u64,
    updated_at: Instant,
    /// The time since the last sample in which a shard occupied the disk.
    busy_time: Duration,
    samples: RateWindow,
    /// The rate until the first sample: one of the largest shards per second, if that is more than
    /// [`INITIAL_BYTES_PER_SECOND`]. A single large shard would leave the disk idle after it.
    assumed_rate: f64,
    /// The most bytes that become durable at once, or 0 if shards do so one by one.
    group_bytes: u64,
    /// The rate limit at which the disk's shards were cancelled. It applies until the next commit, because
    /// an empty queue does not show that the disk has recovered.
    last_rate_limit: Option<f64>,
}

impl WriteMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            shards: Vec::new(),
            next_id: 0,
            updated_at: now,
            busy_time: Duration::ZERO,
            samples: RateWindow::default(),
            assumed_rate: INITIAL_BYTES_PER_SECOND,
            group_bytes: 0,
            last_rate_limit: None,
        }
    }

    pub fn set_group_bytes(&mut self, group_bytes: u64) {
        self.group_bytes = group_bytes;
    }

    /// Returns the highest rate that the next commit can show, if that commit is late.
    fn compute_rate_limit(&self) -> Option<f64> {
        let waiting = self.shards.iter().filter(|shard| shard.occupies_disk());
        let waiting = waiting.map(Shard::get_counted_bytes);
        // One shard that takes long is a straggler, and two are a slow disk.
        let shard_bytes = waiting.clone().nth(1).filter(|_| self.busy_time > MIN_COMMIT_GAP)?;
        let max_bytes = shard_bytes.max(self.group_bytes).max(self.samples.find_largest_commit());
        Some(max_bytes.min(waiting.sum()) as f64 / self.busy_time.as_secs_f64())
    }

    pub fn compute_estimate(&mut self, now: Instant) -> WriteEstimate {
        self.advance_time(now);
        let sampled_rate = self.samples.compute_rate(now).unwrap_or(self.assumed_rate);
        let rate_limit = self.compute_rate_limit().or(self.last_rate_limit);
        let rate = rate_limit.map_or(sampled_rate, |limit| limit.min(sampled_rate));
        let is_ahead = |shard: &&Shard| {
            !shard.is_straggler()
                && (shard.waits_for_disk || now < shard.announced_at + ANNOUNCEMENT_LIFETIME)
        };
        let bytes_per_second = rate.clamp(1.0, MAX_BYTES_PER_SECOND) as u64;
        let idle = WriteEstimate { delay: Duration::ZERO, bytes_per_second };
        let bytes = self.shards.iter().filter(is_ahead).map(Shard::get_counted_bytes).sum();
        // The oldest shard, or the open group, is partly written. A delay that fell in steps would admit
        // parts in bursts, between which the disks with shorter queues become idle.
        let oldest = self.shards.iter().find(|shard| shard.occupies_disk());
        let committing_bytes = oldest.map_or(0, Shard::get_counted_bytes).max(self.group_bytes);
        let progress = self.busy_time.min(idle.predict_delay(committing_bytes));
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
            remaining_bytes: compute_file_size(length),
            buffered_bytes: 0,
            overtaking_bytes: 0,
            longest_wait: None,
            waits_for_disk: false,
            is_expedited: false,
        });
        self.next_id
    }

    fn set_waiting(&mut self, id: u64, waits_for_disk: bool, now: Instant) {
        self.advance_time(now);
        let index = self.find_index(id);
        let shard = &mut self.shards[index];
        let duration = now - shard.active_at;
        if !waits_for_disk && shard.longest_wait.is_none_or(|(_, longest)| duration >= longest) {
            shard.longest_wait = Some((shard.active_at, duration));
        }
        (shard.waits_for_disk, shard.active_at) = (waits_for_disk, now);
    }

    /// All but the last `max_buffered_bytes` of the shard count as written.
    fn record_append(&mut self, id: u64, size: u64, max_buffered_bytes: u64, now: Instant) {
        let index = self.find_index(id);
        let shard = &mut self.shards[index];
        let written_bytes = (shard.buffered_bytes + size).saturating_sub(max_buffered_bytes);
        shard.buffered_bytes = shard.buffered_bytes + size - written_bytes;
        shard.remaining_bytes = shard.remaining_bytes.saturating_sub(written_bytes);
        if written_bytes > 0 {
            // Later shards are meant to overtake the rest of a large one, which is no straggler for that.
            if shard.remaining_bytes >= MAX_COUNTED_BYTES {
                shard.overtaking_bytes = 0;
            }
            self.record_sample(written_bytes, now);
        }
    }

    fn remove_shard(&mut self, id: u64, is_durable: bool, now: Instant) {
        self.advance_time(now);
        if !is_durable {
            self.last_rate_limit = self.compute_rate_limit().or(self.last_rate_limit);
        }
        let index = self.find_index(id);
        let Shard { remaining_bytes: size, announced_at, is_expedited, longest_wait, .. } =
            self.shards.remove(index);
        if is_durable {
            if self.samples.is_outdated(size, now - announced_at, now) {
                (self.samples, self.busy_time) = (RateWindow::default(), now - announced_at);
            }
            self.record_sample(size, now);
        }
        if is_durable && !is_expedited {
            // An idle disk starts the shards of a burst in the order in which their bytes arrive.
            let ready_at = longest_wait.map_or(now, |(started_at, _)| started_at);
            let is_overtaken =
                |shard: &&mut Shard| shard.waits_for_disk && shard.active_at <= ready_at;
            let earlier = self.shards[..index].iter_mut().filter(is_overtaken);
            earlier.for_each(|shard| shard.overtaking_bytes += size);
        }
    }

    fn record_rebuilt_shard(&mut self, length: u64, now: Instant) {
        if self.shards.iter().any(Shard::occupies_disk) {
            self.record_sample(compute_file_size(length), now);
        }
    }

    fn record_sample(&mut self, size: u64, now: Instant) {
        self.advance_time(now);
        self.last_rate_limit = None;
        self.samples.record_commit(size, std::mem::take(&mut self.busy_time), now);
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

    /// Counts a rebuilt shard of `length` bytes in the rate, if it has competed with those of clients.
    /// Otherwise a disk would seem slow because of its repair, be skipped, and need more repair.
    pub fn record_rebuilt_shard(&self, length: u64) {
        self.0.write_meter.lock().record_rebuilt_shard(length, Instant::now());
    }

    /// Returns false if shards commit one by one.
    pub fn commits_in_groups(&self) -> bool {
        self.0.write_meter.lock().group_bytes > 0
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

    /// Records that the shard is written before earlier ones, which are no stragglers for that.
    pub fn expedite_shard(&self) {
        let mut meter = self.disk.0.write_meter.lock();
        let index = meter.find_index(self.id);
        meter.shards[index].is_expedited = true;
    }

    pub fn get_remaining_bytes(&self) -> u64 {
        let meter = self.disk.0.write_meter.lock();
        meter.shards[meter.find_index(self.id)].remaining_bytes
    }

    /// Records that the writer has accepted `size` more bytes, and now has `buffered_bytes` in memory.
    ///
    /// A disk that does not seek writes many shards at once, in small extents. Counted only at their
    /// commits, it would seem stalled and then fast. A hard disk's extents wait in its cache until then.
    pub fn record_append(&self, size: u64, buffered_bytes: u64) {
        let max_bytes = if self.disk.0.io.may_seek() { MAX_COUNTED_BYTES } else { buffered_bytes };
        self.disk.0.write_meter.lock().record_append(self.id, size, max_bytes, Instant::now());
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
