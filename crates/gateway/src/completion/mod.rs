//! CompleteMultipartUpload.
//!
//! A request begins or joins an epoch in the key's register, finds 9 disks that hold every listed
//! part, stores the manifest on them, and publishes if its epoch is still running. An identical
//! request on another gateway may share the epoch, so a failure is reported only after the epoch
//! has ended unpublished.

pub(crate) mod assembly;
mod early_manifest;
mod hint_wait;
pub(crate) mod holders;

use std::sync::Arc;

use barrow_consensus::StartVector;
use barrow_hashing::compute_additional_crc64;
use barrow_protocol::records::{
    CompletionStart, KeyError, KeyRecord, MultipartSettings, PartListDigest, PublishedObject,
    Upload, Version,
};
use barrow_protocol::{PartDefect, StoreError};
use barrow_set_client::{Retry, WriteKind, inherit_deadline, run_as_deferrable};
use barrow_types::{Manifest, ObjectData, Timestamp};
use futures::future::OptionFuture;

use self::early_manifest::EarlyManifest;
use self::holders::HolderSearch;
use crate::located_key::{CONTENTION_TIMEOUT, LocatedKey};
use crate::manifests::StoredManifest;
use crate::requests::CompleteRequest;
use crate::state::Gateway;
use crate::uploads::check_creator;

/// How many epochs one request may run or wait for, however long their rebuilds take.
const MIN_EPOCH_ATTEMPTS: u32 = 6;

impl Gateway {
    /// Publishes an upload. The work continues if the caller drops the future, so that the retry
    /// of a client that timed out finds it done or further along.
    pub async fn complete_upload(
        self: &Arc<Self>,
        request: CompleteRequest,
    ) -> Result<PublishedObject, StoreError> {
        request.check_part_order()?;
        let key = self.locate_upload(&request.key, request.upload_id).await?;
        let digest = request.compute_digest();
        let completion =
            Completion { gateway: self.clone(), key, digest, request, previous_date: None };
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.environment.spawn_task(inherit_deadline(async move {
            _ = sender.send(completion.run_request().await)
        }));
        let result = receiver.await.unwrap_or(Err(StoreError::OutcomeUnknown));
        self.verify_storage_full(result, 0, WriteKind::Other).await
    }
}

struct Completion {
    gateway: Arc<Gateway>,
    key: LocatedKey,
    request: CompleteRequest,
    digest: PartListDigest,
    /// The latest date of the key's versions when the request began.
    previous_date: Option<Timestamp>,
}

impl Completion {
    async fn run_request(mut self) -> Result<PublishedObject, StoreError> {
        let (key, CompleteRequest { upload_id, .. }) = (&self.key, &self.request);
        // Reading first answers a repeated request, or one for an unknown key, without a write.
        // That answer acknowledges the publication, so 9 disks must have it.
        let (record, upload) = (key.read_durable_record().await?, key.get_upload_ref(*upload_id));
        self.previous_date = record.get_latest_date();
        let settings = record.find_upload(*upload_id).and_then(Upload::get_settings);
        let object = if let Some(settings) = settings {
            check_creator(settings, self.request.required_creator.as_deref())?;
            run_as_deferrable(self.run_epochs()).await?
        } else if let Ok(object) = record.get_outcome(*upload_id, self.digest) {
            object
        } else if let Some(Version { label, object: Some(object), .. }) =
            key.set.read_upload_version(&record, upload).await?
            && let ObjectData::Sharded { manifest, .. } = object.data
            && object.etag.part_count.map(usize::from) == Some(self.request.parts.len())
        {
            // The key has forgotten the publishing request, or that listed other checksums.
            let manifest = self.key.set.load_manifest(upload, manifest).await?;
            self.request.check_published_parts(&manifest.parts)?;
            let version = record.has_history().then(|| label.get_version_id());
            PublishedObject { version, ..(&object).into() }
        } else {
            return Err(self
                .gateway
                .explain_absence(&key.name.bucket, StoreError::NoSuchUpload)
                .await);
        };
        // Another request, with other expectations, may have published the object.
        self.request.check_expectations(&object)?;
        Ok(object)
    }

    async fn run_epochs(&self) -> Result<PublishedObject, StoreError> {
        let (key, CompleteRequest { upload_id, conditions, .. }) = (&self.key, &self.request);
        let begin = |record: &mut KeyRecord| {
            self.apply_step(record, |it| it.begin_completion(*upload_id, self.digest, conditions))
        };
        let mut retry =
            Retry::new(&key.set.environment, "completing the upload", CONTENTION_TIMEOUT)
                .with_min_attempts(MIN_EPOCH_ATTEMPTS);
        loop {
            let (start, early) =
                self.begin_with_early_manifest(key.change_record_idempotently(begin)).await;
            let result = match start {
                Ok(Ok(CompletionStart::Published(object))) => Ok(object),
                Ok(Ok(CompletionStart::Running(upload))) => self.run_epoch(&upload, early).await,
                Ok(Err(KeyError::OtherCompletion(epoch))) => {
                    self.gateway.wait_for_epoch_end(key, *upload_id, epoch).await?;
                    Err(StoreError::Contended)
                }
                Ok(Err(error)) => return Err(error.into()),
                Err(error) => Err(error),
            };
            if !matches!(result, Err(StoreError::Contended | StoreError::RetryTimeout { .. })) {
                return result;
            }
            retry.wait_for_next_attempt(StoreError::Contended).await?;
        }
    }

    /// Applies `step`, unless the client may already rely on the failure of this request.
    fn apply_step<T>(
        &self,
        record: &mut KeyRecord,
        step: impl FnOnce(&mut KeyRecord) -> Result<T, KeyError>,
    ) -> Result<T, KeyError> {
        let CompleteRequest { upload_id, invocation, client_left, conditions, .. } = &self.request;
        if record.find_upload(*upload_id).is_some() {
            record.find_answer(*invocation).transpose()?;
            let order = record.check_abandoned_completion(
                conditions.signed_request.as_ref(),
                *upload_id,
                &self.request.preceding_write,
            );
            if client_left.is_cancelled() {
                order?;
            }
        }
        let result = step(record);
        if let Err(refusal @ (KeyError::PreconditionFailed | KeyError::NoSuchKey)) = result {
            _ = record.apply_once(*invocation, |_| Err(refusal));
        }
        result
    }

    /// Ends the running epoch of `upload`, by publishing it or by reopening it.
    async fn run_epoch(
        &self,
        upload: &Upload,
        early: Option<EarlyManifest>,
    ) -> Result<PublishedObject, StoreError> {
        let signer = self.request.signer.as_deref();
        let error =
            match self.gateway.run_as_signer(signer, self.publish_upload(upload, early)).await {
                Ok(object) => return Ok(object),
                // The change below decides the outcome.
                Err(StoreError::OutcomeUnknown) => StoreError::Contended,
                Err(error) => error,
            };
        let reopen = |record: &mut KeyRecord| {
            record.reopen_upload(upload.id, upload.epoch);
            match record.find_upload(upload.id) {
                Some(_) => Err(error.clone()),
                None => Ok(record.get_outcome(upload.id, self.digest)?),
            }
        };
        let outcome = self.key.change_record_idempotently(reopen).await;
        outcome.unwrap_or(Err(StoreError::OutcomeUnknown))
    }

    async fn publish_upload(
        &self,
        upload: &Upload,
        early: Option<EarlyManifest>,
    ) -> Result<PublishedObject, StoreError> {
        let (key, CompleteRequest { conditions, .. }) = (&self.key, &self.request);
        let bucket = self.gateway.confirm_bucket(key).await?;
        let settings = upload.get_settings().filter(|it| it.bucket_generation == bucket.generation);
        let settings = settings.ok_or(StoreError::NoSuchUpload)?;

        let (summary, additional_crc64, manifest) =
            self.store_manifest(settings, upload.initiated, early).await?;
        // Rebuilding shards may have taken minutes since the request was authorized, and `bucket` read.
        if let Some(key_id) = &self.request.signer {
            self.gateway.refresh_revocations(Some(key.set.id)).await?;
            self.gateway.check_known_revocations(key_id)?;
        }
        let policy = self.gateway.read_policy(key).await?;
        if let Some(delay) = policy.find_date_delay(self.previous_date) {
            tokio::time::sleep(delay).await;
        }
        let receipts = manifest.get_receipts();
        let publish = |record: &mut KeyRecord, starts: &StartVector| {
            // If too many holders have started again, the next epoch takes a new inventory.
            let data = receipts.build_object_data(starts).map_err(|_| StoreError::Contended)?;
            let mut object =
                summary.clone().into_info(upload.id, settings.attributes.clone(), data);
            object.additional_crc64 = additional_crc64;
            Ok::<_, StoreError>(self.apply_step(record, |record| {
                record.publish_version(
                    upload.epoch,
                    self.digest,
                    object,
                    conditions,
                    &policy.get_policy(),
                )
            })?)
        };
        let published = key.change_record_with_fence(Some(receipts.get_fence()), publish).await??;
        manifest.record_late_holders();
        Ok(published)
    }

    /// Validates the part list and stores its manifest on at least 9 members. Members that fail on
    /// the way are replaced by others, each time from a new inventory.
    async fn store_manifest(
        &self,
        settings: &MultipartSettings,
        initiated: Timestamp,
        mut early: Option<EarlyManifest>,
    ) -> Result<(PublishedObject, Option<u64>, StoredManifest), StoreError> {
        let Self { gateway, key, request, .. } = self;
        let upload = key.get_upload_ref(request.upload_id);
        let mut search = HolderSearch::new(
            key,
            upload,
            gateway.environment.get_timestamp().duration_since(initiated),
        );
        let mut primary_permit = request.permit.as_deref();
        loop {
            let mut resolved = key.set.resolve_parts(upload).await?;
            let selected = request.select_parts(&mut resolved)?;
            let parts: Vec<_> = selected.iter().map(|part| part.info.clone()).collect();
            let summary =
                request.summarize_object(settings, &parts, gateway.environment.get_timestamp())?;
            if let Some(&number) = key.set.find_undecodable_parts(upload, &parts).await?.first() {
                return Err(StoreError::InvalidPart { number, defect: PartDefect::Lost });
            }
            let manifest = Manifest::new(request.key.clone(), upload.id, parts);
            let respondents = resolved.respondents.get_members();
            if let Some(permit) =
                primary_permit.take_if(|_| search.needs_rebuilds(&selected, respondents))
            {
                // Only a permit covers the memory of an inventory.
                drop((resolved, selected, manifest, early.take()));
                let transfer = permit.transfer_to_secondary_pool(request.estimate_retained_bytes());
                transfer.await.map_err(|_| StoreError::NoPermit)?;
                continue;
            }
            let confirm =
                |it: EarlyManifest| it.confirm_manifest(&manifest, &selected, respondents);
            let stored = match OptionFuture::from(early.take().map(confirm)).await.flatten() {
                Some(stored) => Some(stored),
                None => search.run_round(&manifest, &selected, respondents).await?,
            };
            let Some(mut stored) = stored else { continue };
            stored.wait_for_stragglers(summary.modified.duration_since(initiated)).await;
            if !search.replace_late_members(&stored) {
                let additional_crc64 = compute_additional_crc64(&summary.checksum, &manifest.parts);
                return Ok((summary, additional_crc64, stored));
            }
        }
    }
}
