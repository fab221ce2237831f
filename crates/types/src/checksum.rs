//! Digests that S3 clients send and receive.

use serde::{Deserialize, Serialize};

pub type Md5Digest = [u8; 16];

/// An algorithm of the `x-amz-checksum-*` family.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ChecksumAlgorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

/// How the checksum of an object derives from its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ChecksumType {
    /// The checksum of the concatenated part checksums.
    Composite,
    /// The checksum of the object's bytes.
    FullObject,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: ChecksumAlgorithm,
    /// The big-endian bytes that S3 headers carry in base64.
    pub digest: Vec<u8>,
}
