//! P8 under seeded random traffic: bodies in flight never exceed the permit count, the queue never
//! exceeds its limit, and no request waits past its timeout.

use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{Admission, Limits, Pool, Refusal, Request, Requester, SetGate, SetGrant};
use barrow_types::{SetId, UploadId};
use fastrand::Rng;
use futures::FutureExt;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

fn generate_duration(rng: &mut Rng, maximum_ms: u64) -> Duration {
    Duration::from_millis(rng.u64(..=maximum_ms))
}

/// Returns `None` if the client disconnected while it waited.
async fn run_request(
    admission: Admission,
    limits: Limits,
    bodies: Arc<Semaphore>,
    mut rng: Rng,
) -> Option<Result<(), Refusal>> {
    sleep(generate_duration(&mut rng, 3000)).await;
    let upload = UploadId { number: 1, nonce: rng.u64(..6) };
    let grant_time = Instant::now() + generate_duration(&mut rng, 300);
    let wait_for_set: SetGate = Arc::new(move |_| {
        let grant = SetGrant { delay_limit: Duration::MAX, guard: Box::new(()) };
        sleep_until(grant_time).map(|()| grant).boxed()
    });
    let request = Request {
        size: rng.u64(..1 << 20),
        origin: Default::default(),
        set: SetId(upload.nonce as u32 % 3),
        part: (rng.u8(..8) > 0).then(|| (upload, rng.u16(1..8))),
        attempt: if rng.bool() { 1 } else { rng.u32(..4) },
        timeout: rng.bool().then(|| generate_duration(&mut rng, 1000)),
        has_waited: upload.nonce.is_multiple_of(2),
    };
    let wait_limit = limits.queue_timeout.min(request.timeout.unwrap_or(Duration::MAX));
    let arrival = Instant::now();
    let returns_to_queue = rng.bool();
    let acquire_permit = async {
        let set = request.set;
        let permit = admission.acquire_permit(request, wait_for_set.clone()).await?;
        if returns_to_queue { permit.return_to_queue(set, wait_for_set).await } else { Ok(permit) }
    };
    let result = timeout(generate_duration(&mut rng, 2000), acquire_permit).await;
    assert!(arrival.elapsed() <= wait_limit);
    assert!(admission.get_status().queue_depth <= limits.queue_limit);
    let result = result.ok()?;
    if result.is_ok() {
        let _body = bodies.try_acquire().expect("more bodies in flight than permits");
        sleep(generate_duration(&mut rng, 300)).await;
    }
    Some(result.map(drop))
}

#[tokio::test(start_paused = true)]
async fn random_traffic_stays_within_every_bound() {
    let mut outcomes = Vec::new();
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let limits = Limits {
            permits: rng.usize(1..10),
            queue_limit: rng.usize(..30),
            queue_timeout: generate_duration(&mut rng, 1000),
        };
        let admission = Admission::new(limits);
        let bodies = Arc::new(Semaphore::new(limits.permits));
        let requests: JoinSet<_> = (0..200)
            .map(|_| run_request(admission.clone(), limits, bodies.clone(), rng.fork()))
            .collect();
        outcomes.extend(requests.join_all().await);
        let status = admission.get_status();
        assert_eq!((status.permits_in_use, status.queue_depth), (0, 0), "seed {seed}");
        assert!(status.permits_in_use_peak <= limits.permits, "seed {seed}");
        assert!(status.queue_depth_peak <= limits.queue_limit, "seed {seed}");
    }
    for expected in [None, Some(Ok(())), Some(Err(Refusal::QueueFull)), Some(Err(Refusal::Timeout))]
    {
        assert!(outcomes.contains(&expected), "no request ended with {expected:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn pool_bounds_its_queue_and_its_wait() {
    let queue_timeout = Duration::from_secs(5);
    let pool = Pool::new("test", Limits { permits: 1, queue_limit: 1, queue_timeout });
    let requester = Requester { set: None, client: [127, 0, 0, 1].into() };
    let acquire_permit = || pool.acquire_permit(requester, Instant::now());
    let permit = acquire_permit().await.unwrap();
    let start = Instant::now();
    let (first, second) = tokio::join!(biased; acquire_permit(), acquire_permit());
    assert_eq!((first.err(), second.err()), (Some(Refusal::Timeout), Some(Refusal::QueueFull)));
    assert_eq!(start.elapsed(), queue_timeout);
    drop(permit);
    assert!(acquire_permit().await.is_ok());
}
