//! Bounds what a disk remembers about the objects that *other* members lack.
//!
//! Every object that is written while a member is down lacks that member. An entry for each on all 11
//! peers would make memory, status and every repair round grow with the outage. A peer's entry is needed
//! only until the member has the record itself, because its own queue then has the object. Beyond
//! [`MAX_ENTRIES_PER_MEMBER`], a disk therefore keeps only the member's index. A report counts such a
//! member as a holder only if it has confirmed its records.

use barrow_types::{Limit, MemberSet, SET_SIZE, mark_rare_branch};

pub(super) const MAX_ENTRIES_PER_MEMBER: Limit<usize> = Limit::new(2048, 1);

#[derive(Default)]
pub(super) struct Omissions {
    /// The number of entries that lack each member.
    entry_counts: [usize; SET_SIZE],
    /// The members that an omitted object may lack.
    members: MemberSet,
    /// Those of `members` for which an object was omitted since the latest pass began.
    recent_members: MemberSet,
}

impl Omissions {
    pub fn count_added_entry(&mut self, lacking: MemberSet) {
        lacking.iter().for_each(|member| self.entry_counts[member] += 1);
    }

    pub fn count_removed_entry(&mut self, lacking: MemberSet) {
        lacking.iter().for_each(|member| self.entry_counts[member] -= 1);
    }

    /// Returns whether an object without the members `lacking` needs no entry, and then records them.
    pub fn try_omit(&mut self, lacking: MemberSet) -> bool {
        if lacking.iter().any(|member| self.entry_counts[member] < MAX_ENTRIES_PER_MEMBER.get()) {
            return false;
        }
        mark_rare_branch!("a disk omits an object that another member lacks");
        self.members = self.members | lacking;
        self.recent_members = self.recent_members | lacking;
        true
    }

    pub fn get_members(&self) -> MemberSet {
        self.members
    }

    pub fn start_pass(&mut self) {
        self.recent_members = MemberSet::EMPTY;
    }

    /// The pass has given each object an entry, or has omitted it again.
    pub fn finish_pass(&mut self) {
        self.members = self.recent_members;
    }
}
