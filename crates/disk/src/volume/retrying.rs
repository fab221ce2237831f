//! Repeats the idempotent operations of a file system that fail with `EIO`.
//!
//! Storing a manifest or catching up takes thousands of operations, so on a disk that fails one in
//! a hundred they would never finish. An fsync is not repeated: after its failure the kernel marks
//! the unwritten pages as clean, and a second one would succeed without storing them.

use std::io;
use std::sync::Arc;

use barrow_buffer::FileBytes;
use bytes::Bytes;
use rustix::io::Errno;

use crate::{File, FileSystem, OpenMode, RootLock, Space};

const ATTEMPT_COUNT: usize = 3;

pub struct Retrying<T>(pub T);

fn retry_operation<T>(mut operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    (1..ATTEMPT_COUNT).fold(operation(), |result, _| match result {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => operation(),
        result => result,
    })
}

impl FileSystem for Retrying<Arc<dyn FileSystem>> {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Retrying(retry_operation(|| self.0.open_file(path, mode))?)))
    }

    fn get_file_size(&self, path: &str) -> io::Result<u64> {
        retry_operation(|| self.0.get_file_size(path))
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.0.rename_file(source, destination)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.0.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        retry_operation(|| self.0.list_directory(path))
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.0.sync_directory(path)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.0.remove_directory(path)
    }

    fn get_space(&self) -> io::Result<Space> {
        retry_operation(|| self.0.get_space())
    }

    fn is_mount_point(&self) -> io::Result<bool> {
        retry_operation(|| self.0.is_mount_point())
    }

    fn lock_root(&self) -> io::Result<RootLock> {
        self.0.lock_root()
    }
}

impl File for Retrying<Box<dyn File>> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        retry_operation(|| self.0.read_exact_at(buffer, offset))
    }

    fn read_for_sending(&self, offset: u64, length: usize) -> io::Result<FileBytes> {
        retry_operation(|| self.0.read_for_sending(offset, length))
    }

    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        retry_operation(|| self.0.read_from_device(offset, length))
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        retry_operation(|| self.0.write_all_at(data, offset))
    }

    fn write_extent_at(&self, chunks: &[&[u8]], offset: u64) -> io::Result<()> {
        retry_operation(|| self.0.write_extent_at(chunks, offset))
    }

    fn get_size(&self) -> io::Result<u64> {
        retry_operation(|| self.0.get_size())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        retry_operation(|| self.0.set_size(size))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
