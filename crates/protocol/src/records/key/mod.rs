//! The value of a key's register, as a state machine without I/O.
//!
//! ```text
//! create_upload --> Open --begin_completion--> Completing(epoch) --publish_object--> current
//!                    | ^------reopen_upload--------/ |
//!                    \---------abort_upload----------+--> ended
//! ```
//!
//! Each method is one compare-and-swap on the register. A method that returns an error leaves the
//! object and the uploads unchanged.

mod answers;
mod change_log;
mod completions;
mod copies;
mod dates;
mod deletion;
mod extension;
mod fields;
mod history;
mod import;
mod invariants;
mod outbox;
mod ownership;
mod signing_order;
mod stamps;
mod unflushed;
mod upload;
mod v1;
mod v2;
mod v3;
mod versions;

use std::mem::discriminant;

use barrow_types::encoding::{DecodeError, Versioned, migrate_from};
use barrow_types::optional_fields::OptionalFields;
use barrow_types::{
    Holders, ManifestHash, NodeId, ObjectData, ObjectInfo, ObjectKey, Timestamp, UploadId,
    VersionId, mark_rare_branch,
};
use serde::{Deserialize, Serialize};

use self::change_log::ChangeLog;
pub use self::completions::MAX_COMPLETION_COUNT;
use self::completions::{CompletionLog, LoggedCompletion};
pub use self::copies::{CopyOutcome, CopyResult, Repair};
pub use self::deletion::{DeleteRequest, Deletion, ExpectedVersion};
use self::extension::Extension;
pub use self::fields::KeyFields;
use self::history::History;
pub use self::history::NoncurrentView;
pub use self::import::{ImportTarget, RetiredVersion};
pub use self::outbox::OutboxQueue;
use self::ownership::Placement;
pub use self::ownership::{Forward, Generation, Handover, Ownership, Release, Transfer};
use self::unflushed::CommitTime;
pub use self::upload::*;
pub use self::v2::KeyRecord as KeyRecordV2;
pub use self::v3::KeyRecord as KeyRecordV3;
pub use self::versions::AttributeChange;
use super::conditions::WriteConditions;
use super::invocations::{ContentDigest, InvocationLog};
use super::version::{VersionLabel, WritePolicy};
use crate::error::StoreError;

/// Limit on the multipart uploads of one key and, separately, on its concurrent PutObjects. Every
/// change transfers the whole record, so it must stay small.
pub const MAX_UPLOADS_PER_KEY: usize = 256;

/// Why a [`KeyRecord`] refuses a transition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum KeyError {
    NoSuchKey,
    NoSuchUpload,
    PreconditionFailed,
    TooManyUploads,
    /// The upload is completing in this epoch with a different part list.
    OtherCompletion(CompletionEpoch),
    /// The upload still exists, but the caller's epoch has ended unpublished.
    EpochEnded,
    /// The upload has ended, and the completion log no longer shows whether it was published.
    OutcomeForgotten,
    /// An earlier attempt of the same invocation has published other content.
    InvocationReused,
    /// An earlier attempt has published this content, and its full answer is no longer known.
    AlreadyPublished(ContentDigest),
    /// See [`WriteConditions::protects_null_version`].
    NullVersionProtected,
    NoSuchVersion,
    /// The version is not an object. `is_named` if the request has named it by its id.
    DeleteMarker {
        version: VersionId,
        is_named: bool,
    },
    Locked,
    /// The retention has ended unless the clocks have jumped during an outage.
    RetentionUncertain,
    ObjectLockDisabled,
    /// The caller must read the [`NoncurrentView`] again.
    ViewOutdated,
    /// The caller must begin an upload and confirm the bucket first.
    BucketUnconfirmed,
    /// The version that a copy has read from this key has been replaced or deleted since.
    SourceChanged,
    /// A request that was signed later has changed the key.
    StaleRequest,
}

/// The result of [`KeyRecord::begin_completion`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum CompletionStart {
    /// The caller has begun or joined the epoch of this upload.
    Running(Upload),
    /// An identical request has published the upload already.
    Published(PublishedObject),
}

/// Which of an upload's files a disk must keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileRetention {
    All,
    /// This manifest and the shards that it lists.
    Manifest(ManifestHash),
    Nothing,
}

impl FileRetention {
    /// `object` is what the upload has published, if that still exists.
    pub fn from_object(object: Option<&ObjectInfo>) -> Self {
        match object.map(|object| &object.data) {
            Some(ObjectData::Sharded { manifest, .. }) => Self::Manifest(*manifest),
            _ => Self::Nothing,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRecord {
    key: ObjectKey,
    last_upload_number: u64,
    /// The label of `object` or, without one, of a delete marker.
    current: Option<VersionLabel>,
    object: Option<ObjectInfo>,
    history: Option<Box<History>>,
    /// In ascending upload number.
    uploads: Vec<Upload>,
    completions: CompletionLog,
    /// The highest number of an upload that has left `completions` or of an aborted PutObject.
    /// The record shows how every later upload ended.
    last_forgotten_number: u64,
    invocations: InvocationLog,
    placement: Placement,
    /// The latest date of the versions that have stopped being current.
    removed_modified: Option<Timestamp>,
    /// Of the updates whose flush has failed, in ascending revision.
    commit_times: Vec<CommitTime>,
    /// See [`Self::mark_changed`].
    changes: Option<Box<ChangeLog>>,
    /// Rises with each step of an import from a retired set.
    restoration_count: u64,
    extension: Extension,
    #[serde(skip)]
    optional: KeyFields,
}

impl Versioned for KeyRecord {
    const FORMAT_NAME: &str = "key record";
    const FORMAT_VERSION: u8 = 4;

    fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
        Some(self)
    }

    fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
        Some(self)
    }

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.first() == Some(&KeyRecordV3::FORMAT_VERSION) {
            migrate_from::<KeyRecordV3, _>(bytes)
        } else {
            migrate_from::<KeyRecordV2, _>(bytes)
        }
    }
}

impl KeyRecord {
    /// Returns the empty key until the first upload or prepared transfer.
    pub fn get_key(&self) -> &ObjectKey {
        &self.key
    }

    /// Returns whether the record has no data and nothing to deliver, so that the key may change its
    /// owner.
    pub fn is_empty(&self) -> bool {
        !self.has_versions() && self.uploads.is_empty() && self.is_outbox_empty()
    }

    pub fn get_object(&self) -> Option<&ObjectInfo> {
        self.object.as_ref()
    }

    pub fn into_object(self) -> Option<ObjectInfo> {
        self.object
    }

    /// Returns the open and completing uploads, PutObjects included, in ascending number.
    pub fn get_uploads(&self) -> &[Upload] {
        &self.uploads
    }

    pub fn find_upload(&self, id: UploadId) -> Option<&Upload> {
        self.uploads.iter().find(|upload| upload.id == id)
    }

    pub fn find_upload_by_nonce(&self, nonce: u64) -> Option<&Upload> {
        self.uploads.iter().find(|upload| upload.id.nonce == nonce)
    }

    /// Like [`Self::find_retention`], but keeps all files that this record cannot decide about.
    pub fn get_retention(&self, id: UploadId) -> FileRetention {
        self.find_retention(id).unwrap_or(FileRetention::All)
    }

    /// Issues the next upload number to an open upload. `nonce` must be random.
    pub fn create_upload(
        &mut self,
        key: &ObjectKey,
        nonce: u64,
        initiated: Timestamp,
        kind: UploadKind,
    ) -> Result<UploadId, KeyError> {
        let has_same_kind = |upload: &&Upload| discriminant(&upload.kind) == discriminant(&kind);
        if self.uploads.iter().filter(has_same_kind).count() >= MAX_UPLOADS_PER_KEY {
            return Err(KeyError::TooManyUploads);
        }
        self.key.clone_from(key);
        self.last_upload_number += 1;
        let id = UploadId { number: self.last_upload_number, nonce };
        self.uploads.push(Upload { id, initiated, kind, state: UploadState::Open, epoch: 0 });
        Ok(id)
    }

    /// Creates the upload of a PutObject. Nobody else adds parts to it, so it starts as
    /// `Completing`, which saves one swap.
    pub fn begin_put(
        &mut self,
        key: &ObjectKey,
        nonce: u64,
        initiated: Timestamp,
        gateway: NodeId,
        conditions: &WriteConditions,
    ) -> Result<(UploadId, CompletionEpoch), KeyError> {
        self.check_conditions(conditions)?;
        let id = self.create_upload(key, nonce, initiated, UploadKind::Put { gateway })?;
        let index = self.uploads.len() - 1;
        Ok((id, self.begin_epoch(index, PartListDigest::default())))
    }

    /// Begins a completion epoch, or joins the running one if it has the same `digest`.
    pub fn begin_completion(
        &mut self,
        id: UploadId,
        digest: PartListDigest,
        conditions: &WriteConditions,
    ) -> Result<CompletionStart, KeyError> {
        if let Some(object) = self.completions.find_object(id, digest) {
            return Ok(CompletionStart::Published(object.clone()));
        }
        let index = self.find_upload_index(id)?;
        self.check_conditions(conditions)?;
        match self.uploads[index].state {
            UploadState::Open => _ = self.begin_epoch(index, digest),
            UploadState::Completing(running) if running == digest => {
                mark_rare_branch!("a Complete joins a running epoch");
            }
            UploadState::Completing(_) => {
                return Err(KeyError::OtherCompletion(self.uploads[index].epoch));
            }
        }
        Ok(CompletionStart::Running(self.uploads[index].clone()))
    }

    /// Ends the upload `object.upload_id` and makes `object` current, if `epoch` is still running.
    /// If a request with the same `digest` has published the upload, returns that result.
    ///
    /// For a PutObject, `object.modified` must be the start of the request by the clock of the set.
    pub fn publish_version(
        &mut self,
        epoch: CompletionEpoch,
        digest: PartListDigest,
        object: ObjectInfo,
        conditions: &WriteConditions,
        policy: &WritePolicy,
    ) -> Result<PublishedObject, KeyError> {
        let id = object.upload_id;
        let Ok(index) = self.find_upload_index(id) else {
            mark_rare_branch!("an upload has ended before its publication");
            return self.get_outcome(id, digest);
        };
        if self.uploads[index].get_running_epoch() != Some(epoch) {
            mark_rare_branch!("an epoch has ended before its publication");
            return Err(KeyError::EpochEnded);
        }
        self.check_conditions(conditions)?;
        self.check_null_version(conditions, policy)?;
        let initiated = self.uploads[index].get_settings().map_or(object.modified, |it| it.created);
        let etag = object.etag;
        let add_object = |record: &mut Self| {
            record.add_object(object, initiated, conditions.find_stamps(), policy)
        };
        self.apply_in_order(conditions.signed_request.as_ref(), &etag, add_object)?;
        let published = self.describe_object().expect("the object has just been added");
        if self.uploads.remove(index).get_settings().is_some() {
            let completion = LoggedCompletion { id, digest, object: published.clone() };
            let forgotten_number = self.completions.add_completion(completion, policy.now);
            self.last_forgotten_number = self.last_forgotten_number.max(forgotten_number);
        }
        Ok(published)
    }

    /// [`Self::publish_version`] in a bucket without settings.
    pub fn publish_object(
        &mut self,
        epoch: CompletionEpoch,
        digest: PartListDigest,
        object: ObjectInfo,
        conditions: &WriteConditions,
    ) -> Result<PublishedObject, KeyError> {
        self.publish_version(epoch, digest, object, conditions, &WritePolicy::default())
    }

    /// Ends `epoch` unpublished, if it is still running. Anyone may do so at any time.
    pub fn reopen_upload(&mut self, id: UploadId, epoch: CompletionEpoch) {
        if let Ok(index) = self.find_upload_index(id)
            && self.uploads[index].epoch == epoch
        {
            self.uploads[index].state = UploadState::Open;
        }
    }

    /// Returns how the upload `id`, which has ended, turned out for a Complete with `digest`.
    pub fn get_outcome(
        &self,
        id: UploadId,
        digest: PartListDigest,
    ) -> Result<PublishedObject, KeyError> {
        match self.completions.find_object(id, digest) {
            Some(object) => Ok(object.clone()),
            None if id.number <= self.last_forgotten_number => Err(KeyError::OutcomeForgotten),
            None => Err(KeyError::NoSuchUpload),
        }
    }

    /// Returns true if the PutObject `id` was published, and false if it was not or that is unknown.
    pub fn was_put_published(&self, id: UploadId) -> bool {
        self.object.as_ref().is_some_and(|object| object.upload_id == id)
            || (self.find_upload(id).is_none()
                && (self.last_forgotten_number + 1..=self.last_upload_number).contains(&id.number))
    }

    /// Ends an open or completing upload unpublished.
    pub fn abort_upload(&mut self, id: UploadId) -> Result<(), KeyError> {
        if self.uploads.remove(self.find_upload_index(id)?).get_settings().is_none() {
            self.last_forgotten_number = self.last_forgotten_number.max(id.number);
        }
        Ok(())
    }

    /// Applies `update` to the holders of the object that the upload `id` published with the
    /// manifest `hash`, if this record holds it. Two Completes of one upload can store different
    /// manifests.
    pub fn update_holders(
        &mut self,
        id: UploadId,
        hash: ManifestHash,
        update: impl FnOnce(&mut Holders),
    ) -> Result<(), KeyError> {
        let current = self.object.as_mut().filter(|object| object.upload_id == id);
        let object =
            current.or_else(|| self.history.as_mut()?.find_version_mut(id)?.object.as_mut());
        update(find_holders(object, hash)?);
        Ok(())
    }

    fn begin_epoch(&mut self, index: usize, digest: PartListDigest) -> CompletionEpoch {
        let upload = &mut self.uploads[index];
        upload.state = UploadState::Completing(digest);
        upload.epoch += 1;
        upload.epoch
    }

    pub fn check_conditions(&self, conditions: &WriteConditions) -> Result<(), KeyError> {
        self.check_expected_current(conditions)?;
        conditions.check_etag(self.object.as_ref().map(|object| &object.etag))
    }

    fn check_expected_current(&self, conditions: &WriteConditions) -> Result<(), KeyError> {
        let current = self.current.map(|label| label.get_unique_id());
        match &conditions.stamped_write {
            Some(write) if write.expected_current != current => Err(KeyError::PreconditionFailed),
            _ => Ok(()),
        }
    }

    fn find_upload_index(&self, id: UploadId) -> Result<usize, KeyError> {
        self.uploads.iter().position(|upload| upload.id == id).ok_or(KeyError::NoSuchUpload)
    }
}

/// Returns the holders of `object`, if it has the manifest `hash`.
pub(super) fn find_holders(
    object: Option<&mut ObjectInfo>,
    hash: ManifestHash,
) -> Result<&mut Holders, KeyError> {
    match object.map(|object| &mut object.data) {
        Some(ObjectData::Sharded { manifest, holders, .. }) if *manifest == hash => Ok(holders),
        _ => Err(KeyError::NoSuchKey),
    }
}

impl From<KeyError> for StoreError {
    fn from(error: KeyError) -> Self {
        match error {
            KeyError::NoSuchKey => Self::NoSuchKey,
            KeyError::NoSuchUpload => Self::NoSuchUpload,
            KeyError::PreconditionFailed => Self::PreconditionFailed,
            KeyError::TooManyUploads => Self::TooManyUploads { limit: MAX_UPLOADS_PER_KEY },
            KeyError::OtherCompletion(_) | KeyError::EpochEnded => Self::Contended,
            KeyError::InvocationReused => Self::InvocationReused,
            KeyError::NoSuchVersion => Self::NoSuchVersion,
            KeyError::DeleteMarker { version, is_named } => {
                Self::DeleteMarker { version, is_named }
            }
            KeyError::Locked => Self::Locked,
            KeyError::RetentionUncertain => Self::RetentionUncertain,
            KeyError::StaleRequest => Self::StaleRequest,
            KeyError::ObjectLockDisabled => Self::ObjectLockDisabled,
            KeyError::ViewOutdated | KeyError::BucketUnconfirmed | KeyError::SourceChanged => {
                Self::Contended
            }
            KeyError::NullVersionProtected => Self::NullVersionProtected,
            KeyError::OutcomeForgotten | KeyError::AlreadyPublished(_) => Self::OutcomeUnknown,
        }
    }
}
