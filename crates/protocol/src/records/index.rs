//! The index entries that key and bucket records contribute to each disk's ordered index.
//!
//! | Index key | Summary |
//! |---|---|
//! | `a` access key id | None. `create-key` has created that key |
//! | `b` bucket | [`BucketSummary`] |
//! | `c` home set `/` bucket `/` key | None. The set owns or may adopt a key of that other set |
//! | `q` bucket | The bucket's quota in bytes |
//! | `r` bucket | [`BucketSummary`] of the set's copy |
//! | `s` bucket | None. A request has changed or deleted the bucket, or tried to |
//! | `o` bucket `/` key | [`ObjectSummary`] |
//! | `u` bucket `/` key | One [`IndexedUpload`] for each upload of the key |
//! | `x` and [more](super::IndexedQueue) | [`QueueSummary`](super::QueueSummary) of one queue in a key's outbox |
//! | `y` bucket | A digest of the replication rules that apply to existing versions |
//!
//! Disks may still have keys that start with `d` or `e`, which releases up to 0.4.0 wrote.

use barrow_consensus::IndexEntry;
use barrow_types::encoding::{Versioned, encode_value};
use barrow_types::{
    ChecksumAlgorithm, ChecksumType, ETag, ObjectInfo, ObjectKey, SetId, Timestamp, UploadId,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::bucket::{BucketCopy, BucketGeneration, BucketInfo, BucketRecord};
use super::delivery::create_existing_rules_entry;
use super::demand::SpaceDemand;
use super::invariants::Invariants;
use super::key::{CompletionEpoch, KeyRecord, Upload};
use super::register::RegisterRecord;
use super::summary::{IndexedUploads, encode_summary};
use super::version::VersionLabel;

pub const BUCKET_SCOPE: &str = "b";
pub const BUCKET_COPY_SCOPE: &str = "r";
pub const CHANGED_BUCKET_SCOPE: &str = "s";
pub const QUOTA_SCOPE: &str = "q";
pub const ALL_OBJECTS_SCOPE: &str = "o";
pub const ALL_UPLOADS_SCOPE: &str = "u";

/// Returns the string that precedes the key in the index keys of the objects of `bucket`.
pub fn format_object_scope(bucket: &str) -> String {
    format!("{ALL_OBJECTS_SCOPE}{bucket}/")
}

/// Returns the string that precedes the key in the index keys of the uploads of `bucket`.
pub fn format_upload_scope(bucket: &str) -> String {
    format!("{ALL_UPLOADS_SCOPE}{bucket}/")
}

/// Returns the string that precedes `bucket/key` in the index keys of claims on the keys of `home`,
/// or on any key if that is `None`.
pub fn format_claim_scope(home: Option<SetId>) -> String {
    home.map_or("c".into(), |home| format!("c{}/", home.0))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexedUpload {
    pub summary: UploadSummary,
    /// `None` for a PutObject.
    pub bucket_generation: Option<BucketGeneration>,
    pub running_epoch: Option<CompletionEpoch>,
}

impl From<&Upload> for IndexedUpload {
    fn from(upload: &Upload) -> Self {
        let settings = upload.get_settings();
        let checksum = settings.and_then(|settings| settings.checksum);
        Self {
            summary: UploadSummary { id: upload.id, initiated: upload.initiated, checksum },
            bucket_generation: settings.map(|settings| settings.bucket_generation),
            running_epoch: upload.get_running_epoch(),
        }
    }
}

impl ObjectSummary {
    pub fn new(object: &ObjectInfo, label: &VersionLabel, is_versioned: bool) -> Self {
        let ObjectInfo { size, etag, modified, .. } = *object;
        let checksum = object.checksum.as_ref().map(|(kind, value)| (*kind, value.algorithm));
        Self { size, etag, modified, checksum, published: label.published, is_versioned }
    }
}

impl RegisterRecord for KeyRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        let ObjectKey { bucket, key } = self.get_key();
        let mut entries: Vec<_> = self.list_history_entries().collect();
        if let home @ Some(_) = self.get_claimed_home() {
            let key = format!("{}{bucket}/{key}", format_claim_scope(home)).into();
            entries.push(IndexEntry { key, summary: Bytes::new() });
        }
        if let Some((object, label)) = self.get_object().zip(self.get_current_label()) {
            entries.push(create_entry(
                format_object_scope(bucket) + key,
                &ObjectSummary::new(object, label, self.has_history()),
            ));
        }
        if !self.get_uploads().is_empty() {
            let uploads = IndexedUploads(self.get_uploads().iter().map(Into::into).collect());
            entries.push(create_entry(format_upload_scope(bucket) + key, &uploads));
        }
        entries.extend(self.list_update_entries());
        entries.extend(self.list_indexed_queues().map(|queue| queue.to_entry()));
        entries
    }

    fn get_space_demand(&self, previous: &Self) -> SpaceDemand {
        SpaceDemand::from_key_change(previous, self)
    }

    fn check_transition(&self, previous: &Self) -> Invariants {
        self.check_invariants(previous)
    }
}

impl RegisterRecord for BucketRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        list_bucket_entries(BUCKET_SCOPE, self)
    }

    fn get_space_demand(&self, previous: &Self) -> SpaceDemand {
        SpaceDemand::from_bucket_change(previous, self)
    }
}

impl RegisterRecord for BucketCopy {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        list_bucket_entries(BUCKET_COPY_SCOPE, self.get_record())
    }
}

fn list_bucket_entries(scope: &str, record: &BucketRecord) -> Vec<IndexEntry> {
    let buckets = record.get_bucket().into_iter().map(BucketSummary::from);
    let entries = buckets.map(|bucket| create_entry(scope.to_owned() + &bucket.name, &bucket));
    let changed_key = record.get_changed_name().map(|name| format!("{CHANGED_BUCKET_SCOPE}{name}"));
    let quota = record.get_bucket().zip(record.get_quota_bytes()).map(|(bucket, quota_bytes)| {
        let key = format!("{QUOTA_SCOPE}{}", bucket.name).into();
        IndexEntry { key, summary: encode_value(&quota_bytes) }
    });
    entries
        .chain(quota)
        .chain(create_existing_rules_entry(record))
        .chain(changed_key.map(|key| IndexEntry { key: key.into(), summary: Bytes::new() }))
        .collect()
}

fn create_entry(key: String, summary: &impl Versioned) -> IndexEntry {
    IndexEntry { key: key.into(), summary: encode_summary(summary) }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSummary {
    pub name: String,
    pub owner: String,
    pub created: Timestamp,
    pub generation: BucketGeneration,
}

impl From<&BucketInfo> for BucketSummary {
    fn from(bucket: &BucketInfo) -> Self {
        let BucketInfo { created, generation, .. } = *bucket;
        Self { name: bucket.name.clone(), owner: bucket.owner.clone(), created, generation }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub size: u64,
    pub etag: ETag,
    pub modified: Timestamp,
    pub checksum: Option<(ChecksumType, ChecksumAlgorithm)>,
    /// By the clock of the set.
    pub published: Timestamp,
    /// Whether the key has a history, and so an index entry that lists its versions.
    pub is_versioned: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadSummary {
    pub id: UploadId,
    pub initiated: Timestamp,
    pub checksum: Option<(ChecksumType, ChecksumAlgorithm)>,
}
