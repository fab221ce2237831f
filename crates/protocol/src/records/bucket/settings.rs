//! What a bucket's owner can configure.

use serde::{Deserialize, Serialize};

use super::lifecycle::LifecycleRule;
use super::versioning::{ObjectLockSettings, Versioning};

/// `Default` describes a new bucket, and every bucket of release 0.1.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketSettings {
    pub versioning: Versioning,
    /// `None` unless object lock is enabled.
    pub object_lock: Option<ObjectLockSettings>,
    pub lifecycle: Vec<LifecycleRule>,
}
