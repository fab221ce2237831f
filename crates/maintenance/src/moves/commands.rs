//! An operator's control of moves: drains, the removal of nodes, and the suspension of spares.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::MoveRecord;
use barrow_protocol::reports::{NodeStatus, SpareState};
use barrow_set_client::Retry;
use barrow_types::version::Feature;
use barrow_types::{DiskId, MemberSet, MoveCause, MoveEpoch, NodeId, SetId, WRITE_QUORUM};
use futures::future::join_all;
use parking_lot::Mutex;

use super::condition::DiskCondition;
use super::planner::Plan;
use super::set_planner::SetObstacle;
use super::survey::{Member, Survey};
use crate::administration::Administration;

/// How long a command plans again while other moves change the record, or a set checks its files.
pub(super) const PLANNING_TIMEOUT: Duration = Duration::from_secs(10);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum MoveError {
    #[error("nothing was drained, because {}", reasons.join("; "))]
    Refused { reasons: Vec<String> },
    #[error("nothing was removed, because {}", reasons.join("; "))]
    RemovalRefused { reasons: Vec<String>, is_refilling: bool },
    #[error("no set can be formed, because {0}")]
    NoSet(SetObstacle),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl MoveError {
    fn may_be_transient(&self) -> bool {
        matches!(self, Self::RemovalRefused { is_refilling: true, .. })
    }
}

/// The disks and the whole nodes of one command.
#[derive(Clone, Default)]
pub struct DrainSelection {
    pub disks: Vec<DiskId>,
    pub nodes: Vec<NodeId>,
}

impl DrainSelection {
    fn contains_disk(&self, disk: DiskId) -> bool {
        self.disks.contains(&disk) || self.nodes.contains(&disk.node)
    }
}

impl Administration {
    /// Once this returns with `is_suspended`, only an operator's drain moves a member.
    pub async fn suspend_moves(&self, is_suspended: bool) -> Result<(), MoveError> {
        self.change_move_record(|record| record.is_suspended = is_suspended).await?;
        Ok(())
    }

    /// Reserves a spare for each member of `selection`, or for none. A member whose disk cannot be
    /// read moves at once, because nothing can be copied. Such a disk is given up, also if its member has
    /// left it earlier, or if it is a spare. The call can be repeated.
    pub async fn start_drains(&self, selection: &DrainSelection) -> Result<(), MoveError> {
        let may_abandon = || self.cluster.versions.has_feature(Feature::ABANDONED_DISKS);
        let create_plan = |survey: &Survey, _: &[NodeStatus]| {
            let on_nodes =
                selection.nodes.iter().flat_map(|&node| self.cluster.list_configured_disks(node));
            let mut record = plan_drains(survey, selection, may_abandon())?;
            if may_abandon() {
                record = abandon_silent_disks(survey, record, selection, on_nodes);
            }
            Ok(record)
        };
        self.commit_command(create_plan).await
    }

    /// Removes all of `nodes` from the cluster for good, or none. The call can be repeated.
    pub async fn remove_nodes(&self, nodes: &[NodeId]) -> Result<(), MoveError> {
        // Under load, every disk lacks a new object now and then, which no removed node has.
        let refilled = Mutex::new(BTreeSet::new());
        let create_plan = |survey: &Survey, statuses: &[NodeStatus]| {
            let mut refilled = refilled.lock();
            let members = survey.list_members().filter(|member| member.is_refilled());
            refilled.extend(members.map(|member| member.role.epoch));
            plan_removal(survey, statuses, nodes, &refilled)
        };
        self.commit_command(create_plan).await
    }

    /// Commits the result of `create_plan`, which gets a survey and the statuses of its nodes.
    async fn commit_command(
        &self,
        create_plan: impl Fn(&Survey, &[NodeStatus]) -> Result<MoveRecord, MoveError>,
    ) -> Result<(), MoveError> {
        let mut retry = Retry::new(&self.cluster.environment, "planning moves", PLANNING_TIMEOUT);
        loop {
            let (survey, statuses) = self.take_survey().await?;
            // The spares of a node that has just joined or started are about to be ready.
            let plan = match create_plan(&survey, &statuses) {
                Err(refusal) if survey.has_unexamined_spare() || refusal.may_be_transient() => {
                    let pause = retry.wait_for_delay(RECHECK_INTERVAL, StoreError::Contended).await;
                    pause.map_err(|_| refusal)?;
                    continue;
                }
                result => result?,
            };
            let reasons = self.list_needed_sources(&survey, &statuses, &plan).await;
            if !reasons.is_empty() {
                // The set may only be checking its files, or finishing a part.
                let pause = retry.wait_for_delay(RECHECK_INTERVAL, StoreError::Contended).await;
                pause.map_err(|_| MoveError::Refused { reasons })?;
                continue;
            }
            let reasons = self.list_needed_nodes(&survey, &plan).await;
            if !reasons.is_empty() {
                let pause = retry.wait_for_delay(RECHECK_INTERVAL, StoreError::Contended).await;
                pause.map_err(|_| MoveError::RemovalRefused { reasons, is_refilling: false })?;
                continue;
            }
            match self.commit_plan(&survey, &plan).await {
                Err(error @ StoreError::Contended) => retry.wait_for_next_attempt(error).await?,
                result => return Ok(result?),
            }
        }
    }

    /// Describes the moves of `plan` whose sources must not be given up, because they still serve other
    /// nodes, or an open upload needs them.
    async fn list_needed_sources(
        &self,
        survey: &Survey,
        statuses: &[NodeStatus],
        plan: &MoveRecord,
    ) -> Vec<String> {
        let has_moved =
            |member: &&Member| survey.map.resolve_role(member.disk, &plan.membership).is_none();
        let sources = survey.list_members().filter(has_moved).map(|member| member.disk);
        let abandoned = &plan.optional.abandoned_disks - &survey.record.optional.abandoned_disks;
        let is_silent =
            |node: &NodeId| statuses.get(node.0 as usize).is_none_or(|it| it.error.is_some());
        let nodes = sources.chain(abandoned).map(|disk| disk.node);
        let silent_nodes = BTreeSet::from_iter(nodes.filter(is_silent));
        if !silent_nodes.is_empty() && !self.confirm_silence(&silent_nodes, statuses).await {
            let own_name = &survey.map.get_node(self.cluster.node).name;
            return vec![format!("{own_name} cannot reach a node that other nodes reach")];
        }
        // Without a write quorum, no upload can be aborted until a member has moved.
        let can_abort = |member: &&Member| survey.count_working_peers(member) >= WRITE_QUORUM;
        let checks = survey.list_members().filter(has_moved).filter(can_abort).map(async |member| {
            let name = survey.map.get_disk_name(member.disk);
            (!self.are_parts_readable_without(member.role.set, survey.select_absent_members(member)).await).then(|| {
                format!(
                    "an open upload may need the shards on {name}; bring that disk back, or abort \
                     the uploads that `barrow admin at-risk` lists"
                )
            })
        });
        join_all(checks).await.into_iter().flatten().collect()
    }

    /// Describes the nodes that `plan` removes, and whose vacated disks an open upload may need. A new
    /// disk counts as refilled once it lacks no object, whatever parts it lacks.
    async fn list_needed_nodes(&self, survey: &Survey, plan: &MoveRecord) -> Vec<String> {
        let removed = &plan.removed_nodes - &survey.record.removed_nodes;
        let departures = plan.membership.list_departures();
        let sources = departures.map(|entry| (entry.source.node, entry.set));
        let sources = BTreeSet::from_iter(sources.filter(|(node, _)| removed.contains(node)));
        let check_source = async |(node, set): (NodeId, SetId)| {
            (!self.are_parts_readable_without(set, MemberSet::EMPTY).await).then(|| {
                format!(
                    "an open upload of set {} may need the shards on {}; bring that node back, or \
                     abort the uploads that `barrow admin at-risk` lists",
                    set.0,
                    survey.map.get_node_name(node)
                )
            })
        };
        join_all(sources.into_iter().map(check_source)).await.into_iter().flatten().collect()
    }

    /// Ends the drains of `selection` that are not committed, and lets its nodes take members again.
    pub async fn cancel_drains(&self, selection: &DrainSelection) -> Result<(), MoveError> {
        let cancel = |record: &mut MoveRecord| {
            record.drains.retain(|&source, _| !selection.contains_disk(source));
            let MoveRecord { drained_nodes, removed_nodes, .. } = record;
            drained_nodes
                .retain(|node| !selection.nodes.contains(node) || removed_nodes.contains(node));
        };
        self.change_move_record(cancel).await?;
        Ok(())
    }
}

fn plan_drains(
    survey: &Survey,
    selection: &DrainSelection,
    may_abandon: bool,
) -> Result<MoveRecord, MoveError> {
    let mut plan = Plan::new(survey);
    plan.record.drained_nodes.extend(&selection.nodes);
    let is_spare = |&&disk: &&DiskId| {
        let state = survey.spares.get(&disk).map(|spare| spare.state);
        let departure = survey.record.membership.find_disk_move(disk);
        survey.find_member(disk).is_none()
            && !plan.record.drained_nodes.contains(&disk.node)
            && !(survey.is_silent_spare(disk) && (may_abandon || departure.is_some()))
            && (departure
                .is_none_or(|it| it.cause.is_source_reusable() || it.cause == MoveCause::Reuse)
                || matches!(state, Some(SpareState::Ready | SpareState::Receiving)))
    };
    let describe_spare = |&disk: &DiskId| {
        let name = survey.map.get_disk_name(disk);
        format!("{name} has no member, but can get one as a spare; unmount it, or drain its node")
    };
    let mut reasons = Vec::from_iter(selection.disks.iter().filter(is_spare).map(describe_spare));
    for disk in survey.list_joining_disks().filter(|&disk| selection.contains_disk(disk)) {
        let name = survey.map.get_disk_name(disk);
        reasons.push(format!("{name} is joining a new set; repeat the command after that"));
    }
    for member in survey.list_members().filter(|member| selection.contains_disk(member.disk)) {
        let result = plan.plan_move(member, MoveCause::Drain).and_then(|planned| {
            if member.get_condition() == DiskCondition::Down {
                return plan.check_peers(member).map(|()| plan.record.commit_move(planned));
            }
            plan.record.drains.insert(member.disk, planned);
            Ok(())
        });
        if let Err(obstacle) = result {
            let name = survey.map.get_disk_name(member.disk);
            reasons.push(format!("{name} cannot move: {obstacle}"));
        }
    }
    if reasons.is_empty() { Ok(plan.record) } else { Err(MoveError::Refused { reasons }) }
}

/// Gives up the disks of `selection` that have no member in `record`, and do not answer. `node_disks` are
/// the configured ones of its nodes.
fn abandon_silent_disks(
    survey: &Survey,
    record: MoveRecord,
    selection: &DrainSelection,
    node_disks: impl Iterator<Item = DiskId>,
) -> MoveRecord {
    let vacated = record.membership.list_departures().map(|entry| entry.source);
    let known = vacated.chain(survey.spares.keys().copied()).chain(node_disks);
    let mut disks = BTreeSet::from_iter(known.chain(selection.disks.iter().copied()));
    disks.retain(|&disk| {
        selection.contains_disk(disk)
            && survey.is_silent_spare(disk)
            && survey.map.resolve_role(disk, &record.membership).is_none()
    });
    let mut plan = Plan { survey, record };
    disks.iter().for_each(|&disk| plan.record.membership.abandon_disk(disk));
    plan.record.optional.abandoned_disks.extend(disks);
    plan.record_returned_disks();
    plan.record
}

/// `finished_moves` are those whose targets an earlier survey has found to lack nothing.
fn plan_removal(
    survey: &Survey,
    statuses: &[NodeStatus],
    nodes: &[NodeId],
    finished_moves: &BTreeSet<MoveEpoch>,
) -> Result<MoveRecord, MoveError> {
    let Survey { map, record, .. } = survey;
    let has_refilling_successor = |&node: &NodeId| {
        let departures = record.membership.list_departures().filter(|it| it.source.node == node);
        let mut targets = departures.map(|entry| &survey.sets[entry.set.0 as usize][entry.member]);
        targets.any(|target| !target.is_refilled() && !finished_moves.contains(&target.role.epoch))
    };
    let find_obstacle = |&node: &NodeId| {
        let members = survey.list_members().map(|member| member.disk);
        let reason = if members.chain(survey.list_joining_disks()).any(|disk| disk.node == node) {
            "still has members; drain it first"
        } else if record.drains.values().any(|drain| drain.target.node == node) {
            match record.drained_nodes.contains(&node) {
                true => "is the target of a drain that has no other yet; see `barrow admin status`",
                false => "is the target of a drain; drain it first",
            }
        } else if has_refilling_successor(&node) {
            "may have shards that their new disks still lack; wait for `barrow admin drain --wait`"
        } else if statuses[node.0 as usize].error.is_none() {
            "still runs; stop it first"
        } else {
            return None;
        };
        Some(format!("{} {reason}", map.get_node_name(node)))
    };
    let remaining = nodes.iter().filter(|node| !record.removed_nodes.contains(node));
    let reasons = Vec::from_iter(remaining.filter_map(find_obstacle));
    if !reasons.is_empty() {
        let is_refilling = nodes.iter().any(has_refilling_successor);
        return Err(MoveError::RemovalRefused { reasons, is_refilling });
    }
    let mut plan = record.clone();
    plan.drained_nodes.extend(nodes);
    plan.removed_nodes.extend(nodes);
    Ok(plan)
}
