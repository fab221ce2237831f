//! Connects the scheduler to tasks, timers and metrics.

use std::collections::BTreeMap;
use std::mem::replace;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_types::SetId;
use futures::FutureExt;
use futures::future::{BoxFuture, maybe_done};
use metrics::{Gauge, counter, gauge, histogram};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::scheduler::{Entry, Scheduler, Ticket};
use crate::ticker::Ticker;
use crate::{AdmissionStatus, Limits, Refusal, Request, SetGate, SetGrant, Waiter};

/// How long a request that returns a permit for the second time waits before it asks its set again.
const REQUEUE_BACKOFF: Duration = Duration::from_millis(500);

/// How long the disks stay reserved for a retry. A refusal tells its client to wait for 1 s.
const RETRY_RESERVATION_TIME: Duration = Duration::from_secs(2);

/// The permits for request bodies of one node, and their queue. Clones share them.
#[derive(Clone)]
pub struct Admission {
    state: Arc<Mutex<State>>,
    ticker: Arc<Ticker>,
    is_isolated: watch::Sender<bool>,
}

struct State {
    scheduler: Scheduler,
    /// Requests that the scheduler holds. The sender is present while the request waits.
    requests: BTreeMap<Ticket, Option<oneshot::Sender<Result<(), Refusal>>>>,
    gauges: [Gauge; 4],
}

/// The right to read one request body. Dropping it admits the next request.
pub struct Permit {
    admission: Admission,
    ticket: Ticket,
    waiter: Waiter,
    delay_limit: Mutex<Duration>,
    /// The [`SetGrant::guard`], until the disks count the body.
    set_guard: Mutex<Option<Box<dyn Send + Sync>>>,
    has_sent_commit: AtomicBool,
    has_returned: bool,
}

impl Admission {
    /// The metrics recorder must be installed before this call.
    pub fn new(limits: Limits) -> Self {
        let gauges = [
            gauge!("barrow_admission_permits_in_use"),
            gauge!("barrow_admission_permits_in_use_peak"),
            gauge!("barrow_admission_queue_depth"),
            gauge!("barrow_admission_queue_depth_peak"),
        ];
        gauge!("barrow_admission_permits").set(limits.permits as f64);
        gauge!("barrow_admission_queue_limit").set(limits.queue_limit as f64);
        let scheduler = Scheduler::new(limits, Instant::now());
        let state = State { scheduler, requests: BTreeMap::new(), gauges };
        Self {
            state: Arc::new(Mutex::new(state)),
            ticker: Arc::default(),
            is_isolated: watch::Sender::new(false),
        }
    }

    /// Waits for a grant of the request's set, and then for a permit. Dropping the future withdraws
    /// the request.
    pub async fn acquire_permit(
        &self,
        request: Request,
        wait_for_set: SetGate,
    ) -> Result<Permit, Refusal> {
        let (ticket, entry) = self.state.lock().scheduler.create_entry(request, Instant::now());
        // The guard exists before the grant, so that cancellation at any point releases the ticket.
        let permit = Permit {
            admission: self.clone(),
            ticket,
            waiter: entry.waiter,
            delay_limit: Mutex::default(),
            set_guard: Mutex::default(),
            has_sent_commit: AtomicBool::new(false),
            has_returned: false,
        };
        let set_grant = wait_for_set(entry.waiter);
        permit.wait_in_queue(entry, set_grant).await
    }

    /// Queues a placeholder for the retry of the refused `request`, whose client cannot wait in the
    /// queue itself. Returns when the client should retry, which is at `deadline` at the latest.
    ///
    /// The returned future holds the grant of the set while the retry is on its way. Without it, one grant
    /// would pass through all placeholders, and their retries would arrive at once. It holds no permit,
    /// because a small body needs one only for milliseconds, and its placeholder would cause new refusals.
    pub async fn reserve_retry(
        &self,
        request: Request,
        wait_for_set: SetGate,
        deadline: Instant,
    ) -> impl Future<Output = ()> + Send + use<> {
        let timeout = Some(deadline - Instant::now());
        let placeholder = Request { timeout, has_waited: true, ..request };
        let gate = Arc::new(move |waiter| wait_for_set(Waiter { is_placeholder: true, ..waiter }));
        let permit = self.acquire_permit(placeholder, gate).await;
        let set_guard = permit.ok().and_then(|permit| permit.set_guard.lock().take());
        sleep(RETRY_RESERVATION_TIME).map(|()| drop(set_guard))
    }

    fn review_permits(&self) {
        self.change_scheduler(|scheduler| {
            scheduler.grant_permits(Instant::now());
            scheduler.evict_slow_bodies(Instant::now());
        });
    }

    fn change_scheduler(&self, change: impl FnOnce(&mut Scheduler)) {
        let mut state = self.state.lock();
        change(&mut state.scheduler);
        state.publish_decisions();
    }

    /// Returns the number of requests that wait only because the node has no permit left.
    pub fn count_permit_waiters(&self) -> usize {
        self.state.lock().scheduler.count_permit_waiters(Instant::now())
    }

    /// While the node is isolated, first attempts are refused and retries wait.
    pub fn set_isolated(&self, is_isolated: bool) {
        self.change_scheduler(|scheduler| scheduler.set_isolated(is_isolated, Instant::now()));
        self.is_isolated.send_replace(is_isolated);
    }

    pub async fn wait_until_isolated(&self) {
        let mut receiver = self.is_isolated.subscribe();
        receiver.wait_for(|&is_isolated| is_isolated).await.expect("`self` holds a sender");
    }

    pub fn get_queue_timeout(&self) -> Duration {
        self.state.lock().scheduler.get_queue_timeout()
    }

    pub fn get_status(&self) -> AdmissionStatus {
        self.state.lock().scheduler.get_status()
    }
}

impl Permit {
    /// Returns the longest delay of its set at which the request may start its body.
    pub fn get_delay_limit(&self) -> Duration {
        *self.delay_limit.lock()
    }

    /// Lets a request whose body has already been read start at any delay.
    pub fn remove_delay_limit(&self) {
        *self.delay_limit.lock() = Duration::MAX;
    }

    /// Returns the time since the request first entered the queue.
    pub fn get_request_age(&self) -> Duration {
        (self.waiter.deadline - self.waiter.timeout).elapsed()
    }

    /// Returns when the request's wait times out.
    pub fn get_deadline(&self) -> Instant {
        self.waiter.deadline
    }

    /// Returns whether the client has made an earlier attempt of this request.
    pub fn is_retry(&self) -> bool {
        self.waiter.retry_count > 0
    }

    /// Records that the disks count the body in their delay. Until then its set's queue adds it.
    pub fn record_announcement(&self) {
        self.set_guard.lock().take();
    }

    /// Records that the request is about to send the message that makes it take effect.
    pub fn record_commit(&self) {
        self.has_sent_commit.store(true, Relaxed);
    }

    /// Returns false until [`Self::record_commit`], so that a failure or cancellation is definite.
    pub fn may_take_effect(&self) -> bool {
        self.has_sent_commit.load(Relaxed)
    }

    /// Records that `set` has failed the request. If it queued for another set, its later permits
    /// count like those of a copy from `set`.
    pub fn record_failed_set(&self, set: SetId) {
        self.admission.state.lock().scheduler.record_failed_set(self.ticket, set);
    }

    /// Admits the next request before this one ends. The body must be stored and its buffers freed,
    /// and the request must not return to the queue.
    pub fn release_permit(&self) {
        self.remove_request();
    }

    /// Returns the request's entry, if it had a permit.
    fn remove_request(&self) -> Option<Entry> {
        self.set_guard.lock().take();
        let mut state = self.admission.state.lock();
        state.requests.remove(&self.ticket)?;
        let entry = state.scheduler.remove_request(self.ticket, Instant::now());
        state.publish_decisions();
        entry
    }

    /// Gives up the permit of a request that its set has failed, and waits for another until the
    /// request's original deadline. `set` differs from the first if the request has found its key elsewhere.
    pub async fn return_to_queue(
        mut self,
        set: SetId,
        wait_for_set: SetGate,
    ) -> Result<Self, Refusal> {
        counter!("barrow_admission_requeued_total").increment(1);
        let mut entry = self.remove_request().expect("the request has a permit");
        entry.request.set = set;
        let waiter = entry.waiter;
        // A request that has timed out must not get another permit before it is refused.
        let is_prompt = !replace(&mut self.has_returned, true) && Instant::now() < waiter.deadline;
        let backoff = if is_prompt { Duration::ZERO } else { REQUEUE_BACKOFF };
        let set_grant = sleep(backoff).then(move |()| wait_for_set(waiter));
        self.wait_in_queue(entry, set_grant.boxed()).await
    }

    async fn wait_in_queue(
        mut self,
        entry: Entry,
        set_grant: BoxFuture<'static, SetGrant>,
    ) -> Result<Self, Refusal> {
        let (arrival, ticket, admission) = (Instant::now(), self.ticket, &self.admission);
        let mut set_grant = pin!(maybe_done(set_grant));
        // A request that its set grants at once needs no entry of the queue if a permit is free.
        let is_ready = futures::poll!(&mut set_grant).is_ready();
        let (sender, mut receiver) = oneshot::channel();
        {
            let mut state = admission.state.lock();
            state.requests.insert(ticket, Some(sender));
            state.scheduler.add_waiter(ticket, entry, is_ready, arrival);
            state.publish_decisions();
        }
        let wait_for_permit = async {
            if !is_ready {
                set_grant.as_mut().await;
                admission.change_scheduler(|it| it.record_set_grant(ticket, Instant::now()));
            }
            // This wait can take minutes, and the set must not keep its disks free for the body meanwhile.
            if admission.state.lock().scheduler.is_slow_waiter(ticket, Instant::now()) {
                set_grant.as_mut().output_mut().expect("the set has granted it").guard =
                    Box::new(());
            }
            admission.ticker.run_ticks(|| admission.review_permits()).await
        };
        let decision = tokio::select! {
            biased;
            decision = &mut receiver => decision.ok(),
            () = sleep_until(self.waiter.deadline) => {
                admission.change_scheduler(|it| it.expire_request(ticket, Instant::now()));
                receiver.try_recv().ok()
            }
            never = wait_for_permit => match never {},
        };
        histogram!("barrow_admission_wait_seconds").record(arrival.elapsed());
        decision.expect("every request is decided by its deadline")?;
        let grant = set_grant.as_mut().take_output().expect("only a ready request gets a permit");
        (*self.delay_limit.get_mut(), *self.set_guard.get_mut()) =
            (grant.delay_limit, Some(grant.guard));
        Ok(self)
    }
}

impl State {
    fn publish_decisions(&mut self) {
        for (ticket, decision) in self.scheduler.drain_decisions() {
            let sender = self.requests.get_mut(&ticket).and_then(Option::take);
            if let Err(refusal) = decision {
                self.requests.remove(&ticket);
                counter!("barrow_admission_refused_total", "reason" => refusal.get_label())
                    .increment(1);
            }
            // If the receiver is gone, its `Permit` guard is about to release the ticket.
            let _ = sender.expect("a request is decided once").send(decision);
        }
        let status = self.scheduler.get_status();
        let values = [
            status.permits_in_use,
            status.permits_in_use_peak,
            status.queue_depth,
            status.queue_depth_peak,
        ];
        for (gauge, value) in self.gauges.iter().zip(values) {
            gauge.set(value as f64);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.release_permit();
    }
}
