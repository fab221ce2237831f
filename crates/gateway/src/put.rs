//! PutObject: an upload of one part that the client never sees.

use std::slice::from_ref;
use std::sync::Arc;

use barrow_admission::Permit;
use barrow_consensus::StartVector;
use barrow_hashing::{combine_crc64s, compute_additional_crc64};
use barrow_protocol::StoreError;
use barrow_protocol::messages::IsPutRunning;
use barrow_protocol::records::{
    ChangeSource, CompletionEpoch, CompletionStart, KeyError, KeyRecord, ManifestReceipts,
    PartListDigest, PublishedObject, UploadKind, WriteConditions,
};
use barrow_set_client::{Body, Crc64, Retry, SetClient, VerifiedDigests, report_memory_error};
use barrow_types::version::Feature;
use barrow_types::{
    Checksum, ChecksumType, ETag, Manifest, Md5Digest, ObjectData, ObjectInfo, RegisterId,
    Timestamp, UploadId,
};
use bytes::BytesMut;
use futures::future::join_all;
use tokio::time::Instant;

use crate::located_key::{CONTENTION_TIMEOUT, LocatedKey, repeat_until_outcome_known};
use crate::permits::{BodyRequest, BodyWrite, UploadChecksum, WriteError};
use crate::policy::PolicyReading;
use crate::put_manifest::PutManifest;
use crate::put_rules::{PutAttempt, PutView};
use crate::requests::PutRequest;
use crate::state::Gateway;

/// An object of up to this size is stored in its key's register. Twelve copies of it take no more
/// space than the directories, shard files and manifests of a sharded object do.
pub const MAX_INLINE_SIZE: u64 = 12 * 1024;
/// Clients download an object of this size in ranges and resume it, so it waits for an HTTP date of
/// its own. A smaller one does not, since its key could then be overwritten only once a second.
const MIN_RESUMABLE_SIZE: u64 = 5 << 20;
/// How many uploads a request checks if its key has too many.
const CHECKED_UPLOAD_COUNT: usize = 16;

impl Gateway {
    pub async fn put_object(
        self: &Arc<Self>,
        request: PutRequest,
        body: BodyRequest<'_>,
    ) -> Result<PublishedObject, WriteError> {
        // A stale entry would make the request wait in the queue of the wrong set.
        Box::pin(self.read_cached_owner(&self.locate_home(&request.key))).await;
        let put = Put::new(self, request);
        self.write_with_permit(None, body, put).await
    }

    /// Aborts those of the oldest PutObjects of `key` that their gateways do not confirm. One whose
    /// gateway is only cut off fails with a retryable error.
    pub(crate) async fn abort_interrupted_puts(&self, key: &LocatedKey) -> Result<(), StoreError> {
        let record = key.read_record().await?;
        let mut checks = Vec::new();
        for upload in record.get_uploads() {
            if let (UploadKind::Put { gateway }, ..CHECKED_UPLOAD_COUNT) =
                (&upload.kind, checks.len())
            {
                checks.push(async move {
                    let reply = self.cluster.call_node(*gateway, &IsPutRunning(upload.id)).await;
                    (!reply.unwrap_or(false)).then_some(upload.id)
                });
            }
        }
        let ids = join_all(checks).await;
        key.change_record(|record| ids.iter().flatten().for_each(|&id| _ = record.abort_upload(id)))
            .await
    }
}

/// One running PutObject. Dropping it aborts its upload, unless that was published.
struct Put {
    gateway: Arc<Gateway>,
    /// The owner, once the upload has begun.
    key: LocatedKey,
    request: PutRequest,
    attempt: PutAttempt,
    /// When the request got its last permit.
    started_at: Instant,
    /// The upload and its first epoch. A request that returns to the queue keeps them.
    unpublished_upload: Option<(UploadId, CompletionEpoch)>,
    /// The date of an earlier version whose second a sharded object must not share.
    previous_date: Option<Timestamp>,
}

impl BodyWrite for Put {
    type Output = PublishedObject;

    fn get_set(&self) -> &SetClient {
        &self.key.set
    }

    fn find_contended_key(&self) -> Option<RegisterId> {
        Some(self.key.register).filter(|&register| self.key.set.is_contended(register))
    }

    async fn open_target(&mut self) -> Result<Option<UploadChecksum>, StoreError> {
        self.gateway.check_bucket_known(&self.request.key.bucket).await.map(|()| None)
    }

    async fn write_body(
        &mut self,
        permit: &Arc<Permit>,
        body: &mut dyn Body,
    ) -> Result<PublishedObject, StoreError> {
        self.started_at = Instant::now();
        self.attempt.size = body.get_length();
        self.attempt.initiated = self.gateway.environment.get_timestamp();
        if self.attempt.size <= MAX_INLINE_SIZE {
            self.store_inline(permit, body).await
        } else {
            self.store_sharded(permit, body).await
        }
    }
}

impl Put {
    fn new(gateway: &Arc<Gateway>, mut request: PutRequest) -> Self {
        request.source_id.take_if(|_| !gateway.cluster.versions.has_feature(Feature::COPY_SOURCES));
        let nonce = gateway.environment.generate_u64();
        gateway.running_puts.0.lock().insert(nonce);
        // The time and the size are set once the request has a permit.
        let attempt =
            PutAttempt { nonce, initiated: Timestamp(0), gateway: gateway.cluster.node, size: 0 };
        let key = gateway.guess_owner(&request.key, None);
        Self {
            gateway: gateway.clone(),
            key,
            request,
            attempt,
            started_at: Instant::now(),
            unpublished_upload: None,
            previous_date: None,
        }
    }

    async fn store_inline(
        &mut self,
        permit: &Permit,
        body: &mut dyn Body,
    ) -> Result<PublishedObject, StoreError> {
        let mut content = BytesMut::with_capacity(body.get_length() as usize);
        while let Some(chunk) = body.read_chunk().await? {
            content.extend_from_slice(&chunk);
        }
        let VerifiedDigests { md5, checksum, crc64 } = body.finish().await?;
        let summary = self.summarize_body(md5, checksum.or(Some(crc64.into())));
        let Some((id, epoch)) = self.begin_upload().await? else {
            return self.confirm_repeat(&summary).await;
        };
        let policy = self.gateway.read_policy(&self.key).await?;
        body.repeat_key_check().await?;
        if Crc64::from_bytes(&content) != crc64 {
            return Err(report_memory_error());
        }
        let data = ObjectData::Inline(content.freeze());
        let object = summary.into_info(id, self.request.attributes.clone(), data);
        permit.record_commit();
        self.publish_object(epoch, policy, object, None, body).await
    }

    async fn store_sharded(
        &mut self,
        permit: &Permit,
        body: &mut dyn Body,
    ) -> Result<PublishedObject, StoreError> {
        let Some((upload_id, epoch)) = self.begin_upload().await? else {
            while body.read_chunk().await?.is_some() {}
            let VerifiedDigests { md5, checksum, crc64 } = body.finish().await?;
            let checksum = checksum.or(Some(crc64.into()));
            return self.confirm_repeat(&self.summarize_body(md5, checksum)).await;
        };
        let (upload, transfer_start) = (self.key.get_upload_ref(upload_id), Instant::now());
        let (part, hint_trigger) = self.key.set.write_only_part(upload, permit, body).await?;
        if let Some(watch) = &self.request.watch {
            watch.record_transfer(transfer_start.elapsed());
        }
        let Self { gateway, key, request: PutRequest { attributes, .. }, .. } = &*self;
        let checksum = part.info.checksum.clone().or_else(|| combine_crc64s(from_ref(&part.info)));
        let summary = self.summarize_body(part.info.md5, checksum);
        let additional_crc64 = compute_additional_crc64(&summary.checksum, from_ref(&part.info));

        let content = Manifest::new(key.name.clone(), upload_id, vec![part.info.clone()]);
        let mut manifest = PutManifest::send_manifest(key, content, part.holders | part.pending);
        // The disks store the manifest meanwhile.
        let policy = gateway.read_policy(key).await?;
        manifest.wait_for_quorum().await?;
        let receipts = manifest.stored.get_receipts();
        let data = receipts.build_object_data(receipts.get_fence())?;
        manifest.stored.wait_for_stragglers(self.started_at.elapsed()).await;
        if let Some(delay) = policy.find_date_delay(self.previous_date) {
            // The body is stored, so other bodies need not share this wait.
            permit.release_permit();
            tokio::time::sleep(delay).await;
        }
        body.repeat_key_check().await?;
        let mut object = summary.into_info(upload_id, attributes.clone(), data);
        object.additional_crc64 = additional_crc64;
        permit.record_commit();
        let published =
            self.publish_object(epoch, policy, object, Some(&mut manifest), body).await?;
        manifest.stored.record_late_holders();
        hint_trigger.create_hints(part.info);
        Ok(published)
    }

    fn summarize_body(&self, md5: Md5Digest, checksum: Option<Checksum>) -> PublishedObject {
        PublishedObject {
            size: self.attempt.size,
            etag: ETag { md5, part_count: None },
            checksum: checksum.map(|checksum| (ChecksumType::FullObject, checksum)),
            modified: self.attempt.initiated,
            version: None,
        }
    }

    /// Returns an upload and its running epoch, or `None` for a repeated request. The caller must
    /// confirm the bucket before it publishes the upload.
    async fn begin_upload(&mut self) -> Result<Option<(UploadId, CompletionEpoch)>, StoreError> {
        if self.unpublished_upload.is_some() {
            return Ok(self.unpublished_upload);
        }
        let Self { gateway, key, request, attempt, .. } = &*self;
        let begin = |record: &mut KeyRecord| {
            // A key with an empty placeholder is not being overwritten in a loop, so waiting is cheap.
            let replaces_placeholder = record.get_object().is_some_and(|object| object.size == 0);
            let needs_own_second = attempt.size >= MIN_RESUMABLE_SIZE || replaces_placeholder;
            let previous_date = record.get_latest_date().filter(|_| needs_own_second);
            Ok((request.begin_attempt(record, *attempt)?, previous_date))
        };
        let (mut key, mut result) = gateway.change_key_with_room(key, attempt.size, begin).await?;
        if result == Err(KeyError::TooManyUploads) {
            Box::pin(gateway.abort_interrupted_puts(&key)).await?;
            (key, result) = Box::pin(gateway.change_key_idempotently(&request.key, begin)).await?;
        }
        let (upload, previous_date) = match result {
            Err(KeyError::NoSuchKey) => {
                return Err(gateway
                    .explain_absence(&request.key.bucket, StoreError::NoSuchKey)
                    .await);
            }
            result => result.map_err(convert_error)?,
        };
        (self.key, self.unpublished_upload, self.previous_date) = (key, upload, previous_date);
        Ok(upload)
    }

    async fn confirm_repeat(&self, body: &PublishedObject) -> Result<PublishedObject, StoreError> {
        let confirm = |record: &mut KeyRecord| self.request.confirm_repeat(record, body);
        let (_, result) = self.gateway.change_key_idempotently(&self.request.key, confirm).await?;
        result.map_err(convert_error)
    }

    /// Publishes in `epoch` or, if a DeleteBucket has ended it, in a later one. The holders of a
    /// sharded `object` are those of `manifest` that have not started again by then.
    async fn publish_object(
        &mut self,
        mut epoch: CompletionEpoch,
        mut policy: PolicyReading,
        mut object: ObjectInfo,
        mut manifest: Option<&mut PutManifest>,
        body: &mut dyn Body,
    ) -> Result<PublishedObject, StoreError> {
        object.modified = policy.get_time(self.request.arrival);
        let Self { gateway, key, request, unpublished_upload, .. } = self;
        let (id, mut view) = (object.upload_id, PutView::default());
        let mut retry =
            Retry::new(&gateway.environment, "publishing the object", CONTENTION_TIMEOUT);
        loop {
            let receipts = manifest.as_ref().map(|manifest| manifest.stored.get_receipts());
            // Its result is `None` if fewer than 9 receipts are still valid.
            let publish = |record: &mut KeyRecord, starts: &StartVector| {
                if request.client_left.is_cancelled() && record.find_upload(id).is_some() {
                    record.check_abandoned_request(request.conditions.signed_request.as_ref())?;
                }
                let mut object = object.clone();
                if let Some(receipts) = receipts.filter(|_| record.find_upload(id).is_some()) {
                    let Ok(data) = receipts.build_object_data(starts) else {
                        return Ok((None, true));
                    };
                    object.data = data;
                }
                let mut policy = policy.get_policy();
                if request.is_copy {
                    policy.delivery.source = ChangeSource::CopyObject;
                }
                let result = request.publish_attempt(record, epoch, object, &policy, &view);
                // The upload remains after a refusal, and after the answer of another attempt.
                Ok::<_, StoreError>((Some(result), record.find_upload(id).is_some()))
            };
            let fence = receipts.map(ManifestReceipts::get_fence);
            let commit_change = || key.change_record_with_fence(fence, &publish);
            let (result, is_unfinished) =
                repeat_until_outcome_known(&gateway.environment, commit_change).await??;
            *unpublished_upload = unpublished_upload.filter(|_| is_unfinished);
            let obstacle = match result {
                Some(Err(error @ (KeyError::EpochEnded | KeyError::ViewOutdated))) => Some(error),
                Some(result) => return result.map_err(convert_error),
                None => None,
            };
            retry.wait_for_next_attempt(StoreError::Contended).await?;
            match (obstacle, &mut manifest) {
                (Some(KeyError::ViewOutdated), _) => {
                    view = Box::pin(PutView::read_view(key, request, &object)).await?;
                }
                (None, Some(manifest)) => Box::pin(manifest.renew_receipts()).await?,
                _ => {}
            }
            // Only the publication evaluates the conditions, since it records the answer.
            let begin = |record: &mut KeyRecord| {
                record.begin_completion(id, PartListDigest::default(), &WriteConditions::default())
            };
            match key.change_record_idempotently(begin).await?.map_err(convert_error)? {
                CompletionStart::Running(upload) => epoch = upload.epoch,
                CompletionStart::Published(published) => return Ok(published),
            }
            body.repeat_key_check().await?;
            policy = gateway.read_policy(key).await?;
        }
    }
}

impl Drop for Put {
    fn drop(&mut self) {
        self.gateway.running_puts.0.lock().remove(&self.attempt.nonce);
        let Some((id, _)) = self.unpublished_upload else { return };
        let key = self.key.clone();
        // If this fails, garbage collection aborts the upload.
        self.gateway.environment.spawn_task(async move {
            _ = key.change_record(|record| record.abort_upload(id)).await;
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
