//! Charges a read to the set that it uses, and a change that must wait to the secondary pool.
//!
//! A request needs a permit before it looks up its key, so that permit is for a guess of the set.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::TransferablePermit;
use barrow_gateway::MIN_START_TIMEOUT;
use tokio::time::sleep;

use crate::error::Result;
use crate::request::Request;

const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Request {
    pub fn get_pool_permit(&self) -> Option<&Arc<TransferablePermit>> {
        self.head.extensions.get::<Option<_>>()?.as_ref()
    }

    /// Moves to the secondary pool if a change of the request's key will wait for other nodes or disks.
    /// `retained_bytes` is the memory of the request's parsed document, if that is large.
    pub async fn transfer_permit_if_blocked(&self, retained_bytes: u32) -> Result<()> {
        let key = self.get_gateway().get_last_owner(&self.target, self.get_upload_id().ok());
        if let Some(permit) = self.get_pool_permit()
            && (key.set.is_contended(key.register) || key.set.check_known_quorum().is_err())
        {
            let mut key_check = self.record_key_check();
            permit.transfer_to_secondary_pool(retained_bytes).await?;
            self.read_with_timeout(MIN_START_TIMEOUT, key_check.repeat_before_write()).await?;
        }
        Ok(())
    }

    /// Returns a future that transfers the permit of a read whose lookup waits for a forwarded key's
    /// set. Its error must cancel the request. For other requests it does nothing.
    pub fn watch_owner(&self) -> impl Future<Output = Result<Infallible>> + use<> {
        let is_read = self.head.method.is_safe()
            && !self.target.key.is_empty()
            && !self.query.contains("uploadId");
        let target = is_read.then(|| self.target.clone());
        let (gateway, permit) = (self.get_gateway().clone(), self.get_pool_permit().cloned());
        async move {
            let (Some(key), Some(permit)) = (target, permit) else {
                return pending().await;
            };
            loop {
                sleep(OWNER_POLL_INTERVAL).await;
                let owner = gateway.get_last_owner(&key, None);
                if !owner.is_home() {
                    permit.transfer_to_set(owner.set.id).await?;
                }
            }
        }
    }
}
