//! The parts of a replica's state that several of its modules use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::registers::DigestGroup;
use barrow_types::{PartNumber, Timestamp, UploadRef};
use futures::future::AbortHandle;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

/// What a disk knows that it still has to do.
#[derive(Default)]
pub struct Backlog {
    /// Registers in which a peer was found to be ahead.
    pub lagging_counts: BTreeMap<DigestGroup, usize>,
    /// Uploads whose markers depend on a peer that did not answer.
    pub undecided_uploads: BTreeSet<UploadRef>,
    /// The disk's start, while it has merged too few peers to count toward a write quorum.
    pub read_only_start: Option<StartVector>,
}

/// The shard writes of one local disk.
#[derive(Default)]
pub struct Activity {
    pub shard_started: Notify,
    /// The start time and length of the latest client shard.
    pub last_shard: Mutex<Option<(Instant, u64)>>,
}

impl Activity {
    /// Wakes the monitor of a disk that is about to write a shard.
    pub(crate) fn record_shard_start(&self, shard_length: u64) {
        *self.last_shard.lock() = Some((Instant::now(), shard_length));
        self.shard_started.notify_one();
    }

    /// Returns whether the disk started a client's shard within the last `period`.
    pub fn has_recent_shard(&self, period: Duration) -> bool {
        self.last_shard.lock().is_some_and(|(started_at, _)| started_at.elapsed() < period)
    }
}

pub type PartLock = tokio::sync::Mutex<()>;

/// One lock for each part that this disk's node is rebuilding for a Complete.
#[derive(Default)]
pub struct RebuildLocks(pub Mutex<BTreeMap<(UploadRef, PartNumber), Weak<PartLock>>>);

impl RebuildLocks {
    pub(crate) fn get_lock(&self, upload: UploadRef, number: PartNumber) -> Arc<PartLock> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&(upload, number)).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert((upload, number), Arc::downgrade(&lock));
        lock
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

impl DiskHedging {
    pub fn new(is_enabled: bool) -> Self {
        let permits = Semaphore::new(if is_enabled { MAX_HEDGES_PER_DISK } else { 0 });
        Self { permits, last_staged: Mutex::new(None) }
    }
}

pub struct IncomingShard {
    pub upload: UploadRef,
    pub signed_at: Option<Timestamp>,
    pub handle: AbortHandle,
    pub is_awaited: AtomicBool,
}
