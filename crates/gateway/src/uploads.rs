//! The life of a multipart upload, except for its completion.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_admission::{Permit, TransferablePermit};
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    CompletionEpoch, IndexedUpload, InvocationId, KeyRecord, MultipartSettings, SignedRequest,
    Upload, UploadKind,
};
use barrow_set_client::{Body, PartRequest, Retry, SetClient, WriteKind};
use barrow_types::{
    ChecksumAlgorithm, ChecksumType, ObjectAttributes, ObjectKey, PartInfo, Timestamp, UploadId,
    mark_rare_branch,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::Instant;

use crate::located_key::LocatedKey;
use crate::outages::OutageDeadlines;
use crate::permits::{BodyRequest, BodyWrite, UploadChecksum, WriteError};
use crate::placing::SpaceRequirement;
use crate::requests::UploadParts;
use crate::state::Gateway;

/// How long a request waits for another request's completion epoch before it ends that epoch. The
/// other gateway may have crashed; if it has not, it starts a new epoch and loses no rebuilt shard.
const COMPLETION_TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Create stops waiting for a set with space this long before its cancellation, and uses headroom.
const HEADROOM_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const UPLOAD_READ_CONCURRENCY: usize = 32;

/// A multipart upload that was open when a request looked it up.
pub struct OpenUpload {
    key: LocatedKey,
    settings: MultipartSettings,
}

/// Who asks for a multipart upload.
#[derive(Clone, Copy)]
pub struct UploadCreator<'a> {
    pub key_id: &'a str,
    /// Must be unique to one call, whose attempts then share an upload while that is open.
    pub invocation_id: Option<InvocationId>,
}

impl<'a> From<&'a str> for UploadCreator<'a> {
    fn from(key_id: &'a str) -> Self {
        Self { key_id, invocation_id: None }
    }
}

/// One running UploadPart.
struct PartWrite<'a> {
    gateway: &'a Gateway,
    /// The owner, once the upload was found.
    key: LocatedKey,
    id: UploadId,
    request: PartRequest,
    required_creator: Option<&'a str>,
}

impl BodyWrite for PartWrite<'_> {
    type Output = PartInfo;

    fn get_set(&self) -> &SetClient {
        &self.key.set
    }

    async fn open_target(&mut self) -> Result<Option<UploadChecksum>, StoreError> {
        let OpenUpload { key, settings } =
            self.gateway.open_upload(&self.key.name, self.id).await?;
        check_creator(&settings, self.required_creator)?;
        self.key = key;
        Ok(settings.checksum)
    }

    async fn write_body(
        &mut self,
        permit: &Arc<Permit>,
        body: &mut dyn Body,
    ) -> Result<PartInfo, StoreError> {
        let Self { gateway, ref key, id, request, .. } = *self;
        let write = async {
            let mut attempt =
                key.set.write_part(key.get_upload_ref(id), request, permit, body).await?;
            loop {
                // An epoch that begins after this read takes its inventory after the part has won.
                let check_upload = gateway.wait_until_open(key, id).map_ok(drop);
                if let Some(part) = attempt.confirm_winner(check_upload).await? {
                    return Ok(part);
                }
            }
        };
        write.await.map_err(|error| match error {
            StoreError::NoSuchUpload | StoreError::NoSuchBucket => error,
            _ if permit.may_take_effect() => {
                tracing::warn!(%error, "a part failed after its Commit was sent");
                StoreError::OutcomeUnknown
            }
            _ => error,
        })
    }
}

impl Gateway {
    /// Waits until `deadlines` for any set that the upload needs, in the secondary pool of `permit`.
    pub async fn create_upload(
        &self,
        key: &ObjectKey,
        attributes: ObjectAttributes,
        checksum: Option<(ChecksumType, ChecksumAlgorithm)>,
        creator: impl Into<UploadCreator<'_>>,
        deadlines: OutageDeadlines,
        permit: Option<&TransferablePermit>,
    ) -> Result<UploadId, StoreError> {
        let UploadCreator { key_id: creator, invocation_id } = creator.into();
        let read_settings = || async {
            let bucket_generation = self.get_bucket(&key.bucket).await?.generation;
            let time = self.locate_home(key).set.read_time_bounds().await?;
            let created = time.wall_time;
            let (attributes, creator) = (attributes.clone(), Some(creator.into()));
            let settings =
                MultipartSettings { bucket_generation, attributes, checksum, creator, created };
            Ok((settings, time.get_period_start()))
        };
        let (settings, initiated) = self
            .retry_during_outage("reading the bucket", deadlines, permit, read_settings)
            .await?;
        let call_bits = invocation_id.map_or_else(|| self.environment.generate_u64(), u64::from);
        let nonce = UploadId::build_nonce(settings.created, call_bits);
        // An earlier attempt of the call has the same nonce, except for its time.
        let is_own_upload = |upload: &&Upload| {
            let is_same_call = |other: &MultipartSettings| {
                upload.id.nonce == UploadId::build_nonce(other.created, call_bits)
                    && (other.bucket_generation, other.checksum, &other.creator)
                        == (settings.bucket_generation, settings.checksum, &settings.creator)
                    && other.attributes.headers == settings.attributes.headers
            };
            upload.id.nonce == nonce
                || invocation_id.is_some() && upload.get_settings().is_some_and(is_same_call)
        };
        // Whether the running attempt may have sent the upload to a disk.
        let is_proposed = AtomicBool::new(false);
        let add_upload = |record: &mut KeyRecord| {
            is_proposed.store(true, Relaxed);
            if let Some(upload) = record.get_uploads().iter().find(is_own_upload) {
                return Ok(upload.id);
            }
            record.create_upload(key, nonce, initiated, UploadKind::Multipart(settings.clone()))
        };
        let create = || async {
            let waits_for_space = Instant::now() < deadlines.retry
                && deadlines.cancellation - Instant::now() > HEADROOM_ATTEMPT_TIMEOUT;
            let space =
                SpaceRequirement { bytes: 0, waits_for_space, probes_speed: true, candidate: None };
            let result = self.place_and_change_key(key, space, add_upload).await;
            is_proposed.store(false, Relaxed);
            Ok(self.verify_storage_full(result, 0, WriteKind::NewUpload).await?.1?)
        };
        let result =
            self.retry_during_outage("creating the upload", deadlines, permit, create).await;
        if is_proposed.into_inner() { Err(StoreError::OutcomeUnknown) } else { result }
    }

    /// Stores one part. Success means that every later Complete sees this attempt or a newer one.
    /// After any error but [`StoreError::OutcomeUnknown`], the attempt never changes an open upload.
    /// If `required_creator` is present, that access key must have created the upload.
    pub async fn upload_part(
        &self,
        key: &ObjectKey,
        id: UploadId,
        request: PartRequest,
        required_creator: Option<&str>,
        body: BodyRequest<'_>,
    ) -> Result<PartInfo, WriteError> {
        let key = self.guess_owner(key, Some(id));
        let write = PartWrite { gateway: self, key, id, request, required_creator };
        self.write_with_permit(Some((id, request.number)), body, write).await
    }

    /// Returns the upload once it is open.
    pub async fn open_upload(
        &self,
        key: &ObjectKey,
        id: UploadId,
    ) -> Result<OpenUpload, StoreError> {
        self.wait_until_open(&self.locate_upload(key, id).await?, id).await
    }

    pub async fn list_parts(
        &self,
        key: &ObjectKey,
        id: UploadId,
    ) -> Result<UploadParts, StoreError> {
        let key = &self.locate_upload(key, id).await?;
        let parts = key.set.list_readable_parts(key.get_upload_ref(id)).await;
        // Read last: an upload that still exists had lost no file to garbage collection above.
        let (settings, _) = self.read_live_upload(key, id).await?;
        Ok(UploadParts { checksum: settings.checksum, parts: parts? })
    }

    /// Success means that the upload will never be published.
    pub async fn abort_upload(&self, key: &ObjectKey, id: UploadId) -> Result<(), StoreError> {
        self.abort_upload_of_creator(key, id, None, None).await
    }

    /// Like [`Self::abort_upload`]. If `required_creator` is present, that access key must have
    /// created the upload. It fails if `request` is stale.
    pub async fn abort_upload_of_creator(
        &self,
        key: &ObjectKey,
        id: UploadId,
        required_creator: Option<&str>,
        request: Option<&SignedRequest>,
    ) -> Result<(), StoreError> {
        let key = &self.locate_upload(key, id).await?;
        check_creator(&self.read_upload(key, id).await?.0, required_creator)?;
        Ok(key.change_record(|record| record.abort_upload_in_order(id, request)).await??)
    }

    /// Returns whether the upload is known to have ended unpublished.
    pub async fn was_upload_aborted(
        &self,
        key: &ObjectKey,
        id: UploadId,
    ) -> Result<bool, StoreError> {
        Ok(self.locate_upload(key, id).await?.read_durable_record().await?.was_upload_aborted(id))
    }

    /// Returns the time of the upload's latest part, by the signature if it has one. It is the end of
    /// time while a Complete is running. The creation does not count, because it precedes every request
    /// that names `id`, whatever the client's clock shows.
    pub async fn read_last_upload_use(
        &self,
        key: &ObjectKey,
        id: UploadId,
    ) -> Result<Timestamp, StoreError> {
        Ok(self.read_upload_times(key, id).await?.1)
    }

    /// Returns the times of the upload's creation and of its last use.
    async fn read_upload_times(
        &self,
        key: &ObjectKey,
        id: UploadId,
    ) -> Result<(Timestamp, Timestamp), StoreError> {
        let key = &self.locate_upload(key, id).await?;
        let (settings, running_epoch) = self.read_upload(key, id).await?;
        if running_epoch.is_some() {
            return Ok((settings.created, Timestamp(u64::MAX)));
        }
        let resolved = key.set.resolve_parts(key.get_upload_ref(id)).await?;
        let parts = resolved.parts.values().chain(resolved.undecided.values());
        Ok((settings.created, parts.map(|part| part.info.modified).max().unwrap_or_default()))
    }

    /// Returns the latest time at which a multipart upload of `bucket` was created or used.
    pub async fn read_last_bucket_use(&self, bucket: &str) -> Result<Timestamp, StoreError> {
        let mut uploads = self.list_all_uploads(bucket).await?;
        uploads.retain(|(_, upload)| upload.bucket_generation.is_some());
        let read_use = |(key, upload): (ObjectKey, IndexedUpload)| async move {
            let (created, last_use) = self.read_upload_times(&key, upload.summary.id).await?;
            Ok(created.max(last_use))
        };
        let times = stream::iter(uploads).map(read_use).buffer_unordered(UPLOAD_READ_CONCURRENCY);
        times.try_fold(Timestamp(0), |latest, time| ready(Ok(latest.max(time)))).await
    }

    /// Returns once `epoch` has ended, and ends it if that takes too long.
    pub(crate) async fn wait_for_epoch_end(
        &self,
        key: &LocatedKey,
        id: UploadId,
        epoch: CompletionEpoch,
    ) -> Result<(), StoreError> {
        let mut retry =
            Retry::new(&self.environment, "awaiting another Complete", COMPLETION_TAKEOVER_TIMEOUT);
        while retry.wait_for_delay(COMPLETION_POLL_INTERVAL, StoreError::Contended).await.is_ok() {
            let record = key.read_record().await?;
            if record.find_upload(id).and_then(Upload::get_running_epoch) != Some(epoch) {
                return Ok(());
            }
        }
        mark_rare_branch!("a request ends the completion epoch of another");
        key.change_record(|record| record.reopen_upload(id, epoch)).await
    }

    /// Succeeds if the upload was open at some time during the call.
    async fn wait_until_open(
        &self,
        key: &LocatedKey,
        id: UploadId,
    ) -> Result<OpenUpload, StoreError> {
        let (settings, running_epoch) = self.read_live_upload(key, id).await?;
        if let Some(epoch) = running_epoch {
            self.wait_for_epoch_end(key, id, epoch).await?;
            // An upload that outlives an epoch has been reopened.
            self.read_live_upload(key, id).await?;
        }
        Ok(OpenUpload { key: key.clone(), settings })
    }

    /// Like [`Self::read_upload`], but fails for an upload that has outlived its bucket.
    async fn read_live_upload(
        &self,
        key: &LocatedKey,
        id: UploadId,
    ) -> Result<(MultipartSettings, Option<CompletionEpoch>), StoreError> {
        let (bucket, upload) = futures::join!(self.get_key_bucket(key), self.read_upload(key, id));
        let (generation, upload) = (bucket?.generation, upload?);
        if upload.0.bucket_generation != generation {
            return Err(StoreError::NoSuchUpload);
        }
        Ok(upload)
    }

    /// Returns the settings and the running epoch of a multipart upload.
    async fn read_upload(
        &self,
        key: &LocatedKey,
        id: UploadId,
    ) -> Result<(MultipartSettings, Option<CompletionEpoch>), StoreError> {
        if let Some(upload) = key.read_record().await?.find_upload(id)
            && let Some(settings) = upload.get_settings()
        {
            return Ok((settings.clone(), upload.get_running_epoch()));
        }
        Err(self.explain_absence(&key.name.bucket, StoreError::NoSuchUpload).await)
    }
}

/// Fails if another access key than `required` has created the upload with `settings`.
pub(crate) fn check_creator(
    settings: &MultipartSettings,
    required: Option<&str>,
) -> Result<(), StoreError> {
    match (required, &settings.creator) {
        (Some(required), Some(creator)) if required != creator => Err(StoreError::OtherCreator),
        _ => Ok(()),
    }
}
