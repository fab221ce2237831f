//! Finds the nodes whose death the spares would not cover.

use std::collections::{BTreeMap, BTreeSet};

use barrow_placement::{ClusterMap, Fit};
use barrow_types::{DiskId, NodeId, SET_SIZE, SetId};

use super::planner::RESERVE_DIVISOR;

/// Returns the nodes with a member that would get none of `spares` if only that node died. `sets` has the
/// disks of each set's members. It assumes that every spare is large enough.
pub fn list_uncovered_nodes(
    map: &ClusterMap,
    sets: &[[DiskId; SET_SIZE]],
    spares: &[DiskId],
) -> Vec<NodeId> {
    let nodes = BTreeSet::from_iter(sets.iter().flatten().map(|disk| disk.node));
    nodes.into_iter().filter(|&node| !is_node_covered(map, sets, spares, node)).collect()
}

fn is_node_covered(
    map: &ClusterMap,
    sets: &[[DiskId; SET_SIZE]],
    spares: &[DiskId],
    node: NodeId,
) -> bool {
    let mut spares_by_node = BTreeMap::<_, Vec<_>>::new();
    for &spare in spares.iter().filter(|spare| spare.node != node) {
        spares_by_node.entry(spare.node).or_default().push(spare);
    }
    let spare_count: usize = spares_by_node.values().map(Vec::len).sum();
    let member_count = sets.iter().flatten().filter(|disk| disk.node == node).count();
    if member_count > spare_count - spare_count / RESERVE_DIVISOR {
        return false;
    }
    for (set, mut disks) in (0..).map(SetId).zip(sets.iter().copied()) {
        while let Some(member) = disks.iter().position(|disk| disk.node == node) {
            let fits = |spare: &DiskId| {
                disks[member] = *spare;
                map.rate_fit(set, &disks, *spare) != Fit::Unacceptable
            };
            // That leaves the chosen spare in `disks`.
            let Some(spare) =
                spares_by_node.values().filter_map(|it| it.last().copied()).find(fits)
            else {
                return false;
            };
            spares_by_node.entry(spare.node).or_default().pop();
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::moves::planner::tests::Fixture;

    #[test]
    fn only_the_spares_of_its_rack_cover_a_node_if_each_rack_has_three_disks_of_a_set() {
        for (nodes_per_rack, spares_per_node, expected_count) in
            [(None, 0, 12), (None, 1, 0), (Some(3), 3, 12), (Some(3), 4, 0), (Some(2), 1, 0)]
        {
            let map = Fixture::new(12, 8, nodes_per_rack).map;
            let sets = Vec::from_iter(map.list_sets().map(|set| *map.get_members(set)));
            let list_spares =
                |node| (8..8 + spares_per_node).map(move |index| DiskId { node, index });
            let spares = Vec::from_iter(map.list_nodes().flat_map(list_spares));
            assert_eq!(list_uncovered_nodes(&map, &sets, &spares).len(), expected_count);
        }
    }
}
