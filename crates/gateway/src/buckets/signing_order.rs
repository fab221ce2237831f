//! Keeps a delayed request from undoing a change of its bucket that was signed later.
//!
//! The order is stored in the record of the bucket's empty key, which no object can have. Like any
//! key's record, it outlives the bucket.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{Delivery, Invocation, InvocationId, KeyRecord, RequestTimes};
use barrow_types::ObjectKey;
use tokio::time::Instant;

use crate::state::Gateway;

/// The client of a request that has run for this long may have given up on it.
const MAX_PROMPT_AGE: Duration = Duration::from_secs(3);

/// Identifies the request for a change of a bucket.
#[derive(Clone, Copy)]
pub struct BucketCall {
    pub invocation: Option<Invocation>,
    /// `None` if no client has sent it.
    pub signature: Option<BucketSignature>,
}

#[derive(Clone, Copy)]
pub struct BucketSignature {
    pub times: RequestTimes,
    pub arrival: Instant,
    /// It is equal in the request's retries.
    pub change_digest: InvocationId,
}

impl From<Option<Invocation>> for BucketCall {
    fn from(invocation: Option<Invocation>) -> Self {
        Self { invocation, signature: None }
    }
}

impl Gateway {
    /// Fails if the request with `signature` is stale. Otherwise it makes earlier ones for the
    /// bucket `name` stale.
    pub async fn check_bucket_order(
        &self,
        name: &str,
        signature: Option<BucketSignature>,
    ) -> Result<(), StoreError> {
        let Some(BucketSignature { times, arrival, change_digest }) = signature else {
            return Ok(());
        };
        let check = |record: &mut KeyRecord| {
            let has_stalled = arrival.elapsed() >= MAX_PROMPT_AGE;
            let times = if has_stalled { times.with_delivery(Delivery::Stalled) } else { times };
            record.apply_in_order(Some(times), &change_digest, |_| Ok(()))
        };
        let key = ObjectKey::new(name, "");
        Ok(match self.change_key_idempotently(&key, check).await {
            // A full set must still accept the rule that frees its space.
            Err(StoreError::StorageFull { .. }) => check(&mut self.locate_key(&key).await?.1),
            result => result?.1,
        }?)
    }
}
