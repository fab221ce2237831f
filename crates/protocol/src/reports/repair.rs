//! The backlog of repair, and the time that it needs.

use serde::{Deserialize, Serialize};

/// The progress of repair onto one disk, or onto all open disks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RepairStatus {
    /// Whether an inventory pass that may find more work is requested or running.
    pub is_auditing: bool,
    /// Whether that pass waits for repair, so that the other fields have only a part of the backlog.
    pub is_backlog_partial: bool,
    /// An object counts once for each disk that lacks it.
    pub pending_objects: u64,
    /// Shard bytes left to write. The status of the cluster adds the overdue ones of open uploads.
    pub pending_bytes: u64,
    /// Shard bytes that gateways offer as hints. The others must be rebuilt.
    pub hint_bytes: u64,
    /// Shard bytes of objects that were written since the disk was opened.
    pub repaired_bytes: u64,
    /// The rates while such work was running, or 0 if none was recently.
    pub rebuild_bytes_per_second: u64,
    pub hint_bytes_per_second: u64,
    /// The rate at which `pending_bytes` take `remaining_seconds`, summed over the disks.
    pub bytes_per_second: u64,
    /// Whether the repair cannot finish, because a disk lacks space or an object keeps failing.
    pub is_blocked: bool,
    /// `None` while nothing is being repaired, the repair is blocked, or the backlog is partial.
    pub remaining_seconds: Option<u64>,
}

impl RepairStatus {
    /// Derives `remaining_seconds` and `bytes_per_second` of one disk from its other fields.
    ///
    /// Hints and rebuilds have separate shares of the disk, so they run side by side. Hints are several
    /// times faster, and one rate for both would be too high for as long as any hints are left.
    pub fn with_estimate(self) -> Self {
        let hint_bytes = self.hint_bytes.min(self.pending_bytes);
        let predict_seconds = |bytes: u64, bytes_per_second: u64| {
            (bytes > 0 && bytes_per_second > 0).then(|| bytes.div_ceil(bytes_per_second))
        };
        let seconds = Option::max(
            predict_seconds(hint_bytes, self.hint_bytes_per_second),
            predict_seconds(self.pending_bytes - hint_bytes, self.rebuild_bytes_per_second),
        );
        Self {
            bytes_per_second: seconds.map_or(0, |seconds| self.pending_bytes / seconds),
            remaining_seconds: seconds.filter(|_| !self.is_blocked && !self.is_backlog_partial),
            ..self
        }
    }

    /// Disks are repaired in parallel, so the slowest one determines the time that remains.
    pub fn combine_disks(self, other: Self) -> Self {
        let is_blocked = self.is_blocked || other.is_blocked;
        let is_backlog_partial = self.is_backlog_partial || other.is_backlog_partial;
        let seconds = self.remaining_seconds.max(other.remaining_seconds);
        Self {
            is_auditing: self.is_auditing || other.is_auditing,
            is_backlog_partial,
            pending_objects: self.pending_objects + other.pending_objects,
            pending_bytes: self.pending_bytes + other.pending_bytes,
            hint_bytes: self.hint_bytes + other.hint_bytes,
            repaired_bytes: self.repaired_bytes + other.repaired_bytes,
            rebuild_bytes_per_second: self.rebuild_bytes_per_second
                + other.rebuild_bytes_per_second,
            hint_bytes_per_second: self.hint_bytes_per_second + other.hint_bytes_per_second,
            bytes_per_second: self.bytes_per_second + other.bytes_per_second,
            is_blocked,
            remaining_seconds: seconds.filter(|_| !is_blocked && !is_backlog_partial),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(pending_bytes: u64, hint_bytes: u64) -> RepairStatus {
        let (rebuild_bytes_per_second, hint_bytes_per_second) = (10, 50);
        RepairStatus {
            pending_bytes,
            hint_bytes,
            rebuild_bytes_per_second,
            hint_bytes_per_second,
            ..RepairStatus::default()
        }
    }

    #[test]
    fn remaining_time_is_that_of_the_hints_or_of_the_other_shards() {
        for (pending_bytes, hint_bytes, expected) in [
            (1000, 0, Some(100)),
            (1000, 200, Some(80)),
            (1000, 900, Some(18)),
            (1000, 5000, Some(20)),
            (0, 5000, None),
        ] {
            let status = create_status(pending_bytes, hint_bytes).with_estimate();
            assert_eq!(status.remaining_seconds, expected, "hint_bytes={hint_bytes}");
        }
    }

    #[test]
    fn one_disk_without_a_known_end_leaves_the_cluster_without_a_remaining_time() {
        let known = create_status(1000, 0).with_estimate();
        assert_eq!(known.combine_disks(RepairStatus::default()).remaining_seconds, Some(100));
        for status in [
            RepairStatus { is_blocked: true, ..known },
            RepairStatus { is_backlog_partial: true, ..known },
        ] {
            let combined = status.with_estimate().combine_disks(known);
            assert_eq!((combined.remaining_seconds, combined.bytes_per_second), (None, 20));
        }
    }
}
