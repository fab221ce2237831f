//! Copies a shard from a disk that has or had the same member, instead of rebuilding it from 8 others.
//!
//! That saves seven of eight reads. It also restores a part whose other shards are too few.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{Disk, DiskError, DiskResult, IoClass, ShardPurpose};
use barrow_erasure::PartLayout;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{Claim, FindOldDisks, OldDisk, OldVolume, ReadOldShard};
use barrow_set_client::{CallError, SetClient};
use barrow_types::{DiskId, MemberIndex, PartInfo, UploadRef, mark_rare_branch};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep, timeout};

use crate::replica::Replica;

/// One read takes a whole shard of a usual part, so that a hard disk seeks once for it.
const WINDOW_BYTES: u64 = 12 << 20;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// A claim waits this long for the copy, which is well within the timeout of its call.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
/// Rebuilds are faster than a source whose single copies have under this rate.
const MIN_BYTES_PER_SECOND: f64 = 1e6;
/// For how long shards are then rebuilt, before the next attempt to copy one.
const BACKOFF_DURATION: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error("the source cannot be read: {0}")]
    Source(CallError),
    #[error("the source does not have the member's label")]
    WrongSource,
    #[error("the target cannot be written: {0}")]
    Target(DiskError),
}

/// Fills `disk` with the shards of one member.
pub struct ShardCopier<'a> {
    pub set: &'a SetClient,
    pub member: MemberIndex,
    pub disk: &'a Disk,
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
        let (class, purpose) = (IoClass::Repair, ShardPurpose::NewData);
        let writer =
            self.disk.create_shard(upload, part.number, part.version, Some(length), class, purpose);
        let mut writer = writer.map_err(CopyError::Target)?.with_block_verification(length);
        for start in (0..length).step_by(WINDOW_BYTES as usize) {
            let range = start..length.min(start + WINDOW_BYTES);
            let call = ReadOldShard { disk: source.clone(), upload, part: part.clone(), range };
            let blocks = self.call_source(source, &call).await?;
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

/// The disks that had a replica's member before it.
#[derive(Default)]
pub struct FormerDisks {
    /// Those that have answered the last search with the member's label.
    sources: Mutex<Vec<OldDisk>>,
    search_requested: Notify,
    first_search_finished: SetOnce<()>,
    /// Until when the sources are not used.
    backoff_end: Mutex<Option<Instant>>,
}

impl Replica {
    fn get_copier(&self) -> ShardCopier<'_> {
        ShardCopier { set: &self.set, member: self.member, disk: &self.disk }
    }

    /// Looks for the member's former disks at the opening, and again while shards are claimed.
    pub(crate) async fn search_former_disks(self: Arc<Self>) {
        let (state, copier) = (&self.former_disks, self.get_copier());
        loop {
            let positions = self.set.list_former_disks(self.member).into_iter();
            let searches = positions.map(|disk| timeout(SEARCH_TIMEOUT, copier.find_source(disk)));
            let sources: Vec<_> =
                join_all(searches).await.into_iter().flatten().flatten().collect();
            let previous = std::mem::replace(&mut *state.sources.lock(), sources.clone());
            let is_first_search = state.first_search_finished.set(()).is_ok();
            if !is_first_search && sources.iter().any(|source| !previous.contains(source)) {
                // The repairs that have failed for lack of shards may succeed now.
                self.repair_listener.request_inventory();
            }
            sleep(SEARCH_INTERVAL).await;
            state.search_requested.notified().await;
        }
    }

    /// Answers a granted claim on the shard of `part` by copying it, if a former disk has it.
    pub(crate) async fn copy_claimed_shard(
        self: &Arc<Self>,
        upload: UploadRef,
        part: PartInfo,
    ) -> Claim {
        let state = &self.former_disks;
        state.search_requested.notify_one();
        state.first_search_finished.wait().await;
        let sources = state.sources.lock().clone();
        if sources.is_empty() || *state.backoff_end.lock() > Some(Instant::now()) {
            return Claim::Granted;
        }
        let (replica, number) = (self.clone(), part.number);
        // The task outlives the claim if the shard is large.
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.environment.spawn_task(async move {
            _ = sender.send(replica.copy_from_any_source(&sources, upload, part).await);
        });
        match timeout(CLAIM_TIMEOUT, receiver).await {
            Ok(Ok(true)) => {
                self.claims.release_claim(upload, number);
                Claim::Committed
            }
            Ok(_) => Claim::Granted,
            Err(_) => Claim::Busy,
        }
    }

    async fn copy_from_any_source(
        &self,
        sources: &[OldDisk],
        upload: UploadRef,
        part: PartInfo,
    ) -> bool {
        let length = PartLayout::new(part.size).get_shard_length();
        let time_limit =
            CLAIM_TIMEOUT + Duration::from_secs_f64(length as f64 / MIN_BYTES_PER_SECOND);
        let started_at = Instant::now();
        for source in sources {
            let result = self.get_copier().copy_shard(source, upload, part.clone()).await;
            let is_unreachable =
                matches!(result, Err(CopyError::Source(CallError::Timeout | CallError::Rpc(_))));
            // After a late failure, no claim has been granted, so the next one must be.
            let time_limit = if result.is_ok() { time_limit } else { CLAIM_TIMEOUT };
            if is_unreachable || started_at.elapsed() >= time_limit {
                *self.former_disks.backoff_end.lock() = Some(Instant::now() + BACKOFF_DURATION);
            }
            if result.is_ok() {
                mark_rare_branch!("a moved member copies a shard from its former disk");
                self.repair_listener.record_rebuilt_shard(upload, length);
                return true;
            }
        }
        false
    }
}
