//! The encoding of stored records: one version byte, then the value in postcard.
//!
//! postcard has no optional fields, so a change to a released type is a new version:
//!
//! 1. Copy the released type, and the types in it that change, to a `v1`, `v2`, ... module.
//! 2. Raise [`Versioned::FORMAT_VERSION`] and implement `From` for the copy.
//! 3. Name the copy in [`Versioned::decode_previous`]. It names its own predecessor in turn.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error(
        "{format} has format version {actual}, but this program reads up to version {supported}"
    )]
    UnsupportedVersion { format: &'static str, actual: u8, supported: u8 },
    #[error("{format} is malformed")]
    Malformed { format: &'static str },
}

/// A record with a stored format.
///
/// Decoding and encoding again can give other bytes. Whatever hashes, compares or copies a stored
/// record must use its original bytes.
pub trait Versioned: Serialize + DeserializeOwned {
    const FORMAT_NAME: &str;
    const FORMAT_VERSION: u8;

    fn to_bytes(&self) -> Bytes {
        encode_value(&(Self::FORMAT_VERSION, self))
    }

    /// Decodes a record of a version below `FORMAT_VERSION`, by calling [`migrate_from`].
    fn decode_previous(_bytes: &[u8]) -> Result<Self, DecodeError> {
        Err(DecodeError::Malformed { format: Self::FORMAT_NAME })
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (format, supported) = (Self::FORMAT_NAME, Self::FORMAT_VERSION);
        let (&actual, body) = bytes.split_first().ok_or(DecodeError::Malformed { format })?;
        match actual.cmp(&supported) {
            Ordering::Less => Self::decode_previous(bytes),
            Ordering::Equal => decode_value(format, body),
            Ordering::Greater => Err(DecodeError::UnsupportedVersion { format, actual, supported }),
        }
    }
}

/// Decodes `bytes` as `Previous`, or as any version before it, and converts the record.
pub fn migrate_from<Previous: Versioned + Into<R>, R>(bytes: &[u8]) -> Result<R, DecodeError> {
    Previous::from_bytes(bytes).map(Into::into)
}

/// Encodes `value` without a version, for use inside a format that has one.
pub fn encode_value<T: Serialize>(value: &T) -> Bytes {
    // A vector that grows from empty would be reallocated about 5 times for each message.
    let encoded = postcard::serialized_size(value).and_then(|size| {
        let mut bytes = Vec::with_capacity(size);
        postcard::to_extend(value, &mut bytes).map(|()| bytes)
    });
    encoded.expect("records contain only types that postcard supports").into()
}

/// Decodes the output of [`encode_value`]. `format` names the value in the error.
pub fn decode_value<T: DeserializeOwned>(
    format: &'static str,
    bytes: &[u8],
) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|_| DecodeError::Malformed { format })
}
