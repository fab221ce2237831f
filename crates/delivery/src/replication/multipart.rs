//! Sends a multipart object with its own part boundaries, so that the copy has its entity tag.

use std::time::Duration;

use barrow_hashing::{combine_crc64s, derive_empty_part};
use barrow_protocol::StoreError;
use barrow_protocol::messages::CopyPart;
use barrow_protocol::records::{KeyRecord, RemoteUpload, Stamps, Version};
use barrow_protocol::reports::Availability;
use barrow_types::{
    ChecksumAlgorithm, ObjectData, ObjectInfo, PartInfo, VersionId, mark_rare_branch,
};
use tokio::time::sleep;

use super::QueueRun;
use super::lookup::CopyFinder;
use crate::error::{DeliveryError, DeliveryResult, TargetError};
use crate::targets::RemoteWrite;

/// The parts of a master can take hours, which must end soon after the deletion of its rules.
const RULE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// A remote upload that has all of its parts.
pub(super) struct UploadedParts {
    upload_id: String,
    parts: Vec<PartInfo>,
}

impl QueueRun<'_> {
    /// Returns `None` if the upload of an earlier attempt has ended. The caller then looks for its copy.
    pub(super) async fn upload_parts(
        &mut self,
        finder: &CopyFinder,
        version: &Version,
        copy: &ObjectInfo,
    ) -> DeliveryResult<Option<UploadedParts>> {
        let (client, id) = (finder.get_client(), version.label.get_unique_id());
        let parts = self.load_parts(copy).await?;
        let (upload_id, stored) = match self.upload.clone() {
            Some(upload) if upload.version == id => {
                mark_rare_branch!("a copy resumes its remote upload");
                match client.list_parts(&finder.key, &upload.id).await {
                    Err(TargetError::NoSuchUpload) => {
                        return self.end_upload().await.map(|()| None);
                    }
                    stored => (upload.id, stored?),
                }
            }
            Some(_) => return self.end_upload().await.map(|()| None),
            None => (self.begin_upload(finder, id, copy).await?, Default::default()),
        };
        let missing =
            parts.iter().enumerate().filter(|(_, it)| stored.get(&it.number) != Some(&it.md5));
        let missing = missing.map(|(index, _)| index).collect();
        let (key, destination) = (self.key.name.clone(), self.destination.clone());
        let call =
            CopyPart { key, version: id, destination, remote_upload_id: upload_id, part_index: 0 };
        tokio::select! {
            biased;
            result = self.send_parts(&call, missing) => result?,
            error = self.wait_for_rule_deletion() => return Err(error),
        }
        Ok(Some(UploadedParts { upload_id: call.remote_upload_id, parts }))
    }

    pub(super) async fn complete_upload(
        &self,
        finder: &CopyFinder,
        copy: &ObjectInfo,
        UploadedParts { upload_id, parts }: &UploadedParts,
        write: RemoteWrite<'_>,
    ) -> DeliveryResult<()> {
        // The upload has the tags and the retention of its creation, which may be older than their stamps are now.
        let mut stamps = Stamps { tags: 0, ..write.stamps.clone() };
        stamps.retention.changes.clear();
        let write = RemoteWrite { stamps: &stamps, ..write };
        self.confirm_claim().await?;
        Ok(finder.get_client().complete_upload(&finder.key, upload_id, copy, parts, write).await?)
    }

    /// Aborts the remote upload of `version`, if it has one. Another site may have sent it meanwhile.
    pub(super) async fn end_upload_of(&mut self, version: &Version) -> DeliveryResult<()> {
        let id = version.label.get_unique_id();
        if self.upload.as_ref().is_some_and(|it| it.version == id) {
            self.end_upload().await
        } else {
            Ok(())
        }
    }

    async fn wait_for_rule_deletion(&self) -> DeliveryError {
        loop {
            sleep(RULE_CHECK_INTERVAL).await;
            if matches!(self.delivery.read_rules(self.key, self.destination).await, Ok(None)) {
                return DeliveryError::Unconfigured(
                    "the replication rules have been deleted".into(),
                );
            }
        }
    }

    /// Aborts the remote upload of a version that has been deleted, or whose rule has been removed.
    pub(super) async fn abort_unused_upload(&mut self) -> DeliveryResult<()> {
        let Some(RemoteUpload { version: VersionId::Unique { upload, .. }, .. }) = self.upload
        else {
            return Ok(());
        };
        let version = self.key.set.read_version(self.key.get_upload_ref(upload)).await?;
        let is_pending = version.is_some_and(|it| it.find_pending_copy(self.destination).is_some());
        if is_pending && self.finder.is_some() { Ok(()) } else { self.end_upload().await }
    }

    async fn load_parts(&self, object: &ObjectInfo) -> Result<Vec<PartInfo>, StoreError> {
        let (set, register) = (&self.key.set, self.key.register);
        let ObjectData::Sharded { manifest, .. } = object.data else {
            // A reset imports an empty object without its files.
            let reason = "the multipart object has no manifest".into();
            let part = derive_empty_part(object).ok_or(StoreError::UnreadableRecord { reason })?;
            return Ok(vec![describe_part(object, &[part], 0)]);
        };
        // A lost object fails here with that cause, before it takes the queue's remote upload.
        if set.check_availability(register, object).await == Availability::Lost {
            return Err(StoreError::ObjectLost { set: set.id });
        }
        let manifest =
            set.load_manifest(self.key.get_upload_ref(object.upload_id), manifest).await?;
        Ok((0..manifest.parts.len())
            .map(|index| describe_part(object, &manifest.parts, index))
            .collect())
    }

    async fn begin_upload(
        &mut self,
        finder: &CopyFinder,
        version: VersionId,
        copy: &ObjectInfo,
    ) -> DeliveryResult<String> {
        let id = finder.get_client().create_upload(&finder.key, copy).await?;
        let result = self.store_upload(Some(RemoteUpload { version, id: id.clone() })).await;
        if matches!(result, Err(DeliveryError::ClaimLost)) {
            finder.get_client().abort_upload(&finder.key, &id).await?;
        }
        result.map(|()| id)
    }

    /// Aborts and forgets the queue's remote upload. It may have published a copy before.
    async fn end_upload(&mut self) -> DeliveryResult<()> {
        let Some(upload) = &self.upload else { return Ok(()) };
        let abort = async {
            let finder = self.delivery.create_finder(&self.key.name, self.destination)?;
            DeliveryResult::Ok(finder.get_client().abort_upload(&finder.key, &upload.id).await?)
        };
        if let Err(error) = abort.await {
            // A destination without rules may be gone for good, and must not keep its queue.
            if self.delivery.read_rules(self.key, self.destination).await?.is_some() {
                return Err(error);
            }
        }
        self.is_resumed = true;
        self.store_upload(None).await
    }

    async fn store_upload(&mut self, upload: Option<RemoteUpload>) -> DeliveryResult<()> {
        let store = |record: &mut KeyRecord| {
            record.set_remote_upload(self.destination, self.claim, upload.clone())
        };
        if !self.key.change_record(store).await? {
            return Err(DeliveryError::ClaimLost);
        }
        self.upload = upload;
        Ok(())
    }
}

/// Returns the part at `index` as the remote gets it: numbered without gaps, and with a checksum
/// only of the algorithm that `object` has.
pub(super) fn describe_part(object: &ObjectInfo, parts: &[PartInfo], index: usize) -> PartInfo {
    let algorithm = object.checksum.as_ref().map(|(_, checksum)| checksum.algorithm);
    let checksum = match parts[index].checksum.clone() {
        Some(checksum) if Some(checksum.algorithm) == algorithm => Some(checksum),
        _ if algorithm == Some(ChecksumAlgorithm::Crc64Nvme) => {
            combine_crc64s(&parts[index..=index])
        }
        _ => None,
    };
    PartInfo { number: index as u16 + 1, checksum, ..parts[index].clone() }
}
