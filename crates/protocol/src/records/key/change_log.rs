//! What clients have done to a key since the reset of a set.
//!
//! A successor may not know a key, but must still remember that a client has replaced or deleted
//! it. Every record that a successor changes therefore gets a [`ChangeLog`], which follows the key
//! to its later owners and through later resets. It orders changes by generation, not by any clock.

use barrow_types::{ObjectKey, SetGeneration, Timestamp, VersionId};
use serde::{Deserialize, Serialize};

use super::KeyRecord;
use crate::records::version::VersionLabel;

pub(super) const MAX_DELETED_RANGES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ChangeLog {
    /// The highest generation of a set that has had the key. The other generations are values of it.
    pub generation: SetGeneration,
    /// At the last addition of a version.
    pub written_in: SetGeneration,
    /// The first sequence that was added in `written_in`.
    first_written_sequence: u64,
    /// At the last request that replaced or deleted the null version, even an absent one.
    pub null_changed_in: SetGeneration,
    /// At the last deletion that would have added a delete marker, had the bucket had versioning.
    pub emptied_in: SetGeneration,
    /// At the last change of any version's retention or legal hold.
    pub lock_changed_in: SetGeneration,
    /// The versions of earlier generations that requests have deleted, even absent ones. Sorted.
    deleted_ranges: Vec<DeletedRange>,
    /// A delete marker that a rule has removed because the key seemed to have no other version.
    pub expired_marker: Option<VersionLabel>,
}

/// One deleted sequence or, once the log is full, all between two deleted ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct DeletedRange {
    deleted_in: SetGeneration,
    first: u64,
    last: u64,
}

impl ChangeLog {
    pub fn merge_log(&mut self, other: &Self) {
        self.generation = self.generation.max(other.generation);
        self.add_write(other.written_in, other.first_written_sequence);
        self.null_changed_in = self.null_changed_in.max(other.null_changed_in);
        self.emptied_in = self.emptied_in.max(other.emptied_in);
        self.lock_changed_in = self.lock_changed_in.max(other.lock_changed_in);
        other.deleted_ranges.iter().for_each(|&range| self.add_deletion(range));
        let markers = self.expired_marker.into_iter().chain(other.expired_marker);
        self.expired_marker = markers.max_by_key(|marker| marker.sequence);
    }

    pub fn is_deleted_after(&self, generation: SetGeneration, sequence: u64) -> bool {
        let mut ranges = self.deleted_ranges.iter().filter(|it| it.deleted_in > generation);
        ranges.any(|it| (it.first..=it.last).contains(&sequence))
    }

    /// Returns whether a client has added the version with `sequence` in `written_in`.
    pub fn is_written(&self, sequence: u64) -> bool {
        sequence >= self.first_written_sequence
    }

    fn add_write(&mut self, generation: SetGeneration, sequence: u64) {
        if (generation, self.first_written_sequence) > (self.written_in, sequence) {
            (self.written_in, self.first_written_sequence) = (generation, sequence);
        }
    }

    fn add_deletion(&mut self, new: DeletedRange) {
        let ranges = &mut self.deleted_ranges;
        let includes_new = |it: &DeletedRange| {
            it.deleted_in == new.deleted_in && it.first <= new.first && new.last <= it.last
        };
        if ranges.iter().any(includes_new) {
            return;
        }
        ranges.insert(ranges.partition_point(|it| *it < new), new);
        if ranges.len() > MAX_DELETED_RANGES {
            let measure_gap = |&index: &usize| {
                let (lower, upper) = (ranges[index - 1], ranges[index]);
                (lower.deleted_in != upper.deleted_in, upper.first.saturating_sub(lower.last))
            };
            let index = (1..ranges.len()).min_by_key(measure_gap).expect("the log is full");
            let (lower, upper) = (ranges.remove(index - 1), &mut ranges[index - 1]);
            (upper.first, upper.last) = (upper.first.min(lower.first), upper.last.max(lower.last));
        }
    }
}

impl KeyRecord {
    /// Must precede every change of this record on a set with `generation`.
    pub fn observe_generation(&mut self, generation: SetGeneration) {
        if generation != SetGeneration::FIRST {
            self.merge_changes(Some(&ChangeLog { generation, ..ChangeLog::default() }));
        }
    }

    /// Returns whether the next reset must preserve the log, even if the key has no version.
    pub fn has_logged_deletion(&self) -> bool {
        self.changes.as_ref().is_some_and(|it| {
            it.null_changed_in != SetGeneration::FIRST
                || !it.deleted_ranges.is_empty()
                || it.expired_marker.is_some()
        })
    }

    /// Must follow every deletion. The index needs `key`, which a record without uploads lacks.
    pub fn name_logged_key(&mut self, key: &ObjectKey) {
        if self.has_logged_deletion() {
            self.key.clone_from(key);
        }
    }

    /// Adopts the log of `retired`, which is this key's record on any retired set.
    pub fn restore_change_log(&mut self, retired: &Self) {
        self.merge_changes(retired.changes.as_deref());
        self.name_logged_key(&retired.key);
    }

    pub(super) fn merge_changes(&mut self, other: Option<&ChangeLog>) {
        if let Some(other) = other {
            self.changes.get_or_insert_default().merge_log(other);
        }
    }

    /// Returns the lowest sequence of a version that is added at `now`. It is above those of unknown
    /// retired versions, even if their clocks were ahead.
    pub(super) fn compute_min_sequence(&self, now: Timestamp) -> u64 {
        self.changes.as_ref().map_or(0, |it| it.generation.get_sequence_offset()) + now.0
    }

    /// Returns whether a client has added `label` since the last reset that concerned this key.
    pub(super) fn is_written_since_reset(&self, label: VersionLabel) -> bool {
        let changes = self.changes.as_ref();
        changes.is_none_or(|it| it.written_in == it.generation && it.is_written(label.sequence))
    }

    pub(super) fn log_write(&mut self, label: VersionLabel) {
        if let Some(changes) = &mut self.changes {
            changes.add_write(changes.generation, label.sequence);
        }
        if label.is_null {
            self.log_deletion(VersionId::Null);
        }
    }

    pub(super) fn log_deletion(&mut self, id: VersionId) {
        let Some(changes) = &mut self.changes else { return };
        let deleted_in = changes.generation;
        match id {
            VersionId::Null => changes.null_changed_in = deleted_in,
            VersionId::Unique { sequence, .. } => {
                changes.add_deletion(DeletedRange { deleted_in, first: sequence, last: sequence });
            }
        }
    }

    pub(super) fn log_unversioned_deletion(&mut self) {
        if let Some(changes) = &mut self.changes {
            changes.emptied_in = changes.generation;
        }
    }

    pub(super) fn log_lock_change(&mut self) {
        if let Some(changes) = &mut self.changes {
            changes.lock_changed_in = changes.generation;
        }
    }

    pub(super) fn log_expired_marker(&mut self, marker: VersionLabel) {
        if let Some(changes) = &mut self.changes {
            changes.expired_marker = Some(marker);
        }
    }
}
