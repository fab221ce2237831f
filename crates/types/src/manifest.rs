//! The part list of an object.

use serde::{Deserialize, Serialize};

use crate::encoding::{DecodeError, Versioned, migrate_from};
use crate::optional_fields::OptionalFields;
use crate::{ObjectKey, PartInfo, UploadId, v1};

/// The immutable part list of an object, in ascending part number. Every holder stores a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub key: ObjectKey,
    pub upload_id: UploadId,
    pub parts: Vec<PartInfo>,
    #[serde(skip)]
    pub optional: ManifestFields,
}

crate::optional_fields! {
    /// The fields that the manifest has gained since its last format version.
    #[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
    pub struct ManifestFields {}
}

impl Manifest {
    pub fn new(key: ObjectKey, upload_id: UploadId, parts: Vec<PartInfo>) -> Self {
        Self { key, upload_id, parts, optional: ManifestFields::default() }
    }
}

impl Versioned for Manifest {
    const FORMAT_NAME: &str = "manifest";
    const FORMAT_VERSION: u8 = 2;

    fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
        Some(&self.optional)
    }

    fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
        Some(&mut self.optional)
    }

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        migrate_from::<v1::Manifest, _>(bytes)
    }
}

impl From<v1::Manifest> for Manifest {
    fn from(v1::Manifest { key, upload_id, parts }: v1::Manifest) -> Self {
        Self::new(key, upload_id, parts.into_iter().map(Into::into).collect())
    }
}
