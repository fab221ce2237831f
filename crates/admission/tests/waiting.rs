//! Which waiting request gets a permit, and when.

use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{Admission, Limits, Refusal, Request};
use barrow_types::{SetId, UploadId};
use futures::FutureExt;
use futures::future::{join_all, select_all};
use tokio::time::{Instant, sleep};

const TIMEOUT: Duration = Duration::from_secs(50);

fn create_admission() -> Admission {
    Admission::new(Limits { permits: 1, queue_limit: 128, queue_timeout: TIMEOUT })
}

/// Returns a first attempt for a set that has room from `room_from`. A lower `nonce` is older.
fn create_request(nonce: u64, room_from: Instant) -> Request {
    Request {
        set: SetId(0),
        part: Some((UploadId { number: 1, nonce }, 1)),
        attempt: 1,
        timeout: None,
        size: 1,
        node_count: 1,
        origin: Default::default(),
        predict_delay: Arc::new(move |_| {
            if Instant::now() < room_from { Duration::MAX } else { Duration::ZERO }
        }),
    }
}

#[tokio::test(start_paused = true)]
async fn room_is_noticed_while_requests_time_out_in_quick_succession() {
    let admission = &create_admission();
    let room_from = Instant::now() + TIMEOUT + Duration::from_millis(500);
    let results = join_all((0..100).map(|index| async move {
        sleep(Duration::from_millis(50) * index).await;
        admission.acquire_permit(create_request(index.into(), room_from)).await.map(drop)
    }))
    .await;
    // The deadline of request 10 is `room_from`, and the next poll is due 100 ms later at most.
    assert_eq!(results[..10], [Err(Refusal::Timeout); 10]);
    assert_eq!(results[13..], [Ok(()); 87]);
}

#[tokio::test(start_paused = true)]
async fn oldest_upload_goes_first_only_if_most_requests_will_time_out() {
    for (node_count, expected_index) in [(10, 0), (20, 100)] {
        let (admission, now) = (create_admission(), Instant::now());
        let acquire_permit = |nonce| {
            let predict_delay = Arc::new(|body_count| Duration::from_millis(100 * body_count));
            let request = Request { node_count, predict_delay, ..create_request(nonce, now) };
            admission.acquire_permit(request).boxed()
        };
        let holder = acquire_permit(5).await.unwrap();
        let waiters = select_all([9; 100].into_iter().chain([1]).map(acquire_permit));
        let release_permit = async {
            sleep(Duration::from_secs(1)).await;
            drop(holder);
        };
        let ((result, index, _), ()) = tokio::join!(waiters, release_permit);
        assert_eq!((result.map(drop), index), (Ok(()), expected_index));
    }
}
