//! Finds the open uploads that need certain members.

use barrow_types::{MemberSet, READ_QUORUM};
use tokio::time::Instant;

use super::{Entry, Part, Tracker};

impl Tracker {
    /// Counts the uploads with a part that may have 8 shards on `live`, and is not known to have
    /// them without `stopping`. Complete rebuilds the ninth shard. Unlike in status, a new part
    /// counts at once, together with the shards that are being written.
    pub(crate) fn count_dependent_uploads(&self, live: MemberSet, stopping: MemberSet) -> usize {
        let now = Instant::now();
        let is_dependent = |entry: &&Entry| {
            let examined = entry.select_examined(&self.members, now) & live;
            let is_part_dependent = |part: &Part| {
                let writers = if now < part.counted_from { part.pending } else { MemberSet::EMPTY };
                let copies = (part.holders | writers) & examined;
                (copies - stopping).len() < READ_QUORUM
                    && (copies | (live - examined)).len() >= READ_QUORUM
            };
            (examined - stopping).len() < READ_QUORUM || entry.parts.iter().any(is_part_dependent)
        };
        self.entries.values().filter(is_dependent).count()
    }
}
