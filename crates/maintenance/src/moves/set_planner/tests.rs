use std::collections::BTreeSet;
use std::sync::Arc;

use barrow_placement::NodeLayout;
use barrow_protocol::reports::{NodeStatus, SpareState, SpareStatus};

use super::*;
use crate::moves::planner::tests::{DISK_BYTES, Fixture};

impl Fixture {
    fn without_spares(node_count: usize, disk_count: usize, nodes_per_rack: Option<usize>) -> Self {
        let mut fixture = Self::new(node_count, disk_count, nodes_per_rack);
        fixture.keep_spares(|_| false);
        fixture
    }

    fn add_node(&mut self, rack: Option<&str>, spare_count: usize, total_bytes: u64) {
        let name = format!("node{}", self.nodes.len());
        let layout = NodeLayout { name, rack: rack.map(str::to_owned), disk_count: 0 };
        self.map = Arc::new(self.map.add_nodes(vec![layout]).unwrap());
        self.nodes.push(NodeStatus::default());
        (0..spare_count).for_each(|_| self.add_spare(self.nodes.len() - 1, total_bytes));
    }

    fn add_spare(&mut self, node: usize, total_bytes: u64) {
        let spares = &mut self.nodes[node].spares;
        let id = format!("node{node}/spare{}", spares.len());
        spares.push(SpareStatus {
            id,
            state: SpareState::Ready,
            total_bytes,
            ..Default::default()
        });
    }

    /// Also checks that all sets keep their tolerance, and that a second pass needs no further drain.
    fn plan_sets(&self, kept_spare_count: usize) -> SetPlan {
        let survey = Survey::new(self.map.clone(), self.record.clone(), &self.nodes);
        let mut plan = Plan::new(&survey);
        let result = plan_sets(&plan, SetRequest { set_count: usize::MAX, kept_spare_count });
        plan.record.drains.extend(result.drains.iter().map(|&drain| (drain.source, drain)));
        let second =
            plan_sets(&plan, SetRequest { set_count: result.sets.len(), kept_spare_count });
        assert_eq!((second.sets.len(), second.drains), (result.sets.len(), Vec::new()));

        result.drains.iter().for_each(|&drain| plan.record.commit_move(drain));
        let existing = self
            .map
            .list_sets()
            .map(|set| (self.map.resolve_members(set, &plan.record.membership), set));
        let template = self.map.find_least_tolerant_set();
        let created = result.sets.iter().map(|set| (set.map(|candidate| candidate.disk), template));
        let mut used_disks = BTreeSet::new();
        for (disks, planned_set) in existing.chain(created) {
            let limit = self.map.get_planned_concentration(planned_set);
            assert!(self.map.find_max_concentration(&disks).is_within(limit), "{disks:?}");
            assert!(disks.iter().all(|&disk| used_disks.insert(disk)), "{disks:?}");
        }
        result
    }
}

#[test]
fn thirteenth_node_takes_eleven_members_of_the_emptiest_sets() {
    let mut fixture = Fixture::without_spares(12, 12, None);
    fixture.add_node(None, 12, DISK_BYTES);
    let disks = fixture.nodes.iter_mut().flat_map(|node| &mut node.disks);
    disks.filter(|disk| disk.set == 3).for_each(|disk| disk.available_bytes = 1);
    let plan = fixture.plan_sets(0);
    assert_eq!((plan.sets.len(), plan.drains.len(), plan.remaining_spare_count), (1, 11, 0));
    assert!(plan.drains.iter().all(|drain| drain.role.set.0 != 3));
}

#[test]
fn dense_node_adds_five_sets_within_the_limits_of_racks() {
    let mut fixture = Fixture::without_spares(36, 60, Some(3));
    fixture.add_node(Some("rack12"), 60, DISK_BYTES);
    let plan = fixture.plan_sets(0);
    assert_eq!((plan.sets.len(), plan.drains.len()), (5, 55));
}

#[test]
fn spread_spares_form_a_set_without_a_move_and_leave_the_kept_ones() {
    let mut fixture = Fixture::new(12, 1, None);
    (0..12).for_each(|node| fixture.add_spare(node, DISK_BYTES));
    let plan = fixture.plan_sets(1);
    assert_eq!((plan.sets.len(), plan.drains.len(), plan.remaining_spare_count), (1, 0, 12));
    assert_eq!(plan.obstacle, Some(SetObstacle::TooFewSpares { usable_count: 12, kept_count: 1 }));
}

#[test]
fn disks_of_one_size_share_a_set() {
    let mut fixture = Fixture::new(12, 1, None);
    (0..12).for_each(|node| fixture.add_spare(node, 2 * DISK_BYTES));
    fixture.nodes.iter_mut().step_by(2).for_each(|node| {
        (node.spares[0].total_bytes, node.spares[1].total_bytes) = (2 * DISK_BYTES, DISK_BYTES);
    });
    let sizes = fixture.plan_sets(0).sets.into_iter().map(|set| set.map(|disk| disk.total_bytes));
    assert_eq!(Vec::from_iter(sizes), [[2 * DISK_BYTES; SET_SIZE], [DISK_BYTES; SET_SIZE]]);
}

#[test]
fn no_set_loses_tolerance_or_capacity_for_a_new_one() {
    for (disk_count, rack, total_bytes) in
        [(10, "rack4", DISK_BYTES), (12, "rack0", DISK_BYTES), (12, "rack4", DISK_BYTES * 3 / 4)]
    {
        let mut fixture = Fixture::without_spares(12, disk_count, Some(3));
        fixture.add_node(Some(rack), 12, total_bytes);
        let plan = fixture.plan_sets(0);
        let limit = Concentration { on_node: 1, in_rack: 3 };
        assert_eq!((plan.sets.len(), plan.obstacle), (0, Some(SetObstacle::SparesTooClose(limit))));
    }
}

#[test]
fn any_added_nodes_give_a_stable_plan_within_the_limits() {
    for (node_count, disk_count) in [(3, 8), (4, 6), (6, 4), (12, 6), (16, 3)] {
        for (added_count, spare_count) in [(1, 12), (1, 30), (2, 7), (3, 12), (5, 5)] {
            let mut fixture = Fixture::without_spares(node_count, disk_count, None);
            for index in 0..added_count {
                fixture.add_node(None, spare_count, DISK_BYTES * (1 + index % 2));
            }
            let plan = fixture.plan_sets(1);
            assert!(
                added_count < 3 || node_count > 12 || plan.sets.len() == 2,
                "{node_count} and {added_count} nodes"
            );
        }
    }
}

#[test]
fn disk_whose_repair_is_blocked_keeps_its_member() {
    let mut fixture = Fixture::without_spares(12, 12, None);
    fixture.add_node(None, 12, DISK_BYTES);
    // It would be preferred as the emptiest.
    let disk = &mut fixture.nodes[0].disks[0];
    (disk.available_bytes, disk.repair.is_blocked) = (DISK_BYTES, true);
    let blocked = fixture.map.find_disk(&fixture.nodes[0].disks[0].id).unwrap();
    let plan = fixture.plan_sets(0);
    assert!(plan.drains.iter().all(|drain| drain.source != blocked));
    assert_eq!(plan.sets.len(), 1);
}
