//! Groups disks into sets of 12.
//!
//! In order of priority, sets are spread evenly over nodes, then over racks, and then so that all
//! pairs of nodes share about as many sets. The last rule spreads the repair traffic of a lost node
//! over the whole cluster (journal/placement.md).
//!
//! The result is part of the stored format: nodes compare it with the map on their disks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use barrow_types::{DiskId, NodeId, READ_QUORUM, SET_SIZE};

use serde::{Deserialize, Serialize};

pub(crate) const SLOT_COUNT: usize = 1 << 16;

/// The properties of a node that placement depends on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeLayout {
    pub name: String,
    pub rack: Option<String>,
    pub disk_count: usize,
}

/// A set must stay readable without any one node.
const MAX_MEMBERS_PER_NODE: usize = SET_SIZE - READ_QUORUM;
const MAX_NODE_COUNT: usize = 2048;
const MAX_DISKS_PER_NODE: usize = 120;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("the cluster has {0} nodes, but it must have 3 to {MAX_NODE_COUNT}")]
    NodeCount(usize),
    #[error("node {node} has {disk_count} disks, but it must have 1 to {MAX_DISKS_PER_NODE}")]
    NodeDiskCount { node: String, disk_count: usize },
    #[error("the cluster has {0} disks, which is not a multiple of the set size {SET_SIZE}")]
    TotalDiskCount(usize),
    #[error(
        "node {node} has {disk_count} of the {total_disk_count} disks, so a set would have more \
         than {MAX_MEMBERS_PER_NODE} disks on it; a node may have at most a third of all disks"
    )]
    NodeTooLarge { node: String, disk_count: usize, total_disk_count: usize },
}

pub(crate) fn build_sets(nodes: &[NodeLayout]) -> Result<Vec<[DiskId; SET_SIZE]>, LayoutError> {
    let set_count = count_sets(nodes)?;
    let mut planner = Planner::new(nodes, set_count);
    Ok((0..set_count).map(|_| planner.build_next_set()).collect())
}

fn count_sets(nodes: &[NodeLayout]) -> Result<usize, LayoutError> {
    if !(SET_SIZE / MAX_MEMBERS_PER_NODE..=MAX_NODE_COUNT).contains(&nodes.len()) {
        return Err(LayoutError::NodeCount(nodes.len()));
    }
    let is_invalid = |node: &&NodeLayout| !(1..=MAX_DISKS_PER_NODE).contains(&node.disk_count);
    if let Some(NodeLayout { name, disk_count, .. }) = nodes.iter().find(is_invalid).cloned() {
        return Err(LayoutError::NodeDiskCount { node: name, disk_count });
    }
    let total_disk_count: usize = nodes.iter().map(|node| node.disk_count).sum();
    if !total_disk_count.is_multiple_of(SET_SIZE) {
        return Err(LayoutError::TotalDiskCount(total_disk_count));
    }
    let set_count = total_disk_count / SET_SIZE;
    match nodes.iter().find(|node| node.disk_count > set_count * MAX_MEMBERS_PER_NODE).cloned() {
        Some(NodeLayout { name, disk_count, .. }) => {
            Err(LayoutError::NodeTooLarge { node: name, disk_count, total_disk_count })
        }
        None => Ok(set_count),
    }
}

/// The disks of a node or a rack that no finished set contains.
#[derive(Clone, Copy, Default)]
struct DiskPool {
    disk_count: usize,
    /// How many of them the unfinished set has selected.
    selected_count: usize,
}

/// How a pool's selected disks compare with its average over the remaining sets.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Usage {
    BelowFloor,
    BelowCeiling,
    Full,
}

impl DiskPool {
    /// While each set takes the floor or the ceiling of the average, the later sets can do so too.
    fn get_usage(&self, remaining_set_count: usize) -> Usage {
        if self.selected_count < self.disk_count / remaining_set_count {
            Usage::BelowFloor
        } else if self.selected_count * remaining_set_count < self.disk_count {
            Usage::BelowCeiling
        } else {
            Usage::Full
        }
    }
}

/// Selects members greedily. All vectors except `rack_pools` are indexed by node.
struct Planner {
    remaining_set_count: usize,
    node_pools: Vec<DiskPool>,
    rack_pools: Vec<DiskPool>,
    rack_indexes: Vec<usize>,
    next_disk_indexes: Vec<u16>,
    /// For each pair of nodes, how many pairs of their disks are in one set.
    overlaps: Vec<Vec<u16>>,
}

impl Planner {
    fn new(nodes: &[NodeLayout], set_count: usize) -> Self {
        let mut racks = BTreeMap::new();
        let mut planner = Self {
            remaining_set_count: set_count,
            node_pools: Vec::new(),
            rack_pools: Vec::new(),
            rack_indexes: Vec::new(),
            next_disk_indexes: vec![0; nodes.len()],
            overlaps: vec![vec![0; nodes.len()]; nodes.len()],
        };
        for node in nodes {
            let rack_index = *racks.entry(&node.rack).or_insert(planner.rack_pools.len());
            planner.rack_pools.resize(racks.len(), DiskPool::default());
            planner.rack_pools[rack_index].disk_count += node.disk_count;
            planner.rack_indexes.push(rack_index);
            planner.node_pools.push(DiskPool { disk_count: node.disk_count, selected_count: 0 });
        }
        planner
    }

    fn build_next_set(&mut self) -> [DiskId; SET_SIZE] {
        let mut overlap_costs = vec![0; self.node_pools.len()];
        let mut members = std::array::from_fn(|_| {
            let node = self.select_node(&overlap_costs);
            // The cube makes one large overlap cost more than several small ones.
            for (cost, &overlap) in overlap_costs.iter_mut().zip(&self.overlaps[node]) {
                *cost += u64::from(overlap).pow(3);
            }
            self.take_disk(node)
        });
        members.sort_unstable();
        for first in &members {
            for second in members.iter().filter(|second| second.node != first.node) {
                self.overlaps[first.node.0 as usize][second.node.0 as usize] += 1;
            }
        }
        for pool in self.node_pools.iter_mut().chain(&mut self.rack_pools) {
            pool.disk_count -= std::mem::take(&mut pool.selected_count);
        }
        self.remaining_set_count -= 1;
        members
    }

    fn select_node(&self, overlap_costs: &[u64]) -> usize {
        let get_rank = |&node: &usize| {
            let node_pool = self.node_pools[node];
            let rack_pool = self.rack_pools[self.rack_indexes[node]];
            let node_usage = node_pool.get_usage(self.remaining_set_count);
            let rack_usage = rack_pool.get_usage(self.remaining_set_count);
            (node_usage, rack_usage, overlap_costs[node], Reverse(node_pool.disk_count))
        };
        (0..self.node_pools.len()).min_by_key(get_rank).expect("the node count was validated")
    }

    fn take_disk(&mut self, node: usize) -> DiskId {
        self.node_pools[node].selected_count += 1;
        self.rack_pools[self.rack_indexes[node]].selected_count += 1;
        let index = self.next_disk_indexes[node];
        self.next_disk_indexes[node] += 1;
        DiskId { node: NodeId(node as u32), index }
    }
}
