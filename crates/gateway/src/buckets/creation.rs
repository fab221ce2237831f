//! CreateBucket. A new bucket needs every set, so that it outlives the loss of any of them.
//!
//! The creation is pending until every set has it. The retry of an interrupted request can therefore
//! tell its bucket from one that is safe already, and the replicator finishes it if no retry comes.

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketInfo, BucketRecord, BucketSettings, BucketSignature};
use barrow_set_client::SetClient;
use futures::future::try_join_all;

use crate::state::Gateway;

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
        // Some clients send CreateBucket before every upload, so that case must not write, and must
        // work while a set is down. An object lock may still be pending, and so cannot be confirmed.
        if settings.object_lock.is_none()
            && let Some(bucket) = self.find_created_bucket(name).await?
        {
            return Ok(bucket);
        }
        // An interrupted format may have formatted enough disks for this request.
        self.cluster.finish_format();
        let bucket = self.locate_bucket(name);
        // While a set is unavailable, the request fails without effect instead of being stuck.
        try_join_all(bucket.active_sets.iter().map(SetClient::check_write_quorum)).await?;
        let created = bucket.home.read_clock().await?;
        let create = |record: &mut BucketRecord| {
            record.begin_creation(name, owner, created, settings);
            record.supersede_retired_homes(bucket.home.generation);
        };
        let previous = bucket.read_home().await?;
        let record = Box::pin(bucket.change_home_in_order(&previous, signature, create)).await?;
        // Another request has changed the record since it was read.
        record.get_bucket().ok_or(StoreError::Contended)?;
        let finish_creation = async {
            let mut latest = record.clone();
            if latest.has_pending_creation() {
                latest = bucket.finish_change(latest).await?;
            }
            self.commit_record(&bucket.name, &latest).await
        };
        Box::pin(finish_creation).await.map_err(|error| {
            tracing::warn!(bucket = name, %error, "the creation of a bucket will finish later");
            StoreError::OutcomeUnknown
        })?;
        self.extract_bucket(name, &record)
    }
}
