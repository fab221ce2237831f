//! Copies the shards of a disk that is being drained, while that disk still serves.
//!
//! The copy only saves work. The target later opens as a blank disk, and repair makes it a holder by
//! the usual rules, so a shard that is skipped here, or stored too late, is restored then.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use barrow_disk::DiskError;
use barrow_erasure::PartLayout;
use barrow_protocol::messages::{ListOldShards, ListOldUploads, OldDisk};
use barrow_protocol::records::PlannedMove;
use barrow_protocol::reports::{CopyProgress, SpareState};
use barrow_replica::{CopyError, DiskSlot, ShardCopier};
use barrow_set_client::CallError;
use barrow_types::{Limit, PartInfo, UploadRef};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::copy_garbage::delete_copied_garbage;
use super::pass_progress::PassProgress;
use crate::maintained::MaintainedReplica;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// What the source stores during a pass this short is left to the target's repair.
const SHORT_PASS_DURATION: Duration = Duration::from_secs(5);
/// The shards between their read and their commit. A hard disk commits them in groups, and the source
/// must not wait for that.
const MAX_PIPELINE_BYTES: u64 = 384 << 20;
const MAX_PIPELINE_SHARD_COUNT: usize = 128;
/// The drains to one node divide this memory, but each gets at least [`MIN_PIPELINE_BYTES`].
const NODE_PIPELINE_BYTES: u64 = 1 << 30;
const MIN_PIPELINE_BYTES: u64 = 32 << 20;
const LISTING_CONCURRENCY: usize = 4;
/// The uploads whose shards are sorted together. It exceeds the masters that a set receives at a time,
/// whose shards alternate on the disk.
const BATCH_UPLOAD_COUNT: Limit<usize> = Limit::new(32, 2);

pub(super) struct DrainCopy<'a> {
    slot: &'a DiskSlot<MaintainedReplica>,
    copier: ShardCopier<'a>,
    drain: PlannedMove,
    /// Has one permit for each free byte of the pipeline.
    pipeline: Semaphore,
    progress: Mutex<CopyProgress>,
    /// Whether the target has failed, and has neither stored a shard nor finished a pass since.
    has_target_failed: AtomicBool,
    /// The uploads with a manifest that an earlier pass has copied. Only one whose Complete has failed can
    /// get further shards, and the target fetches those after the commit.
    finished_uploads: Mutex<BTreeSet<UploadRef>>,
}

/// A shard that the target lacks.
struct MissingShard {
    upload: UploadRef,
    part: PartInfo,
    /// Its share of the pass's uploads.
    pass_share: f64,
}

impl<'a> DrainCopy<'a> {
    /// `node_drain_count` is the number of drains whose targets are on this node.
    pub fn new(
        slot: &'a DiskSlot<MaintainedReplica>,
        copier: ShardCopier<'a>,
        drain: PlannedMove,
        node_drain_count: usize,
        has_target_failed: bool,
    ) -> Self {
        let share = NODE_PIPELINE_BYTES / node_drain_count.max(1) as u64;
        let pipeline = Semaphore::new(share.clamp(MIN_PIPELINE_BYTES, MAX_PIPELINE_BYTES) as usize);
        let (progress, finished_uploads) = Default::default();
        let has_target_failed = has_target_failed.into();
        Self { slot, copier, drain, pipeline, progress, has_target_failed, finished_uploads }
    }

    pub fn has_target_failed(&self) -> bool {
        self.has_target_failed.load(Ordering::Relaxed)
    }

    /// Keeps the target's files up to date. Returns only if the target fails. A full one has not failed.
    pub async fn run_passes(&self) -> DiskError {
        let mut previous_bytes = u64::MAX;
        loop {
            let started_at = Instant::now();
            let initial_bytes = self.progress.lock().copied_bytes;
            match self.run_pass().await {
                Ok(()) => {
                    let pass_bytes = self.progress.lock().copied_bytes - initial_bytes;
                    let is_shrinking = pass_bytes < previous_bytes / 2;
                    let is_short = started_at.elapsed() < SHORT_PASS_DURATION;
                    previous_bytes = pass_bytes;
                    self.record_success(|progress| {
                        progress.completed_fraction = 1.0;
                        progress.is_finished |= is_short || !is_shrinking;
                    });
                }
                Err(CopyError::Target(DiskError::Full)) => {
                    self.record_success(|progress| {
                        (progress.is_finished, progress.is_target_full) = (false, true);
                    });
                }
                Err(CopyError::Target(error)) => return error,
                Err(error) => {
                    let has_timed_out = matches!(
                        error,
                        CopyError::Source(
                            CallError::Timeout
                                | CallError::Rpc(_)
                                | CallError::Disk(DiskError::Stalled)
                        )
                    );
                    self.update_progress(|progress| {
                        (progress.is_finished, progress.has_timed_out) = (false, has_timed_out);
                    });
                    if !self.has_target_failed() {
                        self.slot
                            .update_spare_status(|status| status.error = Some(error.to_string()));
                    }
                }
            }
            sleep(PASS_INTERVAL).await;
        }
    }

    /// Records that the source and the target have both answered.
    fn record_success(&self, update: impl FnOnce(&mut CopyProgress)) {
        self.has_target_failed.store(false, Ordering::Relaxed);
        self.update_progress(|progress| {
            (progress.has_timed_out, progress.is_target_full) = (false, false);
            update(progress);
        });
        self.slot.update_spare_status(|status| {
            (status.state, status.error) = (SpareState::Receiving, None)
        });
    }

    fn update_progress(&self, update: impl FnOnce(&mut CopyProgress)) {
        let mut progress = self.progress.lock();
        update(&mut progress);
        self.slot.update_spare_status(|status| status.copy = Some(*progress));
    }

    /// Copies the shards in about the order in which the source has written them.
    async fn run_pass(&self) -> Result<(), CopyError> {
        let source = &self.copier.find_source(self.drain.source).await?;
        let uploads = self.list_uploads(source).await?;
        let (published, pass) = (&Mutex::default(), &Mutex::default());
        let list_batch = |start: usize| {
            let batch = start..uploads.len().min(start + BATCH_UPLOAD_COUNT.get());
            self.list_missing_shards(source, &uploads, batch, published, pass)
        };
        let starts = stream::iter((0..uploads.len()).step_by(BATCH_UPLOAD_COUNT.get()));
        let batches = starts.then(list_batch).boxed();
        let shards = batches.map_ok(|shards| stream::iter(shards).map(Ok)).try_flatten().boxed();
        let copy_shard = |shard| self.copy_shard(source, shard, pass);
        shards.try_for_each_concurrent(MAX_PIPELINE_SHARD_COUNT, copy_shard).await?;
        self.finished_uploads.lock().extend(published.lock().drain(..));
        Ok(())
    }

    /// Returns the uploads that may have further shards, in the order of their creation.
    async fn list_uploads(&self, source: &OldDisk) -> Result<Vec<UploadRef>, CopyError> {
        let list_prefix = |first_byte| async move {
            let call = ListOldUploads { disk: source.clone(), first_byte };
            skip_damage(self.copier.call_source(source, &call).await)
        };
        let lists = stream::iter(0..=u8::MAX).map(list_prefix).buffered(LISTING_CONCURRENCY);
        let mut uploads = lists.boxed().try_concat().await?;
        delete_copied_garbage(&self.copier, &uploads).await.map_err(CopyError::Target)?;
        uploads.retain(|upload| !self.finished_uploads.lock().contains(upload));
        // The nonce of a multipart upload begins with the time.
        uploads.sort_unstable_by_key(|&upload| (upload.id.nonce, upload));
        Ok(uploads)
    }

    /// Returns what the target lacks of the `batch` of `uploads`, in the order of the source's inodes.
    /// Adds the uploads whose manifest the source has to `published`.
    async fn list_missing_shards(
        &self,
        source: &OldDisk,
        uploads: &[UploadRef],
        batch: Range<usize>,
        published: &Mutex<Vec<UploadRef>>,
        pass: &Mutex<PassProgress>,
    ) -> Result<Vec<MissingShard>, CopyError> {
        let list_upload = |index: usize| async move {
            let upload = uploads[index];
            let call = ListOldShards { disk: source.clone(), upload };
            let stored = skip_damage(self.copier.call_source(source, &call).await)?;
            let own = self.copier.disk.get_unsynced_inventory(upload).await;
            let own = own.map_err(CopyError::Target)?;
            published.lock().extend(stored.has_manifest.then_some(upload));
            let parts = stored.parts.into_iter();
            let missing = parts.filter(|(_, part)| own.committed.binary_search(part).is_err());
            Ok::<_, CopyError>(Vec::from_iter(missing.map(|(inode, part)| (inode, upload, part))))
        };
        let lists = stream::iter(batch.clone()).map(list_upload).buffered(LISTING_CONCURRENCY);
        let mut shards = lists.boxed().try_concat().await?;
        shards.sort_unstable();
        let batch_share = batch.len() as f64 / uploads.len() as f64;
        if shards.is_empty() {
            pass.lock().record_skipped_uploads(batch_share);
        }
        let pass_share = batch_share / shards.len() as f64;
        let describe_shard = |(_, upload, part)| MissingShard { upload, part, pass_share };
        Ok(shards.into_iter().map(describe_shard).collect())
    }

    async fn copy_shard(
        &self,
        source: &OldDisk,
        MissingShard { upload, part, pass_share }: MissingShard,
        pass: &Mutex<PassProgress>,
    ) -> Result<(), CopyError> {
        if self.copier.disk.get_report().is_full {
            // Every pass would otherwise read shards that it cannot store.
            return Err(CopyError::Target(DiskError::Full));
        }
        let length = PartLayout::new(part.size).get_shard_length();
        let _permits = self.pipeline.acquire_many(length.min(MIN_PIPELINE_BYTES) as u32).await;
        let result = self.copier.copy_shard(source, upload, part).await;
        let copied_bytes = skip_damage(result.map(|()| length))?;
        let (pass_fraction, remaining_seconds) = pass.lock().record_copied_shard(pass_share);
        self.record_success(|progress| {
            progress.copied_bytes += copied_bytes;
            progress.completed_fraction = progress.completed_fraction.max(pass_fraction);
            progress.remaining_seconds = remaining_seconds;
        });
        Ok(())
    }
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
