//! Copies the winning part versions of open uploads as markers.
//!
//! Without them, disks that lose their state one after another could make an acknowledged part
//! look absent, although never more than 4 had lost it at a time.
//!
//! Abandoned uploads must not delay a start, so only the newest are copied before the disk serves.
//! It answers nothing about another, or about one whose copy failed, until it has copied that one,
//! on demand or in the background.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::{DiskError, DiskResult, DiskState};
use barrow_protocol::messages::{OldDisk, ReadInventoryForCatchUp, ScanOpenUploads};
use barrow_protocol::records::ALL_UPLOADS_SCOPE;
use barrow_protocol::selection::Position;
use barrow_protocol::versions::{select_markers, select_refusals};
use barrow_types::{Limit, MemberSet, UploadRef, mark_rare_branch};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{CatchUpError, Peers};
use crate::index_scan::list_open_uploads;
use crate::replica::Replica;

pub(super) const UPLOAD_CONCURRENCY: usize = 8;
/// The uploads that are copied before the disk serves.
const IMMEDIATE_UPLOAD_COUNT: Limit<usize> = Limit::new(64, 1);
/// The disk serves after this long, even if it has not copied those. Under load or with high latency they
/// take 5 to 60 s, during which its set may lack a quorum.
const IMMEDIATE_COPY_TIMEOUT: Duration = Duration::from_millis(500);
/// The deferred uploads that one run of anti-entropy copies.
const DEFERRED_BATCH_SIZE: Limit<usize> = Limit::new(2048, 2);
/// An I/O error repeats one upload, because its failure ends the copy of the others.
const ATTEMPTS_PER_UPLOAD: usize = 5;

impl Replica {
    /// `source` is the member's former disk, if that replaces one of the `peers`.
    pub(crate) async fn copy_markers(
        &self,
        peers: Peers,
        source: Option<&OldDisk>,
    ) -> Result<(), CatchUpError> {
        // One copy may hold a proposal that ends an upload but never commits, so an upload counts
        // as open if any copy has it open.
        let mut uploads = BTreeSet::from_iter(list_open_uploads(self.disk.get_registers()).await?);
        uploads.append(&mut self.list_peer_uploads(peers).await?);
        if let Some(source) = source {
            Box::pin(self.copy_source_votes(source, &uploads)).await?;
        }
        let mut uploads = Vec::from_iter(uploads);
        // The nonce of a multipart upload starts with its creation time.
        uploads.sort_by_key(|upload| Reverse(upload.id.nonce));
        self.update_backlog(|backlog| {
            backlog.interrupted_uploads.extend(&uploads);
            backlog
                .deferred_uploads
                .extend(uploads.iter().map(|&upload| (upload, peers.required_count)));
        });
        uploads.truncate(IMMEDIATE_UPLOAD_COUNT.get());
        if let Ok(Err(error)) =
            timeout(IMMEDIATE_COPY_TIMEOUT, self.copy_markers_of(peers, uploads)).await
        {
            mark_rare_branch!("a disk serves although it could not copy all markers");
            // One unreadable directory, here or on a peer, must not keep every object offline.
            tracing::debug!(%error, "the markers of some uploads stay deferred");
        }
        Ok(())
    }

    /// Returns the uploads that any of the required number of `peers` has open, for each key.
    async fn list_peer_uploads(
        &self,
        mut peers: Peers,
    ) -> Result<BTreeSet<UploadRef>, CatchUpError> {
        let (mut uploads, mut position) = (BTreeSet::new(), Position::At(ALL_UPLOADS_SCOPE.into()));
        while let Position::At(start) = std::mem::replace(&mut position, Position::End) {
            let pages = self.call_peers(peers, ScanOpenUploads(start)).await?;
            // A peer that was too slow for one page is not waited for again.
            peers.members = pages.iter().map(|&(peer, _)| peer).collect();
            for (_, (page, end)) in pages {
                uploads.extend(page);
                position = position.min(end);
            }
        }
        Ok(uploads)
    }

    /// Must precede every answer that depends on the markers of `upload`.
    pub(crate) async fn copy_deferred_markers(&self, upload: UploadRef) -> DiskResult<()> {
        let required_count = self.backlog.lock().deferred_uploads.get(&upload).copied();
        let Some(required_count) = required_count else { return Ok(()) };
        let copy = self
            .copy_markers_of(Peers { required_count, ..Peers::for_replica(self) }, vec![upload]);
        Box::pin(copy).await.map_err(|_| DiskError::NotServing(DiskState::CatchingUp))
    }

    /// Copies some of the deferred uploads, and repeats the undecided ones.
    pub(crate) async fn copy_remaining_markers(&self) -> Result<(), CatchUpError> {
        let (mut uploads, mut peers) = (Vec::new(), Peers::for_replica(self));
        self.update_backlog(|backlog| {
            uploads.extend(&backlog.undecided_uploads);
            for (&upload, &required_count) in
                backlog.deferred_uploads.iter().take(DEFERRED_BATCH_SIZE.get())
            {
                uploads.push(upload);
                peers.required_count = peers.required_count.max(required_count);
            }
        });
        self.copy_markers_of(peers, uploads).await
    }

    /// Leaves the uploads that have an undecided part in the disk's backlog.
    async fn copy_markers_of(
        &self,
        peers: Peers,
        uploads: Vec<UploadRef>,
    ) -> Result<(), CatchUpError> {
        // A peer that was too slow for one upload is not waited for again.
        let responsive = &Mutex::new(peers.members);
        let copies = stream::iter(uploads).map(|upload| async move {
            let members = *responsive.lock();
            let mut result = self.copy_upload_markers(Peers { members, ..peers }, upload).await;
            for _ in 1..ATTEMPTS_PER_UPLOAD {
                let Err(_) = result else { break };
                result = self.copy_upload_markers(peers, upload).await;
            }
            *responsive.lock() = result?;
            Ok(())
        });
        copies.buffer_unordered(UPLOAD_CONCURRENCY).try_collect().await
    }

    /// Returns the peers that answered.
    async fn copy_upload_markers(
        &self,
        peers: Peers,
        upload: UploadRef,
    ) -> Result<MemberSet, CatchUpError> {
        let starts = self.disk.get_registers().merge_starts(StartVector::default()).await?;
        let peer_inventories =
            self.call_peers(peers, ReadInventoryForCatchUp { upload, starts }).await?;
        let own = self.disk.get_inventory_for_catch_up(upload).await?;
        let mut inventories: Vec<_> =
            peer_inventories.iter().map(|(peer, inventory)| (*peer, inventory)).collect();
        inventories.push((self.member, &own));

        let (markers, is_decided) = select_markers(&inventories, &own);
        if !markers.is_empty() {
            mark_rare_branch!("catch-up copies the markers of a part");
            self.disk.store_markers(upload, markers).await?;
        }
        for refusal in select_refusals(&inventories, &own) {
            self.disk.store_refusal(upload, refusal).await?;
        }
        self.update_backlog(|backlog| {
            backlog.deferred_uploads.remove(&upload);
            match is_decided {
                true => backlog.undecided_uploads.remove(&upload),
                false => backlog.undecided_uploads.insert(upload),
            }
        });
        Ok(peer_inventories.iter().map(|&(peer, _)| peer).collect())
    }
}
