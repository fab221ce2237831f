//! What a bucket's owner can configure.

use serde::{Deserialize, Serialize};

/// `Default` describes a new bucket, and every bucket of release 0.1.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketSettings {}
