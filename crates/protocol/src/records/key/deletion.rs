//! How a [`KeyRecord`] deletes objects and versions. Object lock is decided in the same swap.

use barrow_types::{Timestamp, UploadId, VersionId};
use serde::{Deserialize, Serialize};

use super::history::NoncurrentView;
use super::{CompletionEpoch, KeyError, KeyRecord};
use crate::records::bucket::VersioningStatus;
use crate::records::conditions::WriteConditions;
use crate::records::delivery::{ChangeSource, EventKind, Stamps};
use crate::records::version::{Version, VersionLabel, VersioningState, WritePolicy};

/// The default value is a plain DeleteObject.
#[derive(Clone, Debug, Default)]
pub struct DeleteRequest {
    /// The version to delete permanently. With `None`, a bucket with versioning adds a delete marker.
    pub version: Option<VersionId>,
    /// `if_match` fails unless the version exists and is an object.
    pub conditions: WriteConditions,
    pub bypasses_governance: bool,
    /// If the version is not in this state, the request fails with `PreconditionFailed`.
    pub expected: Option<ExpectedVersion>,
}

/// The state in which a lifecycle rule has found a version expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ExpectedVersion {
    pub label: VersionLabel,
    pub replaced: Option<Timestamp>,
    pub must_be_only_version: bool,
    /// [`KeyRecord::get_lock_change_count`] before the rule was read. The version may otherwise have
    /// been locked until the rule's removal.
    pub lock_change_count: u64,
    /// [`KeyRecord::get_expiry_fence_count`] before the rule was read.
    pub fence_count: u64,
    /// Read together with the rule. A later suspension would make the expiry delete a null version.
    pub versioning: VersioningState,
}

/// The answer to a deletion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deletion {
    /// The version that the request named, or the delete marker that it added.
    pub version: Option<VersionId>,
    pub is_delete_marker: bool,
}

impl KeyRecord {
    pub(in crate::records) fn get_answer_count(&self) -> usize {
        self.invocations.get_entry_count()
    }

    pub fn get_expiry_fence_count(&self) -> u64 {
        self.extension.expiry_fence_count
    }

    /// Makes every expiry fail that has already read this record.
    pub fn fence_expiries(&mut self) {
        self.extension.expiry_fence_count += u64::from(!self.is_empty());
    }

    /// Returns whether deleting the version `id` needs [`NoncurrentView::newest`].
    pub fn needs_previous_version(&self, id: VersionId) -> bool {
        let view = &NoncurrentView::default();
        matches!(self.find_version(Some(id), view), Ok(Some(Version { replaced: None, .. })))
            && self.history.as_ref().is_some_and(|it| it.find_newest_noncurrent(view).is_err())
    }

    /// Deleting what does not exist succeeds, unless the request has `If-Match`.
    ///
    /// A delete marker on a key without versions makes its bucket nonempty. It therefore needs
    /// `confirmed`: an upload from [`Self::begin_put`], and the epoch in which the caller has
    /// confirmed the bucket.
    pub fn delete_version(
        &mut self,
        request: &DeleteRequest,
        policy: &WritePolicy,
        view: &NoncurrentView,
        confirmed: Option<(UploadId, CompletionEpoch)>,
    ) -> Result<Deletion, KeyError> {
        let signed = request.conditions.signed_request.as_ref();
        if let Some(signed) = signed {
            self.check_deletion_order(signed, request.version)?;
        }
        self.apply_deletion(request, policy, view, confirmed)
            .inspect(|_| self.record_change(signed))
    }

    fn apply_deletion(
        &mut self,
        request: &DeleteRequest,
        policy: &WritePolicy,
        view: &NoncurrentView,
        confirmed: Option<(UploadId, CompletionEpoch)>,
    ) -> Result<Deletion, KeyError> {
        let target = self.find_version(request.version, view)?;
        self.check_expectation(request, target.as_ref(), policy, view)?;
        let status = self.adopt_policy(policy);
        // After a reset by an earlier release, a bucket without versioning can have versions and delete markers.
        let keeps_versions = status != VersioningStatus::Unversioned
            || self.current.is_some_and(|label| !label.is_null || self.object.is_none())
            || self.history.as_ref().is_some_and(|history| history.may_have_noncurrent());
        if request.version.is_none() && keeps_versions {
            self.check_null_version(&request.conditions, policy)?;
            return self.add_delete_marker(request.conditions.find_stamps(), policy, confirmed);
        }
        let Some(version) = target else {
            return Ok(Deletion { version: request.version, is_delete_marker: false });
        };
        let Version { label, replaced, ref object, .. } = version;
        let lock = object.as_ref().map(|object| object.attributes.lock).unwrap_or_default();
        policy
            .check_lock(label, |time| lock.permits_deletion(time, request.bypasses_governance))?;
        match &mut self.history {
            Some(history) if replaced.is_some() => history.remove_noncurrent(label, None),
            _ => self.remove_current(label, view)?,
        }
        let is_expiry = policy.delivery.source == ChangeSource::Lifecycle;
        let kind = if is_expiry { EventKind::Expiration } else { EventKind::Delete };
        self.add_event(kind, &version, policy);
        self.queue_restored_version(&version, policy);
        self.dequeue_version(&version);
        Ok(Deletion { version: request.version, is_delete_marker: object.is_none() })
    }

    /// [`Self::delete_version`] without a version id, in a bucket without settings.
    pub fn delete_object(&mut self, conditions: &WriteConditions) -> Result<Deletion, KeyError> {
        let request = DeleteRequest { conditions: conditions.clone(), ..DeleteRequest::default() };
        self.delete_version(&request, &WritePolicy::default(), &NoncurrentView::default(), None)
    }

    fn check_expectation(
        &self,
        request: &DeleteRequest,
        target: Option<&Version>,
        policy: &WritePolicy,
        view: &NoncurrentView,
    ) -> Result<(), KeyError> {
        self.check_expected_current(&request.conditions)?;
        match target.map(|version| &version.object) {
            Some(Some(object)) => request.conditions.check_etag(Some(&object.etag))?,
            _ if request.conditions.if_match.is_none() => {}
            Some(None) => return Err(KeyError::PreconditionFailed),
            None if request.version.is_some() => return Err(KeyError::NoSuchVersion),
            None => return Err(KeyError::NoSuchKey),
        }
        let Some(expected) = request.expected else { return Ok(()) };
        if target.is_none_or(|it| (it.label, it.replaced) != (expected.label, expected.replaced))
            || self.get_lock_change_count() != expected.lock_change_count
            || self.get_expiry_fence_count() != expected.fence_count
            || policy.state != expected.versioning
            || target.is_some_and(|version| self.awaits_replication(version, policy))
        {
            return Err(KeyError::PreconditionFailed);
        }
        match self.history.as_ref().filter(|_| expected.must_be_only_version) {
            Some(history) if history.find_newest_noncurrent(view)?.is_some() => {
                Err(KeyError::PreconditionFailed)
            }
            _ => Ok(()),
        }
    }

    fn add_delete_marker(
        &mut self,
        stamps: Option<&Stamps>,
        policy: &WritePolicy,
        confirmed: Option<(UploadId, CompletionEpoch)>,
    ) -> Result<Deletion, KeyError> {
        let is_confirmed = confirmed.is_some_and(|(id, epoch)| {
            self.find_upload(id).is_some_and(|upload| upload.get_running_epoch() == Some(epoch))
        });
        if self.current.is_none() && !is_confirmed {
            return Err(KeyError::BucketUnconfirmed);
        }
        self.last_upload_number += 1;
        // The nonce keeps the id from repeating after the reset of a set.
        let (kind, nonce) = match policy.delivery.source {
            ChangeSource::Lifecycle => {
                (EventKind::ExpirationDeleteMarkerCreated, policy.now.0 | VersionLabel::EXPIRY_FLAG)
            }
            _ => (EventKind::DeleteMarkerCreated, policy.now.0),
        };
        let upload = UploadId { number: self.last_upload_number, nonce };
        let covered = self.copy_current();
        let label = self.add_version(upload, None, policy);
        self.stamp_current_version(stamps, covered.as_ref(), policy);
        self.announce_current_version(kind, covered.is_none(), policy);
        Ok(Deletion { version: Some(label.get_version_id()), is_delete_marker: true })
    }

    /// Makes the previous version current, if there is one.
    fn remove_current(
        &mut self,
        label: VersionLabel,
        view: &NoncurrentView,
    ) -> Result<(), KeyError> {
        let previous =
            self.history.as_ref().map_or(Ok(None), |it| it.find_newest_noncurrent(view))?;
        self.removed_modified = self.removed_modified.max(Some(label.modified));
        let Some(history) = &mut self.history else {
            self.take_current();
            return Ok(());
        };
        if history.is_current_restored {
            history.add_update(label, None);
        }
        history.is_current_restored = previous.is_some();
        match &previous {
            Some(version) => {
                let restored = Version { replaced: None, ..version.clone() };
                history.remove_noncurrent(version.label, Some(restored));
            }
            None => history.clear_noncurrent(),
        }
        self.set_current(previous);
        Ok(())
    }
}
