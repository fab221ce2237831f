//! A queueing model in simulated time: the real queues and permits, between stock clients and sets
//! that write one part at a time.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_admission::{
    Admission, BodyOrigin, BodyProgress, BodySpeed, DelayPredictor, Limits, Request, SetGate,
    SetGrant, SetQueue, Waiter, report_if_abandoned,
};
use barrow_types::{PartNumber, SetId, Timestamp, UploadId};
use fastrand::Rng;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

const PARTS_IN_FLIGHT: usize = 16;
const PART_SIZE: u64 = 64 << 20;
const ATTEMPT_COUNT: u32 = 3;
/// botocore's retry quota. A success refunds the cost of its last retry, or else one token.
const RETRY_QUOTA: u32 = 500;
/// The default of `s3.max_body_lag`.
const MAX_BODY_LAG: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Equal clients that upload to one set.
#[derive(Clone, Copy)]
pub struct Clients {
    pub count: usize,
    pub set_index: usize,
    /// When the clients start their first masters.
    pub start_delay: Duration,
    /// A master that is still running at the end of a closed-loop run ends early.
    pub parts_per_master: u16,
    /// The time for which one part occupies a client's link.
    pub transfer_time: Duration,
    /// A body arrives in this many bursts, each of which occupies the link.
    pub chunk_count: u32,
    /// False if each body has a link of its own, as when the round trip limits a connection.
    pub shares_link: bool,
    pub queue_timeout: Option<Duration>,
    /// Whether the gateway extends its refusals, as it does for the SDK for Rust.
    pub has_paced_refusals: bool,
    /// After this long without an answer, the client abandons an attempt. No node knows of it.
    pub client_timeout: Duration,
    /// Zero for clients without a retry quota.
    pub retry_cost: u32,
    /// If present, each client starts a master this often, whether or not its last one has finished.
    pub arrival_interval: Option<Duration>,
}

impl Clients {
    pub fn new(count: usize) -> Self {
        Self {
            count,
            set_index: 0,
            start_delay: Duration::ZERO,
            parts_per_master: 10_000,
            transfer_time: Duration::ZERO,
            chunk_count: 16,
            shares_link: true,
            queue_timeout: None,
            has_paced_refusals: false,
            client_timeout: Duration::from_mins(1),
            retry_cost: 5,
            arrival_interval: None,
        }
    }
}

#[derive(Clone)]
pub struct Scenario {
    pub node_count: usize,
    pub limits: Limits,
    /// By set, the time in which it writes one part.
    pub part_times: Vec<Duration>,
    /// The time from the write of a part to its acknowledgement, in which it keeps its permit.
    pub commit_time: Duration,
    /// How long the sets write nothing at the start.
    pub stall_time: Duration,
    /// When all waiting bodies leave the queues of their sets, and how long they stay away.
    pub interruption: Option<(Duration, Duration)>,
    pub groups: Vec<Clients>,
    pub duration: Duration,
}

impl Scenario {
    /// One set behind 12 nodes, which needs `in_flight_seconds` for the parts that `clients` have in flight.
    pub fn new(clients: Clients, in_flight_seconds: u64) -> Self {
        let part_count = (clients.count * PARTS_IN_FLIGHT) as u32;
        Self {
            node_count: 12,
            limits: Limits {
                permits: 32,
                queue_limit: 1024,
                queue_timeout: Duration::from_secs(50),
            },
            part_times: vec![Duration::from_secs(in_flight_seconds) / part_count],
            commit_time: Duration::ZERO,
            stall_time: Duration::ZERO,
            interruption: None,
            groups: vec![clients],
            duration: Duration::from_mins(5),
        }
    }
}

/// What one group of clients has achieved.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// When each failed master had been created.
    pub failed_masters: Vec<Duration>,
    /// The share of its set's time that went into masters that completed.
    pub goodput: f64,
    /// The same for the masters that completed in the last two thirds of the scenario's duration.
    pub late_goodput: f64,
    /// By attempt, the parts that it stored.
    pub parts_by_attempt: [u32; ATTEMPT_COUNT as usize],
    pub open_count: u32,
}

struct Set {
    queue: SetQueue,
    part_time: Duration,
    /// When the set will have written the parts that have arrived.
    busy_until: Mutex<Instant>,
    /// The ticket and the time of each part that is open, and still arriving.
    announcements: Mutex<Vec<(u64, Instant)>>,
    next_ticket: AtomicU64,
    interruption: Option<Range<Instant>>,
}

impl Set {
    /// Like a disk, the set counts an arriving part only for 1 s.
    fn measure_delay(&self) -> Duration {
        let mut announcements = self.announcements.lock();
        announcements.retain(|(_, time)| time.elapsed() < Duration::from_secs(1));
        (*self.busy_until.lock() - Instant::now()) + self.part_time * announcements.len() as u32
    }

    fn create_report(&self) -> DelayPredictor {
        let (delay, part_time) = (self.measure_delay(), self.part_time);
        Arc::new(move |_, bytes| delay + part_time.mul_f64(bytes as f64 / PART_SIZE as f64))
    }

    async fn wait_for_grant(self: Arc<Self>, waiter: Waiter) -> SetGrant {
        if let Some(Range { start, end }) = self.interruption {
            if Instant::now() < start
                && let Ok(grant) = timeout_at(start, self.queue_body(waiter)).await
            {
                return grant;
            }
            sleep_until(end).await;
        }
        self.queue_body(waiter).await
    }

    async fn queue_body(self: &Arc<Self>, waiter: Waiter) -> SetGrant {
        let guard =
            Box::new(TicketGuard(self.clone(), self.next_ticket.fetch_add(1, Relaxed), waiter));
        let delay_limit = self.queue.wait_for_grant(guard.1, waiter, self.create_report()).await;
        SetGrant { delay_limit: delay_limit.expect("only the guard finishes the ticket"), guard }
    }
}

struct TicketGuard(Arc<Set>, u64, Waiter);

impl Drop for TicketGuard {
    fn drop(&mut self) {
        self.0
            .queue
            .finish_ticket(self.1, (!self.2.is_placeholder).then(|| self.0.create_report()));
    }
}

struct Model {
    scenario: Scenario,
    nodes: Vec<Admission>,
    sets: Vec<Arc<Set>>,
    started_at: Instant,
    rng: RefCell<Rng>,
}

struct Client<'a> {
    model: &'a Model,
    group: Clients,
    outcome: &'a RefCell<Outcome>,
    link: tokio::sync::Mutex<()>,
}

impl Client<'_> {
    /// Returns false if the body was evicted. The speeds follow the gateway's rate monitor.
    async fn transfer_body(&self, progress: &BodyProgress, attempt: u32) -> bool {
        let (start, Clients { transfer_time, chunk_count, .. }) = (Instant::now(), self.group);
        let get_speed = |stall_time| match stall_time >= MAX_BODY_LAG * attempt {
            true => BodySpeed::BelowMinimum,
            false if start.elapsed() >= MAX_BODY_LAG => BodySpeed::Slow,
            false => BodySpeed::Unknown,
        };
        for _ in 0..if transfer_time.is_zero() { 0 } else { chunk_count } {
            let chunk_start = Instant::now();
            let mut transfer = pin!(async {
                let _link =
                    if self.group.shares_link { Some(self.link.lock().await) } else { None };
                sleep(transfer_time / chunk_count).await;
            });
            while timeout(CHECK_INTERVAL, &mut transfer).await.is_err() && !progress.is_evicted() {
                progress.set_speed(get_speed(chunk_start.elapsed()));
            }
            if progress.is_evicted() {
                return false;
            }
            progress.record_wait(chunk_start.elapsed(), PART_SIZE / u64::from(chunk_count));
            progress.set_speed(get_speed(Duration::ZERO));
        }
        if progress.get_speed() == BodySpeed::Unknown {
            progress.set_speed(BodySpeed::Fast);
        }
        true
    }

    async fn send_attempt(&self, part: (UploadId, PartNumber), attempt: u32) -> bool {
        let Model { nodes, sets, rng, scenario, .. } = self.model;
        let node = &nodes[rng.borrow_mut().usize(..nodes.len())];
        let (set, origin) = (&sets[self.group.set_index], BodyOrigin::default());
        let (set_id, gate) = (SetId(self.group.set_index as u32), set.clone());
        let gate: SetGate = Arc::new(move |waiter| gate.clone().wait_for_grant(waiter).boxed());
        let request = Request {
            set: set_id,
            part: Some(part),
            attempt,
            timeout: self.group.queue_timeout,
            has_waited: self.group.has_paced_refusals && attempt > 1,
            size: PART_SIZE,
            origin: origin.clone(),
        };
        let refusal_end = Instant::now() + scenario.limits.queue_timeout;
        let (arrival, report) = (Instant::now(), |it| set.queue.record_abandonment(it));
        let acquisition = node.acquire_permit(request.clone(), gate.clone());
        let mut decision = report_if_abandoned(acquisition, Some(part.0), arrival, report).await;
        while let Ok(permit) = decision {
            self.outcome.borrow_mut().open_count += 1;
            if set.measure_delay() > permit.get_delay_limit() {
                let acquisition = permit.return_to_queue(set_id, gate.clone());
                decision = report_if_abandoned(acquisition, Some(part.0), arrival, report).await;
                continue;
            }
            let id = set.next_ticket.fetch_add(1, Relaxed);
            set.announcements.lock().push((id, Instant::now()));
            permit.record_announcement();
            let has_arrived = self.transfer_body(&origin.progress, attempt).await;
            set.announcements.lock().retain(|&(other, _)| other != id);
            if has_arrived {
                let end = Instant::now().max(*set.busy_until.lock()) + set.part_time;
                *set.busy_until.lock() = end;
                sleep_until(end + scenario.commit_time).await;
            }
            return has_arrived;
        }
        if self.group.has_paced_refusals && attempt == 1 {
            tokio::spawn(node.reserve_retry(request, gate, refusal_end).await);
        } else if self.group.has_paced_refusals {
            sleep_until(refusal_end).await;
        }
        false
    }

    async fn upload_part(
        &self,
        part: (UploadId, PartNumber),
        tokens: &Cell<u32>,
    ) -> Result<(), ()> {
        for attempt in 1..=ATTEMPT_COUNT {
            if attempt > 1 {
                tokens.set(tokens.get().checked_sub(self.group.retry_cost).ok_or(())?);
                let backoff_ms = self.model.rng.borrow_mut().u64(..250 << attempt);
                sleep(Duration::from_millis(backoff_ms)).await;
            }
            // The timeout of a client with a link does not run while it sends.
            let has_link = !self.group.transfer_time.is_zero();
            let limit = if has_link { Duration::from_hours(1) } else { self.group.client_timeout };
            if timeout(limit, self.send_attempt(part, attempt)).await == Ok(true) {
                let refund = if attempt > 1 { self.group.retry_cost } else { 1 };
                tokens.set(RETRY_QUOTA.min(tokens.get() + refund));
                self.outcome.borrow_mut().parts_by_attempt[attempt as usize - 1] += 1;
                return Ok(());
            }
        }
        Err(())
    }

    async fn upload_master(&self) {
        let Model { started_at, scenario, rng, .. } = self.model;
        let created = started_at.elapsed();
        let timestamp = Timestamp(created.as_millis() as u64);
        let nonce = UploadId::build_nonce(timestamp, rng.borrow_mut().u64(..));
        let continues = || self.group.arrival_interval.is_some() || self.is_running();
        let tokens = Cell::new(RETRY_QUOTA);
        let parts = stream::iter(1..=self.group.parts_per_master)
            .take_while(|_| ready(continues()))
            .map(|number| self.upload_part((UploadId { number: 1, nonce }, number), &tokens));
        let result = parts.buffer_unordered(PARTS_IN_FLIGHT).try_fold(0, |n, ()| ready(Ok(n + 1)));
        let (result, mut outcome) = (result.await, self.outcome.borrow_mut());
        let Ok(part_count) = result else { return outcome.failed_masters.push(created) };
        let useful_time = scenario.part_times[self.group.set_index] * part_count;
        outcome.goodput += useful_time.as_secs_f64();
        if (scenario.duration / 3..scenario.duration).contains(&started_at.elapsed()) {
            outcome.late_goodput += useful_time.div_duration_f64(scenario.duration * 2 / 3);
        }
    }

    fn is_running(&self) -> bool {
        self.model.started_at.elapsed() < self.model.scenario.duration
    }

    async fn upload_masters(self) {
        if !self.group.start_delay.is_zero() {
            sleep(self.group.start_delay).await;
        }
        let mut running = FuturesUnordered::new();
        while self.is_running() {
            let Some(interval) = self.group.arrival_interval else {
                self.upload_master().await;
                continue;
            };
            running.push(self.upload_master());
            let next_arrival = Instant::now() + interval;
            running.by_ref().take_until(sleep_until(next_arrival)).count().await;
            sleep_until(next_arrival).await;
        }
        running.count().await;
    }
}

/// Returns the outcome of each group of clients.
pub async fn run_model(scenario: Scenario) -> Vec<Outcome> {
    let started_at = Instant::now();
    let create_set = |&part_time| Set {
        queue: SetQueue::default(),
        part_time,
        busy_until: Mutex::new(started_at + scenario.stall_time),
        announcements: Mutex::default(),
        next_ticket: AtomicU64::new(0),
        interruption: (scenario.interruption)
            .map(|(start, duration)| started_at + start..started_at + start + duration),
    };
    let model = &Model {
        nodes: (0..scenario.node_count).map(|_| Admission::new(scenario.limits)).collect(),
        sets: scenario.part_times.iter().map(create_set).map(Arc::new).collect(),
        started_at,
        rng: RefCell::new(Rng::with_seed(1)),
        scenario,
    };
    let run_group = async |&group: &Clients| {
        let outcome = RefCell::default();
        let create_client =
            |_| Client { model, group, outcome: &outcome, link: Default::default() };
        join_all((0..group.count).map(create_client).map(Client::upload_masters)).await;
        let outcome: Outcome = outcome.into_inner();
        let duration = model.scenario.duration.max(started_at.elapsed());
        Outcome { goodput: outcome.goodput / duration.as_secs_f64(), ..outcome }
    };
    join_all(model.scenario.groups.iter().map(run_group)).await
}
