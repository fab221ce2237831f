//! For how long each member has had a reason to move. The timers are in the mover's memory, because a
//! dead or restarting node cannot keep its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_protocol::records::MoveRecord;
use barrow_protocol::reports::DiskStatus;
use barrow_types::{DiskId, MoveEpoch};
use tokio::time::Instant;

use super::planner::Plan;
use super::survey::{Member, Survey};

/// A state of a member that leads to a move once it has lasted, usually for `repair.spare_delay`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trigger {
    OutOfService,
    /// Its node does not answer the mover.
    Silent,
    /// Its disk is slow or returns errors, whether or not it is in service.
    Unreliable,
    /// The same while it has no drain.
    NeedsDrain,
    /// A spare would give its set a better tolerance, or the space that its disk lacks.
    Improvable,
    /// The target of its drain cannot take it.
    TargetUnusable,
    /// It is being drained, and a rebuild would be faster than the copy.
    SlowSource,
}

/// For how long each trigger has been seen without interruption.
#[derive(Default)]
pub(super) struct Timers {
    durations: BTreeMap<(DiskId, Trigger), Duration>,
    updated_at: Option<Instant>,
    /// The moves whose targets have been seen to lack nothing. What they lack later has other causes.
    finished_moves: BTreeSet<MoveEpoch>,
}

impl Timers {
    /// A survey that comes later than `max_step` after the previous one adds only that much, because
    /// the trigger may have ended in between.
    pub fn update_timers(&mut self, survey: &Survey, max_step: Duration) {
        let previous = self.updated_at.replace(Instant::now());
        let step = previous.map_or(Duration::ZERO, |time| time.elapsed().min(max_step));
        let advance =
            |key| (key, self.durations.get(&key).map_or(Duration::ZERO, |&sum| sum + step));
        self.durations = list_triggers(survey).into_iter().map(advance).collect();
        self.end_drain_timers(&survey.record);
        self.record_finished_moves(survey);
    }

    /// A drain of `record` that is cancelled then starts again only after the whole delay.
    pub fn end_drain_timers(&mut self, record: &MoveRecord) {
        self.durations.retain(|(disk, trigger), _| {
            !matches!(trigger, Trigger::NeedsDrain | Trigger::Improvable)
                || !record.drains.contains_key(disk)
        });
    }

    fn record_finished_moves(&mut self, survey: &Survey) {
        let refilled = survey.list_members().filter(|member| member.is_refilled());
        self.finished_moves.extend(refilled.map(|member| member.role.epoch));
    }

    /// Returns whether the set of `member` has one holder fewer because of its move, and waiting
    /// would end that. A slow disk defers its repairs for as long as clients write.
    pub fn is_move_running(&self, member: &Member) -> bool {
        let is_stuck = |disk: &DiskStatus| disk.repair.is_blocked || disk.is_persistently_slow();
        member.role.epoch > 0
            && member.is_refilling()
            && !self.finished_moves.contains(&member.role.epoch)
            && !member.status.as_ref().is_none_or(is_stuck)
    }

    pub fn has_lasted(&self, member: &Member, trigger: Trigger, duration: Duration) -> bool {
        self.durations.get(&(member.disk, trigger)).is_some_and(|&sum| sum >= duration)
    }
}

fn list_triggers(survey: &Survey) -> BTreeSet<(DiskId, Trigger)> {
    let plan = Plan::new(survey);
    let mut triggers = BTreeSet::new();
    for member in survey.list_members() {
        let is_unreliable = member
            .status
            .as_ref()
            .is_some_and(|disk| disk.is_persistently_slow() || disk.has_recent_errors);
        let is_full = member.status.as_ref().is_some_and(|disk| disk.is_full);
        let is_improvable = (is_full || plan.is_concentrated(member))
            && plan.list_free_spares().any(|spare| plan.is_improvement(member, spare));
        let drain = survey.record.drains.get(&member.disk);
        let states = [
            (
                Trigger::OutOfService,
                member.is_out_of_service() && plan.check_outage(member).is_ok(),
            ),
            (Trigger::Silent, survey.silent_nodes.contains(&member.disk.node)),
            (Trigger::Unreliable, is_unreliable),
            (Trigger::NeedsDrain, is_unreliable),
            (Trigger::Improvable, is_improvable),
            (
                Trigger::TargetUnusable,
                drain.is_some_and(|drain| !plan.is_target_usable(member, drain.target)),
            ),
            (
                Trigger::SlowSource,
                drain.is_some_and(|drain| survey.is_slow_source(member, drain.target)),
            ),
        ];
        let present = states.into_iter().filter(|&(_, is_present)| is_present);
        triggers.extend(present.map(|(trigger, _)| (member.disk, trigger)));
    }
    triggers
}

#[cfg(test)]
mod tests {
    use barrow_protocol::reports::LATE_THRESHOLD;

    use super::*;
    use crate::moves::planner::tests::Fixture;

    #[test]
    fn only_the_first_refill_of_a_disk_that_is_not_slow_delays_a_drain() {
        let fixture = Fixture::new(12, 1, None);
        let mut survey = Survey::new(fixture.map, fixture.record, &fixture.nodes);
        let mut timers = Timers::default();
        survey.sets[0][0].role.epoch = 1;
        for (pending_objects, slow_seconds, expected) in [
            (5, None, true),
            (5, Some(LATE_THRESHOLD.as_secs()), false),
            (5, None, true),
            (0, None, false),
            (5, None, false),
        ] {
            let disk = survey.sets[0][0].status.as_mut().unwrap();
            (disk.repair.pending_objects, disk.slow_seconds) = (pending_objects, slow_seconds);
            timers.record_finished_moves(&survey);
            assert_eq!(timers.is_move_running(&survey.sets[0][0]), expected);
        }
    }
}
