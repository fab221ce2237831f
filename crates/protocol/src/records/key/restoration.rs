//! Returns a version from the disks of a retired set to its key, without undoing a later change.

#[cfg(test)]
mod tests;

use barrow_types::{
    ObjectData, ObjectKey, ObjectLock, RetentionMode, SetGeneration, SetId, Timestamp, UploadId,
};

use super::{ArchiveView, ChangeLog, History, KeyError, KeyRecord};
use crate::records::bucket::{BucketGeneration, BucketRecord};
use crate::records::version::{Version, VersionLabel, VersioningState};

/// A version as the disks of a retired set have it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RetiredVersion {
    pub key: ObjectKey,
    pub version: Version,
    /// That of the bucket on the same disks, if they have it.
    pub bucket_generation: Option<BucketGeneration>,
    /// `None` if the key had no history.
    versioning: Option<VersioningState>,
    /// A change in any higher generation is later than the version's record.
    generation: SetGeneration,
    /// The changes that this and later retired records know.
    changes: ChangeLog,
}

impl RetiredVersion {
    /// `record` has `version`. `later_records` are those of the key in later retired generations.
    pub fn new(mut version: Version, record: &KeyRecord, later_records: &[KeyRecord]) -> Self {
        // An empty object is whole without its files.
        if let Some(object) = version.object.as_mut().filter(|object| object.size == 0) {
            object.data = ObjectData::Inline(Default::default());
        }
        let mut changes = record.changes.as_deref().cloned().unwrap_or_default();
        let generation = changes.generation;
        later_records.iter().flat_map(|it| &it.changes).for_each(|log| changes.merge_log(log));
        let versioning = record.history.as_ref().map(|history| history.state);
        Self {
            key: record.key.clone(),
            version,
            bucket_generation: None,
            versioning,
            generation,
            changes,
        }
    }

    /// Returns whether a DeleteBucket that `bucket` knows takes precedence over the version.
    pub fn is_bucket_deleted(&self, bucket: &BucketRecord, now: Timestamp) -> bool {
        let generations = self.bucket_generation.zip(bucket.get_deleted_generations());
        generations.is_some_and(|(own, deleted)| match bucket.get_bucket() {
            None => own <= *deleted.end(),
            Some(_) => deleted.contains(&own) && !self.has_compliance_retention(now),
        })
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
    /// The key has the version from disks that had missed its retention or legal hold.
    LockMissing,
    /// The key lacks the version, and may get it back.
    Missing,
    /// A later write or deletion takes precedence.
    Superseded,
}

impl KeyRecord {
    /// `view` must have the register of the version.
    pub fn check_presence(
        &self,
        retired: &RetiredVersion,
        now: Timestamp,
        view: &ArchiveView,
    ) -> Result<VersionPresence, KeyError> {
        let label = retired.version.label;
        if let Some(version) = self.find_version(Some(label.get_unique_id()), view)? {
            let lock = self.find_missing_lock(&version, retired, now);
            return Ok(lock.map_or(VersionPresence::Present, |_| VersionPresence::LockMissing));
        }
        // A record that has not been through a reset since lacks only what has been deleted.
        let Some(mut changes) =
            self.changes.clone().filter(|it| it.generation > retired.generation)
        else {
            return Ok(VersionPresence::Superseded);
        };
        let later_write = self.current.filter(|current| {
            changes.written_in > retired.generation && changes.is_written(current.sequence)
        });
        changes.merge_log(&retired.changes);
        let is_null_changed = changes.null_changed_in > retired.generation;
        let is_deleted = changes.is_deleted_after(retired.generation, label.sequence)
            || (is_null_changed && label.is_null);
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
            || later_write.is_some_and(|current| self.is_newer(label, current));
        Ok(if is_superseded { VersionPresence::Superseded } else { VersionPresence::Missing })
    }

    /// Adds the version or its lock if that is missing, and returns its presence before. Its object has
    /// no holders on `set`, this record's set, and so counts as lost until its files are copied.
    pub fn restore_version(
        &mut self,
        retired: &RetiredVersion,
        set: SetId,
        now: Timestamp,
        view: &ArchiveView,
    ) -> Result<VersionPresence, KeyError> {
        let presence = self.check_presence(retired, now, view)?;
        if presence == VersionPresence::LockMissing {
            self.restore_lock(retired, now, view)?;
        }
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
        let marker = self.find_missing_marker(retired, now);
        if marker.is_some_and(|marker| self.find_held_id(marker.upload).is_some()) {
            // Its removal must be flushed first.
            return Err(KeyError::ViewOutdated);
        }
        self.current = self.current.or(marker);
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
        if retired.versioning.is_some() || self.has_history() || marker.is_some() {
            let history = self.restore_history(retired, now);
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

    fn restore_history(&mut self, retired: &RetiredVersion, now: Timestamp) -> &mut History {
        let last_sequence = self.current.map_or(0, |current| current.sequence);
        let history = self.history.get_or_insert_default();
        history.state = history.state.max(retired.versioning.unwrap_or_default());
        history.last_sequence = history.last_sequence.max(last_sequence);
        history.advance_counters(now);
        history
    }

    /// Returns the delete marker that would be current, had the key and its bucket not been lost.
    fn find_missing_marker(
        &self,
        retired: &RetiredVersion,
        now: Timestamp,
    ) -> Option<VersionLabel> {
        let mut changes = self.changes.clone().filter(|_| self.current.is_none())?;
        changes.merge_log(&retired.changes);
        let label = retired.version.label;
        // The key was deleted in a bucket that had been created again without versioning.
        if changes.emptied_in > retired.generation {
            let upload = UploadId { number: self.last_upload_number, nonce: now.0 };
            let sequence = self.compute_min_sequence(now).max(label.sequence + 1);
            return Some(VersionLabel {
                upload,
                sequence,
                is_null: false,
                modified: now,
                published: now,
            });
        }
        changes
            .expired_marker
            .filter(|it| it.sequence > label.sequence && !(it.is_null && label.is_null))
    }

    /// Returns the lock of `version` with what only `retired` has, if there is any such protection.
    /// After a client has changed a lock of the key, that can only be a compliance retention.
    fn find_missing_lock(
        &self,
        version: &Version,
        retired: &RetiredVersion,
        now: Timestamp,
    ) -> Option<ObjectLock> {
        let changes = self.changes.as_ref().filter(|it| it.generation > retired.generation)?;
        let is_unchanged = changes.lock_changed_in <= retired.generation;
        let current = version.object.as_ref()?.attributes.lock;
        let old = retired.version.object.as_ref()?.attributes.lock;
        let is_compliance = retired.has_compliance_retention(now);
        let is_stronger = current.permits_retention(old.retention, now, is_compliance);
        let retention = old
            .retention
            .filter(|it| it.until > now && is_stronger && (is_unchanged || is_compliance));
        let lock = ObjectLock {
            retention: retention.or(current.retention),
            legal_hold: old.legal_hold.filter(|&it| it && is_unchanged).or(current.legal_hold),
        };
        (lock != current).then_some(lock)
    }

    fn restore_lock(
        &mut self,
        retired: &RetiredVersion,
        now: Timestamp,
        view: &ArchiveView,
    ) -> Result<(), KeyError> {
        let label = retired.version.label;
        if let Some(mut version) = self.find_version(Some(label.get_unique_id()), view)?
            && let Some(lock) = self.find_missing_lock(&version, retired, now)
            && let Some(object) = &mut version.object
        {
            object.attributes.lock = lock;
            self.restore_history(retired, now);
            self.store_changed_version(version, true);
        }
        Ok(())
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
