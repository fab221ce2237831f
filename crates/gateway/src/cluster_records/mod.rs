//! The records that every set stores, so that a request can check them on the one set that it needs.
//!
//! A record only advances, and merging two of its values gives one that includes both. Anyone may
//! therefore copy a durable value from any set to any other, at any time and any number of times.
//!
//! | Module | Job |
//! |---|---|
//! | `storage` | Reads and merges a record on one set, or on every set |
//! | `replicator` | Repairs differences between sets, and finishes interrupted changes |
//! | `joining` | Gives all records to an added set, or to the successor of a retired one |
//! | `counted_time` | Gives a set its first counted time |
//! | `disks` | Reads the records of a single disk |
//!
//! A further kind of record implements [`ClusterRecord`] and gets an entry in [`KINDS`].

mod counted_time;
mod disks;
mod joining;
mod map;
mod replicator;
mod storage;

use std::collections::BTreeSet;
use std::marker::PhantomData;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    AccessKeyRecord, BucketRecord, ExpansionRecord, RegisterRecord, RevocationRecord,
};
use barrow_types::{RegisterId, Retirements};

pub use self::disks::RecordDisk;
pub(crate) use self::disks::{has_set_rows, list_set_names};
use self::joining::JoinableKind;
use self::replicator::ReplicatedKind;
use crate::state::Gateway;

/// Every implementation of [`ClusterRecord`], in the order in which they are copied.
const KINDS: &[&dyn RecordKind] = &[
    &PhantomData::<ExpansionRecord>,
    &PhantomData::<Retirements>,
    &PhantomData::<RevocationRecord>,
    &PhantomData::<BucketRecord>,
    &PhantomData::<AccessKeyRecord>,
];

trait RecordKind: JoinableKind + ReplicatedKind {}

impl<R: ClusterRecord> RecordKind for PhantomData<R> {}

/// A kind of record of which every set has a register.
pub trait ClusterRecord: RegisterRecord {
    /// Distinguishes the records of this kind.
    type Name: Clone + Ord + Send + Sync;
    /// The stored form on every set except the record's home. Usually `Self`.
    type Copy: RegisterRecord + From<Self> + Into<Self>;

    /// The index scopes whose keys end with the names of the records, if names are arbitrary.
    const INDEX_SCOPES: &[&str] = &[];
    /// The index scopes that also name the deleted records. Only a joining set needs those.
    const TOMBSTONE_SCOPES: &[&str] = &[];

    /// Returns the names that may have a record. `indexed_names` are those in the index scopes.
    fn list_names(gateway: &Gateway, indexed_names: BTreeSet<String>) -> BTreeSet<Self::Name>;

    /// Returns the id of the register that holds a [`Self::Copy`].
    fn get_register_id(name: &Self::Name) -> RegisterId;

    /// Returns the id of the register that decides changes, if the record has one. The set of that
    /// id is the record's *home*, and stores it instead of a copy.
    fn get_home_register_id(_name: &Self::Name) -> Option<RegisterId> {
        None
    }

    /// Makes this value include `other`. The order and repetition of merges must not matter.
    fn merge_record(&mut self, other: &Self);

    /// Returns the value that this node has in memory.
    fn get_known_record(_gateway: &Gateway, _name: &Self::Name) -> Self {
        Self::default()
    }

    /// Merges this value into the node's memory. That may add names to [`Self::list_names`].
    fn adopt_record(&self, _gateway: &Gateway, _name: &Self::Name) -> Result<(), StoreError> {
        Ok(())
    }

    /// Names the change that has begun but not finished, as in "the deletion of bucket masters".
    fn describe_pending_change(&self, _name: &Self::Name) -> Option<String> {
        None
    }

    /// Takes the remaining steps of a pending change. Its request may still be taking them too.
    fn finish_change(
        _gateway: &Gateway,
        _name: &Self::Name,
    ) -> impl Future<Output = Result<(), StoreError>> + Send {
        async { Ok(()) }
    }
}

/// Returns `record` with all of `others` merged into it.
fn merge_records<'a, R: ClusterRecord>(
    mut record: R,
    others: impl IntoIterator<Item = &'a R>,
) -> R {
    others.into_iter().for_each(|other| record.merge_record(other));
    record
}
