//! Divides the time of a hard disk into slices that are long enough to pay for their seeks.
//!
//! The disk runs this cycle, and skips each step for which it has no work:
//!
//! 1. It writes a *group* of shards back to back. Reads wait, except for a few small ones of clients.
//! 2. It starts no transfer while the group is fsynced and committed, so the head stays at the journal.
//! 3. It reads, until the reading lanes have caught up with their share of the [queue](super::queue).
//!
//! A group ends when it is large, when a manifest waits for it, or when the disk would otherwise become
//! idle. So the disk is busy for nearly the whole life of a group, whose duration measures its rate.
//!
//! Sizes stand for time wherever possible, so the same rules hold at any speed of the disk.

use std::time::Duration;

use tokio::time::Instant;

use super::pacer::Pacer;
use super::seek_detector::SeekDetector;
use super::{IoClass, Transfer};

/// A hard disk writes this in 1.3 s, and commits it in 40 ms.
pub const MAX_GROUP_BYTES: u64 = 256 << 20;
/// Ends the group of a disk that has become slow.
const MAX_GROUP_AGE: Duration = Duration::from_secs(3);
/// A group ends once it has this fraction of the previous group plus the queued writes. A part passes
/// through two commits, for its shard and its marker, and its client then needs time to send the next.
/// So the disk stays busy only if each group has somewhat under half of the parts in flight.
const PIPELINE_SHARE: f64 = 0.7;
/// Without queued writes, a group ends when the drive's cache should have this much left.
const DRAINED_CACHE_BYTES: u64 = 8 << 20;
/// Beside reads, a small group stays open for as long as reading this much takes, up to the limit
/// below. A light load would otherwise spend the readers' time on one commit per shard.
const READ_SLICE_BYTES: u64 = 80 << 20;
const MAX_READ_SLICE_TIME: Duration = Duration::from_secs(1);
/// While writes are queued, a group runs for at least this many bytes before it ends, or a small read
/// of a client interrupts it.
const MIN_SLICE_BYTES: u64 = 32 << 20;
/// What a hard disk transfers in the time of one seek and half a revolution.
const SEEK_COST_BYTES: u64 = 2 << 20;
/// How long the fsyncs of a group wait for running transfers. Later writes join the next group.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(250);

/// The work since a write or a commit first needed an fsync.
pub struct Group {
    pub opened_at: Instant,
    pub written_bytes: u64,
    /// Includes [`SEEK_COST_BYTES`] for each read.
    pub read_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Transferring,
    /// As `Transferring`, and a task waits to fsync the group.
    SyncRequested,
    /// The group has ended, and its running transfers have until this time to finish.
    Draining(Instant),
    Syncing,
}

pub struct Slices {
    pub detector: SeekDetector,
    pub pacer: Pacer,
    phase: Phase,
    group: Option<Group>,
    /// The bytes of the open group that were written since the last read.
    slice_bytes: u64,
    previous_group_bytes: u64,
    /// Whether a write has started since the drive's cache was last flushed.
    pub has_cached_writes: bool,
    /// Each [`MIN_SLICE_BYTES`] of writes pay for the two seeks of one fsync of the registers.
    interruption_credit_bytes: u64,
    /// Whether a small request waits for the end of the group.
    pub is_sync_urgent: bool,
}

/// What the lanes of the queue have waiting.
pub struct Backlog {
    pub write_bytes: u64,
    /// Zero unless clients or repair are reading.
    pub read_slice_time: Duration,
}

pub fn compute_read_slice_time(read_bytes_per_second: u64) -> Duration {
    let seconds = READ_SLICE_BYTES as f64 / read_bytes_per_second.max(1) as f64;
    Duration::from_secs_f64(seconds).min(MAX_READ_SLICE_TIME)
}

impl Slices {
    pub fn new(now: Instant) -> Self {
        Self {
            detector: SeekDetector::default(),
            pacer: Pacer::new(now),
            phase: Phase::Transferring,
            group: None,
            slice_bytes: 0,
            previous_group_bytes: 0,
            has_cached_writes: false,
            interruption_credit_bytes: MAX_GROUP_BYTES,
            is_sync_urgent: false,
        }
    }

    /// Returns what `transfer` costs in addition to its bytes.
    pub fn get_seek_cost(&self, transfer: Transfer) -> u64 {
        let is_sequential = matches!(transfer, Transfer::GroupedWrite(_));
        if is_sequential || !self.detector.is_known_to_seek() { 0 } else { SEEK_COST_BYTES }
    }

    /// Returns whether a job must let the writes of other lanes go first.
    pub fn is_deferred(&self, class: IoClass, transfer: Transfer) -> bool {
        let is_urgent = class == IoClass::Client && !transfer.is_large_read();
        let may_interrupt = is_urgent && self.slice_bytes >= MIN_SLICE_BYTES;
        self.detector.may_seek() && !transfer.is_write() && self.slice_bytes > 0 && !may_interrupt
    }

    pub fn is_paused(&self) -> bool {
        self.detector.may_seek() && matches!(self.phase, Phase::Draining(_) | Phase::Syncing)
    }

    /// Returns whether an fsync of the registers would take time from the group of a hard disk.
    pub fn has_seeking_group(&self) -> bool {
        self.detector.is_known_to_seek() && self.has_group()
    }

    /// Returns whether an fsync of the registers need not wait for the end of the group, and charges it.
    /// [`Self::end_interruption`] must then follow.
    pub fn try_interrupt_group(&mut self, now: Instant) -> bool {
        // A refusal empties the credit too, so that a steady stream of changes never interrupts.
        let credit = self.interruption_credit_bytes.checked_sub(MIN_SLICE_BYTES);
        self.interruption_credit_bytes = credit.unwrap_or(0);
        credit.inspect(|_| self.pacer.begin_hold(now)).is_some()
    }

    /// `has_synced` is false if no register has changed, which costs the disk nothing.
    pub fn end_interruption(&mut self, has_synced: bool, now: Instant) {
        self.pacer.end_hold(has_synced, now);
        if !has_synced {
            self.add_interruption_credit(MIN_SLICE_BYTES);
        }
    }

    fn add_interruption_credit(&mut self, byte_count: u64) {
        self.interruption_credit_bytes =
            MAX_GROUP_BYTES.min(self.interruption_credit_bytes + byte_count);
    }

    pub fn has_group(&self) -> bool {
        self.group.is_some() || self.phase != Phase::Transferring
    }

    /// Returns when the drive's write cache allows `transfer` to start.
    pub fn get_start_time(&self, transfer: Transfer, now: Instant) -> Instant {
        if transfer.is_write() {
            self.pacer.get_next_write_time(now)
        } else if transfer.is_large_read() {
            // The drive would otherwise return to its cached writes after every read.
            self.pacer.predict_drain_time(0, now)
        } else {
            now
        }
    }

    pub fn record_start(&mut self, transfer: Transfer, now: Instant) {
        if let Transfer::GroupedWrite(_) = transfer {
            self.open_group(now);
        }
        let (size, seek_cost) = (transfer.get_size(), self.get_seek_cost(transfer));
        match &mut self.group {
            Some(group) if transfer.is_write() => {
                group.written_bytes += size;
                self.slice_bytes += size + seek_cost;
                self.has_cached_writes = true;
                self.pacer.record_write(size, now);
                self.add_interruption_credit(size);
            }
            Some(group) => {
                group.read_bytes += size + SEEK_COST_BYTES;
                self.slice_bytes = 0;
            }
            None => {}
        }
    }

    fn open_group(&mut self, now: Instant) {
        self.group.get_or_insert(Group { opened_at: now, written_bytes: 0, read_bytes: 0 });
    }

    /// Lets the group end once it is due. [`Self::resume_transfers`] must follow.
    pub fn request_sync(&mut self, now: Instant) {
        if self.phase == Phase::Transferring {
            self.open_group(now);
            self.phase = Phase::SyncRequested;
        }
    }

    /// Ends the group if it is due. Returns when the phase changes next, unless a job does that first.
    pub fn update_phase(&mut self, backlog: &Backlog, now: Instant) -> Option<Instant> {
        if let (Phase::SyncRequested, Some(group)) = (self.phase, &self.group) {
            let due_at = self.compute_due_time(group, backlog, now);
            if due_at > now {
                return Some(due_at);
            }
            self.phase = Phase::Draining(now + DRAIN_TIMEOUT);
        }
        match self.phase {
            Phase::Draining(deadline) if deadline > now => Some(deadline),
            _ => None,
        }
    }

    fn compute_due_time(&self, group: &Group, backlog: &Backlog, now: Instant) -> Instant {
        let has_had_slice =
            group.written_bytes + group.read_bytes >= MIN_SLICE_BYTES || backlog.write_bytes == 0;
        if self.is_full(group, backlog)
            || self.is_sync_urgent && has_had_slice
            || !self.detector.may_seek()
        {
            return now;
        }
        let deadline = group.opened_at + MAX_GROUP_AGE;
        if backlog.write_bytes > 0 {
            return deadline;
        }
        let cached_bytes = DRAINED_CACHE_BYTES.min(group.written_bytes / 2);
        let mut due_at = self.pacer.predict_drain_time(cached_bytes, now);
        if group.written_bytes < MIN_SLICE_BYTES {
            due_at = due_at.max(group.opened_at + backlog.read_slice_time);
        }
        due_at.min(deadline)
    }

    fn is_full(&self, group: &Group, backlog: &Backlog) -> bool {
        let share = (self.previous_group_bytes + backlog.write_bytes) as f64 * PIPELINE_SHARE;
        let max_bytes = if backlog.write_bytes > 0 { share as u64 } else { MAX_GROUP_BYTES };
        group.written_bytes >= max_bytes.clamp(MIN_SLICE_BYTES, MAX_GROUP_BYTES)
    }

    pub fn is_ready_to_sync(&self, has_running_transfers: bool, now: Instant) -> bool {
        matches!(self.phase, Phase::Draining(deadline) if deadline <= now || !has_running_transfers)
    }

    /// Takes the group, whose fsyncs start now.
    pub fn begin_sync(&mut self) -> Option<Group> {
        (self.phase, self.slice_bytes, self.is_sync_urgent) = (Phase::Syncing, 0, false);
        self.has_cached_writes = false;
        self.group.take().inspect(|group| self.previous_group_bytes = group.written_bytes)
    }

    pub fn resume_transfers(&mut self, now: Instant) {
        self.pacer.forget_cached_writes(now);
        self.phase = Phase::Transferring;
    }
}
