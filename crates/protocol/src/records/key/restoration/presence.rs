//! Decides whether a key gets a retired version back. Only a logged change supersedes one.

use barrow_types::{ObjectAttributes, ObjectLock, SetGeneration, Timestamp};

use super::{RetiredVersion, VersionPresence};
use crate::records::bucket::VersioningStatus;
use crate::records::key::change_log::{ChangeLog, VersionChange};
use crate::records::key::{ArchiveView, KeyError, KeyRecord, Ownership};
use crate::records::version::{Version, VersionLabel};

impl RetiredVersion {
    fn get_lock(&self) -> ObjectLock {
        self.version.object.as_ref().map(|object| object.attributes.lock).unwrap_or_default()
    }

    /// Returns whether the version has a lock, or may have had one in `generation` or later.
    pub fn may_have_lock_since(&self, generation: SetGeneration) -> bool {
        self.get_lock() != ObjectLock::default() || self.changes.lock_changed_in >= generation
    }

    fn has_change(&self, changes: &ChangeLog, change: VersionChange) -> bool {
        changes.has_change(self.generation, self.version.label, change)
    }

    fn has_same_lock(&self, changes: &ChangeLog) -> bool {
        changes.lock_changed_in <= self.generation
    }

    /// Returns whether the key would have refused every deletion, had it known the version's lock.
    fn is_undeletable(&self, changes: &ChangeLog, now: Timestamp) -> bool {
        self.has_compliance_retention(now)
            || (self.has_same_lock(changes) && self.get_lock().legal_hold == Some(true))
    }

    /// An expiry does not count if the rule has seen another state of the version than the true one.
    fn is_deleted(&self, changes: &ChangeLog, now: Timestamp) -> bool {
        let has_change = |change| self.has_change(changes, change);
        let is_noncurrent = self.version.replaced.is_some()
            || changes.written_in > self.generation
            || has_change(VersionChange::ExpiryMarker);
        let is_expired = has_change(VersionChange::Expiry)
            || (has_change(VersionChange::NoncurrentExpiry) && is_noncurrent);
        let is_locked =
            self.has_same_lock(changes) && !self.get_lock().permits_deletion(now, false);
        has_change(VersionChange::Deletion) || (is_expired && !is_locked)
    }
}

impl KeyRecord {
    /// Treats the key as reset if this record cannot be a successor of the retired one, although it
    /// has the same generation. Resets of 0.2.0 and formats before 0.4.0 chose no new generation.
    pub fn detect_earlier_format(&mut self, retired: &RetiredVersion) {
        let id = retired.version.label.upload;
        let is_unused = self.last_upload_number == 0 && self.get_ownership() == Ownership::Initial;
        let is_unpublished = self.issues_numbers_like(id)
            && (id.number > self.last_upload_number || self.has_missed_publication(retired));
        let states = self.history.as_ref().map(|history| history.state).zip(retired.versioning);
        let has_other_bucket = states.is_some_and(|(a, b)| a.generation != b.generation);
        if self.find_later_changes(retired).is_none()
            && (is_unused || is_unpublished || has_other_bucket)
        {
            self.observe_generation(SetGeneration(retired.generation.0 + 1));
            // A reset of 0.2.0 kept the records of its survivors, which may have missed `retired`.
            let is_inherited = |it: &VersionLabel| {
                is_unpublished
                    && !has_other_bucket
                    && it.published < retired.version.label.published
                    && retired.bucket_generation.is_some_and(|created| created <= it.published.0)
            };
            let later_write = self.current.filter(|it| !is_inherited(it));
            later_write.into_iter().for_each(|label| self.log_write(label));
        }
    }

    /// Returns whether this record, which has no log, shows the upload of `retired` as open or aborted.
    fn has_missed_publication(&self, retired: &RetiredVersion) -> bool {
        let id = retired.version.label.upload;
        let is_multipart = retired.version.object.iter().any(|it| it.etag.part_count.is_some());
        let is_aborted = is_multipart
            && id.number > self.last_forgotten_number
            && !self.completions.has_upload(id);
        self.changes.is_none() && (self.find_upload(id).is_some() || is_aborted)
    }

    /// `view` must have the register of the version, and `retired` the pages of the log.
    pub fn check_presence(
        &self,
        retired: &RetiredVersion,
        now: Timestamp,
        view: &ArchiveView,
    ) -> Result<VersionPresence, KeyError> {
        Ok(self.plan_restoration(retired, now, view)?.0)
    }

    /// Also returns the label that a missing version gets. A null version gets its unique id if `null`
    /// has named another version since.
    pub(super) fn plan_restoration(
        &self,
        retired: &RetiredVersion,
        now: Timestamp,
        view: &ArchiveView,
    ) -> Result<(VersionPresence, VersionLabel), KeyError> {
        let mut label = retired.version.label;
        if retired.page_count < retired.count_change_pages(self) {
            return Err(KeyError::ViewOutdated);
        }
        if let Some(version) = self.find_version(Some(label.get_unique_id()), view)? {
            let missing = self.find_missing_attributes(&version, retired, now);
            return Ok((
                missing.map_or(VersionPresence::Present, |_| VersionPresence::LockMissing),
                label,
            ));
        }
        // A record that has not been through a reset since lacks only what has been deleted.
        let Some(changes) = self.find_later_changes(retired) else {
            return Ok((VersionPresence::Superseded, label));
        };
        let other_null = self.find_null_label().filter(|_| label.is_null);
        let is_null_changed = label.is_null && changes.null_changed_in > retired.generation;
        let is_replaced = match is_null_changed {
            true => !self.has_missed_versioning(retired, &changes),
            false => other_null
                .is_some_and(|it| !retired.is_outdated(it) && !self.is_newer(retired, label, it)),
        };
        let is_superseded = retired.is_deleted(&changes, now) || is_replaced;
        if is_superseded && !retired.is_undeletable(&changes, now) {
            return Ok((VersionPresence::Superseded, label));
        }
        // Outdated survivors may have restored the null version that this one replaced.
        let is_locked =
            self.object.as_ref().is_some_and(|it| it.attributes.lock != ObjectLock::default());
        let stays_current = |null| {
            self.current == Some(null) && (is_locked || !self.is_newer(retired, label, null))
        };
        label.is_null &= !is_null_changed && !is_replaced && !other_null.is_some_and(stays_current);
        let later_write = self.current.zip(self.changes.as_ref()).filter(|(current, changes)| {
            changes.written_in > retired.generation && changes.is_written(current.sequence)
        });
        let is_blocked = self.find_held_id(label.upload).is_some()
            || later_write.is_some_and(|(current, _)| self.is_newer(retired, label, current));
        Ok((if is_blocked { VersionPresence::Uncertain } else { VersionPresence::Missing }, label))
    }

    /// Returns all that is logged, unless the key has not been through a reset since `retired`.
    fn find_later_changes(&self, retired: &RetiredVersion) -> Option<ChangeLog> {
        let mut changes =
            self.changes.as_deref().filter(|it| it.generation > retired.generation)?.clone();
        changes.merge_log(&retired.changes);
        Some(changes)
    }

    /// Returns whether the null version may have been changed only because the bucket had lost its
    /// versioning.
    fn has_missed_versioning(&self, retired: &RetiredVersion, changes: &ChangeLog) -> bool {
        let is_unversioned_write = self.history.as_ref().is_none_or(|history| {
            // The suspension of a namesake does not concern the versions of the retired bucket.
            let is_suspended = history.state.versioning.status == VersioningStatus::Suspended
                && Some(history.state.generation) == retired.bucket_generation;
            !is_suspended && self.find_null_label().is_some()
        });
        retired.is_versioning_enabled
            && (changes.emptied_in > retired.generation
                || (changes.written_in > retired.generation && is_unversioned_write))
    }

    /// Returns the attributes of `version` with what only `retired` has, if there is any. A lock is
    /// never weakened. After a client has changed one, only a compliance retention is added.
    pub(super) fn find_missing_attributes(
        &self,
        version: &Version,
        retired: &RetiredVersion,
        now: Timestamp,
    ) -> Option<ObjectAttributes> {
        let changes = &self.find_later_changes(retired)?;
        let current = &version.object.as_ref()?.attributes;
        let old = &retired.version.object.as_ref()?.attributes;
        let (is_unchanged, is_compliance) =
            (retired.has_same_lock(changes), retired.has_compliance_retention(now));
        let is_stronger = current.lock.permits_retention(old.lock.retention, now, is_compliance);
        let retention = old
            .lock
            .retention
            .filter(|it| it.until > now && is_stronger && (is_unchanged || is_compliance));
        let lock = ObjectLock {
            retention: retention.or(current.lock.retention),
            legal_hold: old
                .lock
                .legal_hold
                .filter(|&it| it && is_unchanged)
                .or(current.lock.legal_hold),
        };
        let copies =
            retired.outdated_versions.iter().filter(|it| it.label.upload == version.label.upload);
        let has_outdated_tags = !retired.has_change(changes, VersionChange::Tagging)
            && copies.flat_map(|it| &it.object).any(|it| it.attributes.tags == current.tags);
        let tags = if has_outdated_tags { &old.tags } else { &current.tags }.clone();
        Some(ObjectAttributes { lock, tags, ..current.clone() }).filter(|it| it != current)
    }
}
