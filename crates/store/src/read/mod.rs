//! Reads objects from any 8 holders.
//!
//! A byte range is cut into windows of about 8 MiB (`window`). Each window is fetched by its own
//! task (`fetch`), from the members that a `plan` selects, and every block is verified before use.
//! A `reader` keeps a bounded number of windows in flight, so memory does not depend on the size
//! of the object.

mod fetch;
mod lease;
mod loss;
mod manifest;
mod plan;
mod reader;
mod shard_call;
mod window;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use barrow_types::{ObjectData, ObjectInfo, ObjectKey, UploadRef};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::routing::Router;
use crate::{Store, StoreError};
pub(crate) use fetch::FetchRequest;
pub use loss::Availability;
use reader::ObjectReader;
pub(crate) use window::{Window, WindowShards};

/// Bytes that all readers of a node may fetch before their consumers ask for them.
const NODE_READ_AHEAD_BYTES: usize = 256 << 20;

/// Verified bytes of an object. After an error the consumer must break its connection.
pub type ObjectStream = BoxStream<'static, Result<Bytes, StoreError>>;

impl Store {
    /// Reads `range`, which lies within `object`. Returns once the first bytes are decoded, so
    /// that an unreadable object fails before the response starts.
    pub async fn read_object(
        &self,
        key: &ObjectKey,
        object: &ObjectInfo,
        range: Range<u64>,
    ) -> Result<ObjectStream, StoreError> {
        if range.is_empty() {
            return Ok(stream::empty().boxed());
        }
        let (manifest_hash, holders) = match &object.data {
            ObjectData::Inline(data) => {
                let chunk = data.slice(range.start as usize..range.end as usize);
                return Ok(stream::iter([Ok(chunk)]).boxed());
            }
            ObjectData::Sharded { manifest, holders, .. } => (*manifest, holders.get_members()),
        };
        let upload = UploadRef::new(key, object.upload_id);
        let start_reader = async {
            let manifest = self.load_manifest(upload, manifest_hash).await?;
            let mut reader = ObjectReader::new(self.clone(), upload, holders, manifest, range);
            Ok((reader.read_window().await?, reader))
        };
        let (first_chunks, reader) = match start_reader.await {
            Ok(started) => started,
            Err(error) => return Err(Box::pin(self.explain_read_error(key, object, error)).await),
        };
        let later_chunks = stream::try_unfold(reader, |mut reader| async move {
            Ok::<_, StoreError>(reader.read_window().await?.map(|chunks| (chunks, reader)))
        });
        let windows = stream::iter(first_chunks.map(Ok)).chain(later_chunks);
        Ok(windows.map_ok(|chunks| stream::iter(chunks).map(Ok)).try_flatten().boxed())
    }
}

pub(crate) struct State {
    manifests: Mutex<manifest::ManifestCache>,
    read_ahead_bytes: Arc<Semaphore>,
    /// Moving average of the time that a successful shard read takes.
    typical_latency: Mutex<Duration>,
}

impl Default for State {
    fn default() -> Self {
        Self {
            manifests: Mutex::default(),
            read_ahead_bytes: Arc::new(Semaphore::new(NODE_READ_AHEAD_BYTES)),
            typical_latency: Mutex::default(),
        }
    }
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_stream_call::<shard_call::ReadShard>();
    router.add_disk_call::<manifest::ReadManifest>();
    router.add_disk_call::<lease::RenewLease>();
    router.add_disk_call::<loss::ListFiles>();
}
