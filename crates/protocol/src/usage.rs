//! What the objects of each bucket occupy. The field names are the JSON interface.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use barrow_consensus::IndexEntry;
use barrow_disk::registers::{GroupTotals, IndexTotals};
use serde::{Deserialize, Serialize};

use crate::records::{ALL_OBJECTS_SCOPE, ObjectSummary, decode_summary, find_overridden_key};

/// By bucket name. A bucket without objects is absent.
pub type BucketUsages = BTreeMap<String, Usage>;

/// Sizes count the bytes of objects, not of shards. Delete markers and open uploads do not count.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub current: ObjectTotals,
    pub noncurrent: ObjectTotals,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ObjectTotals {
    pub object_count: u64,
    pub bytes: u64,
}

/// Groups the objects by bucket, and by whether they are current: a group is the start of their index
/// keys, up to the `/` or `?`. Unflushed updates do not count, and an unknown format adds no bytes.
pub fn classify_entry(IndexEntry { key, summary }: &IndexEntry) -> Option<(&[u8], u64)> {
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
        let is_current = group.pop() == Some(b'/');
        let bucket = String::from_utf8_lossy(&group[ALL_OBJECTS_SCOPE.len()..]);
        let usage = buckets.entry(bucket.into_owned()).or_default();
        let totals = if is_current { &mut usage.current } else { &mut usage.noncurrent };
        *totals = ObjectTotals { object_count: entry_count, bytes: size };
    }
    buckets
}

impl Usage {
    pub fn get_object_count(&self) -> u64 {
        self.current.object_count + self.noncurrent.object_count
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
    }
}
