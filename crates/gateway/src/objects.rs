//! Reads of the objects of a key.

use std::ops::Range;
use std::sync::Arc;

use barrow_hashing::{Crc64, derive_empty_part};
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    Answer, Invocation, KeyError, KeyRecord, PublishedObject, ReplicationStatus, Stamps,
};
use barrow_set_client::{ObjectStream, PartCheck};
use barrow_types::{
    Checksum, ChecksumAlgorithm, Manifest, ObjectData, ObjectInfo, ObjectKey, Timestamp, VersionId,
};
use futures::future::RemoteHandle;

use crate::located_key::LocatedKey;
use crate::state::Gateway;

impl Gateway {
    /// Reads only the key's own set if the object exists, so that 8 of its disks suffice.
    pub async fn get_object_info(&self, key: &ObjectKey) -> Result<ObjectInfo, StoreError> {
        Ok(self.open_object(key).await?.info)
    }

    /// Like [`Self::get_object_info`], for a caller that also reads the object's bytes or parts.
    pub async fn open_object(&self, key: &ObjectKey) -> Result<OpenObject, StoreError> {
        match self.open_version(key, None).await {
            Err(StoreError::DeleteMarker { .. }) => Err(StoreError::NoSuchKey),
            result => result,
        }
    }

    /// Like [`Self::open_object`] for the version `id`, if there is one. It reports a delete marker.
    pub async fn open_version(
        &self,
        key: &ObjectKey,
        id: Option<VersionId>,
    ) -> Result<OpenObject, StoreError> {
        let (key, mut record) = self.locate_key(key).await?;
        let view = key.set.read_archive(key.register, &mut record, id).await?;
        let Some(found) = record.find_version(id, &view)? else {
            let is_unique = id.is_some_and(|id| id != VersionId::Null || record.has_history());
            let absence = if is_unique { StoreError::NoSuchVersion } else { StoreError::NoSuchKey };
            return Err(self.explain_absence(&key.name.bucket, absence).await);
        };
        let (version, replication_status) =
            (found.label.get_version_id(), found.find_replication_status());
        let info =
            found.object.ok_or(StoreError::DeleteMarker { version, is_named: id.is_some() })?;
        let _lease = matches!(info.data, ObjectData::Sharded { .. })
            .then(|| key.set.hold_deferred_lease(key.get_upload_ref(info.upload_id)));
        let previous_date =
            record.get_previous_date().filter(|_| id.is_none_or(|id| id == VersionId::Null));
        let version = (record.has_history() || id.is_some()).then_some(version);
        let may_share_second = previous_date.is_some() && record.may_share_second(info.modified);
        Ok(OpenObject {
            key,
            info,
            version,
            previous_date,
            may_share_second,
            replication_status,
            unique_id: found.label.get_unique_id(),
            stamps: found.stamps,
            _lease,
        })
    }

    /// Returns the object that an attempt of `invocation` has published, if the key remembers one.
    pub async fn find_published_object(
        &self,
        key: &ObjectKey,
        invocation: Invocation,
    ) -> Result<Option<PublishedObject>, StoreError> {
        let (located, record) = self.locate_key(key).await?;
        // The answer acknowledges the publication, so 9 disks must have it.
        let answer = if located.is_owner(&record) {
            located.read_durable_record().await?.find_answer(Some(invocation))
        } else {
            self.change_key(key, |record| record.find_answer(Some(invocation))).await?.1
        };
        convert_answer(answer)
    }

    /// Returns the version that an acknowledged attempt of `invocation` has copied to `key`, if that is known.
    pub async fn find_copy_source(
        &self,
        key: &ObjectKey,
        invocation: Invocation,
    ) -> Result<Option<VersionId>, StoreError> {
        Ok(self.locate_key(key).await?.1.find_copy_source(invocation))
    }

    /// Records `refusal` as the answer to `invocation`, so that no other attempt publishes later.
    /// Returns the object if one has done so already.
    pub async fn refuse_publication(
        &self,
        key: &ObjectKey,
        invocation: Invocation,
        refusal: KeyError,
    ) -> Result<Option<PublishedObject>, StoreError> {
        match self.check_bucket_known(&key.bucket).await {
            Err(StoreError::NoSuchBucket) => {
                return self.find_published_object(key, invocation).await;
            }
            result => result?,
        }
        let refuse = |record: &mut KeyRecord| record.apply_once(Some(invocation), |_| Err(refusal));
        convert_answer(Some(self.change_key_idempotently(key, refuse).await?.1))
    }
}

fn convert_answer(answer: Option<Answer>) -> Result<Option<PublishedObject>, StoreError> {
    match answer {
        Some(Err(error @ (KeyError::AlreadyPublished(_) | KeyError::OutcomeForgotten))) => {
            Err(error.into())
        }
        answer => Ok(answer.and_then(|answer| answer.ok()?.into_published())),
    }
}

/// An object that existed when a request looked it up. Its files are not deleted while this exists,
/// however long the request waits before it reads them.
pub struct OpenObject {
    pub key: LocatedKey,
    pub info: ObjectInfo,
    /// `None` if the key has no history.
    pub version: Option<VersionId>,
    /// The latest date of the other objects that the same lookup may have returned earlier.
    pub previous_date: Option<Timestamp>,
    /// Whether one of those may have a date in the same second as this object.
    pub may_share_second: bool,
    pub replication_status: Option<ReplicationStatus>,
    pub unique_id: VersionId,
    pub stamps: Stamps,
    _lease: Option<RemoteHandle<()>>,
}

impl OpenObject {
    /// Reads `range`, which lies within the object, and checks the digest of each whole part in it.
    pub async fn read_range(&self, range: Range<u64>) -> Result<ObjectStream, StoreError> {
        self.key.set.read_object(self.key.register, &self.info, range, PartCheck::All).await
    }

    /// Like [`Self::read_range`], but computes no MD5 while the part's shards agree.
    pub async fn download_range(&self, range: Range<u64>) -> Result<ObjectStream, StoreError> {
        self.key.set.read_object(self.key.register, &self.info, range, PartCheck::CrcOnly).await
    }

    /// Returns the CRC64NVME of an object whose client has chosen another checksum.
    pub fn find_additional_crc64(&self) -> Option<Checksum> {
        let (_, checksum) = self.info.checksum.as_ref()?;
        let crc = match &self.info.data {
            _ if checksum.algorithm == ChecksumAlgorithm::Crc64Nvme => return None,
            ObjectData::Inline(content) => Crc64::from_bytes(content),
            ObjectData::Sharded { .. } => Crc64(self.info.additional_crc64?),
        };
        Some(crc.into())
    }

    /// Returns `None` for an object that a PutObject has stored in its register.
    pub async fn load_manifest(&self) -> Result<Option<Arc<Manifest>>, StoreError> {
        let ObjectData::Sharded { manifest, .. } = self.info.data else {
            let create_manifest =
                |part| Manifest::new(self.key.name.clone(), self.info.upload_id, vec![part]);
            return Ok(derive_empty_part(&self.info).map(create_manifest).map(Arc::new));
        };
        let upload = self.key.get_upload_ref(self.info.upload_id);
        self.key.set.load_manifest(upload, manifest).await.map(Some)
    }
}
