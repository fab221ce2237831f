//! Changes the quota of a bucket.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::BucketRecord;
use barrow_set_client::Retry;

use crate::state::Gateway;

const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);

impl Gateway {
    /// After success, every set has the quota.
    pub async fn set_bucket_quota(
        &self,
        name: &str,
        quota_bytes: Option<u64>,
    ) -> Result<(), StoreError> {
        let bucket = self.locate_bucket(name);
        let mut retry = Retry::new(&self.environment, "changing the quota", CHANGE_TIMEOUT);
        let changed = loop {
            let record = bucket.finish_change(bucket.read_home().await?).await?;
            record.get_bucket().ok_or(StoreError::NoSuchBucket)?;
            // While a set is unavailable, this fails before the change has any effect.
            self.store_on_sets(&bucket.active_sets, &bucket.name, &record).await?;
            let revision = record.get_revision();
            let change = |record: &mut BucketRecord| record.change_quota(revision, quota_bytes);
            let stored = bucket.change_home_in_order(&record, None, change).await?;
            if stored.get_quota_bytes() == quota_bytes {
                break stored;
            }
            retry.wait_for_next_attempt(StoreError::Contended).await?;
        };
        match self.commit_record(&bucket.name, &changed).await {
            // A successor of the home may have started from the previous quota.
            Ok(merged) if merged.get_home_generation() == changed.get_home_generation() => Ok(()),
            _ => Err(StoreError::OutcomeUnknown),
        }
    }
}
