//! The value of a bucket's register, as a state machine without I/O.

mod lifecycle;
mod settings;
mod v1;
mod versioning;

use barrow_types::Timestamp;
use barrow_types::encoding::{DecodeError, Versioned, migrate_from};
use serde::{Deserialize, Serialize};

pub use self::lifecycle::*;
pub use self::settings::*;
pub use self::versioning::*;

/// Distinguishes a bucket from earlier buckets of the same name.
pub type BucketGeneration = u64;

/// Identifies one attempt to delete a bucket.
pub type DeletionEpoch = u64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketInfo {
    pub name: String,
    /// Who created the bucket. The store does not interpret it.
    pub owner: String,
    pub created: Timestamp,
    pub generation: BucketGeneration,
    pub settings: BucketSettings,
}

/// ```text
/// absent --create--> live --begin_deletion--> deleting(epoch) --finish_deletion--> absent
///                      ^-----cancel_deletion-------/
/// ```
///
/// The bucket exists until `finish_deletion`, but a write may publish only after it has seen the
/// bucket live.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketRecord {
    /// The last generation or deletion epoch issued.
    last_number: u64,
    bucket: Option<BucketInfo>,
    deletion: Option<DeletionEpoch>,
}

impl Versioned for BucketRecord {
    const FORMAT_NAME: &str = "bucket record";
    const FORMAT_VERSION: u8 = 2;

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v1::BucketRecord, _>(bytes)
    }
}

impl BucketRecord {
    /// Returns the bucket, also while a deletion is undecided.
    pub fn get_bucket(&self) -> Option<&BucketInfo> {
        self.bucket.as_ref()
    }

    /// Returns the epoch of the undecided deletion, if there is one.
    pub fn get_deletion_epoch(&self) -> Option<DeletionEpoch> {
        self.deletion
    }

    /// Starts a new generation, unless the bucket exists.
    pub fn create_bucket(&mut self, name: &str, owner: &str, created: Timestamp) -> &BucketInfo {
        self.bucket.get_or_insert_with(|| {
            self.last_number += 1;
            let generation = self.last_number;
            let settings = BucketSettings::default();
            BucketInfo { name: name.into(), owner: owner.into(), created, generation, settings }
        })
    }

    /// Returns `None` if the bucket does not exist.
    pub fn get_settings_mut(&mut self) -> Option<&mut BucketSettings> {
        self.bucket.as_mut().map(|bucket| &mut bucket.settings)
    }

    /// Starts a deletion or joins the undecided one. Returns `None` if the bucket does not exist.
    pub fn begin_deletion(&mut self) -> Option<DeletionEpoch> {
        if self.bucket.is_some() && self.deletion.is_none() {
            self.last_number += 1;
            self.deletion = Some(self.last_number);
        }
        self.deletion
    }

    /// Ends `epoch` without deleting the bucket. Anyone may do so at any time.
    pub fn cancel_deletion(&mut self, epoch: DeletionEpoch) {
        self.deletion.take_if(|current| *current == epoch);
    }

    /// Deletes the bucket. Returns false, and changes nothing, if `epoch` has ended.
    pub fn finish_deletion(&mut self, epoch: DeletionEpoch) -> bool {
        let is_current = self.deletion == Some(epoch);
        if is_current {
            (self.bucket, self.deletion) = (None, None);
        }
        is_current
    }
}
