//! Connects the scheduler to tasks, timers and metrics.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_types::SetId;
use metrics::{Gauge, counter, gauge, histogram};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::scheduler::{POLL_INTERVAL, Scheduler, Ticket};
use crate::{AdmissionStatus, Limits, Refusal, Request};

/// The permits for request bodies of one node, and their queue. Clones share them.
#[derive(Clone)]
pub struct Admission {
    state: Arc<Mutex<State>>,
    /// Held by the one waiting request that polls the sets' delays for all. It has the time of the
    /// next poll, so that requests that leave in quick succession do not postpone it.
    poller: Arc<tokio::sync::Mutex<Instant>>,
    is_isolated: watch::Sender<bool>,
}

type DecisionReceiver = oneshot::Receiver<Result<Duration, Refusal>>;

struct State {
    scheduler: Scheduler,
    /// Requests that the scheduler holds. The sender is present while the request waits.
    requests: BTreeMap<Ticket, Option<oneshot::Sender<Result<Duration, Refusal>>>>,
    gauges: [Gauge; 4],
}

/// The right to read one request body. Dropping it admits the next request.
pub struct Permit {
    admission: Admission,
    ticket: Ticket,
    requested_at: Instant,
    delay_limit: Mutex<Duration>,
    has_sent_commit: AtomicBool,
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
        let state = State { scheduler: Scheduler::new(limits), requests: BTreeMap::new(), gauges };
        Self {
            state: Arc::new(Mutex::new(state)),
            poller: Arc::new(Instant::now().into()),
            is_isolated: watch::Sender::new(false),
        }
    }

    /// Waits for a permit and for room on the request's set. Dropping the future withdraws the
    /// request.
    pub async fn acquire_permit(&self, request: Request) -> Result<Permit, Refusal> {
        let (ticket, receiver) = {
            let mut state = self.state.lock();
            let ticket = state.scheduler.submit_request(request, Instant::now());
            (ticket, state.subscribe_to_decision(ticket))
        };
        // The guard exists before the grant, so that cancellation at any point releases the ticket.
        let permit = Permit {
            admission: self.clone(),
            ticket,
            requested_at: Instant::now(),
            delay_limit: Mutex::default(),
            has_sent_commit: AtomicBool::new(false),
        };
        permit.wait_for_decision(receiver).await
    }

    async fn poll_delays(&self) -> Infallible {
        let mut next_poll = self.poller.lock().await;
        loop {
            sleep_until(*next_poll).await;
            *next_poll = Instant::now() + POLL_INTERVAL;
            self.change_scheduler(|scheduler| {
                scheduler.grant_permits(Instant::now());
                scheduler.evict_slow_bodies(Instant::now());
            });
        }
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
        self.requested_at.elapsed()
    }

    /// Returns when the request's wait times out.
    pub fn get_deadline(&self) -> Instant {
        self.ticket.deadline
    }

    /// Returns whether the client has made an earlier attempt of this request.
    pub fn is_retry(&self) -> bool {
        self.ticket.retry_count > 0
    }

    /// Records that the disks count the body in their delay. Until then the node adds it itself.
    pub fn record_announcement(&self) {
        self.admission.state.lock().scheduler.record_announcement(self.ticket, Instant::now());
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
        let mut state = self.admission.state.lock();
        if state.requests.remove(&self.ticket).is_some() {
            state.scheduler.remove_request(self.ticket, Instant::now());
            state.publish_decisions();
        }
    }

    /// Gives up the permit of a request whose set turned out to have no room, and waits for another
    /// until the request's original deadline.
    pub async fn return_to_queue(self) -> Result<Self, Refusal> {
        counter!("barrow_admission_requeued_total").increment(1);
        let receiver = {
            let mut state = self.admission.state.lock();
            state.scheduler.requeue_request(self.ticket, Instant::now());
            state.subscribe_to_decision(self.ticket)
        };
        self.wait_for_decision(receiver).await
    }

    async fn wait_for_decision(mut self, mut receiver: DecisionReceiver) -> Result<Self, Refusal> {
        let (arrival, ticket) = (Instant::now(), self.ticket);
        let decision = tokio::select! {
            biased;
            decision = &mut receiver => decision.ok(),
            () = sleep_until(ticket.deadline) => {
                self.admission.change_scheduler(|it| it.expire_request(ticket, Instant::now()));
                receiver.try_recv().ok()
            }
            never = self.admission.poll_delays() => match never {},
        };
        histogram!("barrow_admission_wait_seconds").record(arrival.elapsed());
        *self.delay_limit.get_mut() =
            decision.expect("every request is decided by its deadline")?;
        Ok(self)
    }
}

impl State {
    fn subscribe_to_decision(&mut self, ticket: Ticket) -> DecisionReceiver {
        let (sender, receiver) = oneshot::channel();
        self.requests.insert(ticket, Some(sender));
        self.publish_decisions();
        receiver
    }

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
