//! Finds the members on which open uploads depend.

use barrow_types::{MemberSet, READ_QUORUM, UploadRef};
use tokio::time::Instant;

use super::{Entry, Part, Tracker};
use crate::live_holders::Evidence;
use crate::suspects::Suspects;

/// The live members that have the shards of one part or object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Copies {
    pub durable: MemberSet,
    /// Those that will once the work in progress has finished.
    pub expected: MemberSet,
    /// The members that are not known to lack them, whether they are live or not.
    pub possible: MemberSet,
}

impl Tracker {
    /// Returns the copies of each upload's parts that may precede `barrier` and are not provably lost.
    /// The examined members stand for any such part that the tracker lacks.
    pub(crate) fn list_part_copies(
        &self,
        live: MemberSet,
        barrier: Instant,
        suspects: &Suspects,
    ) -> Vec<(UploadRef, Vec<Copies>)> {
        let list_copies = |(&upload, entry): (&UploadRef, &Entry)| {
            let examined = entry.select_examined(&self.members, barrier) & live;
            let unsuspected = live - suspects.select_members(upload);
            let get_copies = |part: &Part| {
                // An undecodable part may decode once a member returns, so it still needs its holders.
                let evidence = part.get_evidence(upload, examined, suspects);
                let holders = Evidence { is_undecodable: false, ..evidence }.select_live_holders();
                // A member that is not live may return with its shard.
                let possible = part.holders | part.pending | !examined;
                // A shard without its marker can pass for that of an unacknowledged attempt.
                let trusted = unsuspected - part.unmarked;
                Copies {
                    durable: holders - part.unmarked,
                    expected: possible & trusted,
                    possible: possible | part.get_sources() | part.silent_former,
                }
            };
            let parts = entry.parts.iter().filter(|part| part.may_precede(barrier));
            let copies =
                parts.map(get_copies).filter(|copies| copies.possible.len() >= READ_QUORUM);
            let unknown = Copies { durable: examined, expected: live, possible: MemberSet::ALL };
            let mut copies: Vec<_> = copies.chain([unknown]).collect();
            copies.dedup();
            (upload, copies)
        };
        self.entries.iter().map(list_copies).collect()
    }
}
