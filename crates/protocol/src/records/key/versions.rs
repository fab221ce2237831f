//! How a [`KeyRecord`] adds, finds and changes versions.

use std::collections::BTreeMap;

use barrow_types::{ObjectInfo, ObjectLock, Retention, Timestamp, UploadId, VersionId};
use serde::Serialize;

use super::history::{History, NoncurrentView};
use super::stamps::apply_stamped_change;
use super::{FileRetention, KeyError, KeyRecord, PublishedObject};
use crate::records::bucket::VersioningStatus;
use crate::records::conditions::WriteConditions;
use crate::records::delivery::{
    ChangeSource, EventKind, HoldStamps, RetentionChange, SOURCE_VERSION_HEADER, Stamps,
};
use crate::records::version::{
    HistorySummary, Version, VersionLabel, VersionSummary, VersionUpdate, WritePolicy,
};

/// A change of an object's attributes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum AttributeChange {
    Tags(BTreeMap<String, String>),
    Retention {
        retention: Option<Retention>,
        bypasses_governance: bool,
    },
    LegalHold(bool),
    /// The tags of another site. They have no effect if the version has newer ones.
    StampedTags {
        tags: BTreeMap<String, String>,
        stamp: u64,
    },
    /// The holds and releases that another site knows.
    StampedHold(HoldStamps),
    /// What the version needs to satisfy the `changes` that another site knows. It has no effect if the
    /// version has applied them all. Without `retention`, it only records them.
    StampedRetention {
        retention: Option<Retention>,
        bypasses_governance: bool,
        changes: Vec<RetentionChange>,
    },
}

impl AttributeChange {
    fn find_event_kind(&self) -> Option<EventKind> {
        match self {
            Self::Tags(tags) | Self::StampedTags { tags, .. } => Some(match tags.is_empty() {
                true => EventKind::TaggingDelete,
                false => EventKind::TaggingPut,
            }),
            Self::Retention { .. } | Self::StampedRetention { retention: Some(_), .. } => {
                Some(EventKind::RetentionPut)
            }
            Self::LegalHold(_) | Self::StampedHold(_) | Self::StampedRetention { .. } => None,
        }
    }
}

impl KeyRecord {
    /// Returns whether the key has been changed in a bucket with versioning.
    pub fn has_history(&self) -> bool {
        self.history.is_some()
    }

    /// Returns whether the key has an object or a delete marker, or updates to flush.
    pub fn has_versions(&self) -> bool {
        self.current.is_some() || !self.get_updates().is_empty()
    }

    pub fn get_current_label(&self) -> Option<&VersionLabel> {
        self.current.as_ref()
    }

    /// Returns the answer that describes the current object.
    pub fn describe_object(&self) -> Option<PublishedObject> {
        let version = self.current.filter(|_| self.has_history()).map(|it| it.get_version_id());
        self.object.as_ref().map(|object| PublishedObject { version, ..object.into() })
    }

    /// Returns the updates that version registers may lack, in ascending revision.
    pub fn get_updates(&self) -> &[VersionUpdate] {
        self.history.as_deref().map_or(&[], History::get_updates)
    }

    pub fn get_last_revision(&self) -> u64 {
        self.history.as_deref().map_or(0, History::get_last_revision)
    }

    pub fn get_eviction_count(&self) -> u64 {
        self.history.as_deref().map_or(0, History::get_eviction_count)
    }

    pub fn get_lock_change_count(&self) -> u64 {
        self.history.as_deref().map_or(0, |history| history.lock_change_count)
    }

    /// The deletion rule. It is valid only on a committed record, however old: a number is issued
    /// once, an upload that has ended never becomes open again, and a deleted version never returns.
    /// Returns `None` if the version's own register decides.
    pub fn find_retention(&self, id: UploadId) -> Option<FileRetention> {
        if self.may_issue_upload(id) || self.find_upload(id).is_some() {
            return Some(FileRetention::All);
        }
        (self.find_held_id(id).is_some() || self.get_eviction_count() == 0)
            .then(|| FileRetention::from_object(self.find_held_object(id)))
    }

    /// Returns the current or noncurrent object of the upload `id`, if this record holds it.
    pub fn find_held_object(&self, id: UploadId) -> Option<&ObjectInfo> {
        let current = self.object.as_ref().filter(|object| object.upload_id == id);
        current.or_else(|| self.find_update(id)?.version.as_ref()?.object.as_ref())
    }

    /// Returns the id of the version that the upload `id` published, if this record holds it.
    pub fn find_held_id(&self, id: UploadId) -> Option<VersionId> {
        let current = self.current.filter(|label| label.upload == id);
        current.or_else(|| Some(self.find_update(id)?.label)).map(|label| label.get_unique_id())
    }

    /// Returns the upload whose version register [`Self::find_version`] needs in its view.
    pub fn find_archived_upload(&self, id: Option<VersionId>) -> Option<UploadId> {
        let (_, upload) = self.resolve_version_id(id)?;
        self.find_version(id, &NoncurrentView::default()).is_err().then_some(upload)
    }

    /// Returns the version `id`, or the current one for `None`.
    pub fn find_version(
        &self,
        id: Option<VersionId>,
        view: &NoncurrentView,
    ) -> Result<Option<Version>, KeyError> {
        let Some((sequence, upload)) = self.resolve_version_id(id) else { return Ok(None) };
        match (self.current, &self.history) {
            (Some(label), _) if label.upload == upload => {
                Ok(self.copy_current().filter(|_| label.sequence == sequence))
            }
            (_, Some(history)) => history.find_noncurrent(sequence, upload, view),
            (_, None) => Ok(None),
        }
    }

    /// Applies `change` to the version `id`, or to the current one, and returns its label.
    pub fn change_attributes(
        &mut self,
        id: Option<VersionId>,
        change: &AttributeChange,
        policy: &WritePolicy,
        view: &NoncurrentView,
    ) -> Result<VersionLabel, KeyError> {
        let absence = if id.is_some() { KeyError::NoSuchVersion } else { KeyError::NoSuchKey };
        let mut version = self.find_version(id, view)?.ok_or(absence)?;
        let label = version.label;
        let marker =
            KeyError::DeleteMarker { version: label.get_version_id(), is_named: id.is_some() };
        let is_replicated = version.is_replicated();
        let attributes = &mut version.object.as_mut().ok_or(marker)?.attributes;
        let is_lock_changed =
            !matches!(change, AttributeChange::Tags(_) | AttributeChange::StampedTags { .. });
        if is_lock_changed && !policy.has_object_lock {
            return Err(KeyError::ObjectLockDisabled);
        }
        if let AttributeChange::StampedRetention { changes, .. } = change
            && changes.iter().all(|it| version.stamps.retention.has_applied(it))
        {
            return Ok(label);
        }
        if let AttributeChange::Retention { retention, bypasses_governance }
        | AttributeChange::StampedRetention {
            retention: retention @ Some(_),
            bypasses_governance,
            ..
        } = *change
        {
            policy.check_lock(label, |time| {
                attributes.lock.permits_retention(retention, time, bypasses_governance)
            })?;
        }
        let target = (attributes, &mut version.stamps);
        let work = apply_stamped_change(target, label, is_replicated, change, policy)?;
        // A writer that still believes versioning to be off must not replace a locked null version.
        self.adopt_policy(policy);
        if let Some(kind) = change.find_event_kind() {
            self.add_event(kind, &version, policy);
        }
        self.queue_changed_version(&mut version, work, policy);
        self.store_changed_version(version, is_lock_changed);
        Ok(label)
    }

    pub(super) fn store_changed_version(&mut self, version: Version, is_lock_changed: bool) {
        match &mut self.history {
            Some(history) if version.replaced.is_some() => {
                history.lock_change_count += u64::from(is_lock_changed);
                history.add_update(version.label, Some(version));
            }
            _ => self.set_current(Some(version)),
        }
    }

    pub fn summarize_history(&self) -> Option<HistorySummary> {
        let (history, label) = (self.history.as_ref()?, self.current?);
        let summarize_update = |update: &VersionUpdate| {
            (update.label.sequence, update.version.as_ref().map(Into::into))
        };
        Some(HistorySummary {
            current: VersionSummary::new(label, None, self.object.as_ref()),
            noncurrent_count: history.noncurrent_count,
            has_archive: history.has_archive,
            null_sequence: self.resolve_version_id(Some(VersionId::Null)).map(|(it, _)| it),
            updates: history.get_updates().iter().map(summarize_update).collect(),
        })
    }

    /// Makes `object` current, with the default retention unless it has its own.
    pub(super) fn add_object(
        &mut self,
        mut object: ObjectInfo,
        initiated: Timestamp,
        stamps: Option<&Stamps>,
        policy: &WritePolicy,
    ) -> Result<(), KeyError> {
        let lock = &mut object.attributes.lock;
        // The hold may have changed since the other site has created its upload.
        if let Some(Stamps { hold, .. }) = stamps.filter(|stamps| !stamps.hold.is_empty()) {
            lock.legal_hold = Some(hold.is_held());
        }
        if !policy.has_object_lock && *lock != ObjectLock::default() {
            return Err(KeyError::ObjectLockDisabled);
        }
        lock.retention = lock.retention.or(policy.default_retention);
        let kind = match (object.etag.part_count, policy.delivery.source) {
            (Some(_), _) => EventKind::CompleteMultipartUpload,
            (None, ChangeSource::CopyObject) => EventKind::Copy,
            (None, _) => EventKind::Put,
        };
        let is_first_version = self.current.is_none();
        let is_replica = object.attributes.headers.contains_key(SOURCE_VERSION_HEADER);
        object.modified = self.add_version(object.upload_id, Some(initiated), policy).modified;
        self.object = Some(object);
        if is_replica {
            self.stamp_current_version(stamps, None, policy);
        }
        self.announce_current_version(kind, is_first_version, policy);
        Ok(())
    }

    /// Makes a delete marker current, and returns its label. Unless versioning is enabled, it
    /// replaces the null version. `initiated` is `None` unless the caller adds an object.
    pub(super) fn add_version(
        &mut self,
        upload: UploadId,
        initiated: Option<Timestamp>,
        policy: &WritePolicy,
    ) -> VersionLabel {
        let status = self.adopt_policy(policy);
        let is_null = status != VersioningStatus::Enabled;
        let modified = self.assign_date(initiated, policy);
        let previous = self.take_current();
        let (sequence, published) = (policy.now.0, policy.get_latest_time());
        let mut label = VersionLabel { upload, sequence, is_null, modified, published };
        if let Some(history) = &mut self.history {
            if let Some(null) = history.null_label.filter(|_| is_null) {
                history.remove_noncurrent(null, None);
            }
            match previous {
                Some(version) if !is_null || !version.label.is_null => {
                    history.add_noncurrent(version, published);
                }
                Some(version) if history.is_current_restored => {
                    history.add_update(version.label, None);
                }
                _ => {}
            }
            history.is_current_restored = false;
            history.last_sequence = history.last_sequence.max(sequence) + 1;
            label.sequence = history.last_sequence;
        }
        *self.current.insert(label)
    }

    pub(super) fn take_current(&mut self) -> Option<Version> {
        let (label, object) = (self.current.take()?, self.object.take());
        let copies = std::mem::take(&mut self.optional.current_copies);
        let stamps = std::mem::take(&mut self.optional.current_stamps);
        Some(Version { label, replaced: None, object, copies, stamps })
    }

    pub fn copy_current(&self) -> Option<Version> {
        let (label, object) = (self.current?, self.object.clone());
        Some(Version {
            label,
            replaced: None,
            object,
            copies: self.optional.current_copies.clone(),
            stamps: self.optional.current_stamps.clone(),
        })
    }

    pub(super) fn set_current(&mut self, version: Option<Version>) {
        self.take_current();
        if let Some(Version { label, object, copies, stamps, .. }) = version {
            (self.current, self.object) = (Some(label), object);
            (self.optional.current_copies, self.optional.current_stamps) = (copies, stamps);
        }
    }

    /// Fails if a new version would remove a noncurrent null version that `conditions` protect.
    pub(super) fn check_null_version(
        &self,
        conditions: &WriteConditions,
        policy: &WritePolicy,
    ) -> Result<(), KeyError> {
        let is_protected = conditions.protects_null_version
            && self.get_versioning_status(policy) != VersioningStatus::Enabled
            && self.history.as_ref().is_some_and(|history| history.null_label.is_some());
        if is_protected { Err(KeyError::NullVersionProtected) } else { Ok(()) }
    }

    /// Records the versioning state of `policy`, and returns [`Self::get_versioning_status`].
    pub(super) fn adopt_policy(&mut self, policy: &WritePolicy) -> VersioningStatus {
        let status = self.get_versioning_status(policy);
        if self.has_history() || status != VersioningStatus::Unversioned {
            let history = self.history.get_or_insert_default();
            let sequence = self.current.map_or(0, |label| label.sequence);
            history.last_sequence = history.last_sequence.max(sequence);
            history.state = history.state.max(policy.state);
            history.advance_counters(policy.now);
        }
        status
    }

    /// Returns the status of `policy` or the latest that the key has seen, whichever keeps more
    /// versions. After the reset of a set, the key's can seem later although it is outdated.
    fn get_versioning_status(&self, policy: &WritePolicy) -> VersioningStatus {
        let latest = self.history.as_ref().map_or(policy.state, |it| it.state.max(policy.state));
        match (latest.versioning.status, policy.state.versioning.status) {
            (VersioningStatus::Unversioned, status) | (_, status @ VersioningStatus::Enabled) => {
                status
            }
            (status, _) => status,
        }
    }

    pub(super) fn find_null_label(&self) -> Option<VersionLabel> {
        self.current.filter(|label| label.is_null).or_else(|| self.history.as_ref()?.null_label)
    }

    fn find_update(&self, id: UploadId) -> Option<&VersionUpdate> {
        self.history.as_ref()?.find_update(id)
    }

    fn resolve_version_id(&self, id: Option<VersionId>) -> Option<(u64, UploadId)> {
        let label = match id {
            Some(VersionId::Unique { sequence, upload }) => return Some((sequence, upload)),
            Some(VersionId::Null) => self.find_null_label(),
            None => self.current,
        };
        label.map(|label| (label.sequence, label.upload))
    }
}
