//! CompleteMultipartUpload.
//!
//! A request begins or joins an epoch in the key's register, finds 9 disks that hold every listed
//! part, stores the manifest on them, and publishes if its epoch is still running. An identical
//! request on another gateway may share the epoch, so a failure is reported only after the epoch
//! has ended unpublished.

use barrow_consensus::StartVector;
use barrow_types::{
    Manifest, ObjectAttributes, ObjectData, ObjectInfo, RegisterId, UploadId, UploadRef,
};

use super::holders::HolderSearch;
use super::manifests::StoredManifest;
use super::{
    CompleteRequest, CompletionStart, KeyError, KeyRecord, MultipartSettings, PartListDigest,
    PublishedObject, Upload,
};
use crate::{Store, StoreError};

/// How many epochs one request may run or wait for.
pub(super) const MAX_EPOCH_ATTEMPTS: usize = 6;

impl Store {
    /// Publishes an upload. The work continues if the caller drops the future, so that the retry
    /// of a client that timed out finds it done or further along.
    pub async fn complete_upload(
        &self,
        request: CompleteRequest,
    ) -> Result<PublishedObject, StoreError> {
        request.check_part_order()?;
        let completion =
            Completion { store: self.clone(), digest: request.compute_digest(), request };
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.environment.spawn_task(async move { _ = sender.send(completion.run_request().await) });
        receiver.await.unwrap_or(Err(StoreError::OutcomeUnknown))
    }
}

impl PublishedObject {
    pub(super) fn into_info(
        self,
        upload_id: UploadId,
        attributes: ObjectAttributes,
        data: ObjectData,
    ) -> ObjectInfo {
        let Self { size, etag, checksum, modified } = self;
        ObjectInfo { upload_id, size, etag, checksum, modified, attributes, data }
    }
}

struct Completion {
    store: Store,
    request: CompleteRequest,
    digest: PartListDigest,
}

impl Completion {
    async fn run_request(&self) -> Result<PublishedObject, StoreError> {
        let CompleteRequest { key, upload_id, .. } = &self.request;
        // Reading first answers a repeated request, or one for an unknown key, without a write.
        // That answer acknowledges the publication, so 9 disks must have it.
        let record: KeyRecord = self.store.read_durable_register(RegisterId::for_key(key)).await?;
        let settings = record.find_upload(*upload_id).and_then(Upload::get_settings);
        let object = if let Some(settings) = settings {
            self.request.check_creator(settings)?;
            self.run_epochs().await?
        } else if let Ok(object) = record.get_outcome(*upload_id, self.digest) {
            object
        } else if let Some(object) = record.get_object()
            && let ObjectData::Sharded { manifest, .. } = object.data
            && object.upload_id == *upload_id
            && object.etag.part_count.map(usize::from) == Some(self.request.parts.len())
        {
            // The publishing request may have listed the same parts with other or no checksums.
            let upload = UploadRef::new(key, *upload_id);
            let manifest = self.store.load_manifest(upload, manifest).await?;
            self.request.check_published_parts(&manifest.parts)?;
            object.into()
        } else {
            return Err(self.store.explain_absence(&key.bucket, StoreError::NoSuchUpload).await);
        };
        // Another request, with other expectations, may have published the object.
        self.request.check_expectations(&object)?;
        Ok(object)
    }

    async fn run_epochs(&self) -> Result<PublishedObject, StoreError> {
        let CompleteRequest { key, upload_id, conditions, .. } = &self.request;
        let begin =
            |record: &mut KeyRecord| record.begin_completion(*upload_id, self.digest, conditions);
        for _ in 0..MAX_EPOCH_ATTEMPTS {
            match self.store.change_key_idempotently(key, begin).await? {
                Ok(CompletionStart::Published(object)) => return Ok(object),
                Ok(CompletionStart::Running(upload)) => match self.run_epoch(&upload).await {
                    Err(StoreError::Contended) => {}
                    result => return result,
                },
                Err(KeyError::OtherCompletion(epoch)) => {
                    self.store.wait_for_epoch_end(key, *upload_id, epoch).await?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        Err(StoreError::Contended)
    }

    /// Ends the running epoch of `upload`, by publishing it or by reopening it.
    async fn run_epoch(&self, upload: &Upload) -> Result<PublishedObject, StoreError> {
        let error = match self.publish_upload(upload).await {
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
        let outcome = self.store.change_key_idempotently(&self.request.key, reopen).await;
        outcome.unwrap_or(Err(StoreError::OutcomeUnknown))
    }

    async fn publish_upload(&self, upload: &Upload) -> Result<PublishedObject, StoreError> {
        let CompleteRequest { key, conditions, .. } = &self.request;
        let generation = self.store.confirm_bucket(&key.bucket).await?;
        let settings = upload.get_settings().filter(|it| it.bucket_generation == generation);
        let settings = settings.ok_or(StoreError::NoSuchUpload)?;

        let (summary, mut manifest) = self.store_manifest(settings).await?;
        manifest.wait_for_stragglers(summary.modified.duration_since(upload.initiated)).await;
        let receipts = manifest.get_receipts();
        let publish = |record: &mut KeyRecord, starts: &StartVector| {
            // If too many holders have started again, the next epoch takes a new inventory.
            let data = receipts.build_object_data(starts).map_err(|_| StoreError::Contended)?;
            let object = summary.clone().into_info(upload.id, settings.attributes.clone(), data);
            Ok::<_, StoreError>(record.publish_object(
                upload.epoch,
                self.digest,
                object,
                conditions,
            )?)
        };
        let published =
            self.store.change_key_with_fence(key, Some(receipts.get_fence()), publish).await??;
        manifest.record_late_holders();
        Ok(published)
    }

    /// Validates the part list and stores its manifest on at least 9 members. Members that fail on
    /// the way are replaced by others, each time from a new inventory.
    async fn store_manifest(
        &self,
        settings: &MultipartSettings,
    ) -> Result<(PublishedObject, StoredManifest), StoreError> {
        let Self { store, request, .. } = self;
        let upload = UploadRef::new(&request.key, request.upload_id);
        let mut search = HolderSearch::new(store, upload);
        loop {
            let mut resolved = store.resolve_parts(upload).await?;
            let selected = request.select_parts(&mut resolved)?;
            let parts: Vec<_> = selected.iter().map(|part| part.info.clone()).collect();
            let summary = request.summarize_object(settings, &parts, store.get_timestamp())?;
            let manifest = Manifest { key: request.key.clone(), upload_id: upload.id, parts };
            let respondents = resolved.respondents.get_members();
            if let Some(stored) = search.run_round(&manifest, &selected, respondents).await? {
                return Ok((summary, stored));
            }
        }
    }
}
