//! Gives a lost object its files back.
//!
//! The object keeps its upload id, so its new shards equal the old ones. A survivor therefore links
//! the shard that it still has, and needs no free space. The others are rebuilt.

use std::collections::BTreeMap;
use std::ops::Range;

use barrow_disk::Inventory;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{
    LinkRetiredShard, ListOldFiles, OldVolume, ReadOldManifest, ReadOldShard, StoreManifest,
};
use barrow_protocol::records::ManifestReceipts;
use barrow_set_client::SetClient;
use barrow_types::encoding::Versioned;
use barrow_types::{
    Manifest, ManifestHash, MemberIndex, MemberSet, PartInfo, READ_QUORUM, UploadRef, WRITE_QUORUM,
};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::old_set::{OldMember, OldSet};

/// Enough to keep the old and the new disks busy at the same time.
const PART_CONCURRENCY: usize = 3;

/// Where the shards of one object are.
pub(super) struct ObjectFiles<'a> {
    /// The set that has the object's key now.
    set: &'a SetClient,
    upload: UploadRef,
    encoded_manifest: Bytes,
    parts: Vec<PartInfo>,
    current: BTreeMap<MemberIndex, Inventory>,
    old: Vec<(&'a OldMember<'a>, Inventory)>,
}

pub(super) enum FileSearch<'a> {
    /// The set has the object on 9 disks.
    Complete,
    Recoverable(ObjectFiles<'a>),
    TooFewShards,
}

impl<'a> ObjectFiles<'a> {
    pub async fn find_files(
        old_set: &'a OldSet<'a>,
        set: &'a SetClient,
        upload: UploadRef,
        hash: ManifestHash,
    ) -> Result<FileSearch<'a>, StoreError> {
        let current = set.list_member_files(upload).await;
        let mut encoded_manifest = None;
        for member in &old_set.members {
            encoded_manifest =
                member.read_files(|disk| ReadOldManifest { disk, upload, hash }).await?;
            if encoded_manifest.is_some() {
                break;
            }
        }
        let has_manifest = |inventory: &&Inventory| inventory.manifests.contains(&hash);
        let has_holders = current.values().filter(has_manifest).count() >= WRITE_QUORUM;
        let Some(encoded_manifest) = encoded_manifest else {
            return Ok(if has_holders { FileSearch::Complete } else { FileSearch::TooFewShards });
        };
        let parts = Manifest::from_bytes(&encoded_manifest)?.parts;
        let mut files = Self { set, upload, encoded_manifest, parts, current, old: Vec::new() };
        if has_holders
            && files.parts.iter().all(|part| files.list_holders(part).len() >= WRITE_QUORUM)
        {
            return Ok(FileSearch::Complete);
        }
        let list_files = |member: &'a OldMember<'a>| async move {
            let inventory = member.read_files(|disk| ListOldFiles { disk, upload }).await?;
            Ok::<_, StoreError>(inventory.map(|inventory| (member, inventory)))
        };
        let inventories = try_join_all(old_set.members.iter().map(list_files)).await?;
        files.old = inventories.into_iter().flatten().collect();
        let is_recoverable = files.parts.iter().all(|part| {
            let sources: MemberSet =
                files.list_sources(part).iter().map(|it| it.disk.member).collect();
            (sources | files.list_holders(part)).len() >= READ_QUORUM
        });
        Ok(if is_recoverable { FileSearch::Recoverable(files) } else { FileSearch::TooFewShards })
    }

    /// Copies parts until `deadline`, and returns the bytes of those that remain. If none does, the
    /// object has at least 9 recorded holders.
    pub async fn copy_files(&self, deadline: Instant) -> Result<Option<u64>, StoreError> {
        let mut parts = self.parts.clone();
        parts.retain(|part| self.list_holders(part) != self.list_serving_members());
        // A disk that cannot store its shards must not keep the other parts from their turn.
        parts.sort_by_cached_key(|part| self.list_holders(part).len());
        let copy_unless_late = |(index, part): (usize, PartInfo)| async move {
            if index > 0 && Instant::now() >= deadline {
                return Ok((self.list_holders(&part).len() < WRITE_QUORUM).then_some(part.size));
            }
            self.copy_part(&part).await.map(|()| None)
        };
        let copies = stream::iter(parts).enumerate().map(copy_unless_late);
        let sizes: Vec<_> = copies.buffer_unordered(PART_CONCURRENCY).try_collect().await?;
        match sizes.into_iter().flatten().reduce(|total, size| total + size) {
            None => self.record_holders().await.map(|()| None),
            remaining_bytes => Ok(remaining_bytes),
        }
    }

    fn list_serving_members(&self) -> MemberSet {
        self.current.keys().copied().collect()
    }

    fn list_holders(&self, part: &PartInfo) -> MemberSet {
        let holders = self.current.iter().filter(|(_, inventory)| has_shard(inventory, part));
        holders.map(|(&member, _)| member).collect()
    }

    fn list_sources(&self, part: &PartInfo) -> Vec<&'a OldMember<'a>> {
        // A shard that is known to be corrupt still has intact blocks.
        let sources =
            self.old.iter().filter(|(_, it)| has_shard(it, part) || it.corrupt.contains(part));
        sources.map(|&(member, _)| member).collect()
    }

    async fn copy_part(&self, part: &PartInfo) -> Result<(), StoreError> {
        let (Self { set, upload, .. }, mut holders) = (self, self.list_holders(part));
        let mut links = BTreeMap::new();
        for OldMember { disk, .. } in self.list_sources(part) {
            let position = set.disks[disk.member];
            let is_local =
                (disk.node, &disk.volume) == (position.node, &OldVolume::Position(position.index));
            if is_local && !holders.contains(disk.member) {
                let directory = disk.directory.clone();
                links.insert(
                    disk.member,
                    LinkRetiredShard { directory, upload: *upload, part: part.clone() },
                );
            }
        }
        let read_range = |member, range| self.read_old_shard(part, member, range);
        let targets = self.list_serving_members() - holders - links.keys().copied().collect();
        let salvaged = set.salvage_part(*upload, part, targets, read_range).await?;
        holders = holders | salvaged.committed;
        links.retain(|&member, _| salvaged.intact.contains(member));
        let replies = join_all(links.iter().map(|(&member, call)| set.call_member(member, call)));
        for (reply, &member) in replies.await.iter().zip(links.keys()) {
            if reply.is_ok() {
                holders.insert(member);
            }
        }
        let unlinked = self.list_serving_members() - holders - targets;
        if !unlinked.is_empty() {
            holders =
                holders | set.salvage_part(*upload, part, unlinked, read_range).await?.committed;
        }
        match holders.len() {
            WRITE_QUORUM.. => Ok(()),
            holder_count => Err(StoreError::from_write_quorum(set.id, holder_count)),
        }
    }

    /// Returns `None` if no old disk of `member` returns the range.
    async fn read_old_shard(
        &self,
        part: &PartInfo,
        member: MemberIndex,
        range: Range<u64>,
    ) -> Option<Bytes> {
        for source in self.list_sources(part) {
            let (upload, part, range) = (self.upload, part.clone(), range.clone());
            if source.disk.member == member
                && let Ok(bytes) =
                    source.call_disk(|disk| ReadOldShard { disk, upload, part, range }).await
            {
                return Some(bytes);
            }
        }
        None
    }

    async fn record_holders(&self) -> Result<(), StoreError> {
        let Self { set, upload, .. } = *self;
        let call = StoreManifest { upload, encoded_manifest: self.encoded_manifest.clone() };
        let mut receipts =
            ManifestReceipts::new(set.id, ManifestHash::from_encoded(&call.encoded_manifest));
        let mut replies = set.call_members(MemberSet::ALL, &call);
        while let Some((member, reply)) = replies.next().await {
            if let Ok(reply) = reply {
                receipts.add_receipt(member, reply.report.incarnation, &reply.value);
            }
        }
        receipts.build_object_data(receipts.get_fence())?;
        // The version may be current or noncurrent, or have been deleted meanwhile.
        _ = set.record_holders(upload, &receipts).await?;
        if set.read_version(upload).await?.is_some_and(|version| version.replaced.is_some()) {
            _ = set.record_version_holders(upload, &receipts).await?;
        }
        Ok(())
    }
}

fn has_shard(inventory: &Inventory, part: &PartInfo) -> bool {
    inventory.committed.binary_search(part).is_ok()
}
