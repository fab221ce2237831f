use barrow_types::UploadId;
use tokio::time::advance;

use super::omissions::MAX_ENTRIES_PER_MEMBER;
use super::*;

const REGISTER: RegisterId = RegisterId([1; 32]);

/// Returns the queue of a disk that has just caught up, and the number of its first pass.
fn start_first_pass() -> (RepairQueue, u64) {
    let queue = RepairQueue::default();
    queue.request_inventory();
    let pass = queue.start_pass();
    (queue, pass)
}

async fn miss_notification(queue: &RepairQueue) {
    let (sender, mut changes) = broadcast::channel(1);
    sender.send(vec![RegisterId([0; 32])]).unwrap();
    sender.send(vec![REGISTER]).unwrap();
    assert_eq!(queue.receive_changes(&mut changes).await, Some(vec![REGISTER]));
}

/// Records that member 11 lacks the object of upload `number`, and returns whether that is overdue.
fn record_missing_holder(queue: &RepairQueue, number: u64, is_damaged: bool) -> bool {
    let result = CheckResult {
        upload: UploadRef { register: REGISTER, id: UploadId { number, nonce: 0 } },
        other_uploads: Vec::new(),
        pending_bytes: 100,
        lacking: MemberSet::from_iter([11]),
        needs_repair: true,
        is_damaged,
    };
    queue.record_check_result(REGISTER, Check::Record, Some(result));
    queue.list_missing_holders(None, 1)[0].1.is_overdue
}

#[tokio::test]
async fn notification_that_is_missed_during_the_first_checks_requires_another_whole_pass() {
    let (queue, first_pass) = start_first_pass();
    miss_notification(&queue).await;
    queue.finish_pass(first_pass);
    assert!(!queue.has_finished_pass() && queue.get_status(0).is_auditing);
    queue.finish_pass(queue.get_next_pass());
    assert!(queue.has_finished_pass());
    miss_notification(&queue).await;
    assert!(!queue.has_finished_pass());
}

#[tokio::test(start_paused = true)]
async fn only_a_new_and_undamaged_object_is_work_in_progress() {
    let (queue, first_pass) = start_first_pass();
    assert!(record_missing_holder(&queue, 1, false), "the age of the object is unknown");
    queue.finish_pass(first_pass);
    assert!(record_missing_holder(&queue, 1, false));
    for expected in [false, false, true] {
        assert_eq!(record_missing_holder(&queue, 2, false), expected);
        advance(LATE_THRESHOLD / 2).await;
    }
    assert!(!record_missing_holder(&queue, 3, false));
    assert!(record_missing_holder(&queue, 3, true));
}

#[tokio::test(start_paused = true)]
async fn repair_that_does_not_fit_has_no_remaining_time() {
    let (queue, _) = start_first_pass();
    record_missing_holder(&queue, 1, false);
    let id = UploadId { number: 1, nonce: 0 };
    queue.record_rebuilt_shard(UploadRef { register: REGISTER, id }, 10);
    let get_status = |capacity_bytes| {
        RepairStatus { rebuild_bytes_per_second: 10, ..queue.get_status(capacity_bytes) }
            .with_estimate()
    };
    assert_eq!(get_status(90).remaining_seconds, Some(9));
    let status = get_status(89);
    assert_eq!((status.is_blocked, status.remaining_seconds), (true, None));
}

fn create_register(index: usize) -> RegisterId {
    let mut register = REGISTER;
    register.0[1..9].copy_from_slice(&(index as u64).to_be_bytes());
    register
}

/// Records that the members `lacking` lack object `index`. The queue is that of member 0.
fn record_object(queue: &RepairQueue, index: usize, lacking: &[usize]) {
    let register = create_register(index);
    let result = (!lacking.is_empty()).then(|| CheckResult {
        upload: UploadRef { register, id: UploadId { number: 1, nonce: 0 } },
        other_uploads: Vec::new(),
        pending_bytes: 100,
        lacking: lacking.iter().copied().collect(),
        needs_repair: lacking.contains(&0),
        is_damaged: false,
    });
    queue.record_check_result(register, Check::Record, result);
}

fn find_omitted_members(queue: &RepairQueue) -> Option<MemberSet> {
    let first = queue.list_missing_holders(None, 1).pop();
    first.filter(|(id, _)| *id == OMITTED_OBJECTS_ID).map(|(_, missing)| missing.lacking)
}

#[tokio::test]
async fn objects_that_one_peer_lacks_take_a_bounded_number_of_entries() {
    let (queue, limit) = (RepairQueue::default(), MAX_ENTRIES_PER_MEMBER.get());
    (0..limit).for_each(|index| record_object(&queue, index, &[7]));
    assert_eq!(find_omitted_members(&queue), None);
    (limit..3 * limit).for_each(|index| record_object(&queue, index, &[7]));
    assert_eq!(queue.list_registers().len(), limit);
    assert_eq!(find_omitted_members(&queue), Some(MemberSet::from_iter([7])));

    record_object(&queue, 3 * limit, &[7, 8]);
    record_object(&queue, 3 * limit + 1, &[0, 7]);
    assert_eq!(queue.list_registers().len(), limit + 2, "an object that lacks more is listed");
}

#[tokio::test]
async fn member_stays_omitted_until_a_whole_pass_has_omitted_nothing() {
    let ((queue, first_pass), limit) = (start_first_pass(), MAX_ENTRIES_PER_MEMBER.get());
    (0..=limit).for_each(|index| record_object(&queue, index, &[7]));
    (0..limit).for_each(|index| record_object(&queue, index, &[]));
    queue.finish_pass(first_pass);
    let second_pass = queue.start_pass();
    assert_eq!(find_omitted_members(&queue), Some(MemberSet::from_iter([7])));
    queue.finish_pass(second_pass);
    assert_eq!(find_omitted_members(&queue), None);
}

#[tokio::test]
async fn disk_that_has_missed_too_many_objects_needs_another_pass() {
    let ((queue, first_pass), limit) = (start_first_pass(), TASK_SOURCE_COUNT * MAX_BACKLOG.get());
    queue.finish_pass(first_pass);
    (0..limit).for_each(|index| record_object(&queue, index, &[0]));
    assert!(queue.has_finished_pass());
    record_object(&queue, limit, &[0]);
    assert!(!queue.has_finished_pass() && queue.get_status(0).is_auditing);
    assert_eq!(queue.count_tasks(Lane::Regular), limit);
}

#[tokio::test]
async fn task_does_not_start_again_before_its_check() {
    let queue = RepairQueue::default();
    record_object(&queue, 0, &[0]);
    queue.record_attempt(create_register(0), None);
    assert!(queue.list_startable_tasks(Lane::Regular).is_empty());
    record_object(&queue, 0, &[0]);
    assert_eq!(queue.list_startable_tasks(Lane::Regular).len(), 1);
}
