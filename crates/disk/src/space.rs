//! Divides the end of a disk's space, so that nothing can use up what deleting needs.
//!
//! | Free part of the reserve | What is refused below it |
//! |---|---|
//! | All | New shards; gateways also refuse new uploads, buckets and tags |
//! | 3/4 | Gateways refuse inline objects of running requests, and registers of absent keys and of versions |
//! | 9/16 | The shards that a Complete rebuilds |
//! | 1/3 | The replacements of discarded shards |
//! | 5/16 | Gateways refuse the forwards of new keys to other sets, and the delete markers and logged answers of small objects |
//! | 1/4 | Manifests, and the growth of this disk's registers |

use barrow_types::Limit;
use parking_lot::{Mutex, MutexGuard};

use crate::{DiskError, DiskReport, DiskResult, Space};

const MIN_RESERVE_BYTES: u64 = 2 << 20;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// A small disk reserves this fraction of its capacity.
const RESERVE_DIVISOR: u64 = 16;
/// More than the shard of the largest PutObject, or the register changes of one second.
const AMPLE_BYTES: u64 = 1 << 30;
/// What the registers may still grow by in the last quarter of the reserve. It fits into their
/// preallocated blocks, so disks that another program has filled still catch up and settle reads.
const FINAL_GROWTH_BYTES: Limit<u64> = Limit::new(256 << 10, 512);
/// What a delete marker is assumed to add to the registers and their index.
const DELETE_MARKER_BYTES: Limit<u64> = Limit::new(1024, 0);
/// Bounds the records that a rule reads to count its outstanding delete markers.
const MAX_MARKER_LIMIT: Limit<u64> = Limit::new(65_536, 2);

pub(crate) fn get_reserve(space: Space) -> u64 {
    let reserve = (space.total_bytes / RESERVE_DIVISOR).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
    reserve.min(space.total_bytes / 4)
}

/// Returns the free bytes that the rebuilds of a Complete must leave.
fn get_completion_reserve(space: Space) -> u64 {
    get_reserve(space) / 16 * 9
}

impl DiskReport {
    /// Whether the disk is so far from full that the answer may be reused for a second.
    pub fn has_ample_space(&self) -> bool {
        self.has_room(AMPLE_BYTES)
    }

    /// Whether the disk would accept a shard of `size` bytes.
    pub fn has_room(&self, size: u64) -> bool {
        !self.is_full && self.space.available_bytes > get_reserve(self.space) + size
    }

    /// Whether a Complete can rebuild shards of `size` bytes in total.
    pub fn has_room_for_completion(&self, size: u64) -> bool {
        size == 0 || self.space.available_bytes > get_completion_reserve(self.space) + size
    }

    /// Returns the space for shards, which excludes the reserve.
    pub fn get_usable_space(&self) -> Space {
        let (Space { total_bytes, available_bytes }, reserve) =
            (self.space, get_reserve(self.space));
        let available_bytes =
            if self.is_full { 0 } else { available_bytes.saturating_sub(reserve) };
        Space { total_bytes: total_bytes - reserve, available_bytes }
    }

    /// Whether what is left of the reserve is needed to complete, abort and delete.
    pub fn is_reserve_low(&self) -> bool {
        self.space.available_bytes < get_reserve(self.space) / 4 * 3
    }

    pub fn is_reserve_half_used(&self) -> bool {
        self.space.available_bytes < get_reserve(self.space) / 2
    }

    /// Whether the disk is about to refuse manifests.
    pub fn is_reserve_critical(&self) -> bool {
        self.space.available_bytes < get_reserve(self.space) / 16 * 5
    }

    /// Whether a delete marker above an object with `shard_size` bytes on this disk leaves room for
    /// deletions. The markers of a whole disk of large objects fit into an eighth of the reserve.
    pub fn has_room_for_marker(&self, shard_size: u64) -> bool {
        let object_count = self.space.total_bytes / shard_size.max(1);
        !self.is_reserve_critical()
            || object_count.saturating_mul(DELETE_MARKER_BYTES.get()) <= get_reserve(self.space) / 8
    }

    /// Returns how many delete markers fit into a quarter of the free space above 1/16 of the
    /// reserve. It is at least 1, so that a rule always makes progress.
    pub fn get_marker_limit(&self) -> u64 {
        let spare_bytes = self.space.available_bytes.saturating_sub(get_reserve(self.space) / 16);
        (spare_bytes / 4 / DELETE_MARKER_BYTES.get().max(1)).clamp(1, MAX_MARKER_LIMIT.get())
    }
}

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
    /// The size of the last write that was refused, until there is room for it. Smaller writes are
    /// refused meanwhile, so that a disk is either full or not.
    refused_size: u64,
    /// Bytes of the running writes, which a measurement may not include yet.
    writing_bytes: u64,
    /// The part of [`FINAL_GROWTH_BYTES`] that has been used.
    final_growth_bytes: u64,
}

impl State {
    fn has_room(&self, size: u64, purpose: ShardPurpose) -> bool {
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
        (state.space, !state.has_room(0, ShardPurpose::NewData))
    }

    pub fn has_room_for_shards(&self, purpose: ShardPurpose) -> bool {
        self.0.lock().has_room(0, purpose)
    }

    pub fn set_space(&self, space: Space) {
        let mut state = self.0.lock();
        state.space = space;
        if state.has_room(0, ShardPurpose::NewData) {
            (state.refused_size, state.final_growth_bytes) = (0, 0);
        }
    }

    /// Calls `write`, which adds `size` bytes of shards, if there is room for them.
    pub fn charge_write(
        &self,
        size: u64,
        purpose: ShardPurpose,
        write: impl FnOnce() -> DiskResult<()>,
    ) -> DiskResult<()> {
        let mut state = self.0.lock();
        if !state.has_room(size, purpose) {
            state.refused_size = state.refused_size.max(size);
            return Err(DiskError::Full);
        }
        state.writing_bytes += size;
        let result = MutexGuard::unlocked(&mut state, write);
        state.writing_bytes -= size;
        state.space.available_bytes = state.space.available_bytes.saturating_sub(size);
        result
    }

    pub fn has_room_for_metadata(&self) -> bool {
        self.0.lock().charge_reserve(0).is_ok()
    }

    /// Fails unless there is room for a manifest or another record file of `size` bytes.
    pub fn charge_record_file(&self, size: u64) -> DiskResult<()> {
        self.0.lock().charge_reserve(size.next_multiple_of(barrow_buffer::ALIGNMENT as u64))
    }

    /// Fails unless there is room for the registers to grow by `size` bytes.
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
