//! Repeats the idempotent operations of a file system that fail with a device error, and adds the
//! path to the errors that remain.
//!
//! Storing a manifest or catching up takes thousands of operations, so on a disk that fails one in
//! a hundred they would never finish. An fsync is not repeated: after its failure the kernel marks
//! the unwritten pages as clean, and a second one would succeed without storing them. The failure
//! also [spreads](super::flushes) to the other files with unsynced writes.

use std::io;
use std::sync::Arc;

use barrow_buffer::FileBytes;
use bytes::Bytes;
use rustix::io::Errno;

use super::device_errors::{DeviceErrors, is_device_error};
use super::flushes::{Flushes, UnsyncedWrites};
use crate::error::is_read_only;
use crate::{File, FileSystem, OpenMode, RootLock, Space};

const ATTEMPT_COUNT: usize = 3;

pub struct Retrying {
    device: Arc<dyn FileSystem>,
    flushes: Arc<Flushes>,
    pub(super) errors: Arc<DeviceErrors>,
}

impl Retrying {
    pub fn new(device: Arc<dyn FileSystem>) -> Self {
        Self { device, flushes: Arc::default(), errors: Arc::default() }
    }
}

struct RetryingFile {
    file: Box<dyn File>,
    path: String,
    unsynced: UnsyncedWrites,
    errors: Arc<DeviceErrors>,
}

/// Errors that callers recognize by their errno, or expect in normal operation, stay as they are.
fn add_path<T>(path: &str, result: io::Result<T>) -> io::Result<T> {
    result.map_err(|error| match Errno::from_io_error(&error) {
        None | Some(Errno::NOENT | Errno::EXIST | Errno::MFILE | Errno::NFILE) => error,
        Some(_) if path.is_empty() => error,
        Some(_) => io::Error::new(error.kind(), format!("{path}: {error}")),
    })
}

fn retry_operation<T>(
    errors: &DeviceErrors,
    mut operation: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut operation = || errors.record_result(operation());
    (1..ATTEMPT_COUNT).fold(operation(), |result, _| match result {
        Err(error) if is_device_error(&error) && !is_read_only(&error) => operation(),
        result => result,
    })
}

impl FileSystem for Retrying {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let file =
            add_path(path, retry_operation(&self.errors, || self.device.open_file(path, mode)))?;
        let (unsynced, errors) = (self.flushes.track_file(), self.errors.clone());
        Ok(Box::new(RetryingFile { file, path: path.to_owned(), unsynced, errors }))
    }

    fn get_file_size(&self, path: &str) -> io::Result<u64> {
        add_path(path, retry_operation(&self.errors, || self.device.get_file_size(path)))
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        add_path(
            destination,
            self.errors.record_result(self.device.rename_file(source, destination)),
        )
    }

    fn link_file(&self, source: &str, destination: &str) -> io::Result<()> {
        add_path(destination, self.errors.record_result(self.device.link_file(source, destination)))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        add_path(path, self.errors.record_result(self.device.remove_file(path)))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        add_path(path, self.errors.record_result(self.device.create_directory(path)))
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        add_path(path, retry_operation(&self.errors, || self.device.list_directory(path)))
    }

    fn list_inodes(&self, path: &str) -> io::Result<Vec<(u64, String)>> {
        add_path(path, retry_operation(&self.errors, || self.device.list_inodes(path)))
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        add_path(
            path,
            self.errors.record_result(self.flushes.run_sync(|| self.device.sync_directory(path))),
        )
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        add_path(path, self.errors.record_result(self.device.remove_directory(path)))
    }

    fn get_space(&self) -> io::Result<Space> {
        retry_operation(&self.errors, || self.device.get_space())
    }

    fn is_mount_point(&self) -> io::Result<bool> {
        retry_operation(&self.errors, || self.device.is_mount_point())
    }

    fn lock_root(&self) -> io::Result<RootLock> {
        self.device.lock_root().inspect(|_| self.flushes.forget_running_syncs())
    }
}

impl File for RetryingFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        add_path(
            &self.path,
            retry_operation(&self.errors, || self.file.read_exact_at(buffer, offset)),
        )
    }

    fn start_sequential_read(&self, offset: u64, length: usize, is_alone: &dyn Fn() -> bool) {
        self.file.start_sequential_read(offset, length, is_alone);
    }

    fn read_for_sending(&self, offset: u64, length: usize) -> io::Result<FileBytes> {
        add_path(
            &self.path,
            retry_operation(&self.errors, || self.file.read_for_sending(offset, length)),
        )
    }

    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        add_path(
            &self.path,
            retry_operation(&self.errors, || self.file.read_from_device(offset, length)),
        )
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.unsynced.begin_write();
        add_path(&self.path, retry_operation(&self.errors, || self.file.write_all_at(data, offset)))
    }

    fn write_extent_at(&self, chunks: &[&[u8]], offset: u64) -> io::Result<()> {
        self.unsynced.begin_write();
        add_path(
            &self.path,
            retry_operation(&self.errors, || self.file.write_extent_at(chunks, offset)),
        )
    }

    fn get_size(&self) -> io::Result<u64> {
        add_path(&self.path, retry_operation(&self.errors, || self.file.get_size()))
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        add_path(&self.path, retry_operation(&self.errors, || self.file.set_size(size)))
    }

    /// Unlike an fsync it can be retried, because each attempt writes every page again.
    fn write_through(&self, contents: &[u8]) -> io::Result<()> {
        self.unsynced.begin_write();
        add_path(&self.path, retry_operation(&self.errors, || self.file.write_through(contents)))
    }

    fn evict_cached_pages(&self) -> io::Result<()> {
        add_path(&self.path, self.file.evict_cached_pages())
    }

    fn release_preallocation(&self) -> io::Result<()> {
        add_path(&self.path, retry_operation(&self.errors, || self.file.release_preallocation()))
    }

    fn sync_data(&self) -> io::Result<()> {
        let result = self.unsynced.sync_writes(&*self.file, File::sync_data);
        add_path(&self.path, self.errors.record_result(result))
    }

    fn needs_only_flush(&self) -> bool {
        self.file.needs_only_flush()
    }

    fn confirm_flush(&self) -> io::Result<()> {
        add_path(&self.path, self.unsynced.sync_writes(&*self.file, File::confirm_flush))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DiskError;

    /// Returns whether the device counts as failing after `errno`, and the number of attempts.
    fn fail_operation(errno: Errno) -> (bool, usize) {
        let (errors, mut attempt_count) = (DeviceErrors::default(), 0);
        let result = retry_operation::<()>(&errors, || {
            attempt_count += 1;
            Err(errno.into())
        });
        assert!(result.is_err());
        (errors.has_recent_error(), attempt_count)
    }

    #[test]
    fn every_error_of_a_device_is_counted_and_retried() {
        let block_layer_errnos = [
            Errno::IO,
            Errno::OPNOTSUPP,
            Errno::TIMEDOUT,
            Errno::NOLINK,
            Errno::REMOTEIO,
            Errno::BADE,
            Errno::NODATA,
            Errno::ILSEQ,
            Errno::BUSY,
            Errno::NODEV,
            Errno::REMCHG,
            Errno::TOOMANYREFS,
            Errno::OVERFLOW,
            Errno::TIME,
            Errno::INVAL,
        ];
        let other_errnos = [
            Errno::UCLEAN,
            Errno::BADMSG,
            Errno::NXIO,
            Errno::NOMEDIUM,
            Errno::SHUTDOWN,
            Errno::STALE,
            Errno::NOTCONN,
        ];
        for errno in block_layer_errnos.into_iter().chain(other_errnos) {
            assert_eq!(fail_operation(errno), (true, ATTEMPT_COUNT), "{errno}");
        }
        assert_eq!(fail_operation(Errno::ROFS), (true, 1));
        for errno in [Errno::NOENT, Errno::NOTEMPTY, Errno::NOSPC, Errno::MFILE, Errno::NOMEM] {
            assert_eq!(fail_operation(errno), (false, 1), "{errno}");
        }
    }

    #[test]
    fn errors_name_the_path_and_the_errno_and_keep_their_meaning() {
        let convert = |errno: Errno| {
            DiskError::from(add_path::<()>("uploads/a", Err(errno.into())).unwrap_err())
        };
        let message = convert(Errno::IO).to_string();
        assert!(message.contains("uploads/a") && message.contains("os error 5"), "{message}");
        assert_eq!(convert(Errno::NOSPC), DiskError::Full);
        assert_eq!(convert(Errno::MFILE), DiskError::Overloaded);
        assert_eq!(convert(Errno::NOENT), DiskError::NotFound);
    }
}
