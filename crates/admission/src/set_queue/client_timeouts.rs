//! Learns the timeouts of clients that abandon a waiting body sooner than their gateways know.
//!
//! Many HTTP clients give up after 15 or 30 s, and would do so in each attempt. Only a gateway can tell
//! that a client has left, because a body also leaves a queue when the queue's node seems to fail.
//! Even then the cause may be a broken connection, so an estimate lasts only until a body outwaits it.

use std::time::Duration;

use barrow_types::UploadId;
use lru::LruCache;
use tokio::time::Instant;

use crate::deadlines::{MAX_TRACKED_UPLOADS, Waiter};

/// The bodies of one client time out within this of each other.
const TIMEOUT_TOLERANCE: Duration = Duration::from_secs(1);
/// A client that leaves sooner has another cause than a timeout.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The share of a client's timeout that a body may spend in the queue. It needs the rest at the disks.
const QUEUE_TIME_SHARE: f64 = 0.75;

/// A client has stopped waiting for a part of `upload` after `wait_time`.
#[derive(Clone, Copy, Debug)]
pub struct Abandonment {
    pub upload: UploadId,
    pub wait_time: Duration,
}

struct CancellationGuard<F: FnOnce()>(Option<F>);

impl<F: FnOnce()> Drop for CancellationGuard<F> {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|report| report());
    }
}

/// Runs `wait` for a body of `upload` that has arrived at `arrival`. A gateway cancels that future when
/// the client closes its connection, and `report` is then called if that may have been a timeout.
pub async fn report_if_abandoned<T>(
    wait: impl Future<Output = T>,
    upload: Option<UploadId>,
    arrival: Instant,
    report: impl FnOnce(Abandonment),
) -> T {
    let mut guard = CancellationGuard(Some(|| {
        if let Some(upload) = upload.filter(|_| arrival.elapsed() >= MIN_CLIENT_TIMEOUT) {
            report(Abandonment { upload, wait_time: arrival.elapsed() });
        }
    }));
    let output = wait.await;
    guard.0 = None;
    output
}

pub(super) struct ClientTimeouts(LruCache<UploadId, Duration>);

impl ClientTimeouts {
    pub fn new() -> Self {
        Self(LruCache::sparse(MAX_TRACKED_UPLOADS))
    }

    pub fn record_abandonment(&mut self, abandonment: Abandonment) {
        self.0.put(abandonment.upload, abandonment.wait_time);
    }

    /// Returns `waiter` with the deadline at which its client is expected to leave. Forgets the timeout
    /// of its upload if it has waited for longer than that.
    pub fn apply_timeout(&mut self, waiter: Waiter, now: Instant) -> Waiter {
        let Some(upload) = waiter.upload else { return waiter };
        let Some(&client_timeout) = self.0.get(&upload) else { return waiter };
        if waiter.get_wait_time(now) > client_timeout + TIMEOUT_TOLERANCE {
            self.0.pop(&upload);
            return waiter;
        }
        let timeout = client_timeout.mul_f64(QUEUE_TIME_SHARE).min(waiter.timeout);
        Waiter { deadline: waiter.deadline - (waiter.timeout - timeout), timeout, ..waiter }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_applies_until_a_body_of_the_upload_outwaits_it() {
        let (upload, start) = (UploadId { number: 1, nonce: 1 }, Instant::now());
        let timeout = Duration::from_secs(50);
        let waiter = Waiter {
            upload: Some(upload),
            size: 0,
            retry_count: 0,
            can_be_resent: true,
            is_placeholder: false,
            deadline: start + timeout,
            timeout,
        };
        let mut timeouts = ClientTimeouts::new();
        timeouts.record_abandonment(Abandonment { upload, wait_time: Duration::from_secs(20) });
        for (wait_seconds, expected_seconds) in [(0, 15), (21, 15), (22, 50), (0, 50)] {
            let planned = timeouts.apply_timeout(waiter, start + Duration::from_secs(wait_seconds));
            assert_eq!((planned.deadline - start).as_secs(), expected_seconds, "{wait_seconds}");
        }
    }
}
