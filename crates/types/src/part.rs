//! Parts of an upload, and the hash of the manifest that lists them.

mod encoding;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::encoding::{EncodedPartFields, PartFields};
use crate::{Checksum, Md5Digest, MemberIndex, SET_SIZE, Timestamp};

pub const MAX_PART_COUNT: PartNumber = 10_000;
pub const MAX_PART_SIZE: u64 = 5 << 30;

/// From 1 to [`MAX_PART_COUNT`].
pub type PartNumber = u16;

/// Orders the attempts to upload one part number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartVersion {
    pub counter: u32,
    /// Random; breaks ties between equal counters.
    pub attempt_id: u64,
}

impl PartVersion {
    /// Returns the index of the shard that `member` stores. The mapping rotates with the attempt,
    /// so that reads of data shards load all members evenly.
    pub fn get_shard_index(&self, member: MemberIndex) -> usize {
        (member + (self.attempt_id % SET_SIZE as u64) as usize) % SET_SIZE
    }

    /// The inverse of [`Self::get_shard_index`].
    pub fn get_member(&self, shard_index: usize) -> MemberIndex {
        (shard_index + SET_SIZE - self.get_shard_index(0)) % SET_SIZE
    }
}

/// One immutable attempt whose whole body was received and verified.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(from = "encoding::EncodedPart")]
pub struct PartInfo {
    pub number: PartNumber,
    pub version: PartVersion,
    /// Length of the body in bytes, before encoding.
    pub size: u64,
    pub md5: Md5Digest,
    pub checksum: Option<Checksum>,
    pub modified: Timestamp,
    pub optional: EncodedPartFields,
}

/// SHA-256 of an encoded [`Manifest`](crate::Manifest).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ManifestHash(pub [u8; 32]);

impl ManifestHash {
    pub fn from_encoded(encoded_manifest: &[u8]) -> Self {
        Self(Sha256::digest(encoded_manifest).into())
    }
}
