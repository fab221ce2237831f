//! A set's copy of a bucket's record, which lets a write do without the bucket's home set.

use barrow_types::RegisterId;
use barrow_types::encoding::Versioned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{BucketInfo, BucketRecord};

/// The latest value of the bucket's register that the set has received.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketCopy(BucketRecord);

impl Versioned for BucketCopy {
    const FORMAT_NAME: &str = "bucket copy";
    const FORMAT_VERSION: u8 = 1;
}

impl BucketCopy {
    /// No bucket name is empty, so no key has this id.
    pub fn get_register_id(bucket: &str) -> RegisterId {
        RegisterId(Sha256::new().chain_update("/copy/").chain_update(bucket).finalize().into())
    }

    pub fn get_record(&self) -> &BucketRecord {
        &self.0
    }

    /// Returns the current value of the bucket's register, or `None` if only that can tell.
    pub fn into_live_record(self) -> Option<BucketRecord> {
        (self.0.bucket.is_some() && self.0.change.is_none()).then_some(self.0)
    }

    /// Adopts a later `record`, which 9 disks of the home set must have accepted. Returns whether
    /// the copy then equals it.
    pub fn merge_record(&mut self, record: &BucketRecord) -> bool {
        if record.revision > self.0.revision {
            self.0.clone_from(record);
        }
        self.0 == *record
    }
}

impl BucketRecord {
    /// Returns whether this record lacks a transition that an earlier read of `copy` has seen. That
    /// happens only after the home set was lost and reset.
    pub fn is_behind(&self, BucketCopy(copy): &BucketCopy) -> bool {
        copy.revision >= self.revision && copy != self
    }

    /// Recovers from a reset of the home set. A bucket that was created since then is kept.
    pub fn restore_from(&mut self, copy: &BucketCopy) {
        if !self.is_behind(copy) {
            return;
        }
        let identify = |bucket: &BucketInfo| (bucket.generation, bucket.created);
        let identity = self.get_bucket().map(identify);
        if identity.is_none() || identity == copy.0.get_bucket().map(identify) {
            self.clone_from(&copy.0);
        }
        (self.revision, self.change) = (copy.0.revision + 1, None);
    }
}
