//! Serves the files that a moved member still lacks from the disks that it has left.
//!
//! Without that, a move would hide a shard until it is copied, and 5 moves would make an object
//! unreadable. Such a file never makes the member a holder, because its inventories do not list it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskError, DiskResult};
use barrow_erasure::{PartIdentity, STORED_BLOCK_SIZE};
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{OldDisk, ReadOldManifest, ReadOldShard};
use barrow_set_client::OldDiskSearch;
use barrow_types::{ManifestHash, MemberSet, PartInfo, UploadRef, mark_rare_branch};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::sleep;

use crate::replica::Replica;

const SEARCH_INTERVAL: Duration = Duration::from_secs(2);

/// The disks that had a replica's member before it.
#[derive(Default)]
pub struct FormerDisks {
    latest_search: SetOnce<Mutex<Arc<OldDiskSearch>>>,
    search_requested: Notify,
}

impl Replica {
    /// Looks for the member's former disks at the opening, and again while it lacks files.
    pub(crate) async fn search_former_disks(self: Arc<Self>) {
        let (state, own) = (&self.former_disks, MemberSet::from_iter([self.member]));
        loop {
            let search = Arc::new(self.set.search_former_disks(own).await);
            if let Some(latest) = state.latest_search.get() {
                let previous = std::mem::replace(&mut *latest.lock(), search.clone());
                if search.found.iter().any(|source| !previous.found.contains(source)) {
                    // The repairs that have failed for lack of shards may succeed now.
                    self.repair_listener.request_inventory();
                }
            } else {
                _ = state.latest_search.set(Mutex::new(search));
            }
            sleep(SEARCH_INTERVAL).await;
            state.search_requested.notified().await;
        }
    }

    /// Returns the latest search, and requests another. Only a member that has moved may call it.
    pub(crate) async fn get_former_disks(&self) -> Arc<OldDiskSearch> {
        self.former_disks.search_requested.notify_one();
        self.former_disks.latest_search.wait().await.lock().clone()
    }

    pub(crate) async fn read_former_manifest(
        &self,
        upload: UploadRef,
        hash: ManifestHash,
    ) -> DiskResult<Bytes> {
        self.read_former_file(|disk| ReadOldManifest { disk, upload, hash }, |_| true).await
    }

    pub(crate) async fn read_former_shard(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        range: Range<u64>,
    ) -> DiskResult<Bytes> {
        let identity = PartIdentity::new(upload.id, part.number, part.version);
        let shard_index = part.version.get_shard_index(self.member);
        let first_stripe = range.start / STORED_BLOCK_SIZE as u64;
        // The reader verifies the blocks too, but could not ask another former disk for them.
        let is_intact =
            |blocks: &Bytes| identity.verify_blocks(shard_index, first_stripe, blocks).is_ok();
        let create_call =
            |disk| ReadOldShard { disk, upload, part: part.clone(), range: range.clone() };
        self.read_former_file(create_call, is_intact).await
    }

    /// Fails with [`DiskError::Stalled`] if a disk that does not answer may have the file. Readers repeat
    /// the call after that error, and do not count it against the member's own disk.
    async fn read_former_file<C: NodeCall<Reply = DiskResult<Bytes>>>(
        &self,
        create_call: impl Fn(OldDisk) -> C,
        is_intact: impl Fn(&Bytes) -> bool,
    ) -> DiskResult<Bytes> {
        if self.epoch == 0 {
            return Err(DiskError::NotFound);
        }
        let search = self.get_former_disks().await;
        let (mut is_silent, mut damage) = (!search.silent.is_empty(), None);
        for source in &search.found {
            let reply = self.set.call_node(source.node, &create_call(source.clone()));
            match reply.await {
                Ok(Ok(bytes)) if is_intact(&bytes) => {
                    mark_rare_branch!("a moved member serves a file of its former disk");
                    return Ok(bytes);
                }
                Ok(Ok(_)) => damage = Some(DiskError::Corrupt("a former disk's shard".into())),
                Ok(Err(error @ (DiskError::Corrupt(_) | DiskError::Io(_)))) => damage = Some(error),
                Ok(Err(DiskError::NotFound)) => {}
                _ => is_silent = true,
            }
        }
        Err(if is_silent { DiskError::Stalled } else { damage.unwrap_or(DiskError::NotFound) })
    }
}
