//! The status of the whole cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskState;
use barrow_placement::ClusterMap;
use barrow_protocol::messages::{Barrier, GetNodeStatus, SetSummary, SummarizeSet};
use barrow_protocol::records::{DECIDING_SET, MoveRecord};
use barrow_protocol::reports::{
    ClusterStatus, ConfigurationStatus, DiskStatus, Health, HolderHistogram, JsonReport,
    LATE_THRESHOLD, MoveStatus, NodeStatus, RepairStatus, SetStatus,
};
use barrow_set_client::{CallError, SetClient};
use barrow_types::{DiskId, MemberIndex, MemberSet, NodeId, Role, SET_SIZE, SetId, WRITE_QUORUM};
use futures::TryFutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Administration;
use super::responsive::Reporters;
use crate::set_summary::create_set_status;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);

impl Administration {
    /// Reports `Healthy` only if everything that was acknowledged before the call is fsynced on 12
    /// disks. It waits up to [`LATE_THRESHOLD`] while work in progress can improve the health.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let status = self.get_current_map_status(Some(Instant::now())).await;
        // A healthy cluster keeps its buckets if it loses a set.
        if status.health == Health::Healthy && self.gateway.complete_bucket_copies().await.is_err()
        {
            return ClusterStatus { health: Health::Unknown, ..status };
        }
        status
    }

    /// Does not wait, and does not count work in progress as lost redundancy.
    pub async fn sample_cluster_status(&self) -> ClusterStatus {
        self.get_current_map_status(None).await
    }

    async fn get_current_map_status(&self, barrier: Option<Instant>) -> ClusterStatus {
        let (is_map_current, record) =
            futures::join!(self.cluster.attempt_map_refresh(), self.attempt_move_refresh());
        let map = self.cluster.get_map();
        let move_epoch = self.cluster.get_membership().get_epoch();
        let status = self.get_map_status(&map, record.as_ref(), barrier).await;
        let are_moves_current = record.is_some();
        let can_settle = status.sets[DECIDING_SET.0 as usize].live_disk_count >= WRITE_QUORUM;
        if (is_map_current && are_moves_current && barrier.is_none()) || !can_settle {
            return status;
        }
        // An operator may remove the added nodes that the status omits, and the disks that it shows
        // as drained.
        let settlement = self.cluster.settle_expansions().and_then(|()| self.read_move_record());
        let Ok(record) = settlement.await else {
            return ClusterStatus { health: status.health.max(Health::Unknown), ..status };
        };
        let latest = self.cluster.get_map();
        if latest.epoch != map.epoch
            || self.cluster.get_membership().get_epoch() != move_epoch
            || !are_moves_current
        {
            return self.get_map_status(&latest, Some(&record), barrier).await;
        }
        status
    }

    async fn get_map_status(
        &self,
        map: &Arc<ClusterMap>,
        record: Option<&MoveRecord>,
        barrier: Option<Instant>,
    ) -> ClusterStatus {
        let sets: Vec<_> = map.list_sets().map(|id| self.cluster.get_set(id)).collect();
        let (mut summaries, mut intact_times) = (Vec::new(), vec![None; sets.len()]);
        loop {
            let nodes = join_all(map.list_nodes().map(|node| self.get_node_status(node)));
            let (nodes, configuration) = futures::join!(nodes, self.get_configuration_status());
            let mut previous = summaries.into_iter();
            let updates = sets.iter().zip(&mut intact_times).map(|(set, intact_since)| {
                update_summary(set, &nodes, barrier, intact_since, previous.next())
            });
            summaries = join_all(updates).await;

            let is_impaired = |disk: &DiskStatus| is_unconfirmed(disk) || disk.is_full;
            let is_degraded = nodes.iter().flat_map(|node| &node.disks).any(is_impaired)
                || summaries.iter().any(|summary| summary.status.load.is_full)
                || !configuration.differences.is_empty();
            let least = if is_degraded { Health::Degraded } else { Health::Healthy };
            let health = summaries.iter().map(|it| it.status.health).fold(least, Health::max);
            let expected = summaries.iter().map(|it| it.expected_health).fold(least, Health::max);
            let elapsed = barrier.map_or(LATE_THRESHOLD, |time| time.elapsed());
            let pause = (elapsed / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
            if health <= expected || elapsed + pause >= LATE_THRESHOLD {
                let retirements = self.cluster.get_retirements();
                let sets = summaries.into_iter().map(|SetSummary { status, .. }| SetStatus {
                    is_reset_pending: retirements.is_pending(SetId(status.set)),
                    ..status
                });
                let sets: Vec<_> = sets.collect();
                let moves = self.describe_moves(map.clone(), record, &nodes, &sets);
                let nodes = map.list_nodes().zip(nodes);
                let nodes = nodes.filter(|&(node, _)| !self.cluster.is_node_removed(node));
                let nodes = nodes.map(|(_, status)| status).collect();
                return combine_statuses(health, configuration, moves, nodes, sets);
            }
            sleep(pause).await;
        }
    }

    /// Returns whether all 12 disks of `set` work, and `member` has fsynced everything that the set had
    /// acknowledged before the call. Another member may lack objects, as a full disk does for good.
    pub(crate) async fn is_member_complete(&self, set: &SetClient, member: MemberIndex) -> bool {
        let barrier = Instant::now();
        let (mut previous, mut intact_since) = (None, None);
        let map = self.cluster.get_map();
        let get_status = |node| async move {
            match set.get_disks().iter().any(|disk| disk.node == node) {
                true => self.get_node_status(node).await,
                false => NodeStatus::default(),
            }
        };
        while barrier.elapsed() < LATE_THRESHOLD {
            let nodes = join_all(map.list_nodes().map(get_status)).await;
            if list_member_statuses(set, &nodes).iter().any(|(_, disk)| is_unconfirmed(disk)) {
                return false;
            }
            let summary =
                update_summary(set, &nodes, Some(barrier), &mut intact_since, previous).await;
            if summary.status.health <= summary.expected_health {
                let SetStatus { health, uploads, complete_members, .. } = &summary.status;
                return *health == Health::Healthy
                    || (*health == Health::Degraded
                        && !summary.status.has_pending_checks
                        && !summary.status.may_omit_keys
                        && complete_members.contains(&member)
                        && uploads.by_live_holders[..SET_SIZE].iter().all(|&count| count == 0));
            }
            previous = Some(summary);
            sleep((barrier.elapsed() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
        false
    }

    pub(crate) async fn get_node_status(&self, node: NodeId) -> NodeStatus {
        self.complete_node_status(node, self.fetch_node_status(node).await)
    }

    /// Gives `reply` exactly the members that this node knows `node` to have. One that the reply
    /// lacks is failed.
    pub(crate) fn complete_node_status(
        &self,
        node: NodeId,
        reply: Result<NodeStatus, CallError>,
    ) -> NodeStatus {
        let map = self.cluster.get_largest_map();
        let (status, reason) = match reply {
            Ok(status) => {
                (status, "its node has missed a move, or its configuration lacks the disk")
            }
            Err(error) => {
                let status = NodeStatus { error: Some(error.to_string()), ..NodeStatus::default() };
                (status, "its node does not answer")
            }
        };
        let describe_disk = |(id, role): (DiskId, Role)| {
            let name = map.get_disk_name(id);
            status.find_disk(&name, role.set).cloned().unwrap_or_else(|| DiskStatus {
                path: self.cluster.config.disk_directories.get(&id).cloned(),
                is_unknown_to_node: status.error.is_none(),
                ..DiskStatus::new(&name, role.set, DiskState::Failed, Some(reason.to_owned()))
            })
        };
        let disks = self.cluster.list_roles(node).into_iter().map(describe_disk).collect();
        NodeStatus { name: map.get_node_name(node), disks, ..status }
    }

    async fn fetch_node_status(&self, node: NodeId) -> Result<NodeStatus, CallError> {
        Ok(self.cluster.call_node(node, &GetNodeStatus).await?.decode_report()?)
    }
}

/// Returns whether `disk` may lack something that no summary of its set shows.
fn is_unconfirmed(disk: &DiskStatus) -> bool {
    !disk.is_working() || disk.is_behind || disk.is_unchecked
}

/// Returns, for each member of `set`, whether its node has answered and the status of its disk.
/// `nodes` is indexed by node id.
pub(super) fn list_member_statuses(
    set: &SetClient,
    nodes: &[NodeStatus],
) -> [(bool, DiskStatus); SET_SIZE] {
    std::array::from_fn(|member| {
        let name = set.get_member_name(member);
        let node = nodes.get(set.get_disk(member).node.0 as usize);
        let disk = node.and_then(|node| node.find_disk(&name, set.id)).cloned();
        // The member may have moved since the nodes answered.
        let disk = disk.unwrap_or_else(|| DiskStatus::new(&name, set.id, DiskState::Opening, None));
        (node.is_some_and(|node| node.error.is_none()), disk)
    })
}

fn combine_statuses(
    health: Health,
    configuration: ConfigurationStatus,
    moves: MoveStatus,
    mut nodes: Vec<NodeStatus>,
    sets: Vec<SetStatus>,
) -> ClusterStatus {
    let histogram: HolderHistogram = std::array::from_fn(|count| {
        sets.iter().map(|set| set.objects_by_live_holders[count]).sum()
    });
    let upload_histogram: HolderHistogram = std::array::from_fn(|count| {
        sets.iter().map(|set| set.uploads.by_live_holders[count]).sum()
    });
    add_upload_backlogs(&mut nodes, &sets);
    let repairs = nodes.iter().flat_map(|node| &node.disks).map(|disk| disk.repair);
    let mut repair = repairs.fold(RepairStatus::default(), RepairStatus::combine_disks);
    repair.is_auditing |= sets.iter().any(|set| set.has_pending_checks);
    ClusterStatus {
        health,
        object_count: sets.iter().map(|set| set.object_count).sum(),
        objects_in_progress: sets.iter().map(|set| set.objects_in_progress).sum(),
        degraded_objects: histogram[..SET_SIZE].iter().sum(),
        at_risk_objects: histogram[..WRITE_QUORUM].iter().sum(),
        objects_by_live_holders: histogram,
        degraded_uploads: upload_histogram[..SET_SIZE].iter().sum(),
        at_risk_uploads: upload_histogram[..WRITE_QUORUM].iter().sum(),
        uploads_by_live_holders: upload_histogram,
        repair,
        configuration,
        moves,
        nodes,
        sets,
    }
}

/// Adds the shards of open uploads to the backlog of each disk, which knows only those of objects.
fn add_upload_backlogs(nodes: &mut [NodeStatus], sets: &[SetStatus]) {
    let backlogs = sets.iter().flat_map(|set| set.disks.iter().zip(set.uploads.missing_bytes));
    let backlogs = BTreeMap::from_iter(backlogs);
    for DiskStatus { id, repair, .. } in nodes.iter_mut().flat_map(|node| &mut node.disks) {
        repair.pending_bytes += backlogs.get(id).unwrap_or(&0);
        *repair = repair.with_estimate();
    }
}

/// Summarizes `set`, unless the `previous` summary has the evidence for `barrier` and its disks
/// have stayed in service. `intact_since` records since when all of them are reported as checked.
async fn update_summary(
    set: &SetClient,
    nodes: &[NodeStatus],
    barrier: Option<Instant>,
    intact_since: &mut Option<Instant>,
    previous: Option<SetSummary>,
) -> SetSummary {
    let disks = list_member_statuses(set, nodes);
    let is_intact = disks.iter().all(|(_, disk)| disk.is_working() && !disk.is_unchecked);
    // A check that has ended before the nodes answered may have discarded a shard whose damage
    // precedes the command. The summary may miss a change after its barrier, so that is later.
    *intact_since = is_intact.then(|| intact_since.unwrap_or_else(Instant::now));
    let barrier = barrier.map(|time| intact_since.unwrap_or(time));
    let awaited_uploads = match previous {
        Some(summary) if summary.status.health == Health::Healthy && is_intact => return summary,
        summary => summary.and_then(|summary| summary.awaited_uploads),
    };
    let states = disks
        .each_ref()
        .map(|(is_answering, disk)| (*is_answering && !disk.is_stalled).then_some(disk.state));
    let expected_count = disks.iter().filter(|(_, disk)| disk.is_working()).count();
    let create_call = |members| {
        let awaited_uploads = awaited_uploads.clone();
        let barrier = barrier.map(|time| Barrier { age: time.elapsed(), awaited_uploads });
        SummarizeSet { members, barrier }
    };
    let reporters = Reporters { expected_count, ..Reporters::new(set, states) };
    let mut summary = fetch_summary(reporters, create_call).await;
    if !is_intact {
        // A check that has ended since may have discarded a shard that the summary counts.
        summary.status.health = summary.status.health.max(Health::Degraded);
    }
    summary
}

async fn fetch_summary(
    reporters: Reporters<'_>,
    create_call: impl Fn(MemberSet) -> SummarizeSet,
) -> SetSummary {
    let decode_summary = |reply: JsonReport<SetSummary>| {
        let summary = reply.decode_report().ok()?;
        let member_count =
            if summary.is_view_complete { summary.status.live_disk_count } else { 0 };
        Some((summary, member_count))
    };
    let report = reporters.request_report(create_call, decode_summary).await;
    report.map(|(summary, _)| summary).unwrap_or_else(|| {
        let status = create_set_status(reporters.set);
        let expected_health = status.health;
        SetSummary { status, expected_health, awaited_uploads: None, is_view_complete: false }
    })
}
