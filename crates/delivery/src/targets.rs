//! The webhooks and remotes that a node may call. Only its configuration file names them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use barrow_config::matches_bucket_pattern;
use barrow_protocol::records::{AttributeChange, Destination, Event, SiteId, Stamps};
use barrow_set_client::ObjectStream;
use barrow_types::{
    Checksum, Md5Digest, ObjectInfo, ObjectKey, ObjectLock, PartInfo, PartNumber, Timestamp,
    VersionId,
};
use serde::{Deserialize, Serialize};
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
    /// Makes the client sign by `clock` instead of this node's own, which may be wrong.
    fn set_clock(&self, _clock: Arc<dyn Fn() -> SystemTime + Send + Sync>) {}

    async fn has_versioning(&self, bucket: &str) -> TargetResult<bool>;

    async fn has_object_lock(&self, bucket: &str) -> TargetResult<bool>;

    async fn find_current(&self, key: &ObjectKey) -> TargetResult<RemoteKey>;

    /// Returns `None` unless the version `id` is an object.
    async fn find_object(&self, key: &ObjectKey, id: &str) -> TargetResult<Option<RemoteObject>>;

    /// Returns the versions of `key` that are objects, newest first.
    async fn list_versions(&self, key: &ObjectKey) -> TargetResult<Vec<ListedObject>>;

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

    async fn put_object(
        &self,
        key: &ObjectKey,
        object: &ObjectInfo,
        write: RemoteWrite<'_>,
        body: ObjectStream,
        deadline: Instant,
    ) -> TargetResult<()>;

    /// MinIO ignores the condition of `write`.
    async fn add_delete_marker(
        &self,
        key: &ObjectKey,
        write: RemoteWrite<'_>,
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
        write: RemoteWrite<'_>,
    ) -> TargetResult<()>;

    /// Succeeds if the upload has ended already.
    async fn abort_upload(&self, key: &ObjectKey, upload_id: &str) -> TargetResult<()>;
}

/// The condition and the stamps of a write that adds a version.
#[derive(Clone, Copy)]
pub struct RemoteWrite<'a> {
    /// The write fails with [`TargetError::Outdated`](crate::TargetError::Outdated) if the key has another
    /// current version by then. A plain remote compares only the entity tags of objects.
    pub observed: &'a RemoteKey,
    /// A plain remote does not get them.
    pub stamps: &'a Stamps,
}

/// What HeadObject without a version id shows of a key at a remote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RemoteKey {
    /// `None` for a plain remote, which has no stamps.
    pub site: Option<RemoteSite>,
    pub current: Option<RemoteEntry>,
    /// Of `current`, unless the remote is plain.
    pub unique_id: Option<VersionId>,
}

impl RemoteKey {
    pub fn find_object(&self) -> Option<&RemoteObject> {
        match &self.current {
            Some(RemoteEntry::Object(object)) => Some(object),
            _ => None,
        }
    }
}

/// What a remote with stamps tells about its bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RemoteSite {
    pub id: SiteId,
    /// Whether it has any replication rule.
    pub has_rules: bool,
    pub has_versioning: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RemoteEntry {
    Object(RemoteObject),
    Marker { id: String, stamps: Stamps },
}

impl RemoteEntry {
    pub fn get_id(&self) -> &str {
        match self {
            Self::Object(RemoteObject { id, .. }) | Self::Marker { id, .. } => id,
        }
    }
}

/// What ListObjectVersions shows of an object.
pub struct ListedObject {
    pub id: String,
    pub size: u64,
    /// Without quotes.
    pub etag: String,
}

/// What HeadObject shows of a version at a remote.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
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
    pub modified: Timestamp,
    /// A plain remote shows at most the order.
    pub stamps: Stamps,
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
