//! Connects the scheduler to tasks, timers and metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_types::{SetId, UploadId};
use metrics::{Gauge, counter, gauge, histogram};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::scheduler::{Scheduler, Ticket};
use crate::{AdmissionStatus, Limits, QueueOrder, Refusal, Request};

/// The permits for request bodies of one node, and their queue. Clones share them.
#[derive(Clone)]
pub struct Admission(Arc<Mutex<State>>);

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
}

impl Admission {
    /// The metrics recorder must be installed before this call.
    pub fn new(limits: Limits, order: QueueOrder) -> Self {
        let gauges = [
            gauge!("barrow_admission_permits_in_use"),
            gauge!("barrow_admission_permits_in_use_peak"),
            gauge!("barrow_admission_queue_depth"),
            gauge!("barrow_admission_queue_depth_peak"),
        ];
        gauge!("barrow_admission_permits").set(limits.permits as f64);
        gauge!("barrow_admission_queue_limit").set(limits.queue_limit as f64);
        let scheduler = Scheduler::new(limits, order);
        Self(Arc::new(Mutex::new(State { scheduler, requests: BTreeMap::new(), gauges })))
    }

    /// Waits for a permit. Dropping the future withdraws the request.
    pub async fn acquire_permit(&self, request: Request) -> Result<Permit, Refusal> {
        let arrival = Instant::now();
        let (sender, mut receiver) = oneshot::channel();
        let (ticket, deadline) = {
            let mut state = self.0.lock();
            let (ticket, deadline) = state.scheduler.submit_request(request, arrival);
            state.requests.insert(ticket, Some(sender));
            state.publish_decisions();
            (ticket, deadline)
        };
        // The guard exists before the grant, so that cancellation at any point releases the ticket.
        let permit = Permit { admission: self.clone(), ticket };
        let decision = match timeout_at(deadline, &mut receiver).await {
            Ok(decision) => decision.ok(),
            Err(_) => {
                let mut state = self.0.lock();
                state.scheduler.expire_request(ticket, Instant::now());
                state.publish_decisions();
                receiver.try_recv().ok()
            }
        };
        histogram!("barrow_admission_wait_seconds").record(arrival.elapsed());
        decision.expect("every request is decided by its deadline").map(|()| permit)
    }

    /// Returns whether CreateMultipartUpload may start another upload on `set`.
    pub fn accepts_new_upload(&self, set: SetId) -> bool {
        let is_accepted = self.0.lock().scheduler.accepts_new_upload(set, Instant::now());
        counter!("barrow_admission_refused_uploads_total").increment(u64::from(!is_accepted));
        is_accepted
    }

    /// Limits the permits of `upload` for a while, because its client sent a body too slowly.
    pub fn record_slow_upload(&self, upload: UploadId) {
        self.0.lock().scheduler.record_slow_upload(upload, Instant::now());
    }

    /// While the node is isolated, first attempts are refused and retries wait.
    pub fn set_isolated(&self, is_isolated: bool) {
        let mut state = self.0.lock();
        state.scheduler.set_isolated(is_isolated, Instant::now());
        state.publish_decisions();
    }

    pub fn get_queue_timeout(&self) -> Duration {
        self.0.lock().scheduler.get_queue_timeout()
    }

    pub fn get_status(&self) -> AdmissionStatus {
        self.0.lock().scheduler.get_status()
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
        let mut state = self.admission.0.lock();
        if state.requests.remove(&self.ticket).is_some() {
            state.scheduler.remove_request(self.ticket, Instant::now());
            state.publish_decisions();
        }
    }
}
