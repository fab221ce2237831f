//! Waits for gaps in a set's quorum.
//!
//! A stock client makes three attempts within 3 s, and none after a 507. An immediate error would
//! therefore let a gap of seconds fail a whole upload.

use std::pin::pin;
use std::time::Duration;

use barrow_admission::TransferablePermit;
use barrow_protocol::StoreError;
use barrow_set_client::{Retry, WriteKind, run_with_deadline};
use tokio::time::{Instant, timeout_at};

use crate::state::Gateway;

/// An operation is repeated after this long even if its set is still down, since another may do.
const MAX_QUORUM_WAIT: Duration = Duration::from_secs(2);

/// The end of a request's wait for a set.
#[derive(Clone, Copy)]
pub struct OutageDeadlines {
    /// No attempt is repeated after this.
    pub retry: Instant,
    /// An attempt that still runs at this time is cancelled.
    pub cancellation: Instant,
}

impl Gateway {
    /// Repeats `attempt` while it fails transiently, and in between waits for the set that its error
    /// names. `attempt` must recognize its own effect. A cancelled one counts as having had none.
    /// `permit` moves to its secondary pool before the first repetition.
    pub async fn retry_during_outage<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        operation: &'static str,
        OutageDeadlines { retry: deadline, cancellation }: OutageDeadlines,
        permit: Option<&TransferablePermit>,
        attempt: impl Fn() -> F,
    ) -> Result<T, StoreError> {
        let mut retry = Retry::new(&self.environment, operation, deadline - Instant::now());
        let (mut may_take_effect, mut last_cause) = (false, StoreError::Timeout);
        let error = loop {
            let cause =
                match timeout_at(cancellation, run_with_deadline(cancellation, pin!(attempt())))
                    .await
                {
                    Ok(Ok(output)) => return Ok(output),
                    Ok(Err(cause)) => cause,
                    Err(_) => break last_cause,
                };
            last_cause = cause.clone();
            let failed_set = match cause {
                StoreError::NoQuorum { set, .. } => self.cluster.find_set(set),
                _ if cause.is_transient() || cause == StoreError::OutcomeUnknown => None,
                _ => break cause,
            };
            may_take_effect |= cause == StoreError::OutcomeUnknown;
            if let Err(error) = retry.wait_for_next_attempt(cause).await {
                break error;
            }
            if let Some(permit) = permit
                && permit.transfer_to_secondary_pool(0).await.is_err()
            {
                break last_cause;
            }
            if let Some(set) = failed_set {
                let wait_end = deadline.min(Instant::now() + MAX_QUORUM_WAIT);
                _ = timeout_at(wait_end, set.wait_for_write_quorum()).await;
            }
        };
        Err(if may_take_effect { StoreError::OutcomeUnknown } else { error })
    }

    /// Returns the `result` of a write of `size` bytes, with [`StoreError::StorageFull`] only if the
    /// set would also be full with all of its disks.
    pub(crate) async fn verify_storage_full<T>(
        &self,
        result: Result<T, StoreError>,
        size: u64,
        kind: WriteKind,
    ) -> Result<T, StoreError> {
        if let Err(StoreError::StorageFull { set }) = result
            && let Some(set) = self.cluster.find_set(set)
        {
            return Err(Box::pin(set.explain_full_disk(size, kind)).await);
        }
        result
    }
}
