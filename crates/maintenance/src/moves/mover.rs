//! The worker that moves members without an operator, and that commits every drain.
//!
//! It runs on one node, usually the coordinator of set 0. Two movers at a time are harmless, because
//! each plan replaces only the record that it was made from. The timers are in memory, so a new
//! mover begins the delay again. A mover that cannot reach a node which others reach fails, so that the
//! next member of the set becomes one too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_placement::Fit;
use barrow_protocol::StoreError;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::SurveyNode;
use barrow_protocol::records::PlannedMove;
use barrow_protocol::reports::{DiskStatus, NodeStatus};
use barrow_types::version::Feature;
use barrow_types::{DiskId, MoveCause, MoveEpoch, SET_SIZE, mark_rare_branch};
use futures::future::join_all;
use metrics::gauge;
use tokio::time::{Instant, sleep};

use super::planner::Plan;
use super::survey::{Member, Survey};
use crate::administration::Administration;

const MIN_SURVEY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SURVEY_INTERVAL: Duration = Duration::from_secs(5);
/// A disk reports an error for this long, so one error alone must not reach the delay.
const ERROR_RETENTION: Duration = Duration::from_mins(1);

/// The rate of a disk swings, and a copy that ends within this time needs no rebuild.
const SLOW_SOURCE_DELAY: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
enum MoverError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("this node cannot reach {silent_nodes}, and another node reaches at least one of them")]
    BrokenLink { silent_nodes: String },
}

/// A state of a member that leads to a move once it has lasted, usually for `repair.spare_delay`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Condition {
    OutOfService,
    /// Its node does not answer the mover.
    Silent,
    /// Its disk is slow or returns errors, whether or not it is in service.
    Unreliable,
    /// A spare would give its set a better tolerance, or the space that its disk lacks.
    Improvable,
    /// The target of its drain cannot take it.
    TargetUnusable,
    /// It is being drained, and a rebuild would be faster than the copy.
    SlowSource,
}

/// For how long each condition has been seen without interruption.
#[derive(Default)]
struct Timers {
    durations: BTreeMap<(DiskId, Condition), Duration>,
    updated_at: Option<Instant>,
    /// The moves whose targets have been seen to lack nothing. What they lack later has other causes.
    finished_moves: BTreeSet<MoveEpoch>,
}

impl Timers {
    /// A survey that comes later than `max_step` after the previous one adds only that much, because
    /// the condition may have ended in between.
    fn update_timers(&mut self, conditions: BTreeSet<(DiskId, Condition)>, max_step: Duration) {
        let previous = self.updated_at.replace(Instant::now());
        let step = previous.map_or(Duration::ZERO, |time| time.elapsed().min(max_step));
        let advance =
            |key| (key, self.durations.get(&key).map_or(Duration::ZERO, |&sum| sum + step));
        self.durations = conditions.into_iter().map(advance).collect();
    }

    fn record_finished_moves(&mut self, survey: &Survey) {
        let refilled = survey.list_members().filter(|member| member.is_refilled());
        self.finished_moves.extend(refilled.map(|member| member.role.epoch));
    }

    /// Returns whether the set of `member` has one holder fewer because of its move, and waiting
    /// would end that. A slow disk defers its repairs for as long as clients write.
    fn is_move_running(&self, member: &Member) -> bool {
        let is_stuck = |disk: &DiskStatus| disk.repair.is_blocked || disk.is_persistently_slow();
        member.role.epoch > 0
            && member.is_refilling()
            && !self.finished_moves.contains(&member.role.epoch)
            && !member.status.as_ref().is_none_or(is_stuck)
    }

    fn has_lasted(&self, member: &Member, condition: Condition, duration: Duration) -> bool {
        self.durations.get(&(member.disk, condition)).is_some_and(|&sum| sum >= duration)
    }
}

fn list_conditions(survey: &Survey) -> BTreeSet<(DiskId, Condition)> {
    let plan = Plan::new(survey);
    let mut conditions = BTreeSet::new();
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
                Condition::OutOfService,
                member.is_out_of_service() && plan.check_outage(member).is_ok(),
            ),
            (Condition::Silent, survey.silent_nodes.contains(&member.disk.node)),
            (Condition::Unreliable, is_unreliable),
            (Condition::Improvable, is_improvable),
            (
                Condition::TargetUnusable,
                drain.is_some_and(|drain| !plan.is_target_usable(member, drain.target)),
            ),
            (
                Condition::SlowSource,
                drain.is_some_and(|drain| survey.is_slow_source(member, drain.target)),
            ),
        ];
        let present = states.into_iter().filter(|&(_, is_present)| is_present);
        conditions.extend(present.map(|(condition, _)| (member.disk, condition)));
    }
    conditions
}

/// Covers the whole cluster. All are 0 on the nodes that do not run the mover.
#[derive(Default)]
struct SpareGauges {
    spare_count: usize,
    ready_count: usize,
    reserved_count: usize,
    /// The members that are still out of service after `repair.spare_delay`.
    waiting_count: usize,
    is_suspended: bool,
}

impl SpareGauges {
    fn export_gauges(&self) {
        gauge!("barrow_spares").set(self.spare_count as f64);
        gauge!("barrow_spares_ready").set(self.ready_count as f64);
        gauge!("barrow_spares_reserved").set(self.reserved_count as f64);
        gauge!("barrow_members_without_spare").set(self.waiting_count as f64);
        gauge!("barrow_spares_suspended").set(f64::from(self.is_suspended));
    }
}

/// One survey, and the plan that follows from it.
struct Pass<'a> {
    administration: &'a Administration,
    survey: &'a Survey,
    nodes: &'a [NodeStatus],
    /// Whether no other node reaches a silent one. `None` until a silence has lasted for `delay`.
    is_silence_confirmed: Option<bool>,
    timers: &'a Timers,
    delay: Duration,
    plan: Plan<'a>,
}

impl<'a> Pass<'a> {
    async fn add_takeovers(&mut self) {
        let mut outages = self.plan.list_outages();
        outages.retain(|member| {
            let has_lasted =
                |condition, duration| self.timers.has_lasted(member, condition, duration);
            // A disk with many errors keeps leaving and resuming service, and cannot be drained either.
            has_lasted(Condition::OutOfService, self.delay)
                || (member.has_recent_errors()
                    && has_lasted(Condition::Unreliable, self.delay + ERROR_RETENTION))
        });
        outages.retain(|member| {
            (self.is_silence_confirmed == Some(true)
                || !self.survey.silent_nodes.contains(&member.disk.node))
                && self.plan.plan_takeover(member).is_ok()
        });
        let members = self.select_dispensable(outages).await;
        self.plan.commit_takeovers(&members);
    }

    /// Returns those of `members` whose move makes no data less available.
    async fn select_dispensable(&self, members: Vec<&'a Member>) -> Vec<&'a Member> {
        let check_member = async |member: &'a Member| {
            let set = member.role.set;
            let leaving = self.survey.select_absent_members(member);
            let is_dispensable = if member.serves_reads() {
                self.administration.can_stop_members(set, leaving, self.nodes).await
            } else {
                // Its shards still count after the move, except for the parts that a node of 0.5.0 judges.
                self.administration.cluster.versions.has_feature(Feature::ABANDONED_DISKS)
                    || self.administration.are_parts_readable_without(set, leaving).await
            };
            is_dispensable.then_some(member)
        };
        join_all(members.into_iter().map(check_member)).await.into_iter().flatten().collect()
    }

    /// Commits at most one drain of each set whose copy has finished or is too slow, and replaces unusable targets.
    async fn advance_drains(&mut self) {
        let mut finished = Vec::new();
        for drain in self.plan.record.drains.clone().into_values() {
            let Some(member) = self.survey.find_member(drain.source) else { continue };
            if self.plan.record.is_suspended && !drain.cause.is_requested() {
                continue;
            }
            if self.timers.has_lasted(member, Condition::TargetUnusable, self.delay)
                || self.plan.record.drained_nodes.contains(&drain.target.node)
            {
                if drain.cause == MoveCause::NewSet {
                    // The plan of the sets decides whether this disk is still the one to free.
                    self.plan.record.drains.remove(&drain.source);
                } else if let Ok(planned) = self.plan.plan_move(member, drain.cause) {
                    self.plan.record.drains.insert(drain.source, planned);
                }
            } else if self.is_ready_to_commit(member, &drain) {
                finished.push(member);
            }
        }
        for member in self.select_dispensable(finished).await {
            let drain = self.plan.record.drains[&member.disk];
            if self.is_ready_to_commit(member, &drain) {
                mark_rare_branch!("a drain moves a member off a working disk");
                self.plan.record.commit_move(drain);
            }
        }
    }

    fn is_ready_to_commit(&self, member: &Member, drain: &PlannedMove) -> bool {
        let copy = self.survey.spares.get(&drain.target).and_then(|spare| spare.copy);
        (copy.is_some_and(|copy| copy.is_finished)
            || self.timers.has_lasted(member, Condition::SlowSource, SLOW_SOURCE_DELAY))
            && self.plan.is_target_usable(member, drain.target)
            && self.plan.rate_current_fit(member, drain.target) != Fit::Unacceptable
            && self.plan.check_peers(member).is_ok()
            && self.plan.check_blank_peers(member).is_ok()
            && !self.survey.list_peers(member).any(|peer| self.timers.is_move_running(peer))
    }

    /// Drains working disks that are unreliable or that a spare would improve on, if their sets can spare them.
    fn add_automatic_drains(&mut self) {
        for member in self.survey.list_members() {
            let record = &self.plan.record;
            let has_lasted =
                |condition, duration| self.timers.has_lasted(member, condition, duration);
            let cause = if has_lasted(Condition::Unreliable, self.delay + ERROR_RETENTION) {
                MoveCause::DiskFault
            } else if has_lasted(Condition::Improvable, self.delay) {
                MoveCause::Tolerance
            } else {
                continue;
            };
            // A slow network makes many disks look slow, and a bad controller gives errors to all
            // disks of its node, so those go one at a time.
            let is_blocking = |drain: &PlannedMove| {
                drain.role.set == member.role.set
                    || (cause == MoveCause::DiskFault
                        && drain.cause == cause
                        && (!member.has_recent_errors() || drain.source.node == member.disk.node))
            };
            let set = member.role.set;
            if record.is_suspended
                || record.drains.values().any(is_blocking)
                || record.membership.get_set_epoch(set)
                    != self.survey.record.membership.get_set_epoch(set)
                || !(member.is_working() || member.lacks_only_space())
                || self.survey.count_working_peers(member) < SET_SIZE - 1
                || self.plan.check_reserve().is_err()
            {
                continue;
            }
            let Ok(planned) = self.plan.plan_move(member, cause) else { continue };
            if cause == MoveCause::DiskFault || self.plan.is_improvement(member, planned.target) {
                self.plan.record.drains.insert(member.disk, planned);
            }
        }
    }
}

impl Administration {
    /// Moves members while this node is the mover. It never returns.
    pub async fn run_mover(self: Arc<Self>) {
        let cluster = &self.cluster;
        let worker = cluster.workers.register_worker("mover");
        let delay = cluster.config.repair.spare_delay;
        let interval = (delay / 4).clamp(MIN_SURVEY_INTERVAL, MAX_SURVEY_INTERVAL);
        let mut timers = Timers::default();
        loop {
            sleep(interval).await;
            if worker.track_step(self.is_mover(&worker)).await {
                worker.track_run(self.run_mover_pass(&mut timers, delay, interval)).await;
            } else {
                timers = Timers::default();
                SpareGauges::default().export_gauges();
                worker.record_success();
            }
        }
    }

    async fn run_mover_pass(
        &self,
        timers: &mut Timers,
        delay: Duration,
        interval: Duration,
    ) -> Result<(), MoverError> {
        let (survey, nodes) = &self.take_survey().await?;
        timers.update_timers(list_conditions(survey), interval + SurveyNode::TIMEOUT);
        timers.record_finished_moves(survey);
        let plan = Plan::new(survey);
        let is_silent = |member| timers.has_lasted(member, Condition::Silent, delay);
        let mut is_silence_confirmed = None;
        if survey.list_members().any(is_silent) {
            is_silence_confirmed = Some(self.confirm_silence(&survey.silent_nodes, nodes).await);
        }
        let mut pass =
            Pass { administration: self, survey, nodes, is_silence_confirmed, timers, delay, plan };
        pass.add_takeovers().await;
        pass.advance_drains().await;
        pass.add_automatic_drains();
        pass.plan.advance_set_request(self.cluster.count_active_expansions());

        let is_waiting = |member: &&Member| {
            timers.has_lasted(member, Condition::OutOfService, delay)
                && survey.map.resolve_role(member.disk, &pass.plan.record.membership).is_some()
        };
        let gauges = SpareGauges {
            spare_count: self.count_spares(survey),
            ready_count: pass.plan.list_free_spares().count(),
            reserved_count: pass.plan.count_reserved_spares(),
            waiting_count: survey.list_members().filter(is_waiting).count(),
            is_suspended: survey.record.is_suspended,
        };
        gauges.export_gauges();
        if pass.plan.record != survey.record {
            self.commit_plan(survey, &pass.plan.record).await?;
        }
        if is_silence_confirmed == Some(false) {
            let names = survey.silent_nodes.iter().map(|&node| &*survey.map.get_node(node).name);
            return Err(MoverError::BrokenLink { silent_nodes: Vec::from_iter(names).join(", ") });
        }
        Ok(())
    }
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
