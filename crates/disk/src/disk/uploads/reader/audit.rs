//! Checks that shard files are complete and belong to this member, without reading their blocks.
//!
//! Every size is checked. A footer costs a hard disk one seek, so only a sample of them is read, and
//! all of them after a mismatch. That finds the shards of a disk which came from another slot,
//! because [`DirectoryAccess::discard_foreign_shards`] never lets them mix with this member's.

use std::collections::BTreeSet;

use barrow_types::encoding::Versioned;
use barrow_types::{Manifest, ManifestHash, PartInfo, UploadRef};

use crate::disk::uploads::directory::DirectoryAccess;
use crate::disk::uploads::records::read_manifest;
use crate::format::UploadFile;
use crate::{Disk, DiskError, DiskResult, FileSystem, IoClass, OpenMode};

/// Footers that are read before a disk becomes a holder: about 0.3 s of a hard disk.
const FOOTER_SAMPLE_SIZE: usize = 32;
/// Footers that are read of an object which the disk already holds.
const HOLDER_FOOTER_SAMPLE_SIZE: usize = 1;
/// From this part size, shards that are known to be this member's get no footer check. A sample would cost
/// a master of 24 parts a sixth of the time of writing it.
const MIN_TRUSTED_PART_SIZE: u64 = 64 << 10;
/// One job checks or discards at most this many shards.
const BATCH_SIZE: usize = 256;
const MAX_FOOTERS_PER_BATCH: usize = 8;

impl Disk {
    /// Discards those shards of `parts` that have the wrong size or footer. Returns the parts whose
    /// check failed with an I/O error.
    pub async fn audit_shards(
        &self,
        upload: UploadRef,
        parts: Vec<PartInfo>,
    ) -> DiskResult<Vec<PartInfo>> {
        let audit = Audit {
            has_only_own_shards: self.0.uploads.get_directory(upload).has_only_own_shards(),
            needs_watch: true,
            ..Audit::new(upload, parts, FOOTER_SAMPLE_SIZE)
        };
        let audit = self.finish_audit(audit).await?;
        Ok(audit.unreadable.into_iter().collect())
    }

    /// Returns whether the disk has an intact manifest `hash`, and a shard of each of its parts that
    /// passes the audit. The other shards are discarded.
    pub async fn audit_object(&self, upload: UploadRef, hash: ManifestHash) -> DiskResult<bool> {
        let has_only_own_shards = self.0.uploads.get_directory(upload).has_only_own_shards();
        let first_batch = self.run_job(IoClass::Metadata, move |disk, file_system| {
            let Some(parts) = read_parts(file_system, upload, hash)? else { return Ok(None) };
            disk.watch_object(upload, &parts);
            disk.restore_watch(upload)?;
            Audit { has_only_own_shards, ..Audit::new(upload, parts, HOLDER_FOOTER_SAMPLE_SIZE) }
                .check_batch(disk, file_system)
                .map(Some)
        });
        let Some(audit) = first_batch.await? else { return Ok(false) };
        Ok(self.finish_audit(audit).await?.is_intact)
    }

    /// Like [`Self::audit_object`], but only compares names, which reads no inode of a shard.
    pub async fn audit_names(&self, upload: UploadRef, hash: ManifestHash) -> DiskResult<bool> {
        self.run_job(IoClass::Metadata, move |disk, file_system| {
            let Some(parts) = read_parts(file_system, upload, hash)? else { return Ok(false) };
            let files = disk.list_files(file_system, upload)?.unwrap_or_default();
            Ok(parts.into_iter().all(|part| files.contains(&UploadFile::Shard(part))))
        })
        .await
    }

    async fn finish_audit(&self, mut audit: Audit) -> DiskResult<Audit> {
        while audit.next_index < audit.parts.len() {
            let batch = move |disk: &Disk, file_system: &dyn FileSystem| {
                audit.check_batch(disk, file_system)
            };
            audit = self.run_job(IoClass::Metadata, batch).await?;
        }
        for batch in Vec::from_iter(audit.corrupt.iter().cloned()).chunks(BATCH_SIZE) {
            let batch = batch.to_vec();
            self.access_directory(audit.upload, move |access| access.discard_shards(&batch))
                .await?;
        }
        Ok(audit)
    }

    fn check_shard(
        &self,
        file_system: &dyn FileSystem,
        upload: UploadRef,
        part: &PartInfo,
        reads_footer: bool,
    ) -> DiskResult<ShardCondition> {
        let footer = self.build_footer(upload, part);
        let path = UploadFile::Shard(part.clone()).get_path(upload);
        let check_file = || {
            let size = file_system.get_file_size(&path)?;
            if !footer.is_valid_file_size(size) {
                return Ok(ShardCondition::WrongSize);
            }
            if !reads_footer {
                return Ok(ShardCondition::Intact);
            }
            let mut tail = vec![0; (size - footer.get_offset()) as usize];
            let file = file_system.open_file(&path, OpenMode::Read)?;
            file.read_exact_at(&mut tail, footer.get_offset())?;
            let is_match = footer.matches_file_tail(&tail)?;
            Ok(if is_match { ShardCondition::Intact } else { ShardCondition::WrongFooter })
        };
        match check_file() {
            Err(DiskError::NotFound) => Ok(ShardCondition::Missing),
            Err(error @ DiskError::Io(_)) => {
                self.record_read_error(upload, Some(part), &error);
                Ok(ShardCondition::Unreadable)
            }
            result => result,
        }
    }
}

/// Returns `None` if the manifest `hash` is missing or corrupt.
fn read_parts(
    file_system: &dyn FileSystem,
    upload: UploadRef,
    hash: ManifestHash,
) -> DiskResult<Option<Vec<PartInfo>>> {
    match read_manifest(file_system, upload, hash) {
        Err(DiskError::NotFound | DiskError::Corrupt(_)) => Ok(None),
        result => Ok(Some(Manifest::from_bytes(&result?)?.parts)),
    }
}

impl DirectoryAccess<'_> {
    /// Discards the shards that another member wrote. It reads one footer unless there are any, so
    /// it must precede the first commit to a directory that has shards.
    pub fn discard_foreign_shards(&self) -> DiskResult<()> {
        let Self { disk, directory, file_system } = *self;
        let committed = directory.state.lock().inventory.committed.clone();
        let mut foreign = Vec::new();
        for part in committed {
            match disk.check_shard(file_system, directory.upload, &part, true)? {
                ShardCondition::Intact if foreign.is_empty() => break,
                ShardCondition::WrongFooter => foreign.push(part),
                _ => {}
            }
        }
        if foreign.is_empty() { Ok(()) } else { self.discard_shards(&foreign) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ShardCondition {
    Intact,
    Missing,
    WrongSize,
    WrongFooter,
    Unreadable,
}

/// The progress of a check of several shards.
struct Audit {
    upload: UploadRef,
    parts: Vec<PartInfo>,
    next_index: usize,
    /// A footer is read at each multiple of this index.
    footer_stride: usize,
    has_only_own_shards: bool,
    needs_watch: bool,
    is_intact: bool,
    corrupt: BTreeSet<PartInfo>,
    unreadable: BTreeSet<PartInfo>,
}

impl Audit {
    fn new(upload: UploadRef, parts: Vec<PartInfo>, footer_count: usize) -> Self {
        let footer_stride = parts.len().div_ceil(footer_count);
        let (has_only_own_shards, corrupt, unreadable) = Default::default();
        Self {
            upload,
            parts,
            next_index: 0,
            footer_stride,
            has_only_own_shards,
            needs_watch: false,
            is_intact: true,
            corrupt,
            unreadable,
        }
    }

    fn check_batch(mut self, disk: &Disk, file_system: &dyn FileSystem) -> DiskResult<Self> {
        if std::mem::take(&mut self.needs_watch) {
            disk.watch_upload(self.upload);
        }
        for _ in 0..BATCH_SIZE.min(MAX_FOOTERS_PER_BATCH * self.footer_stride) {
            let Some(part) = self.parts.get(self.next_index) else { break };
            let is_trusted = self.has_only_own_shards && part.size >= MIN_TRUSTED_PART_SIZE;
            let reads_footer = !is_trusted && self.next_index.is_multiple_of(self.footer_stride);
            let condition = disk.check_shard(file_system, self.upload, part, reads_footer)?;
            self.next_index += 1;
            self.is_intact &= condition == ShardCondition::Intact;
            match condition {
                ShardCondition::Intact | ShardCondition::Missing => {}
                ShardCondition::WrongFooter if self.footer_stride > 1 => {
                    return Ok(Self::new(self.upload, self.parts, usize::MAX));
                }
                ShardCondition::WrongSize | ShardCondition::WrongFooter => {
                    _ = self.corrupt.insert(part.clone())
                }
                ShardCondition::Unreadable => _ = self.unreadable.insert(part.clone()),
            }
        }
        Ok(self)
    }
}
