//! A queueing model in simulated time: 12 nodes in front of one set, and stock clients.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{Admission, Limits, Request};
use barrow_types::{PartNumber, SetId, Timestamp, UploadId};
use fastrand::Rng;
use futures::future::{join_all, ready};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const NODE_COUNT: usize = 12;
const PARTS_IN_FLIGHT: usize = 16;
const ATTEMPT_COUNT: u32 = 3;
const CLIENT_TIMEOUT: Duration = Duration::from_mins(1);
/// botocore's retry quota. A success refunds the cost of its last retry, or else one token.
const RETRY_QUOTA: u32 = 500;
const RETRY_COST: u32 = 5;
/// The age of the reports from which a node predicts the set's delay.
const REPORT_LIFETIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct Load {
    client_count: usize,
    /// The time that the set needs for the parts that all clients have in flight.
    in_flight_seconds: u64,
    queue_limit: usize,
    declares_attempts: bool,
    duration: Duration,
    /// Zero for clients without a retry quota.
    retry_cost: u32,
}

struct Node {
    admission: Admission,
    /// The set's delay, and when the node learned it.
    report: Mutex<(Duration, Instant)>,
}

struct Model {
    load: Load,
    nodes: Vec<Node>,
    part_time: Duration,
    started_at: Instant,
    /// When the set will have written the parts that have started.
    busy_until: Mutex<Instant>,
    rng: Mutex<Rng>,
}

impl Model {
    fn fetch_delay(&self, node: usize, max_age: Duration) -> Duration {
        let mut report = self.nodes[node].report.lock();
        if report.1.elapsed() >= max_age {
            *report = (*self.busy_until.lock() - Instant::now(), Instant::now());
        }
        report.0
    }

    async fn send_attempt(self: &Arc<Self>, part: (UploadId, PartNumber), attempt: u32) -> bool {
        let (model, node) = (self.clone(), self.rng.lock().usize(..NODE_COUNT));
        // A size of 1 makes the predictor's argument a number of parts.
        let predict_delay = Arc::new(move |part_count| {
            model.fetch_delay(node, REPORT_LIFETIME) + model.part_time * part_count as u32
        });
        let attempt = if self.load.declares_attempts { attempt } else { 1 };
        let (set, part) = (SetId(0), Some(part));
        let request = Request {
            set,
            part,
            attempt,
            timeout: None,
            size: 1,
            node_count: NODE_COUNT,
            predict_delay,
            origin: Default::default(),
        };
        let mut decision = self.nodes[node].admission.acquire_permit(request).await;
        while let Ok(permit) = decision {
            let delay = self.fetch_delay(node, Duration::ZERO);
            if delay <= permit.get_delay_limit() {
                permit.record_announcement();
                let end = Instant::now() + delay + self.part_time;
                *self.busy_until.lock() = end;
                sleep_until(end).await;
                self.fetch_delay(node, Duration::ZERO);
                return true;
            }
            decision = permit.return_to_queue().await;
        }
        false
    }

    async fn upload_part(
        self: &Arc<Self>,
        part: (UploadId, PartNumber),
        token_count: &Cell<u32>,
    ) -> Result<(), ()> {
        for attempt in 1..=ATTEMPT_COUNT {
            if attempt > 1 {
                token_count.set(token_count.get().checked_sub(self.load.retry_cost).ok_or(())?);
            }
            if timeout(CLIENT_TIMEOUT, self.send_attempt(part, attempt)).await == Ok(true) {
                let refund = if attempt > 1 { self.load.retry_cost } else { 1 };
                token_count.set(RETRY_QUOTA.min(token_count.get() + refund));
                return Ok(());
            }
            let backoff = Duration::from_millis(self.rng.lock().u64(..1000 << attempt));
            sleep(backoff).await;
        }
        Err(())
    }

    /// Returns the part count of each master, or `None` if it failed.
    async fn run_client(self: &Arc<Self>) -> Vec<Option<u32>> {
        let is_running = || self.started_at.elapsed() < self.load.duration;
        let mut outcomes = Vec::new();
        while is_running() {
            let created = Timestamp(self.started_at.elapsed().as_millis() as u64);
            let nonce = UploadId::build_nonce(created, self.rng.lock().u64(..));
            let numbers = stream::iter(1..).take_while(|_| ready(is_running()));
            let token_count = Cell::new(RETRY_QUOTA);
            let parts = numbers
                .map(|it| self.upload_part((UploadId { number: 1, nonce }, it), &token_count));
            let count =
                parts.buffer_unordered(PARTS_IN_FLIGHT).try_fold(0, |n, ()| ready(Ok(n + 1)));
            outcomes.push(count.await.ok());
        }
        outcomes
    }
}

/// Returns the failed masters, and the share of the set's time that went into completed ones.
async fn run_model(load: Load) -> (usize, f64) {
    let Load { client_count, queue_limit, .. } = load;
    let limits = Limits { permits: 32, queue_limit, queue_timeout: Duration::from_secs(50) };
    let now = Instant::now();
    let create_node =
        |_| Node { admission: Admission::new(limits), report: Mutex::new((Duration::ZERO, now)) };
    let part_count = (client_count * PARTS_IN_FLIGHT) as u32;
    let model = Arc::new(Model {
        load,
        nodes: (0..NODE_COUNT).map(create_node).collect(),
        part_time: Duration::from_secs(load.in_flight_seconds) / part_count,
        started_at: now,
        busy_until: Mutex::new(now),
        rng: Mutex::new(Rng::with_seed(1)),
    });
    let outcomes = join_all((0..client_count).map(|_| model.run_client())).await.concat();
    let useful_time = model.part_time * outcomes.iter().flatten().sum::<u32>();
    let share = useful_time.div_duration_f64(*model.busy_until.lock() - now);
    (outcomes.iter().filter(|outcome| outcome.is_none()).count(), share)
}

fn create_load(client_count: usize, in_flight_seconds: u64) -> Load {
    Load {
        client_count,
        in_flight_seconds,
        queue_limit: 1024,
        declares_attempts: true,
        duration: Duration::from_mins(5),
        retry_cost: 0,
    }
}

#[tokio::test(start_paused = true)]
async fn no_master_fails_while_the_parts_in_flight_take_up_to_120_seconds() {
    for (client_count, seconds) in [(12, 100), (96, 100), (48, 120)] {
        let (failed_count, share) = run_model(create_load(client_count, seconds)).await;
        assert!(failed_count == 0 && share > 0.95, "{client_count}: {failed_count}, {share}");
    }
}

#[tokio::test(start_paused = true)]
async fn overload_fails_masters_before_they_use_the_disks() {
    let small_queue = Load { queue_limit: 64, ..create_load(96, 100) };
    for load in [create_load(16, 250), create_load(96, 200), create_load(96, 600), small_queue] {
        let (failed_count, share) = run_model(load).await;
        assert!(failed_count > 0 && share > 0.8, "{failed_count} failed, share {share}");
    }
}

/// Returns the failed masters of 8 clients with a retry quota.
async fn count_failures_with_quota(in_flight_seconds: u64) -> usize {
    let duration = Duration::from_mins(30);
    run_model(Load { duration, retry_cost: RETRY_COST, ..create_load(8, in_flight_seconds) })
        .await
        .0
}

#[tokio::test(start_paused = true)]
async fn no_retry_quota_runs_out_while_two_attempts_cover_the_parts_in_flight() {
    for seconds in [80, 100] {
        assert_eq!(count_failures_with_quota(seconds).await, 0, "{seconds} s in flight");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue")]
async fn no_retry_quota_runs_out_while_three_attempts_cover_the_parts_in_flight() {
    assert_eq!(count_failures_with_quota(118).await, 0, "known issue");
}
