//! One opening of a disk.
#![allow(unused)]

use std::ops::Range;
use std::time::Duration;

use barrow_types::*;
use bytes::Bytes;

use crate::*;

/// A cheap handle to one opening of a disk. Its incarnation never changes.
#[derive(Clone)]
pub struct Disk;

/// Writes one shard file. Dropping it before `commit` removes the file.
pub struct ShardWriter;

impl ShardWriter {
    /// Waits only while an extent is written.
    pub async fn append(&mut self, data: Bytes) -> DiskResult<()> {
        todo!()
    }
    /// Adds the footer and fsyncs the file.
    pub async fn stage(self, part: PartInfo) -> DiskResult<StagedShard> {
        todo!()
    }
}

/// A complete, fsynced shard file. Dropping it removes the file.
pub struct StagedShard;

impl StagedShard {
    pub async fn commit(self) -> DiskResult<()> {
        todo!()
    }
}

impl Disk {
    pub fn get_id(&self) -> DiskId {
        todo!()
    }
    pub fn get_set(&self) -> SetId {
        todo!()
    }
    pub fn get_member(&self) -> MemberIndex {
        todo!()
    }
    pub fn get_incarnation(&self) -> Incarnation {
        todo!()
    }
    pub fn get_state(&self) -> DiskState {
        todo!()
    }
    pub fn get_report(&self) -> DiskReport {
        todo!()
    }
    /// Fails unless the disk has caught up.
    pub fn check_serving(&self) -> DiskResult<()> {
        todo!()
    }
    /// Whether the disk lost its state and has not finished a catch-up since.
    pub fn is_blank(&self) -> bool {
        todo!()
    }

    /// Served from memory for an active upload. Requires `Serving`.
    pub async fn get_highest_version(
        &self,
        upload: UploadRef,
        number: PartNumber,
    ) -> DiskResult<Option<PartVersion>> {
        todo!()
    }
    /// The entries of one part number, from memory for an active upload. Requires `Serving`.
    pub async fn get_part_inventory(
        &self,
        upload: UploadRef,
        number: PartNumber,
    ) -> DiskResult<Inventory> {
        todo!()
    }
    /// Reads the directory. Requires `Serving`.
    pub async fn get_inventory(&self, upload: UploadRef) -> DiskResult<Inventory> {
        todo!()
    }
    /// Like `get_inventory`, but also answers while the disk catches up.
    pub async fn get_inventory_for_catch_up(&self, upload: UploadRef) -> DiskResult<Inventory> {
        todo!()
    }
    /// The version counts as in progress from now on. `size_hint` is the sum of the appends, if known.
    pub fn create_shard(
        &self,
        upload: UploadRef,
        number: PartNumber,
        version: PartVersion,
        size_hint: Option<u64>,
        class: IoClass,
    ) -> DiskResult<ShardWriter> {
        todo!()
    }
    /// Reads `range` of the appended byte stream.
    pub async fn read_shard(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        range: Range<u64>,
        class: IoClass,
    ) -> DiskResult<Bytes> {
        todo!()
    }
    /// Verifies the whole shard. A corrupt one stops counting as committed, and repair is notified. Returns whether it is intact.
    pub async fn verify_shard(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        class: IoClass,
    ) -> DiskResult<bool> {
        todo!()
    }
    pub async fn store_markers(&self, upload: UploadRef, parts: Vec<PartInfo>) -> DiskResult<()> {
        todo!()
    }
    /// Fails with `MissingShards` unless every listed shard is in the directory.
    pub async fn store_manifest(
        &self,
        upload: UploadRef,
        encoded_manifest: Bytes,
    ) -> DiskResult<ManifestHash> {
        todo!()
    }
    /// Returns the encoded manifest, verified against `hash`.
    pub async fn read_manifest(&self, upload: UploadRef, hash: ManifestHash) -> DiskResult<Bytes> {
        todo!()
    }
    /// Postpones deletion of the upload's files for `duration`.
    pub fn renew_lease(&self, upload: UploadRef, duration: Duration) {
        todo!()
    }
    /// Returns up to `limit` uploads that have a directory, in ascending order after `after`.
    pub async fn list_uploads(
        &self,
        after: Option<UploadRef>,
        limit: usize,
    ) -> DiskResult<Vec<UploadRef>> {
        todo!()
    }
    /// Never waits: the first call starts `grace`, and a lease restarts it. Call again after `Deferred`.
    pub async fn delete_upload(&self, upload: UploadRef, grace: Duration) -> DiskResult<Deletion> {
        todo!()
    }
    /// Deletes markers, other manifests and the shards that `manifest` omits.
    pub async fn trim_upload(&self, upload: UploadRef, manifest: &Manifest) -> DiskResult<()> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deletion {
    Done,
    /// A lease or the grace period lasts at least this much longer.
    Deferred(Duration),
}
