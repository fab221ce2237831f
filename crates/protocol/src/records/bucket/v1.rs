//! Version 1 of the bucket record, as release 0.1.0 wrote it. Never change these definitions.

use barrow_types::Timestamp;
use barrow_types::encoding::Versioned;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct BucketRecord {
    last_number: u64,
    bucket: Option<BucketInfo>,
    deletion: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct BucketInfo {
    name: String,
    owner: String,
    created: Timestamp,
    generation: u64,
}

impl Versioned for BucketRecord {
    const FORMAT_NAME: &str = super::BucketRecord::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 1;
}

impl From<BucketRecord> for super::v2::BucketRecord {
    fn from(BucketRecord { last_number, bucket, deletion }: BucketRecord) -> Self {
        let change = deletion.map(|_| super::v2::BucketChange::Deletion);
        Self { revision: last_number, bucket: bucket.map(Into::into), change, ..Self::default() }
    }
}

impl From<BucketInfo> for super::BucketInfo {
    fn from(BucketInfo { name, owner, created, generation }: BucketInfo) -> Self {
        Self { name, owner, created, generation, settings: super::BucketSettings::default() }
    }
}
