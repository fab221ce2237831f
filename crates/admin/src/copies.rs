//! The calls that compare a bucket with its copies, and that refill a lost version from one.

use std::time::Duration;

use barrow_delivery::DeliveryError;
pub use barrow_delivery::{CompareCopies, ComparisonPage};
use barrow_protocol::StoreError;
use barrow_protocol::records::Version;
use barrow_s3::{ErrorCode, Result, S3Error, check_bucket_name};
use barrow_types::ObjectKey;
use serde::{Deserialize, Serialize};

use crate::calls::AdminCall;
use crate::{AdminApi, parse_upload_id};

impl AdminCall for CompareCopies {
    const NAME: &str = "compare-copies";
    const TIMEOUT: Duration = Duration::from_hours(24);
    const IS_REPEATABLE: bool = true;
    type Reply = ComparisonPage;
}

/// Works for a limited time. Repeat it while the reply is [`RefillProgress::Incomplete`].
#[derive(Serialize, Deserialize)]
pub struct RefillObject {
    pub key: ObjectKey,
    pub upload_id: String,
    /// The directories in which further old disks are mounted.
    #[serde(default)]
    pub paths: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefillProgress {
    Complete,
    Incomplete {
        remaining_bytes: u64,
    },
    /// The key no longer has the version.
    Deleted,
    NoCopy,
}

impl AdminCall for RefillObject {
    const NAME: &str = "refill-object";
    const TIMEOUT: Duration = Duration::from_hours(24);
    const IS_REPEATABLE: bool = true;
    type Reply = RefillProgress;
}

impl AdminApi {
    pub(crate) async fn compare_copies(&self, call: CompareCopies) -> Result<ComparisonPage> {
        check_bucket_name(&call.bucket).or(Err(StoreError::NoSuchBucket))?;
        self.node.delivery.compare_copies(call).await.map_err(convert_error)
    }

    pub(crate) async fn refill_object(&self, call: RefillObject) -> Result<RefillProgress> {
        let (key, _) = self.node.gateway.locate_key(&call.key).await?;
        let upload = key.get_upload_ref(parse_upload_id(&call.upload_id)?);
        let Some(version @ Version { object: Some(object), .. }) =
            &key.set.read_version(upload).await?
        else {
            return Ok(RefillProgress::Deleted);
        };
        let copy = self.node.delivery.find_remote_copy(&call.key, version).await;
        let Some(copy) = copy.map_err(convert_error)? else { return Ok(RefillProgress::NoCopy) };
        let read_range = |range| copy.read_range(range);
        let administration = &self.node.administration;
        let mounted = administration.find_mounted_disks(&call.paths).await;
        let mounted = mounted.map_err(crate::retirement::convert_error)?;
        Ok(match administration.refill_object(&key, object, mounted, read_range).await? {
            Some(remaining_bytes) => RefillProgress::Incomplete { remaining_bytes },
            None => RefillProgress::Complete,
        })
    }
}

fn convert_error(error: DeliveryError) -> S3Error {
    match error {
        DeliveryError::Store(error) => error.into(),
        DeliveryError::Unconfigured(reason) => ErrorCode::InvalidRequest.with_message(reason),
        error => ErrorCode::ServiceUnavailable.with_message(error.to_string()),
    }
}
