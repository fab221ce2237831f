//! Delivers `barrow fault` to the disks of the cluster.

use barrow_disk::FaultChange;
use barrow_protocol::messages::ChangeFaults;
use barrow_set_client::CallError;
use barrow_types::{DiskId, NodeId};
use futures::FutureExt;
use futures::future::join_all;

use super::Administration;

impl Administration {
    /// Changes the injected faults of `disk`, or of all disks of the cluster if it is `None`.
    /// Returns the nodes on which that failed, such as those without `faults.enabled`.
    pub async fn change_faults(
        &self,
        disk: Option<DiskId>,
        change: FaultChange,
    ) -> Vec<(NodeId, CallError)> {
        let nodes = self
            .cluster
            .get_map()
            .list_nodes()
            .filter(|&node| disk.is_none_or(|disk| disk.node == node));
        let calls = nodes.map(|node| {
            let reply = self.cluster.call_node(node, &ChangeFaults { disk, change });
            reply.map(move |reply| Some((node, reply.and_then(|result| Ok(result?)).err()?)))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}
