//! Finds the access key that a request claims, in the configuration or in the cluster's records.

use barrow_admission::Requester;
use barrow_config::AccessKey;
use barrow_gateway::OutageDeadlines;
use tokio::time::Instant;

use crate::error::{Result, S3Error};
use crate::pools::SHORT_QUEUE_TIMEOUT;
use crate::state::Service;

impl Service {
    /// Makes no call. A key of the configuration overrides a created key with the same id.
    pub fn find_known_key(&self, key_id: &str) -> Option<AccessKey> {
        let configured = self.access_keys.borrow().iter().find(|key| key.id == key_id).cloned();
        configured.or_else(|| self.gateway.find_loaded_key(key_id))
    }

    /// Asks the cluster before it denies that `key_id` exists, because the key may be new. It waits
    /// through a gap in the quorum, as a part of a master does.
    pub async fn look_up_key(
        &self,
        key_id: &str,
        requester: Requester,
        arrival: Instant,
    ) -> Result<Option<AccessKey>> {
        if let known @ Some(_) = self.find_known_key(key_id) {
            return Ok(known);
        }
        let _permit = self.pools.key_lookups.acquire_permit(requester, arrival).await?;
        let deadline = arrival + SHORT_QUEUE_TIMEOUT;
        let deadlines = OutageDeadlines { retry: deadline, cancellation: deadline };
        let load_key = || self.gateway.load_created_key(key_id);
        let lookup = self.gateway.retry_during_outage("reading a key", deadlines, None, load_key);
        Box::pin(lookup).await.map_err(S3Error::from_failed_wait)
    }
}
