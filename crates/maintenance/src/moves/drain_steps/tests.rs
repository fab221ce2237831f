use barrow_disk::DiskState;
use barrow_protocol::reports::{CopyProgress, SpareState};
use barrow_types::{DiskId, NodeId, Role, SetId};

use super::*;
use crate::moves::planner::tests::{DISK_BYTES, Fixture};
use crate::moves::survey::Survey;

/// Returns a cluster in which `node3/disk0` is being drained to `node3/spare0`, which reports `copy`.
fn start_drain(cause: MoveCause, copy: CopyProgress) -> Fixture {
    let mut fixture = Fixture::new(12, 1, None);
    let [source, target] = [0, 1].map(|index| DiskId { node: NodeId(3), index });
    let role = Role { set: SetId(0), member: fixture.map.locate_disk(source).1, epoch: 0 };
    fixture.record.drains.insert(source, PlannedMove { role, source, target, cause });
    let spare = &mut fixture.nodes[3].spares[0];
    (spare.state, spare.copy) = (SpareState::Receiving, Some(copy));
    fixture
}

/// Like [`start_drain`], but all disks and the target are full.
fn fill_target(cause: MoveCause) -> Fixture {
    let mut fixture =
        start_drain(cause, CopyProgress { is_target_full: true, ..Default::default() });
    fixture.nodes.iter_mut().for_each(|node| node.disks[0].available_bytes = DISK_BYTES / 10);
    fixture
}

fn choose_step(fixture: &Fixture, delay: Duration) -> Result<DrainStep, Obstacle> {
    let survey = &Survey::new(fixture.map.clone(), fixture.record.clone(), &fixture.nodes);
    let drain = survey.record.drains.values().next().unwrap();
    let mut timers = Timers::default();
    timers.update_timers(survey, Duration::ZERO);
    Plan::new(survey).choose_drain_step(
        survey.find_member(drain.source).unwrap(),
        drain,
        &timers,
        delay,
    )
}

fn find_new_target(fixture: &Fixture, delay: Duration) -> Option<NodeId> {
    match choose_step(fixture, delay) {
        Ok(DrainStep::Replace(planned)) => Some(planned.target.node),
        _ => None,
    }
}

#[test]
fn full_target_yields_at_once_to_a_spare_with_room_for_the_data_and_the_reserve() {
    let mut fixture = fill_target(MoveCause::Drain);
    fixture.nodes[5].spares[0].total_bytes = DISK_BYTES + 1;
    assert_eq!(find_new_target(&fixture, Duration::MAX), None);
    fixture.nodes[7].spares[0].total_bytes = 2 * DISK_BYTES;
    assert_eq!(find_new_target(&fixture, Duration::MAX), Some(NodeId(7)));
}

#[test]
fn full_target_takes_only_a_member_that_must_leave_a_disk_of_its_size() {
    for (cause, size, expected) in [
        (MoveCause::Drain, DISK_BYTES, Ok(DrainStep::Commit)),
        (MoveCause::DiskFault, DISK_BYTES, Ok(DrainStep::Commit)),
        (MoveCause::Drain, DISK_BYTES - 1, Err(Obstacle::TargetFull)),
        (MoveCause::Tolerance, DISK_BYTES, Err(Obstacle::TargetFull)),
        (MoveCause::NewSet, DISK_BYTES, Err(Obstacle::TargetFull)),
    ] {
        let mut fixture = fill_target(cause);
        fixture.keep_spares(|node| node == 3);
        fixture.nodes[3].spares[0].total_bytes = size;
        assert_eq!(choose_step(&fixture, Duration::MAX), expected, "{cause:?}");
    }
}

#[test]
fn target_that_other_files_have_filled_is_replaced_after_the_delay() {
    let fixture =
        start_drain(MoveCause::Drain, CopyProgress { is_target_full: true, ..Default::default() });
    assert_eq!(choose_step(&fixture, Duration::MAX), Err(Obstacle::TargetUnusable));
    assert!(find_new_target(&fixture, Duration::ZERO).is_some_and(|node| node != NodeId(3)));
}

#[test]
fn finished_copy_is_committed_or_has_an_obstacle() {
    let mut fixture =
        start_drain(MoveCause::Drain, CopyProgress { is_finished: true, ..Default::default() });
    assert_eq!(choose_step(&fixture, Duration::MAX), Ok(DrainStep::Commit));
    fixture.nodes[11].disks[0].state = DiskState::Blank;
    assert_eq!(choose_step(&fixture, Duration::MAX), Err(Obstacle::BlankPeer));
    (9..12).for_each(|node| fixture.nodes[node].disks[0].state = DiskState::Failed);
    assert_eq!(choose_step(&fixture, Duration::MAX), Err(Obstacle::SourceNeeded));
    fixture.keep_spares(|node| node == 3);
    fixture.record.drained_nodes.insert(NodeId(3));
    assert_eq!(choose_step(&fixture, Duration::MAX), Err(Obstacle::NoSpare));
}

#[tokio::test(start_paused = true)]
async fn timeout_of_a_healthy_source_does_not_commit_a_drain_for_tolerance() {
    for (cause, expected) in
        [(MoveCause::Drain, DrainStep::Commit), (MoveCause::Tolerance, DrainStep::Copy)]
    {
        let fixture =
            start_drain(cause, CopyProgress { has_timed_out: true, ..Default::default() });
        let survey = &Survey::new(fixture.map, fixture.record, &fixture.nodes);
        let (drain, mut timers) =
            (survey.record.drains.values().next().unwrap(), Timers::default());
        for _ in 0..2 {
            timers.update_timers(survey, SLOW_SOURCE_DELAY);
            tokio::time::advance(SLOW_SOURCE_DELAY).await;
        }
        let member = survey.find_member(drain.source).unwrap();
        assert_eq!(
            Plan::new(survey).choose_drain_step(member, drain, &timers, Duration::ZERO),
            Ok(expected)
        );
    }
}
