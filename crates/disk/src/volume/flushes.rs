//! Fails the fsync of every file that had unsynced writes when another fsync of its disk failed.
//!
//! A device that fails a flush may drop its whole write cache. The kernel tells only the fsync that
//! issued the flush, so that of another file would succeed without its data. The two calls can return
//! in either order, so a successful one waits for the results of those that are still running.
//!
//! Directories need neither rule: after a failed journal write, ext4 and XFS fail every later fsync.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use barrow_types::mark_rare_branch;
use parking_lot::{Condvar, Mutex};

use crate::File;
use crate::error::is_out_of_space;

/// The fsyncs of one volume.
#[derive(Default)]
pub struct Flushes {
    state: Mutex<State>,
    finished: Condvar,
}

#[derive(Default)]
struct State {
    failure_count: u64,
    next_id: u64,
    running_ids: BTreeSet<u64>,
}

impl Flushes {
    pub fn run_sync(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut state = self.state.lock();
        let id = state.next_id;
        state.next_id += 1;
        state.running_ids.insert(id);
        drop(state);
        let result = sync();
        // A missing directory or a full file system is no failure of the device.
        let has_failed = result
            .as_ref()
            .is_err_and(|error| error.kind() != io::ErrorKind::NotFound && !is_out_of_space(error));
        let mut state = self.state.lock();
        state.failure_count += u64::from(has_failed);
        state.running_ids.remove(&id);
        self.finished.notify_all();
        result
    }

    /// Lets a new opening work while an fsync of the previous one is stuck. Its failure still counts.
    pub fn forget_running_syncs(&self) {
        let mut state = self.state.lock();
        // The fsyncs that wait for those results must not succeed without them.
        state.failure_count += u64::from(!state.running_ids.is_empty());
        state.running_ids.clear();
        self.finished.notify_all();
    }

    pub fn track_file(self: &Arc<Self>) -> UnsyncedWrites {
        UnsyncedWrites { flushes: self.clone(), count_at_first_write: Mutex::default() }
    }

    fn get_failure_count(&self) -> u64 {
        self.state.lock().failure_count
    }
}

/// The fsyncs of a volume that were running at one moment. None of them waits for another.
pub struct RunningSyncs<'a> {
    flushes: &'a Flushes,
    end_id: u64,
}

impl RunningSyncs<'_> {
    pub fn have_finished(&self) -> bool {
        !self.is_any_running(&self.flushes.state.lock())
    }

    pub(super) fn block_until_finished(&self) {
        let Flushes { state, finished } = self.flushes;
        finished.wait_while(&mut state.lock(), |state| self.is_any_running(state));
    }

    fn is_any_running(&self, state: &State) -> bool {
        state.running_ids.first().is_some_and(|&id| id < self.end_id)
    }
}

/// The writes to one open file since its last fsync. Its fsyncs must not overlap.
pub struct UnsyncedWrites {
    flushes: Arc<Flushes>,
    count_at_first_write: Mutex<Option<u64>>,
}

impl UnsyncedWrites {
    pub fn begin_write(&self) {
        self.count_at_first_write.lock().get_or_insert_with(|| self.flushes.get_failure_count());
    }

    /// `sync` is the operation that makes the writes of `file` durable.
    pub fn sync_writes(
        &self,
        file: &dyn File,
        sync: fn(&dyn File) -> io::Result<()>,
    ) -> io::Result<()> {
        let flushes = &*self.flushes;
        let count = self.count_at_first_write.lock().take();
        // The file may have unsynced writes from an earlier opening.
        let expected_count = count.unwrap_or_else(|| flushes.get_failure_count());
        flushes.run_sync(|| sync(file))?;
        let running = RunningSyncs { flushes, end_id: flushes.state.lock().next_id };
        file.wait_for_syncs(&running);
        if flushes.get_failure_count() != expected_count {
            mark_rare_branch!("an fsync fails because another has failed since the write");
            return Err(io::Error::other("another fsync failed after this file was written"));
        }
        Ok(())
    }
}
