//! Finds the files of an object on old disks, and gives them back to its set if it is lost.
//!
//! The object keeps its upload id, so its new shards equal the old ones. A survivor therefore links
//! the shard that it still has, and needs no free space. The others are rebuilt.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use barrow_disk::Inventory;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{
    LinkRetiredShard, OldDisk, OldVolume, ReadOldShard, StoreManifest,
};
use barrow_protocol::records::ManifestReceipts;
use barrow_set_client::{
    DecodedBody, ObjectStream, PartSalvage, RangeReader, SetClient, ShardSource,
};
use barrow_types::encoding::Versioned;
use barrow_types::{
    Manifest, ManifestHash, MemberIndex, MemberSet, PartInfo, READ_QUORUM, UploadRef, WRITE_QUORUM,
};
use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::old_files::{OldFiles, OldInventories};
use super::old_member::OldMember;

/// Enough to keep the old and the new disks busy at the same time.
const PART_CONCURRENCY: usize = 3;

/// Where the shards of one object are.
pub(super) struct ObjectFiles<'a> {
    /// The set that has the object's key now. An export uses none of its files.
    set: &'a SetClient,
    upload: UploadRef,
    old_files: &'a OldFiles<'a>,
    encoded_manifest: Bytes,
    pub parts: Vec<PartInfo>,
    current: BTreeMap<MemberIndex, Inventory>,
    old: OldInventories<'a>,
    /// [`ShardSource::is_straggler`] by the location of the disk.
    stragglers: Mutex<BTreeMap<String, Arc<AtomicBool>>>,
}

pub(super) enum FileSearch<'a> {
    /// The set has the object on 9 disks.
    Complete,
    Recoverable(ObjectFiles<'a>),
    /// Every disk has answered, and fewer than 8 have some part.
    TooFewShards,
}

impl<'a> ObjectFiles<'a> {
    /// Searches the live `set` first, and the old disks only if that lacks files.
    pub async fn find_files(
        old_files: &'a OldFiles<'a>,
        set: &'a SetClient,
        hash: ManifestHash,
    ) -> Result<FileSearch<'a>, StoreError> {
        let current = set.list_member_files(old_files.upload).await;
        let silent = !current.keys().copied().collect::<MemberSet>();
        Self::search_disks(old_files, set, hash, current, silent).await
    }

    /// Searches only the old disks. `set` is any set of the cluster.
    pub async fn find_old_files(
        old_files: &'a OldFiles<'a>,
        set: &'a SetClient,
        hash: ManifestHash,
    ) -> Result<FileSearch<'a>, StoreError> {
        Self::search_disks(old_files, set, hash, BTreeMap::new(), MemberSet::EMPTY).await
    }

    /// `current` has the files of the members of `set` that have answered. The `silent` ones have not.
    async fn search_disks(
        old_files: &'a OldFiles<'a>,
        set: &'a SetClient,
        hash: ManifestHash,
        current: BTreeMap<MemberIndex, Inventory>,
        silent: MemberSet,
    ) -> Result<FileSearch<'a>, StoreError> {
        let Some(mut files) = Self::read_manifest(old_files, set, hash, current).await? else {
            return confirm_absence(old_files, set, MemberSet::EMPTY, silent);
        };
        if files.is_complete(hash) {
            return Ok(FileSearch::Complete);
        }
        let is_enough = |old: &_| files.find_missing_part_members(old).is_none();
        files.old = old_files.list_inventories(is_enough).await;
        match files.find_missing_part_members(&files.old) {
            Some(members) => confirm_absence(old_files, set, members, silent),
            None => Ok(FileSearch::Recoverable(files)),
        }
    }

    /// Returns `None` if no disk has the manifest. It does not search the old disks for shards.
    pub async fn read_manifest(
        old_files: &'a OldFiles<'a>,
        set: &'a SetClient,
        hash: ManifestHash,
        current: BTreeMap<MemberIndex, Inventory>,
    ) -> Result<Option<Self>, StoreError> {
        let upload = old_files.upload;
        let live_manifest = match current.values().any(|files| files.manifests.contains(&hash)) {
            false => None,
            true => Some(set.fetch_encoded_manifest(upload, hash).await),
        };
        let encoded_manifest = match live_manifest {
            Some(Ok(encoded_manifest)) => encoded_manifest,
            failure => match old_files.read_manifest(hash).await.map(Ok).or(failure) {
                Some(encoded_manifest) => encoded_manifest?,
                None => return Ok(None),
            },
        };
        let (parts, old) = (Manifest::from_bytes(&encoded_manifest)?.parts, Vec::new());
        let stragglers = Mutex::default();
        Ok(Some(Self { set, upload, old_files, encoded_manifest, parts, current, old, stragglers }))
    }

    /// Returns whether the set has the manifest `hash` and each part on 9 disks.
    pub fn is_complete(&self, hash: ManifestHash) -> bool {
        self.current.values().filter(|files| files.manifests.contains(&hash)).count()
            >= WRITE_QUORUM
            && self.parts.iter().all(|part| self.list_holders(part).len() >= WRITE_QUORUM)
    }

    /// Returns the members that have the rarest part, in the set or in `old`, if they are fewer than 8.
    fn find_missing_part_members(&self, old: &OldInventories<'_>) -> Option<MemberSet> {
        let list_members = |part: &PartInfo| {
            let old_sources = old.iter().filter(|(_, inventory)| has_blocks(inventory, part));
            self.list_live_sources(part)
                | old_sources.map(|(source, _)| source.disk.member).collect()
        };
        let nonempty_parts = self.parts.iter().filter(|part| part.size > 0);
        let members = nonempty_parts.map(list_members).min_by_key(|members| members.len());
        members.filter(|members| members.len() < READ_QUORUM)
    }

    /// Copies parts until `deadline`, and returns the bytes of those that remain. If none does, the
    /// object has at least 9 recorded holders.
    pub async fn copy_files(&self, deadline: Instant) -> Result<Option<u64>, StoreError> {
        self.store_parts(deadline, |part| async move { self.copy_part(&part).await }).await
    }

    /// Like [`Self::copy_files`], but `read_range` returns a range of the object's bytes.
    pub async fn refill_files<F: Future<Output = Result<ObjectStream, StoreError>>>(
        &self,
        deadline: Instant,
        read_range: &impl Fn(Range<u64>) -> F,
    ) -> Result<Option<u64>, StoreError> {
        let refill_part = |part: PartInfo| async move {
            let start = self.parts.iter().take_while(|it| **it != part).map(|it| it.size).sum();
            let body = match part.size {
                0 => stream::empty().boxed(),
                size => read_range(start..start + size).await?,
            };
            let holders = self.list_holders(&part);
            let targets = self.list_serving_members() - holders;
            let committed = self.set.refill_part(self.upload, &part, targets, body).await?;
            self.check_holders(&part, holders | committed).await
        };
        self.store_parts(deadline, refill_part).await
    }

    async fn store_parts<F: Future<Output = Result<(), StoreError>>>(
        &self,
        deadline: Instant,
        copy_part: impl Fn(PartInfo) -> F,
    ) -> Result<Option<u64>, StoreError> {
        let mut parts = self.parts.clone();
        parts.retain(|part| self.list_holders(part) != self.list_serving_members());
        // A disk that cannot store its shards must not keep the other parts from their turn.
        parts.sort_by_cached_key(|part| self.list_holders(part).len());
        let mut skipped = copy_parts_until(parts, deadline, copy_part).await?;
        skipped.retain(|part| self.list_holders(part).len() < WRITE_QUORUM);
        match skipped.iter().map(|part| part.size).reduce(|total, size| total + size) {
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

    fn list_live_sources(&self, part: &PartInfo) -> MemberSet {
        let sources = self.current.iter().filter(|(_, inventory)| has_blocks(inventory, part));
        sources.map(|(&member, _)| member).collect()
    }

    fn list_sources(&self, part: &PartInfo) -> Vec<&'a OldMember<'a>> {
        let sources = self.old.iter().filter(|(_, inventory)| has_blocks(inventory, part));
        sources.map(|&(member, _)| member).collect()
    }

    fn create_range_reader(&self, source: &'a OldMember<'a>, part: &PartInfo) -> RangeReader<'a> {
        let (upload, part) = (self.upload, part.clone());
        Box::new(move |range| {
            let part = part.clone();
            let create_call =
                move |disk| ReadOldShard { disk, upload, part: part.clone(), range: range.clone() };
            let read = async move {
                let result = source.call_disk(create_call).await;
                result.map_err(|error| error.to_string())?.map_err(|error| error.to_string())
            };
            read.boxed()
        })
    }

    async fn copy_part(&self, part: &PartInfo) -> Result<(), StoreError> {
        let (salvage, locations) = self.open_part(part);
        let result = self.store_shards(part, &salvage, &self.list_sources(part)).await;
        self.record_defects(part, &salvage, &locations);
        result
    }

    /// See [`PartSalvage::copy_body`].
    pub async fn copy_body<F: Future<Output = Result<(), StoreError>>>(
        &self,
        part: &PartInfo,
        store_body: impl Fn(DecodedBody) -> F,
    ) -> Result<(), StoreError> {
        let (salvage, locations) = self.open_part(part);
        let result = salvage.copy_body(store_body).await;
        self.record_defects(part, &salvage, &locations);
        result
    }

    /// Also returns the location of each source. The old disks come first.
    fn open_part(&self, part: &PartInfo) -> (PartSalvage<'a>, Vec<String>) {
        let (old_sources, live_sources) = (self.list_sources(part), self.list_live_sources(part));
        let mut locations =
            Vec::from_iter(old_sources.iter().map(|source| source.describe_location()));
        locations.extend(self.set.describe_members(live_sources));
        let old_readers = old_sources
            .iter()
            .map(|&source| (source.disk.member, Some(self.create_range_reader(source, part))));
        let readers = old_readers.chain(live_sources.iter().map(|member| (member, None)));
        let sources = readers.zip(locations.clone()).map(|((member, read_range), location)| {
            let is_straggler = self.stragglers.lock().entry(location).or_default().clone();
            ShardSource { member, read_range, is_straggler }
        });
        (PartSalvage::new(self.set, self.upload, part, sources.collect()), locations)
    }

    fn record_defects(&self, part: &PartInfo, salvage: &PartSalvage<'_>, locations: &[String]) {
        for (index, reason) in salvage.get_defects() {
            let name = format!("the shard of part {}", part.number);
            self.old_files.record_skipped_file(&name, &locations[index], &reason);
        }
    }

    /// `old_sources` are the first sources of `salvage`.
    async fn store_shards(
        &self,
        part: &PartInfo,
        salvage: &PartSalvage<'_>,
        old_sources: &[&OldMember<'_>],
    ) -> Result<(), StoreError> {
        let (Self { set, upload, .. }, mut holders) = (self, self.list_holders(part));
        let is_linkable = |disk: &OldDisk| {
            let position = set.get_disk(disk.member);
            (disk.node, &disk.volume) == (position.node, &OldVolume::Position(position.index))
                && !holders.contains(disk.member)
        };
        let mut survivors =
            Vec::from_iter(old_sources.iter().map(|source| &source.disk).enumerate());
        survivors.retain(|(_, disk)| is_linkable(disk));
        let linkable: MemberSet = survivors.iter().map(|(_, disk)| disk.member).collect();
        let targets = self.list_serving_members() - holders - linkable;
        holders = holders | salvage.write_shards(targets).await?;
        let (defects, mut links) = (salvage.get_defects(), BTreeMap::new());
        for (_, disk) in survivors.into_iter().filter(|(index, _)| !defects.contains_key(index)) {
            let (directory, part) = (disk.directory.clone(), part.clone());
            links.insert(disk.member, LinkRetiredShard { directory, upload: *upload, part });
        }
        let replies = join_all(links.iter().map(|(&member, call)| set.call_member(member, call)));
        for (reply, &member) in replies.await.iter().zip(links.keys()) {
            if reply.is_ok() {
                holders.insert(member);
            }
        }
        let unlinked = self.list_serving_members() - holders - targets;
        if !unlinked.is_empty() {
            holders = holders | salvage.write_shards(unlinked).await?;
        }
        self.check_holders(part, holders).await
    }

    async fn check_holders(&self, part: &PartInfo, holders: MemberSet) -> Result<(), StoreError> {
        let set = self.set;
        match holders.len() {
            WRITE_QUORUM.. => Ok(()),
            _ if set.lacks_space(part.size).await => Err(StoreError::StorageFull { set: set.id }),
            holder_count => Err(StoreError::from_write_quorum(set.id, holder_count)),
        }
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

/// Calls `copy_part` for at least one of `parts`, and for further ones until `deadline`. Returns the others.
pub(super) async fn copy_parts_until<F: Future<Output = Result<(), StoreError>>>(
    parts: Vec<PartInfo>,
    deadline: Instant,
    copy_part: impl Fn(PartInfo) -> F,
) -> Result<Vec<PartInfo>, StoreError> {
    let copy_part = &copy_part;
    let copy_unless_late = |(index, part): (usize, PartInfo)| async move {
        if index > 0 && Instant::now() >= deadline {
            return Ok(Some(part));
        }
        copy_part(part).await.map(|()| None)
    };
    let copies = stream::iter(parts).enumerate().map(copy_unless_late);
    let skipped: Vec<_> = copies.buffer_unordered(PART_CONCURRENCY).try_collect().await?;
    Ok(skipped.into_iter().flatten().collect())
}

/// Only the `known` members have a part. Fails if a skipped file or the `silent` members of `set`
/// may complete it.
fn confirm_absence(
    old_files: &OldFiles<'_>,
    set: &SetClient,
    known: MemberSet,
    silent: MemberSet,
) -> Result<FileSearch<'static>, StoreError> {
    if (known | silent).len() >= READ_QUORUM {
        let disks = set.describe_members(silent - known);
        let reason = "it may have a missing file".to_owned();
        return Err(StoreError::DiskUnreachable { disk: disks.join(", "), reason });
    }
    if old_files.has_skipped_files() {
        let reason = "the object needs a file that was skipped".to_owned();
        return Err(StoreError::UnreadableRecord { reason });
    }
    Ok(FileSearch::TooFewShards)
}

fn has_shard(inventory: &Inventory, part: &PartInfo) -> bool {
    inventory.committed.binary_search(part).is_ok()
}

/// A shard that is known to be corrupt still has intact blocks.
fn has_blocks(inventory: &Inventory, part: &PartInfo) -> bool {
    has_shard(inventory, part) || inventory.corrupt.contains(part)
}
