//! Names of objects, registers and uploads.

use std::fmt;
use std::net::Ipv4Addr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{SetId, Timestamp};

/// The full name of an object. It is never used as a file path.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectKey {
    pub bucket: String,
    pub key: String,
}

impl ObjectKey {
    pub fn new(bucket: impl Into<String>, key: impl Into<String>) -> Self {
        Self { bucket: bucket.into(), key: key.into() }
    }
}

impl fmt::Display for ObjectKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.bucket, self.key)
    }
}

/// Returns whether `name` is a lower-case DNS name of 3 to 63 characters, as Amazon S3 requires.
pub fn is_valid_bucket_name(name: &str) -> bool {
    let is_valid_label = |label: &str| {
        !label.is_empty()
            && label.trim_matches('-') == label
            && label.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
    };
    (3..=63).contains(&name.len())
        && name.split('.').all(is_valid_label)
        && name.parse::<Ipv4Addr>().is_err()
}

/// SHA-256 of `bucket` or of `bucket/key`. Bucket names contain no slash, so the two never collide.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RegisterId(pub [u8; 32]);

impl RegisterId {
    pub fn for_bucket(bucket: &str) -> Self {
        Self(Sha256::digest(bucket).into())
    }

    pub fn for_key(key: &ObjectKey) -> Self {
        let hasher = Sha256::new().chain_update(&key.bucket).chain_update("/");
        Self(hasher.chain_update(&key.key).finalize().into())
    }

    /// Returns the placement slot, which the cluster map assigns to a set.
    pub fn get_slot(&self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }
}

impl fmt::Debug for RegisterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..8]))
    }
}

/// Identifies one upload of a key. Clients see it as 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UploadId {
    /// Issued in increasing order by the key's register on one set. The bits above the lowest 40
    /// name that set, and are zero for the key's home.
    pub number: u64,
    /// At least partly random, so that the id of one key's upload is not valid for another key.
    pub nonce: u64,
}

impl UploadId {
    const COUNTER_BITS: u32 = 40;

    /// Returns the number after which `set` starts to number the uploads of a key of another set.
    pub fn get_base_number(set: SetId) -> u64 {
        (u64::from(set.0) + 1) << Self::COUNTER_BITS
    }

    /// Returns the set that issued this id, or `None` if that was the key's home.
    pub fn get_set(&self) -> Option<SetId> {
        ((self.number >> Self::COUNTER_BITS) as u32).checked_sub(1).map(SetId)
    }

    /// Returns the nonce of a multipart upload: its creation second, then 32 bits of `random`.
    /// Overloaded nodes can thus agree on which uploads are the newest without asking anyone.
    pub fn build_nonce(created: Timestamp, random: u64) -> u64 {
        (created.0 / 1000) << 32 | random >> 32
    }
}

impl fmt::Display for UploadId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}{:016x}", self.number, self.nonce)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("an upload id must be 32 hexadecimal digits")]
pub struct InvalidUploadId;

impl FromStr for UploadId {
    type Err = InvalidUploadId;

    fn from_str(text: &str) -> Result<Self, InvalidUploadId> {
        let mut bytes = [0; 16];
        hex::decode_to_slice(text, &mut bytes).map_err(|_| InvalidUploadId)?;
        let value = u128::from_be_bytes(bytes);
        Ok(Self { number: (value >> 64) as u64, nonce: value as u64 })
    }
}

/// Identifies an upload in the whole cluster. Its files keep this name after it is published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UploadRef {
    pub register: RegisterId,
    pub id: UploadId,
}

impl UploadRef {
    pub fn new(key: &ObjectKey, id: UploadId) -> Self {
        Self { register: RegisterId::for_key(key), id }
    }
}
