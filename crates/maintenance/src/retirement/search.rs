//! Finds old disks, at the positions of a set or in directories that the operator names.

use barrow_disk::DiskResult;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{FindOldDisks, OldDisk, OldVolume};
use barrow_set_client::{CallError, OldDiskSearch, SetClient, SilentDisk};
use barrow_types::NodeId;
use futures::future::join_all;

use super::RetirementError;
use crate::administration::Administration;

#[derive(Default)]
pub(super) struct SearchResult {
    pub disks: Vec<OldDisk>,
    /// The nodes that could not be searched, each with its error.
    pub failures: Vec<String>,
    /// The disks that do not answer, and whose data from before a reset may still be of use.
    pub silent_disks: Vec<String>,
}

impl SearchResult {
    pub fn add_result(&mut self, other: Self) {
        self.disks.extend(other.disks);
        self.failures.extend(other.failures);
        self.silent_disks.extend(other.silent_disks);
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

    /// Like [`barrow_set_client::Cluster::search_old_disks`], but also knows which spares are given up.
    pub(crate) async fn search_old_disks(&self, set: &SetClient) -> OldDiskSearch {
        let mut search = self.cluster.search_old_disks(set).await;
        let is_spare = |silent: &SilentDisk| !set.get_disks().contains(&silent.disk);
        if search.silent.iter().any(is_spare)
            && let Ok(record) = self.read_move_record().await
        {
            search.abandon_disks(|disk| record.is_abandoned(disk));
        }
        search
    }

    /// Returns the data from before the resets of `set`, on any disk that has or had one of its members.
    /// Those disks may also have such data of other sets.
    pub(super) async fn find_retired_data(&self, set: &SetClient) -> SearchResult {
        let OldDiskSearch { found: mut disks, silent, abandoned, .. } =
            self.search_old_disks(set).await;
        // The members of an overlooked set have the files of its contested keys.
        let is_overlooked = self.cluster.get_retirements().is_overlooked(set.id);
        let is_retired = |disk: &OldDisk| {
            let is_earlier = disk.has_known_generation() && disk.generation != set.generation;
            disk.set == set.id && (is_overlooked || is_earlier || !disk.directory.is_empty())
        };
        // The copy of a drain has no label, so it may be from either side of a reset.
        let was_reset = disks.iter().any(is_retired);
        disks.retain(|disk| match disk.directory.is_empty() {
            true => {
                is_retired(disk)
                    || (was_reset && disk.set == set.id && !disk.has_known_generation())
            }
            false => true,
        });
        let map = self.cluster.get_largest_map();
        // Until the other disks are erased, one that is given up can still return and complete a salvage.
        let unknown = silent.iter().filter(|_| self.cluster.was_reset(set));
        let unknown = unknown.chain(abandoned.iter().filter(|_| was_reset));
        let silent_disks = unknown.map(|silent| map.get_disk_name(silent.disk)).collect();
        let describe_failure =
            |SilentDisk { disk, reason, .. }| format!("{}: {reason}", map.get_disk_name(disk));
        let failures = silent.into_iter().map(describe_failure).collect();
        SearchResult { disks, failures, silent_disks }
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
                Err(error) => result.failures.push(format!("{}: {error}", map.get_node_name(node))),
            }
        }
        result
    }
}
