//! Finds the members on which open uploads depend.

use barrow_types::{MemberSet, READ_QUORUM, UploadId};
use tokio::time::Instant;

use super::{Entry, Part, Tracker};

/// The live members that have the shards of one part or object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Copies {
    pub durable: MemberSet,
    /// Those that will once the work in progress has finished.
    pub expected: MemberSet,
}

impl Tracker {
    /// Returns the copies of each upload's parts that may precede `barrier` and are not provably lost.
    /// The examined members stand for any such part that the tracker lacks.
    pub(crate) fn list_part_copies(
        &self,
        live: MemberSet,
        barrier: Instant,
    ) -> Vec<(UploadId, Vec<Copies>)> {
        let list_copies = |entry: &Entry| {
            let examined = entry.select_examined(&self.members, barrier) & live;
            let get_copies = |part: &Part| Copies {
                durable: part.holders & examined,
                expected: (part.holders | part.pending | !examined) & live,
            };
            let parts = entry.parts.iter().filter(|part| part.may_precede(barrier));
            // A member that is not live may return with its shard.
            let may_be_readable =
                |part: &&Part| (part.holders | part.pending | !examined).len() >= READ_QUORUM;
            let copies = parts.filter(may_be_readable).map(get_copies);
            let mut copies: Vec<_> =
                copies.chain([Copies { durable: examined, expected: live }]).collect();
            copies.dedup();
            copies
        };
        self.entries.iter().map(|(upload, entry)| (upload.id, list_copies(entry))).collect()
    }
}
