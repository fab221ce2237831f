//! The host's side of the queue of a set.

use barrow_admission::{Abandonment, Waiter};
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{AwaitGrant, FinishGrant, QueueOutcome, ReportAbandonment};
use tokio::time::{Instant, sleep_until};

use super::create_predictor;
use crate::client::SetClient;

impl SetClient {
    /// Keeps a body in this node's queue until its grant, its deadline, or the failure of its gateway.
    pub async fn serve_queued_body(&self, call: AwaitGrant) -> QueueOutcome {
        let AwaitGrant { upload, size, retry_count, can_be_resent, .. } = call;
        let timeout = call.timeout.min(AwaitGrant::TIMEOUT);
        let deadline = Instant::now() + call.remaining_time.min(timeout);
        let waiter = Waiter {
            upload,
            size,
            retry_count,
            can_be_resent,
            is_placeholder: false,
            deadline,
            timeout,
        };
        let last_known_delay = create_predictor(call.last_known_load);
        let delay_limit = tokio::select! {
            biased;
            grant = self.queue.hosted.wait_for_grant(call.ticket, waiter, last_known_delay) => grant,
            () = sleep_until(deadline) => None,
            () = self.nodes.wait_until_silent(call.gateway) => None,
        };
        delay_limit.map_or(QueueOutcome::Dropped, QueueOutcome::Granted)
    }

    pub fn record_abandonment(&self, call: ReportAbandonment) {
        let ReportAbandonment { upload, wait_time, .. } = call;
        self.queue.hosted.record_abandonment(Abandonment { upload, wait_time });
    }

    pub fn finish_queued_body(&self, call: FinishGrant) {
        self.queue.hosted.finish_ticket(call.ticket, call.load.map(create_predictor));
    }
}
