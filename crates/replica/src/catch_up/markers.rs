//! Copies the winning part versions of open uploads as markers.
//!
//! Without them, disks that lose their state one after another could make an acknowledged part
//! look absent, although never more than 4 had lost it at a time.

use std::collections::BTreeSet;

use barrow_consensus::StartVector;
use barrow_protocol::messages::{ListOpenUploads, ReadInventoryForCatchUp};
use barrow_protocol::versions::select_markers;
use barrow_types::{MemberSet, UploadRef};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{CatchUpError, Peers};
use crate::index_scan::list_open_uploads;
use crate::replica::Replica;

const UPLOAD_CONCURRENCY: usize = 8;
/// An I/O error repeats one upload, because a catch-up that starts again would meet another.
const ATTEMPTS_PER_UPLOAD: usize = 5;

impl Replica {
    pub(crate) async fn copy_markers(&self, peers: Peers) -> Result<(), CatchUpError> {
        // One copy may hold a proposal that ends an upload but never commits, so an upload counts
        // as open if any copy has it open.
        let mut uploads = BTreeSet::from_iter(list_open_uploads(self.disk.get_registers()).await?);
        for (_, peer_uploads) in self.call_peers(peers, ListOpenUploads).await? {
            uploads.extend(peer_uploads);
        }
        self.update_backlog(|backlog| backlog.interrupted_uploads.extend(&uploads));
        self.copy_markers_of(peers, uploads).await
    }

    /// Leaves the uploads that have an undecided part in the disk's backlog.
    pub(crate) async fn copy_markers_of(
        &self,
        peers: Peers,
        uploads: BTreeSet<UploadRef>,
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
            self.disk.store_markers(upload, markers).await?;
        }
        self.update_backlog(|backlog| match is_decided {
            true => backlog.undecided_uploads.remove(&upload),
            false => backlog.undecided_uploads.insert(upload),
        });
        Ok(peer_inventories.iter().map(|&(peer, _)| peer).collect())
    }
}
