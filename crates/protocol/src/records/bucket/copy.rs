//! A set's copy of a bucket's record, which lets a request do without the bucket's home set.

use barrow_types::RegisterId;
use barrow_types::encoding::{DecodeError, Versioned, migrate_from};
use barrow_types::optional_fields::OptionalFields;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{BucketChange, BucketRecord, v2};

/// The stored form of a bucket's record on every set except its home.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketCopy(BucketRecord);

impl Versioned for BucketCopy {
    const FORMAT_NAME: &str = "bucket copy";
    const FORMAT_VERSION: u8 = 2;

    fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
        Some(&self.0)
    }

    fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
        Some(&mut self.0)
    }

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v2::BucketCopy, _>(bytes)
    }
}

impl From<BucketRecord> for BucketCopy {
    fn from(record: BucketRecord) -> Self {
        Self(record)
    }
}

impl From<BucketCopy> for BucketRecord {
    fn from(BucketCopy(record): BucketCopy) -> Self {
        record
    }
}

impl BucketCopy {
    /// No bucket name is empty, so no key has this id.
    pub fn get_register_id(bucket: &str) -> RegisterId {
        RegisterId(Sha256::new().chain_update("/copy/").chain_update(bucket).finalize().into())
    }

    pub fn get_record(&self) -> &BucketRecord {
        &self.0
    }
}

impl BucketRecord {
    /// Returns whether this value, read from any active set, proves that the bucket exists and that
    /// [`Self::compute_effective_bucket`] is safe to use. Otherwise only the home can tell.
    pub fn is_usable_copy(&self) -> bool {
        self.is_current_copy()
            || matches!(self.get_pending_change(), Some(BucketChange::Settings(_)))
    }

    /// Returns whether this value, read from any active set, has the same bucket as the home.
    pub fn is_current_copy(&self) -> bool {
        self.bucket.is_some()
            && matches!(self.get_pending_change(), None | Some(BucketChange::ProposedDeletion))
    }
}
