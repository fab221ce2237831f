//! Rebuilds shards from 8 others, for Complete, backfill and repair.
//!
//! The node that rebuilds reads each window once, however many shards it computes from it, and
//! streams the results to their disks while it reads the next window. It sends the last window
//! only if the decoded part has its recorded MD5. Otherwise `diagnosis` finds the wrong shards.

pub(crate) mod claims;
pub(crate) mod decoded_body;
pub(crate) mod diagnosis;
pub(crate) mod locator;
pub(crate) mod recoder;
pub(crate) mod salvage;
pub(crate) mod shard_call;
pub(crate) mod undecodable;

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
use crate::read::window::{STANDARD_WINDOW_BYTES, Window};
use crate::resources::read_budget::Reservation;

/// Short, because every caller retries with a newer view of the sources.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(1);
/// Reads 4 MiB from each disk. A set's share of the budget has room for 12 such windows.
const LARGE_WINDOW_BYTES: usize = 32 << 20;

impl SetClient {
    /// Reserves a large window for the start of `remainder` if that saves seeks and delays no client
    /// for long.
    fn reserve_large_window(&self, remainder: &Window) -> Option<Reservation> {
        if !remainder.is_large()
            || !self.has_seeking_disks()
            || (self.has_active_clients() && !self.has_brief_large_reads())
        {
            return None;
        }
        self.resources.read_budget.reserve_bytes(self.id, |headroom| {
            (headroom.demand_bytes >= LARGE_WINDOW_BYTES).then_some(LARGE_WINDOW_BYTES)
        })
    }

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
        let write_shards = |sources, preferred| {
            self.write_shards(upload, part, sources, preferred, targets, class)
        };
        let discard_wrong_shards = || Box::pin(self.discard_wrong_shards(upload, part, class));
        // A target with a corrupt block still has intact ones, which may be indispensable.
        let mut committed = write_shards(sources | targets, sources - targets).await?;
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

    /// Returns `None`, and commits nothing, if the decoded part does not have its MD5.
    async fn write_shards(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        sources: MemberSet,
        preferred_sources: MemberSet,
        targets: MemberSet,
        class: IoClass,
    ) -> Result<Option<MemberSet>, StoreError> {
        let call = WriteRebuiltShard { upload, part: part.clone(), class };
        let open_stream =
            |member: MemberIndex| RebuiltShardWriter::open_stream(self, member, call.clone());
        let mut writers = join_all(targets.iter().map(open_stream)).await;

        let mut remainder = Some(Window { upload, part: part.clone(), range: 0..part.size });
        let mut fetches = std::iter::from_fn(|| {
            let mut window = remainder.take().filter(|window| !window.range.is_empty())?;
            let reservation = self.reserve_large_window(&window);
            let size = reservation.as_ref().map_or(STANDARD_WINDOW_BYTES, |it| it.byte_count);
            remainder = window.split_off(size);
            let request = FetchRequest {
                window,
                sources,
                holders: preferred_sources,
                class,
                retry_timeout: RETRY_TIMEOUT,
            };
            let set = self.clone();
            Some(self.environment.spawn_with_output(async move {
                set.fetch_window(&request).await.map(|shards| (request.window, shards, reservation))
            }))
        });
        let mut recoder = PartRecoder::new(self, upload, part);
        let mut next_fetch = fetches.next();
        while let Some(fetch) = next_fetch {
            if writers.iter().all(RebuiltShardWriter::has_failed) {
                return Ok(Some(MemberSet::EMPTY));
            }
            let (window, shards, reservation) = fetch.await?;
            // A large window returns its memory before the next one asks for it.
            let early_fetch = reservation.is_none().then(|| fetches.next());
            let segments = recoder.recode_window(&window, &shards).await;
            drop(shards);
            let sends = targets.iter().zip(&mut writers).map(|(member, writer)| {
                writer.send_blocks(&segments[part.version.get_shard_index(member)])
            });
            if window.range.end < part.size {
                join_all(sends).await;
                drop((segments, reservation));
                next_fetch = early_fetch.unwrap_or_else(|| fetches.next());
            } else if recoder.verify_md5().await {
                // A disk commits its shard when the last byte arrives.
                join_all(sends).await;
                break;
            } else {
                return Ok(None);
            }
        }

        let committed = RebuiltShardWriter::wait_for_commits(writers).await;
        metrics::counter!("barrow_shards_rebuilt_total").increment(committed.len() as u64);
        Ok(Some(committed))
    }
}
