//! Finds the open uploads that need certain members.

use barrow_types::{MemberSet, READ_QUORUM};
use tokio::time::Instant;

use super::{Entry, Part, Tracker};

impl Entry {
    /// Returns whether `parts` may lack a part that was acknowledged before `time`.
    fn lacks_change_before(&self, time: Instant) -> bool {
        self.changed_since.is_some_and(|since| since < time)
    }
}

impl Tracker {
    /// Makes the uploads due that have an unexamined change before `time`. Returns whether any has.
    pub(crate) fn schedule_changes_before(&mut self, time: Instant) -> bool {
        let changed = self.entries.values_mut().filter(|entry| entry.lacks_change_before(time));
        let mut has_changes = false;
        for entry in changed {
            entry.schedule_examination(time);
            has_changes = true;
        }
        has_changes
    }

    /// Counts the uploads with a part that may have 8 shards on `live`, and is not known to have
    /// them without `stopping`. Complete rebuilds the ninth shard. Unlike in status, a new part
    /// counts at once, together with the shards that are being written. So does an upload with an
    /// unexamined change before `time`.
    pub(crate) fn count_dependent_uploads(
        &self,
        live: MemberSet,
        stopping: MemberSet,
        time: Instant,
    ) -> usize {
        let now = Instant::now();
        let is_dependent = |entry: &&Entry| {
            let examined = entry.select_examined(&self.members, now) & live;
            let is_part_dependent = |part: &Part| {
                let writers = if now < part.counted_from { part.pending } else { MemberSet::EMPTY };
                let copies = (part.holders | writers) & examined;
                (copies - stopping).len() < READ_QUORUM
                    && (copies | (live - examined)).len() >= READ_QUORUM
            };
            entry.lacks_change_before(time)
                || (examined - stopping).len() < READ_QUORUM
                || entry.parts.iter().any(is_part_dependent)
        };
        self.entries.values().filter(is_dependent).count()
    }
}
