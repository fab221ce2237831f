//! Lets the blank target of a move catch up with only 7 peers, by copying the move's source too.
//!
//! Otherwise a move would count like a lost disk, and 4 real losses would stop the set for good.
//!
//! Nine members have accepted an acknowledged change, so at least 4 of the 7 peers have. If none of
//! those still has it, they are all 4 tolerated losses, and every member outside the 7 has accepted it.
//! The source is one of them, provided that it had the member until this move, had caught up, and
//! was closed for good before it was read. `crates/consensus/tests/model/moves.rs` checks this.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::{DiskResult, SpareMarker};
use barrow_protocol::messages::{ExchangeStarts, ListOldFiles, OldDisk, ReadVacatedRegisters};
use barrow_protocol::records::is_needed_for_deletion;
use barrow_protocol::versions::{needs_markers, select_refusals};
use barrow_types::UploadRef;
use barrow_types::version::Feature;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::markers::UPLOAD_CONCURRENCY;
use super::{CatchUpError, Peers, QUORUMS};
use crate::replica::Replica;
use crate::shard_copy::CopyError;

const PEER_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Replica {
    /// If the disk is a blank target with only 7 `peers`, it merges the registers of its source. It then
    /// returns that source, and the peers of a disk with data.
    pub(super) async fn merge_source_if_needed(
        &self,
        peers: Peers,
    ) -> Result<(Peers, Option<OldDisk>), CatchUpError> {
        let registers = self.disk.get_registers();
        if self.epoch == 0
            || !registers.is_blank()
            || !self.set.has_feature(Feature::SOURCE_AS_PEER)
            || self.has_peers(peers).await
        {
            return Ok((peers, None));
        }
        let fewer_peers = Peers { required_count: QUORUMS.get_catch_up_peer_count(false), ..peers };
        let mut starts = StartVector::default();
        let Ok(summaries) = self.call_peers(fewer_peers, ExchangeStarts(starts.clone())).await
        else {
            return Ok((peers, None));
        };
        summaries.iter().for_each(|(_, summary)| starts.merge(&summary.starts));
        if self.may_have_served(&starts).await? {
            return Ok((peers, None));
        }
        // The source may be slow or hang, which is often the reason for its move.
        let eighth_peer = async {
            while !self.has_peers(peers).await {
                sleep(PEER_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            result = self.merge_source() => match result {
                Ok(source) => return Ok((fewer_peers, Some(source))),
                Err(error) => tracing::debug!(%error, "merging the source of a move failed"),
            },
            () = eighth_peer => {}
        }
        Ok((peers, None))
    }

    /// Marks a target that has never started, before its peers store its first start. A blank database does
    /// not outlast a restart, after which that start would pass for one of a disk that has served.
    pub(super) async fn mark_new_target(&self, starts: &StartVector) -> DiskResult<()> {
        if starts.get_member_epoch(self.member) >= self.epoch
            || !self.disk.is_blank()
            || !self.set.has_feature(Feature::SOURCE_AS_PEER)
            || self.disk.has_spare_marker().await?
        {
            return Ok(());
        }
        let (set, member, generation) = (self.set.id, self.member, Some(self.set.generation));
        self.disk.write_spare_marker(SpareMarker::Copy { set, member, generation }).await
    }

    async fn has_peers(&self, peers: Peers) -> bool {
        self.call_peers(peers, ExchangeStarts(StartVector::default())).await.is_ok()
    }

    /// Returns whether the member may have voted since its move, and has lost those votes. `starts` are
    /// those of the peers. A target keeps its spare marker until it first serves.
    async fn may_have_served(&self, starts: &StartVector) -> DiskResult<bool> {
        let own_starts = self.disk.get_registers().merge_starts(StartVector::default()).await?;
        Ok(starts.get_member_epoch(self.member) >= self.epoch
            && starts.get_start_number(self.member) > own_starts.get_start_number(self.member)
            && !self.disk.has_spare_marker().await?)
    }

    async fn merge_source(&self) -> Result<OldDisk, CopyError> {
        let (copier, registers) = (self.get_copier(), self.disk.get_registers());
        let members = self.set.get_members();
        let own_move = members.membership.find_member_move(self.set.id, self.member);
        let source = copier.find_source(own_move.ok_or(CopyError::WrongSource)?.source).await?;
        let mut call = ReadVacatedRegisters { disk: source, epoch: self.epoch, after: None };
        loop {
            let (starts, copies) = copier.call_source(&call.disk, &call).await?;
            let Some(&(last_id, _)) = copies.last() else {
                tracing::warn!(
                    disk = self.get_name(),
                    "merged the move's source as the eighth peer"
                );
                self.prepare_for_starts(&starts).await.map_err(CopyError::Target)?;
                registers.merge_starts(starts).await.map_err(CopyError::Target)?;
                return Ok(call.disk);
            };
            registers
                .merge_copies(copies, is_needed_for_deletion)
                .await
                .map_err(CopyError::Target)?;
            call.after = Some(last_id);
        }
    }

    /// Gives the disk the votes that `source` has for the parts of `uploads`.
    pub(super) async fn copy_source_votes(
        &self,
        source: &OldDisk,
        uploads: &BTreeSet<UploadRef>,
    ) -> Result<(), CopyError> {
        let copies = stream::iter(uploads.clone()).map(|it| self.copy_upload_votes(source, it));
        copies.buffer_unordered(UPLOAD_CONCURRENCY).try_collect().await
    }

    async fn copy_upload_votes(
        &self,
        source: &OldDisk,
        upload: UploadRef,
    ) -> Result<(), CopyError> {
        let copier = self.get_copier();
        let files =
            copier.call_source(source, &ListOldFiles { disk: source.clone(), upload }).await?;
        let own = self.disk.get_inventory_for_catch_up(upload).await.map_err(CopyError::Target)?;
        // The votes of an attempt without markers are its shards.
        for part in files.committed.iter().filter(|part| !needs_markers(part.version)) {
            if !own.committed.contains(part) {
                copier.copy_shard(source, upload, part.clone()).await?;
            }
        }
        let mut refusals = select_refusals(&[(self.member, &files)], &own);
        refusals.extend(files.refusals.into_iter().filter(|part| !needs_markers(part.version)));
        for refusal in refusals {
            self.disk.store_refusal(upload, refusal).await.map_err(CopyError::Target)?;
        }
        if files.markers.is_empty() {
            return Ok(());
        }
        self.disk.store_markers(upload, files.markers).await.map_err(CopyError::Target)
    }
}
