//! The encoding of stored records: one version byte, then the value in postcard.
//!
//! A record that has [optional fields](crate::optional_fields) sets the highest bit of the version
//! byte, and appends them to the value. Prefer those to a new version.
//!
//! postcard names no fields, so any other change to a released type is a new version:
//!
//! 1. Copy the released type, and the types in it that change, to a `v1`, `v2`, ... module.
//! 2. Raise [`Versioned::FORMAT_VERSION`] and implement `From` for the copy.
//! 3. Name the copy in [`Versioned::decode_previous`]. It names its own predecessor in turn.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::optional_fields::{OptionalFields, TaggedValues};

/// Makes the version byte unknown to programs that cannot read optional fields.
const OPTIONAL_FIELDS_FLAG: u8 = 0x80;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error(
        "{format} has format version {actual}, but this program reads up to version {supported}"
    )]
    UnsupportedVersion { format: &'static str, actual: u8, supported: u8 },
    #[error("{format} has an optional field with tag {tag}, which this program does not know")]
    UnknownField { format: &'static str, tag: u16 },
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

    /// A type with optional fields keeps them in a `#[serde(skip)]` member, which it returns here and
    /// in [`Self::get_optional_fields_mut`]. Messages must contain such a record as its encoded bytes.
    fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
        None
    }

    fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
        None
    }

    fn to_bytes(&self) -> Bytes {
        encode_current_version(self)
    }

    /// Decodes a record of a version below `FORMAT_VERSION`, by calling [`migrate_from`].
    fn decode_previous(_bytes: &[u8]) -> Result<Self, DecodeError> {
        Err(DecodeError::Malformed { format: Self::FORMAT_NAME })
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (format, supported) = (Self::FORMAT_NAME, Self::FORMAT_VERSION);
        let (&actual, body) = bytes.split_first().ok_or(DecodeError::Malformed { format })?;
        let unsupported = DecodeError::UnsupportedVersion { format, actual, supported };
        if actual == supported | OPTIONAL_FIELDS_FLAG {
            let (mut record, values): (Self, TaggedValues) = decode_value(format, body)?;
            let fields = record.get_optional_fields_mut().ok_or(unsupported)?;
            return fields.set_tagged_values(format, &values).map(|()| record);
        }
        match actual.cmp(&supported) {
            Ordering::Less => Self::decode_previous(bytes),
            Ordering::Equal => decode_value(format, body),
            Ordering::Greater => Err(unsupported),
        }
    }
}

/// The default of [`Versioned::to_bytes`].
pub fn encode_current_version<R: Versioned>(record: &R) -> Bytes {
    let values = record.get_optional_fields().map(OptionalFields::to_tagged_values);
    match values.filter(|values| !values.is_empty()) {
        Some(values) => encode_value(&(R::FORMAT_VERSION | OPTIONAL_FIELDS_FLAG, record, values)),
        None => encode_value(&(R::FORMAT_VERSION, record)),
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
