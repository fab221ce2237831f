//! The optional fields of a part.
//!
//! A [`PartInfo`] is nested in messages and records, so it has no version byte that could announce
//! them. Instead, the reserved value [`FIELDS_MARKER`] replaces its last member, and the real value
//! and the fields follow. A part without optional fields keeps the bytes of its released format.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{PartInfo, PartNumber, PartVersion};
use crate::encoding::{DecodeError, decode_value, encode_value};
use crate::optional_fields::OptionalFields;
use crate::{Checksum, Md5Digest, Timestamp};

const FIELDS_MARKER: Timestamp = Timestamp(u64::MAX);

crate::optional_fields! {
    /// The fields that a part has gained since its last format version. Their encoding must not
    /// exceed [`EncodedPartFields::MAX_LENGTH`].
    #[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
    pub struct PartFields {
        /// The CRC-64/NVME of the body, whichever checksum its client has chosen.
        60 => pub crc64: Option<u64>,
    }
}

/// [`PartFields`] as disks store and compare them, without decoding. It is empty for the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EncodedPartFields(pub Box<[u8]>);

impl EncodedPartFields {
    /// The name of a shard file includes the bytes in hexadecimal, and has at most 255 characters.
    pub const MAX_LENGTH: usize = 36;

    pub fn from_fields(fields: &PartFields) -> Self {
        let values = fields.to_tagged_values();
        if values.is_empty() { Self::default() } else { Self(encode_value(&values)[..].into()) }
    }

    pub fn decode_fields(&self) -> Result<PartFields, DecodeError> {
        let mut fields = PartFields::default();
        if !self.0.is_empty() {
            fields.set_tagged_values("part", &decode_value("part", &self.0)?)?;
        }
        Ok(fields)
    }
}

impl Serialize for PartInfo {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { number, version, size, md5, checksum, modified, optional } = self;
        let head = (number, version, size, md5, checksum);
        if optional.0.is_empty() && *modified != FIELDS_MARKER {
            (head, modified).serialize(serializer)
        } else {
            (head, FIELDS_MARKER, modified, optional).serialize(serializer)
        }
    }
}

#[derive(Deserialize)]
pub(super) struct EncodedPart {
    number: PartNumber,
    version: PartVersion,
    size: u64,
    md5: Md5Digest,
    checksum: Option<Checksum>,
    #[serde(deserialize_with = "deserialize_tail")]
    modified: Tail,
}

impl From<EncodedPart> for PartInfo {
    fn from(part: EncodedPart) -> Self {
        let EncodedPart { number, version, size, md5, checksum, modified: (modified, optional) } =
            part;
        Self { number, version, size, md5, checksum, modified, optional }
    }
}

type Tail = (Timestamp, EncodedPartFields);

fn deserialize_tail<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Tail, D::Error> {
    deserializer.deserialize_tuple(2, TailVisitor)
}

struct TailVisitor;

impl<'de> Visitor<'de> for TailVisitor {
    type Value = Tail;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the date and the optional fields of a part")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Tail, A::Error> {
        let tail = match elements.next_element()? {
            Some(FIELDS_MARKER) => elements.next_element()?,
            modified => modified.map(|modified| (modified, EncodedPartFields::default())),
        };
        tail.ok_or_else(|| de::Error::missing_field("modified"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_part(modified: Timestamp, optional: &[u8]) -> PartInfo {
        let version = PartVersion { counter: 2, attempt_id: 3 };
        let optional = EncodedPartFields(optional.into());
        PartInfo { number: 1, version, size: 4, md5: [5; 16], checksum: None, modified, optional }
    }

    #[test]
    fn parts_with_and_without_fields_share_a_list() {
        let parts = vec![
            create_part(Timestamp(6), &[1, 7, 1, 9]),
            create_part(Timestamp(6), &[]),
            create_part(FIELDS_MARKER, &[]),
        ];
        assert_eq!(decode_value("parts", &encode_value(&parts)), Ok(parts));
    }

    #[test]
    fn default_fields_add_no_byte() {
        let optional = EncodedPartFields::from_fields(&PartFields::default());
        assert_eq!(optional.decode_fields(), Ok(PartFields::default()));
        let expected = [&[1, 2, 3, 4][..], &[5; 16], &[0, 6]].concat();
        assert_eq!(encode_value(&create_part(Timestamp(6), &optional.0)), expected);
    }

    #[test]
    fn unknown_field_is_refused_when_the_fields_are_used() {
        let result = create_part(Timestamp(6), &[1, 127, 1, 9]).optional.decode_fields();
        assert_eq!(result, Err(DecodeError::UnknownField { format: "part", tag: 127 }));
    }
}
