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

const SLOW_LISTING_REASON: &str = "it was not listed in time";

pub(super) type OldInventories<'a> = Vec<(&'a OldMember<'a>, Inventory)>;

pub(super) struct OldFiles<'a> {
    old_set: &'a OldSet<'a>,
    pub upload: UploadRef,
    skipped: Mutex<BTreeSet<String>>,
    /// Whether a listing may omit slow disks, although any may have a block that the others lack.
    skips_slow_disks: bool,
}

impl<'a> OldFiles<'a> {
    pub fn new(old_set: &'a OldSet<'a>, upload: UploadRef, skips_slow_disks: bool) -> Self {
        Self { old_set, upload, skipped: Mutex::default(), skips_slow_disks }
    }

    /// Names each file that was skipped, with its disk and the reason.
    pub fn get_skipped_files(&self) -> BTreeSet<String> {
        self.skipped.lock().clone()
    }

    pub fn has_skipped_files(&self) -> bool {
        !self.skipped.lock().is_empty()
    }

    pub fn has_skipped_slow_disk(&self) -> bool {
        self.skipped.lock().iter().any(|file| file.ends_with(SLOW_LISTING_REASON))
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

    /// With `skips_slow_disks`, it omits those that lag behind inventories which satisfy `is_enough`.
    pub async fn list_inventories(
        &self,
        is_enough: impl Fn(&OldInventories<'a>) -> bool,
    ) -> OldInventories<'a> {
        let (members, name) = (&self.old_set.members, "the directory");
        let create_call = |disk| ListOldFiles { disk, upload: self.upload };
        let list_files = |index: usize| async move {
            (index, self.read_file(&members[index], name, create_call).await)
        };
        let mut listings: FuturesUnordered<_> = (0..members.len()).map(list_files).collect();
        let (mut unanswered, mut inventories) = (BTreeSet::from_iter(0..members.len()), Vec::new());
        loop {
            match timeout(PartSalvage::STRAGGLER_TIMEOUT, listings.next()).await {
                Ok(Some((index, inventory))) => {
                    unanswered.remove(&index);
                    inventories.extend(inventory.map(|inventory| (&members[index], inventory)));
                }
                Err(_) if !self.skips_slow_disks || !is_enough(&inventories) => {}
                Ok(None) | Err(_) => break,
            }
        }
        for index in unanswered {
            let location = members[index].describe_location();
            self.record_skipped_file(name, &location, SLOW_LISTING_REASON);
        }
        inventories.sort_by_key(|&(member, _)| &member.disk);
        inventories
    }
}
