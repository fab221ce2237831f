//! Exchanges a permit once its request knows which set it uses, or that it must wait.

use std::fmt;
use std::future::ready;

use barrow_types::SetId;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::{Pool, PoolPermit, Requester, record_refusal};
use crate::Refusal;

/// A permit that can be exchanged once. Later transfers wait for the permit of the first.
pub struct TransferablePermit {
    /// Present until the transfer begins.
    initial_permit: Mutex<Option<PoolPermit>>,
    final_permit: OnceCell<PoolPermit>,
    arrival: Instant,
}

impl TransferablePermit {
    /// The queue timeout of a transfer counts from `arrival`.
    pub fn new(permit: PoolPermit, arrival: Instant) -> Self {
        Self { initial_permit: Some(permit).into(), final_permit: OnceCell::new(), arrival }
    }

    /// Gives up this permit unless it is for `set`, and then waits for one that is.
    pub async fn transfer_to_set(&self, set: SetId) -> Result<(), Refusal> {
        self.exchange_permit(|permit| async move {
            let requester = Requester { set: Some(set), ..permit.requester };
            if requester == permit.requester {
                return Ok(permit);
            }
            let pool = permit.pool.clone();
            drop(permit);
            pool.acquire_permit(requester, self.arrival).await
        })
        .await
    }

    /// Gives up this permit, and waits for one of the secondary pool. `retained_bytes` is the memory
    /// that the request holds meanwhile, besides its headers.
    pub async fn transfer_to_secondary_pool(&self, retained_bytes: u32) -> Result<(), Refusal> {
        self.exchange_permit(|permit| async move {
            let pool = Pool { state: permit.pool.secondary_state.clone(), ..permit.pool.clone() };
            let requester = permit.requester;
            drop(permit);
            let reservation = pool.retention_budget.try_acquire_many(retained_bytes);
            tokio::select! {
                biased;
                result = pool.acquire_permit(requester, self.arrival) => result,
                () = ready(()), if reservation.is_err() => {
                    Err(record_refusal(pool.class, Refusal::QueueFull))
                }
            }
        })
        .await
    }

    async fn exchange_permit<F: Future<Output = Result<PoolPermit, Refusal>>>(
        &self,
        exchange: impl FnOnce(PoolPermit) -> F,
    ) -> Result<(), Refusal> {
        let transfer = || async {
            let permit = self.initial_permit.lock().take().ok_or(Refusal::Timeout)?;
            exchange(permit).await
        };
        self.final_permit.get_or_try_init(transfer).await.map(drop)
    }
}

impl fmt::Debug for TransferablePermit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TransferablePermit").finish_non_exhaustive()
    }
}
