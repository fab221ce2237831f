//! Remembers when a device last returned an error, even one that a repetition has hidden.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::time::Instant;

/// An idle disk makes hundreds of operations in this time, so a faulty one fails again within it.
const ERROR_WINDOW: Duration = Duration::from_mins(1);

#[derive(Default)]
pub(crate) struct DeviceErrors {
    /// Jobs only set this flag, because their threads lack the runtime's clock.
    has_new_error: AtomicBool,
    last_error_at: Mutex<Option<Instant>>,
}

impl DeviceErrors {
    pub fn record_result<T>(&self, result: io::Result<T>) -> io::Result<T> {
        let errno = result.as_ref().err().and_then(Errno::from_io_error);
        if matches!(errno, Some(Errno::IO | Errno::ROFS | Errno::UCLEAN)) {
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
