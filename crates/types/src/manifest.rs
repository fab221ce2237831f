//! The part list of an object.

use serde::{Deserialize, Serialize};

use crate::encoding::{DecodeError, Versioned, migrate_from};
use crate::{ObjectKey, PartInfo, UploadId, v1};

/// The immutable part list of an object, in ascending part number. Every holder stores a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub key: ObjectKey,
    pub upload_id: UploadId,
    pub parts: Vec<PartInfo>,
}

impl Versioned for Manifest {
    const FORMAT_NAME: &str = "manifest";
    const FORMAT_VERSION: u8 = 2;

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v1::Manifest, _>(bytes)
    }
}

impl From<v1::Manifest> for Manifest {
    fn from(v1::Manifest { key, upload_id, parts }: v1::Manifest) -> Self {
        Self { key, upload_id, parts: parts.into_iter().map(Into::into).collect() }
    }
}
