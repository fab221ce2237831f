//! The versioned encoding of the summaries in index entries.
//!
//! A summary is replaced only when its register changes, so an index mixes versions indefinitely.

use barrow_types::encoding::{DecodeError, Versioned};
use barrow_types::{ChecksumAlgorithm, ChecksumType, ETag, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::index::{BucketSummary, IndexedUpload, ObjectSummary};

/// Precedes the version byte. Release 0.1.0 wrote version 1 without either. Its summaries start
/// with a varint, and postcard never encodes a varint as these bytes.
const VERSION_PREFIX: &[u8] = &[0x80, 0x00];

/// The summary of all uploads of one key.
#[derive(Serialize, Deserialize)]
pub struct IndexedUploads(pub Vec<IndexedUpload>);

impl Versioned for IndexedUploads {
    const FORMAT_NAME: &str = "upload index entry";
    const FORMAT_VERSION: u8 = 1;
}

impl Versioned for ObjectSummary {
    const FORMAT_NAME: &str = "object index entry";
    const FORMAT_VERSION: u8 = 2;

    fn decode_previous(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ObjectSummaryV1(size, etag, modified, checksum) = Versioned::from_bytes(bytes)?;
        Ok(Self { size, etag, modified, checksum, published: modified, is_versioned: false })
    }
}

/// As release 0.1.0 wrote it. Never change this definition.
#[derive(Serialize, Deserialize)]
struct ObjectSummaryV1(u64, ETag, Timestamp, Option<(ChecksumType, ChecksumAlgorithm)>);

impl Versioned for ObjectSummaryV1 {
    const FORMAT_NAME: &str = ObjectSummary::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 1;
}

impl Versioned for BucketSummary {
    const FORMAT_NAME: &str = "bucket index entry";
    const FORMAT_VERSION: u8 = 1;
}

pub fn encode_summary(summary: &impl Versioned) -> Bytes {
    [VERSION_PREFIX, &summary.to_bytes()].concat().into()
}

pub fn decode_summary<S: Versioned>(bytes: &[u8]) -> Result<S, DecodeError> {
    match bytes.strip_prefix(VERSION_PREFIX) {
        Some(versioned) => S::from_bytes(versioned),
        None => S::from_bytes(&[&[1], bytes].concat()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_decodes_with_and_without_a_version_unless_that_is_unknown() {
        let (name, owner) = ("b".into(), "o".into());
        let bucket = BucketSummary { name, owner, created: Timestamp(3), generation: 4 };
        assert_eq!(decode_summary(b"\x01b\x01o\x03\x04").as_ref(), Ok(&bucket));
        let mut encoded = encode_summary(&bucket).to_vec();
        assert_eq!(decode_summary(&encoded), Ok(bucket));
        encoded[VERSION_PREFIX.len()] += 1;
        let result = decode_summary::<BucketSummary>(&encoded);
        assert!(matches!(result, Err(DecodeError::UnsupportedVersion { .. })), "{result:?}");
    }
}
