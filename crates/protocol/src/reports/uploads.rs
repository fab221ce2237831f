//! The reports on open uploads.

use std::time::Duration;

use barrow_types::SET_SIZE;
use serde::{Deserialize, Serialize};

use super::{DegradedObject, HolderHistogram};

/// The open uploads that have parts. An upload has as many live holders as its weakest part that
/// is not work in progress.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct UploadStatus {
    pub by_live_holders: HolderHistogram,
    /// Those of `by_live_holders` that are below 9 only because disks have yet to be examined.
    pub unexamined_by_live_holders: HolderHistogram,
    /// Uploads with files to examine or shards to rebuild, unless their repair keeps failing.
    pub pending_count: u64,
    /// By member, the bytes of the overdue shards that its live disk lacks and that can be rebuilt.
    pub missing_bytes: [u64; SET_SIZE],
    /// Uploads that have fewer than 9 live holders, or whose repair keeps failing.
    pub problem_count: u64,
    /// The first of those.
    pub named: Vec<DegradedUpload>,
}

impl UploadStatus {
    /// Returns `by_live_holders` without the uploads whose risk is unknown.
    pub fn count_examined(&self) -> HolderHistogram {
        std::array::from_fn(|count| {
            self.by_live_holders[count] - self.unexamined_by_live_holders[count]
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DegradedUpload {
    pub upload_id: String,
    pub object: DegradedObject,
}

/// An upload's rate is the average over this time. One without a part in it is idle.
pub const UPLOAD_RATE_WINDOW: Duration = Duration::from_mins(1);

#[derive(Default, Serialize, Deserialize)]
pub struct UploadList {
    /// Includes the uploads past the limit.
    pub upload_count: usize,
    pub uploads: Vec<UploadProgress>,
    /// The sets that did not answer, whose uploads are neither listed nor counted.
    pub unavailable_sets: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct UploadProgress {
    /// `bucket/key`.
    pub name: String,
    pub upload_id: String,
    pub set: u32,
    pub initiated_unix_ms: u64,
    pub age_seconds: u64,
    pub part_count: usize,
    pub size: u64,
    pub bytes_per_second: u64,
    /// `None` before the first part.
    pub seconds_since_last_part: Option<u64>,
    pub is_idle: bool,
    /// Live disks that hold or are writing every part. `None` if too few have been examined, and
    /// the parts may then be outdated.
    pub common_holder_count: Option<usize>,
}
