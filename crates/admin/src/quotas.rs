//! The calls that get and set a bucket's quota, and that measure a prefix.

use std::time::Duration;

use barrow_gateway::{ListEntry, ListRequest};
use barrow_protocol::StoreError;
use barrow_protocol::usage::Usage;
use barrow_s3::{ErrorCode, Result, check_bucket_name};
use http::Method;
use serde::{Deserialize, Serialize};

use crate::AdminApi;
use crate::calls::AdminCall;

const PAGE_SIZE: usize = 1000;

#[derive(Serialize, Deserialize)]
pub struct GetQuota {
    pub bucket: String,
}

impl AdminCall for GetQuota {
    const NAME: &str = "get-quota";
    const METHOD: Method = Method::GET;
    type Reply = Option<u64>;
}

#[derive(Serialize, Deserialize)]
pub struct SetQuota {
    pub bucket: String,
    /// `None` removes the quota.
    pub quota_bytes: Option<u64>,
}

impl AdminCall for SetQuota {
    const NAME: &str = "set-quota";
    type Reply = ();
}

/// Lists every version under the prefix, so it takes as long as that listing.
#[derive(Serialize, Deserialize)]
pub struct MeasurePrefix {
    pub bucket: String,
    pub prefix: String,
}

impl AdminCall for MeasurePrefix {
    const NAME: &str = "measure-prefix";
    const METHOD: Method = Method::GET;
    const TIMEOUT: Duration = Duration::from_hours(24);
    type Reply = Usage;
}

impl AdminApi {
    pub(crate) async fn get_quota(&self, GetQuota { bucket }: GetQuota) -> Result<Option<u64>> {
        check_bucket_name(&bucket).or(Err(StoreError::NoSuchBucket))?;
        self.node.gateway.get_bucket(&bucket).await?;
        Ok(self.node.gateway.get_bucket_quota(&bucket).await?)
    }

    pub(crate) async fn set_quota(&self, SetQuota { bucket, quota_bytes }: SetQuota) -> Result<()> {
        check_bucket_name(&bucket).or(Err(StoreError::NoSuchBucket))?;
        Ok(self.node.gateway.set_bucket_quota(&bucket, quota_bytes).await?)
    }

    pub(crate) async fn measure_prefix(&self, call: MeasurePrefix) -> Result<Usage> {
        let MeasurePrefix { bucket, prefix } = call;
        check_bucket_name(&bucket).or(Err(StoreError::NoSuchBucket))?;
        let mut usage = Usage::default();
        let list = self.node.administration.list_uploads(usize::MAX).await;
        if !list.unavailable_sets.is_empty() || list.uploads.len() < list.upload_count {
            let message = "Not all open uploads can be listed; see `barrow admin uploads`.";
            return Err(ErrorCode::ServiceUnavailable.with_message(message));
        }
        let name_prefix = format!("{bucket}/{prefix}");
        for upload in list.uploads.iter().filter(|upload| upload.name.starts_with(&name_prefix)) {
            if upload.common_holder_count.is_none() {
                let message = "Not all open uploads have been examined yet. Repeat the command.";
                return Err(ErrorCode::ServiceUnavailable.with_message(message));
            }
            if upload.part_count > 0 {
                usage.uploads.add_object(upload.size);
            }
        }

        let mut request = ListRequest { bucket, prefix, limit: PAGE_SIZE, ..Default::default() };
        let mut version_marker = None;
        loop {
            let page = self.node.gateway.list_versions(&request, version_marker).await?;
            for entry in page.entries {
                let ListEntry::Key(key, version) = entry else { continue };
                let totals =
                    if version.is_latest { &mut usage.current } else { &mut usage.noncurrent };
                if let Some(object) = version.object {
                    totals.add_object(object.size);
                }
                request.start_after = key;
                version_marker = Some(version.marker);
            }
            if !page.is_truncated {
                return Ok(usage);
            }
        }
    }
}
