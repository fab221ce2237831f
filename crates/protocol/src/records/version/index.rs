//! The index entries of versions.
//!
//! | Index key | Owner | Summary |
//! |---|---|---|
//! | `k` bucket `/` key | A key with a history | [`HistorySummary`] |
//! | `p` bucket `/` key | A key with updates to flush | The lowest revision |
//! | `v` bucket `/` key `0xfe` position | A version, newest first | [`VersionSummary`] |
//! | `o` bucket `?` version id `/` key | A noncurrent object | [`ObjectSummary`] |
//! | `o` bucket `?` version id `!/` key | A key, for each update to flush | The same, or none |
//!
//! The last two are outside every bucket's listing, but within the scope that repair and status
//! scan. An update's entry directly precedes the entry of the version's own register, and overrides
//! it. It has no summary unless the version is a noncurrent object.

use std::fmt;

use barrow_consensus::{IndexEntry, Payload};
use barrow_types::encoding::{DecodeError, Versioned, encode_value};
use barrow_types::{ObjectInfo, ObjectKey, Timestamp, UploadRef, VersionId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Version, VersionLabel, VersionRecord};
use crate::records::SpaceDemand;
use crate::records::index::{ALL_OBJECTS_SCOPE, ObjectSummary};
use crate::records::invariants::Invariants;
use crate::records::key::KeyRecord;
use crate::records::register::RegisterRecord;
use crate::records::summary::encode_summary;

pub const ALL_HISTORIES_SCOPE: &str = "k";
pub const UNFLUSHED_SCOPE: &str = "p";
/// No UTF-8 text has this byte.
const KEY_TERMINATOR: u8 = 0xfe;
/// Follows the version id in the entry of an update. It sorts before the slash.
const UPDATE_SUFFIX: &str = "!";

/// Returns the string that precedes the key in the index keys of the histories of `bucket`.
pub fn format_history_scope(bucket: &str) -> String {
    format!("{ALL_HISTORIES_SCOPE}{bucket}/")
}

/// Returns the string that precedes the key in the index keys of the versions of `bucket`.
pub fn format_version_scope(bucket: &str) -> String {
    format!("v{bucket}/")
}

/// Returns the string that precedes the key in the index keys of `bucket`'s keys with updates.
pub fn format_unflushed_scope(bucket: &str) -> String {
    format!("{UNFLUSHED_SCOPE}{bucket}/")
}

/// Returns the prefix of the index keys of the versions of `key`, followed by `position`.
pub fn format_version_key(key: &ObjectKey, position: &str) -> Bytes {
    let name = format_version_scope(&key.bucket) + &key.key;
    [name.as_bytes(), &[KEY_TERMINATOR], position.as_bytes()].concat().into()
}

/// Returns a position that sorts lower for a higher `sequence`.
pub fn format_version_position(sequence: u64) -> String {
    format!("{:016x}", !sequence)
}

/// Returns the object key in `name`, which is an index key without its scope.
pub fn parse_indexed_key(name: &[u8]) -> String {
    let key = name.split(|&byte| byte == KEY_TERMINATOR).next().unwrap_or_default();
    String::from_utf8_lossy(key).into_owned()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSummary {
    pub label: VersionLabel,
    /// `None` for the current version.
    pub replaced: Option<Timestamp>,
    /// `None` for a delete marker.
    pub object: Option<ObjectSummary>,
}

impl VersionSummary {
    pub fn new(
        label: VersionLabel,
        replaced: Option<Timestamp>,
        object: Option<&ObjectInfo>,
    ) -> Self {
        Self { label, replaced, object: object.map(|it| ObjectSummary::new(it, &label, true)) }
    }
}

impl From<&Version> for VersionSummary {
    fn from(version: &Version) -> Self {
        Self::new(version.label, version.replaced, version.object.as_ref())
    }
}

impl Versioned for VersionSummary {
    const FORMAT_NAME: &str = "version index entry";
    const FORMAT_VERSION: u8 = 1;
}

/// What a key's record knows of its versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistorySummary {
    pub current: VersionSummary,
    /// An estimate.
    pub noncurrent_count: u64,
    /// Whether `updates` may lack a noncurrent version.
    pub has_archive: bool,
    /// The sequence of the null version, if there is one.
    pub null_sequence: Option<u64>,
    /// By sequence, the versions whose own index entries are outdated. `None` is a deleted one.
    pub updates: Vec<(u64, Option<VersionSummary>)>,
}

impl Versioned for HistorySummary {
    const FORMAT_NAME: &str = "history index entry";
    const FORMAT_VERSION: u8 = 1;
}

impl KeyRecord {
    pub(crate) fn list_history_entries(&self) -> impl Iterator<Item = IndexEntry> {
        let ObjectKey { bucket, key } = self.get_key();
        let history = self.summarize_history().map(|summary| IndexEntry {
            key: (format_history_scope(bucket) + key).into(),
            summary: encode_summary(&summary),
        });
        let unflushed = self.get_updates().first().map(|update| IndexEntry {
            key: (format_unflushed_scope(bucket) + key).into(),
            summary: encode_value(&update.revision),
        });
        history.into_iter().chain(unflushed)
    }

    pub(crate) fn list_update_entries(&self) -> impl Iterator<Item = IndexEntry> {
        self.get_updates().iter().map(|update| {
            let version = update.version.as_ref().filter(|version| version.replaced.is_some());
            let object = version.and_then(|version| version.object.as_ref());
            create_object_entry(self.get_key(), &update.label, UPDATE_SUFFIX, object)
        })
    }
}

fn create_object_entry(
    ObjectKey { bucket, key }: &ObjectKey,
    label: &VersionLabel,
    suffix: &str,
    object: Option<&ObjectInfo>,
) -> IndexEntry {
    let summary = object.map(|object| encode_summary(&ObjectSummary::new(object, label, true)));
    let key = format!("{ALL_OBJECTS_SCOPE}{bucket}?{}{suffix}/{key}", label.get_unique_id());
    IndexEntry { key: key.into(), summary: summary.unwrap_or_default() }
}

/// Returns the index key that `index_key` overrides, if it is that of an update.
pub fn find_overridden_key(index_key: &[u8]) -> Option<Vec<u8>> {
    let (scope, key) = index_key.split_at(index_key.iter().position(|&byte| byte == b'/')?);
    Some([scope.strip_suffix(UPDATE_SUFFIX.as_bytes())?, key].concat())
}

/// Selects one entry for each object from an ordered scan of [`ALL_OBJECTS_SCOPE`].
#[derive(Default)]
pub struct ObjectEntryFilter {
    /// The index key that the previous entry overrides.
    overridden: Option<Vec<u8>>,
}

impl ObjectEntryFilter {
    pub fn accept_entry(&mut self, index_key: &[u8], summary: &[u8]) -> bool {
        let previous = std::mem::replace(&mut self.overridden, find_overridden_key(index_key));
        !summary.is_empty() && previous.as_deref() != Some(index_key)
    }
}

impl RegisterRecord for VersionRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        let Some(version @ Version { label, .. }) = &self.version else { return Vec::new() };
        let position = format!("{}{}", format_version_position(label.sequence), label.upload);
        let mut entries = vec![IndexEntry {
            key: format_version_key(&self.key, &position),
            summary: encode_summary(&VersionSummary::from(version)),
        }];
        if let Some(object) = self.get_noncurrent_object() {
            entries.push(create_object_entry(&self.key, label, "", Some(object)));
        }
        entries
    }

    fn get_space_demand(&self, previous: &Self) -> SpaceDemand {
        match (&previous.version, &self.version) {
            (None, Some(_)) => SpaceDemand::VersionRegister,
            _ => SpaceDemand::Essential,
        }
    }

    fn check_transition(&self, previous: &Self) -> Invariants {
        self.check_invariants(previous)
    }
}

/// The name of a current or a noncurrent object.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ObjectName {
    pub key: ObjectKey,
    /// `None` for the current object.
    pub version: Option<VersionId>,
}

impl ObjectName {
    /// Returns `None` unless `index_key` is in [`ALL_OBJECTS_SCOPE`].
    pub fn from_index_key(index_key: &[u8]) -> Option<Self> {
        let name = str::from_utf8(index_key).ok()?.strip_prefix(ALL_OBJECTS_SCOPE)?;
        let (bucket, key) = name.split_once('/')?;
        let (bucket, version) = match bucket.split_once('?') {
            Some((bucket, id)) => (bucket, Some(id.trim_end_matches(UPDATE_SUFFIX).parse().ok()?)),
            None => (bucket, None),
        };
        Some(Self { key: ObjectKey::new(bucket, key), version })
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.key)?;
        self.version.map_or(Ok(()), |id| write!(formatter, " (version {id})"))
    }
}

/// The object whose holders a register records.
pub struct HeldObject {
    pub upload: UploadRef,
    pub object: ObjectInfo,
    /// Whether another register may have recorded its holders before.
    pub is_versioned: bool,
}

impl HeldObject {
    /// Returns the noncurrent objects in `payload` that their own registers may not have yet.
    pub fn list_unflushed(payload: &Payload) -> Result<Vec<Self>, DecodeError> {
        let mut keys = payload.index_entries.iter().map(|entry| &entry.key);
        if !keys.any(|key| key.starts_with(UNFLUSHED_SCOPE.as_bytes())) {
            return Ok(Vec::new());
        }
        let record = KeyRecord::from_bytes(&payload.body)?;
        let versions = record.get_updates().iter().filter_map(|update| update.version.clone());
        let objects = versions.filter_map(|version| version.replaced.and(version.object));
        Ok(objects.map(|object| Self::new(record.get_key(), object, true)).collect())
    }

    fn new(key: &ObjectKey, object: ObjectInfo, is_versioned: bool) -> Self {
        Self { upload: UploadRef::new(key, object.upload_id), object, is_versioned }
    }

    /// `payload` is the value of any register.
    pub fn from_payload(payload: &Payload) -> Result<Option<Self>, DecodeError> {
        let keys = payload.index_entries.iter().map(|entry| &entry.key);
        let mut keys = keys.filter(|key| find_overridden_key(key).is_none());
        let Some(name) = keys.find_map(|key| ObjectName::from_index_key(key)) else {
            return Ok(None);
        };
        let (is_versioned, object) = if name.version.is_some() {
            (true, VersionRecord::from_bytes(&payload.body)?.version.and_then(|it| it.object))
        } else {
            let record = KeyRecord::from_bytes(&payload.body)?;
            (record.has_history(), record.into_object())
        };
        Ok(object.map(|object| Self::new(&name.key, object, is_versioned)))
    }
}
