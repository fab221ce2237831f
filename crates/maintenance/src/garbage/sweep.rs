//! The periodic pass of one disk over all its uploads.

use std::sync::Arc;

use barrow_disk::STALL_THRESHOLD;
use barrow_protocol::StoreError;
use barrow_protocol::records::FileRetention;
use barrow_set_client::Worker;
use barrow_types::{Limit, UploadRef};
use tokio::time::{Instant, sleep};

use super::SweepError;
use crate::maintained::MaintainedReplica;

const PAGE_LENGTH: Limit<usize> = Limit::new(256, 2);
/// After each [`PAGE_LENGTH`] uploads, the sweep pauses for this multiple of their duration.
const REST_FACTOR: u32 = 19;

impl MaintainedReplica {
    pub(crate) async fn run_sweeps(self: Arc<Self>) {
        let (expiry, sweep) =
            (self.workers.register_worker("expiry"), self.workers.register_worker("sweep"));
        let interval = self.config.garbage.sweep_interval;
        // The members of a set start together, but should not sweep together.
        sleep(self.environment.generate_jitter(interval)).await;
        loop {
            if self.is_serving() {
                expiry.record_run(self.expire_uploads(&expiry).await);
            }
            // A full disk may be unable to catch up until it has deleted something.
            if self.is_serving() || self.disk.get_report().is_full {
                sweep.record_run(self.sweep_files(&sweep).await);
            }
            let due_at = Instant::now() + interval;
            sleep(interval).await;
            // A process that oversleeps was frozen, and cannot know that its set took writes.
            if !self.is_serving() || due_at.elapsed() > STALL_THRESHOLD {
                self.idle_times.record_quorum_check(false);
            }
        }
    }

    /// An upload that fails does not stop the others.
    async fn sweep_files(&self, worker: &Worker) -> Result<(), SweepError> {
        let (mut after, mut result) = (None, Ok(()));
        loop {
            let mut started = Instant::now();
            let (uploads, listing_result) =
                worker.track_step(self.disk.list_uploads(after, PAGE_LENGTH.get())).await?;
            result = result.and(listing_result.map_err(SweepError::from));
            for (index, &upload) in uploads.iter().enumerate() {
                match worker.track_step(self.sweep_upload(upload)).await {
                    Err(error @ SweepError::Store(StoreError::NoQuorum { .. })) => {
                        return Err(error);
                    }
                    upload_result => result = result.and(upload_result),
                }
                let ends_page = (index + 1).is_multiple_of(PAGE_LENGTH.get());
                let rest = ends_page.then(|| REST_FACTOR * started.elapsed());
                if let Some(pause) = self.compute_scan_pause(started, 1).or(rest) {
                    sleep(pause).await;
                    started = Instant::now();
                }
            }
            if uploads.len() < PAGE_LENGTH.get() {
                return result;
            }
            after = uploads.last().copied();
            sleep(REST_FACTOR * started.elapsed()).await;
        }
    }

    async fn sweep_upload(&self, upload: UploadRef) -> Result<(), SweepError> {
        if self.is_deletion_pending(upload) || !may_have_garbage(self, upload).await? {
            return Ok(());
        }
        match self.set.read_retention(upload).await? {
            // A full disk may need the space of the garbage to become a holder and get the manifest.
            FileRetention::Manifest(hash) if self.disk.get_report().is_full => {
                // Repair reports a manifest that no member has.
                if let Ok(manifest) = self.set.load_manifest(upload, hash).await {
                    self.disk.trim_to_manifest(upload, hash, &manifest).await?;
                }
            }
            retention => self.replica.apply_retention(upload, retention).await?,
        }
        Ok(())
    }
}

/// Decides from the disk's own state, so that a sweep that finds nothing sends no message.
async fn may_have_garbage(
    replica: &MaintainedReplica,
    upload: UploadRef,
) -> Result<bool, SweepError> {
    if replica.disk.check_serving().is_err() {
        return Ok(true);
    }
    let record = replica.read_local_record(upload.register).await?;
    let (retention, etag) = match record.find_retention(upload.id) {
        Some(retention) => (retention, record.find_held_object(upload.id).map(|it| it.etag)),
        None => {
            let version = replica.read_local_version(upload).await?;
            (version.get_retention(), version.get_noncurrent_object().map(|it| it.etag))
        }
    };
    Ok(match (retention, etag.map(|etag| etag.part_count.unwrap_or(1))) {
        (FileRetention::Nothing, _) => true,
        (FileRetention::Manifest(hash), Some(part_count)) => {
            let inventory = replica.disk.get_unsynced_inventory(upload).await?;
            if !inventory.manifests.contains(&hash) {
                // A full disk gets no shard of a part, but still gets its marker.
                let files = [&inventory.committed, &inventory.markers, &inventory.refusals];
                let has_files = files.iter().any(|parts| !parts.is_empty());
                return Ok(replica.disk.get_report().is_full && has_files);
            }
            inventory.committed.len() > usize::from(part_count)
                || inventory.manifests.len() > 1
                || !inventory.corrupt.is_empty()
                || !inventory.markers.is_empty()
                || !inventory.refusals.is_empty()
        }
        _ => false,
    })
}
