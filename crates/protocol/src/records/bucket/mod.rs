//! The value of a bucket's register, as a state machine without I/O.

mod copy;
mod cors;
mod lifecycle;
mod settings;
mod v1;
mod versioning;

use barrow_types::Timestamp;
use barrow_types::encoding::{DecodeError, Versioned, migrate_from};
use serde::{Deserialize, Serialize};

pub use self::copy::BucketCopy;
pub use self::cors::CorsRule;
pub use self::lifecycle::*;
pub use self::settings::*;
pub use self::versioning::*;
use super::invocations::InvocationId;
use super::invocations::v2::InvocationLog;
use crate::error::StoreError;

/// Distinguishes a bucket from earlier buckets of the same name.
pub type BucketGeneration = u64;

/// Rises with every transition of a [`BucketRecord`], and so identifies an undecided change.
pub type BucketRevision = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BucketChange {
    Deletion,
    Settings,
}

/// Why a bucket refuses a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BucketError {
    ObjectLockNeedsVersioning,
}

impl From<BucketError> for StoreError {
    fn from(BucketError::ObjectLockNeedsVersioning: BucketError) -> Self {
        Self::ObjectLockNeedsVersioning
    }
}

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
/// absent --create_bucket--> live --begin_change--> frozen --finish_change--> live or absent
///                             ^----cancel_change------/
/// ```
///
/// A frozen bucket exists as it did before. A change may finish only once every set's
/// [`BucketCopy`] is frozen too, and a write may not publish while a deletion is undecided.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketRecord {
    revision: BucketRevision,
    bucket: Option<BucketInfo>,
    change: Option<BucketChange>,
    /// It outlives the bucket, so that a delayed request spares a later one of the same name.
    invocations: InvocationLog<Result<(), BucketError>>,
}

impl Versioned for BucketRecord {
    const FORMAT_NAME: &str = "bucket record";
    const FORMAT_VERSION: u8 = 2;

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v1::BucketRecord, _>(bytes)
    }
}

impl BucketRecord {
    /// Returns the bucket, also while a change is undecided.
    pub fn get_bucket(&self) -> Option<&BucketInfo> {
        self.bucket.as_ref()
    }

    pub fn get_revision(&self) -> BucketRevision {
        self.revision
    }

    pub fn get_undecided_change(&self) -> Option<BucketChange> {
        self.change
    }

    /// Starts a new generation, unless the bucket exists. The reset of a set forgets its deleted
    /// buckets, so `created` keeps the generation above those that other sets remember.
    pub fn create_bucket(&mut self, name: &str, owner: &str, created: Timestamp) -> &BucketInfo {
        self.bucket.get_or_insert_with(|| {
            self.revision = created.0.max(self.revision + 1);
            let (generation, settings) = (self.revision, BucketSettings::default());
            BucketInfo { name: name.into(), owner: owner.into(), created, generation, settings }
        })
    }

    /// For a bucket that is created in the same change. Any other needs [`Self::begin_change`].
    pub fn get_settings_mut(&mut self) -> Option<&mut BucketSettings> {
        self.bucket.as_mut().map(|bucket| &mut bucket.settings)
    }

    /// Joins an undecided change of the same kind, and replaces one of another kind. Returns the
    /// frozen record, or `None` if the bucket does not exist.
    pub fn begin_change(&mut self, change: BucketChange) -> Option<Self> {
        self.bucket.as_ref()?;
        if self.change.replace(change) != Some(change) {
            self.revision += 1;
        }
        Some(self.clone())
    }

    /// Ends the change of `revision` without an effect. Anyone may do so at any time.
    pub fn cancel_change(&mut self, revision: BucketRevision) {
        self.finish_change(revision, self.bucket.clone());
    }

    /// Cancels an undecided deletion, as a writer must before it publishes.
    pub fn cancel_any_deletion(&mut self) {
        if self.change == Some(BucketChange::Deletion) {
            self.cancel_change(self.revision);
        }
    }

    /// Replaces or deletes the bucket. Returns false, and changes nothing, if the change of
    /// `revision` has ended.
    pub fn finish_change(&mut self, revision: BucketRevision, bucket: Option<BucketInfo>) -> bool {
        let is_current = self.change.is_some() && self.revision == revision;
        if is_current {
            (self.revision, self.bucket, self.change) = (revision + 1, bucket, None);
        }
        is_current
    }

    /// Like [`Self::finish_change`], but also remembers the answer to `invocation`. A refusal leaves
    /// the bucket as it is.
    pub fn answer_change(
        &mut self,
        revision: BucketRevision,
        invocation: Option<InvocationId>,
        decision: Result<Option<BucketInfo>, BucketError>,
    ) -> Option<Result<(), BucketError>> {
        let answer = decision.as_ref().map(drop).map_err(|&error| error);
        if !self.finish_change(revision, decision.unwrap_or_else(|_| self.bucket.clone())) {
            return None;
        }
        if let Some(id) = invocation {
            self.invocations.add_entry(id, answer);
        }
        Some(answer)
    }

    /// Returns the answer that `invocation` got, if it is one of the last.
    pub fn find_answer(&self, invocation: Option<InvocationId>) -> Option<Result<(), BucketError>> {
        self.invocations.find_entry(invocation?).copied()
    }
}
