//! Charges writes to a disk's free space, by the table in [`barrow_disk_types::reserve`].

use barrow_disk_types::reserve::{get_completion_reserve, get_reserve};
use barrow_types::Limit;
use parking_lot::{Mutex, MutexGuard};

use crate::{DiskError, DiskResult, Space};

/// What the registers may still grow by in the last quarter of the reserve. It fits into their
/// preallocated blocks, so disks that another program has filled still catch up and settle reads.
const FINAL_GROWTH_BYTES: Limit<u64> = Limit::new(256 << 10, 512);

/// Decides how much of the reserve a shard may use.
#[derive(Clone, Copy)]
pub enum ShardPurpose {
    NewData,
    /// Gives acknowledged parts 9 common holders. Disks that fill up together refuse different parts.
    Completion,
    /// Its commit removes the discarded file of the same shard, which frees the space again.
    Replacement,
}

pub struct SpaceAccount(Mutex<State>);

#[derive(Default)]
struct State {
    /// The last measurement, less the bytes charged since.
    space: Space,
    /// The size of the last write that was refused, until there is space for it. Smaller writes are
    /// refused meanwhile, so that a disk is either full or not.
    refused_size: u64,
    /// Bytes of the running writes, which a measurement may not include yet.
    writing_bytes: u64,
    /// The part of [`FINAL_GROWTH_BYTES`] that has been used.
    final_growth_bytes: u64,
}

impl State {
    fn has_free_space(&self, size: u64, purpose: ShardPurpose) -> bool {
        let reserve = get_reserve(self.space);
        let required_bytes = match purpose {
            ShardPurpose::NewData => reserve + size.max(self.refused_size),
            ShardPurpose::Completion => get_completion_reserve(self.space) + size,
            ShardPurpose::Replacement => reserve / 3 + size,
        };
        self.space.available_bytes > required_bytes + self.writing_bytes
    }

    /// Charges `size` bytes of metadata, unless they would reach the last quarter of the reserve.
    fn charge_reserve(&mut self, size: u64) -> DiskResult<()> {
        if self.space.available_bytes < get_reserve(self.space) / 4 + size {
            return Err(DiskError::Full);
        }
        self.space.available_bytes -= size;
        Ok(())
    }
}

impl SpaceAccount {
    pub fn new(space: Space) -> Self {
        Self(Mutex::new(State { space, ..State::default() }))
    }

    /// Returns the space, and whether the disk is full.
    pub fn get_usage(&self) -> (Space, bool) {
        let state = self.0.lock();
        (state.space, !state.has_free_space(0, ShardPurpose::NewData))
    }

    pub fn has_space_for_shards(&self, purpose: ShardPurpose) -> bool {
        self.0.lock().has_free_space(0, purpose)
    }

    pub fn set_space(&self, space: Space) {
        let mut state = self.0.lock();
        state.space = space;
        if state.has_free_space(0, ShardPurpose::NewData) {
            (state.refused_size, state.final_growth_bytes) = (0, 0);
        }
    }

    /// Calls `write`, which adds `size` bytes of shards, if there is space for them.
    pub fn charge_write(
        &self,
        size: u64,
        purpose: ShardPurpose,
        write: impl FnOnce() -> DiskResult<()>,
    ) -> DiskResult<()> {
        let mut state = self.0.lock();
        if !state.has_free_space(size, purpose) {
            state.refused_size = state.refused_size.max(size);
            return Err(DiskError::Full);
        }
        state.writing_bytes += size;
        let result = MutexGuard::unlocked(&mut state, write);
        state.writing_bytes -= size;
        state.space.available_bytes = state.space.available_bytes.saturating_sub(size);
        result
    }

    pub fn has_space_for_metadata(&self) -> bool {
        self.0.lock().charge_reserve(0).is_ok()
    }

    /// Fails unless there is space for a manifest or another record file of `size` bytes.
    pub fn charge_record_file(&self, size: u64) -> DiskResult<()> {
        self.0.lock().charge_reserve(size.next_multiple_of(barrow_buffer::ALIGNMENT as u64))
    }

    /// Fails unless there is space for the registers to grow by `size` bytes.
    pub fn charge_register_growth(&self, size: u64) -> DiskResult<()> {
        let mut state = self.0.lock();
        state.charge_reserve(size).or_else(|error| {
            if state.final_growth_bytes + size > FINAL_GROWTH_BYTES.get() {
                return Err(error);
            }
            state.final_growth_bytes += size;
            Ok(())
        })
    }
}
