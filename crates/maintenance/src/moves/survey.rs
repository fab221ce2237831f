//! The state of all members and spares at one time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskState;
use barrow_placement::ClusterMap;
use barrow_protocol::StoreError;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{ProbeAbsentNodes, RelaySurvey, SurveyNode};
use barrow_protocol::records::{DECIDING_SET, MoveRecord};
use barrow_protocol::reports::{DiskStatus, NodeStatus, SpareState, SpareStatus};
use barrow_runtime::audit_layout_change;
use barrow_set_client::{CallError, compute_median};
use barrow_types::version::Feature;
use barrow_types::{DiskId, MemberSet, Move, NodeId, READ_QUORUM, Role, SetId};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all, select_ok};
use tokio::time::{Instant, timeout};

use super::condition::DiskCondition;
use crate::administration::Administration;

/// A node that was paused for longer must not act on what it has seen before.
const MAX_SURVEY_AGE: Duration = Duration::from_mins(1);
/// A node that has not answered by then is also asked through [`RELAY_COUNT`] others.
const RELAY_DELAY: Duration = Duration::from_millis(500);
const RELAY_COUNT: usize = 3;
pub(super) const MAX_SURVEY_DURATION: Duration = RELAY_DELAY.saturating_add(RelaySurvey::TIMEOUT);

type StatusReply = BoxFuture<'static, Result<NodeStatus, CallError>>;

pub(super) struct Member {
    pub disk: DiskId,
    pub role: Role,
    /// `None` if the disk's node does not answer, or does not report the disk as this member.
    pub status: Option<DiskStatus>,
}

impl Member {
    pub fn get_condition(&self) -> DiskCondition {
        DiskCondition::from_status(self.status.as_ref())
    }

    pub fn is_working(&self) -> bool {
        self.get_condition() == DiskCondition::Working
    }

    pub fn is_out_of_service(&self) -> bool {
        self.get_condition().is_out_of_service()
    }

    /// Returns 0 if the disk does not report its size.
    pub fn get_total_bytes(&self) -> u64 {
        self.status.as_ref().map_or(0, |disk| disk.total_bytes)
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.status.as_ref().map_or(0, |disk| disk.total_bytes.saturating_sub(disk.available_bytes))
    }

    pub fn has_recent_errors(&self) -> bool {
        self.status.as_ref().is_some_and(|disk| disk.has_recent_errors)
    }

    /// Returns whether the disk is in service, but is not known to have everything yet.
    pub fn is_refilling(&self) -> bool {
        !self.is_out_of_service() && !self.is_refilled()
    }

    /// Returns whether the disk works, has checked its files and lacks no object.
    pub fn is_refilled(&self) -> bool {
        self.status.as_ref().is_some_and(|disk| {
            let is_checked = (!disk.is_unchecked || disk.is_only_unwatched) && !disk.is_behind;
            disk.is_working() && is_checked && disk.repair.pending_objects == 0
        })
    }
}

pub(super) struct Survey {
    pub map: Arc<ClusterMap>,
    pub record: MoveRecord,
    /// By set, and then by member.
    pub sets: Vec<Vec<Member>>,
    /// The disks without a member on the nodes that answer.
    pub spares: BTreeMap<DiskId, SpareStatus>,
    /// The nodes that have members and do not answer.
    pub silent_nodes: BTreeSet<NodeId>,
    /// The sets whose reset has not finished. It works on the disks that they had when it began.
    pub pending_sets: BTreeSet<SetId>,
    created_at: Instant,
}

impl Survey {
    /// `nodes` is indexed by node id.
    pub fn new(map: Arc<ClusterMap>, record: MoveRecord, nodes: &[NodeStatus]) -> Self {
        let membership = &record.membership;
        let list_members = |set: SetId| {
            let disks = map.resolve_members(set, membership).into_iter().enumerate();
            let describe_member = |(member, disk): (usize, DiskId)| {
                let epoch = membership.find_member_move(set, member).map_or(0, |last| last.epoch);
                let node = nodes.get(disk.node.0 as usize).filter(|node| node.error.is_none());
                let status = node.and_then(|node| node.find_disk(&map.get_disk_name(disk), set));
                Member { disk, role: Role { set, member, epoch }, status: status.cloned() }
            };
            Vec::from_iter(disks.map(describe_member))
        };
        let sets: Vec<_> = map.list_sets().map(list_members).collect();
        let is_silent =
            |node: &NodeId| nodes.get(node.0 as usize).is_none_or(|node| node.error.is_some());
        let member_nodes = sets.iter().flatten().map(|member| member.disk.node);
        let silent_nodes = member_nodes.filter(is_silent).collect();
        // A node that has missed a move reports its target as a spare.
        let find_spare = |spare: &SpareStatus| {
            let disk = map.find_disk(&spare.id)?;
            map.resolve_role(disk, membership).is_none().then(|| (disk, spare.clone()))
        };
        let spares = nodes.iter().flat_map(|node| &node.spares).filter_map(find_spare).collect();
        Self {
            map,
            record,
            sets,
            spares,
            silent_nodes,
            pending_sets: BTreeSet::new(),
            created_at: Instant::now(),
        }
    }

    /// Returns whether every node with a member has answered, and has examined its spares.
    pub fn is_complete(&self) -> bool {
        self.silent_nodes.is_empty() && !self.has_unexamined_spare()
    }

    pub fn has_unexamined_spare(&self) -> bool {
        self.spares.values().any(|spare| spare.state == SpareState::Opening)
    }

    /// Returns whether `disk`, which has no member, does not answer.
    pub fn is_silent_spare(&self, disk: DiskId) -> bool {
        let state = self.spares.get(&disk).map(|spare| spare.state);
        matches!(state, None | Some(SpareState::Failed | SpareState::Unmounted))
    }

    /// Returns the disks of a created set that the map still lacks.
    pub fn list_joining_disks(&self) -> impl Iterator<Item = DiskId> {
        let reserved = self.record.reserved_set.iter().flat_map(|reserved| reserved.disks);
        let moves = self.record.membership.list_moves();
        let unlisted = moves.filter(|entry| entry.set >= self.map.get_next_set());
        reserved.chain(unlisted.map(|entry| entry.target))
    }

    pub fn list_members(&self) -> impl Iterator<Item = &Member> {
        self.sets.iter().flatten()
    }

    /// Returns the other 11 members of the set of `member`.
    pub fn list_peers(&self, member: &Member) -> impl Iterator<Item = &Member> + Clone {
        let Role { set, member: index, .. } = member.role;
        self.sets[set.0 as usize].iter().filter(move |peer| peer.role.member != index)
    }

    /// Returns `member`, and those of its peers that are out of service.
    pub fn select_absent_members(&self, member: &Member) -> MemberSet {
        let peers = self.list_peers(member).filter(|peer| peer.is_out_of_service());
        peers.chain([member]).map(|member| member.role.member).collect()
    }

    /// Returns whether `member` is the target of its set's latest move, and may be about to copy its
    /// registers. Its node may have yet to learn of the move or open the disk, or its first attempts
    /// may fail because the peers have yet to learn of the move.
    pub fn is_starting_target(&self, member: &Member) -> bool {
        let Role { set, epoch, .. } = member.role;
        let is_starting = |disk: &DiskStatus| {
            let has_fault = disk.is_stalled || disk.has_recent_errors || disk.is_full;
            matches!(disk.state, DiskState::Opening | DiskState::Blank) && !has_fault
        };
        epoch > 0
            && epoch == self.record.membership.get_set_epoch(set)
            && !self.silent_nodes.contains(&member.disk.node)
            && member.status.as_ref().is_none_or(is_starting)
    }

    pub fn count_working_peers(&self, member: &Member) -> usize {
        self.list_peers(member).filter(|peer| peer.is_working()).count()
    }

    /// Returns the median of `get_bytes` over the peers of `member` that report their space.
    pub fn compute_peer_median(&self, member: &Member, get_bytes: fn(&Member) -> u64) -> u64 {
        let peers = self.list_peers(member).filter(|peer| peer.get_total_bytes() > 0);
        compute_median(peers.map(get_bytes)).unwrap_or(0)
    }

    /// Returns whether the disk of `member` is so slow that a rebuild is faster than the copy to
    /// `target`, although it reads 8 times as much.
    pub fn is_slow_source(&self, member: &Member, target: DiskId) -> bool {
        let copy = self.spares.get(&target).and_then(|spare| spare.copy);
        if member.status.is_some() && copy.is_some_and(|copy| copy.has_timed_out) {
            return true;
        }
        let peers = self.list_peers(member).filter_map(|peer| peer.status.as_ref());
        let rates =
            peers.filter_map(|peer| peer.read_bytes_per_second.or(peer.write_bytes_per_second));
        let own_rate = member.status.as_ref().and_then(|disk| disk.read_bytes_per_second);
        own_rate
            .zip(compute_median(rates))
            .is_some_and(|(own, usual)| own < usual / READ_QUORUM as u64)
    }

    pub fn find_member(&self, disk: DiskId) -> Option<&Member> {
        let role = self.map.resolve_role(disk, &self.record.membership)?;
        self.sets.get(role.set.0 as usize)?.get(role.member)
    }
}

impl Administration {
    /// Stores `plan`, unless the record has changed since `survey`. Every limit that the planner has
    /// checked therefore holds for the committed members.
    pub(super) async fn commit_plan(
        &self,
        survey: &Survey,
        plan: &MoveRecord,
    ) -> Result<(), StoreError> {
        let previous_epoch = survey.record.membership.get_epoch();
        let new_moves =
            || plan.membership.list_moves().filter(|entry| entry.epoch > previous_epoch);
        let replace_record = |record: &mut MoveRecord| {
            if *record == survey.record && survey.created_at.elapsed() < MAX_SURVEY_AGE {
                record.clone_from(plan);
            }
        };
        if self.change_move_record(replace_record).await? != *plan {
            return Err(StoreError::Contended);
        }
        for entry in new_moves() {
            let source = survey.map.get_disk_name(entry.source);
            let target = survey.map.get_disk_name(entry.target);
            tracing::warn!(set = entry.set.0, source, target, ?entry.cause, "a member has moved");
            metrics::counter!("barrow_member_moves_total").increment(1);
            let Move { set: SetId(set), cause, .. } = entry;
            audit_layout_change(
                "move_member",
                format!("set {set}: from {source} to {target}, because of {cause:?}"),
            );
        }
        for &node in plan.removed_nodes.difference(&survey.record.removed_nodes) {
            audit_layout_change("remove_node", survey.map.get_node_name(node));
        }
        self.survey_nodes(&survey.map, plan).await;
        Ok(())
    }

    /// Gives every node the current move record, and returns what they report. Also returns their
    /// statuses, by node id.
    pub(super) async fn take_survey(&self) -> Result<(Survey, Vec<NodeStatus>), StoreError> {
        let record = self.read_move_record().await?;
        // This follows the read, so that the map has every disk that the record names.
        self.cluster.refresh_map().await?;
        let node_count = self.cluster.get_map().list_nodes().len();
        if record.list_nodes().any(|node| node.0 as usize >= node_count) {
            // Only that set may know yet that an expansion is listed.
            self.cluster.refresh_map_from(&self.cluster.get_set(DECIDING_SET)).await?;
        }
        let map = self.cluster.get_map();
        let nodes = self.survey_nodes(&map, &record).await;
        let mut survey = Survey::new(map, record, &nodes);
        let retirements = self.cluster.get_retirements();
        survey.pending_sets =
            survey.map.list_sets().filter(|&set| retirements.is_pending(set)).collect();
        Ok((survey, nodes))
    }

    /// Returns whether no other node reaches any of `silent_nodes`. This node may be the one that is
    /// cut off. `statuses` are those of the survey.
    pub(super) async fn confirm_silence(
        &self,
        silent_nodes: &BTreeSet<NodeId>,
        statuses: &[NodeStatus],
    ) -> bool {
        let call = &ProbeAbsentNodes(silent_nodes.iter().copied().collect());
        let witnesses =
            (0..).map(NodeId).zip(statuses).filter(|(_, status)| status.error.is_none());
        let reports = witnesses.map(|(node, _)| self.cluster.call_node(node, call));
        join_all(reports).await.iter().flatten().all(|report| !report.has_reply)
    }

    /// The result is the same on either side of a broken link, so that two movers agree.
    async fn survey_nodes(&self, map: &ClusterMap, record: &MoveRecord) -> Vec<NodeStatus> {
        let (cluster, call) = (&self.cluster, &SurveyNode(record.clone()));
        let call_node = |node| {
            let reply = cluster.call_node(node, call);
            reply.map(|reply| Ok::<_, CallError>(reply?.decode_report()?)).boxed().shared()
        };
        let replies = Vec::from_iter(map.list_nodes().map(call_node));
        _ = timeout(RELAY_DELAY, join_all(replies.clone())).await;
        let respondents = map.list_nodes().zip(&replies).filter(|(node, reply)| {
            *node != cluster.node && reply.peek().is_some_and(Result::is_ok)
        });
        let respondents = Vec::from_iter(respondents.map(|(node, _)| node));
        // Adjacent nodes often share a rack.
        let relays = respondents.iter().step_by(respondents.len().div_ceil(RELAY_COUNT).max(1));
        let relays = &Vec::from_iter(
            relays.filter(|_| cluster.versions.has_feature(Feature::RELAYED_SURVEYS)),
        );
        let survey_node = async |(node, direct): (NodeId, Shared<StatusReply>)| {
            if !matches!(direct.peek(), Some(Ok(_) | Err(CallError::NodeRemoved))) {
                let call = RelaySurvey { node, survey: SurveyNode(record.clone()) };
                let relayed = relays.iter().map(|&&relay| {
                    let reply = cluster.call_node(relay, &call);
                    reply
                        .map(|reply| Ok(reply?.ok_or(CallError::Timeout)?.decode_report()?))
                        .boxed()
                });
                if let Ok((status, _)) = select_ok(relayed.chain([direct.clone().boxed()])).await {
                    return self.complete_node_status(node, Ok(status));
                }
            }
            self.complete_node_status(node, direct.await)
        };
        join_all(map.list_nodes().zip(replies).map(survey_node)).await
    }
}
