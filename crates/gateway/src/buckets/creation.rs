//! CreateBucket. It needs only the bucket's home, because no request trusts a copy without a bucket.
//! Object lock needs every set, like a change of settings, so that it outlives the loss of the home.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketInfo, BucketRecord, BucketSettings, BucketSignature};
use barrow_set_client::SetClient;
use futures::future::try_join_all;
use tokio::time::timeout;

use crate::state::Gateway;

/// How long CreateBucket waits for the other sets. The replicator supplies those that are late.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);

impl Gateway {
    pub async fn create_bucket(&self, name: &str, owner: &str) -> Result<BucketInfo, StoreError> {
        self.create_bucket_with_settings(name, owner, &BucketSettings::default(), None).await
    }

    /// An existing bucket keeps its settings.
    pub async fn create_bucket_with_settings(
        &self,
        name: &str,
        owner: &str,
        settings: &BucketSettings,
        signature: Option<&BucketSignature>,
    ) -> Result<BucketInfo, StoreError> {
        if settings.object_lock.is_none() {
            return self.create_bucket_on_home(name, owner, settings, signature).await;
        }
        let bucket = self.locate_bucket(name);
        try_join_all(bucket.active_sets.iter().map(SetClient::check_write_quorum)).await?;
        let created = self.create_bucket_on_home(name, owner, settings, signature).await?;
        let commit = async { self.commit_record(&bucket.name, &bucket.read_home().await?).await };
        commit.await.map(|_| created).map_err(|error| {
            tracing::warn!(bucket = name, %error, "a set lacks a new bucket with object lock");
            StoreError::OutcomeUnknown
        })
    }

    async fn create_bucket_on_home(
        &self,
        name: &str,
        owner: &str,
        settings: &BucketSettings,
        signature: Option<&BucketSignature>,
    ) -> Result<BucketInfo, StoreError> {
        // Some clients send CreateBucket before every upload, so that case must not write, and must
        // work without the bucket's home. It may also be the retry that acknowledges the creation,
        // so 9 disks must have it.
        match self.get_durable_bucket(name).await {
            Err(StoreError::NoSuchBucket) => {}
            result => return result,
        }
        // An interrupted format may have formatted enough disks for this request.
        self.cluster.finish_format();
        let bucket = self.locate_bucket(name);
        let created = bucket.home.read_clock().await?;
        let create = |record: &mut BucketRecord| {
            record.create_bucket(name, owner, created, settings);
            record.supersede_retired_homes(bucket.home.generation);
        };
        let previous = bucket.read_home().await?;
        let record = Box::pin(bucket.change_home_in_order(&previous, signature, create)).await?;
        // Another request has changed the record since it was read.
        record.get_bucket().ok_or(StoreError::Contended)?;
        let copying = self.store_on_sets(&bucket.active_sets, &bucket.name, &record);
        _ = timeout(COPY_TIMEOUT, copying).await;
        self.extract_bucket(name, &record)
    }
}
