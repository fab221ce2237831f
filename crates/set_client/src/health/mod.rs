//! Tells slow and failing disks from healthy ones. It is advice: safety never depends on it.
//!
//! A gateway of a large cluster sees each set too rarely to measure its disks. So each disk measures
//! itself, and its [`WriteEstimate`] travels in every [`DiskReport`](barrow_disk_types::DiskReport). One
//! comparison of those, [`is_lagging`], is used at two time scales:
//!
//! - A write skips a disk that is *lagging* at that moment. A mistake costs only a hint.
//! - A disk that keeps lagging reports itself as *slow*. Reads and repair avoid it, and status shows it.
//!
//! A gateway adds only what a disk cannot report: that it answers late or not at all.

pub(crate) mod latencies;
pub(crate) mod selection;

use std::time::Duration;

use barrow_disk_types::WriteEstimate;
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, SET_SIZE};

/// A set slows down for a disk with this share of the median rate, and leaves a slower one behind.
pub const MIN_RATE_RATIO: f64 = 0.87;
/// A disk whose delay exceeds the median by less holds up no part, whatever its rate.
pub const MIN_LAG: Duration = Duration::from_millis(500);

/// This node's current health of a set.
#[derive(Clone, Copy, Debug, Default)]
pub struct SetHealth {
    /// Members that work, but are slower than their peers.
    pub slow: MemberSet,
    /// Members that are unreachable, stalled or failing.
    pub failed: MemberSet,
}

impl SetHealth {
    pub(crate) fn is_healthy(self, member: MemberIndex) -> bool {
        !(self.slow | self.failed).contains(member)
    }

    pub(crate) fn has_read_quorum(self) -> bool {
        (!self.failed).len() >= READ_QUORUM
    }

    /// Returns the health in which every member outside `members` is healthy.
    pub(crate) fn restrict_to(self, members: MemberSet) -> Self {
        Self { slow: self.slow & members, failed: self.failed & members }
    }
}

/// Returns the upper median of the members' values.
pub fn compute_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut sorted = Vec::with_capacity(SET_SIZE);
    sorted.extend(values);
    sorted.sort_unstable();
    sorted.get(sorted.len() / 2).copied()
}

/// Returns the median delay and the median rate of `estimates`.
pub fn compute_median_estimate(
    estimates: impl Iterator<Item = WriteEstimate> + Clone,
) -> Option<WriteEstimate> {
    Some(WriteEstimate {
        delay: compute_median(estimates.clone().map(|estimate| estimate.delay))?,
        bytes_per_second: compute_median(estimates.map(|estimate| estimate.bytes_per_second))?,
    })
}

/// Returns the rate of `disk` as a share of that of `median`.
pub fn compute_rate_ratio(disk: WriteEstimate, median: WriteEstimate) -> f64 {
    disk.bytes_per_second as f64 / median.bytes_per_second.max(1) as f64
}

/// Returns whether `disk` is both slower than the `median` of its set, and behind it.
pub fn is_lagging(disk: WriteEstimate, median: WriteEstimate) -> bool {
    compute_rate_ratio(disk, median) < MIN_RATE_RATIO
        && disk.delay.saturating_sub(median.delay) >= MIN_LAG
}
