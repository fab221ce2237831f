//! The status of the whole cluster.

use barrow_disk::DiskState;
use barrow_placement::ClusterMap;
use barrow_protocol::messages::{GetNodeStatus, SummarizeSet};
use barrow_protocol::reports::{
    ClusterStatus, DiskStatus, Health, HolderHistogram, NodeStatus, RepairStatus, SetStatus,
    convert_report, v2,
};
use barrow_set_client::{CallError, SetClient};
use barrow_types::{MemberSet, NodeId, SET_SIZE, WRITE_QUORUM};
use futures::future::join_all;

use super::Administration;
use super::responsive::request_report;
use crate::set_summary::create_set_status;

impl Administration {
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let is_map_current = self.cluster.attempt_map_refresh().await;
        let map = self.cluster.get_map();
        let status = self.get_map_status(&map).await;
        if is_map_current || status.health >= Health::Unknown {
            return status;
        }
        // The known sets have quorums, so they can tell whether there are others.
        if self.cluster.refresh_map().await.is_err() {
            return ClusterStatus { health: Health::Unknown, ..status };
        }
        let latest = self.cluster.get_map();
        if latest.epoch == map.epoch { status } else { self.get_map_status(&latest).await }
    }

    async fn get_map_status(&self, map: &ClusterMap) -> ClusterStatus {
        let clients: Vec<_> = map.list_sets().map(|id| self.cluster.get_set(id)).collect();
        let nodes = join_all(map.list_nodes().map(|node| self.get_node_status(node)));
        let (nodes, configuration) = futures::join!(nodes, self.get_configuration_status());
        let get_set_status = |set| {
            let disks = SetClient::clone(set).disks;
            let select_members = |is_selected: &dyn Fn(&NodeStatus, &DiskStatus) -> bool| {
                let is_member_selected = |&member: &usize| {
                    let node = &nodes[disks[member].node.0 as usize];
                    is_selected(node, &node.disks[usize::from(disks[member].index)])
                };
                MemberSet::from_iter((0..SET_SIZE).filter(is_member_selected))
            };
            let unresponsive =
                select_members(&|node, disk| node.error.is_some() || disk.is_stalled);
            let candidates = [DiskState::Serving, DiskState::CatchingUp]
                .map(|state| select_members(&|_, disk| disk.state == state) - unresponsive);
            let candidates = candidates.into_iter().find(|members| !members.is_empty());
            self.get_set_status(set, candidates.unwrap_or_default(), unresponsive)
        };
        let sets = join_all(clients.iter().map(get_set_status)).await;

        let histogram: HolderHistogram = std::array::from_fn(|count| {
            sets.iter().map(|set| set.objects_by_live_holders[count]).sum()
        });
        let upload_histogram: HolderHistogram = std::array::from_fn(|count| {
            sets.iter().map(|set| set.uploads.by_live_holders[count]).sum()
        });
        let disks = nodes.iter().flat_map(|node| &node.disks);
        let is_degraded = disks
            .clone()
            .any(|disk| disk.lagging_registers > 0 || disk.is_full || disk.error.is_some());
        let is_degraded = is_degraded || !configuration.differences.is_empty();
        let disk_health = if is_degraded { Health::Degraded } else { Health::Healthy };
        let mut repair = combine_repair_statuses(disks);
        repair.is_auditing |= sets.iter().any(|set| set.has_pending_checks);
        ClusterStatus {
            health: sets.iter().map(|set| set.health).fold(disk_health, Health::max),
            object_count: histogram.iter().sum(),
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

    pub(super) async fn fetch_node_status(&self, node: NodeId) -> Result<NodeStatus, CallError> {
        match self.cluster.call_node(node, &GetNodeStatus).await {
            Err(error) if error.is_unsupported() => {
                let disks = self.cluster.call_node(node, &v2::ListDiskStatuses).await?;
                Ok(NodeStatus { disks: convert_report(&disks), ..NodeStatus::default() })
            }
            reply => Ok(reply?.decode_report()?),
        }
    }
}

/// Disks are repaired in parallel, so the slowest one determines the time that remains.
fn combine_repair_statuses<'a>(disks: impl Iterator<Item = &'a DiskStatus>) -> RepairStatus {
    disks.fold(RepairStatus::default(), |total, DiskStatus { repair, .. }| RepairStatus {
        is_auditing: total.is_auditing || repair.is_auditing,
        pending_objects: total.pending_objects + repair.pending_objects,
        pending_bytes: total.pending_bytes + repair.pending_bytes,
        repaired_bytes: total.repaired_bytes + repair.repaired_bytes,
        bytes_per_second: total.bytes_per_second + repair.bytes_per_second,
        remaining_seconds: total.remaining_seconds.max(repair.remaining_seconds),
    })
}

impl Administration {
    /// Asks `candidates` in turn to summarize `set`, without waiting for `unresponsive`.
    pub(crate) async fn get_set_status(
        &self,
        set: &SetClient,
        candidates: MemberSet,
        unresponsive: MemberSet,
    ) -> SetStatus {
        let status = if self.cluster.versions.get_write_version() >= 3 {
            let create_call = |members| SummarizeSet { members };
            let reply = request_report(set, candidates, unresponsive, create_call).await;
            reply.and_then(|reply| reply.decode_report().ok())
        } else {
            let create_call = |members| v2::SummarizeSet { members };
            let reply = request_report(set, candidates, unresponsive, create_call).await;
            reply.as_ref().map(convert_report)
        };
        status.unwrap_or_else(|| create_set_status(set))
    }
}
