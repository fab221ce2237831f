//! PutObject: an upload of one part that the client never sees.

use std::collections::BTreeSet;

use barrow_consensus::StartVector;
use barrow_types::{ChecksumType, ETag, Manifest, ObjectData, ObjectInfo, UploadId, UploadRef};
use bytes::BytesMut;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::completion::MAX_EPOCH_ATTEMPTS;
use super::put_rules::PutAttempt;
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
        let mut put = Put::new(self, request, body.get_length());
        if body.get_length() <= MAX_INLINE_SIZE {
            put.store_inline(body).await
        } else {
            put.store_sharded(body).await
        }
    }
}

/// One running PutObject. Dropping it aborts its upload, unless that was published.
struct Put {
    store: Store,
    request: PutRequest,
    attempt: PutAttempt,
    unpublished_upload: Option<UploadId>,
}

impl Put {
    fn new(store: &Store, request: PutRequest, size: u64) -> Self {
        let nonce = store.environment.generate_u64();
        store.namespace.running_puts.0.lock().insert(nonce);
        let attempt =
            PutAttempt { nonce, initiated: store.get_timestamp(), gateway: store.node, size };
        Self { store: store.clone(), request, attempt, unpublished_upload: None }
    }

    async fn store_inline(&mut self, body: &mut dyn Body) -> Result<PublishedObject, StoreError> {
        let mut content = BytesMut::with_capacity(body.get_length() as usize);
        while let Some(chunk) = body.read_chunk().await? {
            content.extend_from_slice(&chunk);
        }
        let summary = self.summarize_body(body.finish().await?);
        let Some((id, epoch)) = self.begin_upload().await? else {
            return self.confirm_repeat(&summary).await;
        };
        self.store.confirm_bucket(&self.request.key.bucket).await?;
        let data = ObjectData::Inline(content.freeze());
        let object = summary.into_info(id, self.request.attributes.clone(), data);
        self.publish_object(epoch, object, None).await
    }

    async fn store_sharded(&mut self, body: &mut dyn Body) -> Result<PublishedObject, StoreError> {
        let started = Instant::now();
        let Some((upload_id, epoch)) = self.begin_upload().await? else {
            while body.read_chunk().await?.is_some() {}
            return self.confirm_repeat(&self.summarize_body(body.finish().await?)).await;
        };
        let Self { store, request: PutRequest { key, attributes, .. }, .. } = &*self;
        let part = store.write_only_part(UploadRef::new(key, upload_id), body).await?;
        let digests = BodyDigests { md5: part.info.md5, checksum: part.info.checksum.clone() };
        let summary = self.summarize_body(digests);

        let manifest = Manifest { key: key.clone(), upload_id, parts: vec![part.info] };
        let mut manifest = store.send_manifest(&manifest, part.holders | part.pending);
        // The disks store the manifest meanwhile.
        store.confirm_bucket(&key.bucket).await?;
        manifest.wait_for_quorum().await?;
        manifest.wait_for_stragglers(started.elapsed()).await;
        let receipts = manifest.get_receipts();
        let data = receipts.build_object_data(receipts.get_fence())?;
        let object = summary.into_info(upload_id, attributes.clone(), data);
        let published = self.publish_object(epoch, object, Some(receipts)).await?;
        manifest.record_late_holders();
        Ok(published)
    }

    fn summarize_body(&self, digests: BodyDigests) -> PublishedObject {
        PublishedObject {
            size: self.attempt.size,
            etag: ETag { md5: digests.md5, part_count: None },
            checksum: digests.checksum.map(|checksum| (ChecksumType::FullObject, checksum)),
            modified: self.attempt.initiated,
        }
    }

    /// Returns an upload and its running epoch, or `None` for a repeated request. The caller must
    /// confirm the bucket before it publishes the upload.
    async fn begin_upload(&mut self) -> Result<Option<(UploadId, CompletionEpoch)>, StoreError> {
        let Self { store, request, attempt, .. } = &*self;
        let begin = |record: &mut KeyRecord| request.begin_attempt(record, *attempt);
        let upload = match store.change_key_idempotently(&request.key, begin).await? {
            Err(KeyError::NoSuchKey) => {
                return Err(store
                    .explain_absence(&request.key.bucket, StoreError::NoSuchKey)
                    .await);
            }
            result => result.map_err(convert_error)?,
        };
        self.unpublished_upload = upload.map(|(id, _)| id);
        Ok(upload)
    }

    async fn confirm_repeat(&self, body: &PublishedObject) -> Result<PublishedObject, StoreError> {
        let confirm = |record: &mut KeyRecord| self.request.confirm_repeat(record, body);
        self.store.change_key_idempotently(&self.request.key, confirm).await?.map_err(convert_error)
    }

    /// Publishes in `epoch` or, if a DeleteBucket has ended it, in a later one. The holders of a
    /// sharded `object` are those of `receipts` that have not started again by then.
    async fn publish_object(
        &mut self,
        mut epoch: CompletionEpoch,
        object: ObjectInfo,
        receipts: Option<&ManifestReceipts>,
    ) -> Result<PublishedObject, StoreError> {
        let Self { store, request, unpublished_upload, .. } = self;
        let (key, id) = (&request.key, object.upload_id);
        for _ in 0..MAX_EPOCH_ATTEMPTS {
            let publish = |record: &mut KeyRecord, starts: &StartVector| {
                let mut object = object.clone();
                if let Some(receipts) = receipts.filter(|_| record.find_upload(id).is_some()) {
                    object.data = receipts.build_object_data(starts)?;
                }
                let result = request.publish_attempt(record, epoch, &object);
                // The upload remains after a refusal, and after the answer of another attempt.
                Ok::<_, StoreError>((result, record.find_upload(id).is_some()))
            };
            let fence = receipts.map(ManifestReceipts::get_fence);
            let commit_change = || store.change_key_with_fence(key, fence, &publish);
            let (result, is_unfinished) = repeat_until_outcome_known(commit_change).await??;
            *unpublished_upload = is_unfinished.then_some(id);
            if result != Err(KeyError::EpochEnded) {
                return result.map_err(convert_error);
            }
            // Only the publication evaluates the conditions, since it records the answer.
            let begin = |record: &mut KeyRecord| {
                record.begin_completion(id, PartListDigest::default(), &WriteConditions::default())
            };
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
        self.store.namespace.running_puts.0.lock().remove(&self.attempt.nonce);
        let Some(id) = self.unpublished_upload else { return };
        let (store, key) = (self.store.clone(), self.request.key.clone());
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
