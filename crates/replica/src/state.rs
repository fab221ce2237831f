//! The parts of a replica's state that several of its modules use.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::registers::DigestGroup;
use barrow_protocol::reports::LATE_THRESHOLD;
use barrow_types::{PartNumber, RegisterId, SET_SIZE, Timestamp, UploadRef};
use futures::future::AbortHandle;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

/// What a disk knows that it still has to do.
#[derive(Default)]
pub struct Backlog {
    /// Registers in which a peer was found to be ahead.
    pub lagging_counts: BTreeMap<DigestGroup, usize>,
    /// When the last successful comparison with each serving peer began.
    pub compared_at: [Option<Instant>; SET_SIZE],
    /// Uploads whose markers depend on a peer that did not answer.
    pub undecided_uploads: BTreeSet<UploadRef>,
    /// Uploads whose markers are copied after the catch-up, each with the peers that it needs.
    pub deferred_uploads: BTreeMap<UploadRef, usize>,
    /// Uploads that were open at the catch-up, and may have a receipt from before it.
    pub interrupted_uploads: BTreeSet<UploadRef>,
    /// Whether the checks of the previous opening were finished. `None` until the disk has cleared
    /// its checked flag, which precedes its first vote.
    pub was_checked: Option<bool>,
    /// The objects whose repair the end of the previous opening may have interrupted.
    pub damaged_at_opening: BTreeSet<RegisterId>,
    /// The starts that the disk knew when it chose its own start number.
    pub start: StartVector,
    /// Whether it has stored `start` on enough peers, and merged them, to count in a write quorum.
    pub is_start_confirmed: bool,
    /// Whether it was full or read-only when it last tried to copy the changes that it lacks.
    pub has_refused_changes: bool,
    /// Whether its registers are known to be from the set's current history.
    pub is_identity_confirmed: bool,
}

/// The shard writes of one local disk.
#[derive(Default)]
pub struct Activity {
    pub shard_started: Notify,
    /// The start time of the latest client shard.
    last_shard: Mutex<Option<Instant>>,
    /// Since when the disk has been slow without interruption.
    pub slow_since: Mutex<Option<Instant>>,
    /// The last slow period that was long enough for status to report it.
    reported_slow_period: Mutex<Option<Range<Instant>>>,
    /// When each upload last opened a shard while space was low.
    pub competing_uploads: Mutex<BTreeMap<UploadRef, Instant>>,
    /// The uploads that have begun a part, stored or not, since their idle time was last measured.
    pub attempted_uploads: Mutex<BTreeSet<UploadRef>>,
}

impl Activity {
    /// Returns since when the disk is slow. A reported period ends only after a recovery of
    /// [`LATE_THRESHOLD`], because a disk that uploads skip is idle, and so seems to recover.
    pub fn get_slow_period_start(&self) -> Option<Instant> {
        let slow_since = *self.slow_since.lock();
        let recovery_end = slow_since.unwrap_or_else(Instant::now);
        let reported = self.reported_slow_period.lock().clone();
        reported
            .filter(|it| recovery_end < it.end + LATE_THRESHOLD)
            .map(|it| it.start)
            .or(slow_since)
    }

    pub(crate) fn set_slow(&self, is_slow: bool) {
        let start = self.get_slow_period_start().filter(|it| it.elapsed() >= LATE_THRESHOLD);
        if !is_slow {
            *self.reported_slow_period.lock() = start.map(|start| start..Instant::now());
        }
        *self.slow_since.lock() = is_slow.then(Instant::now);
    }

    /// Wakes the monitor of a disk that is about to write a shard.
    pub(crate) fn record_shard_start(&self) {
        *self.last_shard.lock() = Some(Instant::now());
        self.shard_started.notify_one();
    }

    /// Returns whether the disk started a client's shard within the last `period`.
    pub fn has_recent_shard(&self, period: Duration) -> bool {
        self.last_shard.lock().is_some_and(|started_at| started_at.elapsed() < period)
    }
}

/// A stalled disk looks idle too, so its hedges need a bound.
pub(crate) const MAX_HEDGES_PER_DISK: usize = 8;

/// What the writers of one disk share.
pub struct DiskHedging {
    /// Each running hedge holds one.
    pub permits: Semaphore,
    pub last_staged: Mutex<Option<WriteTimes>>,
}

#[derive(Clone, Copy)]
pub struct WriteTimes {
    /// When the shard's writer was created.
    pub created_at: Instant,
    /// When its last write was submitted.
    pub started_at: Instant,
    pub latency: Duration,
}

impl Default for DiskHedging {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_HEDGES_PER_DISK), last_staged: Mutex::new(None) }
    }
}

pub struct IncomingShard {
    pub upload: UploadRef,
    pub signed_at: Option<Timestamp>,
    pub handle: AbortHandle,
    /// Set when a publication waits for the shard.
    pub is_awaited: Arc<AtomicBool>,
}

/// A claim need only last until the claimant opens its stream, which marks the shard as in progress.
const CLAIM_LIFETIME: Duration = Duration::from_secs(2);

/// When each claim on the rebuild of a shard expires.
#[derive(Default)]
pub struct Claims(Mutex<BTreeMap<(UploadRef, PartNumber), Instant>>);

impl Claims {
    pub(crate) fn acquire_claim(&self, upload: UploadRef, number: PartNumber) -> bool {
        let (mut claims, now) = (self.0.lock(), Instant::now());
        claims.retain(|_, expires_at| *expires_at > now);
        let is_free = !claims.contains_key(&(upload, number));
        claims.entry((upload, number)).or_insert(now + CLAIM_LIFETIME);
        is_free
    }

    pub(crate) fn release_claim(&self, upload: UploadRef, number: PartNumber) {
        self.0.lock().remove(&(upload, number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn short_recovery_ends_only_an_unreported_slow_period() {
        let activity = Activity::default();
        for (is_slow, seconds, expected_seconds) in [
            (true, 20, Some(20)),
            (false, 1, None),
            (true, 40, Some(40)),
            (false, 20, Some(60)),
            (true, 15, Some(75)),
            (false, 30, None),
            (true, 5, Some(5)),
        ] {
            activity.set_slow(is_slow);
            tokio::time::advance(Duration::from_secs(seconds)).await;
            let start = activity.get_slow_period_start();
            assert_eq!(start.map(|time| time.elapsed().as_secs()), expected_seconds);
        }
    }
}
