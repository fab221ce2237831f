//! When the queue of a set grants a body.

use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{DelayPredictor, SetQueue, TARGET_DELAY, Waiter};
use barrow_types::UploadId;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

const TIMEOUT: Duration = Duration::from_secs(50);
const BODY_SIZE: u64 = 1 << 30;

/// Returns a report in which each body takes 1 s. `get_seconds` maps an upload's nonce to its delay.
fn create_report(get_seconds: fn(u64) -> u64) -> DelayPredictor {
    Arc::new(move |upload, bytes| {
        Duration::from_secs(get_seconds(upload.map_or(0, |id| id.nonce)) + bytes / BODY_SIZE)
    })
}

fn create_waiter(nonce: u64, timeout: Duration) -> Waiter {
    let (upload, deadline) = (Some(UploadId { number: 1, nonce }), Instant::now() + timeout);
    Waiter { upload, size: BODY_SIZE, retry_count: 0, can_be_resent: true, deadline, timeout }
}

/// Returns after how many tenths of a second each of `waiters` is granted. Its ticket is its index.
async fn measure_waits(queue: &SetQueue, waiters: &[Waiter], report: DelayPredictor) -> Vec<u128> {
    let (start, report) = (Instant::now(), &report);
    let wait_for_grant = async |(&waiter, ticket)| {
        queue.wait_for_grant(ticket, waiter, report.clone()).await.unwrap();
        start.elapsed().as_millis() / 100
    };
    join_all(waiters.iter().zip(0..).map(wait_for_grant)).await
}

#[tokio::test(start_paused = true)]
async fn unused_grants_count_in_the_delay_until_they_expire() {
    let waiters = [create_waiter(1, TIMEOUT); 8];
    let waits = measure_waits(&SetQueue::default(), &waiters, create_report(|_| 0)).await;
    // Two bodies go earlier as probes.
    assert_eq!(waits, [0, 0, 0, 0, 0, 20, 40, 45]);
}

#[tokio::test(start_paused = true)]
async fn report_replaces_the_grant_of_its_body() {
    let (queue, waiters) = (SetQueue::default(), [create_waiter(1, TIMEOUT); 2]);
    let report_delay = async {
        sleep(Duration::from_millis(250)).await;
        queue.finish_ticket(0, Some(create_report(|_| 5)));
    };
    let (waits, ()) =
        tokio::join!(measure_waits(&queue, &waiters, create_report(|_| 4)), report_delay);
    assert_eq!(waits, [0, 8]);
}

#[tokio::test(start_paused = true)]
async fn long_delay_is_measured_again_by_one_body_that_the_disks_may_refuse() {
    let (queue, start) = (SetQueue::default(), Instant::now());
    let grant = queue.wait_for_grant(0, create_waiter(1, TIMEOUT), create_report(|_| 600)).await;
    assert_eq!((grant, start.elapsed().as_secs()), (Some(TARGET_DELAY), 2));
}

#[tokio::test(start_paused = true)]
async fn upload_that_waits_for_a_slow_disk_does_not_block_others() {
    let waiters = [1, 2].map(|nonce| create_waiter(nonce, TIMEOUT));
    let report = create_report(|nonce| if nonce == 1 { 600 } else { 0 });
    assert_eq!(measure_waits(&SetQueue::default(), &waiters, report).await, [20, 0]);
}

#[tokio::test(start_paused = true)]
async fn body_with_a_near_deadline_starts_at_a_longer_delay() {
    let waiters = [TIMEOUT, Duration::from_secs(1)].map(|timeout| create_waiter(1, timeout));
    assert_eq!(measure_waits(&SetQueue::default(), &waiters, create_report(|_| 7)).await, [21, 1]);
}
