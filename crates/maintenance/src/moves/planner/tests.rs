use std::sync::Arc;

use barrow_disk::DiskState;
use barrow_placement::{ClusterMap, NodeLayout};
use barrow_protocol::reports::{DiskStatus, NodeStatus, SpareStatus};
use barrow_types::{ClusterId, SetId};

use super::*;

pub const DISK_BYTES: u64 = 1000;

pub struct Fixture {
    pub map: Arc<ClusterMap>,
    pub record: MoveRecord,
    pub nodes: Vec<NodeStatus>,
}

impl Fixture {
    /// Creates working nodes with one ready spare each. Every disk is half full.
    pub fn new(node_count: usize, disk_count: usize, nodes_per_rack: Option<usize>) -> Self {
        let create_layout = |index| NodeLayout {
            name: format!("node{index}"),
            rack: nodes_per_rack.map(|count| format!("rack{}", index / count)),
            disk_count,
        };
        let layouts = (0..node_count).map(create_layout).collect();
        let map = Arc::new(ClusterMap::new(ClusterId([0; 16]), layouts).unwrap());
        let describe_disk = |disk| DiskStatus {
            total_bytes: DISK_BYTES,
            available_bytes: DISK_BYTES / 2,
            ..DiskStatus::new(
                &map.get_disk_name(disk),
                map.locate_disk(disk).0,
                DiskState::Serving,
                None,
            )
        };
        let describe_node = |node: NodeId| NodeStatus {
            disks: map.list_disks(node).map(describe_disk).collect(),
            spares: vec![SpareStatus {
                id: format!("node{}/spare0", node.0),
                state: SpareState::Ready,
                total_bytes: DISK_BYTES,
                ..SpareStatus::default()
            }],
            ..NodeStatus::default()
        };
        let nodes = map.list_nodes().map(describe_node).collect();
        Self { map, record: MoveRecord::default(), nodes }
    }

    fn fail_first_disk(&mut self, node: usize) {
        self.nodes[node].disks[0].state = DiskState::Failed;
    }

    fn silence_node(&mut self, node: usize) {
        self.nodes[node] = NodeStatus { error: Some("timeout".into()), ..NodeStatus::default() };
    }

    pub fn keep_spares(&mut self, is_kept: impl Fn(usize) -> bool) {
        let nodes = self.nodes.iter_mut().enumerate();
        nodes.filter(|&(index, _)| !is_kept(index)).for_each(|(_, node)| node.spares.clear());
    }

    /// Returns the source and the target or obstacle of each takeover, in the order of the plan.
    fn plan_takeovers(&self) -> Vec<(String, Result<String, Obstacle>)> {
        let survey = Survey::new(self.map.clone(), self.record.clone(), &self.nodes);
        let mut plan = Plan::new(&survey);
        let plan_member = |member: &Member| {
            let planned =
                plan.plan_takeover(member).inspect(|&planned| plan.record.commit_move(planned));
            let target = planned.map(|planned| self.map.get_disk_name(planned.target));
            (self.map.get_disk_name(member.disk), target)
        };
        Plan::new(&survey).list_outages().into_iter().map(plan_member).collect()
    }

    /// Commits the takeovers of one pass of the mover, and returns their sources.
    fn commit_takeovers(&mut self) -> Vec<String> {
        let survey = Survey::new(self.map.clone(), self.record.clone(), &self.nodes);
        let mut plan = Plan::new(&survey);
        plan.commit_takeovers(&plan.list_outages());
        let epoch = std::mem::replace(&mut self.record, plan.record).membership.get_epoch();
        let moves = self.record.membership.list_moves().filter(|entry| entry.epoch > epoch);
        moves.map(|entry| self.map.get_disk_name(entry.source)).collect()
    }

    /// Makes `node` report its spare as a member of set 0.
    fn report_target(&mut self, node: usize, state: DiskState, error: Option<&str>) {
        let name = format!("node{node}/spare0");
        self.nodes[node].disks.retain(|disk| disk.id != name);
        self.nodes[node].disks.push(DiskStatus::new(&name, SetId(0), state, error.map(Into::into)));
    }

    fn list_targets(&self) -> Vec<Result<String, Obstacle>> {
        self.plan_takeovers().into_iter().map(|(_, target)| target).collect()
    }
}

#[test]
fn spare_that_keeps_the_tolerance_is_preferred_to_one_that_keeps_writes() {
    let mut fixture = Fixture::new(12, 1, Some(2));
    fixture.fail_first_disk(5);
    assert_eq!(fixture.list_targets(), [Ok("node5/spare0".into())]);
    fixture.keep_spares(|node| node == 9);
    assert_eq!(fixture.list_targets(), [Ok("node9/spare0".into())]);
}

#[test]
fn no_rack_gets_a_fourth_member() {
    let mut fixture = Fixture::new(12, 1, Some(3));
    fixture.fail_first_disk(0);
    fixture.keep_spares(|node| node >= 2);
    assert_eq!(fixture.list_targets(), [Ok("node2/spare0".into())]);
    fixture.keep_spares(|node| node >= 3);
    assert_eq!(fixture.list_targets(), [Err(Obstacle::SparesTooClose)]);
}

#[test]
fn spare_must_hold_the_data_and_should_have_the_size_of_its_set() {
    let mut fixture = Fixture::new(12, 1, None);
    fixture.silence_node(0);
    fixture.keep_spares(|node| (1..=2).contains(&node));
    fixture.nodes[1].spares[0].total_bytes = 600;
    assert_eq!(fixture.list_targets(), [Ok("node2/spare0".into())]);
    fixture.nodes[2].spares[0].total_bytes = 400;
    assert_eq!(fixture.list_targets(), [Ok("node1/spare0".into())]);
    fixture.nodes[1].spares[0].total_bytes = 400;
    assert_eq!(fixture.list_targets(), [Err(Obstacle::SparesTooSmall)]);
}

#[test]
fn second_silent_node_stops_only_the_moves_off_silent_nodes() {
    let mut fixture = Fixture::new(12, 1, None);
    [0, 1].into_iter().for_each(|node| fixture.silence_node(node));
    fixture.fail_first_disk(2);
    let refusal = Err(Obstacle::SeveralSilentNodes);
    assert_eq!(fixture.list_targets(), [refusal.clone(), refusal, Ok("node2/spare0".into())]);
}

#[test]
fn set_without_eight_working_disks_gets_no_spare() {
    let mut fixture = Fixture::new(12, 1, None);
    (0..5).for_each(|node| fixture.fail_first_disk(node));
    assert_eq!(fixture.list_targets(), vec![Err(Obstacle::TooFewPeers); 5]);
}

#[test]
fn members_of_a_dead_node_go_to_different_nodes_and_leave_a_reserve() {
    let mut fixture = Fixture::new(12, 12, None);
    fixture.silence_node(0);
    let (targets, obstacles): (Vec<_>, Vec<_>) =
        fixture.list_targets().into_iter().partition(Result::is_ok);
    let nodes = std::collections::BTreeSet::from_iter(targets.into_iter().flatten());
    assert_eq!((nodes.len(), obstacles), (10, vec![Err(Obstacle::SparesReserved); 2]));
}

#[test]
fn set_that_lacks_two_members_gets_the_last_spare() {
    let mut fixture = Fixture::new(12, 2, None);
    fixture.keep_spares(|node| node == 7);
    fixture.fail_first_disk(0);
    [1, 2].into_iter().for_each(|node| fixture.nodes[node].disks[1].state = DiskState::Failed);
    let expected = [
        ("node1/disk1".to_owned(), Ok("node7/spare0".to_owned())),
        ("node2/disk1".to_owned(), Err(Obstacle::NoSpare)),
        ("node0/disk0".to_owned(), Err(Obstacle::NoSpare)),
    ];
    assert_eq!(fixture.plan_takeovers(), expected);
}

#[test]
fn suspension_and_a_drained_node_withhold_spares() {
    let mut fixture = Fixture::new(12, 1, None);
    fixture.fail_first_disk(0);
    fixture.keep_spares(|node| node == 0);
    fixture.record.drained_nodes.insert(NodeId(0));
    assert_eq!(fixture.list_targets(), [Err(Obstacle::NoSpare)]);
    fixture.record.is_suspended = true;
    assert_eq!(fixture.list_targets(), [Err(Obstacle::Suspended)]);
}

#[test]
fn next_member_of_a_set_moves_once_the_previous_target_has_its_registers_or_is_down() {
    for (state, error, expected_count) in [
        (DiskState::Opening, None, 0),
        (DiskState::Blank, None, 0),
        (DiskState::Blank, Some("set 0 has 7 usable disks"), 0),
        (DiskState::Serving, None, 1),
        (DiskState::Failed, Some("I/O error"), 1),
    ] {
        let mut fixture = Fixture::new(12, 1, None);
        (0..4).for_each(|node| fixture.fail_first_disk(node));
        assert_eq!(fixture.commit_takeovers(), ["node0/disk0"]);
        fixture.report_target(0, state, error);
        let survey = Survey::new(fixture.map, fixture.record, &fixture.nodes);
        let mut plan = Plan::new(&survey);
        plan.commit_takeovers(&Vec::from_iter(&survey.sets[0][1..4]));
        assert_eq!(plan.record.membership.get_epoch() - 1, expected_count, "{state}");
    }
}

#[test]
fn target_that_does_not_open_gets_the_last_spare_before_the_members_that_wait_for_it() {
    let mut fixture = Fixture::new(12, 1, None);
    fixture.fail_first_disk(5);
    assert_eq!(fixture.commit_takeovers(), ["node5/disk0"]);
    fixture.report_target(5, DiskState::Opening, None);
    fixture.fail_first_disk(0);
    fixture.keep_spares(|node| node == 9);
    assert_eq!(fixture.commit_takeovers(), ["node5/spare0"]);
}

#[test]
fn sets_move_in_parallel_and_a_member_that_waits_keeps_its_spare() {
    for (spare_count, expected) in [(2, &["node1/disk1"][..]), (3, &["node0/disk0", "node1/disk1"])]
    {
        let mut fixture = Fixture::new(12, 2, None);
        fixture.keep_spares(|node| node >= 12 - spare_count);
        fixture.fail_first_disk(0);
        [1, 2].into_iter().for_each(|node| fixture.nodes[node].disks[1].state = DiskState::Failed);
        let mut sources = fixture.commit_takeovers();
        sources.sort();
        assert_eq!(sources, expected);
    }
}

#[test]
fn full_disk_gets_a_spare_only_if_it_hangs_or_returns_errors() {
    let mut fixture = Fixture::new(12, 1, None);
    let disk = &mut fixture.nodes[5].disks[0];
    (disk.is_full, disk.error) = (true, Some("the disk is full".into()));
    assert_eq!(fixture.list_targets(), []);
    for is_stalled in [true, false] {
        let disk = &mut fixture.nodes[5].disks[0];
        (disk.is_stalled, disk.has_recent_errors) = (is_stalled, !is_stalled);
        assert_eq!(fixture.list_targets(), [Ok("node5/spare0".into())]);
    }
}

#[test]
fn all_members_of_a_dead_node_with_sixty_disks_move_in_one_pass() {
    let mut fixture = Fixture::new(12, 60, None);
    for (index, node) in fixture.nodes.iter_mut().enumerate() {
        let spare = node.spares[0].clone();
        let create_spare =
            |number| SpareStatus { id: format!("node{index}/spare{number}"), ..spare.clone() };
        node.spares = (0..7).map(create_spare).collect();
    }
    fixture.silence_node(0);
    assert_eq!(fixture.commit_takeovers().len(), 60);
}
