//! Selects the members to read one window from. A state machine without I/O or clock.

use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, SET_SIZE};

use crate::health::SetHealth;

pub struct FetchPlan {
    /// The members whose shards the caller needs. Any 8 shards substitute for them.
    required: MemberSet,
    /// The healthy holders that are not much busier than the others.
    preferred: MemberSet,
    /// The members that are worth waiting for to get more than 8 shards. Empty if 8 suffice.
    spare_sources: MemberSet,
    /// Every member that may be asked, best first.
    candidates: Vec<MemberIndex>,
    received: MemberSet,
    pending: MemberSet,
    /// Pending members that the plan no longer counts on. Their replies are still used.
    overdue: MemberSet,
    /// Members that failed and may succeed on a retry.
    unavailable: MemberSet,
    /// Members whose shard is missing or corrupt.
    unusable: MemberSet,
}

impl FetchPlan {
    /// `random_bits` breaks ties, which spreads substitute reads over the members.
    pub fn new(
        required: MemberSet,
        sources: MemberSet,
        holders: MemberSet,
        health: SetHealth,
        random_bits: u64,
    ) -> Self {
        let mut candidates: Vec<_> = sources.iter().collect();
        candidates.sort_by_key(|&member| {
            (
                health.failed.contains(member),
                health.slow.contains(member),
                !holders.contains(member),
                !required.contains(member),
                random_bits.rotate_left((member * 64 / SET_SIZE) as u32),
            )
        });
        Self {
            required,
            preferred: (sources & holders) - health.failed - health.slow,
            spare_sources: MemberSet::EMPTY,
            candidates,
            received: MemberSet::EMPTY,
            pending: MemberSet::EMPTY,
            overdue: MemberSet::EMPTY,
            unavailable: MemberSet::EMPTY,
            unusable: MemberSet::EMPTY,
        }
    }

    /// Reads substitutes for the required members whose disks have over `tolerance` more bytes of
    /// backlog. Readers would otherwise queue at a few disks, and leave others idle.
    pub fn with_backlogs(mut self, backlogs: [u64; SET_SIZE], tolerance: u64) -> Self {
        let (required, preferred_count) = (self.required, self.preferred.len());
        if preferred_count >= READ_QUORUM && required.len() >= READ_QUORUM {
            self.candidates[..preferred_count].sort_by_key(|&member| {
                backlogs[member] + if required.contains(member) { 0 } else { tolerance }
            });
            self.preferred = self.candidates[..READ_QUORUM].iter().copied().collect();
        }
        self
    }

    /// Makes the plan get the shards of all `spare_sources` that supply them on time.
    pub fn with_spare(self, spare_sources: MemberSet) -> Self {
        Self { spare_sources, ..self }
    }

    pub fn is_complete(&self) -> bool {
        if self.expects_spare() {
            self.select_awaited_spares().is_empty()
        } else {
            self.is_decodable()
        }
    }

    pub fn is_decodable(&self) -> bool {
        self.is_sufficient(self.received)
    }

    /// Returns the members to ask now, and records them as pending.
    pub(crate) fn start_reads(&mut self) -> MemberSet {
        let expected = self.received | (self.pending - self.overdue);
        let direct = self.required & self.preferred & self.list_unasked().collect();
        let selected = if self.expects_spare() {
            self.select_awaited_spares() - self.pending
        } else if self.is_sufficient(expected) {
            MemberSet::EMPTY
        } else if (self.required - expected - direct).is_empty() {
            direct
        } else {
            self.list_unasked().take(READ_QUORUM - expected.len()).collect()
        };
        self.pending = self.pending | selected;
        selected
    }

    /// Whether other members could complete the window without the pending ones.
    pub(crate) fn can_hedge(&self) -> bool {
        let substitute_count = self.list_unasked().count() + self.unavailable.len();
        !(self.pending - self.overdue).is_empty()
            && self.received.len() + substitute_count >= READ_QUORUM
    }

    /// Makes [`Self::start_reads`] select substitutes for all pending members.
    pub(crate) fn mark_overdue(&mut self) {
        self.overdue = self.pending;
        if !self.is_decodable() {
            self.unavailable = MemberSet::EMPTY;
        }
    }

    pub(crate) fn record_success(&mut self, member: MemberIndex) {
        self.finish_read(member);
        self.received.insert(member);
    }

    pub(crate) fn record_unavailable(&mut self, member: MemberIndex) {
        self.finish_read(member);
        self.unavailable.insert(member);
    }

    pub(crate) fn record_unusable(&mut self, member: MemberIndex) {
        self.finish_read(member);
        self.unusable.insert(member);
    }

    /// Whether the window stays incomplete even if every pending read succeeds.
    pub(crate) fn is_blocked(&self) -> bool {
        !self.is_sufficient(self.received | self.pending)
    }

    /// Whether the window depends on overdue reads, unless an unavailable member has returned.
    pub(crate) fn needs_retry(&self) -> bool {
        !self.unavailable.is_empty()
            && !self.is_sufficient(self.received | (self.pending - self.overdue))
    }

    /// Returns the number of members that have not failed, once all have been asked.
    pub(crate) fn count_available(&self) -> usize {
        (self.received | self.pending).len()
    }

    /// Makes the unavailable members candidates again. Returns whether that can be enough.
    pub(crate) fn allow_retry(&mut self) -> bool {
        let retried = std::mem::take(&mut self.unavailable);
        self.is_sufficient(self.received | self.pending | retried)
    }

    fn expects_spare(&self) -> bool {
        (self.received | self.select_awaited_spares()).len() > READ_QUORUM
    }

    fn select_awaited_spares(&self) -> MemberSet {
        self.spare_sources - self.received - self.overdue - self.unavailable - self.unusable
    }

    fn finish_read(&mut self, member: MemberIndex) {
        self.pending.remove(member);
        self.overdue.remove(member);
    }

    fn is_sufficient(&self, members: MemberSet) -> bool {
        (self.required - members).is_empty() || members.len() >= READ_QUORUM
    }

    fn list_unasked(&self) -> impl Iterator<Item = MemberIndex> {
        let asked = self.received | self.pending | self.unavailable | self.unusable;
        self.candidates.iter().copied().filter(move |&member| !asked.contains(member))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn create_plan(required: Range<usize>, health: SetHealth) -> FetchPlan {
        FetchPlan::new(required.collect(), MemberSet::ALL, MemberSet::ALL, health, 0)
    }

    #[test]
    fn a_healthy_read_asks_only_the_required_members() {
        let mut plan = create_plan(2..4, SetHealth::default());
        assert_eq!(plan.start_reads(), (2..4).collect());
        plan.record_success(2);
        assert!(plan.start_reads().is_empty() && !plan.is_complete());
        plan.record_success(3);
        assert!(plan.is_complete());
    }

    #[test]
    fn idle_holders_replace_only_the_required_members_that_are_much_busier() {
        let backlogs = [9, 4, 3, 3, 3, 3, 3, 3, 2, 1, 0, 0];
        let health = SetHealth { slow: (11..12).collect(), ..SetHealth::default() };
        let mut plan = create_plan(0..8, health).with_backlogs(backlogs, 4);
        assert_eq!(plan.start_reads(), (1..8).chain([10]).collect());
        plan.record_unavailable(1);
        assert_eq!(plan.start_reads(), (9..10).collect());
        let mut plan = create_plan(0..8, health).with_backlogs(backlogs, 9);
        assert_eq!(plan.start_reads(), (0..8).collect());
    }

    #[test]
    fn slow_and_then_failed_members_are_the_last_resort() {
        let health = SetHealth { failed: (0..3).collect(), slow: (3..4).collect() };
        let mut plan = create_plan(0..1, health);
        assert_eq!(plan.start_reads(), (4..12).collect());
        plan.record_unusable(4);
        assert_eq!(plan.start_reads(), (3..4).collect());
        plan.record_unavailable(5);
        assert_eq!(plan.start_reads(), (0..1).collect());
    }

    #[test]
    fn a_hedge_replaces_only_the_overdue_reads() {
        let mut plan = create_plan(0..8, SetHealth::default());
        plan.start_reads();
        (0..3).for_each(|member| plan.record_success(member));
        assert!(!plan.can_hedge(), "4 parity shards cannot replace 5 reads");
        (3..7).for_each(|member| plan.record_success(member));
        assert!(plan.can_hedge());
        plan.mark_overdue();
        assert_eq!(plan.start_reads(), (8..9).collect());
        plan.record_success(7);
        assert!(plan.is_complete());
    }

    #[test]
    fn spare_is_awaited_until_no_prompt_member_is_left() {
        let mut plan = create_plan(0..8, SetHealth::default()).with_spare((0..11).collect());
        assert_eq!(plan.start_reads(), (0..11).collect());
        (0..9).for_each(|member| plan.record_success(member));
        plan.record_unusable(9);
        assert!(plan.is_decodable() && !plan.is_complete());
        assert!(plan.start_reads().is_empty() && plan.can_hedge());
        plan.mark_overdue();
        assert!(plan.is_complete());
    }

    #[test]
    fn only_unavailable_members_are_retried() {
        let mut plan = create_plan(0..8, SetHealth::default());
        plan.start_reads();
        (0..4).for_each(|member| plan.record_unusable(member));
        plan.record_unavailable(4);
        assert_eq!(plan.start_reads(), (8..12).collect());
        assert!(plan.is_blocked() && plan.allow_retry());
        assert_eq!(plan.start_reads(), (4..5).collect());
        plan.record_unusable(4);
        assert!(plan.is_blocked() && !plan.allow_retry());
        assert_eq!(plan.count_available(), 7);
    }
}
