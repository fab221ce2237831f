//! The summary of a published object.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::lock::ObjectLock;
use crate::{
    Checksum, ChecksumType, Incarnation, ManifestHash, Md5Digest, MemberSet, SET_SIZE, SetId,
    Timestamp, UploadId,
};

/// An S3 entity tag. It is displayed without quotes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ETag {
    /// MD5 of the body or, for a multipart upload, of the concatenated part MD5s.
    pub md5: Md5Digest,
    /// `None` for an object that was not uploaded in parts.
    pub part_count: Option<u16>,
}

impl fmt::Display for ETag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.md5))?;
        self.part_count.map_or(Ok(()), |count| write!(formatter, "-{count}"))
    }
}

/// What a client attaches to an object. The store interprets only `lock`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectAttributes {
    /// Headers that a GET returns, by lower-case name: `content-type`, `x-amz-meta-*` and others.
    pub headers: BTreeMap<String, Bytes>,
    pub tags: BTreeMap<String, String>,
    pub lock: ObjectLock,
}

/// For each member of a set, the incarnation that was recorded as holding every part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holders(pub [Option<Incarnation>; SET_SIZE]);

impl Holders {
    pub fn get_members(&self) -> MemberSet {
        (0..SET_SIZE).filter(|&member| self.0[member].is_some()).collect()
    }
}

/// Where the bytes of an object are.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ObjectData {
    /// In the key's register.
    Inline(Bytes),
    /// In the shard files that the manifest names.
    Sharded { set: SetId, manifest: ManifestHash, holders: Box<Holders> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectInfo {
    /// The upload that published this object.
    pub upload_id: UploadId,
    pub size: u64,
    pub etag: ETag,
    pub checksum: Option<(ChecksumType, Checksum)>,
    pub modified: Timestamp,
    pub attributes: ObjectAttributes,
    pub data: ObjectData,
    /// The CRC-64/NVME of a sharded object whose `checksum` has another algorithm. The record that
    /// holds the object stores it in an optional field.
    #[serde(skip)]
    pub additional_crc64: Option<u64>,
}
