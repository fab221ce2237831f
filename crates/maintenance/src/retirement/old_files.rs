//! Reads the files of one upload on old disks, and remembers those that it could not use.

use std::collections::BTreeSet;

use barrow_disk::{DiskError, DiskResult, Inventory};
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{ListOldFiles, OldDisk, ReadOldManifest};
use barrow_set_client::PartSalvage;
use barrow_types::{ManifestHash, UploadRef};
use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::old_member::OldMember;
use super::old_set::OldSet;

pub(super) type OldInventories<'a> = Vec<(&'a OldMember<'a>, Inventory)>;

pub(super) struct OldFiles<'a> {
    old_set: &'a OldSet<'a>,
    pub upload: UploadRef,
    skipped: Mutex<BTreeSet<String>>,
}

impl<'a> OldFiles<'a> {
    pub fn new(old_set: &'a OldSet<'a>, upload: UploadRef) -> Self {
        Self { old_set, upload, skipped: Mutex::default() }
    }

    /// Names each file that was skipped, with its disk and the reason.
    pub fn get_skipped_files(&self) -> BTreeSet<String> {
        self.skipped.lock().clone()
    }

    /// Returns whether any old disk has a shard of the upload, or may have one.
    pub async fn has_shards(&self) -> bool {
        let has_shard = |inventories: &OldInventories<'_>| {
            inventories.iter().any(|(_, it)| !it.committed.is_empty() || !it.corrupt.is_empty())
        };
        has_shard(&self.list_inventories().await) || self.has_skipped_files()
    }

    pub fn has_skipped_files(&self) -> bool {
        !self.skipped.lock().is_empty()
    }

    pub fn record_skipped_file(&self, name: &str, location: &str, reason: &str) {
        self.skipped.lock().insert(format!("{name} on {location}: {reason}"));
    }

    /// Returns `None` if `member` lacks the file `name`, or if that is skipped.
    async fn read_file<T, C: NodeCall<Reply = DiskResult<T>>>(
        &self,
        member: &OldMember<'_>,
        name: &str,
        create_call: impl Fn(OldDisk) -> C,
    ) -> Option<T> {
        let reason = match member.call_disk(create_call).await {
            Ok(Ok(value)) => return Some(value),
            Ok(Err(DiskError::NotFound)) => return None,
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        self.record_skipped_file(name, &member.describe_location(), &reason);
        None
    }

    pub async fn read_manifest(&self, hash: ManifestHash) -> Option<Bytes> {
        let create_call = |disk| ReadOldManifest { disk, upload: self.upload, hash };
        let mut reads = FuturesUnordered::new();
        for member in &self.old_set.members {
            reads.push(self.read_file(member, "the manifest", create_call));
            if let Ok(Some(Some(manifest))) =
                timeout(PartSalvage::STRAGGLER_TIMEOUT, reads.next()).await
            {
                return Some(manifest);
            }
        }
        reads.filter_map(std::future::ready).next().await
    }

    /// Waits for every disk, because any may have a block that the others lack.
    pub async fn list_inventories(&self) -> OldInventories<'a> {
        let create_call = |disk| ListOldFiles { disk, upload: self.upload };
        let listings = self.old_set.members.iter().map(|member| async move {
            Some((member, self.read_file(member, "the directory", create_call).await?))
        });
        futures::future::join_all(listings).await.into_iter().flatten().collect()
    }
}
