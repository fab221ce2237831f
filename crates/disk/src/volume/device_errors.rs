//! Recognizes the errors of a device, and remembers the latest one, even if a retry has hidden it.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

pub use barrow_disk_types::DeviceErrno;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::time::Instant;

/// An idle disk makes hundreds of operations in this time, so a faulty one fails again within it.
const ERROR_WINDOW: Duration = Duration::from_mins(1);

/// Returns whether `error` shows a fault of the device or its file system.
///
/// Every errno does, except those that a healthy disk returns too. A list of the faulty ones would
/// miss those of other drivers, file systems and kernel versions.
pub(super) fn is_device_error(error: &io::Error) -> bool {
    match Errno::from_io_error(error) {
        None => false,
        // The path names no file of the expected kind.
        Some(Errno::NOENT | Errno::EXIST | Errno::NOTEMPTY | Errno::NOTDIR | Errno::ISDIR) => false,
        Some(Errno::LOOP | Errno::NAMETOOLONG | Errno::XDEV | Errno::MLINK) => false,
        // The probes report wrong permissions, with their own remedy.
        Some(Errno::ACCESS | Errno::PERM) => false,
        // The disk is full.
        Some(Errno::NOSPC | Errno::DQUOT | Errno::FBIG) => false,
        // The process lacks a resource, or was interrupted.
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN | Errno::INTR) => false,
        Some(_) => true,
    }
}

#[derive(Default)]
pub(crate) struct DeviceErrors {
    /// Jobs only set this flag, because their threads lack the runtime's clock.
    has_new_error: AtomicBool,
    last_error_at: Mutex<Option<Instant>>,
    result_count: AtomicU64,
}

impl DeviceErrors {
    pub fn record_result<T>(&self, result: io::Result<T>) -> io::Result<T> {
        self.result_count.fetch_add(1, Relaxed);
        if result.as_ref().is_err_and(is_device_error) {
            self.has_new_error.store(true, Relaxed);
        }
        result
    }

    /// Returns how many operations have finished, with or without an error.
    pub fn get_result_count(&self) -> u64 {
        self.result_count.load(Relaxed)
    }

    /// An error counts for [`ERROR_WINDOW`] from the first call after it.
    pub fn has_recent_error(&self) -> bool {
        let mut last_error_at = self.last_error_at.lock();
        if self.has_new_error.swap(false, Relaxed) {
            *last_error_at = Some(Instant::now());
        }
        last_error_at.is_some_and(|time| time.elapsed() < ERROR_WINDOW)
    }

    pub fn forget_errors(&self) {
        self.has_new_error.store(false, Relaxed);
        *self.last_error_at.lock() = None;
    }
}
