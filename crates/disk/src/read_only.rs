//! An opening that never writes, for the disks of a retired set and the source of a move.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use barrow_buffer::FileBytes;
use barrow_types::{ManifestHash, PartInfo, UploadRef};
use bytes::Bytes;

use crate::disk::uploads::reader::{check_read_range, read_range};
use crate::disk::uploads::records::read_manifest_file;
use crate::files::ignore_error;
use crate::format::{get_prefix_path, get_upload_path, parse_upload_name};
use crate::io::{Request, Transfer};
use crate::registers::ReadOnlyRegisters;
use crate::{
    DiskIo, DiskResult, FileSystem, Inventory, IoClass, OpenMode, StoredShards, UploadFile,
};

/// A cheap handle to the files of a disk. It takes no lock, so nothing else may change them.
#[derive(Clone)]
pub struct ReadOnlyDisk(Arc<Contents>);

struct Contents {
    io: DiskIo,
    /// Precedes every path.
    prefix: String,
    /// The shards are readable without them.
    registers: ReadOnlyRegisters,
}

impl ReadOnlyDisk {
    /// Accesses the disk in `directory` of the volume, whose root is `""`.
    pub fn new(io: DiskIo, directory: &str) -> Self {
        let prefix = if directory.is_empty() { String::new() } else { format!("{directory}/") };
        Self(Arc::new(Contents { io, registers: ReadOnlyRegisters::new(&prefix), prefix }))
    }

    /// Allows further openings of a database that has failed with I/O errors.
    pub fn reset_failure_count(&self) {
        self.0.registers.reset_failure_count();
    }

    pub async fn get_inventory(&self, upload: UploadRef) -> DiskResult<Inventory> {
        let path = self.0.prefix.clone() + &get_upload_path(upload);
        let names = self.0.io.run_job(IoClass::Metadata, move |file_system| {
            Ok(ignore_error(ErrorKind::NotFound, file_system.list_directory(&path))?)
        });
        Ok(names.await?.iter().flatten().filter_map(|name| UploadFile::parse_name(name)).collect())
    }

    pub async fn list_shards(&self, upload: UploadRef) -> DiskResult<StoredShards> {
        let path = self.0.prefix.clone() + &get_upload_path(upload);
        let entries = self.0.io.run_job(IoClass::Metadata, move |file_system| {
            Ok(ignore_error(ErrorKind::NotFound, file_system.list_inodes(&path))?)
        });
        let mut shards = StoredShards::default();
        for (inode, name) in entries.await?.unwrap_or_default() {
            match UploadFile::parse_name(&name) {
                Some(UploadFile::Shard(part)) => shards.parts.push((inode, part)),
                Some(UploadFile::Manifest(_)) => shards.has_manifest = true,
                _ => {}
            }
        }
        Ok(shards)
    }

    /// Lists the uploads whose register id starts with `first_byte`.
    pub async fn list_uploads(&self, first_byte: u8) -> DiskResult<Vec<UploadRef>> {
        let path = self.0.prefix.clone() + &get_prefix_path(first_byte);
        let names = self.0.io.run_job(IoClass::Metadata, move |file_system| {
            Ok(ignore_error(ErrorKind::NotFound, file_system.list_directory(&path))?)
        });
        Ok(names.await?.iter().flatten().filter_map(|name| parse_upload_name(name)).collect())
    }

    /// Returns the encoded manifest, verified against `hash`.
    pub async fn read_manifest(&self, upload: UploadRef, hash: ManifestHash) -> DiskResult<Bytes> {
        let path = self.get_path(upload, &UploadFile::Manifest(hash));
        let read = move |file_system: &dyn FileSystem| read_manifest_file(file_system, path, hash);
        self.0.io.run_job(IoClass::Metadata, read).await
    }

    /// See [`Disk::read_shard`](crate::Disk::read_shard).
    pub async fn read_shard(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        range: Range<u64>,
    ) -> DiskResult<FileBytes> {
        let (size, io) = (check_read_range(part, &range)?, self.0.io.clone());
        let [shard_path, corrupt_path] = [UploadFile::Shard, UploadFile::Corrupt]
            .map(|kind| self.get_path(upload, &kind(part.clone())));
        let read = move |file_system: &dyn FileSystem| {
            let open = |path| file_system.open_file(path, OpenMode::Read);
            let file = ignore_error(ErrorKind::NotFound, open(&shard_path))?;
            let file = file.map_or_else(|| open(&corrupt_path), Ok)?;
            read_range(&io, &*file, range.start, size)
        };
        self.0.io.run_request(Request::new(IoClass::Repair, Transfer::Read(size)), read).await
    }

    pub(crate) async fn access_registers<T: Send + 'static>(
        &self,
        read: impl FnOnce(&ReadOnlyRegisters, &dyn FileSystem) -> DiskResult<T> + Send + 'static,
    ) -> DiskResult<T> {
        let contents = self.0.clone();
        let job = move |file_system: &dyn FileSystem| read(&contents.registers, file_system);
        self.0.io.run_job(IoClass::Metadata, job).await
    }

    fn get_path(&self, upload: UploadRef, file: &UploadFile) -> String {
        self.0.prefix.clone() + &file.get_path(upload)
    }
}
