//! Keeps shards out of the space that registers and manifests need.

use parking_lot::Mutex;

use crate::{DiskError, DiskResult, Space};

const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// A small disk reserves this fraction of its capacity.
const RESERVE_DIVISOR: u64 = 16;

/// The last measured space, less the shard bytes written since.
pub struct SpaceAccount(Mutex<Space>);

impl Space {
    pub(crate) fn is_full(self) -> bool {
        self.available_bytes <= self.get_reserve()
    }

    fn get_reserve(self) -> u64 {
        (self.total_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES)
    }
}

impl SpaceAccount {
    pub fn new(space: Space) -> Self {
        Self(Mutex::new(space))
    }

    pub fn get_space(&self) -> Space {
        *self.0.lock()
    }

    pub fn set_space(&self, space: Space) {
        *self.0.lock() = space;
    }

    /// Accounts for `size` bytes of shards. The last write may use half of the reserve, so that a
    /// disk that refuses writes also reports itself as full.
    pub fn allocate_bytes(&self, size: u64) -> DiskResult<()> {
        let mut space = self.0.lock();
        if space.is_full() || space.available_bytes < size + space.get_reserve() / 2 {
            return Err(DiskError::Full);
        }
        space.available_bytes -= size;
        Ok(())
    }
}
