//! The status of the whole cluster.

use std::time::Duration;

use barrow_disk::DiskState;
use barrow_placement::ClusterMap;
use barrow_protocol::messages::{Barrier, GetNodeStatus, SetSummary, SummarizeSet};
use barrow_protocol::records::DECIDING_SET;
use barrow_protocol::reports::{
    ClusterStatus, ConfigurationStatus, DiskStatus, Health, HolderHistogram, JsonReport,
    LATE_THRESHOLD, NodeStatus, RepairStatus, SetStatus,
};
use barrow_set_client::{CallError, SetClient};
use barrow_types::{MemberSet, NodeId, SET_SIZE, SetId, WRITE_QUORUM};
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
        self.get_current_map_status(Some(Instant::now())).await
    }

    /// Does not wait, and does not count work in progress as lost redundancy.
    pub async fn sample_cluster_status(&self) -> ClusterStatus {
        self.get_current_map_status(None).await
    }

    async fn get_current_map_status(&self, barrier: Option<Instant>) -> ClusterStatus {
        let is_map_current = self.cluster.attempt_map_refresh().await;
        let map = self.cluster.get_map();
        let status = self.get_map_status(&map, barrier).await;
        let can_settle = status.sets[DECIDING_SET.0 as usize].live_disk_count >= WRITE_QUORUM;
        if (is_map_current && barrier.is_none()) || !can_settle {
            return status;
        }
        // An operator may remove the added nodes that the status omits.
        if self.cluster.settle_expansions().await.is_err() {
            return ClusterStatus { health: status.health.max(Health::Unknown), ..status };
        }
        let latest = self.cluster.get_map();
        if latest.epoch == map.epoch { status } else { self.get_map_status(&latest, barrier).await }
    }

    async fn get_map_status(&self, map: &ClusterMap, barrier: Option<Instant>) -> ClusterStatus {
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

            let is_impaired =
                |it: &DiskStatus| !it.is_working() || it.is_behind || it.is_unchecked || it.is_full;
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
                let sets = sets.collect();
                return combine_statuses(health, configuration, nodes, sets);
            }
            sleep(pause).await;
        }
    }

    pub(super) async fn get_node_status(&self, node: NodeId) -> NodeStatus {
        let map = self.cluster.get_map();
        let status = self.fetch_node_status(node).await.unwrap_or_else(|error| {
            let describe_disk = |id| DiskStatus {
                path: self.cluster.config.disk_directories.get(&id).cloned(),
                ..DiskStatus::new(
                    &map.get_disk_name(id),
                    map.locate_disk(id).0,
                    DiskState::Failed,
                    Some("its node does not answer".to_owned()),
                )
            };
            let disks = map.list_disks(node).map(describe_disk).collect();
            NodeStatus { error: Some(error.to_string()), disks, ..NodeStatus::default() }
        });
        NodeStatus { name: map.get_node(node).name.clone(), ..status }
    }

    async fn fetch_node_status(&self, node: NodeId) -> Result<NodeStatus, CallError> {
        Ok(self.cluster.call_node(node, &GetNodeStatus).await?.decode_report()?)
    }
}

fn combine_statuses(
    health: Health,
    configuration: ConfigurationStatus,
    nodes: Vec<NodeStatus>,
    sets: Vec<SetStatus>,
) -> ClusterStatus {
    let histogram: HolderHistogram = std::array::from_fn(|count| {
        sets.iter().map(|set| set.objects_by_live_holders[count]).sum()
    });
    let upload_histogram: HolderHistogram = std::array::from_fn(|count| {
        sets.iter().map(|set| set.uploads.by_live_holders[count]).sum()
    });
    let mut repair = combine_repair_statuses(nodes.iter().flat_map(|node| &node.disks));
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
        nodes,
        sets,
    }
}

/// Disks are repaired in parallel, so the slowest one determines the time that remains.
fn combine_repair_statuses<'a>(disks: impl Iterator<Item = &'a DiskStatus>) -> RepairStatus {
    let total =
        disks.fold(RepairStatus::default(), |total, DiskStatus { repair, .. }| RepairStatus {
            is_auditing: total.is_auditing || repair.is_auditing,
            pending_objects: total.pending_objects + repair.pending_objects,
            pending_bytes: total.pending_bytes + repair.pending_bytes,
            repaired_bytes: total.repaired_bytes + repair.repaired_bytes,
            bytes_per_second: total.bytes_per_second + repair.bytes_per_second,
            is_blocked: total.is_blocked || repair.is_blocked,
            remaining_seconds: total.remaining_seconds.max(repair.remaining_seconds),
        });
    RepairStatus {
        remaining_seconds: total.remaining_seconds.filter(|_| !total.is_blocked),
        ..total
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
    let disks = set.disks.map(|id| {
        let node = &nodes[id.node.0 as usize];
        (node, &node.disks[usize::from(id.index)])
    });
    let is_intact = disks.iter().all(|(_, disk)| disk.is_working() && !disk.is_unchecked);
    // A check that has ended before the nodes answered may have discarded a shard whose damage
    // precedes the command. The summary may miss a change after its barrier, so that is later.
    *intact_since = is_intact.then(|| intact_since.unwrap_or_else(Instant::now));
    let barrier = barrier.map(|time| intact_since.unwrap_or(time));
    let awaited_uploads = match previous {
        Some(summary) if summary.status.health == Health::Healthy && is_intact => return summary,
        summary => summary.and_then(|summary| summary.awaited_uploads),
    };
    let states =
        disks.map(|(node, disk)| (node.error.is_none() && !disk.is_stalled).then_some(disk.state));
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
