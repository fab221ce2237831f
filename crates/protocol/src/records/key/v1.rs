//! Version 1 of the key record, as release 0.1.0 wrote it. Never change these definitions.

use barrow_types::encoding::Versioned;
use barrow_types::v1::{ObjectAttributes, ObjectInfo};
use barrow_types::{
    Checksum, ChecksumAlgorithm, ChecksumType, ETag, NodeId, ObjectKey, Timestamp, UploadId,
};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct KeyRecord {
    key: ObjectKey,
    last_upload_number: u64,
    object: Option<ObjectInfo>,
    uploads: Vec<Upload>,
    completions: Vec<LoggedCompletion>,
    last_forgotten_number: u64,
}

#[derive(Serialize, Deserialize)]
struct Upload {
    id: UploadId,
    initiated: Timestamp,
    kind: UploadKind,
    state: UploadState,
    epoch: u32,
}

#[derive(Serialize, Deserialize)]
enum UploadKind {
    Multipart {
        bucket_generation: u64,
        attributes: ObjectAttributes,
        checksum: Option<(ChecksumType, ChecksumAlgorithm)>,
    },
    Put {
        gateway: NodeId,
    },
}

#[derive(Serialize, Deserialize)]
enum UploadState {
    Open,
    Completing([u8; 32]),
}

#[derive(Serialize, Deserialize)]
struct LoggedCompletion {
    id: UploadId,
    digest: [u8; 32],
    size: u64,
    etag: ETag,
    checksum: Option<(ChecksumType, Checksum)>,
    modified: Timestamp,
}

impl Versioned for KeyRecord {
    const FORMAT_NAME: &str = super::KeyRecord::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 1;
}

impl From<KeyRecord> for super::v2::KeyRecord {
    fn from(record: KeyRecord) -> Self {
        let object = record.object.map(barrow_types::ObjectInfo::from);
        Self {
            key: record.key,
            last_upload_number: record.last_upload_number,
            current: object
                .as_ref()
                .map(|it| super::VersionLabel::from_unversioned(it, it.modified)),
            object,
            history: None,
            uploads: record.uploads.into_iter().map(Into::into).collect(),
            completions: record.completions.into_iter().map(Into::into).collect(),
            last_forgotten_number: record.last_forgotten_number,
            invocations: Default::default(),
            placement: Default::default(),
        }
    }
}

impl From<Upload> for super::Upload {
    fn from(Upload { id, initiated, kind, state, epoch }: Upload) -> Self {
        Self { id, initiated, kind: kind.migrate_kind(initiated), state: state.into(), epoch }
    }
}

impl UploadKind {
    fn migrate_kind(self, created: Timestamp) -> super::UploadKind {
        match self {
            UploadKind::Multipart { bucket_generation, attributes, checksum } => {
                let attributes = attributes.into();
                super::UploadKind::Multipart(super::MultipartSettings {
                    bucket_generation,
                    attributes,
                    checksum,
                    creator: None,
                    created,
                })
            }
            UploadKind::Put { gateway } => super::UploadKind::Put { gateway },
        }
    }
}

impl From<UploadState> for super::UploadState {
    fn from(state: UploadState) -> Self {
        match state {
            UploadState::Open => Self::Open,
            UploadState::Completing(digest) => Self::Completing(super::PartListDigest(digest)),
        }
    }
}

impl From<LoggedCompletion> for super::LoggedCompletion {
    fn from(completion: LoggedCompletion) -> Self {
        let LoggedCompletion { id, digest, size, etag, checksum, modified } = completion;
        let object = super::PublishedObject { size, etag, checksum, modified, version: None };
        Self { id, digest: super::PartListDigest(digest), object }
    }
}
