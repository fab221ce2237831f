//! Reports on the cluster and on single objects.

mod gauges;
mod inspection;
mod report;
mod risks;
mod sets;
mod uploads;

use std::time::Duration;

use barrow_disk::DiskState;
use barrow_types::{MemberSet, NodeId, SET_SIZE, SetId, WRITE_QUORUM};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

pub use report::{
    ClusterStatus, DegradedObject, DiskStatus, DiskVerification, Health, HolderHistogram,
    Inspection, NodeStatus, PartInspection, RepairStatus, ScrubStatus, SetStatus, Verification,
};
pub use risks::{KeyAtRisk, LostObjectDeletion, RiskCursor, RiskPage};
pub use uploads::{DegradedUpload, UploadStatus};

use crate::routing::{NodeCall, Router};
use crate::{CallError, Store};

/// A disk or node that answers nothing for this long is not live.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_secs(3);

impl Store {
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let nodes = join_all(self.map.list_nodes().map(|node| self.get_node_status(node)));
        let (nodes, configuration) = futures::join!(nodes, self.get_configuration_status());
        let get_set_status = |set| {
            let disks = self.map.get_members(set);
            let select_members = |state| -> MemberSet {
                let statuses = disks
                    .iter()
                    .map(|disk| &nodes[disk.node.0 as usize].disks[usize::from(disk.index)]);
                let selected = statuses
                    .enumerate()
                    .filter(|(_, disk)| disk.state == state && !disk.is_stalled);
                selected.map(|(member, _)| member).collect()
            };
            let serving = select_members(DiskState::Serving);
            self.get_set_status(
                set,
                if serving.is_empty() { select_members(DiskState::CatchingUp) } else { serving },
            )
        };
        let sets = join_all(self.map.list_sets().map(get_set_status)).await;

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
        ClusterStatus {
            health: sets.iter().map(|set| set.health).fold(disk_health, Health::max),
            object_count: histogram.iter().sum(),
            degraded_objects: histogram[..SET_SIZE].iter().sum(),
            at_risk_objects: histogram[..WRITE_QUORUM].iter().sum(),
            objects_by_live_holders: histogram,
            degraded_uploads: upload_histogram[..SET_SIZE].iter().sum(),
            at_risk_uploads: upload_histogram[..WRITE_QUORUM].iter().sum(),
            uploads_by_live_holders: upload_histogram,
            repair: combine_repair_statuses(disks),
            configuration,
            nodes,
            sets,
        }
    }

    async fn get_node_status(&self, node: NodeId) -> NodeStatus {
        let reply = self.call_node(node, &ListDiskStatuses).await;
        let error = reply.as_ref().err().map(CallError::to_string);
        let disks = reply.unwrap_or_else(|_| {
            let reason = || Some("its node does not answer".to_owned());
            let disks = self.map.list_disks(node);
            disks.map(|id| DiskStatus::new(&self.map, id, DiskState::Failed, reason())).collect()
        });
        NodeStatus { name: self.map.get_node(node).name.clone(), error, disks }
    }

    /// Returns the nodes on which `call` failed.
    pub(crate) async fn notify_all_nodes(
        &self,
        call: &impl NodeCall<Reply = ()>,
    ) -> Vec<(NodeId, CallError)> {
        let replies = join_all(self.map.list_nodes().map(|node| self.call_node(node, call))).await;
        self.map
            .list_nodes()
            .zip(replies)
            .filter_map(|(node, reply)| Some((node, reply.err()?)))
            .collect()
    }

    pub(crate) fn list_member_names(&self, set: SetId, members: MemberSet) -> Vec<String> {
        members
            .iter()
            .map(|member| self.map.get_disk_name(self.map.get_members(set)[member]))
            .collect()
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

#[derive(Serialize, Deserialize)]
struct ListDiskStatuses;

impl NodeCall for ListDiskStatuses {
    const METHOD: &str = "status.disks";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = Vec<DiskStatus>;

    async fn execute(self, store: &Store) -> Vec<DiskStatus> {
        store.list_disk_statuses()
    }
}

#[derive(Default)]
pub(crate) struct State {
    object_counts: sets::ObjectCounts,
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_node_call::<ListDiskStatuses>();
    router.add_disk_call::<sets::SummarizeSet>();
    router.add_disk_call::<risks::ListKeysAtRisk>();
}

pub(crate) fn start_tasks(store: &Store) {
    store.environment.spawn_task(gauges::export_gauges(store.clone()));
}
