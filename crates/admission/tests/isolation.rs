//! One set or one client cannot keep the others from pool permits or from read credit.

use std::iter::from_fn;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{
    Limits, Pool, PoolPermit, ReadCredits, Refusal, Requester, TransferablePermit,
};
use barrow_types::SetId;
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

const TIMEOUT: Duration = Duration::from_secs(25);
const RANGE_SIZE: u64 = 8 << 20;

fn build_address(client: u8) -> IpAddr {
    [192, 0, 2, client].into()
}

fn build_requester(set: u32, client: u8) -> Requester {
    Requester { set: Some(SetId(set)), client: build_address(client) }
}

fn create_pool(permits: usize, queue_limit: usize) -> Pool {
    Pool::new("test", Limits { permits, queue_limit, queue_timeout: TIMEOUT })
}

fn try_acquire_permit(pool: &Pool, set: u32, client: u8) -> Option<PoolPermit> {
    pool.acquire_permit(build_requester(set, client), Instant::now()).now_or_never()?.ok()
}

#[tokio::test]
async fn a_set_with_many_clients_leaves_a_quarter_of_the_permits() {
    let pool = create_pool(64, 8);
    let permits: Vec<_> =
        (0..64).filter_map(|client| try_acquire_permit(&pool, 0, client)).collect();
    assert_eq!(permits.len(), 48);
    assert!(try_acquire_permit(&pool, 1, 0).is_some());
}

#[tokio::test]
async fn a_client_of_several_sets_leaves_an_eighth_and_can_reach_another_set() {
    let pool = create_pool(64, 8);
    let permits: Vec<_> = (0..64).filter_map(|set| try_acquire_permit(&pool, set % 4, 0)).collect();
    assert_eq!(permits.len(), 56);
    assert!(try_acquire_permit(&pool, 0, 1).is_some());
    assert!(try_acquire_permit(&pool, 4, 0).is_some());
}

#[tokio::test(start_paused = true)]
async fn another_client_displaces_a_flood_from_the_queue_and_is_served_first() {
    let pool = create_pool(4, 2);
    let mut permits: Vec<_> = from_fn(|| try_acquire_permit(&pool, 0, 0)).collect();
    let requests =
        [0, 0, 1].map(|client| pool.acquire_permit(build_requester(0, client), Instant::now()));
    let (results, _) = tokio::join!(biased; join_all(requests), async { drop(permits.pop()) });
    let refusals: Vec<_> = results.into_iter().map(Result::err).collect();
    assert_eq!(refusals, [Some(Refusal::Timeout), Some(Refusal::QueueFull), None]);
    drop(permits);
    assert_eq!(from_fn(|| try_acquire_permit(&pool, 0, 0)).collect::<Vec<_>>().len(), 3);
}

/// Starts one download of set 0 per entry of `clients`, all at once. The set serves one at a time,
/// in `service_time`. Returns how long each waited for the set once it had started.
async fn run_downloads(clients: Vec<u8>, service_time: Duration) -> Vec<Result<Duration, Refusal>> {
    let (credits, disks) =
        (Arc::new(ReadCredits::default()), Arc::new(tokio::sync::Mutex::new(())));
    let run_download = |client| {
        let (credits, disks, deadline) = (credits.clone(), disks.clone(), Instant::now() + TIMEOUT);
        tokio::spawn(async move {
            let mut download = credits
                .start_download(SetId(0), build_address(client), RANGE_SIZE, deadline)
                .await?;
            let start = Instant::now();
            let _busy = disks.lock().await;
            sleep(service_time).await;
            download.record_delivery(RANGE_SIZE);
            Ok(start.elapsed())
        })
    };
    join_all(clients.into_iter().map(run_download)).await.into_iter().map(Result::unwrap).collect()
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_set_serves_started_downloads_promptly_and_stays_busy() {
    let mut clients = vec![0; 400];
    clients.push(1);
    let results = run_downloads(clients, Duration::from_millis(500)).await;
    let delays: Vec<_> = results.iter().flatten().collect();
    assert!(delays.len() >= 50, "only {} downloads started", delays.len());
    assert!(delays.iter().all(|delay| delay.as_secs() < 10), "{delays:?}");
    assert_eq!(results[399], Err(Refusal::Timeout));
    assert!(results[400].is_ok(), "the second client had no turn");
}

#[tokio::test(start_paused = true)]
async fn a_fast_set_refuses_no_download() {
    let results = run_downloads(vec![0; 400], Duration::from_millis(10)).await;
    assert!(results.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn secondary_pool_frees_primary_permits_and_bounds_the_memory_of_its_queue() {
    let pool = create_pool(4, 8);
    let permits = [(); 6].map(|()| std::cell::OnceCell::new());
    let transfers = permits.iter().map(async |cell| {
        let permit = try_acquire_permit(&pool, 0, 0).unwrap();
        let permit = cell.get_or_init(|| TransferablePermit::new(permit, Instant::now()));
        permit.transfer_to_secondary_pool(100 << 20).await.err()
    });
    let [timeout, queue_full] = [Refusal::Timeout, Refusal::QueueFull].map(Some);
    assert_eq!(join_all(transfers).await, [None, None, None, timeout, timeout, queue_full]);
}
