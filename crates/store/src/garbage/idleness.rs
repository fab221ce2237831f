//! Measures how long an upload has been idle on a disk, without a wall clock.
//!
//! An upload is idle for as long as the disk sees the same attempts. That time is counted on the
//! monotonic clock and stored at every sweep, so it adds up across restarts. Downtime is not
//! counted, since no client could upload then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_disk::{ActivityRecord, DiskError, Inventory, UploadActivity};
use barrow_types::encoding::encode_value;
use barrow_types::{DiskId, UploadRef};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use sha2::{Digest, Sha256};
use tokio::time::Instant;

use crate::local_disks::LocalDisk;

pub(super) struct IdleTimes {
    process_start: Instant,
    /// Each `uptime` is the value at `process_start`.
    records: Mutex<BTreeMap<DiskId, ActivityRecord>>,
}

impl Default for IdleTimes {
    fn default() -> Self {
        Self { process_start: Instant::now(), records: Mutex::default() }
    }
}

impl IdleTimes {
    /// Returns a lower bound of the time since `disk` last stored an attempt of `upload`, or `None`
    /// if it is receiving one.
    pub async fn measure_idle_time(
        &self,
        disk: &LocalDisk,
        upload: UploadRef,
    ) -> Result<Option<Duration>, DiskError> {
        let inventory = disk.get_inventory(upload).await?;
        let digest = compute_digest(&inventory);
        let mut record = self.lock_record(disk).await?;
        let uptime = record.uptime + self.process_start.elapsed();
        let changed = UploadActivity { digest, unchanged_since: uptime };
        let activity = record.uploads.entry(upload).or_insert(changed);
        if activity.digest != digest {
            *activity = changed;
        }
        let idle_time = uptime.saturating_sub(activity.unchanged_since);
        Ok(inventory.in_progress.is_empty().then_some(idle_time))
    }

    /// Forgets all but `open_uploads`, and stores their idle times on `disk`.
    pub async fn store_idle_times(
        &self,
        disk: &LocalDisk,
        open_uploads: &BTreeSet<UploadRef>,
    ) -> Result<(), DiskError> {
        let snapshot = {
            let mut record = self.lock_record(disk).await?;
            if record.uploads.is_empty() {
                return Ok(());
            }
            record.uploads.retain(|upload, _| open_uploads.contains(upload));
            let uptime = record.uptime + self.process_start.elapsed();
            ActivityRecord { uptime, uploads: record.uploads.clone() }
        };
        disk.store_activity(snapshot).await
    }

    async fn lock_record(
        &self,
        disk: &LocalDisk,
    ) -> Result<MappedMutexGuard<'_, ActivityRecord>, DiskError> {
        let id = disk.id;
        let is_loaded = self.records.lock().contains_key(&id);
        let stored = if is_loaded { Default::default() } else { disk.read_activity().await? };
        Ok(MutexGuard::map(self.records.lock(), |records| records.entry(id).or_insert(stored)))
    }
}

/// Counts an attempt in any state, so that its repair is not mistaken for a client's activity.
fn compute_digest(inventory: &Inventory) -> [u8; 32] {
    let parts = inventory.committed.iter().chain(&inventory.markers).chain(&inventory.corrupt);
    let attempts: BTreeSet<_> = parts.map(|part| (part.number, part.version)).collect();
    Sha256::digest(encode_value(&attempts)).into()
}
