//! What a set offers to a new upload: its live disks, rate, active uploads and free space.

use std::time::Duration;

use barrow_types::{MemberIndex, WRITE_QUORUM};

use crate::messages::UploadCounts;

/// New keys leave this fraction of a set free while another set has space. A key that has an object
/// cannot move, so its next version needs that *headroom*.
pub const HEADROOM_FRACTION: f64 = 0.05;

/// Returns the free fraction with which a set takes the new keys of one that has `free_fraction`.
/// Without the factor, the last of evenly filling sets to reach its headroom would get all uploads.
pub fn compute_surplus_fraction(free_fraction: f64) -> f64 {
    HEADROOM_FRACTION.max(2.0 * free_fraction)
}

/// Sizes and rates count the bytes of objects, of which each disk stores an eighth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SetLoad {
    /// The members that have answered and are neither slow nor stalled.
    pub live_disk_count: usize,
    /// The live members and the slow ones, without the full disk of a set that has space.
    pub writable_disk_count: usize,
    pub uploads: UploadCounts,
    /// The member that orders simultaneous reservations. Gateways use the first live one, so they agree.
    pub counting_member: MemberIndex,
    /// `None` if the set has written parts for only a few seconds since its nodes started.
    pub bytes_per_second: Option<u64>,
    /// How many times slower than its fastest disk an idle set has turned out to be, if it is much slower.
    pub probed_slowdown: Option<u64>,
    /// Whether the set has written a part recently.
    pub is_rate_recent: bool,
    /// How long the median disk needs for the I/O that it has queued.
    pub backlog: Duration,
    pub free_bytes: u64,
    pub capacity_bytes: u64,
}

impl SetLoad {
    pub fn has_write_quorum(&self) -> bool {
        self.writable_disk_count >= WRITE_QUORUM
    }

    pub fn is_full(&self) -> bool {
        self.free_bytes == 0 && self.capacity_bytes > 0
    }

    pub fn get_free_fraction(&self) -> f64 {
        self.free_bytes as f64 / self.capacity_bytes.max(1) as f64
    }

    /// Returns the load after `count` more reservations.
    pub fn with_reservations(mut self, count: u32) -> Self {
        self.uploads.active_count += count;
        self.uploads.reserved_count += count;
        self
    }
}
