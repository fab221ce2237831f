use std::ops::Range;
use std::time::Duration;

use barrow_disk_types::Inventory;
use barrow_types::{MemberIndex, PartInfo, PartVersion, SET_SIZE, Timestamp};

use super::ordering::{
    OpeningStates, PartState, Precedence, RequestTiming, SigningTime, compare_with_overlaps,
};
use super::{
    FIRST_COUNTER, MIN_REPLACEMENT_COUNTER, Resolution, find_highest_other, get_next_counter,
    is_overtaken, may_commit, resolve_versions, select_markers, select_refusals,
};

const MAX_SIGNING_TIME: Timestamp = Timestamp(100_000);

#[derive(Default)]
struct Set([Inventory; SET_SIZE]);

impl Set {
    /// Commits version `counter` of part 1 on `members`.
    fn commit_attempt(&mut self, counter: u32, content: u8, members: Range<usize>) -> PartInfo {
        let version = PartVersion { counter, attempt_id: counter.into() };
        let (md5, modified) = ([content; 16], Timestamp(0));
        let part = PartInfo {
            number: 1,
            version,
            size: 1,
            md5,
            checksum: None,
            modified,
            optional: Default::default(),
        };
        self.0[members].iter_mut().for_each(|inventory| inventory.committed.push(part.clone()));
        part
    }

    /// Commits replacement `index` of part 1, signed at `second`, and stores its markers.
    fn commit_replacement(&mut self, index: u32, content: u8, second: u64, markers: Range<usize>) {
        let part = create_replacement(index, content, second);
        self.0.iter_mut().for_each(|inventory| inventory.committed.push(part.clone()));
        self.0[markers].iter_mut().for_each(|inventory| inventory.markers.push(part.clone()));
    }

    fn list_part_states(&self) -> Vec<(MemberIndex, PartState)> {
        let create_part_state = |inventory| PartState { inventory, signing_times: Vec::new() };
        self.0.iter().cloned().map(create_part_state).enumerate().take(9).collect()
    }

    /// The request arrives in the second in which it was signed.
    fn is_stale(&self, content: u8, second: u64) -> bool {
        let timing = create_timing(SigningTime::Header(Timestamp(second * 1000)), second, 0);
        self.compare_with_predecessors(content, &timing) == Precedence::Stale
    }

    fn compare_with_predecessors(&self, content: u8, timing: &RequestTiming) -> Precedence {
        let modified = timing.signing_time.get_header_time().unwrap_or(timing.arrival);
        let part = PartInfo { modified, ..create_replacement(99, content, 0) };
        OpeningStates(self.list_part_states()).compare_with_predecessors(&part, timing)
    }

    fn list_inventories(&self, members: Range<usize>) -> Vec<(MemberIndex, &Inventory)> {
        members.map(|member| (member, &self.0[member])).collect()
    }

    /// Returns the winning counter of part 1, or `Err` if it is undecided.
    fn resolve_counter(&self, members: Range<usize>) -> Result<Option<u32>, ()> {
        let Resolution { winners, undecided, .. } =
            resolve_versions(&self.list_inventories(members));
        undecided
            .is_empty()
            .then(|| winners.get(&1).map(|part| part.info.version.counter))
            .ok_or(())
    }

    fn catch_up_member(&mut self, member: MemberIndex, peers: Range<usize>) {
        let (markers, _) = select_markers(&self.list_inventories(peers.clone()), &self.0[member]);
        let refusals = select_refusals(&self.list_inventories(peers), &self.0[member]);
        self.0[member].markers.extend(markers);
        self.0[member].refusals.extend(refusals);
    }
}

fn create_timing(
    signing_time: SigningTime,
    arrival_second: u64,
    age_seconds: u64,
) -> RequestTiming {
    RequestTiming {
        signing_time,
        arrival: Timestamp(arrival_second * 1000),
        age: Duration::from_secs(age_seconds),
        max_signing_time: MAX_SIGNING_TIME,
    }
}

fn create_replacement(index: u32, content: u8, second: u64) -> PartInfo {
    let version = PartVersion { counter: MIN_REPLACEMENT_COUNTER + index, attempt_id: 1 << 63 };
    let (md5, modified) = ([content; 16], Timestamp(second * 1000));
    PartInfo {
        number: 1,
        version,
        size: 1,
        md5,
        checksum: None,
        modified,
        optional: Default::default(),
    }
}

#[test]
fn replacement_wins_by_its_markers_or_with_one_marker_and_eight_shards() {
    for (marker_count, shard_count, respondent_count, is_replaced) in [
        (0, 12, 12, Ok(false)),
        (0, 12, 8, Ok(false)),
        (4, 7, 12, Ok(false)),
        (3, 7, 11, Ok(false)),
        (1, 7, 9, Ok(false)),
        (1, 8, 12, Ok(true)),
        (4, 8, 11, Ok(true)),
        (4, 12, 11, Ok(true)),
        (1, 12, 8, Ok(true)),
        (5, 5, 12, Ok(true)),
        (5, 5, 8, Ok(true)),
        (4, 7, 11, Err(())),
        (4, 5, 11, Err(())),
        (2, 7, 9, Err(())),
        (1, 7, 8, Err(())),
        (1, 1, 8, Err(())),
    ] {
        let mut set = Set::default();
        set.commit_attempt(FIRST_COUNTER, b'a', 0..12);
        set.commit_replacement(0, b'b', 0, 0..marker_count);
        set.0[shard_count..].iter_mut().for_each(|inventory| inventory.committed.truncate(1));
        let expected =
            is_replaced.map(|it| Some(if it { MIN_REPLACEMENT_COUNTER } else { FIRST_COUNTER }));
        assert_eq!(set.resolve_counter(0..respondent_count), expected);
    }
}

#[test]
fn only_an_existing_marker_of_a_decided_winner_is_reported_as_missing() {
    for (marker_count, shard_count, respondent_count, expected) in [
        (0, 12, 12, None),
        (0, 12, 8, None),
        (4, 7, 12, None),
        (4, 7, 11, None),
        (9, 9, 12, None),
        (9, 12, 12, Some(9..12)),
        (5, 12, 10, Some(5..10)),
    ] {
        let mut set = Set::default();
        set.commit_attempt(FIRST_COUNTER, b'a', 0..12);
        set.commit_replacement(0, b'b', 0, 0..marker_count);
        set.0[shard_count..].iter_mut().for_each(|inventory| inventory.committed.truncate(1));
        let mut resolution = resolve_versions(&set.list_inventories(0..respondent_count));
        let expected = expected.map(|members| (create_replacement(0, b'b', 0), members.collect()));
        assert_eq!(resolution.missing_markers.remove(&1), expected);
    }
}

#[test]
fn unsettled_retry_with_few_shards_leaves_its_readable_equal_decided() {
    let mut set = Set::default();
    set.commit_attempt(FIRST_COUNTER, b'a', 0..12);
    let retry = set.commit_attempt(MIN_REPLACEMENT_COUNTER, b'a', 0..6);
    set.0[0].markers.push(retry);
    assert_eq!(set.resolve_counter(0..8), Ok(Some(FIRST_COUNTER)));
}

#[test]
fn replacement_of_format_1_wins_without_markers_and_can_be_replaced() {
    let mut set = Set::default();
    set.commit_attempt(1, b'a', 0..12);
    let last = set.commit_attempt(2, b'b', 0..9);
    assert_eq!(set.resolve_counter(0..12), Ok(Some(2)));
    assert_eq!(get_next_counter(Some(last.version)), MIN_REPLACEMENT_COUNTER);
}

#[test]
fn equal_attempt_with_eight_known_holders_is_preferred_to_one_that_needs_a_silent_member() {
    let mut set = Set::default();
    set.commit_attempt(1, b'a', 0..12);
    set.commit_attempt(2, b'a', 0..7);
    assert_eq!(set.resolve_counter(0..11), Ok(Some(1)));
}

#[test]
fn catch_up_marks_the_winner_and_not_its_readable_equal() {
    let mut set = Set::default();
    set.commit_attempt(1, b'a', 0..12);
    set.commit_attempt(2, b'b', 0..12);
    let winner = set.commit_attempt(3, b'a', 0..5);
    set.catch_up_member(5, 0..12);
    assert_eq!(set.0[5].markers, [winner]);
}

#[test]
fn failed_first_attempt_does_not_block_another_that_backfill_has_completed() {
    let mut set = Set::default();
    let acknowledged = set.commit_attempt(FIRST_COUNTER, b'a', 0..12);
    let version = PartVersion { attempt_id: 7, ..acknowledged.version };
    let failed = PartInfo { version, md5: [b'b'; 16], ..acknowledged.clone() };
    set.0[..3].iter_mut().for_each(|inventory| inventory.committed.push(failed.clone()));
    assert_eq!(resolve_versions(&set.list_inventories(0..10)).winners[&1].info, acknowledged);
    assert!(!may_commit(version, Some(acknowledged.version)));
}

#[test]
fn only_other_content_from_an_earlier_second_is_stale() {
    let mut set = Set::default();
    set.commit_replacement(0, b'a', 10, 0..12);
    assert!(set.is_stale(b'b', 9));
    assert!(!set.is_stale(b'b', 10) && !set.is_stale(b'a', 9));

    set.commit_replacement(1, b'a', 5, 0..12);
    assert!(set.is_stale(b'b', 9), "a delayed duplicate does not make the content older");
    set.commit_replacement(2, b'c', 3, 0..12);
    assert!(!set.is_stale(b'b', 9), "replaced content does not count");
    set.commit_replacement(3, b'd', 600, 0..12);
    assert!(!set.is_stale(b'b', 9), "a signing time in the future does not count");
}

#[test]
fn refusal_admits_only_its_own_later_retry_and_only_until_the_next_winner() {
    let mut set = Set::default();
    set.commit_replacement(0, b'a', 10, 0..12);
    set.0[0].refusals.push(create_replacement(1, b'b', 5));
    assert!(!set.is_stale(b'b', 6));
    assert!(set.is_stale(b'b', 5) && set.is_stale(b'c', 6));
    set.commit_replacement(2, b'd', 11, 0..12);
    assert!(set.is_stale(b'b', 6));
}

#[test]
fn replacement_is_immediate_only_if_its_signature_shows_that_it_was_not_delayed() {
    let mut set = Set::default();
    set.commit_replacement(0, b'a', 10, 0..12);
    let get_time = |second: u64| Timestamp(second * 1000);
    for (signing_time, arrival_second, expected) in [
        (SigningTime::Header(get_time(10)), 11, Precedence::Immediate),
        (SigningTime::Header(get_time(10)), 12, Precedence::Stale),
        (SigningTime::Header(get_time(11)), 13, Precedence::AfterDelay),
        (SigningTime::Header(get_time(14)), 13, Precedence::AfterDelay),
        (SigningTime::Url(get_time(9)), 11, Precedence::Stale),
        (SigningTime::Url(get_time(10)), 60, Precedence::AfterDelay),
        (SigningTime::Unknown, 11, Precedence::AfterDelay),
    ] {
        let timing = create_timing(signing_time, arrival_second, 0);
        assert_eq!(set.compare_with_predecessors(b'b', &timing), expected, "{signing_time:?}");
        assert_eq!(set.compare_with_predecessors(b'a', &timing), Precedence::Immediate);
    }
}

#[test]
fn transit_time_counts_toward_the_timeout_of_a_request() {
    let mut set = Set::default();
    set.commit_replacement(1, b'a', 10, 0..0);
    let part = create_replacement(0, b'b', 8);
    let mut timing = create_timing(SigningTime::Header(part.modified), 0, 0);
    (timing.arrival, timing.age) = (Timestamp(9_700), Duration::from_millis(850));
    let precedence = compare_with_overlaps(&part, &timing, None, &set.list_inventories(0..8));
    assert_eq!(precedence, Precedence::Stale);
}

#[test]
fn request_that_may_have_timed_out_is_stale_beside_a_later_signature() {
    let mut set = Set::default();
    set.commit_replacement(1, b'a', 10, 0..0);
    for (second, age_seconds, expected) in [
        (9, 0, Precedence::AfterDelay),
        (9, 1, Precedence::Stale),
        (10, 60, Precedence::AfterDelay),
        (11, 60, Precedence::Immediate),
    ] {
        let part = create_replacement(0, b'b', second);
        let timing = create_timing(SigningTime::Header(part.modified), second, age_seconds);
        let inventories = set.list_inventories(0..8);
        assert_eq!(compare_with_overlaps(&part, &timing, None, &inventories), expected);
    }
}

#[test]
fn acknowledged_attempt_never_loses_when_four_members_lose_it_and_four_are_silent() {
    for lost_count in 0..=4 {
        let mut set = Set::default();
        set.commit_attempt(1, b'a', 0..12);
        set.commit_attempt(2, b'b', 3 + lost_count..12);
        assert_eq!(set.resolve_counter(0..12), Ok(Some(2)));
        for respondent_count in 8..12 {
            assert!(matches!(set.resolve_counter(0..respondent_count), Ok(Some(2)) | Err(())));
        }
    }
}

#[test]
fn catch_up_does_not_multiply_a_single_commit() {
    let mut set = Set::default();
    set.commit_attempt(1, b'a', 0..12);
    set.commit_attempt(2, b'b', 0..1);
    assert_eq!(set.resolve_counter(0..8), Err(()));
    (0..8).for_each(|member| set.catch_up_member(member, 0..8));
    assert_eq!(set.resolve_counter(0..9), Ok(Some(1)));
}

#[test]
fn markers_keep_a_winner_while_members_roll_back_in_turn() {
    let mut set = Set::default();
    set.commit_attempt(1, b'a', 0..12);
    set.commit_attempt(2, b'b', 0..9);
    for member in 0..9 {
        set.0[member].committed.pop();
        set.catch_up_member(member, 0..12);
        assert_eq!(set.resolve_counter(0..12), Ok(Some(2)));
    }
    assert!(resolve_versions(&set.list_inventories(0..12)).winners[&1].holders.is_empty());
}

#[test]
fn unreadable_retry_yields_only_to_the_same_content() {
    for (content, expected) in [(b'a', 1), (b'b', 2)] {
        let mut set = Set::default();
        set.commit_attempt(1, b'a', 0..12);
        set.commit_attempt(2, content, 0..6);
        assert_eq!(set.resolve_counter(0..12), Ok(Some(expected)));
    }
}

#[test]
fn only_a_higher_version_with_other_content_overtakes() {
    let mut set = Set::default();
    set.commit_attempt(1, b'a', 0..1);
    let part = set.commit_attempt(2, b'b', 0..1);
    set.commit_attempt(3, b'b', 0..1);
    assert!(!is_overtaken(&set.0[0], &part));
    set.commit_attempt(4, b'c', 0..1);
    assert!(is_overtaken(&set.0[0], &part));
}

#[test]
fn open_sees_uncommitted_versions_of_other_attempts_only() {
    let version = |counter, attempt_id| PartVersion { counter, attempt_id };
    let in_progress = vec![(1, version(2, 7)), (1, version(3, 9)), (2, version(5, 8))];
    let inventory = Inventory { in_progress, ..Inventory::default() };
    assert_eq!(find_highest_other(&inventory, 1, version(4, 9)), Some(version(2, 7)));
}

#[test]
fn replacement_with_one_file_left_wins_only_if_its_members_lost_it_at_once() {
    for (has_caught_up, expected) in [(true, FIRST_COUNTER), (false, MIN_REPLACEMENT_COUNTER)] {
        let mut set = Set::default();
        set.commit_attempt(FIRST_COUNTER, b'a', 0..12);
        set.commit_replacement(0, b'b', 0, 0..1);
        for member in 1..12 {
            set.0[member].committed.pop();
            if has_caught_up {
                set.catch_up_member(member, 1..12);
            }
        }
        assert_eq!(set.resolve_counter(0..12), Ok(Some(expected)));
    }
}
