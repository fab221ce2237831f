//! PutObject: an upload of one part that the client never sees.

use std::collections::BTreeSet;

use barrow_consensus::StartVector;
use barrow_types::{
    ChecksumType, ETag, Manifest, ObjectData, ObjectInfo, ObjectKey, UploadId, UploadRef,
};
use bytes::BytesMut;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::completion::MAX_EPOCH_ATTEMPTS;
use super::registers::repeat_until_outcome_known;
use super::{
    CompletionEpoch, CompletionStart, KeyError, KeyRecord, ManifestReceipts, PartListDigest,
    PublishedObject, PutRequest, WriteConditions,
};
use crate::routing::NodeCall;
use crate::{Body, BodyDigests, Store, StoreError};

/// An object of up to this size is stored in its key's register. Twelve copies of it take no more
/// space than the directories, shard files and manifests of a sharded object do.
pub const MAX_INLINE_SIZE: u64 = 12 * 1024;

impl Store {
    pub async fn put_object(
        &self,
        request: PutRequest,
        body: &mut dyn Body,
    ) -> Result<PublishedObject, StoreError> {
        self.check_bucket_known(&request.key.bucket).await?;
        if body.get_length() <= MAX_INLINE_SIZE {
            self.put_inline(request, body).await
        } else {
            self.put_sharded(request, body).await
        }
    }

    async fn put_inline(
        &self,
        request: PutRequest,
        body: &mut dyn Body,
    ) -> Result<PublishedObject, StoreError> {
        let mut content = BytesMut::with_capacity(body.get_length() as usize);
        while let Some(chunk) = body.read_chunk().await? {
            content.extend_from_slice(&chunk);
        }
        let summary = self.summarize_body(content.len() as u64, body.finish().await?);
        let mut put = Put::new(self, request.key, request.conditions);
        let (id, epoch) = put.begin_upload().await?;
        self.confirm_bucket(&put.key.bucket).await?;
        let data = ObjectData::Inline(content.freeze());
        let object = summary.into_info(id, request.attributes, data);
        put.publish_object(epoch, object, None).await
    }

    async fn put_sharded(
        &self,
        request: PutRequest,
        body: &mut dyn Body,
    ) -> Result<PublishedObject, StoreError> {
        let PutRequest { key, attributes, conditions } = request;
        let started = Instant::now();
        let mut put = Put::new(self, key.clone(), conditions);
        let (upload_id, epoch) = put.begin_upload().await?;
        let part = self.write_only_part(UploadRef::new(&key, upload_id), body).await?;
        let digests = BodyDigests { md5: part.info.md5, checksum: part.info.checksum.clone() };
        let summary = self.summarize_body(part.info.size, digests);

        let manifest = Manifest { key, upload_id, parts: vec![part.info] };
        let mut manifest = self.send_manifest(&manifest, part.holders | part.pending);
        // The disks store the manifest meanwhile.
        self.confirm_bucket(&put.key.bucket).await?;
        manifest.wait_for_quorum().await?;
        manifest.wait_for_stragglers(started.elapsed()).await;
        let receipts = manifest.get_receipts();
        let data = receipts.build_object_data(receipts.get_fence())?;
        let object = summary.into_info(upload_id, attributes, data);
        let published = put.publish_object(epoch, object, Some(receipts)).await?;
        manifest.record_late_holders();
        Ok(published)
    }

    fn summarize_body(&self, size: u64, digests: BodyDigests) -> PublishedObject {
        PublishedObject {
            size,
            etag: ETag { md5: digests.md5, part_count: None },
            checksum: digests.checksum.map(|checksum| (ChecksumType::FullObject, checksum)),
            modified: self.get_timestamp(),
        }
    }
}

/// One running PutObject. Dropping it aborts its upload, unless that was published.
struct Put {
    store: Store,
    key: ObjectKey,
    conditions: WriteConditions,
    nonce: u64,
    unpublished_upload: Option<UploadId>,
}

impl Put {
    fn new(store: &Store, key: ObjectKey, conditions: WriteConditions) -> Self {
        let nonce = store.environment.generate_u64();
        store.namespace.running_puts.0.lock().insert(nonce);
        Self { store: store.clone(), key, conditions, nonce, unpublished_upload: None }
    }

    /// Returns an upload and its running epoch. The caller must then confirm the bucket.
    async fn begin_upload(&mut self) -> Result<(UploadId, CompletionEpoch), StoreError> {
        let Self { store, key, conditions, nonce, .. } = &*self;
        let initiated = store.get_timestamp();
        let begin = |record: &mut KeyRecord| match record.find_upload_by_nonce(*nonce) {
            Some(upload) => Ok((upload.id, upload.epoch)),
            None => record.begin_put(key, *nonce, initiated, store.node, conditions),
        };
        let (id, epoch) = match store.change_key_idempotently(key, begin).await? {
            Err(KeyError::NoSuchKey) => {
                return Err(store.explain_absence(&key.bucket, StoreError::NoSuchKey).await);
            }
            result => result.map_err(convert_error)?,
        };
        self.unpublished_upload = Some(id);
        Ok((id, epoch))
    }

    async fn publish_object(
        &mut self,
        epoch: CompletionEpoch,
        object: ObjectInfo,
        receipts: Option<&ManifestReceipts>,
    ) -> Result<PublishedObject, StoreError> {
        let published = self.run_epochs(epoch, &object, receipts).await?;
        self.unpublished_upload = None;
        Ok(published)
    }

    /// Publishes in `epoch` or, if a DeleteBucket has ended it, in a later one. The holders of a
    /// sharded `object` are those of `receipts` that have not started again by then.
    async fn run_epochs(
        &self,
        mut epoch: CompletionEpoch,
        object: &ObjectInfo,
        receipts: Option<&ManifestReceipts>,
    ) -> Result<PublishedObject, StoreError> {
        let Self { store, key, conditions, .. } = self;
        let (id, digest) = (object.upload_id, PartListDigest::default());
        for _ in 0..MAX_EPOCH_ATTEMPTS {
            let publish = |record: &mut KeyRecord, starts: &StartVector| {
                if record.was_put_published(id) {
                    return Ok(Ok(object.into()));
                }
                let mut object = object.clone();
                if let Some(receipts) = receipts {
                    object.data = receipts.build_object_data(starts)?;
                }
                Ok::<_, StoreError>(record.publish_object(epoch, digest, object, conditions))
            };
            let fence = receipts.map(ManifestReceipts::get_fence);
            let commit_change = || store.change_key_with_fence(key, fence, &publish);
            match repeat_until_outcome_known(commit_change).await?? {
                Err(KeyError::EpochEnded) => {}
                result => return result.map_err(convert_error),
            }
            let begin = |record: &mut KeyRecord| record.begin_completion(id, digest, conditions);
            match store.change_key_idempotently(key, begin).await?.map_err(convert_error)? {
                CompletionStart::Running(upload) => epoch = upload.epoch,
                CompletionStart::Published(published) => return Ok(published),
            }
            store.confirm_bucket(&key.bucket).await?;
        }
        Err(StoreError::Contended)
    }
}

impl Drop for Put {
    fn drop(&mut self) {
        self.store.namespace.running_puts.0.lock().remove(&self.nonce);
        let Some(id) = self.unpublished_upload else { return };
        let (store, key) = (self.store.clone(), self.key.clone());
        // If this fails, garbage collection aborts the upload.
        self.store.environment.spawn_task(async move {
            _ = store.change_key(&key, |record| record.abort_upload(id)).await;
        });
    }
}

/// The client knows of no upload, so errors about one become retryable.
fn convert_error(error: KeyError) -> StoreError {
    match error {
        KeyError::NoSuchUpload | KeyError::TooManyUploads => StoreError::Contended,
        error => error.into(),
    }
}

/// The upload nonces of the PutObjects that this node is running.
#[derive(Default)]
pub(super) struct RunningPuts(Mutex<BTreeSet<u64>>);

/// Asks a gateway whether it is still running the PutObject with this upload id.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsPutRunning(pub UploadId);

impl NodeCall for IsPutRunning {
    const METHOD: &str = "put.is_running";
    type Reply = bool;

    async fn execute(self, store: &Store) -> bool {
        store.namespace.running_puts.0.lock().contains(&self.0.nonce)
    }
}
