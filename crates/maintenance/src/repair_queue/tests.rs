use barrow_types::UploadId;
use tokio::time::advance;

use super::*;

const REGISTER: RegisterId = RegisterId([1; 32]);

/// Returns the queue of a disk that has just caught up, and the number of its first pass.
fn start_first_pass() -> (RepairQueue, u64) {
    let queue = RepairQueue::default();
    queue.request_inventory();
    let pass = queue.get_next_pass();
    (queue, pass)
}

async fn miss_notification(queue: &RepairQueue) {
    let (sender, mut changes) = broadcast::channel(1);
    sender.send(RegisterId([0; 32])).unwrap();
    sender.send(REGISTER).unwrap();
    assert_eq!(queue.receive_change(&mut changes).await, Some(REGISTER));
}

/// Records that member 11 lacks the object of upload `number`, and returns whether that is overdue.
fn record_missing_holder(queue: &RepairQueue, number: u64, is_damaged: bool) -> bool {
    let result = CheckResult {
        upload: UploadRef { register: REGISTER, id: UploadId { number, nonce: 0 } },
        other_uploads: Vec::new(),
        object_size: 800,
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
    assert_eq!(queue.get_status(90).remaining_seconds, Some(9));
    let status = queue.get_status(89);
    assert_eq!((status.is_blocked, status.remaining_seconds), (true, None));
}
