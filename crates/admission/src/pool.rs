//! A FIFO permit pool with a bounded queue, for requests without a large body.

use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::{Limits, Refusal};

/// The permits of one class of request. Clones share them.
#[derive(Clone)]
pub struct Pool {
    class: &'static str,
    permits: Arc<Semaphore>,
    queue_entries: Arc<Semaphore>,
    queue_timeout: Duration,
}

pub type PoolPermit = OwnedSemaphorePermit;

impl Pool {
    /// `class` labels the pool's metrics.
    pub fn new(class: &'static str, limits: Limits) -> Self {
        Self {
            class,
            permits: Arc::new(Semaphore::new(limits.permits)),
            queue_entries: Arc::new(Semaphore::new(limits.queue_limit)),
            queue_timeout: limits.queue_timeout,
        }
    }

    /// Waits for a permit, with a timeout that counts from `arrival`. Dropping the future withdraws
    /// the request.
    pub async fn acquire_permit(&self, arrival: Instant) -> Result<PoolPermit, Refusal> {
        if let Ok(permit) = self.permits.clone().try_acquire_owned() {
            return Ok(permit);
        }
        self.wait_for_permit(arrival + self.queue_timeout).await.inspect_err(|refusal| {
            let labels = [("class", self.class), ("reason", refusal.get_label())];
            counter!("barrow_pool_refused_total", &labels).increment(1);
        })
    }

    async fn wait_for_permit(&self, deadline: Instant) -> Result<PoolPermit, Refusal> {
        let _queue_entry = self.queue_entries.try_acquire().map_err(|_| Refusal::QueueFull)?;
        let permit = timeout_at(deadline, self.permits.clone().acquire_owned());
        Ok(permit.await.map_err(|_| Refusal::Timeout)?.expect("the semaphore is never closed"))
    }
}
