//! Delivers `barrow fault` to the disks of the cluster.

use barrow_disk::{DiskResult, FaultChange};
use barrow_types::{DiskId, NodeId};
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::routing::NodeCall;
use crate::{CallError, Store};

/// A node call, because it must reach a disk that its faults keep from opening.
#[derive(Serialize, Deserialize)]
pub(super) struct ChangeFaults {
    disk: Option<DiskId>,
    change: FaultChange,
}

impl NodeCall for ChangeFaults {
    const METHOD: &str = "disks.change_faults";
    type Reply = DiskResult<()>;

    async fn execute(self, store: &Store) -> DiskResult<()> {
        store
            .map
            .list_disks(store.node)
            .filter(|&id| self.disk.is_none_or(|disk| disk == id))
            .try_for_each(|id| store.local_disks.get_slot(id).io.change_faults(&self.change))
    }
}

impl Store {
    /// Changes the injected faults of `disk`, or of all disks of the cluster if it is `None`.
    /// Returns the nodes on which that failed, such as those without `faults.enabled`.
    pub async fn change_faults(
        &self,
        disk: Option<DiskId>,
        change: FaultChange,
    ) -> Vec<(NodeId, CallError)> {
        let nodes = self.map.list_nodes().filter(|&node| disk.is_none_or(|disk| disk.node == node));
        let calls = nodes.map(|node| {
            let reply = self.call_node(node, &ChangeFaults { disk, change });
            reply.map(move |reply| Some((node, reply.and_then(|result| Ok(result?)).err()?)))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}
