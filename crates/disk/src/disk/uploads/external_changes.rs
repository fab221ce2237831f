//! Checks the uploads whose files another program has changed while the disk was open.

use barrow_types::{PartInfo, UploadRef};

use crate::{Disk, DiskError, DiskResult, FailedRead, IoClass};

/// An object of this size or more keeps its watch when the kernel's limit is reached.
const MIN_MASTER_SIZE: u64 = 1_000_000_000;

impl Disk {
    /// Precedes each check of the upload's files, and the first shard that an opening adds to them.
    pub(super) fn watch_upload(&self, upload: UploadRef) {
        self.0.io.get_watcher().inspect(|watcher| watcher.watch_upload(upload));
    }

    /// Like [`Self::watch_upload`], for a published object that consists of `parts`.
    pub(super) fn watch_object(&self, upload: UploadRef, parts: &[PartInfo]) {
        if parts.iter().map(|part| part.size).sum::<u64>() >= MIN_MASTER_SIZE {
            self.watch_upload(upload);
        } else if let Some(watcher) = self.0.io.get_watcher() {
            watcher.watch_small_object(upload);
        }
    }

    /// Precedes each result that makes the files of `upload` count.
    pub(super) fn restore_watch(&self, upload: UploadRef) -> DiskResult<()> {
        Ok(self.0.io.get_watcher().map_or(Ok(()), |watcher| watcher.restore_watch(upload))?)
    }

    /// Returns whether only an inventory pass would find a file that is removed from a small object.
    pub fn has_unwatched_small_objects(&self) -> bool {
        self.0.io.get_watcher().is_some_and(|watcher| watcher.skips_small_objects())
    }

    /// Says why changes to some files would go unnoticed.
    pub fn describe_watch_error(&self) -> Option<String> {
        self.0.io.get_watcher()?.describe_error()
    }

    /// Runs `pass`, which checks every upload, and clears the watch error if all are watched then.
    pub async fn renew_watches(
        &self,
        pass: impl Future<Output = DiskResult<()>>,
    ) -> DiskResult<()> {
        let watcher = self.0.io.get_watcher().filter(|watcher| watcher.describe_error().is_some());
        let Some(watcher) = watcher else { return pass.await };
        let job_watcher = watcher.clone();
        let error_count =
            self.run_job(IoClass::Metadata, move |_, _| Ok(job_watcher.start_pass())).await?;
        pass.await.map(|()| watcher.clear_error(error_count))
    }

    /// Adds a [`FailedRead`] for each changed upload. If they are not all known, it calls
    /// `request_inventory` instead.
    pub fn collect_external_changes(&self, request_inventory: impl FnOnce()) {
        let Some(watcher) = self.0.io.get_watcher() else { return };
        // The lock keeps a concurrent call from returning before these changes have an effect.
        let mut log = self.0.uploads.changes.lock();
        let changes = watcher.take_changes();
        if changes.is_incomplete {
            log.invalidate_offsets();
            request_inventory();
            return;
        }
        for &upload in &changes.uploads {
            self.0.uploads.externally_changed.lock().insert(upload);
            self.add_failed_read(FailedRead { upload, shard: None });
        }
    }

    /// If another program has changed `upload`, discards its truncated shards and has backfill look
    /// for missing ones.
    pub async fn audit_external_change(&self, upload: UploadRef) -> DiskResult<()> {
        let uploads = &self.0.uploads;
        if !uploads.externally_changed.lock().remove(&upload) {
            return Ok(());
        }
        uploads.changes.lock().record_change(upload);
        uploads.get_directory(upload).distrust_shards();
        let result = match self.get_inventory_for_catch_up(upload).await {
            Ok(inventory) => self.audit_shards(upload, inventory.committed).await.map(drop),
            // The shards in an unreadable directory count nowhere.
            Err(DiskError::Io(_)) => self.check_device().await,
            Err(error) => Err(error),
        };
        result.inspect_err(|_| _ = uploads.externally_changed.lock().insert(upload))
    }
}
