//! Measures how long an upload has been idle on a disk, without a wall clock.
//!
//! An upload is idle for as long as the disk sees the same attempts, and no part begins. That time is
//! counted on the monotonic clock and stored at every sweep, so it adds up across restarts. Only the time
//! between two sweeps that both find a write quorum is counted, since no client can upload without one.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_disk::{ActivityRecord, Disk, DiskResult, Inventory, UploadActivity};
use barrow_replica::Replica;
use barrow_runtime::{Environment, Stopwatch};
use barrow_types::UploadRef;
use barrow_types::encoding::encode_value;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use sha2::{Digest, Sha256};

pub struct IdleTimes {
    environment: Environment,
    /// The time counted in this opening, and the time since that last advanced unless the quorum is lost.
    counted: Mutex<(Duration, Option<Stopwatch>)>,
    /// `None` until it is loaded. Its `uptime` is the value at the opening.
    record: Mutex<Option<ActivityRecord>>,
}

impl IdleTimes {
    pub(crate) fn new(environment: Environment) -> Self {
        Self { environment, counted: Mutex::default(), record: Mutex::default() }
    }

    pub(crate) fn record_quorum_check(&self, has_write_quorum: bool) {
        let (counted, stopwatch) = &mut *self.counted.lock();
        if has_write_quorum && let Some(stopwatch) = stopwatch {
            *counted += stopwatch.get_elapsed_time();
        }
        *stopwatch = has_write_quorum.then(|| Stopwatch::new(&self.environment));
    }

    /// Returns a lower bound of the time since `replica` last got an attempt of `upload`, or `None`
    /// if it is receiving one.
    pub(crate) async fn measure_idle_time(
        &self,
        replica: &Replica,
        upload: UploadRef,
    ) -> DiskResult<Option<Duration>> {
        let inventory = replica.disk.get_inventory(upload).await?;
        let digest = compute_digest(&inventory);
        let mut record = self.lock_record(&replica.disk).await?;
        // A part that a full set refuses leaves no file, but its client has not abandoned the upload.
        let was_attempted = replica.activity.attempted_uploads.lock().remove(&upload);
        let (counted, stopwatch) = self.counted.lock().clone();
        let uptime = record.uptime + counted;
        // The next sweep may add the time that precedes this change.
        let unchanged_since = uptime + stopwatch.map_or(Duration::ZERO, |it| it.get_elapsed_time());
        let changed = UploadActivity { digest, unchanged_since };
        let activity = record.uploads.entry(upload).or_insert(changed);
        if was_attempted || activity.digest != digest {
            *activity = changed;
        }
        let idle_time = uptime.saturating_sub(activity.unchanged_since);
        Ok(inventory.in_progress.is_empty().then_some(idle_time))
    }

    /// Forgets all but `open_uploads`, and stores their idle times on `disk`.
    pub(crate) async fn store_idle_times(
        &self,
        disk: &Disk,
        open_uploads: &BTreeSet<UploadRef>,
    ) -> DiskResult<()> {
        let snapshot = {
            let mut record = self.lock_record(disk).await?;
            if record.uploads.is_empty() {
                return Ok(());
            }
            record.uploads.retain(|upload, _| open_uploads.contains(upload));
            let uptime = record.uptime + self.counted.lock().0;
            ActivityRecord { uptime, uploads: record.uploads.clone() }
        };
        disk.store_activity(snapshot).await
    }

    async fn lock_record(&self, disk: &Disk) -> DiskResult<MappedMutexGuard<'_, ActivityRecord>> {
        let is_loaded = self.record.lock().is_some();
        let stored = if is_loaded { Default::default() } else { disk.read_activity().await? };
        Ok(MutexGuard::map(self.record.lock(), |record| record.get_or_insert(stored)))
    }
}

/// Counts an attempt in any state, so that its repair is not mistaken for a client's activity.
fn compute_digest(inventory: &Inventory) -> [u8; 32] {
    let parts = inventory.committed.iter().chain(&inventory.markers).chain(&inventory.corrupt);
    let attempts: BTreeSet<_> = parts.map(|part| (part.number, part.version)).collect();
    Sha256::digest(encode_value(&attempts)).into()
}
