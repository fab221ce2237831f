//! Rebuilds shards from 8 others, for Complete, backfill and repair.
//!
//! The node that rebuilds reads each window once, however many shards it computes from it, and
//! streams the results to their disks while it reads the next window. It sends the last blocks
//! only if the decoded part has its recorded checksums. Otherwise `diagnosis` finds the wrong shards.
//!
//! A rebuild returns its memory before it waits for the commits. A hard disk commits in groups, and
//! the next rebuilds must read meanwhile to fill its next group.

pub(crate) mod claims;
pub(crate) mod decoded_body;
mod delegation;
pub(crate) mod diagnosis;
pub(crate) mod locator;
pub(crate) mod recoder;
mod refill;
pub(crate) mod salvage;
pub(crate) mod shard_call;
pub(crate) mod undecodable;

use std::time::Duration;

use barrow_disk_types::IoClass;
use barrow_protocol::StoreError;
use barrow_protocol::messages::WriteRebuiltShard;
use barrow_types::{MemberIndex, MemberSet, PartInfo, UploadRef};
use futures::future::join_all;

use self::recoder::PartRecoder;
use self::shard_call::RebuiltShardWriter;
use crate::client::SetClient;
use crate::read::fetch::FetchRequest;
use crate::read::window::{MAX_WINDOW_BYTES, STANDARD_WINDOW_BYTES, Window, WindowShards};
use crate::resources::rebuild_budget::RebuildMemory;

/// Short, because every caller retries with a newer view of the sources.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(1);

/// What one rebuild reads and writes, and the memory that it has for that.
struct PartRebuild {
    upload: UploadRef,
    part: PartInfo,
    targets: MemberSet,
    class: IoClass,
    memory: RebuildMemory,
}

impl SetClient {
    /// Reads whole shards if that saves seeks, and delays no client for long.
    fn choose_rebuild_window(&self) -> usize {
        let has_large_windows = self.has_seeking_disks()
            && (self.has_brief_large_reads() || !self.has_active_clients());
        if has_large_windows { MAX_WINDOW_BYTES } else { STANDARD_WINDOW_BYTES }
    }

    /// Decodes the part from 8 of `sources`, and stages and commits its shards on the targets.
    /// Returns the targets that committed.
    async fn rebuild_part(
        &self,
        rebuild: &PartRebuild,
        sources: MemberSet,
    ) -> Result<MemberSet, StoreError> {
        let &PartRebuild { upload, ref part, targets, class, .. } = rebuild;
        let create_recoder = || PartRecoder::new(self, upload, part);
        let write_shards =
            |sources, preferred| self.write_shards(rebuild, sources, preferred, create_recoder());
        let discard_wrong_shards = || Box::pin(self.discard_wrong_shards(upload, part, class));
        // A target with a corrupt block still has intact ones, which may be indispensable.
        let recoder = create_recoder().with_recorded_crc(part);
        let mut committed =
            self.write_shards(rebuild, sources | targets, sources - targets, recoder).await?;
        if committed.is_none()
            && let Some(wrong) = discard_wrong_shards().await?
        {
            committed = match write_shards(!wrong, !wrong - targets).await {
                // So may those of a wrong shard. It is then kept until the new shards replace them.
                Err(StoreError::NoQuorum { .. }) => {
                    let committed = write_shards(MemberSet::ALL, !wrong).await?;
                    _ = discard_wrong_shards().await;
                    committed
                }
                result => result?,
            };
        }
        committed.ok_or_else(|| diagnosis::create_undecodable_error(part))
    }

    /// Returns `None`, and commits nothing, if the decoded part does not have its digest.
    async fn write_shards(
        &self,
        rebuild: &PartRebuild,
        sources: MemberSet,
        preferred_sources: MemberSet,
        mut recoder: PartRecoder,
    ) -> Result<Option<MemberSet>, StoreError> {
        let &PartRebuild { upload, ref part, targets, class, ref memory } = rebuild;
        let call = WriteRebuiltShard { upload, part: part.clone(), class };
        let open_stream =
            |member: MemberIndex| RebuiltShardWriter::open_stream(self, member, call.clone());
        let mut writers = join_all(targets.iter().map(open_stream)).await;

        let mut remainder = Some(Window { upload, part: part.clone(), range: 0..part.size });
        let mut fetches = std::iter::from_fn(|| {
            let mut window = remainder.take().filter(|window| !window.range.is_empty())?;
            remainder = window.split_off(memory.window_bytes);
            let request = FetchRequest {
                window,
                sources,
                holders: preferred_sources,
                class,
                retry_timeout: RETRY_TIMEOUT,
            };
            let set = self.clone();
            Some(self.environment.spawn_with_output(async move {
                let shards = set.fetch_shards(&request, WindowShards::default(), false).await;
                shards.map(|shards| (request.window, shards))
            }))
        });
        let mut next_fetch = fetches.next();
        'windows: while let Some(fetch) = next_fetch {
            if writers.iter().all(RebuiltShardWriter::has_failed) {
                return Ok(Some(MemberSet::EMPTY));
            }
            let (window, shards) = fetch.await?;
            next_fetch = fetches.next();
            // Standard windows keep the encoded blocks few, and in the CPU's cache.
            for (window, mut shards) in window.split_with_shards(shards) {
                window.reconstruct_missing(&mut shards);
                let segments = recoder.recode_window(&window, &shards).await;
                let sends = targets.iter().zip(&mut writers).map(|(member, writer)| {
                    writer.send_blocks(&segments[part.version.get_shard_index(member)])
                });
                if window.range.end < part.size {
                    join_all(sends).await;
                } else if recoder.verify_digest().await {
                    // A disk commits its shard when the last byte arrives.
                    join_all(sends).await;
                    break 'windows;
                } else {
                    return Ok(None);
                }
            }
        }

        memory.release_memory();
        let committed = RebuiltShardWriter::wait_for_commits(writers).await;
        metrics::counter!("barrow_shards_rebuilt_total").increment(committed.len() as u64);
        Ok(Some(committed))
    }
}
