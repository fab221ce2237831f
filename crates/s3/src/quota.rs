//! Refuses new objects and uploads in a bucket that has exceeded its quota.
//!
//! Parts and Complete are never checked, so a master that has begun always finishes.

use barrow_protocol::records::Invocation;

use crate::error::{ErrorCode, Result};
use crate::request::Request;

impl Request {
    /// A request whose `invocation` has already published its object passes, and so gets that result
    /// again. That object may be what has filled the bucket.
    pub async fn check_quota(&self, invocation: Option<Invocation>) -> Result<()> {
        let (gateway, bucket) = (self.get_gateway(), &self.target.bucket);
        if gateway.is_within_quota(bucket) {
            return Ok(());
        }
        // A request with a body has no permit yet.
        let _permit = match self.get_pool_permit() {
            None => Some(self.enter_pool(&self.service.pools.metadata, self.get_set()).await?),
            Some(_) => None,
        };
        let deadline = self.get_outage_deadline(self.arrival);
        let search = Box::pin(self.wait_for_read(deadline, || gateway.find_exceeded_quota(bucket)));
        let Some(usage) = search.await? else { return Ok(()) };
        if let Some(invocation) = invocation
            && Box::pin(gateway.find_published_object(&self.target, invocation)).await?.is_some()
        {
            return Ok(());
        }
        // Only a valid key may learn the bucket's size.
        self.check_revocations().await?;
        Err(ErrorCode::QuotaExceeded.with_message(format!(
            "The bucket {bucket:?} uses {} of its quota of {} bytes, including noncurrent versions \
             and open uploads.",
            usage.used_bytes, usage.quota_bytes
        )))
    }
}
