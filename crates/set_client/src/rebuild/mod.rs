//! Rebuilds shards from 8 others, for Complete, backfill and repair.
//!
//! The node that rebuilds reads each window once, however many shards it computes from it, and
//! streams the results to their disks while it reads the next window. It sends the last window
//! only if the decoded part has its recorded MD5. Otherwise `diagnosis` finds the wrong shards.

pub(crate) mod claims;
pub(crate) mod diagnosis;
pub(crate) mod locator;
pub(crate) mod recoder;
pub(crate) mod shard_call;

use std::time::Duration;

use barrow_disk::IoClass;
use barrow_protocol::StoreError;
use barrow_protocol::messages::WriteRebuiltShard;
use barrow_types::{MemberIndex, MemberSet, PartInfo, UploadRef};
use futures::future::join_all;

use self::recoder::PartRecoder;
use self::shard_call::RebuiltShardWriter;
use crate::client::SetClient;
use crate::read::fetch::FetchRequest;
use crate::read::window::Window;

/// Short, because every caller retries with a newer view of the sources.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(1);

impl SetClient {
    /// Decodes `part` from 8 of `sources`, and stages and commits its shards on `targets`.
    /// Returns the targets that committed.
    async fn rebuild_part(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        sources: MemberSet,
        targets: MemberSet,
        class: IoClass,
    ) -> Result<MemberSet, StoreError> {
        // A target with a corrupt block still has intact ones, which may be indispensable.
        let mut committed =
            self.write_shards(upload, part, sources | targets, targets, class).await?;
        if committed.is_none()
            && let Some(wrong) = Box::pin(self.discard_wrong_shards(upload, part, class)).await?
        {
            committed = self.write_shards(upload, part, !wrong, targets, class).await?;
        }
        committed.ok_or_else(|| StoreError::UnreadableRecord {
            reason: format!("the shards of part {} do not decode to its MD5", part.number),
        })
    }

    /// Returns `None`, and commits nothing, if the decoded part does not have its MD5.
    async fn write_shards(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        sources: MemberSet,
        targets: MemberSet,
        class: IoClass,
    ) -> Result<Option<MemberSet>, StoreError> {
        let call = WriteRebuiltShard { upload, part: part.clone(), class };
        let open_stream =
            |member: MemberIndex| RebuiltShardWriter::open_stream(self, member, call.clone());
        let mut writers = join_all(targets.iter().map(open_stream)).await;

        let mut fetches = Window::split_range(upload, part.clone(), 0..part.size).map(|window| {
            let request = FetchRequest {
                required: window.get_data_members(),
                window,
                sources,
                holders: sources - targets,
                class,
                retry_timeout: RETRY_TIMEOUT,
            };
            let set = self.clone();
            self.environment.spawn_scoped(async move {
                set.fetch_window(&request).await.map(|shards| (request.window, shards))
            })
        });
        let mut recoder = PartRecoder::new(&self.environment, upload, part);
        let mut next_fetch = fetches.next();
        while let Some(fetch) = next_fetch {
            if writers.iter().all(RebuiltShardWriter::has_failed) {
                return Ok(Some(MemberSet::EMPTY));
            }
            let (window, shards) = fetch.await?;
            next_fetch = fetches.next();
            let segments = recoder.recode_window(&window, &shards).await;
            drop(shards);
            let sends = targets.iter().zip(&mut writers).map(|(member, writer)| {
                writer.send_blocks(&segments[part.version.get_shard_index(member)])
            });
            if next_fetch.is_some() {
                join_all(sends).await;
            } else if recoder.verify_md5().await {
                // A disk commits its shard when the last byte arrives.
                join_all(sends).await;
                break;
            } else {
                return Ok(None);
            }
        }

        let commits = targets.iter().zip(writers).map(|(member, writer)| async move {
            writer.wait_for_commit().await.then_some(member)
        });
        let committed: MemberSet = join_all(commits).await.into_iter().flatten().collect();
        metrics::counter!("barrow_shards_rebuilt_total").increment(committed.len() as u64);
        Ok(Some(committed))
    }
}
