//! Copies a shard from a disk that has or had the same member, instead of rebuilding it from 8 others.
//!
//! That saves seven of eight reads. It also restores a part whose other shards are too few.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{Disk, DiskError, DiskResult, IoClass, ShardPurpose};
use barrow_erasure::PartLayout;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{Claim, FindOldDisks, OldDisk, OldVolume, ReadOldShard};
use barrow_set_client::{CallError, SetClient};
use barrow_types::{DiskId, MemberIndex, PartInfo, PartNumber, UploadRef, mark_rare_branch};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use crate::replica::Replica;

/// One read takes a whole shard of a usual part, so that a hard disk seeks once for it.
const WINDOW_BYTES: u64 = 12 << 20;
/// A claim waits this long for the copy, which is well within the timeout of its call.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
/// Copies outlive their claims, so no caller limits them. This many fill repair's share of a hard disk, and
/// more would only make the other transfers of that class time out.
const MAX_RUNNING_COPIES: usize = 16;
/// Enough to keep the source busy between a reply and the next call.
const READ_CONCURRENCY: usize = 4;
/// A source that needs longer for those reads has about an eighth of a hard disk's rate, so that
/// rebuilds from 8 peers are faster.
const LATE_READ_THRESHOLD: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error("the source cannot be read: {0}")]
    Source(CallError),
    #[error("the source does not have the member's label")]
    WrongSource,
    #[error("the target cannot be written: {0}")]
    Target(DiskError),
}

/// Limits the concurrent reads of one target, so that their duration shows the speed of the source.
pub struct SourceReads {
    permits: Semaphore,
    /// Each read that is late has a clone of this.
    late_marker: Arc<()>,
    read_became_late: Notify,
}

impl Default for SourceReads {
    fn default() -> Self {
        let (late_marker, read_became_late) = Default::default();
        Self { permits: Semaphore::new(READ_CONCURRENCY), late_marker, read_became_late }
    }
}

impl SourceReads {
    async fn run_read<T>(&self, read: impl Future<Output = T>) -> T {
        let _permit = self.permits.acquire().await;
        let mut read = pin!(read);
        if let Ok(result) = timeout(LATE_READ_THRESHOLD, &mut read).await {
            return result;
        }
        let _marker = self.late_marker.clone();
        self.read_became_late.notify_waiters();
        read.await
    }

    fn has_late_read(&self) -> bool {
        Arc::strong_count(&self.late_marker) > 1
    }
}

/// Fills `disk` with the shards of one member.
pub struct ShardCopier<'a> {
    pub set: &'a SetClient,
    pub member: MemberIndex,
    pub disk: &'a Disk,
    pub reads: &'a SourceReads,
}

impl ShardCopier<'_> {
    /// Fails unless the disk at `position` is labelled as the member, in the set's generation.
    pub async fn find_source(&self, position: DiskId) -> Result<OldDisk, CopyError> {
        let call = FindOldDisks(OldVolume::Position(position.index));
        let disks = flatten_reply(self.set.call_node(position.node, &call).await)?;
        let expected = (self.set.id, self.set.generation, self.member);
        let is_source = |disk: &OldDisk| (disk.set, disk.generation, disk.member) == expected;
        disks.into_iter().find(is_source).ok_or(CopyError::WrongSource)
    }

    pub async fn call_source<T, C: NodeCall<Reply = DiskResult<T>>>(
        &self,
        source: &OldDisk,
        call: &C,
    ) -> Result<T, CopyError> {
        flatten_reply(self.set.call_node(source.node, call).await)
    }

    /// Verifies every block, and commits the shard.
    pub async fn copy_shard(
        &self,
        source: &OldDisk,
        upload: UploadRef,
        part: PartInfo,
    ) -> Result<(), CopyError> {
        let length = PartLayout::new(part.size).get_shard_length();
        let read_window = async |start: u64| {
            let range = start..length.min(start + WINDOW_BYTES);
            let call = ReadOldShard { disk: source.clone(), upload, part: part.clone(), range };
            self.reads.run_read(self.call_source(source, &call)).await
        };
        // A writer makes rebuilds of its shard wait, so it must not exist during a slow first read.
        let mut first_window = if length > 0 { Some(read_window(0).await?) } else { None };
        let (class, purpose) = (IoClass::Repair, ShardPurpose::NewData);
        let writer =
            self.disk.create_shard(upload, part.number, part.version, Some(length), class, purpose);
        let mut writer = writer.map_err(CopyError::Target)?.with_block_verification(length);
        for start in (0..length).step_by(WINDOW_BYTES as usize) {
            let blocks = match first_window.take() {
                Some(blocks) => blocks,
                None => read_window(start).await?,
            };
            writer.append(blocks).await.map_err(|error| match error {
                DiskError::Corrupt(_) => CopyError::Source(error.into()),
                error => CopyError::Target(error),
            })?;
        }
        let staged = writer.stage(part).await.map_err(CopyError::Target)?;
        staged.commit().await.map_err(CopyError::Target)?;
        metrics::counter!("barrow_shards_copied_total").increment(1);
        Ok(())
    }
}

fn flatten_reply<T>(reply: Result<DiskResult<T>, CallError>) -> Result<T, CopyError> {
    reply.and_then(|result| Ok(result?)).map_err(CopyError::Source)
}

/// The copies that a replica makes from its former disks.
pub struct ShardCopies {
    reads: SourceReads,
    permits: Semaphore,
    /// The parts whose copy has failed after its claim was answered. Their next claim is granted.
    unreported_failures: Mutex<BTreeSet<(UploadRef, PartNumber)>>,
}

impl Default for ShardCopies {
    fn default() -> Self {
        let (reads, unreported_failures) = Default::default();
        Self { reads, permits: Semaphore::new(MAX_RUNNING_COPIES), unreported_failures }
    }
}

impl Replica {
    pub(crate) fn get_copier(&self) -> ShardCopier<'_> {
        let reads = &self.shard_copies.reads;
        ShardCopier { set: &self.set, member: self.member, disk: &self.disk, reads }
    }

    /// Answers a granted claim on the shard of `part` by copying it, if a former disk has it.
    /// While that disk is late, the claim stays granted, and a rebuild competes with the copy.
    pub(crate) async fn copy_claimed_shard(
        self: &Arc<Self>,
        upload: UploadRef,
        part: PartInfo,
    ) -> Claim {
        let (state, search) = (&self.shard_copies, self.get_former_disks().await);
        let number = part.number;
        if search.found.is_empty()
            || state.reads.has_late_read()
            || state.unreported_failures.lock().remove(&(upload, number))
        {
            return Claim::Granted;
        }
        let replica = self.clone();
        // The task outlives the claim if the shard is large, or the source slow.
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.environment.spawn_task(async move {
            let Ok(_permit) = timeout(CLAIM_TIMEOUT, replica.shard_copies.permits.acquire()).await
            else {
                return replica.claims.release_claim(upload, number);
            };
            let is_copied = replica.copy_from_any_source(&search.found, upload, part).await;
            if sender.send(is_copied).is_err() && !is_copied {
                replica.shard_copies.unreported_failures.lock().insert((upload, number));
            }
        });
        tokio::select! {
            biased;
            result = receiver => match result {
                Ok(true) => {
                    self.claims.release_claim(upload, number);
                    Claim::Committed
                }
                Ok(false) => Claim::Granted,
                Err(_) => Claim::Busy,
            },
            () = state.reads.read_became_late.notified() => Claim::Granted,
            () = sleep(CLAIM_TIMEOUT) => Claim::Busy,
        }
    }

    async fn copy_from_any_source(
        &self,
        sources: &[OldDisk],
        upload: UploadRef,
        part: PartInfo,
    ) -> bool {
        let length = PartLayout::new(part.size).get_shard_length();
        let work = self.rebuild_rate.start_work();
        for source in sources {
            if self.get_copier().copy_shard(source, upload, part.clone()).await.is_ok() {
                mark_rare_branch!("a moved member copies a shard from its former disk");
                self.record_restored_shard(upload, length, &work);
                return true;
            }
        }
        false
    }
}
