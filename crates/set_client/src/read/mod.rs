//! Reads objects from any 8 holders.
//!
//! A byte range is cut into windows of 8 to 64 MiB (`window`). Each window is fetched by its own
//! task (`fetch`), from the members that a `plan` selects, and every block is verified before use.
//! `verification` also checks the window against evidence that does not depend on its own shards.
//! A `reader` keeps a bounded number of windows in flight, so memory does not depend on the size
//! of the object. They draw from the node's `ReadBudget`, and shrink when it is short.

pub(crate) mod damage;
pub(crate) mod fetch;
pub(crate) mod inventories;
pub(crate) mod lease;
pub(crate) mod loss;
pub(crate) mod manifest;
pub(crate) mod part_hasher;
pub(crate) mod plan;
pub(crate) mod reader;
pub(crate) mod shard_call;
pub(crate) mod verification;
pub(crate) mod window;

use std::ops::Range;

use barrow_disk_types::IoClass;
use barrow_protocol::StoreError;
use barrow_types::{ObjectData, ObjectInfo, RegisterId, UploadRef};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use md5::{Digest, Md5};

use self::reader::ObjectReader;
use crate::client::SetClient;

/// Verified bytes of an object. After an error the consumer must break its connection.
pub type ObjectStream = BoxStream<'static, Result<Bytes, StoreError>>;

/// Which of the parts that a read covers wholly are also compared with their digests. That finds a
/// part whose shards all agree on wrong bytes, but only at its last window.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PartCheck {
    /// Those that have a CRC. An MD5 costs more CPU time than all the rest of a read.
    CrcOnly,
    All,
}

impl SetClient {
    /// Reads `range`, which lies within `object`. Returns once the first bytes are decoded, so
    /// that an unreadable object fails before the response starts.
    pub async fn read_object(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
        range: Range<u64>,
        check: PartCheck,
    ) -> Result<ObjectStream, StoreError> {
        self.read_in_class(register, object, range, (check, IoClass::Client)).await
    }

    /// Like [`Self::read_object`], in replication's share of the disks. It computes no MD5.
    ///
    /// The stream holds one window of up to 64 MiB outside the clients' budget, so the caller must
    /// limit the number of streams.
    pub async fn read_for_copy(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
        range: Range<u64>,
    ) -> Result<ObjectStream, StoreError> {
        self.read_in_class(register, object, range, (PartCheck::CrcOnly, IoClass::Replication))
            .await
    }

    async fn read_in_class(
        &self,
        register: RegisterId,
        object: &ObjectInfo,
        range: Range<u64>,
        (check, class): (PartCheck, IoClass),
    ) -> Result<ObjectStream, StoreError> {
        if range.is_empty() {
            return Ok(stream::empty().boxed());
        }
        let (manifest_hash, holders) = match &object.data {
            ObjectData::Inline(data) => {
                if object.etag.part_count.is_none() && Md5::digest(data)[..] != object.etag.md5 {
                    let reason = "the object in the key's record does not have its MD5".into();
                    return Err(StoreError::UnreadableRecord { reason });
                }
                let chunk = data.slice(range.start as usize..range.end as usize);
                return Ok(stream::iter([Ok(chunk)]).boxed());
            }
            ObjectData::Sharded { manifest, holders, .. } => (*manifest, holders.get_members()),
        };
        let upload = UploadRef { register, id: object.upload_id };
        let start_reader = async {
            let manifest = self.load_manifest(upload, manifest_hash).await?;
            let mut reader =
                ObjectReader::new(self.clone(), upload, holders, manifest, range, check, class);
            Ok((reader.read_window().await?, reader))
        };
        let (first_chunks, reader) = match start_reader.await {
            Ok(started) => started,
            Err(error) => {
                return Err(Box::pin(self.explain_read_error(register, object, error)).await);
            }
        };
        let later_chunks = stream::try_unfold(reader, |mut reader| async move {
            Ok::<_, StoreError>(reader.read_window().await?.map(|chunks| (chunks, reader)))
        });
        let windows = stream::iter(first_chunks.map(Ok)).chain(later_chunks);
        Ok(windows.map_ok(|chunks| stream::iter(chunks).map(Ok)).try_flatten().boxed())
    }
}
