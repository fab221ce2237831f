//! The uploads in a key's record, and the answer to their publication.

use barrow_types::{
    Checksum, ChecksumAlgorithm, ChecksumType, ETag, NodeId, ObjectAttributes, ObjectData,
    ObjectInfo, Timestamp, UploadId, VersionId,
};
use serde::{Deserialize, Serialize};

use crate::records::bucket::BucketGeneration;

/// Identifies one attempt to complete an upload.
pub type CompletionEpoch = u32;

/// SHA-256 of the part numbers, entity tags and checksums that a Complete lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartListDigest(pub [u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UploadKind {
    Multipart(MultipartSettings),
    /// A PutObject that `gateway` is running. Clients never see its id.
    Put {
        gateway: NodeId,
    },
}

/// What CreateMultipartUpload fixes for the object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MultipartSettings {
    pub bucket_generation: BucketGeneration,
    pub attributes: ObjectAttributes,
    pub checksum: Option<(ChecksumType, ChecksumAlgorithm)>,
    /// The id of the access key that created the upload. Version 1 did not record it.
    pub creator: Option<String>,
    /// By the clock of a set.
    pub created: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UploadState {
    Open,
    Completing(PartListDigest),
}

/// An upload that has been neither published nor aborted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Upload {
    pub id: UploadId,
    pub initiated: Timestamp,
    pub kind: UploadKind,
    pub state: UploadState,
    /// The last epoch begun. It is running if `state` is `Completing`.
    pub epoch: CompletionEpoch,
}

impl Upload {
    /// Returns `None` for a PutObject.
    pub fn get_settings(&self) -> Option<&MultipartSettings> {
        match &self.kind {
            UploadKind::Multipart(settings) => Some(settings),
            UploadKind::Put { .. } => None,
        }
    }

    /// Returns `None` if the upload is open.
    pub fn get_running_epoch(&self) -> Option<CompletionEpoch> {
        (self.state != UploadState::Open).then_some(self.epoch)
    }
}

/// The answer to a successful Complete or PutObject.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublishedObject {
    pub size: u64,
    pub etag: ETag,
    pub checksum: Option<(ChecksumType, Checksum)>,
    pub modified: Timestamp,
    /// `None` if the key has no history.
    pub version: Option<VersionId>,
}

impl From<&ObjectInfo> for PublishedObject {
    fn from(object: &ObjectInfo) -> Self {
        let ObjectInfo { size, etag, modified, .. } = *object;
        Self { size, etag, checksum: object.checksum.clone(), modified, version: None }
    }
}

impl PublishedObject {
    pub fn into_info(
        self,
        upload_id: UploadId,
        attributes: ObjectAttributes,
        data: ObjectData,
    ) -> ObjectInfo {
        let Self { size, etag, checksum, modified, .. } = self;
        let additional_crc64 = None;
        ObjectInfo { upload_id, size, etag, checksum, modified, attributes, data, additional_crc64 }
    }
}
