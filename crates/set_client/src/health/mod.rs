//! Tells slow and failing disks from healthy ones. It is advice: safety never depends on it.
//!
//! A gateway of a large cluster sees each set too rarely to measure its disks. So each replica
//! compares its disk with its 11 peers, and the result travels in every
//! [`DiskReport`](barrow_disk::DiskReport). A gateway adds only what a disk cannot report: that it
//! answers late or not at all.

pub(crate) mod latencies;
pub(crate) mod selection;

use barrow_types::{MemberIndex, MemberSet, SET_SIZE};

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
