//! The periodic pass of one disk over all its uploads.

use barrow_types::{RegisterId, UploadRef};
use tokio::time::{Instant, sleep};

use super::SweepError;
use crate::local_disks::LocalDisk;
use crate::namespace::{KeyRecord, Retention};
use crate::register::decode_record;
use crate::{Store, StoreError};

const PAGE_LENGTH: usize = 256;
/// After each page the sweep rests this many times as long as the page took.
const REST_FACTOR: u32 = 19;

impl Store {
    pub(super) async fn run_sweeps(self, disk_index: u16) {
        let interval = self.config.garbage.sweep_interval;
        // The members of a set start together, but should not sweep together.
        sleep(self.environment.generate_jitter(interval)).await;
        loop {
            if let Some(disk) = self.get_ready_disk(disk_index) {
                let expiry = self.expire_uploads(&disk).await;
                if let Err(error) = self.sweep_files(&disk).await.and(expiry) {
                    tracing::debug!(disk_index, %error, "a garbage sweep ended early");
                }
            } else if let Some(disk) = self.get_open_disk(disk_index)
                && disk.get_report().is_full
            {
                // The disk may be unable to catch up until it has deleted something.
                if let Err(error) = self.sweep_files(&disk).await {
                    tracing::debug!(disk_index, %error, "the sweep of a full disk ended early");
                }
            }
            sleep(interval).await;
        }
    }

    async fn sweep_files(&self, disk: &LocalDisk) -> Result<(), SweepError> {
        let mut after = None;
        loop {
            let started = Instant::now();
            let uploads = disk.list_uploads(after, PAGE_LENGTH).await?;
            for &upload in &uploads {
                match self.sweep_upload(disk, upload).await {
                    Err(error @ SweepError::Store(StoreError::NoQuorum { .. })) => {
                        return Err(error);
                    }
                    Err(error) => tracing::debug!(?upload, %error, "the sweep skips an upload"),
                    Ok(()) => {}
                }
            }
            if uploads.len() < PAGE_LENGTH {
                return Ok(());
            }
            after = uploads.last().copied();
            sleep(REST_FACTOR * started.elapsed()).await;
        }
    }

    async fn sweep_upload(&self, disk: &LocalDisk, upload: UploadRef) -> Result<(), SweepError> {
        if !self.is_deletion_pending(disk, upload) && may_have_garbage(disk, upload).await? {
            let record: KeyRecord = self.read_durable_register(upload.register).await?;
            self.apply_retention(disk, upload, record.get_retention(upload.id)).await?;
        }
        Ok(())
    }
}

/// Decides from the disk's own state, so that a sweep that finds nothing sends no message.
async fn may_have_garbage(disk: &LocalDisk, upload: UploadRef) -> Result<bool, SweepError> {
    if disk.check_serving().is_err() {
        return Ok(true);
    }
    let record = read_local_record(disk, upload.register).await?;
    let part_count = record.get_object().map(|object| object.etag.part_count.unwrap_or(1));
    Ok(match (record.get_retention(upload.id), part_count) {
        (Retention::Nothing, _) => true,
        (Retention::Manifest(hash), Some(part_count)) => {
            let inventory = disk.get_unsynced_inventory(upload).await?;
            inventory.manifests.contains(&hash)
                && (inventory.committed.len() > usize::from(part_count)
                    || inventory.manifests.len() > 1
                    || !inventory.markers.is_empty()
                    || !inventory.refusals.is_empty())
        }
        _ => false,
    })
}

/// Returns the value that `disk` has accepted. It may be stale or uncommitted, so it is a hint.
pub(super) async fn read_local_record(
    disk: &LocalDisk,
    register: RegisterId,
) -> Result<KeyRecord, SweepError> {
    let state = disk.get_registers().read_local(register).await?;
    Ok(decode_record(&state.accepted.value.payload)?)
}
