//! When the queue of a set grants a body.

use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{
    Admission, BodyOrigin, BodySpeed, DelayPredictor, Limits, Request, SetGate, SetGrant, SetQueue,
    TARGET_DELAY, Waiter,
};
use barrow_types::{SetId, UploadId};
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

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
    Waiter {
        upload,
        size: BODY_SIZE,
        retry_count: 0,
        can_be_resent: true,
        is_placeholder: false,
        deadline,
        timeout,
    }
}

fn create_request(origin: BodyOrigin) -> Request {
    Request {
        set: SetId(0),
        part: None,
        attempt: 1,
        timeout: None,
        has_waited: false,
        size: BODY_SIZE,
        origin,
    }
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
        sleep(Duration::from_millis(150)).await;
        queue.finish_ticket(0, Some(create_report(|_| 4)));
    };
    let (waits, ()) =
        tokio::join!(measure_waits(&queue, &waiters, create_report(|_| 4)), report_delay);
    assert_eq!(waits, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn earlier_report_that_arrives_last_starts_no_further_body() {
    let (queue, waiters) = (SetQueue::default(), [create_waiter(1, TIMEOUT); 6]);
    let report_delays = async {
        sleep(Duration::from_millis(10)).await;
        (1..5).for_each(|ticket| queue.finish_ticket(ticket, Some(create_report(|_| 5))));
        queue.finish_ticket(0, Some(create_report(|_| 1)));
    };
    let (waits, ()) =
        tokio::join!(measure_waits(&queue, &waiters, create_report(|_| 0)), report_delays);
    assert_eq!(waits, [0, 0, 0, 0, 0, 6]);
}

#[tokio::test(start_paused = true)]
async fn long_delay_is_measured_again_by_one_body_that_the_disks_may_refuse() {
    let (queue, start) = (SetQueue::default(), Instant::now());
    let grant = queue.wait_for_grant(0, create_waiter(1, TIMEOUT), create_report(|_| 600)).await;
    assert_eq!((grant, start.elapsed().as_millis()), (Some(TARGET_DELAY), 0));
    queue.wait_for_grant(1, create_waiter(1, TIMEOUT), create_report(|_| 600)).await;
    assert_eq!(start.elapsed().as_millis(), 2000);
}

#[tokio::test(start_paused = true)]
async fn upload_that_waits_for_a_slow_disk_does_not_block_others() {
    let waiters = [1, 1, 2].map(|nonce| create_waiter(nonce, TIMEOUT));
    let report = create_report(|nonce| if nonce == 1 { 600 } else { 0 });
    assert_eq!(measure_waits(&SetQueue::default(), &waiters, report).await, [0, 20, 0]);
}

#[tokio::test(start_paused = true)]
async fn body_with_a_near_deadline_starts_at_a_longer_delay() {
    let waiters = [TIMEOUT, TIMEOUT, Duration::from_secs(1)].map(|it| create_waiter(1, it));
    let waits = measure_waits(&SetQueue::default(), &waiters, create_report(|_| 6)).await;
    // The first two go as probes.
    assert_eq!(waits, [0, 21, 1]);
}

#[tokio::test(start_paused = true)]
async fn large_bodies_with_near_deadlines_do_not_hide_a_smaller_one_behind_them() {
    let large = Waiter { size: 2 * BODY_SIZE, ..create_waiter(1, Duration::from_millis(900)) };
    let mut waiters = vec![large; 40];
    waiters.push(create_waiter(2, Duration::from_secs(1)));
    let report: DelayPredictor = Arc::new(|_, _| Duration::from_secs(7));
    let waits = measure_waits(&SetQueue::default(), &waiters, report).await;
    assert_eq!(waits[40], 1);
}

#[tokio::test(start_paused = true)]
async fn retry_and_put_object_keep_their_turn_among_the_oldest_uploads() {
    let small = |nonce| Waiter { size: BODY_SIZE / 16, ..create_waiter(nonce, TIMEOUT * 100) };
    let mut waiters = Vec::from_iter((0..400).map(small));
    let deadline = waiters[0].deadline - Duration::from_secs(1);
    waiters.extend([
        Waiter { upload: None, deadline, ..small(0) },
        Waiter { retry_count: 1, ..small(0) },
    ]);
    let waits = measure_waits(&SetQueue::default(), &waiters, create_report(|_| 600)).await;
    // Only probes start, and the first before the others have arrived.
    assert_eq!([waits[401], waits[400], waits[1]], [20, 40, 60]);
}

#[tokio::test(start_paused = true)]
async fn rare_grants_give_up_no_upload_that_the_rate_of_the_disks_can_sustain() {
    let small = |nonce| Waiter { size: BODY_SIZE / 16, ..create_waiter(nonce, TIMEOUT) };
    let mut waiters = Vec::from_iter((0..400).map(small));
    waiters[399].deadline = Instant::now() + Duration::from_secs(15);
    // One body starts at once, and the others only as probes.
    let report = create_report(|nonce| if nonce == 2 { 0 } else { 600 });
    let waits = measure_waits(&SetQueue::default(), &waiters, report).await;
    assert!(waits[399] < 150, "the newest upload waited for {} ms", waits[399] * 100);
}

#[tokio::test(start_paused = true)]
async fn fast_disks_get_a_second_of_work_however_many_bodies_that_is() {
    let report: DelayPredictor = Arc::new(|_, bytes| Duration::from_millis(bytes / BODY_SIZE));
    let waits =
        measure_waits(&SetQueue::default(), &[create_waiter(1, TIMEOUT); 500], report).await;
    assert_eq!(waits, [0; 500]);
}

#[tokio::test(start_paused = true)]
async fn idle_queue_starts_from_the_delay_that_its_next_body_knows() {
    let (queue, waiters) = (SetQueue::default(), [create_waiter(1, TIMEOUT); 2]);
    measure_waits(&queue, &waiters, create_report(|_| 600)).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(measure_waits(&queue, &waiters, create_report(|_| 0)).await, [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn only_a_body_that_returns_its_permit_again_waits_before_it_asks_its_set() {
    let admission = Admission::new(Limits { permits: 1, queue_limit: 8, queue_timeout: TIMEOUT });
    let gate: SetGate = Arc::new(|_| {
        std::future::ready(SetGrant { delay_limit: TARGET_DELAY, guard: Box::new(()) }).boxed()
    });
    let (request, start) = (create_request(BodyOrigin::default()), Instant::now());
    let mut permit = admission.acquire_permit(request, gate.clone()).await.unwrap();
    for expected_milliseconds in [0, 500] {
        permit = permit.return_to_queue(SetId(0), gate.clone()).await.unwrap();
        assert_eq!(start.elapsed().as_millis(), expected_milliseconds);
    }
}

#[tokio::test(start_paused = true)]
async fn capacity_is_noticed_while_bodies_time_out_in_quick_succession() {
    let (queue, ready_at) =
        (&SetQueue::default(), Instant::now() + TIMEOUT + Duration::from_millis(500));
    let report: &DelayPredictor =
        &(Arc::new(move |_, _| Duration::from_hours((Instant::now() < ready_at).into()))
            as DelayPredictor);
    let starts = join_all((0..100).map(|index| async move {
        sleep(Duration::from_millis(50) * index).await;
        let waiter = create_waiter(index.into(), TIMEOUT);
        // The disks refuse each probe, whose body then waits again.
        let wait_for_start = async {
            while Instant::now() < ready_at {
                queue.wait_for_grant(index.into(), waiter, report.clone()).await;
            }
        };
        timeout_at(waiter.deadline, wait_for_start).await.is_ok()
    }))
    .await;
    // The deadline of body 10 is `ready_at`, and the next plan is due 100 ms later at most.
    assert_eq!((&starts[..10], &starts[13..]), (&[false; 10][..], &[true; 87][..]));
}

#[tokio::test(start_paused = true)]
async fn body_without_a_permit_keeps_its_grant_only_if_its_sender_is_not_slow() {
    for (speed, expected_count) in [(BodySpeed::Fast, 1), (BodySpeed::Slow, 0)] {
        let admission =
            Admission::new(Limits { permits: 1, queue_limit: 8, queue_timeout: TIMEOUT });
        let grant_token = Arc::new(());
        let weak_token = Arc::downgrade(&grant_token);
        let gate: SetGate = Arc::new(move |_| {
            let guard = Box::new(weak_token.upgrade());
            std::future::ready(SetGrant { delay_limit: TARGET_DELAY, guard }).boxed()
        });
        let origin = BodyOrigin::default();
        origin.progress.set_speed(speed);
        let request = create_request(origin);
        let permit = admission.acquire_permit(request.clone(), gate.clone()).await.unwrap();
        permit.record_announcement();
        // The scheduler then notes the speed of the running body.
        sleep(Duration::from_secs(1)).await;
        let mut waiting = Box::pin(admission.acquire_permit(request, gate));
        assert!(futures::poll!(&mut waiting).is_pending());
        assert_eq!(Arc::strong_count(&grant_token) - 1, expected_count, "{speed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn large_bodies_leave_the_longer_delay_to_the_deadlines_of_smaller_ones() {
    let small = create_waiter(1, Duration::from_secs(1));
    let large = Waiter { size: BODY_SIZE + 1, ..small };
    let waiters = [create_waiter(1, TIMEOUT), large, small];
    let report: DelayPredictor = Arc::new(|_, bytes| Duration::from_millis(6000 + (bytes >> 20)));
    // The first two go as probes.
    assert_eq!(measure_waits(&SetQueue::default(), &waiters, report).await, [0, 21, 1]);
}

#[tokio::test(start_paused = true)]
async fn reservation_for_a_retry_holds_the_grant_of_the_set_but_no_permit() {
    let admission = Admission::new(Limits { permits: 1, queue_limit: 8, queue_timeout: TIMEOUT });
    let grant_token = Arc::new(());
    let weak_token = Arc::downgrade(&grant_token);
    let gate: SetGate = Arc::new(move |_| {
        let guard = Box::new(weak_token.upgrade());
        std::future::ready(SetGrant { delay_limit: TARGET_DELAY, guard }).boxed()
    });
    let request = create_request(BodyOrigin::default());
    let reservation = admission.reserve_retry(request, gate, Instant::now() + TIMEOUT).await;
    assert_eq!((Arc::strong_count(&grant_token), admission.get_status().permits_in_use), (2, 0));
    reservation.await;
    assert_eq!(Arc::strong_count(&grant_token), 1);
}
