//! Keeps shards out of the space that registers and manifests need.

use parking_lot::{Mutex, MutexGuard};

use crate::{DiskError, DiskResult, Space};

const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// A small disk reserves this fraction of its capacity.
const RESERVE_DIVISOR: u64 = 16;

pub struct SpaceAccount(Mutex<State>);

struct State {
    /// The last measurement, less the shard bytes written since.
    space: Space,
    /// The size of the last write that was refused, until there is room for it. Smaller writes are
    /// refused meanwhile, so that a disk is either full or not.
    refused_size: u64,
    /// Bytes of the running writes, which a measurement may not include yet.
    writing_bytes: u64,
}

impl State {
    fn has_room(&self, size: u64) -> bool {
        let reserve = (self.space.total_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES);
        self.space.available_bytes > reserve + self.writing_bytes + size.max(self.refused_size)
    }
}

impl SpaceAccount {
    pub fn new(space: Space) -> Self {
        Self(Mutex::new(State { space, refused_size: 0, writing_bytes: 0 }))
    }

    /// Returns the space, and whether the disk is full.
    pub fn get_usage(&self) -> (Space, bool) {
        let state = self.0.lock();
        (state.space, !state.has_room(0))
    }

    pub fn set_space(&self, space: Space) {
        let mut state = self.0.lock();
        state.space = space;
        if state.has_room(0) {
            state.refused_size = 0;
        }
    }

    /// Calls `write`, which adds `size` bytes of shards, if there is room for them.
    pub fn charge_write(
        &self,
        size: u64,
        write: impl FnOnce() -> DiskResult<()>,
    ) -> DiskResult<()> {
        let mut state = self.0.lock();
        if !state.has_room(size) {
            state.refused_size = state.refused_size.max(size);
            return Err(DiskError::Full);
        }
        state.writing_bytes += size;
        let result = MutexGuard::unlocked(&mut state, write);
        state.writing_bytes -= size;
        state.space.available_bytes = state.space.available_bytes.saturating_sub(size);
        result
    }
}
