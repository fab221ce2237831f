//! Exhaustive checks of the upload protocol, on the real records and version rules.
//!
//! Registers are atomic here; the checks of `barrow-consensus` justify that. Each check explores
//! the protocol as it is, where the invariant must hold, and then with one safeguard removed, where
//! the checker must find a violation.

mod buckets;
mod completion;
mod expansion;
mod move_votes;
mod ownership;
mod part_versions;
mod retirement;
mod set_creation;
mod versions;

use std::fmt::Debug;
use std::hash::Hash;

use barrow_types::{ETag, ManifestHash, ObjectData, ObjectInfo, SetId, Timestamp, UploadId};
use stateright::{Checker, HasDiscoveries, Model};

const SAFETY: &str = "safety";

fn run_checker<M>(model: M) -> impl Checker<M>
where
    M: Model<State: Hash + Send + Sync + Clone + PartialEq> + Send + Sync + 'static,
    M::Action: Clone + PartialEq,
{
    model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

fn assert_safe<M>(checker: impl Checker<M>)
where
    M: Model<State: Debug + Clone + PartialEq, Action: Debug + Clone + PartialEq>,
{
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[track_caller]
fn assert_caught<M: Model>(checker: impl Checker<M>)
where
    M::State: Clone + PartialEq,
    M::Action: Clone + PartialEq,
{
    assert!(checker.discovery(SAFETY).is_some(), "the weakened protocol violated no invariant");
}

fn create_object(upload_id: UploadId, manifest: ManifestHash) -> ObjectInfo {
    ObjectInfo {
        upload_id,
        size: 1,
        etag: ETag { md5: [0; 16], part_count: None },
        checksum: None,
        modified: Timestamp(0),
        attributes: Default::default(),
        data: ObjectData::Sharded { set: SetId(0), manifest, holders: Box::default() },
        additional_crc64: None,
    }
}
