//! What the objects of each bucket occupy. The field names are the JSON interface.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::records::{ObjectName, ObjectSummary, decode_summary};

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

impl Usage {
    /// Adds the object of an index entry. A summary of an unknown format adds no bytes.
    pub fn count_object(&mut self, name: &ObjectName, summary: &[u8]) {
        let bytes = decode_summary(summary).map_or(0, |summary: ObjectSummary| summary.size);
        let totals = if name.version.is_some() { &mut self.noncurrent } else { &mut self.current };
        *totals += ObjectTotals { object_count: 1, bytes };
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
