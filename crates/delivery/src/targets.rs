//! The webhooks and remotes that a node may call. Only its configuration file names them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use barrow_config::matches_bucket_pattern;
use barrow_protocol::records::{AttributeChange, Destination, Event};
use barrow_set_client::ObjectStream;
use barrow_types::{Checksum, Md5Digest, ObjectInfo, ObjectKey, ObjectLock, PartInfo, PartNumber};
use tokio::time::Instant;

use crate::error::{DeliveryError, DeliveryResult, TargetResult};
use crate::replication::Transfers;

#[async_trait]
pub trait Webhook: Send + Sync {
    /// Succeeds if the receiver has acknowledged `event`.
    async fn send_event(&self, key: &ObjectKey, event: &Event) -> TargetResult<()>;

    async fn send_test_event(&self, bucket: &str) -> TargetResult<()>;
}

/// The S3 operations that replication needs. Each makes one attempt. Keys have the remote's bucket.
///
/// The remote refuses a request that arrives after its `deadline`.
#[async_trait]
pub trait Remote: Send + Sync {
    async fn has_versioning(&self, bucket: &str) -> TargetResult<bool>;

    async fn has_object_lock(&self, bucket: &str) -> TargetResult<bool>;

    /// Describes the version `id`, or the current one. Returns `None` unless that is an object.
    async fn find_object(
        &self,
        key: &ObjectKey,
        id: Option<&str>,
    ) -> TargetResult<Option<RemoteObject>>;

    /// Returns the id and size of each version of `key` that is an object.
    async fn list_versions(&self, key: &ObjectKey) -> TargetResult<Vec<(String, u64)>>;

    /// `range` is not empty.
    async fn read_range(
        &self,
        key: &ObjectKey,
        id: &str,
        range: Range<u64>,
    ) -> TargetResult<ObjectStream>;

    async fn read_tags(&self, key: &ObjectKey, id: &str) -> TargetResult<BTreeMap<String, String>>;

    async fn change_attributes(
        &self,
        key: &ObjectKey,
        id: &str,
        change: &AttributeChange,
        deadline: Instant,
    ) -> TargetResult<()>;

    /// Fails unless the key's current object has the entity tag of `replaced`, or is absent for `None`.
    async fn put_object(
        &self,
        key: &ObjectKey,
        object: &ObjectInfo,
        replaced: Option<&RemoteObject>,
        body: ObjectStream,
        deadline: Instant,
    ) -> TargetResult<()>;

    /// Should fail unless the key's current object has the entity tag of `replaced`. MinIO ignores that.
    async fn add_delete_marker(
        &self,
        key: &ObjectKey,
        replaced: &RemoteObject,
        deadline: Instant,
    ) -> TargetResult<()>;

    /// Returns the id of an upload with the attributes and the kind of checksum of `object`.
    async fn create_upload(&self, key: &ObjectKey, object: &ObjectInfo) -> TargetResult<String>;

    async fn list_parts(
        &self,
        key: &ObjectKey,
        upload_id: &str,
    ) -> TargetResult<BTreeMap<PartNumber, Md5Digest>>;

    async fn upload_part(
        &self,
        key: &ObjectKey,
        upload_id: &str,
        part: &PartInfo,
        body: ObjectStream,
    ) -> TargetResult<()>;

    async fn complete_upload(
        &self,
        key: &ObjectKey,
        upload_id: &str,
        object: &ObjectInfo,
        parts: &[PartInfo],
    ) -> TargetResult<()>;

    /// Succeeds if the upload has ended already.
    async fn abort_upload(&self, key: &ObjectKey, upload_id: &str) -> TargetResult<()>;
}

/// What HeadObject shows of a version at a remote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RemoteObject {
    /// `null` if the bucket's versioning was not enabled.
    pub id: String,
    pub size: u64,
    /// Without quotes.
    pub etag: String,
    pub checksums: Vec<Checksum>,
    /// The id of the version that it is a copy of.
    pub source_id: Option<String>,
    pub has_tags: bool,
    pub lock: ObjectLock,
}

pub struct WebhookTarget {
    pub client: Box<dyn Webhook>,
    /// The buckets that may use the webhook.
    pub bucket_patterns: Vec<String>,
}

pub struct RemoteTarget {
    pub client: Box<dyn Remote>,
    /// The remote's bucket for each bucket that may use it.
    pub buckets: BTreeMap<String, String>,
    pub transfers: Transfers,
}

/// By name.
#[derive(Clone, Default)]
pub struct Targets {
    pub webhooks: BTreeMap<String, Arc<WebhookTarget>>,
    pub remotes: BTreeMap<String, Arc<RemoteTarget>>,
}

impl Targets {
    pub(crate) fn is_empty(&self) -> bool {
        self.webhooks.is_empty() && self.remotes.is_empty()
    }

    pub(crate) fn get_webhook(
        &self,
        name: &str,
        bucket: &str,
    ) -> DeliveryResult<Arc<WebhookTarget>> {
        let reason = match self.webhooks.get(name) {
            Some(it) if it.bucket_patterns.iter().any(|it| matches_bucket_pattern(it, bucket)) => {
                return Ok(it.clone());
            }
            Some(_) => format!("webhooks.{name}.buckets does not match the bucket {bucket}"),
            None => format!("the configuration file has no webhooks.{name}"),
        };
        Err(DeliveryError::Unconfigured(reason))
    }

    pub(crate) fn get_remote(
        &self,
        Destination { remote: name, bucket }: &Destination,
        source_bucket: &str,
    ) -> DeliveryResult<Arc<RemoteTarget>> {
        let reason = match self.remotes.get(name) {
            Some(it) if it.buckets.get(source_bucket) == Some(bucket) => return Ok(it.clone()),
            Some(_) => format!("remotes.{name}.buckets.{source_bucket} is not {bucket:?}"),
            None => format!("the configuration file has no remotes.{name}"),
        };
        Err(DeliveryError::Unconfigured(reason))
    }
}
