//! Copies the shards of a disk that is being drained, while that disk still serves.
//!
//! The copy only saves work. The target later opens as a blank disk, and repair makes it a holder by
//! the usual rules, so a shard that is skipped here, or stored too late, is restored then.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_disk::DiskError;
use barrow_erasure::PartLayout;
use barrow_protocol::messages::{ListOldFiles, ListOldUploads, OldDisk};
use barrow_protocol::records::PlannedMove;
use barrow_protocol::reports::CopyProgress;
use barrow_replica::{CopyError, DiskSlot, ShardCopier};
use barrow_set_client::CallError;
use barrow_types::{PartInfo, UploadRef};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::maintained::MaintainedReplica;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// What the source stores during a pass this short is left to the target's repair.
const SHORT_PASS_DURATION: Duration = Duration::from_secs(5);
/// The shards between their read and their commit. A hard disk commits them in groups, and the source
/// must not wait for that.
const MAX_PIPELINE_BYTES: u64 = 256 << 20;
const MAX_PIPELINE_SHARD_COUNT: usize = 128;
/// The drains to one node divide this memory, but each gets at least [`MIN_PIPELINE_BYTES`].
const NODE_PIPELINE_BYTES: u64 = 1 << 30;
const MIN_PIPELINE_BYTES: u64 = 32 << 20;
const LISTING_CONCURRENCY: usize = 4;

pub(super) struct DrainCopy<'a> {
    slot: &'a DiskSlot<MaintainedReplica>,
    copier: ShardCopier<'a>,
    drain: PlannedMove,
    /// Has one permit for each free byte of the pipeline.
    pipeline: Semaphore,
    progress: Mutex<CopyProgress>,
    /// The published uploads that an earlier pass has copied. They get no further shards.
    finished_uploads: Mutex<BTreeSet<UploadRef>>,
}

/// The shards of one upload that the target lacks.
struct MissingShards {
    upload: UploadRef,
    parts: Vec<PartInfo>,
}

impl<'a> DrainCopy<'a> {
    /// `node_drain_count` is the number of drains whose targets are on this node.
    pub fn new(
        slot: &'a DiskSlot<MaintainedReplica>,
        copier: ShardCopier<'a>,
        drain: PlannedMove,
        node_drain_count: usize,
    ) -> Self {
        let share = NODE_PIPELINE_BYTES / node_drain_count.max(1) as u64;
        let pipeline = Semaphore::new(share.clamp(MIN_PIPELINE_BYTES, MAX_PIPELINE_BYTES) as usize);
        let (progress, finished_uploads) = Default::default();
        Self { slot, copier, drain, pipeline, progress, finished_uploads }
    }

    /// Keeps the target's files up to date. Returns only if the target fails.
    pub async fn run_passes(&self) -> DiskError {
        let mut previous_bytes = u64::MAX;
        loop {
            let started_at = Instant::now();
            let initial_bytes = self.progress.lock().copied_bytes;
            let error = match self.run_pass().await {
                Ok(()) => {
                    let pass_bytes = self.progress.lock().copied_bytes - initial_bytes;
                    let is_shrinking = pass_bytes < previous_bytes / 2;
                    let is_short = started_at.elapsed() < SHORT_PASS_DURATION;
                    previous_bytes = pass_bytes;
                    self.update_progress(|progress| {
                        (progress.completed_fraction, progress.has_timed_out) = (1.0, false);
                        progress.is_finished |= is_short || !is_shrinking;
                    });
                    None
                }
                Err(CopyError::Target(error)) => return error,
                Err(error) => {
                    let has_timed_out = matches!(
                        error,
                        CopyError::Source(CallError::Timeout | CallError::Disk(DiskError::Stalled))
                    );
                    self.update_progress(|progress| {
                        (progress.is_finished, progress.has_timed_out) = (false, has_timed_out);
                    });
                    Some(error.to_string())
                }
            };
            self.slot.update_spare_status(|status| status.error = error);
            sleep(PASS_INTERVAL).await;
        }
    }

    fn update_progress(&self, update: impl FnOnce(&mut CopyProgress)) {
        let mut progress = self.progress.lock();
        update(&mut progress);
        self.slot.update_spare_status(|status| status.copy = Some(*progress));
    }

    async fn run_pass(&self) -> Result<(), CopyError> {
        let source = &self.copier.find_source(self.drain.source).await?;
        let started_at = Instant::now();
        let published = Mutex::new(Vec::new());
        let listings = stream::iter(0..=u8::MAX).map(|byte| self.list_uploads(source, byte));
        let uploads = flatten_lists(listings.buffered(LISTING_CONCURRENCY));
        let missing = uploads.map_ok(|upload| self.list_missing_shards(source, upload, &published));
        let shards = missing.try_buffered(LISTING_CONCURRENCY).map_ok(|missing| {
            Vec::from_iter(missing.parts.into_iter().map(|part| (missing.upload, part)))
        });
        let copy_shard = |(upload, part)| self.copy_shard(source, upload, part, started_at);
        flatten_lists(shards).try_for_each_concurrent(MAX_PIPELINE_SHARD_COUNT, copy_shard).await?;
        self.finished_uploads.lock().extend(published.into_inner());
        Ok(())
    }

    async fn list_uploads(
        &self,
        source: &OldDisk,
        first_byte: u8,
    ) -> Result<Vec<UploadRef>, CopyError> {
        let call = ListOldUploads { disk: source.clone(), first_byte };
        let mut uploads = skip_damage(self.copier.call_source(source, &call).await)?;
        uploads.retain(|upload| !self.finished_uploads.lock().contains(upload));
        uploads.sort_unstable();
        Ok(uploads)
    }

    /// Adds `upload` to `published` if the source has its manifest.
    async fn list_missing_shards(
        &self,
        source: &OldDisk,
        upload: UploadRef,
        published: &Mutex<Vec<UploadRef>>,
    ) -> Result<MissingShards, CopyError> {
        let call = ListOldFiles { disk: source.clone(), upload };
        let files = skip_damage(self.copier.call_source(source, &call).await)?;
        let own =
            self.copier.disk.get_unsynced_inventory(upload).await.map_err(CopyError::Target)?;
        published.lock().extend((!files.manifests.is_empty()).then_some(upload));
        let mut parts = files.committed;
        parts.retain(|part| own.committed.binary_search(part).is_err());
        Ok(MissingShards { upload, parts })
    }

    async fn copy_shard(
        &self,
        source: &OldDisk,
        upload: UploadRef,
        part: PartInfo,
        pass_started_at: Instant,
    ) -> Result<(), CopyError> {
        let length = PartLayout::new(part.size).get_shard_length();
        let _permits = self.pipeline.acquire_many(length.min(MIN_PIPELINE_BYTES) as u32).await;
        let result = self.copier.copy_shard(source, upload, part).await;
        let copied_bytes = skip_damage(result.map(|()| length))?;
        // Register ids are hashes, so a pass finds the uploads evenly spread over them.
        let [high, low, ..] = upload.register.0;
        let fraction = (f64::from(u16::from_be_bytes([high, low])) + 1.0) / 65536.0;
        let remaining = pass_started_at.elapsed().as_secs_f64() * (1.0 - fraction) / fraction;
        self.update_progress(|progress| {
            progress.has_timed_out = false;
            progress.copied_bytes += copied_bytes;
            progress.completed_fraction = progress.completed_fraction.max(fraction);
            progress.remaining_seconds = Some(remaining as u64);
        });
        self.slot.update_spare_status(|status| status.error = None);
        Ok(())
    }
}

fn flatten_lists<T>(
    lists: impl futures::Stream<Item = Result<Vec<T>, CopyError>>,
) -> impl futures::Stream<Item = Result<T, CopyError>> {
    lists.map_ok(|list| stream::iter(list).map(Ok)).try_flatten()
}

/// Takes a file or directory that the source has deleted or cannot read for an empty one. Bad sectors
/// are a reason to drain a disk, so they must not stop its drain.
fn skip_damage<T: Default>(result: Result<T, CopyError>) -> Result<T, CopyError> {
    match result {
        Err(CopyError::Source(CallError::Disk(
            DiskError::NotFound | DiskError::Corrupt(_) | DiskError::Io(_),
        ))) => Ok(T::default()),
        result => result,
    }
}
