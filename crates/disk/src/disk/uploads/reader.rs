//! Reads and verifies shards.

mod audit;
mod manifests;

use std::io::ErrorKind;
use std::iter::once;
use std::ops::Range;
use std::sync::atomic::Ordering;

use barrow_buffer::FileBytes;
use barrow_erasure::{Fingerprint, PartIdentity, PartLayout, STORED_BLOCK_SIZE};
use barrow_types::{PartInfo, UploadRef};

use super::directory::DirectoryAccess;
use crate::disk::OpenDisk;
use crate::files::ignore_error;
use crate::format::{ShardFooter, UploadFile};
use crate::io::{MIN_LARGE_READ_BYTES, Request, Transfer};
use crate::{Disk, DiskError, DiskIo, DiskResult, File, FileSystem, IoClass, OpenMode};

const MAX_READ_SIZE: u64 = 64 << 20;
const VERIFICATION_READ_SIZE: u64 = 64 * STORED_BLOCK_SIZE as u64;
/// A job reads this much at a time. The kernel would cut more into commands that a drive reorders, at
/// the cost of seeks, and the drive's own read-ahead covers the check of one step.
const VERIFICATION_STEP_SIZE: u64 = 16 * STORED_BLOCK_SIZE as u64;

/// Must run in a job of `io` that has declared a read of `size`.
pub(crate) fn read_range(
    io: &DiskIo,
    file: &dyn File,
    offset: u64,
    size: u64,
) -> DiskResult<FileBytes> {
    if size >= MIN_LARGE_READ_BYTES {
        io.start_large_read(file, offset, size as usize);
    }
    Ok(file.read_for_sending(offset, size as usize)?)
}

impl Disk {
    /// Reads `range` of the appended byte stream. The caller verifies the block checksums.
    pub async fn read_shard(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        range: Range<u64>,
        class: IoClass,
    ) -> DiskResult<FileBytes> {
        let (size, part) = (check_read_range(part, &range)?, part.clone());
        self.run_request(Request::new(class, Transfer::Read(size)), move |disk, file_system| {
            let read = |kind: fn(PartInfo) -> UploadFile| -> DiskResult<_> {
                let path = kind(part.clone()).get_path(upload);
                let file = file_system.open_file(&path, OpenMode::Read)?;
                read_range(&disk.0.io, &*file, range.start, size)
            };
            read(UploadFile::Shard).or_else(|error| {
                disk.record_read_error(upload, Some(&part), &error);
                if error == DiskError::NotFound { read(UploadFile::Corrupt) } else { Err(error) }
            })
        })
        .await
    }

    /// Reads a whole shard and returns its fingerprint if it is present and intact. A corrupt shard
    /// stops counting as committed.
    pub async fn compute_fingerprint(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        class: IoClass,
    ) -> DiskResult<Option<Fingerprint>> {
        let mut fingerprint = Fingerprint::default();
        let footer = self.build_footer(upload, part);
        for range in split_range(0..footer.get_offset(), VERIFICATION_READ_SIZE) {
            let footer = footer.clone();
            let request = Request::new(class, Transfer::Read(range.end - range.start));
            let verified = self.run_request(request, move |_, file_system| {
                verify_range(file_system, &footer, range, fingerprint)
            });
            match verified.await {
                Ok(extended) => fingerprint = extended,
                Err(DiskError::NotFound) => return Ok(None),
                Err(DiskError::Corrupt(_)) => {
                    return self.discard_shard(upload, part).await.map(|()| None);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Some(fingerprint))
    }

    /// Stops counting a shard as committed. It is renamed and not removed, because its intact
    /// blocks may be needed if other shards of the part are damaged too.
    pub async fn discard_shard(&self, upload: UploadRef, part: &PartInfo) -> DiskResult<()> {
        let parts = [part.clone()];
        self.access_directory(upload, move |access| access.discard_shards(&parts)).await
    }

    /// Returns the number of shards discarded since the disk was opened.
    pub fn get_corrupt_shard_count(&self) -> u64 {
        self.0.uploads.corrupt_shard_count.load(Ordering::Relaxed)
    }

    pub(super) fn build_footer(&self, upload: UploadRef, part: &PartInfo) -> ShardFooter {
        let shard_index = part.version.get_shard_index(self.0.label.member);
        ShardFooter { upload, part: part.clone(), shard_index }
    }
}

impl DirectoryAccess<'_> {
    /// Does for each of `parts` what [`Disk::discard_shard`] describes.
    pub fn discard_shards(&self, parts: &[PartInfo]) -> DiskResult<()> {
        let OpenDisk { label, uploads, .. } = &*self.disk.0;
        let renames = parts.iter().try_for_each(|part| {
            let [shard, corrupt] = [UploadFile::Shard, UploadFile::Corrupt]
                .map(|kind| kind(part.clone()).get_path(self.directory.upload));
            let rename = self.file_system.rename_file(&shard, &corrupt);
            if rename.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
                return Ok(());
            }
            tracing::warn!(
                disk_index = label.disk.index,
                path = shard,
                "discarding a corrupt shard"
            );
            uploads.corrupt_shard_count.fetch_add(1, Ordering::Relaxed);
            metrics::counter!("barrow_disk_corrupt_shards_total").increment(1);
            rename
        });
        self.record_change();
        self.load_files()?;
        // Otherwise a power loss could restore the shards, and no audit reads their blocks.
        ignore_error(ErrorKind::NotFound, self.sync_entries())?;
        Ok(renames?)
    }
}

/// Returns the size of `range`, if one read of a shard of `part` can return it.
pub fn check_read_range(part: &PartInfo, range: &Range<u64>) -> DiskResult<u64> {
    let length = PartLayout::new(part.size).get_shard_length();
    let size = range.end.checked_sub(range.start);
    size.filter(|&size| size <= MAX_READ_SIZE && range.end <= length).ok_or_else(|| {
        DiskError::InvalidArgument(format!(
            "range {range:?} exceeds the shard length {length} or {MAX_READ_SIZE} bytes"
        ))
    })
}

/// Cuts `range` into pieces of `size`, of which the last also takes the remainder.
fn split_range(range: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    let count = ((range.end - range.start) / size).max(1);
    (0..count).map(move |index| {
        let start = range.start + index * size;
        start..if index + 1 == count { range.end } else { start + size }
    })
}

/// Verifies the blocks in `range` and, if they are the last ones, the rest of the file. Returns
/// `fingerprint` with those blocks appended.
fn verify_range(
    file_system: &dyn FileSystem,
    footer: &ShardFooter,
    range: Range<u64>,
    mut fingerprint: Fingerprint,
) -> DiskResult<Fingerprint> {
    let ShardFooter { upload, part, shard_index } = footer;
    let path = UploadFile::Shard(part.clone()).get_path(*upload);
    let file = file_system.open_file(&path, OpenMode::Read)?;
    if range.start == 0 {
        // Readers would otherwise keep getting a block that the device has misread once.
        file.evict_cached_pages()?;
    }
    let file_size = file.get_size()?;
    if !footer.is_valid_file_size(file_size) {
        return Err(DiskError::Corrupt(path));
    }
    let identity = PartIdentity::new(upload.id, part.number, part.version);
    // One block is one command, which brings the head to the start of the range.
    let first_block = range.start..range.end.min(range.start + STORED_BLOCK_SIZE as u64);
    let later_steps = split_range(first_block.end..range.end, VERIFICATION_STEP_SIZE);
    for step in once(first_block).chain(later_steps.filter(|step| !step.is_empty())) {
        let is_last = step.end == footer.get_offset();
        let read_end = if is_last { file_size } else { step.end };
        let buffer = file.read_from_device(step.start, (read_end - step.start) as usize)?;
        let (blocks, tail) = buffer.split_at((step.end - step.start) as usize);
        let first_stripe = step.start / STORED_BLOCK_SIZE as u64;
        let is_intact = (!is_last || footer.matches_file_tail(tail)?)
            && identity.verify_blocks(*shard_index, first_stripe, blocks).is_ok();
        if !is_intact {
            return Err(DiskError::Corrupt(path));
        }
        fingerprint.append_blocks(identity, blocks);
    }
    Ok(fingerprint)
}
