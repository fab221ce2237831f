//! The versions of a key, and the register that each noncurrent one has.
//!
//! The key's record decides every change of every version. It holds the current version, and a
//! [`VersionUpdate`] for each other version that it has changed. An update is *flushed* to the
//! version's own register, and only then *evicted* from the key's record. So a version is what the
//! key's record says or, if that says nothing, what its [`VersionRecord`] says afterwards.

mod index;
mod invariants;
mod policy;

use barrow_types::encoding::{DecodeError, Versioned};
use barrow_types::optional_fields::{OptionalFields, TaggedValues};
use barrow_types::{Holders, ManifestHash, ObjectInfo, ObjectKey, Timestamp, UploadId, VersionId};
use serde::{Deserialize, Serialize};

pub use self::index::*;
pub use self::policy::*;
use super::delivery::{CopyDetails, CopyStates, Stamps};
use super::key::{FileRetention, KeyError, find_holders};

/// What never changes about a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionLabel {
    /// The upload that published the object. A delete marker takes an upload number too.
    pub upload: UploadId,
    /// The order of publication. It is at least `published`, so that it does not repeat after the
    /// reset of a set, or 0 for an object of release 0.1.0.
    pub sequence: u64,
    pub is_null: bool,
    /// What clients see as `LastModified`.
    pub modified: Timestamp,
    /// By the clock of the set.
    pub published: Timestamp,
}

impl VersionLabel {
    /// Set in the nonce of a delete marker that a lifecycle rule has added. The other bits are a time.
    pub(crate) const EXPIRY_FLAG: u64 = 1 << 63;

    /// Describes an object of a key that has no history.
    pub fn from_unversioned(object: &ObjectInfo, published: Timestamp) -> Self {
        let (upload, modified) = (object.upload_id, object.modified);
        Self { upload, sequence: 0, is_null: true, modified, published }
    }

    pub fn get_version_id(&self) -> VersionId {
        if self.is_null { VersionId::Null } else { self.get_unique_id() }
    }

    /// Unlike `null`, this id never names another version later.
    pub fn get_unique_id(&self) -> VersionId {
        VersionId::Unique { sequence: self.sequence, upload: self.upload }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    pub label: VersionLabel,
    /// Since when it is noncurrent, by the clock of the set. `None` if it is current.
    pub replaced: Option<Timestamp>,
    /// `None` for a delete marker.
    pub object: Option<ObjectInfo>,
    /// The record that holds the version stores this in an optional field.
    #[serde(skip)]
    pub copies: CopyStates,
    /// The same holds for these.
    #[serde(skip)]
    pub stamps: Stamps,
}

/// The stored form of what cluster version 6 has added to a version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct StoredStamps {
    stamps: Stamps,
    /// In the order of the version's [`CopyStates`], or empty if all have the default value.
    details: Vec<CopyDetails>,
}

impl StoredStamps {
    pub fn new(stamps: &Stamps, copies: &CopyStates) -> Self {
        let details = copies.values().map(|state| state.details);
        let has_details = details.clone().any(|it| it != CopyDetails::default());
        Self { stamps: stamps.clone(), details: details.filter(|_| has_details).collect() }
    }

    /// Adds the details to `copies`, and returns the stamps.
    pub fn unpack_stamps(self, copies: &mut CopyStates) -> Stamps {
        copies.values_mut().zip(self.details).for_each(|(state, details)| state.details = details);
        self.stamps
    }
}

/// A new value for the register of one version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionUpdate {
    pub label: VersionLabel,
    /// Rises with each update of the key, so that a delayed flush cannot undo a later one.
    pub revision: u64,
    /// `None` if the version has been deleted.
    pub version: Option<Version>,
}

/// The value of a version's register.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionRecord {
    key: ObjectKey,
    revision: u64,
    version: Option<Version>,
    /// When [`Version::replaced`] was first stored here, by the clock of the set.
    replacement_flushed: Timestamp,
}

impl Versioned for VersionRecord {
    const FORMAT_NAME: &str = "version record";
    const FORMAT_VERSION: u8 = 1;

    fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
        Some(self)
    }

    fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
        Some(self)
    }
}

barrow_types::optional_fields! {
    /// The stored form of the fields that a version has gained since its last format version.
    #[derive(Debug, Default, Deserialize)]
    pub struct VersionFields {
        10 => copies: CopyStates,
        11 => stamps: StoredStamps,
        70 => additional_crc64: Option<u64>,
    }
}

impl OptionalFields for VersionRecord {
    fn to_tagged_values(&self) -> TaggedValues {
        let copies = self.version.as_ref().map(|it| it.copies.clone()).unwrap_or_default();
        let additional_crc64 =
            self.version.as_ref().and_then(|it| it.object.as_ref()?.additional_crc64);
        let stamps = self.version.as_ref().map(|it| StoredStamps::new(&it.stamps, &it.copies));
        VersionFields { copies, stamps: stamps.unwrap_or_default(), additional_crc64 }
            .to_tagged_values()
    }

    fn set_tagged_values(
        &mut self,
        format: &'static str,
        values: &TaggedValues,
    ) -> Result<(), DecodeError> {
        let mut fields = VersionFields::default();
        fields.set_tagged_values(format, values)?;
        let version = self.version.as_mut().ok_or(DecodeError::Malformed { format })?;
        version.copies = fields.copies;
        version.stamps = fields.stamps.unpack_stamps(&mut version.copies);
        if let Some(object) = &mut version.object {
            object.additional_crc64 = fields.additional_crc64;
        }
        Ok(())
    }
}

impl VersionRecord {
    pub fn get_key(&self) -> &ObjectKey {
        &self.key
    }

    pub fn into_version(self) -> Option<Version> {
        self.version
    }

    /// Returns `None` while the version is current, because the key's record then has its holders.
    pub fn get_noncurrent_object(&self) -> Option<&ObjectInfo> {
        self.version.as_ref().filter(|version| version.replaced.is_some())?.object.as_ref()
    }

    /// Returns since when the version is certainly noncurrent, if it was replaced at `replaced`.
    /// A gateway reads that time before its swap, and may pause for days in between.
    pub fn find_noncurrent_start(&self, replaced: Timestamp) -> Option<Timestamp> {
        (self.get_replaced() == Some(replaced)).then(|| replaced.max(self.replacement_flushed))
    }

    /// Continues [`KeyRecord::find_retention`](super::KeyRecord::find_retention). It is valid only
    /// on a committed value that was read after the key's record.
    pub fn get_retention(&self) -> FileRetention {
        FileRetention::from_object(self.version.as_ref().and_then(|it| it.object.as_ref()))
    }

    /// Stores `update`, unless the register has it or a later one. `now` is the clock of the set
    /// after the key's record has committed `update`.
    pub fn apply_update(&mut self, key: &ObjectKey, update: &VersionUpdate, now: Timestamp) {
        if update.revision <= self.revision {
            return;
        }
        let mut version = update.version.clone();
        // Repair records holders here directly, so those of `update` may be older.
        if let Some(stored) = self.get_noncurrent_object()
            && self.has_version(update.label)
            && let Some(object) = version.as_mut().and_then(|version| version.object.as_mut())
        {
            object.data = stored.data.clone();
        }
        let is_same_replacement =
            version.as_ref().and_then(|it| it.replaced) == self.get_replaced();
        let replacement_flushed = if is_same_replacement { self.replacement_flushed } else { now };
        let key = if version.is_some() { key.clone() } else { ObjectKey::default() };
        *self = Self { key, revision: update.revision, version, replacement_flushed };
    }

    /// Removes the version with `label`, which its key's record does not know. The revision stays,
    /// so that the register accepts a later publication of the same upload.
    pub fn delete_orphan(&mut self, label: VersionLabel) {
        if self.has_version(label) {
            *self = Self { revision: self.revision, ..Self::default() };
        }
    }

    /// Applies `update` to the holders of the object, if it has the manifest `hash`.
    pub fn update_holders(
        &mut self,
        hash: ManifestHash,
        update: impl FnOnce(&mut Holders),
    ) -> Result<(), KeyError> {
        update(find_holders(self.version.as_mut().and_then(|it| it.object.as_mut()), hash)?);
        Ok(())
    }

    /// A reset can reopen a published upload, whose next version has another label and manifest.
    fn has_version(&self, label: VersionLabel) -> bool {
        self.version.as_ref().is_some_and(|version| version.label == label)
    }

    fn get_replaced(&self) -> Option<Timestamp> {
        self.version.as_ref()?.replaced
    }
}
