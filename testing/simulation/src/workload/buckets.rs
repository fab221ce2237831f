//! Bucket operations.

use anyhow::Result;
use barrow_linearizability::Effect;
use barrow_protocol::StoreError;
use barrow_types::ObjectKey;

use super::Workload;
use super::client::{retry_request, send_request};

impl Workload<'_> {
    pub async fn create_bucket(&self, key: &ObjectKey) -> Result<(), StoreError> {
        let (call, name) = (self.advance_tick(), key.bucket.clone());
        let result = send_request(self.world, async move |connection| {
            connection.node.gateway.create_bucket(&name, "owner").await.map(drop)
        })
        .await;
        self.record_reply(key, Effect::CreateBucket, call, result.as_ref().err());
        result
    }

    /// Deletes the bucket of `key` while other clients write to it, and creates it again.
    pub(super) async fn recreate_bucket(&self, key: &ObjectKey) -> Result<()> {
        self.delete_object(key).await?;
        let deletion = async {
            self.wait_for_race().await;
            let (call, name) = (self.advance_tick(), key.bucket.clone());
            let result = send_request(self.world, async move |connection| {
                connection.node.gateway.delete_bucket(&name, None).await
            })
            .await;
            self.record_reply(key, Effect::DeleteBucket, call, result.as_ref().err());
            if result != Err(StoreError::BucketNotEmpty)
                && self.accept_result(key, result)?.is_some()
            {
                self.count_event("buckets deleted", 1);
            }
            anyhow::Ok(())
        };
        let write = async {
            self.wait_for_race().await;
            self.put_object(key).await
        };
        futures::try_join!(deletion, write)?;
        self.accept_result(key, retry_request(async |_| self.create_bucket(key).await).await)
            .map(drop)
    }
}
