//! What clients have done to a key since the reset of a set.
//!
//! A successor may not know a key, but must still remember that a client has replaced or deleted
//! it. Every record that a successor changes therefore gets a [`ChangeLog`], which follows the key
//! to its later owners and through later resets. It orders changes by generation, not by any clock.

use std::collections::BTreeSet;

use barrow_types::{ObjectKey, SetGeneration, Timestamp, UploadId, VersionId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{ChangePage, KeyRecord};
use crate::records::version::VersionLabel;

/// What has happened to one version of an earlier generation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum VersionChange {
    /// A client has named it, or a salvage has found it replaced.
    Deletion = 0,
    /// A rule has deleted it as the current version.
    Expiry = 1,
    NoncurrentExpiry = 2,
    /// A rule has added a delete marker above it.
    ExpiryMarker = 3,
    Tagging = 4,
    /// A client has named a version that the key lacked. The entry has the fingerprint of its id.
    AbsentDeletion = 5,
}

/// The log has no lower sequence but 0, so the values in between can stand for a [`VersionChange`].
const MIN_SEQUENCE: u64 = 16;
const SURROGATE_BASE: u64 = 1 << 39;

/// Returns what the log has in place of a sequence that may not be unique. All objects of release
/// 0.1.0 have 0, and null versions of the same millisecond share one. As a time, it is before 2005.
fn compute_surrogate_sequence(upload: UploadId) -> u64 {
    SURROGATE_BASE + (upload.nonce ^ upload.number.rotate_left(20)) % SURROGATE_BASE
}

/// Unlike a sequence, the result depends on all of `id`, so a wrong id matches no version.
fn compute_id_fingerprint(id: VersionId) -> u64 {
    let digest = Sha256::digest(id.to_string());
    SURROGATE_BASE + u64::from_le_bytes(std::array::from_fn(|index| digest[index])) % SURROGATE_BASE
}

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
    /// The changes of single versions of earlier generations, even of absent ones. Sorted.
    deleted_ranges: Vec<DeletedRange>,
    /// A delete marker that a rule has removed because the key seemed to have no other version.
    pub expired_marker: Option<VersionLabel>,
}

/// An entry in the format of cluster version 3, which ignores those with `last < first`.
///
/// | Fields | Meaning |
/// |---|---|
/// | `last` is a sequence | The versions `first` and `last` were deleted. Version 3 merged entries, and forgot those in between |
/// | `last` is a [`VersionChange`] | That has happened to the version `first` |
/// | `deleted_in` is [`SetGeneration::FIRST`] | The log has `first` pages |
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct DeletedRange {
    deleted_in: SetGeneration,
    first: u64,
    last: u64,
}

impl DeletedRange {
    fn new(deleted_in: SetGeneration, sequence: u64, change: VersionChange) -> Self {
        let last = if change == VersionChange::Deletion { sequence } else { change as u64 };
        Self { deleted_in, first: sequence, last }
    }

    pub fn has_sequence(&self, sequence: u64) -> bool {
        self.first == sequence || (self.last == sequence && sequence >= MIN_SEQUENCE)
    }

    pub fn has_version(&self, label: VersionLabel) -> bool {
        self.has_sequence(label.sequence)
            || self.has_sequence(compute_surrogate_sequence(label.upload))
    }

    fn is_change(&self, change: VersionChange) -> bool {
        change as u64 == if self.last < MIN_SEQUENCE { self.last } else { 0 }
    }

    fn is_page_count(&self) -> bool {
        self.deleted_in == SetGeneration::FIRST
    }
}

impl ChangeLog {
    pub fn merge_log(&mut self, other: &Self) {
        self.generation = self.generation.max(other.generation);
        self.add_write(other.written_in, other.first_written_sequence);
        self.null_changed_in = self.null_changed_in.max(other.null_changed_in);
        self.emptied_in = self.emptied_in.max(other.emptied_in);
        self.lock_changed_in = self.lock_changed_in.max(other.lock_changed_in);
        other.list_entries().for_each(|entry| self.add_entry(entry));
        self.raise_page_count(other.get_page_count());
        let markers = self.expired_marker.into_iter().chain(other.expired_marker);
        self.expired_marker = markers.max_by_key(|marker| marker.sequence);
    }

    /// Returns whether the version `label` has had `change` in a generation above `after`.
    pub fn has_change(
        &self,
        after: SetGeneration,
        label: VersionLabel,
        change: VersionChange,
    ) -> bool {
        self.list_entries()
            .any(|it| it.deleted_in > after && it.has_version(label) && it.is_change(change))
    }

    pub fn list_entries(&self) -> impl Iterator<Item = DeletedRange> + Clone {
        self.deleted_ranges.iter().copied().filter(|entry| !entry.is_page_count())
    }

    pub fn remove_entries(&mut self, entries: &BTreeSet<DeletedRange>) {
        self.deleted_ranges.retain(|entry| !entries.contains(entry));
    }

    pub fn get_page_count(&self) -> u64 {
        self.deleted_ranges.first().filter(|it| it.is_page_count()).map_or(0, |it| it.first)
    }

    pub fn raise_page_count(&mut self, count: u64) {
        if count > self.get_page_count() {
            self.deleted_ranges.retain(|entry| !entry.is_page_count());
            self.add_entry(DeletedRange {
                deleted_in: SetGeneration::FIRST,
                first: count,
                last: 0,
            });
        }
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

    pub fn add_entry(&mut self, entry: DeletedRange) {
        if let Err(index) = self.deleted_ranges.binary_search(&entry) {
            self.deleted_ranges.insert(index, entry);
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
    pub fn is_written_since_reset(&self, label: VersionLabel) -> bool {
        let changes = self.changes.as_ref();
        changes.is_none_or(|it| it.written_in == it.generation && it.is_written(label.sequence))
    }

    /// Returns whether this record has logged a removal of the restored version `label` that
    /// `earlier`, a value of the same register, has not. `pages` are those that the log has gained since.
    pub fn has_later_removal(
        &self,
        earlier: &Self,
        pages: &[ChangePage],
        label: VersionLabel,
    ) -> bool {
        let Some(log) = &self.changes else { return false };
        let earlier = earlier.changes.clone().unwrap_or_default();
        let is_later_removal = |entry: DeletedRange| {
            use VersionChange::{Deletion, Expiry, NoncurrentExpiry};
            entry.has_version(label)
                && [Deletion, Expiry, NoncurrentExpiry].into_iter().any(|it| entry.is_change(it))
                && !earlier.deleted_ranges.contains(&entry)
        };
        let archived = pages.iter().flat_map(|page| &page.entries).copied();
        (label.is_null && log.null_changed_in > earlier.null_changed_in)
            || log.list_entries().chain(archived).any(is_later_removal)
    }

    /// Must follow a client's successful deletion of the unique `id`, if the key lacked that version.
    pub fn log_absent_deletion(&mut self, id: VersionId) {
        self.log_version_change(compute_id_fingerprint(id), VersionChange::AbsentDeletion);
    }

    /// Returns false if [`Self::find_absent_deletion`] finds no id.
    pub fn may_have_absent_deletion(&self) -> bool {
        self.changes.as_ref().is_some_and(|log| {
            log.get_page_count() > 0
                || log.list_entries().any(|it| it.is_change(VersionChange::AbsentDeletion))
        })
    }

    /// Returns the first generation in which a client has deleted `id` while the key lacked it.
    /// `pages` starts with the pages of this record's log.
    pub fn find_absent_deletion(
        &self,
        pages: &[ChangePage],
        id: VersionId,
    ) -> Option<SetGeneration> {
        let (log, fingerprint) = (self.changes.as_ref()?, compute_id_fingerprint(id));
        let pages = pages.iter().take(log.get_page_count() as usize);
        let entries = log.list_entries().chain(pages.flat_map(|page| &page.entries).copied());
        entries
            .filter(|it| it.first == fingerprint && it.is_change(VersionChange::AbsentDeletion))
            .map(|it| it.deleted_in)
            .min()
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
        match (id, &mut self.changes) {
            (VersionId::Unique { sequence: ..MIN_SEQUENCE, upload }, _) => {
                self.log_version_change(
                    compute_surrogate_sequence(upload),
                    VersionChange::Deletion,
                );
            }
            (VersionId::Unique { sequence, .. }, _) => {
                self.log_version_change(sequence, VersionChange::Deletion);
            }
            (VersionId::Null, Some(changes)) => changes.null_changed_in = changes.generation,
            (VersionId::Null, None) => {}
        }
    }

    /// Logs `change` unless a client has added `label` since the last reset.
    pub(super) fn log_restored_change(&mut self, label: VersionLabel, change: VersionChange) {
        if !self.is_written_since_reset(label) {
            let is_unique = !label.is_null && label.sequence >= MIN_SEQUENCE;
            let sequence =
                if is_unique { label.sequence } else { compute_surrogate_sequence(label.upload) };
            self.log_version_change(sequence, change);
        }
    }

    fn log_version_change(&mut self, sequence: u64, change: VersionChange) {
        if let Some(changes) = &mut self.changes {
            changes.add_entry(DeletedRange::new(changes.generation, sequence, change));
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
