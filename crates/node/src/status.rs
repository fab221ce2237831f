//! What a node reports about itself.

use std::sync::Arc;

use barrow_maintenance::get_disk_status;
use barrow_protocol::messages::GetNodeStatus;
use barrow_protocol::reports::{DiskStatus, JsonReport, NodeStatus};
use barrow_replica::NodeHandler;
use futures::future::join_all;

use crate::node::Node;

impl Node {
    pub(crate) fn get_status(&self) -> NodeStatus {
        NodeStatus {
            name: self.cluster.map.get_node(self.cluster.node).name.clone(),
            error: None,
            disks: self.list_disk_statuses(),
            spares: self.slots.iter().filter_map(|slot| slot.get_spare_status()).collect(),
            pending_restart_sections: self.pending_restart_sections.lock().clone(),
            unreachable_nodes: Vec::new(),
            late_nodes: Vec::new(),
            clock_offset_seconds: self.cluster.peer_clocks.compare_clocks().find_offset_seconds(),
            uncounted_seconds: self
                .slots
                .iter()
                .filter_map(|slot| self.cluster.find_latest_generation(slot.get_role()?.set))
                .filter_map(|set| set.get_uncounted_seconds())
                .max_by_key(|seconds| seconds.unsigned_abs()),
            delivery_failures: self.delivery.list_failures(),
            move_obstacles: self.administration.get_move_obstacles(),
            workers: self.cluster.workers.list_statuses(),
        }
    }

    /// Covers the disks that have members.
    pub fn list_disk_statuses(&self) -> Vec<DiskStatus> {
        self.slots.iter().filter_map(|slot| get_disk_status(slot)).collect()
    }
}

/// Every command that counts holders begins with this call.
impl NodeHandler<GetNodeStatus> for Node {
    async fn handle_call(self: &Arc<Self>, _: GetNodeStatus) -> JsonReport<NodeStatus> {
        let openings: Vec<_> = self.slots.iter().filter_map(|slot| slot.get_opening()).collect();
        join_all(openings.iter().map(|opening| opening.check_external_changes())).await;
        let (unreachable, map) =
            (self.cluster.list_unreachable_nodes().await, self.cluster.get_largest_map());
        let get_name = |node| map.get_node_name(node);
        JsonReport::new(&NodeStatus {
            unreachable_nodes: unreachable.into_iter().map(get_name).collect(),
            late_nodes: self.cluster.list_late_nodes().into_iter().map(get_name).collect(),
            ..self.get_status()
        })
    }
}
