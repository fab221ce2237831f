//! What the objects of each bucket occupy. The field names are the JSON interface.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use barrow_consensus::IndexEntry;
use barrow_disk_types::{GroupTotals, IndexTotals};
use barrow_types::encoding::decode_value;
use serde::{Deserialize, Serialize};

use crate::records::{
    ALL_OBJECTS_SCOPE, EXISTING_RULES_SCOPE, OUTBOX_SCOPE, ObjectSummary, QUOTA_SCOPE,
    QueueSummary, TargetName, decode_summary, find_overridden_key,
};

/// By bucket name. A bucket without objects, parts and a quota is absent.
pub type BucketUsages = BTreeMap<String, Usage>;

/// Sizes count the bytes of objects, not of shards. Delete markers do not count.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    pub current: ObjectTotals,
    pub noncurrent: ObjectTotals,
    /// The open multipart uploads that have parts.
    pub uploads: ObjectTotals,
    pub quota_bytes: Option<u64>,
}

/// How much of its quota a bucket uses, in one set or in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUsage {
    pub quota_bytes: u64,
    pub used_bytes: u64,
}

impl QuotaUsage {
    /// A quota of 0 is always exceeded.
    pub fn is_exceeded(self) -> bool {
        self.used_bytes >= self.quota_bytes
    }

    /// Is at least 1 if the quota is exceeded.
    pub fn compute_used_ratio(self) -> f64 {
        if self.quota_bytes == 0 { 1.0 } else { self.used_bytes as f64 / self.quota_bytes as f64 }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ObjectTotals {
    pub object_count: u64,
    pub bytes: u64,
}

/// Groups the objects by bucket, and by whether they are current: a group is the start of their index
/// keys, up to the `/` or `?`. Unflushed updates do not count, and an unknown format adds no bytes.
/// A quota is a group by itself, so that a report finds it without a scan. So are the queues of one
/// webhook or remote, and the digest of a bucket's rules for existing versions.
pub fn classify_entry(IndexEntry { key, summary }: &IndexEntry) -> Option<(&[u8], u64)> {
    if [QUOTA_SCOPE, EXISTING_RULES_SCOPE].iter().any(|scope| key.starts_with(scope.as_bytes())) {
        return Some((key, decode_value("bucket index entry", summary).ok()?));
    }
    if key.starts_with(OUTBOX_SCOPE.as_bytes()) {
        let group = &key[..=key.iter().position(|&byte| byte == b'/')?];
        return Some((
            group,
            decode_summary(summary).map_or(0, |summary: QueueSummary| summary.size),
        ));
    }
    if !key.starts_with(ALL_OBJECTS_SCOPE.as_bytes()) || find_overridden_key(key).is_some() {
        return None;
    }
    let group = &key[..=key.iter().position(|byte| b"/?".contains(byte))?];
    Some((group, decode_summary(summary).map_or(0, |summary: ObjectSummary| summary.size)))
}

/// `totals` has the groups of [`classify_entry`].
pub fn compute_bucket_usages(totals: IndexTotals) -> BucketUsages {
    let mut buckets = BucketUsages::new();
    for (mut group, GroupTotals { entry_count, size }) in totals {
        if let Some(bucket) = group.strip_prefix(QUOTA_SCOPE.as_bytes()) {
            let bucket = String::from_utf8_lossy(bucket).into_owned();
            buckets.entry(bucket).or_default().quota_bytes = Some(size);
            continue;
        }
        if !group.starts_with(ALL_OBJECTS_SCOPE.as_bytes()) {
            continue;
        }
        let is_current = group.pop() == Some(b'/');
        let bucket = String::from_utf8_lossy(&group[ALL_OBJECTS_SCOPE.len()..]);
        let usage = buckets.entry(bucket.into_owned()).or_default();
        let totals = if is_current { &mut usage.current } else { &mut usage.noncurrent };
        *totals = ObjectTotals { object_count: entry_count, bytes: size };
    }
    buckets
}

/// Returns each target that has queues, with their count and the sum of [`QueueSummary::size`].
pub fn list_queue_totals(totals: &IndexTotals) -> Vec<(TargetName, GroupTotals)> {
    totals.iter().filter_map(|(group, &it)| Some((TargetName::from_scope(group)?, it))).collect()
}

/// Returns each bucket whose replication rules apply to existing versions, with its revision.
pub fn list_existing_rules(totals: &IndexTotals) -> Vec<(String, u64)> {
    let decode_group = |(group, totals): (&Vec<u8>, &GroupTotals)| {
        let bucket = str::from_utf8(group).ok()?.strip_prefix(EXISTING_RULES_SCOPE)?;
        Some((bucket.to_owned(), totals.size))
    };
    totals.iter().filter_map(decode_group).collect()
}

impl ObjectTotals {
    pub fn add_object(&mut self, bytes: u64) {
        *self += Self { object_count: 1, bytes };
    }
}

impl Usage {
    pub fn get_object_count(&self) -> u64 {
        self.current.object_count + self.noncurrent.object_count
    }

    /// Returns the bytes that count toward a quota.
    pub fn get_total_bytes(&self) -> u64 {
        self.current.bytes + self.noncurrent.bytes + self.uploads.bytes
    }

    pub fn get_quota_usage(&self) -> Option<QuotaUsage> {
        Some(QuotaUsage { quota_bytes: self.quota_bytes?, used_bytes: self.get_total_bytes() })
    }

    /// Returns each total with its value of the metric label `versions`.
    pub fn list_totals(self) -> [(&'static str, ObjectTotals); 2] {
        [("current", self.current), ("noncurrent", self.noncurrent)]
    }
}

impl AddAssign for ObjectTotals {
    fn add_assign(&mut self, other: Self) {
        self.object_count += other.object_count;
        self.bytes += other.bytes;
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.current += other.current;
        self.noncurrent += other.noncurrent;
        self.uploads += other.uploads;
        // Every set has the same quota, except while it changes.
        self.quota_bytes = self.quota_bytes.max(other.quota_bytes);
    }
}
