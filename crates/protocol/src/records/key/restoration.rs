//! Returns a version from the disks of a retired set to its key, without undoing a later change.
//!
//! A successor may not know a key, but must still remember that a client has replaced or deleted
//! it. Every record that a successor changes therefore gets a [`ChangeLog`], which follows the key
//! to its later owners. It orders changes by generation, so it depends on no clock.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use barrow_types::{
    ObjectData, ObjectKey, RetentionMode, SetGeneration, SetId, Timestamp, UploadId, VersionId,
};
use serde::{Deserialize, Serialize};

use super::{ArchiveView, KeyError, KeyRecord};
use crate::records::version::{Version, VersionLabel, VersioningState};

const DELETION_LOG_LENGTH: usize = 32;

/// What clients have done to a key since a successor first had it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ChangeLog {
    /// The highest generation of a set that has had the key. The next two are values of it.
    generation: SetGeneration,
    /// At the last addition of a version.
    written_in: SetGeneration,
    /// At the last request that replaced or deleted the null version, even an absent one.
    null_changed_in: SetGeneration,
    /// The highest sequences that requests have deleted, even absent ones.
    deleted_sequences: BTreeSet<u64>,
    /// The highest that has left `deleted_sequences`. All up to it count as deleted.
    deleted_through: Option<u64>,
}

impl ChangeLog {
    fn merge_log(&mut self, other: &Self) {
        self.generation = self.generation.max(other.generation);
        self.written_in = self.written_in.max(other.written_in);
        self.null_changed_in = self.null_changed_in.max(other.null_changed_in);
        self.deleted_through = self.deleted_through.max(other.deleted_through);
        other.deleted_sequences.iter().for_each(|&sequence| self.add_deletion(sequence));
    }

    fn add_deletion(&mut self, sequence: u64) {
        self.deleted_sequences.insert(sequence);
        if self.deleted_sequences.len() > DELETION_LOG_LENGTH {
            self.deleted_through = self.deleted_through.max(self.deleted_sequences.pop_first());
        }
    }

    fn is_deleted(&self, sequence: u64) -> bool {
        Some(sequence) <= self.deleted_through || self.deleted_sequences.contains(&sequence)
    }
}

/// A version as the disks of a retired set have it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RetiredVersion {
    pub key: ObjectKey,
    pub version: Version,
    /// `None` if the key had no history.
    versioning: Option<VersioningState>,
    /// A change in any higher generation is later than the version's record.
    generation: SetGeneration,
    /// The changes that this and later retired records know.
    changes: ChangeLog,
}

impl RetiredVersion {
    /// `record` has `version`. `later_records` are those of the key in later retired generations.
    pub fn new(version: Version, record: &KeyRecord, later_records: &[KeyRecord]) -> Self {
        let mut changes = record.changes.as_deref().cloned().unwrap_or_default();
        let generation = changes.generation;
        later_records.iter().flat_map(|it| &it.changes).for_each(|log| changes.merge_log(log));
        let versioning = record.history.as_ref().map(|history| history.state);
        Self { key: record.key.clone(), version, versioning, generation, changes }
    }

    /// Returns whether no request could have deleted the version, had its key known it.
    fn has_compliance_retention(&self, now: Timestamp) -> bool {
        let retention = self.version.object.as_ref().and_then(|it| it.attributes.lock.retention);
        retention.is_some_and(|it| it.mode == RetentionMode::Compliance && it.until > now)
    }
}

/// How a key relates to a [`RetiredVersion`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum VersionPresence {
    Present,
    /// The key lacks the version, and may get it back.
    Missing,
    /// A later write or deletion takes precedence.
    Superseded,
}

impl KeyRecord {
    /// Must precede every change of this record on a set with `generation`.
    pub fn observe_generation(&mut self, generation: SetGeneration) {
        if generation != SetGeneration::FIRST {
            self.merge_changes(Some(&ChangeLog { generation, ..ChangeLog::default() }));
        }
    }

    /// `view` must have the register of the version.
    pub fn check_presence(
        &self,
        retired: &RetiredVersion,
        now: Timestamp,
        view: &ArchiveView,
    ) -> Result<VersionPresence, KeyError> {
        let label = retired.version.label;
        if self.find_version(Some(label.get_unique_id()), view)?.is_some() {
            return Ok(VersionPresence::Present);
        }
        // A record that has not been through a reset since lacks only what has been deleted.
        let Some(mut changes) =
            self.changes.clone().filter(|it| it.generation > retired.generation)
        else {
            return Ok(VersionPresence::Superseded);
        };
        let is_written = changes.written_in > retired.generation;
        changes.merge_log(&retired.changes);
        let is_null_changed = changes.null_changed_in > retired.generation;
        let is_key_deleted = self.current.is_none() && !self.has_history();
        let is_deleted = changes.is_deleted(label.sequence)
            || (is_null_changed && (label.is_null || is_key_deleted));
        let has_other_null = self.find_null_label().filter(|_| label.is_null).is_some_and(|null| {
            // Outdated survivors may have restored the version that this one replaced.
            let is_locked =
                self.object.as_ref().is_some_and(|it| it.attributes.lock != Default::default());
            is_null_changed
                || self.current != Some(null)
                || is_locked
                || !self.is_newer(label, null)
        });
        let is_superseded = (is_deleted && !retired.has_compliance_retention(now))
            || has_other_null
            || self.find_held_id(label.upload).is_some()
            || (is_written && self.current.is_some_and(|current| self.is_newer(label, current)));
        Ok(if is_superseded { VersionPresence::Superseded } else { VersionPresence::Missing })
    }

    /// Adds the version if it is missing, and returns its presence before that. Its object has no
    /// holders on `set`, this record's set, and so counts as lost until its files are copied.
    pub fn restore_version(
        &mut self,
        retired: &RetiredVersion,
        set: SetId,
        now: Timestamp,
        view: &ArchiveView,
    ) -> Result<VersionPresence, KeyError> {
        let presence = self.check_presence(retired, now, view)?;
        if presence != VersionPresence::Missing {
            return Ok(presence);
        }
        let mut version = retired.version.clone();
        if let Some(object) = &mut version.object
            && let ObjectData::Sharded { manifest, .. } = object.data
        {
            object.data = ObjectData::Sharded { set, manifest, holders: Box::default() };
        }
        let label = version.label;
        self.key.clone_from(&retired.key);
        self.merge_changes(Some(&retired.changes));
        self.restoration_count += 1;
        self.reserve_upload_number(label.upload);

        let is_newest = self.current.is_none_or(|current| self.is_newer(label, current));
        let previous = if is_newest { self.take_current() } else { Some(version.clone()) };
        let replaces_null =
            is_newest && label.is_null && previous.as_ref().is_some_and(|it| it.label.is_null);
        if is_newest {
            (self.current, self.object) = (Some(label), version.object);
        }
        if retired.versioning.is_some() || self.has_history() {
            let last_sequence = self.current.map_or(0, |current| current.sequence);
            let history = self.history.get_or_insert_default();
            history.state = history.state.max(retired.versioning.unwrap_or_default());
            history.last_sequence = history.last_sequence.max(last_sequence);
            history.advance_counters(now);
            match previous {
                Some(previous) if replaces_null => history.add_update(previous.label, None),
                Some(previous) => {
                    let replaced = previous.replaced.unwrap_or(now);
                    history.add_noncurrent(previous, replaced);
                }
                None => {}
            }
            history.is_current_restored &= !is_newest;
        }
        Ok(presence)
    }

    /// Returns whether a client has added a version since the last reset that concerned this key.
    pub(super) fn is_written_since_reset(&self) -> bool {
        self.changes.as_ref().is_none_or(|changes| changes.written_in == changes.generation)
    }

    pub(super) fn merge_changes(&mut self, other: Option<&ChangeLog>) {
        if let Some(other) = other {
            self.changes.get_or_insert_default().merge_log(other);
        }
    }

    pub(super) fn log_write(&mut self, is_null: bool) {
        if let Some(changes) = &mut self.changes {
            changes.written_in = changes.generation;
        }
        if is_null {
            self.log_deletion(VersionId::Null);
        }
    }

    pub(super) fn log_deletion(&mut self, id: VersionId) {
        match (&mut self.changes, id) {
            (Some(changes), VersionId::Null) => changes.null_changed_in = changes.generation,
            (Some(changes), VersionId::Unique { sequence, .. }) => changes.add_deletion(sequence),
            (None, _) => {}
        }
    }

    /// Keeps the deletion rule from taking `id` for an upload that is yet to be created. The number
    /// of another set is not adopted, because later uploads would name that set.
    fn reserve_upload_number(&mut self, id: UploadId) {
        if self.issues_numbers_like(id) && id.number > self.last_upload_number {
            (self.last_upload_number, self.last_forgotten_number) = (id.number, id.number);
        }
    }

    /// Returns whether this record may yet create the upload `id`.
    pub(super) fn may_issue_upload(&self, id: UploadId) -> bool {
        let has_foreign_uploads = self.restoration_count > 0 && !self.issues_numbers_like(id);
        id.number > self.last_upload_number && !has_foreign_uploads
    }

    fn issues_numbers_like(&self, id: UploadId) -> bool {
        UploadId { number: self.last_upload_number, ..id }.get_set() == id.get_set()
    }

    pub(super) fn find_null_label(&self) -> Option<VersionLabel> {
        self.current.filter(|it| it.is_null).or_else(|| self.history.as_ref()?.null_label)
    }

    /// Without a history, sequences follow the clock, and only the dates never fall.
    fn is_newer(&self, label: VersionLabel, other: VersionLabel) -> bool {
        if label.is_null && other.is_null && !self.has_history() {
            return (label.modified, label.upload) > (other.modified, other.upload);
        }
        label.sequence >= other.sequence
    }
}
