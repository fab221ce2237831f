//! Reads the files of one upload on old disks, and remembers those that it could not use.

use std::collections::BTreeSet;

use barrow_disk::{DiskError, DiskResult, Inventory};
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{ListOldFiles, OldDisk, ReadOldManifest};
use barrow_types::{ManifestHash, UploadRef};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;

use super::old_member::OldMember;
use super::old_set::OldSet;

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
        let inventories = self.list_inventories().await;
        inventories.iter().any(|(_, it)| !it.committed.is_empty() || !it.corrupt.is_empty())
            || self.has_skipped_files()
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
        for member in &self.old_set.members {
            if let Some(manifest) = self.read_file(member, "the manifest", create_call).await {
                return Some(manifest);
            }
        }
        None
    }

    pub async fn list_inventories(&self) -> Vec<(&'a OldMember<'a>, Inventory)> {
        let create_call = |disk| ListOldFiles { disk, upload: self.upload };
        let list_files = |member: &'a OldMember<'a>| async move {
            Some((member, self.read_file(member, "the directory", create_call).await?))
        };
        join_all(self.old_set.members.iter().map(list_files)).await.into_iter().flatten().collect()
    }
}
