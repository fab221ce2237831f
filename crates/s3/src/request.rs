//! An authenticated request, and the checks of its key's rights.

use std::net::IpAddr;
use std::pin::pin;
use std::str::FromStr;
use std::sync::Arc;

use barrow_config::{AccessKey, Right};
use barrow_gateway::{Gateway, MIN_START_TIMEOUT, OpenObject, RequestWatch};
use barrow_protocol::records::{BucketInfo, BucketSettings};
use barrow_set_client::SetClient;
use barrow_types::{MAX_PART_COUNT, ObjectKey, PartNumber, SetId, UploadId, VersionId};
use http::request::Parts;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::audit::AuditRecord;
use crate::error::{ErrorCode, Result, S3Error};
use crate::isolation::IsolationWatch;
use crate::operation::Operation;
use crate::protocol::client::ClientProfile;
use crate::protocol::headers::HeaderMapExt;
use crate::protocol::query::Query;
use crate::protocol::values::{parse_flag, parse_keyword};
use crate::protocol::versions::parse_version_id;
use crate::request_id::RequestId;
use crate::state::Service;

/// Everything about a request except its body.
pub(crate) struct Request {
    pub id: RequestId,
    pub arrival: Instant,
    pub client: IpAddr,
    pub profile: &'static ClientProfile,
    pub head: Parts,
    pub query: Query,
    /// The key is empty in a request for a bucket, and so is the bucket in ListBuckets.
    pub target: ObjectKey,
    pub access_key: AccessKey,
    pub audit: Arc<AuditRecord>,
    /// Observes whether the client of a change is still waiting.
    pub watch: Arc<RequestWatch>,
    /// Is cancelled if the operation is detached, and its client no longer waits.
    pub client_left: CancellationToken,
    pub isolation: IsolationWatch,
    pub service: Arc<Service>,
}

impl Request {
    pub fn get_gateway(&self) -> &Arc<Gateway> {
        &self.service.gateway
    }

    pub fn get_header(&self, name: &str) -> Result<Option<&str>> {
        self.head.headers.get_text(name)
    }

    pub fn parse_header<T: FromStr>(&self, name: &str) -> Result<Option<T>> {
        let parse = |text: &str| text.parse().map_err(|_| S3Error::from_invalid_value(name, text));
        self.get_header(name)?.map(parse).transpose()
    }

    pub fn parse_flag(&self, name: &str) -> Result<bool> {
        parse_flag(name, self.get_header(name)?)
    }

    pub fn parse_keyword<T: Copy>(&self, name: &str, keywords: &[(&str, T)]) -> Result<Option<T>> {
        parse_keyword(name, self.get_header(name)?, keywords)
    }

    pub async fn get_bucket_settings(&self) -> Result<BucketSettings> {
        Ok(self.get_gateway().get_bucket_settings(&self.target.bucket).await?)
    }

    pub async fn get_bucket(&self) -> Result<BucketInfo> {
        Ok(self.get_gateway().get_bucket(&self.target.bucket).await?)
    }

    pub fn get_version_id(&self) -> Result<Option<VersionId>> {
        parse_version_id("versionId", self.query.get_value("versionId"))
    }

    /// Looks up the version that the request names, or the current object.
    pub async fn open_target(&self) -> Result<OpenObject> {
        let lookup = pin!(self.get_gateway().open_version(&self.target, self.get_version_id()?));
        Ok(self.read_with_timeout(MIN_START_TIMEOUT, lookup).await?)
    }

    pub fn get_upload_id(&self) -> Result<UploadId> {
        let text = self.query.get_value("uploadId").unwrap_or_default();
        let message = || format!("The upload {text:?} does not exist.");
        text.parse().map_err(|_| ErrorCode::NoSuchUpload.with_message(message()))
    }

    pub fn get_part_number(&self) -> Result<PartNumber> {
        let text = self.query.get_value("partNumber").unwrap_or_default();
        let number = text.parse().ok().filter(|number| (1..=MAX_PART_COUNT).contains(number));
        number.ok_or_else(|| {
            let message = format!("partNumber is {text:?}, but must be 1 to {MAX_PART_COUNT}.");
            ErrorCode::InvalidArgument.with_message(message)
        })
    }

    pub fn authorize_operation(&self, operation: Operation) -> Result<()> {
        let (id, bucket) = (&self.access_key.id, &self.target.bucket);
        match operation.get_required_right() {
            // A listing returns only keys that start with its prefix.
            Some(Right::List) => {
                let prefix = self.query.get_value("prefix").unwrap_or_default();
                self.require_right(&ObjectKey::new(bucket, prefix), Right::List)
            }
            Some(right) => self.require_right(&self.target, right),
            None if operation.needs_whole_bucket()
                && !self.access_key.has_right_for_all_keys(bucket) =>
            {
                Err(ErrorCode::AccessDenied.with_message(format!(
                    "{} needs a right in the whole bucket {bucket:?}, and the key {id} has none.",
                    operation.get_name()
                )))
            }
            None if bucket.is_empty() || self.access_key.has_any_right(bucket) => Ok(()),
            None => Err(ErrorCode::AccessDenied
                .with_message(format!("The key {id} has no rights in the bucket {bucket:?}."))),
        }
    }

    /// An empty key in `target` stands for the whole bucket.
    pub fn require_right(&self, target: &ObjectKey, right: Right) -> Result<()> {
        let ObjectKey { bucket, key } = target;
        if self.access_key.has_right(bucket, key, right) {
            return Ok(());
        }
        let scope = match self.access_key.has_right_for_some_keys(bucket, &[right]) {
            true if right == Right::List => format!(" for the prefix {key:?}"),
            true => format!(" for {key:?}"),
            false => String::new(),
        };
        let id = &self.access_key.id;
        Err(ErrorCode::AccessDenied.with_message(format!(
            "The key {id} lacks the {right} right{scope} in the bucket {bucket:?}."
        )))
    }
}

impl Request {
    pub fn get_set(&self) -> SetId {
        self.guess_set().id
    }

    pub(crate) fn guess_set(&self) -> SetClient {
        self.get_gateway().guess_owner(&self.target, self.get_upload_id().ok()).set
    }
}
