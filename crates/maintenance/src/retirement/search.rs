//! Finds old disks, at the positions of a set or in directories that the operator names.

use barrow_disk::DiskResult;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{FindOldDisks, OldDisk, OldVolume};
use barrow_set_client::{CallError, SetClient};
use barrow_types::NodeId;
use futures::future::join_all;

use super::RetirementError;
use crate::administration::Administration;

#[derive(Default)]
pub(super) struct SearchResult {
    pub disks: Vec<OldDisk>,
    /// The nodes that could not be searched, each with its error.
    pub failures: Vec<String>,
}

impl SearchResult {
    pub fn add_result(&mut self, other: Self) {
        self.disks.extend(other.disks);
        self.failures.extend(other.failures);
        // Nodes that share a machine find the same directory.
        self.disks.sort();
        self.disks.dedup_by(|a, b| OldDisk { node: b.node, ..a.clone() } == *b);
    }
}

impl Administration {
    /// Returns every generation that the 12 configured disks of `set` have, even the current one.
    pub(super) async fn search_positions(&self, set: &SetClient) -> SearchResult {
        let calls =
            set.get_disks().map(|disk| (disk.node, FindOldDisks(OldVolume::Position(disk.index))));
        self.search_volumes(calls.into()).await
    }

    /// Makes every node look in each of `paths`. Fails if one of those has no disk on any node.
    pub(super) async fn search_paths<C: NodeCall<Reply = DiskResult<Vec<OldDisk>>>>(
        &self,
        paths: &[String],
        create_call: fn(OldVolume) -> C,
    ) -> Result<SearchResult, RetirementError> {
        let mut result = SearchResult::default();
        for path in paths {
            let nodes = self.cluster.get_largest_map().list_nodes();
            let nodes = nodes.filter(|&node| !self.cluster.is_node_removed(node));
            let calls = nodes.map(|node| (node, create_call(OldVolume::Path(path.clone()))));
            let found = self.search_volumes(calls.collect()).await;
            if found.disks.is_empty() {
                return Err(RetirementError::NoOldDisk {
                    path: path.clone(),
                    failures: found.failures,
                });
            }
            result.add_result(found);
        }
        Ok(result)
    }

    async fn search_volumes<C: NodeCall<Reply = DiskResult<Vec<OldDisk>>>>(
        &self,
        calls: Vec<(NodeId, C)>,
    ) -> SearchResult {
        let (nodes, replies): (Vec<_>, Vec<_>) = calls
            .into_iter()
            .map(|(node, call)| (node, self.cluster.call_node(node, &call)))
            .unzip();
        let map = self.cluster.get_largest_map();
        let mut result = SearchResult::default();
        for (node, reply) in nodes.into_iter().zip(join_all(replies).await) {
            match reply.and_then(|disks| disks.map_err(CallError::from)) {
                Ok(disks) => result.disks.extend(disks),
                Err(error) => result.failures.push(format!("{}: {error}", map.get_node(node).name)),
            }
        }
        result
    }
}
