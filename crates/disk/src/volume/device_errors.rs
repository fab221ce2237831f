//! Recognizes the errors of a device, and remembers the latest one, even if a retry has hidden it.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// An idle disk makes hundreds of operations in this time, so a faulty one fails again within it.
const ERROR_WINDOW: Duration = Duration::from_mins(1);

/// The errors with which Linux reports a faulty device or file system, for fault injection.
///
/// Buffered I/O mostly gets `EIO`, but direct I/O and fsync get the errno to which `blk_errors` in
/// the kernel's `block/blk-core.c` maps the status of the request.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::EnumString,
    strum::VariantArray,
    strum::VariantNames,
)]
#[strum(ascii_case_insensitive)]
#[allow(clippy::upper_case_acronyms, reason = "operators know these names from errno(3)")]
pub enum DeviceErrno {
    #[default]
    EIO,
    /// A medium error, such as a bad sector.
    ENODATA,
    /// The command has timed out.
    ETIMEDOUT,
    /// The command has exceeded its duration limit.
    ETIME,
    /// A transport error, such as that of a cable.
    ENOLINK,
    /// A critical error of the target.
    EREMOTEIO,
    /// The protection information does not match the data.
    EILSEQ,
    /// Another host has reserved the device.
    EBADE,
    /// The device is offline.
    ENODEV,
    /// The device has been removed.
    ENXIO,
    /// The metadata of the file system is corrupt.
    EUCLEAN,
    /// The metadata of the file system has a wrong checksum.
    EBADMSG,
}

impl From<DeviceErrno> for io::Error {
    fn from(errno: DeviceErrno) -> Self {
        Self::from(match errno {
            DeviceErrno::EIO => Errno::IO,
            DeviceErrno::ENODATA => Errno::NODATA,
            DeviceErrno::ETIMEDOUT => Errno::TIMEDOUT,
            DeviceErrno::ETIME => Errno::TIME,
            DeviceErrno::ENOLINK => Errno::NOLINK,
            DeviceErrno::EREMOTEIO => Errno::REMOTEIO,
            DeviceErrno::EILSEQ => Errno::ILSEQ,
            DeviceErrno::EBADE => Errno::BADE,
            DeviceErrno::ENODEV => Errno::NODEV,
            DeviceErrno::ENXIO => Errno::NXIO,
            DeviceErrno::EUCLEAN => Errno::UCLEAN,
            DeviceErrno::EBADMSG => Errno::BADMSG,
        })
    }
}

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
}

impl DeviceErrors {
    pub fn record_result<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(is_device_error) {
            self.has_new_error.store(true, Relaxed);
        }
        result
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
