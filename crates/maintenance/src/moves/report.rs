//! The spares and moves in `barrow admin status`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_placement::{ClusterMap, Fit};
use barrow_protocol::records::{MoveRecord, PlannedMove, SetRequest};
use barrow_protocol::reports::{
    Departure, DrainStatus, Health, MoveStatus, NodeStatus, Obstacle, SetStatus, Takeover,
};
use barrow_types::{Membership, Move, MoveCause, SetId, WRITE_QUORUM};
use tokio::time::timeout;

use super::coverage::list_uncovered_nodes;
use super::planner::Plan;
use super::record::select_voters;
use super::set_creation::count_forming_sets;
use super::set_planner::{SetObstacle, plan_sets};
use super::survey::{Member, Survey};
use crate::administration::Administration;

/// A report must also work while the sets with the move record have no quorum.
const REPORT_READ_TIMEOUT: Duration = Duration::from_millis(500);

impl Administration {
    /// Like [`Self::read_move_record`]. Returns `None` if the sets with the record do not answer in time.
    pub async fn attempt_move_refresh(&self) -> Option<MoveRecord> {
        timeout(REPORT_READ_TIMEOUT, self.read_move_record()).await.ok()?.ok()
    }

    /// Also counts the configured disks of nodes that do not answer, which are no use as spares.
    pub(super) fn count_spares(&self, survey: &Survey) -> usize {
        let Survey { map, record, .. } = survey;
        let configured = self.cluster.config.disk_directories.keys();
        let mut disks = BTreeSet::from_iter(configured.chain(survey.spares.keys()));
        disks.retain(|&&disk| {
            (disk.node.0 as usize) < map.list_nodes().len()
                && !record.drained_nodes.contains(&disk.node)
                && map.resolve_role(disk, &record.membership).is_none()
        });
        disks.len()
    }

    /// `nodes` is indexed by node id. `current` is the record, if it was read before they answered. A
    /// later value could lack the drain of a disk that they still show as a member.
    pub(crate) fn describe_moves(
        &self,
        map: Arc<ClusterMap>,
        current: Option<&MoveRecord>,
        nodes: &[NodeStatus],
        sets: &[SetStatus],
    ) -> MoveStatus {
        let known = self.cluster.get_known_move_record().unwrap_or_default();
        let membership = Membership::clone(&self.cluster.get_membership());
        let record = MoveRecord { membership, ..current.unwrap_or(&known).clone() };
        let survey = &Survey::new(map, record, nodes);
        let plan = Plan::new(survey);
        let Survey { map, record, .. } = survey;
        let is_concentrated = |member: &&Member| {
            member.role.epoch > 0
                && plan.rate_current_fit(member, member.disk) != Fit::KeepsTolerance
        };
        let concentrated = survey.list_members().filter(is_concentrated);
        let moves = record.membership.list_departures();
        let moves = moves.filter(|entry| {
            !record.removed_nodes.contains(&entry.source.node) && entry.cause != MoveCause::Reuse
        });
        let drained_nodes = map.list_nodes().filter(|node| {
            record.drained_nodes.contains(node) && !record.removed_nodes.contains(node)
        });
        let active_set_count = self.cluster.count_active_sets().min(sets.len());
        let unreserved = SetRequest {
            set_count: record
                .set_request
                .set_count
                .saturating_sub(record.reserved_set.iter().len()),
            ..record.set_request
        };
        let set_obstacle = (unreserved.set_count > 0).then(|| match survey.is_complete() {
            true if has_needed_donor(&plan, sets) => Some(SetObstacle::DonorNeeded),
            true => plan_sets(&plan, unreserved).obstacle,
            false => Some(SetObstacle::SurveyIncomplete),
        });
        let obstacles = &Obstacles::new(survey, nodes);
        let spare_count = self.count_spares(survey);
        let mut uncovered_nodes = Vec::new();
        if spare_count > 0 {
            let members =
                survey.sets.iter().map(|set| std::array::from_fn(|index| set[index].disk));
            let spares = Vec::from_iter(plan.list_free_spares());
            uncovered_nodes = list_uncovered_nodes(map, &Vec::from_iter(members), &spares);
        }
        MoveStatus {
            pending_set_count: record.set_request.set_count
                + count_forming_sets(&record.membership, active_set_count),
            set_obstacle: set_obstacle.flatten().map(|obstacle| obstacle.to_string()),
            is_current: current.is_some(),
            is_suspended: record.is_suspended,
            spare_delay_seconds: self.cluster.config.repair.spare_delay.as_secs(),
            spare_count,
            ready_spare_count: plan.list_free_spares().count(),
            reserved_spare_count: plan.count_reserved_spares(),
            takeovers: list_takeovers(survey, obstacles),
            drains: record
                .drains
                .values()
                .map(|drain| describe_drain(survey, drain, obstacles))
                .collect(),
            drained_nodes: drained_nodes.map(|node| map.get_node_name(node)).collect(),
            departures: moves.filter_map(|entry| describe_departure(survey, entry)).collect(),
            uncovered_nodes: uncovered_nodes
                .into_iter()
                .map(|node| map.get_node_name(node))
                .collect(),
            concentrated_disks: concentrated.map(|member| map.get_disk_name(member.disk)).collect(),
        }
    }
}

/// Returns whether a disk that a member has left for a new set cannot be erased without an operator.
fn has_needed_donor(plan: &Plan, sets: &[SetStatus]) -> bool {
    let is_needed = |entry: &Move| {
        let index = entry.set.0 as usize;
        let member = plan.survey.sets.get(index).and_then(|set| set[entry.member].status.as_ref());
        member.is_some_and(|disk| disk.repair.is_blocked || sets[index].health == Health::AtRisk)
    };
    plan.list_freed_disks()
        .filter_map(|disk| plan.record.membership.find_disk_move(disk))
        .any(is_needed)
}

/// Why the movers leave members in place.
struct Obstacles<'a> {
    can_decide: bool,
    /// What they have found in their last pass, by the id of the disk.
    reported: BTreeMap<&'a str, Obstacle>,
}

impl<'a> Obstacles<'a> {
    fn new(survey: &Survey, nodes: &'a [NodeStatus]) -> Self {
        let is_writable = |set: &&SetId| {
            let members = survey.sets[set.0 as usize].iter();
            members.filter(|member| member.is_working()).count() >= WRITE_QUORUM
        };
        let (voters, quorum) = select_voters(survey.sets.len());
        let reported = nodes.iter().flat_map(|node| &node.move_obstacles);
        Self {
            can_decide: voters.iter().filter(is_writable).count() >= quorum,
            reported: reported.map(|(disk, &obstacle)| (disk.as_str(), obstacle)).collect(),
        }
    }

    fn check_disk(&self, disk: &str) -> Result<(), Obstacle> {
        match self.reported.get(disk) {
            _ if !self.can_decide => Err(Obstacle::NoDecidingSet),
            Some(&obstacle) => Err(obstacle),
            None => Ok(()),
        }
    }
}

/// The mover plans a takeover only after `repair.spare_delay`, so this predicts its plan.
fn list_takeovers(survey: &Survey, obstacles: &Obstacles) -> Vec<Takeover> {
    let (current, mut plan) = (Plan::new(survey), Plan::new(survey));
    let mut takeovers = Vec::new();
    for member in plan.list_outages() {
        let disk = survey.map.get_disk_name(member.disk);
        let planned =
            plan.plan_takeover(member).and_then(|planned| match obstacles.check_disk(&disk) {
                // The others concern only its drain.
                Err(
                    obstacle @ (Obstacle::NoDecidingSet
                    | Obstacle::SourceNeeded
                    | Obstacle::PartsNeeded),
                ) => Err(obstacle),
                _ => Ok(planned),
            });
        if let Ok(planned) = planned {
            plan.record.commit_move(planned);
        }
        takeovers.push(Takeover {
            disk,
            set: member.role.set.0,
            target: planned.ok().map(|planned| survey.map.get_disk_name(planned.target)),
            obstacle: planned.and(current.check_blank_peers(member)).err(),
        });
    }
    takeovers
}

fn describe_drain(survey: &Survey, drain: &PlannedMove, obstacles: &Obstacles) -> DrainStatus {
    let disk = survey.map.get_disk_name(drain.source);
    let spare = survey.spares.get(&drain.target);
    let error =
        spare.map_or(Some("its node does not answer".to_owned()), |spare| spare.error.clone());
    DrainStatus {
        obstacle: obstacles.check_disk(&disk).err(),
        disk,
        set: drain.role.set.0,
        target: survey.map.get_disk_name(drain.target),
        cause: drain.cause,
        copy: spare.and_then(|spare| spare.copy).unwrap_or_default(),
        error,
    }
}

fn describe_departure(survey: &Survey, entry: &Move) -> Option<Departure> {
    let member = survey.sets.get(entry.set.0 as usize)?.get(entry.member)?;
    Some(Departure {
        disk: survey.map.get_disk_name(entry.source),
        set: entry.set.0,
        target: survey.map.get_disk_name(member.disk),
        // Reports have only the causes that the tools of every release know.
        cause: if entry.cause == MoveCause::Abandonment { MoveCause::Drain } else { entry.cause },
        is_refilled: member.is_refilled(),
    })
}
