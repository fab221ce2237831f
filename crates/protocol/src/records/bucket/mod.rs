//! The value of a bucket's register, as a state machine without I/O.

mod copy;
mod cors;
mod fields;
mod lifecycle;
mod settings;
mod signing_order;
#[cfg(test)]
mod tests;
mod v1;
mod v2;
mod versioning;

use std::ops::RangeInclusive;

use barrow_types::encoding::{DecodeError, Versioned, migrate_from};
use barrow_types::optional_fields::OptionalFields;
use barrow_types::{SetGeneration, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::copy::BucketCopy;
pub use self::cors::CorsRule;
pub use self::fields::BucketFields;
pub use self::lifecycle::*;
pub use self::settings::*;
pub use self::signing_order::BucketSignature;
pub use self::v2::{BucketCopy as BucketCopyV1, BucketRecord as BucketRecordV2};
pub use self::versioning::*;
use super::invocations::{Invocation, InvocationLog, StoredInvocation};
use crate::error::StoreError;

/// Distinguishes a bucket from earlier buckets of the same name.
pub type BucketGeneration = u64;

/// Rises with every transition of a [`BucketRecord`].
pub type BucketRevision = u64;

/// A change that has begun and not finished.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BucketChange {
    /// The bucket will get these settings. Nothing cancels that.
    Settings(Box<BucketSettings>),
    /// The bucket will be deleted if it is empty. A writer cancels that on its own set.
    ProposedDeletion,
    /// The bucket was empty after every set had the proposal. Only the home can still cancel.
    PreparedDeletion,
    /// A change that release 0.2.0 has stored without its new value. It can only be cancelled.
    Frozen(v2::BucketChange),
}

impl BucketChange {
    pub fn is_deletion(&self) -> bool {
        !matches!(self, Self::Settings(_) | Self::Frozen(v2::BucketChange::Settings))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct PendingChange {
    change: BucketChange,
    /// `None` for a creation, and for [`BucketChange::Frozen`].
    invocation: Option<StoredInvocation>,
}

/// Why a bucket refuses a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BucketError {
    /// Replication needs it too. The name is part of a released format.
    ObjectLockNeedsVersioning,
    NoSuchBucket,
    NotEmpty,
}

impl From<BucketError> for StoreError {
    fn from(error: BucketError) -> Self {
        match error {
            BucketError::ObjectLockNeedsVersioning => Self::ObjectLockNeedsVersioning,
            BucketError::NoSuchBucket => Self::NoSuchBucket,
            BucketError::NotEmpty => Self::BucketNotEmpty,
        }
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
/// absent -> live -> Settings ----------------------------> live, with the new settings
///                -> ProposedDeletion -> PreparedDeletion -> absent
///                          '-------------------'----------> live, if a writer cancels
/// ```
///
/// A creation starts in the state `Settings`, with equal old and new settings.
///
/// The bucket's home takes each step out of a pending state only once every set has that state. No
/// copy is therefore more than one step behind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketRecord {
    /// Values are ordered by the generation of the home that has decided them, then by revision.
    home_generation: SetGeneration,
    revision: BucketRevision,
    bucket: Option<BucketInfo>,
    pending: Option<PendingChange>,
    /// It outlives the bucket, so that a delayed request spares a later one of the same name.
    invocations: InvocationLog<Result<(), BucketError>>,
    /// The bucket's name, from the first [`Self::begin_change`] on. It keeps a deleted bucket in the
    /// index.
    changed_name: Option<String>,
    /// From the first to the last generation whose deletion this record has seen.
    deleted_generations: Option<RangeInclusive<BucketGeneration>>,
    #[serde(skip)]
    optional: BucketFields,
}

impl Versioned for BucketRecord {
    const FORMAT_NAME: &str = "bucket record";
    const FORMAT_VERSION: u8 = 3;

    fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
        Some(self)
    }

    fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
        Some(self)
    }

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v2::BucketRecord, _>(bytes)
    }
}

impl BucketRecord {
    /// Returns the bucket as it is before any pending change.
    pub fn get_bucket(&self) -> Option<&BucketInfo> {
        self.bucket.as_ref()
    }

    /// Returns the bucket with settings that are safe both before and after a pending change.
    pub fn compute_effective_bucket(&self) -> Option<BucketInfo> {
        let mut bucket = self.bucket.clone()?;
        if let Some(BucketChange::Settings(pending)) = self.get_pending_change() {
            bucket.settings.adopt_safer_values(pending);
        }
        Some(bucket)
    }

    pub fn get_quota_bytes(&self) -> Option<u64> {
        self.optional.quota_bytes
    }

    pub fn get_home_generation(&self) -> SetGeneration {
        self.home_generation
    }

    pub fn get_revision(&self) -> BucketRevision {
        self.revision
    }

    pub fn get_pending_change(&self) -> Option<&BucketChange> {
        self.pending.as_ref().map(|pending| &pending.change)
    }

    pub fn get_changed_name(&self) -> Option<&str> {
        self.changed_name.as_deref()
    }

    /// Returns the final answer to `invocation`, if the log still has it.
    pub fn find_answer(&self, invocation: Invocation) -> Option<Result<(), BucketError>> {
        self.invocations.find_entry(invocation).copied()
    }

    /// Like [`Self::find_answer`], but only if the request may also be a new call with the same id.
    pub fn find_ambiguous_answer(&self, invocation: Invocation) -> Option<Result<(), BucketError>> {
        let entry = self.invocations.iterate_matches(invocation).next()?;
        entry.is_ambiguous.then_some(*entry.answer)
    }

    /// Returns whether `invocation` has an answer, or has begun the pending change.
    pub fn has_invocation(&self, invocation: Invocation) -> bool {
        let mut log = InvocationLog::default();
        if let Some(PendingChange { invocation: Some(pending), .. }) = self.pending {
            log.add_entry(pending, ());
        }
        log.find_entry(invocation).is_some() || self.find_answer(invocation).is_some()
    }

    /// Adopts `other` if it is later.
    pub fn merge_record(&mut self, other: &Self) {
        if (other.home_generation, other.revision) > (self.home_generation, self.revision) {
            self.clone_from(other);
        }
    }

    /// Returns whether a retired predecessor of the home has begun the pending change of settings. It
    /// may have finished it too, so another set may already use the new settings.
    pub fn has_inherited_settings(&self, home_generation: SetGeneration) -> bool {
        self.home_generation < home_generation
            && matches!(self.get_pending_change(), Some(BucketChange::Settings(_)))
            && !self.has_pending_creation()
    }

    /// Makes the record later than every value that a retired predecessor of the home has issued.
    /// One may still be on an old disk or in a delayed message, and may have cancelled a prepared
    /// deletion, which therefore starts again. The home does this after a creation, and before any
    /// other change. A record without a bucket stays as it is, and so does one that
    /// [has inherited settings](Self::has_inherited_settings), until that change has finished.
    pub fn supersede_retired_homes(&mut self, home_generation: SetGeneration) {
        if self.home_generation < home_generation
            && self.bucket.is_some()
            && !self.has_inherited_settings(home_generation)
        {
            self.home_generation = home_generation;
            if let Some(pending) = &mut self.pending
                && pending.change == BucketChange::PreparedDeletion
            {
                pending.change = BucketChange::ProposedDeletion;
            }
        }
    }

    /// Starts a new generation, unless the bucket exists. A home that release 0.2.0 has reset has
    /// lost its deleted buckets, so `created` keeps the revision above those on other sets.
    pub fn create_bucket(
        &mut self,
        name: &str,
        owner: &str,
        created: Timestamp,
        settings: &BucketSettings,
    ) {
        self.bucket.get_or_insert_with(|| {
            self.revision = created.0.max(self.revision + 1);
            let (generation, settings) = (self.revision, settings.clone());
            BucketInfo { name: name.into(), owner: owner.into(), created, generation, settings }
        });
    }

    /// Like [`Self::create_bucket`], but the creation stays pending until every set has the bucket.
    pub fn begin_creation(
        &mut self,
        name: &str,
        owner: &str,
        created: Timestamp,
        settings: &BucketSettings,
    ) {
        if self.bucket.is_none() {
            self.create_bucket(name, owner, created, settings);
            let change = BucketChange::Settings(Box::new(settings.clone()));
            self.pending = Some(PendingChange { change, invocation: None });
        }
    }

    pub fn has_pending_creation(&self) -> bool {
        matches!(
            self.pending,
            Some(PendingChange { change: BucketChange::Settings(_), invocation: None })
        )
    }

    /// Begins a change of the bucket `name`, or logs its refusal. It has no effect unless the record
    /// is still at `revision`, for which the request has made its `decision`.
    pub fn begin_change(
        &mut self,
        name: &str,
        revision: BucketRevision,
        invocation: Invocation,
        decision: Result<BucketChange, BucketError>,
    ) {
        if self.revision != revision || self.pending.is_some() {
            return;
        }
        match decision {
            Ok(change) => {
                self.pending = Some(PendingChange { change, invocation: Some(invocation.into()) })
            }
            Err(refusal) => self.invocations.add_entry(invocation, Err(refusal)),
        }
        (self.revision, self.changed_name) = (revision + 1, Some(name.to_owned()));
    }

    /// Has no effect unless the record is still at `revision`, which every set must have had. A quota
    /// protects no data, so its change needs no pending state.
    pub fn change_quota(&mut self, revision: BucketRevision, quota_bytes: Option<u64>) {
        if self.revision == revision && self.pending.is_none() && self.bucket.is_some() {
            self.revision += 1;
            self.optional.quota_bytes = quota_bytes;
        }
    }

    /// Takes the step after `revision`, which every set must have had as its value.
    pub fn advance_change(&mut self, revision: BucketRevision) {
        let Some(pending) = self.pending.as_mut().filter(|_| self.revision == revision) else {
            return;
        };
        match (&pending.change, &mut self.bucket) {
            (BucketChange::Frozen(_), _) => return self.cancel_change(),
            (BucketChange::ProposedDeletion, _) => {
                (self.revision, pending.change) = (revision + 1, BucketChange::PreparedDeletion);
                return;
            }
            (BucketChange::Settings(settings), Some(bucket)) => {
                bucket.settings.clone_from(settings)
            }
            (_, bucket) => {
                self.optional.quota_bytes = None;
                let first = self.deleted_generations.as_ref().map(|it| *it.start());
                let last = bucket.take().map(|it| it.generation);
                self.deleted_generations = last.map(|last| first.unwrap_or(last)..=last);
            }
        }
        if let Some(invocation) = pending.invocation {
            self.invocations.add_entry(invocation, Ok(()));
        }
        (self.revision, self.pending) = (revision + 1, None);
    }

    /// Any set may do this. It then never has the prepared deletion, so the home cannot finish it.
    pub fn cancel_proposed_deletion(&mut self) {
        if self.get_pending_change() == Some(&BucketChange::ProposedDeletion) {
            self.cancel_change();
        }
    }

    /// Only the home may do this.
    pub fn cancel_any_deletion(&mut self) {
        if self.get_pending_change().is_some_and(BucketChange::is_deletion) {
            self.cancel_change();
        }
    }

    /// Both states of a deletion lead to the same value, which is later than both.
    fn cancel_change(&mut self) {
        let is_proposed = self.get_pending_change() == Some(&BucketChange::ProposedDeletion);
        (self.revision, self.pending) = (self.revision + 1 + u64::from(is_proposed), None);
    }
}
