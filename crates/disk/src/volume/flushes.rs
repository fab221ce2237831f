//! Fails the fsync of every file that had unsynced writes when another fsync of its disk failed.
//!
//! A device that fails a flush may drop its whole write cache. The kernel tells only the fsync that
//! issued the flush, so that of another file would succeed without its data.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use barrow_types::mark_rare_branch;
use parking_lot::Mutex;

use crate::error::is_out_of_space;

/// The number of failed fsyncs of one volume.
#[derive(Clone, Default)]
pub struct FlushFailures(Arc<AtomicU64>);

impl FlushFailures {
    pub fn record_result(&self, result: io::Result<()>) -> io::Result<()> {
        // A missing directory or a full file system is no failure of the device.
        result.inspect_err(|error| {
            if error.kind() != io::ErrorKind::NotFound && !is_out_of_space(error) {
                self.0.fetch_add(1, SeqCst);
            }
        })
    }

    pub fn track_file(&self) -> UnsyncedWrites {
        UnsyncedWrites { failures: self.clone(), count_at_first_write: Mutex::default() }
    }
}

/// The writes to one open file since its last fsync.
pub struct UnsyncedWrites {
    failures: FlushFailures,
    count_at_first_write: Mutex<Option<u64>>,
}

impl UnsyncedWrites {
    pub fn begin_write(&self) {
        self.count_at_first_write.lock().get_or_insert(self.failures.0.load(SeqCst));
    }

    pub fn sync_writes(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let expected_count = self.count_at_first_write.lock().take();
        self.failures.record_result(sync())?;
        if expected_count.is_some_and(|count| count != self.failures.0.load(SeqCst)) {
            mark_rare_branch!("an fsync fails because another has failed since the write");
            return Err(io::Error::other("another fsync failed after this file was written"));
        }
        Ok(())
    }
}
