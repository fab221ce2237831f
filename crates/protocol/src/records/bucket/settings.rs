//! What a bucket's owner can configure.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::cors::CorsRule;
use super::lifecycle::LifecycleRule;
use super::versioning::{ObjectLockSettings, Versioning};

/// `Default` describes a new bucket, and every bucket of release 0.1.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketSettings {
    pub versioning: Versioning,
    /// `None` unless object lock is enabled.
    pub object_lock: Option<ObjectLockSettings>,
    pub lifecycle: Vec<LifecycleRule>,
    pub cors: Vec<CorsRule>,
    pub tags: BTreeMap<String, String>,
    pub public_access_block: Option<PublicAccessBlock>,
    pub object_ownership: Option<ObjectOwnership>,
}

/// Every value holds without enforcement, because no bucket or object can be made public.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicAccessBlock {
    pub blocks_public_acls: bool,
    pub ignores_public_acls: bool,
    pub blocks_public_policy: bool,
    pub restricts_public_buckets: bool,
}

/// All values have the same effect, because one account owns every bucket and writes every object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ObjectOwnership {
    BucketOwnerEnforced,
    BucketOwnerPreferred,
    ObjectWriter,
}
