//! Finds the members on which open uploads depend.

use barrow_types::{MemberSet, READ_QUORUM};
use tokio::time::Instant;

use super::{Entry, Part, Tracker};

impl Tracker {
    /// Returns, for each upload, the members of `live` that are known to have or to be writing each
    /// part that may be readable. The examined members stand for any part from before `barrier` that
    /// the tracker lacks.
    pub(crate) fn list_part_copies(
        &self,
        live: MemberSet,
        barrier: Instant,
    ) -> Vec<Vec<MemberSet>> {
        let now = Instant::now();
        let list_copies = |entry: &Entry| {
            let examined = entry.select_examined(&self.members, barrier) & live;
            let select_copies = |part: &Part| {
                let writers = if now < part.overdue_at { part.pending } else { MemberSet::EMPTY };
                (part.holders | writers) & examined
            };
            let may_be_readable = |&it: &MemberSet| (it | (live - examined)).len() >= READ_QUORUM;
            let copies = entry.parts.iter().map(select_copies).filter(may_be_readable);
            let mut copies: Vec<_> = copies.chain([examined]).collect();
            copies.dedup();
            copies
        };
        self.entries.values().map(list_copies).collect()
    }
}
