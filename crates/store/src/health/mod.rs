//! Tells slow and failing disks from healthy ones. It is advice: safety never depends on it.
//!
//! A gateway of a large cluster sees each set too rarely to measure its disks. So each disk's own
//! node runs a `monitor` that compares the disk with its 11 peers by the rules of `outlier`, and
//! the verdict travels in every [`DiskReport`](barrow_disk::DiskReport). A gateway's `observations`
//! add only what a disk cannot report: that it answers late or not at all.

mod backlog;
mod isolation;
mod lateness;
mod monitor;
mod observations;
mod outlier;

use barrow_types::{MemberSet, SET_SIZE, UploadId, WRITE_QUORUM};

use crate::local_disks::LocalDisk;
use crate::shard_calls::Ping;
use crate::{Store, StoreOptions};

/// This node's current opinion of a set.
#[derive(Clone, Copy, Debug, Default)]
pub struct SetHealth {
    /// Members that work, but are far slower than their peers.
    pub slow: MemberSet,
    /// Members that are unreachable, stalled or failing.
    pub failed: MemberSet,
}

impl SetHealth {
    /// Returns the opinion in which every member outside `members` is healthy.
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
            // There is no telling which of the failed members will return first.
            return candidates;
        }
        let (healthy, slow) = (working - self.slow, working & self.slow);
        let first_index = upload.nonce.checked_rem(slow.len() as u64).unwrap_or(0) as usize;
        let needed_count = WRITE_QUORUM.saturating_sub(healthy.len());
        healthy | slow.iter().cycle().skip(first_index).take(needed_count).collect()
    }
}

impl Store {
    /// Returns whether `disk` is healthy and every member before it in its set is not.
    pub(crate) async fn is_first_healthy_member(&self, disk: &LocalDisk) -> bool {
        for (member, &peer) in self.map.get_members(disk.set)[..=disk.member].iter().enumerate() {
            let is_reachable = self.call_disk(peer, &Ping).await.is_ok();
            let health = self.get_set_health(disk.set);
            if is_reachable && !(health.slow | health.failed).contains(member) {
                return member == disk.member;
            }
        }
        false
    }
}

/// Returns the upper median of the members' values.
fn compute_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut sorted = Vec::with_capacity(SET_SIZE);
    sorted.extend(values);
    sorted.sort_unstable();
    sorted.get(sorted.len() / 2).copied()
}

pub(crate) struct State {
    observations: observations::Observations,
    /// By local disk index.
    activity: Vec<monitor::Activity>,
}

impl State {
    pub(crate) fn new(options: &StoreOptions) -> Self {
        Self {
            observations: observations::Observations::new(options.map.list_sets().len()),
            activity: options.volumes.iter().map(|_| monitor::Activity::default()).collect(),
        }
    }
}

pub(crate) fn start_tasks(store: &Store) {
    for disk in store.map.list_disks(store.node) {
        store.environment.spawn_task(monitor::monitor_disk(store.clone(), disk.index));
    }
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
