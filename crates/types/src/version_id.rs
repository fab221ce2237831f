//! The names of the versions of a key.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{RegisterId, UploadId, UploadRef};

/// Clients see it as `null` or as 48 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum VersionId {
    /// The one version of a key that was written while versioning was not enabled.
    Null,
    /// `sequence` orders the versions of a key, so a listing can continue after a deleted one.
    Unique { sequence: u64, upload: UploadId },
}

impl fmt::Display for VersionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Unique { sequence, upload } => write!(formatter, "{sequence:016x}{upload}"),
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a version id must be null or 48 hexadecimal digits")]
pub struct InvalidVersionId;

impl FromStr for VersionId {
    type Err = InvalidVersionId;

    fn from_str(text: &str) -> Result<Self, InvalidVersionId> {
        if text == "null" {
            return Ok(Self::Null);
        }
        let (sequence, upload) = text.split_at_checked(16).ok_or(InvalidVersionId)?;
        let sequence = hex::FromHex::from_hex(sequence).map_err(|_| InvalidVersionId)?;
        let upload = upload.parse().map_err(|_| InvalidVersionId)?;
        Ok(Self::Unique { sequence: u64::from_be_bytes(sequence), upload })
    }
}

impl UploadRef {
    /// Returns the register that describes this upload's version once it is noncurrent. It is on
    /// the set of the key, whatever its slot.
    pub fn get_version_register(&self) -> RegisterId {
        // No bucket name starts with a slash.
        let hasher = Sha256::new().chain_update("/version").chain_update(self.register.0);
        let id = [self.id.number, self.id.nonce].map(u64::to_be_bytes);
        RegisterId(hasher.chain_update(id.as_flattened()).finalize().into())
    }

    /// Returns the registers that may record the holders of this upload's files.
    pub fn list_registers(&self) -> [RegisterId; 2] {
        [self.register, self.get_version_register()]
    }
}
