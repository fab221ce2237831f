//! Gives the last space of a disk to the oldest uploads.
//!
//! If all uploads were refused at once, all clients would abort, and no master would finish. So
//! only the newest is refused, and the others wait for the space that its abort frees. Announced
//! bytes may never arrive, so they only make a shard wait, and those of a stalled body do not count.

use std::time::Duration;

use barrow_disk::{DiskError, DiskResult, MeteredShard};
use barrow_types::UploadRef;
use tokio::time::Instant;

use crate::replica::Replica;

/// An upload competes for space for this long after it opened a shard. It covers a client's backoff.
const ACTIVITY_RETENTION: Duration = Duration::from_secs(4);
/// A shard counts as stalled after this long without a frame, which takes 16 s at the default minimum rate.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

impl Replica {
    /// Fails unless the disk has space for all announced shards, among them `shard` of the multipart
    /// `upload`. `None` stands for a PutObject, which begins with its only shard, and so is the newest upload.
    pub(crate) fn check_space(
        &self,
        upload: Option<UploadRef>,
        shard: &MeteredShard,
    ) -> DiskResult<()> {
        let report = self.disk.get_report();
        let has_space = report.has_free_space(self.disk.count_announced_bytes(STALL_TIMEOUT));
        if has_space && report.has_ample_space() {
            return Ok(());
        }
        let is_newest = upload.is_none_or(|upload| self.record_competing_upload(upload));
        if has_space {
            Ok(())
        } else if is_newest && !report.has_free_space(shard.get_remaining_bytes()) {
            Err(DiskError::Full)
        } else {
            Err(DiskError::Overloaded)
        }
    }

    /// Returns whether `upload` is the newest of those that compete for space.
    fn record_competing_upload(&self, upload: UploadRef) -> bool {
        let (mut uploads, now) = (self.activity.competing_uploads.lock(), Instant::now());
        uploads.insert(upload, now);
        uploads.retain(|&other, active_at| {
            // No other upload is refused in place of an aborted one until its space is free.
            if self.is_deletion_pending(other) {
                *active_at = now;
            }
            now < *active_at + ACTIVITY_RETENTION
        });
        uploads.keys().all(|other| other.id.nonce <= upload.id.nonce)
    }
}
