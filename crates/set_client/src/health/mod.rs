//! Tells slow and failing disks from healthy ones. It is advice: safety never depends on it.
//!
//! A gateway of a large cluster sees each set too rarely to measure its disks. So each replica
//! compares its disk with its 11 peers, and the result travels in every
//! [`DiskReport`](barrow_disk::DiskReport). A gateway adds only what a disk cannot report: that it
//! answers late or not at all.

pub(crate) mod backlog;
pub(crate) mod latencies;

use barrow_types::{MemberSet, SET_SIZE, UploadId, WRITE_QUORUM};

/// This node's current health of a set.
#[derive(Clone, Copy, Debug, Default)]
pub struct SetHealth {
    /// Members that work, but are far slower than their peers.
    pub slow: MemberSet,
    /// Members that are unreachable, stalled or failing.
    pub failed: MemberSet,
}

impl SetHealth {
    /// Returns the health in which every member outside `members` is healthy.
    pub(crate) fn restrict_to(self, members: MemberSet) -> Self {
        Self { slow: self.slow & members, failed: self.failed & members }
    }

    /// Returns the members of `candidates` that should get the shards of `upload`: the healthy
    /// ones, and as many slow ones as a quorum needs.
    ///
    /// Every gateway picks the same slow members for one upload, so that its parts keep common
    /// holders, and different ones for different uploads, so that all slow disks contribute.
    pub(crate) fn select_write_members(self, candidates: MemberSet, upload: UploadId) -> MemberSet {
        let working = candidates - self.failed;
        if working.len() < WRITE_QUORUM {
            // Any of the failed members may be the first to return.
            return candidates;
        }
        let (healthy, slow) = (working - self.slow, working & self.slow);
        let first_index = upload.nonce.checked_rem(slow.len() as u64).unwrap_or(0) as usize;
        let needed_count = WRITE_QUORUM.saturating_sub(healthy.len());
        healthy | slow.iter().cycle().skip(first_index).take(needed_count).collect()
    }
}

/// Returns the upper median of the members' values.
pub fn compute_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut sorted = Vec::with_capacity(SET_SIZE);
    sorted.extend(values);
    sorted.sort_unstable();
    sorted.get(sorted.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_members(slow: &[usize], failed: &[usize], nonce: u64) -> MemberSet {
        let [slow, failed] = [slow, failed].map(|members| members.iter().copied().collect());
        SetHealth { slow, failed }
            .select_write_members(MemberSet::ALL, UploadId { number: 1, nonce })
    }

    #[test]
    fn unhealthy_members_are_skipped_while_a_quorum_remains() {
        assert_eq!(select_members(&[0, 1], &[2], 0), (3..12).collect());
        assert_eq!(select_members(&[0], &[1, 2, 3, 4], 0), MemberSet::ALL);
    }

    #[test]
    fn uploads_spread_over_the_slow_members_that_a_quorum_needs() {
        for nonce in 0..8 {
            let expected = (4..12).chain([nonce as usize % 3]).collect();
            assert_eq!(select_members(&[0, 1, 2], &[3], nonce), expected);
        }
    }
}
