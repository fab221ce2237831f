//! Proves that a disk has seen everything that its set acknowledged before some time.
//!
//! One run copies the records that the disk has missed, and finishes the checks of files that they
//! or failed reads have caused. Whatever the disk lacks from before the run is then in its repair
//! queue. Runs are detached from the reports that wait for them, so a busy disk still finishes one.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{CoordinatorState, ReadCoordinatorState};
use barrow_protocol::reports::LATE_THRESHOLD;
use barrow_replica::DiskHandler;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::maintained::MaintainedReplica;

/// Anti-entropy visits enough peers in this time, so a run that nobody requested sends no message.
const INTERVAL: Duration = Duration::from_secs(10);
const IDLE_DELAY: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct Confirmation {
    confirmed_until: watch::Sender<Instant>,
    requested_until: watch::Sender<Instant>,
}

impl Default for Confirmation {
    /// Catch-up and the first inventory pass cover the time before the disk was opened.
    fn default() -> Self {
        let now = Instant::now();
        Self { confirmed_until: watch::Sender::new(now), requested_until: watch::Sender::new(now) }
    }
}

impl Confirmation {
    pub(crate) fn is_overdue(&self) -> bool {
        self.confirmed_until.borrow().elapsed() > LATE_THRESHOLD
    }

    /// Waits until a run has covered everything that was acknowledged before `time`.
    pub(crate) async fn wait_until_confirmed(&self, time: Instant) {
        self.requested_until.send_modify(|until| *until = time.max(*until));
        let _ = self.confirmed_until.subscribe().wait_for(|&until| until >= time).await;
    }
}

/// Returns the time `age` ago. An age that precedes the monotonic clock, which only a faulty peer
/// sends, gives the present.
pub(crate) fn get_past_instant(age: Duration) -> Instant {
    Instant::now().checked_sub(age).unwrap_or_else(Instant::now)
}

impl MaintainedReplica {
    pub(crate) async fn run_confirmations(self: Arc<Self>) {
        let worker = self.workers.register_worker("confirmation");
        let Confirmation { confirmed_until, requested_until } = &self.confirmation;
        let mut requests = requested_until.subscribe();
        loop {
            let confirmed = *confirmed_until.borrow();
            let request = requests.wait_for(|&until| until > confirmed);
            let is_requested = tokio::select! {
                biased;
                _ = request => true,
                () = self.environment.sleep_until_tick(IDLE_DELAY) => false,
            };
            let time = if is_requested { Instant::now() } else { get_past_instant(INTERVAL) };
            if self.is_serving() && worker.track_run(self.confirm_until(time)).await.is_some() {
                confirmed_until.send_replace(time.max(confirmed));
            } else {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn confirm_until(&self, time: Instant) -> Result<(), &'static str> {
        if !self.synchronize_registers(time).await {
            return Err("the disk cannot copy the records of 3 serving peers");
        }
        self.finish_checks().await.then_some(()).ok_or("the disk cannot read some of its records")
    }

    /// Waits for the checks that are pending now, and returns whether each gave a result.
    pub(crate) async fn finish_checks(&self) -> bool {
        self.disk.wait_until_failed_reads_checked().await;
        self.repair_queue.flush_checks().await;
        !self.repair_queue.has_failed_checks()
    }
}

impl DiskHandler<ReadCoordinatorState> for MaintainedReplica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ReadCoordinatorState,
    ) -> DiskResult<CoordinatorState> {
        let reachable = self.set.find_reachable_members(call.probed).await;
        let registries = [&self.workers, &self.gateway.cluster.workers];
        Ok(CoordinatorState {
            reachable,
            is_behind: self.confirmation.is_overdue(),
            is_failing: registries.iter().any(|workers| workers.has_problem(&call.worker)),
        })
    }
}
