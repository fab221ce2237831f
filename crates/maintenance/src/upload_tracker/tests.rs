use std::time::Duration;

use barrow_protocol::messages::{ChangeCursor, ChangedUploads};
use barrow_protocol::reports::LATE_THRESHOLD;
use barrow_protocol::versions::ResolvedPart;
use barrow_types::{
    Incarnation, MemberIndex, MemberSet, ObjectKey, PartInfo, PartNumber, PartVersion, RegisterId,
    SET_SIZE, Timestamp, UploadId, UploadRef,
};
use tokio::time::{Instant, advance};

use super::{Examination, MARKER_RETRY_DELAY, Poll, Tracker};
use crate::suspects::Suspects;

const UPLOAD: UploadRef =
    UploadRef { register: RegisterId([0; 32]), id: UploadId { number: 1, nonce: 0 } };

const SECOND: Duration = Duration::from_secs(1);

fn poll_members(tracker: &mut Tracker, restarted: &[MemberIndex], changed: &[UploadRef]) {
    tracker.record_poll(create_poll(tracker, restarted, changed));
}

fn create_poll(tracker: &Tracker, restarted: &[MemberIndex], changed: &[UploadRef]) -> Poll {
    let cursors = tracker.get_cursors();
    let create_reply = |member: MemberIndex| {
        let is_continuous = cursors[member].is_some() && !restarted.contains(&member);
        let uploads = is_continuous.then(|| changed.iter().copied().collect());
        (
            member,
            ChangedUploads {
                uploads,
                cursor: ChangeCursor { start: (Incarnation(0), 0), offset: 0 },
            },
        )
    };
    Poll {
        started_at: Instant::now(),
        replies: (0..SET_SIZE).map(create_reply).collect(),
        healthy: MemberSet::ALL,
        write_delay: Duration::ZERO,
        is_index_current: true,
        open_uploads: Some(vec![UPLOAD]),
    }
}

/// Part `n` is on the first `holder_counts[n]` members, and `writers` are writing the others' shards.
fn finish_examination(
    tracker: &mut Tracker,
    examination: Examination,
    holder_counts: &[usize],
    writers: MemberSet,
) {
    record_examination(tracker, examination, holder_counts, writers, MemberSet::EMPTY);
}

/// Like [`finish_examination`], but no marker could be copied to the members in `unmarked`.
fn record_examination(
    tracker: &mut Tracker,
    examination: Examination,
    holder_counts: &[usize],
    writers: MemberSet,
    unmarked: MemberSet,
) {
    let (version, modified) = (PartVersion { counter: 1, attempt_id: 1 }, Timestamp(0));
    let create_part = |(number, &holder_count): (PartNumber, &usize)| ResolvedPart {
        info: PartInfo {
            number,
            version,
            size: 1,
            md5: [0; 16],
            checksum: None,
            modified,
            optional: Default::default(),
        },
        holders: (0..holder_count).collect(),
        pending: writers - (0..holder_count).collect(),
        corrupt: MemberSet::EMPTY,
        former: Default::default(),
    };
    let parts: Vec<_> = (1..).zip(holder_counts).map(create_part).collect();
    tracker.record_inventories(
        &examination,
        &ObjectKey::default(),
        MemberSet::ALL,
        &parts,
        &parts.iter().map(|part| (part.info.number, (part.info.clone(), unmarked))).collect(),
        Timestamp(600_000),
    );
    tracker.end_examination(examination);
}

fn examine_upload(tracker: &mut Tracker, holder_counts: &[usize]) {
    let examination = tracker.start_examination(UPLOAD);
    finish_examination(tracker, examination, holder_counts, MemberSet::EMPTY);
}

/// Returns a tracker that knows one part with 12 holders.
fn create_tracker() -> Tracker {
    let mut tracker = Tracker::default();
    poll_members(&mut tracker, &[], &[]);
    assert_eq!(get_counts(&tracker), (0, 12));
    examine_upload(&mut tracker, &[12]);
    assert_eq!(get_counts(&tracker), (12, 0));
    tracker
}

/// Returns the live holders and the unexamined members.
fn get_counts(tracker: &Tracker) -> (usize, usize) {
    get_counts_before(tracker, None)
}

fn get_counts_before(tracker: &Tracker, barrier: Option<Instant>) -> (usize, usize) {
    let upload = &tracker.list_redundancies(MemberSet::ALL, barrier, &Suspects::default())[0];
    (upload.live_holders, upload.unexamined_count)
}

#[tokio::test(start_paused = true)]
async fn idle_upload_is_examined_again_only_after_a_restart() {
    let mut tracker = create_tracker();
    advance(Duration::from_hours(1)).await;
    poll_members(&mut tracker, &[], &[]);
    assert_eq!(tracker.list_due_uploads(Instant::now()), []);
    assert_eq!(get_counts(&tracker), (12, 0));

    poll_members(&mut tracker, &[10, 11], &[]);
    assert_eq!(tracker.list_due_uploads(Instant::now()), [UPLOAD]);
    assert_eq!(get_counts(&tracker), (10, 2));
    examine_upload(&mut tracker, &[11]);
    assert_eq!(get_counts(&tracker), (11, 0));
    assert_eq!(tracker.list_rebuilds(MemberSet::ALL), [UPLOAD]);
}

#[tokio::test(start_paused = true)]
async fn failed_marker_copy_lowers_the_holder_count_and_is_retried() {
    let mut tracker = create_tracker();
    advance(LATE_THRESHOLD).await;
    for (unmarked_count, expected_count) in [(2, 10), (7, 9), (0, 12)] {
        let examination = tracker.start_examination(UPLOAD);
        let unmarked = (0..unmarked_count).collect();
        record_examination(&mut tracker, examination, &[12], MemberSet::EMPTY, unmarked);
        assert_eq!(get_counts(&tracker), (expected_count, 0));
        advance(MARKER_RETRY_DELAY).await;
        assert_eq!(tracker.list_due_uploads(Instant::now()).is_empty(), unmarked_count == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn stop_check_counts_no_shard_whose_marker_is_missing() {
    let mut tracker = create_tracker();
    advance(SECOND).await;
    let barrier = Instant::now();
    for unmarked in [(9..12).collect(), MemberSet::EMPTY] {
        let examination = tracker.start_examination(UPLOAD);
        record_examination(&mut tracker, examination, &[12], MemberSet::EMPTY, unmarked);
        let uploads = tracker.list_part_copies(MemberSet::ALL, barrier, &Suspects::default());
        let copies = uploads[0].1[0];
        assert_eq!((copies.durable, copies.expected), (!unmarked, !unmarked));
    }
}

#[tokio::test(start_paused = true)]
async fn missing_shard_of_a_new_part_counts_once_it_is_overdue() {
    let mut tracker = create_tracker();
    advance(5 * SECOND).await;
    poll_members(&mut tracker, &[], &[UPLOAD]);
    examine_upload(&mut tracker, &[12, 9]);
    assert_eq!(tracker.list_rebuilds(MemberSet::ALL), [UPLOAD]);
    advance(LATE_THRESHOLD - SECOND).await;
    assert_eq!(get_counts(&tracker), (12, 0));
    advance(SECOND).await;
    assert_eq!(get_counts(&tracker), (9, 0));
}

#[tokio::test(start_paused = true)]
async fn change_that_is_not_examined_in_time_makes_the_holders_unknown() {
    let mut tracker = create_tracker();
    poll_members(&mut tracker, &[], &[UPLOAD]);
    assert_eq!(get_counts(&tracker), (12, 0));
    advance(LATE_THRESHOLD + SECOND).await;
    assert_eq!(get_counts(&tracker), (0, 12));
}

#[tokio::test(start_paused = true)]
async fn restart_during_an_examination_voids_the_members_inventory() {
    let mut tracker = create_tracker();
    let examination = tracker.start_examination(UPLOAD);
    poll_members(&mut tracker, &[3], &[]);
    finish_examination(&mut tracker, examination, &[12], MemberSet::EMPTY);
    assert_eq!(get_counts(&tracker), (11, 1));
    assert_eq!(tracker.list_due_uploads(Instant::now()), [UPLOAD]);
}

#[tokio::test(start_paused = true)]
async fn age_of_a_part_depends_on_the_client_clock_only_if_its_arrival_was_not_observed() {
    // Every part is signed at time 0.
    let get_last_part_age = |tracker: &Tracker, now_seconds: u64| {
        let uploads = tracker.measure_uploads(MemberSet::ALL, Timestamp(now_seconds * 1000));
        uploads[0].1.last_part_age.unwrap().as_secs()
    };
    let mut tracker = create_tracker();
    assert_eq!(get_last_part_age(&tracker, 600), 600);

    advance(5 * SECOND).await;
    poll_members(&mut tracker, &[], &[UPLOAD]);
    examine_upload(&mut tracker, &[12, 12]);
    assert_eq!(get_last_part_age(&tracker, 605), 5, "the client's clock is behind");

    advance(90 * SECOND).await;
    examine_upload(&mut tracker, &[12, 12]);
    assert_eq!(get_last_part_age(&tracker, 0), 90, "the client's clock is ahead");
}

#[tokio::test(start_paused = true)]
async fn barrier_requires_the_durable_shards_of_earlier_parts_only() {
    let mut tracker = create_tracker();
    advance(SECOND).await;
    let barrier = Some(Instant::now());
    poll_members(&mut tracker, &[], &[UPLOAD]);
    assert_eq!(get_counts_before(&tracker, barrier), (0, 12));
    for (holder_counts, expected) in [(&[12, 9][..], 9), (&[12, 12, 9], 12)] {
        advance(SECOND).await;
        let examination = tracker.start_examination(UPLOAD);
        finish_examination(&mut tracker, examination, holder_counts, MemberSet::ALL);
        assert_eq!(get_counts_before(&tracker, barrier), (expected, 0));
        assert_eq!(get_counts(&tracker), (12, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn part_of_an_upload_that_was_created_during_a_partition_is_not_new() {
    let mut tracker = Tracker::default();
    for is_index_current in [true, false] {
        let poll = create_poll(&tracker, &[], &[]);
        tracker.record_poll(Poll { is_index_current, open_uploads: Some(Vec::new()), ..poll });
        advance(if is_index_current { 45 * SECOND } else { SECOND }).await;
    }
    poll_members(&mut tracker, &[], &[]);
    examine_upload(&mut tracker, &[11]);
    assert_eq!(get_counts(&tracker), (11, 0));
}

#[tokio::test(start_paused = true)]
async fn shard_that_a_new_part_loses_counts_at_once() {
    let mut tracker = create_tracker();
    poll_members(&mut tracker, &[], &[UPLOAD]);
    examine_upload(&mut tracker, &[11]);
    assert_eq!(get_counts(&tracker), (11, 0));
}

#[tokio::test(start_paused = true)]
async fn overlapping_examinations_of_a_committing_part_show_no_loss() {
    let mut tracker = create_tracker();
    poll_members(&mut tracker, &[], &[UPLOAD]);
    let examinations = [7, 6].map(|count| (tracker.start_examination(UPLOAD), count));
    advance(SECOND).await;
    for (examination, holder_count) in examinations {
        finish_examination(&mut tracker, examination, &[12, holder_count], MemberSet::EMPTY);
        assert_eq!(get_counts(&tracker), (12, 0));
    }
    advance(3 * SECOND).await;
    assert_eq!(tracker.list_due_uploads(Instant::now()), [UPLOAD]);
    examine_upload(&mut tracker, &[12, 7]);
    assert_eq!(get_counts(&tracker), (7, 0));
}

#[tokio::test(start_paused = true)]
async fn upload_that_ends_before_its_first_examination_counts_only_for_a_barrier() {
    let mut tracker = Tracker::default();
    poll_members(&mut tracker, &[], &[]);
    tracker.record_end(UPLOAD);
    assert!(tracker.list_redundancies(MemberSet::ALL, None, &Suspects::default()).is_empty());
    assert_eq!(get_counts_before(&tracker, Some(Instant::now())), (0, 12));
}

#[tokio::test(start_paused = true)]
async fn report_waits_for_the_examination_that_an_overlapping_first_poll_requires() {
    let (mut tracker, started_at) = (Tracker::default(), Instant::now());
    let polls = [(); 2].map(|()| create_poll(&tracker, &[], &[]));
    for poll in polls {
        tracker.record_poll(poll);
        assert!(tracker.is_examining(started_at));
        examine_upload(&mut tracker, &[12]);
    }
    assert!(!tracker.is_examining(started_at));
    assert_eq!(get_counts(&tracker), (12, 0));
}

#[tokio::test(start_paused = true)]
async fn upload_whose_end_has_disappeared_counts_again() {
    let mut tracker = create_tracker();
    tracker.record_end(UPLOAD);
    examine_upload(&mut tracker, &[8]);
    assert_eq!(get_counts(&tracker), (8, 0));
}
