//! Lets a change of a bucket's settings cancel the expiries that have read the previous ones.
//!
//! An expiry reads its key's fence count, is stored in a batch, reads the rule, and then swaps the key
//! if the count is unchanged. A batch is removed only after its swaps have ended, or after the count
//! of each of its keys has risen. A change is stored, and then cancels the batch. So an expiry
//! either reads the new rules, or cannot take effect after the change's acknowledgement, however long
//! its node pauses or its messages are delayed.

use barrow_protocol::StoreError;
use barrow_protocol::records::{EXPIRY_REGISTER, ExpiryBatch, ExpiryRecord, KeyRecord};
use barrow_types::mark_rare_branch;
use futures::future::try_join_all;

use crate::client::SetClient;

impl SetClient {
    /// Runs `expiries`, which may only change the keys of `batch`, while that is stored.
    pub async fn run_expiry_batch<E: From<StoreError>>(
        &self,
        batch: &ExpiryBatch,
        expiries: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let store = |it: &mut ExpiryRecord| Ok(it.running.get_or_insert(batch.clone()).clone());
        while let running = self.change_register(EXPIRY_REGISTER, store).await?
            && running != *batch
        {
            mark_rare_branch!("a coordinator cancels the expiries of an earlier one");
            self.cancel_expiry_batch(&running).await?;
        }
        // A swap that has failed may still take effect, so its batch remains.
        expiries.await?;
        Ok(self.remove_expiry_batch(batch).await?)
    }

    /// After success, no expiry in `bucket` that has read its rule before this call can take effect.
    pub async fn cancel_expiries(&self, bucket: &str) -> Result<(), StoreError> {
        let ExpiryRecord { running } = self.read_register(EXPIRY_REGISTER).await?;
        let Some(batch) = running.filter(|batch| batch.bucket == bucket) else { return Ok(()) };
        mark_rare_branch!("a change of a bucket cancels running expiries");
        self.cancel_expiry_batch(&batch).await
    }

    async fn cancel_expiry_batch(&self, batch: &ExpiryBatch) -> Result<(), StoreError> {
        let fence_key = |&key| self.change_key_record(key, KeyRecord::fence_expiries);
        try_join_all(batch.keys.iter().map(fence_key)).await?;
        self.remove_expiry_batch(batch).await
    }

    async fn remove_expiry_batch(&self, batch: &ExpiryBatch) -> Result<(), StoreError> {
        let remove = |record: &mut ExpiryRecord| Ok(record.running.take_if(|it| it == batch));
        self.change_register(EXPIRY_REGISTER, remove).await.map(drop)
    }
}
