//! How many disks of a set fail with one node or rack.

use barrow_types::{DiskId, SET_SIZE, SetId, WRITE_QUORUM};

use crate::map::ClusterMap;

/// A set accepts writes without this many disks.
const WRITABLE_LOSS_COUNT: usize = SET_SIZE - WRITE_QUORUM;

/// A number of one set's disks on one node, and in one rack. Nodes without a rack count as one rack,
/// because they may be in one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Concentration {
    pub on_node: usize,
    pub in_rack: usize,
}

impl Concentration {
    pub fn is_within(self, limit: Self) -> bool {
        self.on_node <= limit.on_node && self.in_rack <= limit.in_rack
    }
}

/// How a disk affects the tolerance of its set. A better fit compares less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    /// The loss of its node or rack costs the set no more disks than in the map.
    KeepsTolerance,
    /// It costs more, but the set then still accepts writes.
    ReducesTolerance,
    Unacceptable,
}

impl ClusterMap {
    /// Counts those of `disks` that share the node or the rack of `disk`.
    pub fn measure_concentration(&self, disks: &[DiskId], disk: DiskId) -> Concentration {
        // A starting node can know of a move before it knows the expansion that added its target.
        let get_rack = |disk: &DiskId| self.find_layout(disk.node)?.rack.as_ref();
        Concentration {
            on_node: disks.iter().filter(|other| other.node == disk.node).count(),
            in_rack: disks.iter().filter(|other| get_rack(other) == get_rack(&disk)).count(),
        }
    }

    /// Returns the most of `disks` that any node has, and the most that any rack has.
    pub fn find_max_concentration(&self, disks: &[DiskId]) -> Concentration {
        let concentrations = disks.iter().map(|&disk| self.measure_concentration(disks, disk));
        concentrations.fold(Concentration::default(), |max, next| Concentration {
            on_node: max.on_node.max(next.on_node),
            in_rack: max.in_rack.max(next.in_rack),
        })
    }

    /// Returns the most disks that `set` should have on a node and in a rack.
    pub fn get_planned_concentration(&self, set: SetId) -> Concentration {
        self.find_max_concentration(self.get_members(set))
    }

    /// Returns the set that determines the cluster's tolerance, which a created set must reach.
    pub fn find_least_tolerant_set(&self) -> SetId {
        let worst = self.list_sets().max_by_key(|&set| self.get_planned_concentration(set));
        worst.expect("a map has a set")
    }

    /// Rates `disk` as one of the `disks` of `set`.
    pub fn rate_fit(&self, set: SetId, disks: &[DiskId], disk: DiskId) -> Fit {
        let planned = self.get_planned_concentration(set);
        let actual = self.measure_concentration(disks, disk);
        let rate_count = |actual_count, planned_count| match actual_count {
            count if count <= planned_count => Fit::KeepsTolerance,
            ..=WRITABLE_LOSS_COUNT => Fit::ReducesTolerance,
            _ => Fit::Unacceptable,
        };
        rate_count(actual.on_node, planned.on_node).max(rate_count(actual.in_rack, planned.in_rack))
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::{ClusterId, NodeId};

    use super::*;

    #[test]
    fn disk_of_a_later_expansion_is_rated_and_its_node_has_a_name() {
        let map = ClusterMap::new_uniform(ClusterId([0; 16]), 12, 1).unwrap();
        let mut disks = *map.get_members(SetId(0));
        disks[0] = DiskId { node: NodeId(12), index: 0 };
        assert_eq!(map.rate_fit(SetId(0), &disks, disks[0]), Fit::KeepsTolerance);
        assert_eq!(map.get_node_name(disks[0].node), "added node 12");
    }
}
