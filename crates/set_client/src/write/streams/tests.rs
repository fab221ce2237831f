use std::ops::Range;

use barrow_protocol::messages::CommitReceipts;
use barrow_types::{RegisterId, UploadId, UploadRef};

use super::*;
use crate::health::SetHealth;

const SET: SetId = SetId(3);

fn create_states() -> StreamStates {
    let upload = UploadRef { register: RegisterId([0; 32]), id: UploadId { number: 1, nonce: 1 } };
    let version = PartVersion { counter: 1, attempt_id: 1 };
    let target = ShardTarget { upload, number: 1, version, length: 1, signed_at: None };
    StreamStates::new(SET, target, MemberSet::ALL)
}

fn commit_shards(states: &mut StreamStates, members: Range<MemberIndex>, starts: &StartVector) {
    for member in members {
        let progress = Progress::Committed { is_overtaken: false, starts: starts.clone() };
        states.record_progress(member, progress);
    }
}

fn create_opening(part_state: PartState, delay_seconds: u64) -> Progress {
    Progress::Opened { part_state: Box::new(part_state), delay: Duration::from_secs(delay_seconds) }
}

fn create_review(failed: Range<MemberIndex>) -> Review {
    let health = SetHealth { failed: failed.collect(), ..SetHealth::default() };
    Review { load: SetLoad { health, ..SetLoad::default() }, ..Review::default() }
}

/// Returns how long the reviews take to fail, and the error.
fn review_until_failure(states: &mut StreamStates, review: Review) -> (Duration, StoreError) {
    let mut results = (1..1000).map(|count| (count, states.review_streams(review)));
    results.find_map(|(count, result)| Some((REVIEW_INTERVAL * count, result.err()?))).unwrap()
}

#[test]
fn fourth_failure_ends_the_attempt_and_names_a_full_disk() {
    for (is_disk_full, expected) in [
        (false, StoreError::from_write_quorum(SET, 8)),
        (true, StoreError::StorageFull { set: SET }),
    ] {
        let mut states = create_states();
        (0..3).for_each(|member| states.record_failure(member, is_disk_full));
        assert_eq!(states.check_quorum(), Ok(()));
        states.record_failure(3, false);
        assert_eq!(states.check_quorum(), Err(expected));
    }
}

#[test]
fn commit_from_before_a_reported_start_does_not_count() {
    let (mut states, mut starts) = (create_states(), StartVector::default());
    commit_shards(&mut states, 0..8, &starts);
    starts.record_start(0, 0);
    commit_shards(&mut states, 8..9, &starts);
    assert_eq!(states.committed, (1..9).collect());
    assert_eq!(states.unfinished, (9..12).collect());
}

#[test]
fn late_commit_does_not_hide_the_starts_that_void_earlier_ones() {
    let (mut states, mut starts) = (create_states(), StartVector::default());
    commit_shards(&mut states, 0..9, &starts);
    (0..2).for_each(|member| starts.record_start(member, 0));
    commit_shards(&mut states, 9..10, &starts);
    let commits = CommitReceipts { members: states.committed, starts: states.starts };
    assert!(commits.has_quorum(&StartVector::default()) && !commits.has_quorum(&starts));
}

#[test]
fn late_stream_that_meets_an_unknown_version_is_dropped() {
    let mut states = create_states();
    (0..9)
        .for_each(|member| states.record_progress(member, create_opening(PartState::default(), 0)));
    states.finalize_version();
    let mut part_state = PartState::default();
    part_state.inventory.in_progress.push((1, PartVersion { counter: 1, attempt_id: 2 }));
    states.record_progress(9, create_opening(part_state, 0));
    states.record_progress(10, create_opening(PartState::default(), 0));
    assert_eq!(states.take_dropped(), MemberSet::from_iter([9]));
    assert_eq!((states.opened.len(), states.highest_other), (10, None));
}

#[test]
fn stream_to_a_hanging_disk_stays_until_the_budget_is_scarce() {
    let (mut states, review) = (create_states(), create_review(0..2));
    states.review_streams(review).unwrap();
    assert_eq!(states.take_dropped(), MemberSet::EMPTY);
    states.review_streams(Review { is_budget_scarce: true, ..review }).unwrap();
    assert_eq!(states.take_dropped(), (0..2).collect());
}

#[test]
fn stream_to_a_hanging_disk_outlasts_the_quorum_until_its_timeout() {
    let mut states = create_states();
    commit_shards(&mut states, 2..12, &StartVector::default());
    let mut drops = Vec::new();
    for count in 0..1000 {
        states.review_streams(create_review(0..2)).unwrap();
        drops.extend(states.take_dropped().iter().map(|member| (member, REVIEW_INTERVAL * count)));
        if states.unfinished.is_empty() {
            break;
        }
    }
    assert_eq!(drops, [(0, SPARE_STREAM_TIMEOUT), (1, SPARE_STREAM_TIMEOUT)]);
}

#[test]
fn standby_stays_idle_while_nine_healthy_members_have_streams() {
    let mut states = create_states();
    states.record_failure(0, false);
    states.add_standby(0);
    states.review_streams(create_review(1..3)).unwrap();
    assert_eq!(states.standby, MemberSet::from_iter([0]));
    states.review_streams(create_review(1..4)).unwrap();
    assert_eq!(states.standby, MemberSet::EMPTY);
}

#[test]
fn timeout_is_shorter_without_a_quorum_and_reports_the_members_that_advanced() {
    for (failed, ready, timeout) in [(0..5, 5..11, OUTAGE_TIMEOUT), (0..0, 0..2, PROGRESS_TIMEOUT)]
    {
        let expected = StoreError::from_write_quorum(SET, ready.len());
        let review = Review { ready: ready.collect(), ..create_review(failed) };
        assert_eq!(review_until_failure(&mut create_states(), review), (timeout, expected));
    }
}

#[test]
fn only_lagging_members_are_polled_until_the_attempt_stops_advancing() {
    let (mut states, behind) = (create_states(), MemberSet::from_iter([4]));
    for _ in 1..REVIEWS_PER_FULL_POLL {
        assert_eq!(states.select_members_to_poll(behind), behind);
        states.review_streams(Review::default()).unwrap();
    }
    assert_eq!(states.select_members_to_poll(behind), MemberSet::ALL);
}

#[test]
fn members_are_polled_within_their_announced_delay_only_without_a_spare_stream() {
    for (stream_count, expected_reviews) in [(9, vec![11, 23]), (10, vec![23])] {
        let mut states = create_states();
        (0..SET_SIZE)
            .for_each(|it| states.record_progress(it, create_opening(PartState::default(), 4)));
        states.drop_streams((stream_count..SET_SIZE).collect());
        let is_polling = |_: &u128| {
            let polled = states.select_members_to_poll(MemberSet::EMPTY);
            states.review_streams(Review::default()).unwrap();
            !polled.is_empty()
        };
        assert_eq!(
            Vec::from_iter((0..2 * REVIEWS_PER_FULL_POLL).filter(is_polling)),
            expected_reviews
        );
    }
}

#[test]
fn long_delay_postpones_the_attempt_unless_its_disk_is_slow_and_spare() {
    for is_slow in [false, true] {
        let (mut states, mut load) = (create_states(), SetLoad::default());
        for member in 0..SET_SIZE {
            let delay_seconds = if member == 0 { 9 } else { 1 };
            states.record_progress(member, create_opening(PartState::default(), delay_seconds));
            load.estimates[member].delay = Duration::from_secs(delay_seconds);
        }
        load.health.slow = is_slow.then_some(0).into_iter().collect();
        let result = states.confirm_members(load, Duration::from_secs(4));
        let busy = StoreError::SetBusy { set: SET, delay_seconds: 9 };
        assert_eq!(result, if is_slow { Ok(()) } else { Err(busy) });
        assert_eq!(states.take_dropped(), load.health.slow);
    }
}

#[test]
fn commits_that_a_start_has_voided_are_requested_a_bounded_number_of_times() {
    let (mut states, mut starts) = (create_states(), StartVector::default());
    (9..12).for_each(|member| states.record_failure(member, false));
    commit_shards(&mut states, 0..8, &starts);
    starts.record_start(8, 0);
    commit_shards(&mut states, 8..9, &starts);
    assert_eq!(states.committed, (8..9).collect());
    assert_eq!(states.reopen_voided_commits(), (0..8).collect());
    assert_eq!(states.check_quorum(), Ok(()));

    commit_shards(&mut states, 0..7, &starts);
    for _ in 1..MAX_REOPEN_COUNT {
        commit_shards(&mut states, 7..8, &StartVector::default());
        assert_eq!(states.reopen_voided_commits(), (7..8).collect());
    }
    commit_shards(&mut states, 7..8, &StartVector::default());
    assert_eq!(states.reopen_voided_commits(), MemberSet::EMPTY);
    assert_eq!(states.check_quorum(), Err(StoreError::from_write_quorum(SET, 8)));
}

#[test]
fn standby_stream_starts_only_once_the_quorum_needs_it_and_its_disk_works() {
    let (mut states, mut review) = (create_states(), create_review(9..12));
    (9..12).for_each(|member| states.record_failure(member, false));
    assert!((9..12).all(|member| states.add_standby(member)));
    let mut review_with_slow_disk = create_review(10..12);
    review_with_slow_disk.load.health.slow.insert(9);
    states.review_streams(review_with_slow_disk).unwrap();
    assert_eq!(states.standby, (9..12).collect());

    states.record_failure(0, false);
    review.refusing = (9..12).collect();
    states.review_streams(review).unwrap();
    assert_eq!((states.standby, states.check_quorum()), ((9..12).collect(), Ok(())));
    states.review_streams(review_with_slow_disk).unwrap();
    assert_eq!(states.standby, (10..12).collect());

    commit_shards(&mut states, 1..10, &StartVector::default());
    assert_eq!((states.unfinished, states.take_dropped()), (MemberSet::EMPTY, MemberSet::EMPTY));
}

#[test]
fn longest_backlogs_are_deferred_while_nine_healthy_streams_remain_and_the_shard_is_retained() {
    for (slow, retained, expected) in [
        (0..0, 0..12, vec![1, 2, 3]),
        (10..12, 0..12, vec![3]),
        (9..12, 0..12, vec![]),
        (0..0, 0..2, vec![0, 1]),
    ] {
        let mut states = create_states();
        (0..4).for_each(|it| states.deferral_requests[it] = Some(REVIEW_INTERVAL * it as u32));
        let health = SetHealth { slow: slow.collect(), ..SetHealth::default() };
        let deferred = states.defer_streams(health, retained.collect());
        assert_eq!(Vec::from_iter(deferred.iter()), expected);
        assert_eq!((states.unfinished, states.take_dropped()), (!deferred, deferred));
    }
}
