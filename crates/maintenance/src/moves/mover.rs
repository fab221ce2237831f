//! The worker that moves members without an operator, and that commits every drain.
//!
//! It runs on one node, usually the coordinator of set 0. Two movers at a time are harmless, because
//! each plan replaces only the record that it was made from. A new mover begins the delay again.
//! One whose relays do not reach a node which others reach fails, so that the next member of the set
//! becomes one too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::PlannedMove;
use barrow_protocol::reports::{NodeStatus, Obstacle};
use barrow_types::version::Feature;
use barrow_types::{DiskId, MoveCause, SET_SIZE, mark_rare_branch};
use futures::future::join_all;
use metrics::gauge;
use tokio::time::sleep;

use super::drain_steps::DrainStep;
use super::planner::Plan;
use super::survey::{MAX_SURVEY_DURATION, Member, Survey};
use super::timers::{Timers, Trigger};
use crate::administration::Administration;

const MIN_SURVEY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SURVEY_INTERVAL: Duration = Duration::from_secs(5);
/// A disk reports an error for this long, so one error alone must not reach the delay.
const ERROR_RETENTION: Duration = Duration::from_mins(1);

#[derive(Debug, thiserror::Error)]
enum MoverError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("this node cannot reach {silent_nodes}, and another node reaches at least one of them")]
    BrokenLink { silent_nodes: String },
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
    /// Why members stay, by their disks.
    obstacles: BTreeMap<DiskId, Obstacle>,
}

impl<'a> Pass<'a> {
    async fn add_takeovers(&mut self) {
        let mut outages = self.plan.list_outages();
        outages.retain(|member| {
            let has_lasted = |trigger, duration| self.timers.has_lasted(member, trigger, duration);
            // A disk with many errors keeps leaving and resuming service, and cannot be drained either.
            has_lasted(Trigger::OutOfService, self.delay)
                || (member.has_recent_errors()
                    && has_lasted(Trigger::Unreliable, self.delay + ERROR_RETENTION))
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
    async fn select_dispensable(&mut self, mut members: Vec<&'a Member>) -> Vec<&'a Member> {
        let find_obstacle = async |member: &&'a Member| {
            let set = member.role.set;
            let leaving = self.survey.select_absent_members(member);
            let (is_dispensable, obstacle) = if member.get_condition().serves_reads() {
                let can_move = self.administration.can_move_members(set, leaving, self.nodes).await;
                (can_move, Obstacle::SourceNeeded)
            } else {
                // Its shards still count after the move, except for the parts that a node of 0.5.0 judges.
                let can_move =
                    self.administration.cluster.versions.has_feature(Feature::ABANDONED_DISKS)
                        || self.administration.are_parts_readable_without(set, leaving).await;
                (can_move, Obstacle::PartsNeeded)
            };
            (!is_dispensable).then_some((member.disk, obstacle))
        };
        let obstacles = join_all(members.iter().map(find_obstacle)).await;
        let obstacles = BTreeMap::from_iter(obstacles.into_iter().flatten());
        members.retain(|member| !obstacles.contains_key(&member.disk));
        self.obstacles.extend(obstacles);
        members
    }

    /// Commits at most one drain of each set whose copy has finished or is too slow, and replaces unusable targets.
    async fn advance_drains(&mut self) {
        let drains = self.plan.record.drains.keys().filter_map(|&it| self.survey.find_member(it));
        let mut finished = Vec::from_iter(drains);
        finished.retain(|member| self.take_drain_step(member).is_some());
        for member in self.select_dispensable(finished).await {
            // Another member of its set may have moved meanwhile.
            if let Some(drain) = self.take_drain_step(member) {
                mark_rare_branch!("a drain moves a member off a working disk");
                self.plan.record.commit_move(drain);
            }
        }
    }

    /// Takes any step of the drain of `member` but its commit. Returns the drain if that is due.
    fn take_drain_step(&mut self, member: &Member) -> Option<PlannedMove> {
        let drain = self.plan.record.drains[&member.disk];
        match self.plan.choose_drain_step(member, &drain, self.timers, self.delay) {
            Ok(DrainStep::Copy) => {}
            Ok(DrainStep::Commit) => return Some(drain),
            Ok(DrainStep::Replace(planned)) => {
                _ = self.plan.record.drains.insert(member.disk, planned)
            }
            Ok(DrainStep::Cancel) => _ = self.plan.record.drains.remove(&member.disk),
            Err(obstacle) => _ = self.obstacles.insert(member.disk, obstacle),
        }
        None
    }

    /// Drains working disks that are unreliable or that a spare would improve on, if their sets can spare them.
    fn add_automatic_drains(&mut self) {
        for member in self.survey.list_members() {
            let record = &self.plan.record;
            let has_lasted = |trigger, duration| self.timers.has_lasted(member, trigger, duration);
            let cause = if has_lasted(Trigger::NeedsDrain, self.delay + ERROR_RETENTION) {
                MoveCause::DiskFault
            } else if has_lasted(Trigger::Improvable, self.delay)
                && !self.timers.is_move_running(member)
            {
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
                || !member.get_condition().is_drainable()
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
                self.move_obstacles.lock().clear();
                SpareGauges::default().export_gauges();
                worker.record_success();
            }
        }
    }

    /// Returns why this node's last pass as the mover has left members in place, by the ids of their disks.
    pub fn get_move_obstacles(&self) -> BTreeMap<String, Obstacle> {
        self.move_obstacles.lock().clone()
    }

    async fn run_mover_pass(
        &self,
        timers: &mut Timers,
        delay: Duration,
        interval: Duration,
    ) -> Result<(), MoverError> {
        let (survey, nodes) =
            &self.take_survey().await.inspect_err(|_| self.move_obstacles.lock().clear())?;
        timers.update_timers(survey, interval + MAX_SURVEY_DURATION);
        let plan = Plan::new(survey);
        let is_silent = |member| timers.has_lasted(member, Trigger::Silent, delay);
        let mut is_silence_confirmed = None;
        if survey.list_members().any(is_silent) {
            is_silence_confirmed = Some(self.confirm_silence(&survey.silent_nodes, nodes).await);
        }
        let mut pass = Pass {
            administration: self,
            survey,
            nodes,
            is_silence_confirmed,
            timers,
            delay,
            plan,
            obstacles: BTreeMap::new(),
        };
        pass.add_takeovers().await;
        pass.advance_drains().await;
        pass.add_automatic_drains();
        pass.plan.advance_set_request(self.cluster.count_active_expansions());
        if self.cluster.versions.has_feature(Feature::ABANDONED_DISKS) {
            pass.plan.record_returned_disks();
        }
        let obstacles = pass.obstacles.iter();
        *self.move_obstacles.lock() = obstacles
            .map(|(&disk, &obstacle)| (survey.map.get_disk_name(disk), obstacle))
            .collect();

        let is_waiting = |member: &&Member| {
            timers.has_lasted(member, Trigger::OutOfService, delay)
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
        let record = pass.plan.record;
        if record != survey.record {
            self.commit_plan(survey, &record).await?;
            timers.end_drain_timers(&record);
        }
        if is_silence_confirmed == Some(false) {
            let names = survey.silent_nodes.iter().map(|&node| survey.map.get_node_name(node));
            return Err(MoverError::BrokenLink { silent_nodes: Vec::from_iter(names).join(", ") });
        }
        Ok(())
    }
}
