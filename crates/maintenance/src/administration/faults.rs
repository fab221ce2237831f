//! Delivers `barrow fault` to the disks of the cluster.

use barrow_disk::{DeviceErrno, FaultChange};
use barrow_protocol::messages::{ChangeFaults, SetFaultErrno};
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
        errno: Option<DeviceErrno>,
    ) -> Vec<(NodeId, CallError)> {
        let nodes = self
            .cluster
            .list_present_nodes()
            .into_iter()
            .filter(|&node| disk.is_none_or(|disk| disk.node == node));
        let change_node = |node| async move {
            if let Some(errno) = errno {
                self.cluster.call_node(node, &SetFaultErrno { disk, errno }).await?;
            }
            Ok::<_, CallError>(self.cluster.call_node(node, &ChangeFaults { disk, change }).await??)
        };
        let calls =
            nodes.map(|node| change_node(node).map(move |result| Some((node, result.err()?))));
        join_all(calls).await.into_iter().flatten().collect()
    }
}
