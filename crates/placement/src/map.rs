//! The cluster map: which disks form each set, and which set holds each key.

use barrow_types::encoding::Versioned;
use barrow_types::{ClusterId, DiskId, MemberIndex, NodeId, RegisterId, SET_SIZE, SetId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::expansion::ExpansionNumber;
use crate::planner::{LayoutError, NodeLayout, SLOT_COUNT, build_sets};

/// The slots from `first_slot` up to the next range belong to `set`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SlotRange {
    first_slot: u16,
    set: SetId,
}

/// The placement of one cluster. It holds no addresses or paths, so those may change freely.
///
/// Methods that take an id panic if the map lacks it. Check an id from outside the process with
/// [`Self::contains_disk`] first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster_id: ClusterId,
    pub epoch: u64,
    nodes: Vec<NodeLayout>,
    sets: Vec<[DiskId; SET_SIZE]>,
    /// The inverse of `sets`, indexed by node and then by disk.
    locations: Vec<Vec<(SetId, MemberIndex)>>,
    slot_ranges: Vec<SlotRange>,
}

impl Versioned for ClusterMap {
    const FORMAT_NAME: &str = "cluster map";
    const FORMAT_VERSION: u8 = 1;
}

impl ClusterMap {
    /// Builds the first epoch of a cluster. The result depends only on the arguments.
    pub fn new(cluster_id: ClusterId, nodes: Vec<NodeLayout>) -> Result<Self, LayoutError> {
        let (sets, locations, slot_ranges) = Default::default();
        let empty = Self { cluster_id, epoch: 0, nodes: Vec::new(), sets, locations, slot_ranges };
        let mut map = empty.add_nodes(nodes)?;
        let get_first_slot = |set: SetId| (set.0 as usize * SLOT_COUNT / map.sets.len()) as u16;
        map.slot_ranges =
            map.list_sets().map(|set| SlotRange { first_slot: get_first_slot(set), set }).collect();
        Ok(map)
    }

    /// Returns the next epoch. The disks of `nodes` form new sets, which are the home of no key. If no
    /// node has any, they join with only their spares. Without nodes, it adds a created set.
    pub fn add_nodes(&self, nodes: Vec<NodeLayout>) -> Result<Self, LayoutError> {
        let mut map = Self { epoch: self.epoch + 1, ..self.clone() };
        if self.epoch > 0 && nodes.is_empty() {
            map.sets.push(*self.get_members(self.find_least_tolerant_set()));
            return Ok(map);
        }
        map.locations.extend(nodes.iter().map(|node| vec![(SetId(0), 0); node.disk_count]));
        let has_only_spares = self.epoch > 0 && nodes.iter().all(|node| node.disk_count == 0);
        let sets = if has_only_spares { Vec::new() } else { build_sets(&nodes)? };
        for mut members in sets {
            let set = SetId(map.sets.len() as u32);
            for (member, disk) in members.iter_mut().enumerate() {
                disk.node.0 += self.nodes.len() as u32;
                map.locations[disk.node.0 as usize][usize::from(disk.index)] = (set, member);
            }
            map.sets.push(members);
        }
        map.nodes.extend(nodes);
        Ok(map)
    }

    /// Returns the first epoch of this map.
    pub fn get_initial_map(&self) -> Self {
        let set_count = self.slot_ranges.len();
        let is_initial = |(set, _): &(SetId, MemberIndex)| (set.0 as usize) < set_count;
        let node_count =
            self.locations.partition_point(|disks| disks.first().is_some_and(is_initial));
        let mut map = Self { epoch: 1, ..self.clone() };
        map.nodes.truncate(node_count);
        map.locations.truncate(node_count);
        map.sets.truncate(set_count);
        map
    }

    /// Builds a map of equal nodes named `node0`, `node1` and so on, without racks.
    pub fn new_uniform(
        cluster_id: ClusterId,
        node_count: usize,
        disks_per_node: usize,
    ) -> Result<Self, LayoutError> {
        let nodes = (0..node_count).map(|index| NodeLayout {
            name: format!("node{index}"),
            rack: None,
            disk_count: disks_per_node,
        });
        Self::new(cluster_id, nodes.collect())
    }

    /// Returns the set that stores `register` and, for a key register, the object's shards.
    pub fn get_set(&self, register: RegisterId) -> SetId {
        let slot = register.get_slot();
        let next_range = self.slot_ranges.partition_point(|range| range.first_slot <= slot);
        self.slot_ranges[next_range - 1].set
    }

    /// Returns the disks with which the set was formed. [`Self::resolve_members`] has the current ones.
    /// For a created set, these are the disks of another set, and only state its planned tolerance.
    pub fn get_members(&self, set: SetId) -> &[DiskId; SET_SIZE] {
        &self.sets[set.0 as usize]
    }

    /// The inverse of [`Self::get_members`].
    pub fn locate_disk(&self, disk: DiskId) -> (SetId, MemberIndex) {
        self.locations[disk.node.0 as usize][usize::from(disk.index)]
    }

    /// Returns false for a disk that is configured as a spare.
    pub fn contains_disk(&self, disk: DiskId) -> bool {
        let node = self.find_layout(disk.node);
        node.is_some_and(|node| usize::from(disk.index) < node.disk_count)
    }

    pub fn list_sets(&self) -> impl ExactSizeIterator<Item = SetId> + Clone + use<> {
        (0..self.sets.len() as u32).map(SetId)
    }

    /// Returns the id that the next added set gets.
    pub fn get_next_set(&self) -> SetId {
        SetId(self.sets.len() as u32)
    }

    /// Returns the number that the next expansion gets.
    pub fn get_next_expansion(&self) -> ExpansionNumber {
        self.epoch as ExpansionNumber
    }

    pub fn list_nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + Clone + use<> {
        (0..self.nodes.len() as u32).map(NodeId)
    }

    pub fn list_disks(
        &self,
        node: NodeId,
    ) -> impl ExactSizeIterator<Item = DiskId> + Clone + use<> {
        (0..self.get_node(node).disk_count as u16).map(move |index| DiskId { node, index })
    }

    pub fn get_node(&self, node: NodeId) -> &NodeLayout {
        &self.nodes[node.0 as usize]
    }

    /// Returns `None` for a node of a later expansion.
    pub(crate) fn find_layout(&self, node: NodeId) -> Option<&NodeLayout> {
        self.nodes.get(node.0 as usize)
    }

    /// A record or a member can name a node of an expansion that this map still lacks.
    pub fn get_node_name(&self, node: NodeId) -> String {
        self.find_layout(node)
            .map_or_else(|| format!("added node {}", node.0), |it| it.name.clone())
    }

    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        self.list_nodes().find(|&node| self.get_node(node).name == name)
    }

    /// Returns the id that operators see, such as `store7/disk3` or `store7/spare0`. It never changes,
    /// whichever member the disk has.
    pub fn get_disk_name(&self, disk: DiskId) -> String {
        // A member may have moved to a node of an expansion that this map lacks.
        let Some(node) = self.find_layout(disk.node) else {
            return format!("{}/directory {}", self.get_node_name(disk.node), disk.index);
        };
        match usize::from(disk.index).checked_sub(node.disk_count) {
            Some(spare_index) => format!("{}/spare{spare_index}", node.name),
            None => format!("{}/disk{}", node.name, disk.index),
        }
    }

    /// The inverse of [`Self::get_disk_name`]. Only a node's configuration tells how many spares it
    /// has, so the result may be one that does not exist.
    pub fn find_disk(&self, name: &str) -> Option<DiskId> {
        let (node_name, disk_name) = name.rsplit_once('/')?;
        let node = self.find_node(node_name)?;
        if let Some(number) = disk_name.strip_prefix("spare") {
            let first_index = self.get_node(node).disk_count as u16;
            return Some(DiskId { node, index: first_index.checked_add(number.parse().ok()?)? });
        }
        let disk = DiskId { node, index: disk_name.strip_prefix("disk")?.parse().ok()? };
        self.contains_disk(disk).then_some(disk)
    }

    /// Returns the SHA-256 of the first epoch's stored form. Nodes compare it when they connect.
    pub fn compute_digest(&self) -> [u8; 32] {
        Sha256::digest(self.get_initial_map().to_bytes()).into()
    }

    /// Like [`Self::find_conflict`], but either map may be a later epoch of the other.
    pub fn find_extension_conflict(&self, stored: &Self) -> Option<String> {
        let (earlier, later) =
            if self.epoch < stored.epoch { (self, stored) } else { (stored, self) };
        let is_extension = later.epoch > earlier.epoch
            && later.get_initial_map() == earlier.get_initial_map()
            && later.nodes.starts_with(&earlier.nodes)
            && later.sets.starts_with(&earlier.sets);
        if is_extension { None } else { self.find_conflict(stored) }
    }

    /// Describes the first way in which this configured map contradicts the map `stored` on a disk.
    pub fn find_conflict(&self, stored: &Self) -> Option<String> {
        let describe_node = |node: &NodeLayout| {
            let rack = node.rack.as_ref().map(|rack| format!(" in rack {rack}"));
            format!("{} with {} disks{}", node.name, node.disk_count, rack.unwrap_or_default())
        };
        let changed_node = self.nodes.iter().zip(&stored.nodes).find(|(new, old)| new != old);
        let [configured, formatted] = if self.cluster_id != stored.cluster_id {
            [self, stored].map(|map| format!("cluster.id {}", hex::encode(map.cluster_id.0)))
        } else if let Some((new, old)) = changed_node {
            [new, old].map(describe_node)
        } else if self != stored {
            [self, stored].map(Self::describe_epochs)
        } else {
            return None;
        };
        Some(format!("the configuration has {configured}, but the stored map has {formatted}"))
    }

    fn describe_epochs(&self) -> String {
        let initial_count = self.get_initial_map().nodes.len();
        match (self.nodes.len() - initial_count, self.epoch.saturating_sub(1)) {
            (0, _) => format!("{initial_count} nodes"),
            (added_count, last) => {
                format!("{initial_count} nodes and {added_count} more up to expansion {last}")
            }
        }
    }
}
