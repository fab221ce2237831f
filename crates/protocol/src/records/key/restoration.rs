//! Returns a version from the disks of a retired set to its key, without undoing a later change.

mod presence;
#[cfg(test)]
mod tests;

use barrow_types::{
    ObjectData, ObjectKey, RetentionMode, SetGeneration, SetId, TimeBounds, Timestamp, UploadId,
};

use super::change_log::VersionChange;
use super::{ArchiveView, ChangeLog, ChangePage, History, KeyError, KeyRecord};
use crate::records::bucket::{BucketGeneration, BucketInfo, BucketRecord, VersioningStatus};
use crate::records::version::{Version, VersionLabel, VersioningState};

/// A version as the disks of a retired set have it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RetiredVersion {
    pub key: ObjectKey,
    pub version: Version,
    /// That of the bucket on the same disks, if they have it.
    pub bucket_generation: Option<BucketGeneration>,
    /// Whether a write of the key would have kept the null version.
    pub is_versioning_enabled: bool,
    /// What a few of the disks have instead of the key's true versions: replaced null versions, and
    /// this one with earlier tags.
    pub outdated_versions: Vec<Version>,
    /// `None` if the key had no history.
    versioning: Option<VersioningState>,
    /// A change in any higher generation is later than the version's record.
    generation: SetGeneration,
    /// The changes that this and later retired records know.
    changes: ChangeLog,
    /// `changes` has the entries of this many pages about the version.
    page_count: u64,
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
            is_versioning_enabled: versioning
                .is_some_and(|it| it.versioning.status == VersioningStatus::Enabled),
            outdated_versions: Vec::new(),
            versioning,
            generation,
            changes,
            page_count: 0,
        }
    }

    /// `bucket` is from the same disks. The key may not have seen its latest versioning status.
    pub fn set_bucket(&mut self, bucket: &BucketInfo) {
        let (generation, versioning) = (bucket.generation, bucket.settings.versioning);
        self.bucket_generation = Some(generation);
        self.is_versioning_enabled &=
            self.versioning > Some(VersioningState { generation, versioning });
        self.is_versioning_enabled |= versioning.status == VersioningStatus::Enabled;
    }

    /// Returns how many pages a comparison with `record` needs.
    pub fn count_change_pages(&self, record: &KeyRecord) -> u64 {
        self.changes
            .get_page_count()
            .max(record.changes.as_ref().map_or(0, |it| it.get_page_count()))
    }

    /// Must get each page once.
    pub fn add_change_page(&mut self, page: &ChangePage) {
        let entries = page.entries.iter().filter(|it| it.has_version(self.version.label));
        entries.for_each(|&entry| self.changes.add_entry(entry));
        self.page_count += 1;
    }

    /// Returns whether a DeleteBucket that `bucket` knows takes precedence over the version.
    pub fn is_bucket_deleted(&self, bucket: &BucketRecord, now: Timestamp) -> bool {
        let generations = self.bucket_generation.zip(bucket.get_deleted_generations());
        generations.is_some_and(|(own, deleted)| match bucket.get_bucket() {
            None => own <= *deleted.end(),
            Some(_) => deleted.contains(&own) && !self.has_compliance_retention(now),
        })
    }

    fn is_outdated(&self, other: VersionLabel) -> bool {
        self.outdated_versions.iter().any(|version| version.label == other)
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
    /// The key has the version from disks that had missed its retention, legal hold or tags.
    LockMissing,
    /// The key lacks the version, and may get it back.
    Missing,
    /// A later write or deletion takes precedence.
    Superseded,
    /// No request has deleted the version, but it cannot be added below the key's later ones now.
    Uncertain,
}

impl KeyRecord {
    /// Must accompany the creation of the upload that confirms the bucket for `retired`.
    pub fn begin_restoration(&mut self, retired: &RetiredVersion) {
        self.detect_earlier_format(retired);
        self.restoration_count += 1;
    }

    pub(in crate::records) fn get_restoration_count(&self) -> u64 {
        self.restoration_count
    }

    /// Adds the version or its lock if that is missing, and returns its presence before. Its object has
    /// no holders on `set`, this record's set, and so counts as lost until its files are copied.
    pub fn restore_version(
        &mut self,
        retired: &RetiredVersion,
        set: SetId,
        time: TimeBounds,
        view: &ArchiveView,
    ) -> Result<VersionPresence, KeyError> {
        let now = time.wall_time;
        let (presence, label) = self.plan_restoration(retired, time.earliest, view)?;
        if presence == VersionPresence::LockMissing {
            self.restore_attributes(retired, time, view)?;
        }
        if presence != VersionPresence::Missing {
            return Ok(presence);
        }
        let mut version = Version { label, ..retired.version.clone() };
        if let Some(object) = &mut version.object
            && let ObjectData::Sharded { manifest, .. } = object.data
        {
            object.data = ObjectData::Sharded { set, manifest, holders: Box::default() };
        }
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
        self.uploads.retain(|upload| upload.id != label.upload);

        let is_newest = self.current.is_none_or(|current| self.is_newer(retired, label, current));
        let previous = if is_newest { self.take_current() } else { Some(version.clone()) };
        // Only the marker that a rule has added can share a sequence.
        let is_replaced = |it: &&Version| {
            (it.label.is_null && label.is_null)
                || (it.object.is_none() && it.label.sequence == label.sequence)
        };
        let removed =
            previous.as_ref().filter(|it| is_newest && is_replaced(it)).map(|it| it.label);
        if let Some(removed) = removed.filter(|it| it.sequence != label.sequence) {
            self.log_restored_change(removed, VersionChange::Deletion);
        }
        if is_newest {
            (self.current, self.object) = (Some(label), version.object);
        }
        if retired.versioning.is_some() || self.has_history() || marker.is_some() || !label.is_null
        {
            let history = self.restore_history(retired, now);
            match previous {
                Some(previous) if removed.is_some() => history.add_update(previous.label, None),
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

    fn restore_attributes(
        &mut self,
        retired: &RetiredVersion,
        time: TimeBounds,
        view: &ArchiveView,
    ) -> Result<(), KeyError> {
        let label = retired.version.label;
        if let Some(mut version) = self.find_version(Some(label.get_unique_id()), view)?
            && let Some(attributes) = self.find_missing_attributes(&version, retired, time.earliest)
            && let Some(object) = &mut version.object
        {
            if object.attributes.lock != attributes.lock || self.has_history() {
                self.restore_history(retired, time.wall_time);
            }
            object.attributes = attributes;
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

    /// `label` is that of `retired`. Without a history, sequences follow the clock, and only the dates
    /// of acknowledged writes never fall.
    fn is_newer(&self, retired: &RetiredVersion, label: VersionLabel, other: VersionLabel) -> bool {
        if label.is_null
            && other.is_null
            && (!self.has_history() || label.sequence == other.sequence)
        {
            return retired.is_outdated(other)
                || (label.modified, label.upload) > (other.modified, other.upload);
        }
        label.sequence >= other.sequence
    }
}
