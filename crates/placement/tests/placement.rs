//! The properties of the cluster map that durability and balance depend on.

use std::collections::BTreeMap;

use barrow_placement::{ClusterMap, LayoutError, NodeLayout};
use barrow_types::encoding::Versioned;
use barrow_types::{ClusterId, RegisterId, SET_SIZE};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const CLUSTER_ID: ClusterId = ClusterId([7; 16]);

fn build_map(disk_counts: &[usize], nodes_per_rack: usize) -> Result<ClusterMap, LayoutError> {
    let nodes = disk_counts.iter().enumerate().map(|(index, &disk_count)| NodeLayout {
        name: format!("node{index}"),
        rack: Some(format!("rack{}", index / nodes_per_rack)),
        disk_count,
    });
    ClusterMap::new(CLUSTER_ID, nodes.collect())
}

/// Returns how often the rarest and the most frequent of `values` occur.
fn get_frequency_range<T: Ord>(values: impl IntoIterator<Item = T>) -> (usize, usize) {
    let mut counts = BTreeMap::new();
    values.into_iter().for_each(|value| *counts.entry(value).or_insert(0) += 1);
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn every_disk_is_in_one_set_and_no_node_has_more_than_its_share(
        mut disk_counts in prop::collection::vec(1..=24usize, 5..60),
        nodes_per_rack in 1..20usize,
    ) {
        let disk_count: usize = disk_counts.iter().sum();
        disk_counts[0] += disk_count.next_multiple_of(SET_SIZE) - disk_count;
        let set_count = disk_count.div_ceil(SET_SIZE);
        prop_assume!(disk_counts.iter().all(|&count| count <= 4 * set_count));

        let map = build_map(&disk_counts, nodes_per_rack).unwrap();
        prop_assert_eq!(map.list_sets().len(), set_count);
        for node in map.list_nodes() {
            for disk in map.list_disks(node) {
                let (set, member) = map.locate_disk(disk);
                prop_assert_eq!(map.get_members(set)[member], disk);
                prop_assert_eq!(map.find_disk(&map.get_disk_name(disk)), Some(disk));
            }
            let sets = map.list_disks(node).map(|disk| map.locate_disk(disk).0);
            let share = map.list_disks(node).len().div_ceil(set_count);
            prop_assert_eq!(get_frequency_range(sets).1, share);
        }
    }
}

#[test]
fn sets_span_racks_evenly() {
    for (node_count, rack_count) in
        [(48, 3), (48, 4), (48, 6), (48, 8), (48, 12), (50, 5), (480, 40)]
    {
        let map = build_map(&vec![12; node_count], node_count / rack_count).unwrap();
        for set in map.list_sets() {
            let racks = map.get_members(set).map(|disk| &map.get_node(disk.node).rack);
            assert_eq!(
                get_frequency_range(racks).1,
                SET_SIZE.div_ceil(rack_count),
                "{rack_count} racks"
            );
        }
    }
}

#[test]
fn two_nodes_share_few_of_their_12_sets() {
    for (node_count, limit) in [(48, 5), (480, 2)] {
        let map = ClusterMap::new_uniform(CLUSTER_ID, node_count, 12).unwrap();
        let pairs = map.list_sets().flat_map(|set| {
            let nodes = map.get_members(set).map(|disk| disk.node);
            (0..SET_SIZE)
                .flat_map(move |first| (0..first).map(move |second| (nodes[first], nodes[second])))
        });
        let (_, shared_count) = get_frequency_range(pairs);
        assert!(shared_count <= limit, "two of {node_count} nodes share {shared_count} sets");
    }
}

#[test]
fn sets_get_equal_numbers_of_slots() {
    let map = ClusterMap::new_uniform(CLUSTER_ID, 48, 12).unwrap();
    let create_register = |slot: u16| RegisterId(slot.to_be_bytes().repeat(16).try_into().unwrap());
    let sets = (0..=u16::MAX).map(|slot| map.get_set(create_register(slot)));
    assert_eq!(get_frequency_range(sets), (65_536 / 48, 65_536 / 48 + 1));
}

/// A formatted cluster does not start if placement changes.
#[test]
fn the_stored_map_is_stable() {
    let map = build_map(&[12; 48], 12).unwrap();
    assert_eq!(ClusterMap::from_bytes(&map.to_bytes()).unwrap(), map);
    assert_eq!(hex::encode(&map.compute_digest()[..16]), "2d340d66fa54675e87e44fc730881e7b");
}

#[test]
fn layouts_that_cannot_survive_a_node_are_refused() {
    assert_eq!(build_map(&[6, 6], 1), Err(LayoutError::NodeCount(2)));
    assert_eq!(build_map(&[1; 13], 1), Err(LayoutError::TotalDiskCount(13)));
    assert!(matches!(build_map(&[5, 4, 3], 1), Err(LayoutError::NodeTooLarge { .. })));
    assert!(matches!(build_map(&[4, 4, 4, 0], 1), Err(LayoutError::NodeDiskCount { .. })));
}

#[test]
fn a_conflict_names_what_changed() {
    let stored = build_map(&[4; 6], 2).unwrap();
    assert_eq!(stored.find_conflict(&stored), None);
    for (configured, expected) in [
        (build_map(&[4; 9], 2), "has 9 nodes, but the stored map has 6 nodes"),
        (build_map(&[8; 6], 2), "has node0 with 8 disks"),
        (build_map(&[4; 6], 3), "has node2 with 4 disks in rack rack0"),
        (ClusterMap::new_uniform(ClusterId([8; 16]), 6, 4), "has cluster.id 0808"),
    ] {
        let conflict = configured.unwrap().find_conflict(&stored).unwrap();
        assert!(conflict.contains(expected), "{conflict}");
    }
}
