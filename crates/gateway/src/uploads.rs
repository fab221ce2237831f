//! The life of a multipart upload, except for its completion.

use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use barrow_admission::Permit;
use barrow_protocol::StoreError;
use barrow_protocol::records::{CompletionEpoch, KeyRecord, MultipartSettings, Upload, UploadKind};
use barrow_protocol::versions::OpeningStates;
use barrow_set_client::{Body, PartRequest, Retry};
use barrow_types::{
    ChecksumAlgorithm, ChecksumType, ObjectAttributes, ObjectKey, PartInfo, PartNumber, TimeBounds,
    Timestamp, UploadId, mark_rare_branch,
};
use tokio::time::Instant;

use crate::located_key::LocatedKey;
use crate::permits::{BodyRequest, BodyWrite, UploadChecksum, WriteError};
use crate::placing::SpaceRequirement;
use crate::requests::UploadParts;
use crate::state::Gateway;

/// How long a request waits for another request's completion epoch before it ends that epoch. The
/// other gateway may have crashed; if it has not, it starts a new epoch and loses no rebuilt shard.
const COMPLETION_TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A multipart upload that was open when a request looked it up.
pub struct OpenUpload {
    key: LocatedKey,
    checksum: Option<UploadChecksum>,
}

/// One running UploadPart.
struct PartWrite<'a> {
    gateway: &'a Gateway,
    /// The owner, once the upload was found.
    key: LocatedKey,
    id: UploadId,
    request: PartRequest,
    earliest_states: &'a OnceLock<OpeningStates>,
}

impl BodyWrite for PartWrite<'_> {
    type Output = PartInfo;

    async fn open_target(&mut self) -> Result<Option<UploadChecksum>, StoreError> {
        let OpenUpload { key, checksum } =
            self.gateway.open_upload(&self.key.name, self.id).await?;
        self.key = key;
        Ok(checksum)
    }

    async fn write_body(
        &mut self,
        permit: &Arc<Permit>,
        body: &mut dyn Body,
    ) -> Result<PartInfo, StoreError> {
        let Self { gateway, ref key, id, request, earliest_states } = *self;
        let write = async {
            let part = key
                .set
                .write_part(key.get_upload_ref(id), request, earliest_states, permit, body)
                .await?;
            // An epoch that begins after this read takes its inventory after the part has won.
            gateway.wait_until_open(key, id).await?;
            Ok(part)
        };
        write.await.map_err(|error| match error {
            StoreError::NoSuchUpload | StoreError::NoSuchBucket => error,
            _ if permit.may_take_effect() => {
                tracing::debug!(%error, "a part failed after its Commit was sent");
                StoreError::OutcomeUnknown
            }
            _ => error,
        })
    }
}

impl Gateway {
    /// Waits until `deadline` for any set that the upload needs.
    pub async fn create_upload(
        &self,
        key: &ObjectKey,
        attributes: ObjectAttributes,
        checksum: Option<(ChecksumType, ChecksumAlgorithm)>,
        creator: &str,
        deadline: Instant,
    ) -> Result<UploadId, StoreError> {
        let read_settings = || async {
            let bucket_generation = self.get_bucket(&key.bucket).await?.generation;
            let TimeBounds { wall_time: created, latest, .. } =
                self.locate_home(key).set.read_time_bounds().await?;
            let (attributes, creator) = (attributes.clone(), Some(creator.into()));
            let settings =
                MultipartSettings { bucket_generation, attributes, checksum, creator, created };
            Ok((settings, latest))
        };
        let (settings, initiated) =
            self.retry_during_outage("reading the bucket", deadline, read_settings).await?;
        let nonce = UploadId::build_nonce(settings.created, self.environment.generate_u64());
        let add_upload = |record: &mut KeyRecord| {
            if let Some(upload) = record.find_upload_by_nonce(nonce) {
                return Ok(upload.id);
            }
            record.create_upload(key, nonce, initiated, UploadKind::Multipart(settings.clone()))
        };
        let create = || async {
            let space = SpaceRequirement { bytes: 0, waits_for_space: Instant::now() < deadline };
            let result = self.place_and_change_key(key, space, add_upload).await;
            Ok(self.verify_storage_full(result, 0).await?.1?)
        };
        self.retry_during_outage("creating the upload", deadline, create).await
    }

    /// Stores one part. Success means that every later Complete sees this attempt or a newer one.
    /// After any error but [`StoreError::OutcomeUnknown`], the attempt never changes an open upload.
    /// `signed_at` is the client's time when it sent the request, if the signature states it.
    pub async fn upload_part(
        &self,
        key: &ObjectKey,
        (id, number): (UploadId, PartNumber),
        signed_at: Option<Timestamp>,
        body: BodyRequest<'_>,
    ) -> Result<PartInfo, WriteError> {
        let earliest_states = &OnceLock::new();
        let read_while_queued = async {
            if signed_at.is_some()
                && let Ok(owner) = self.locate_upload(key, id).await
            {
                owner
                    .set
                    .read_earliest_states(owner.get_upload_ref(id), number, earliest_states)
                    .await;
            }
            pending::<Infallible>().await
        };
        let key = self.guess_owner(key, Some(id));
        let (set, request) = (key.set.clone(), PartRequest { number, signed_at });
        let write = PartWrite { gateway: self, key, id, request, earliest_states };
        tokio::select! {
            biased;
            result = self.write_with_permit(set, Some((id, number)), body, write) => result,
            never = read_while_queued => match never {},
        }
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
        let (bucket, upload) = futures::join!(self.get_key_bucket(key), self.read_upload(key, id));
        let (generation, (settings, _)) = (bucket?.generation, upload?);
        if settings.bucket_generation != generation {
            return Err(StoreError::NoSuchUpload);
        }
        Ok(UploadParts { checksum: settings.checksum, parts: parts? })
    }

    /// Success means that the upload will never be published.
    pub async fn abort_upload(&self, key: &ObjectKey, id: UploadId) -> Result<(), StoreError> {
        let key = &self.locate_upload(key, id).await?;
        self.read_upload(key, id).await?;
        Ok(key.change_record(|record| record.abort_upload(id)).await??)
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
        let (settings, running_epoch) = self.read_upload(key, id).await?;
        if let Some(epoch) = running_epoch {
            self.wait_for_epoch_end(key, id, epoch).await?;
            // An upload that outlives an epoch has been reopened.
            self.read_upload(key, id).await?;
        }
        Ok(OpenUpload { key: key.clone(), checksum: settings.checksum })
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
