//! The encoding of stored records: one version byte, then the value in postcard.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("{format} has format version {actual}, but this program reads version {supported}")]
    UnsupportedVersion { format: &'static str, actual: u8, supported: u8 },
    #[error("{format} is malformed")]
    Malformed { format: &'static str },
}

/// A record with a stored format. Changing its fields requires a new version and a migration.
pub trait Versioned: Serialize + DeserializeOwned {
    const FORMAT_NAME: &str;
    const FORMAT_VERSION: u8;

    fn to_bytes(&self) -> Bytes {
        encode_value(&(Self::FORMAT_VERSION, self))
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (format, supported) = (Self::FORMAT_NAME, Self::FORMAT_VERSION);
        let (&actual, body) = bytes.split_first().ok_or(DecodeError::Malformed { format })?;
        if actual != supported {
            return Err(DecodeError::UnsupportedVersion { format, actual, supported });
        }
        decode_value(format, body)
    }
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
