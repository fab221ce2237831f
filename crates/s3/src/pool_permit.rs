//! Charges a read to the set that it uses.
//!
//! A request needs a permit before it looks up its key, so that permit is for a guess of the set.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{PoolPermit, Refusal};
use barrow_types::SetId;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use crate::error::Result;
use crate::request::Request;

const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct TransferablePermit {
    /// Present until the transfer begins.
    initial_permit: Mutex<Option<PoolPermit>>,
    final_permit: OnceCell<PoolPermit>,
    arrival: Instant,
}

impl TransferablePermit {
    pub fn new(permit: PoolPermit, arrival: Instant) -> Self {
        Self { initial_permit: Some(permit).into(), final_permit: OnceCell::new(), arrival }
    }

    /// Waits for a permit for `set`. Later calls wait for the permit of the first.
    pub async fn transfer_to_set(&self, set: SetId) -> Result<(), Refusal> {
        let transfer = || async {
            let permit = self.initial_permit.lock().take().ok_or(Refusal::Timeout)?;
            permit.transfer_to_set(set, self.arrival).await
        };
        self.final_permit.get_or_try_init(transfer).await.map(drop)
    }
}

impl Request {
    pub fn get_pool_permit(&self) -> Arc<Option<TransferablePermit>> {
        self.head.extensions.get().cloned().unwrap_or_default()
    }

    /// Returns a future that transfers the permit of a read whose lookup waits for a forwarded key's
    /// set. Its error must cancel the request. For other requests it does nothing.
    pub fn watch_owner(&self) -> impl Future<Output = Result<Infallible>> + use<> {
        let is_read = self.head.method.is_safe()
            && !self.target.key.is_empty()
            && !self.query.contains("uploadId");
        let target = is_read.then(|| self.target.clone());
        let (gateway, permit) = (self.get_gateway().clone(), self.get_pool_permit());
        async move {
            let (Some(key), Some(permit)) = (target, &*permit) else {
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
