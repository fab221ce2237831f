//! Divides the end of a disk's space, so that nothing can use up what deleting needs.
//!
//! | Free part of the reserve | What is refused below it |
//! |---|---|
//! | All | New shards; gateways also refuse new uploads, buckets and tags |
//! | 3/4 | Gateways refuse inline objects of running requests, and registers of absent keys and of versions |
//! | 9/16 | The shards that a Complete rebuilds |
//! | 1/2 | The reset of the disk's set |
//! | 1/3 | The replacements of discarded shards |
//! | 5/16 | Gateways refuse the forwards of new keys to other sets, and the delete markers and logged answers of small objects |
//! | 1/4 | Manifests, and the growth of this disk's registers |

use barrow_types::Limit;

use crate::{DiskReport, Space};

const MIN_RESERVE_BYTES: u64 = 2 << 20;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// A small disk reserves this fraction of its capacity.
const RESERVE_DIVISOR: u64 = 16;
/// More than the shard of the largest PutObject, or the register changes of one second.
const AMPLE_BYTES: u64 = 1 << 30;
/// What a delete marker is assumed to add to the registers and their index.
const DELETE_MARKER_BYTES: Limit<u64> = Limit::new(1024, 0);
/// Bounds the records that a rule reads to count its outstanding delete markers.
const MAX_MARKER_LIMIT: Limit<u64> = Limit::new(65_536, 2);

pub fn get_reserve(space: Space) -> u64 {
    let reserve = (space.total_bytes / RESERVE_DIVISOR).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
    reserve.min(space.total_bytes / 4)
}

/// Returns the free bytes that the rebuilds of a Complete must leave.
pub fn get_completion_reserve(space: Space) -> u64 {
    get_reserve(space) / 16 * 9
}

impl DiskReport {
    /// Whether the disk is so far from full that the answer may be reused for a second.
    pub fn has_ample_space(&self) -> bool {
        self.has_free_space(AMPLE_BYTES)
    }

    /// Whether the disk would accept a shard of `size` bytes.
    pub fn has_free_space(&self, size: u64) -> bool {
        !self.is_full && self.space.available_bytes > get_reserve(self.space) + size
    }

    /// Whether a Complete can rebuild shards of `size` bytes in total.
    pub fn has_space_for_completion(&self, size: u64) -> bool {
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

    /// Whether a delete marker above an object with `shard_size` bytes on this disk leaves space for
    /// deletions. The markers of a whole disk of large objects fit into an eighth of the reserve.
    pub fn has_space_for_marker(&self, shard_size: u64) -> bool {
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
