//! Version 1 of the stored types, as release 0.1.0 wrote them. Never change these definitions.
//!
//! Identifiers and digests, such as [`UploadId`] and [`ETag`], are the same in every version.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::Versioned;
use crate::{
    Checksum, ChecksumType, ETag, Incarnation, ManifestHash, Md5Digest, ObjectKey, SET_SIZE, SetId,
    Timestamp, UploadId,
};

#[derive(Serialize, Deserialize)]
pub struct PartInfo {
    pub number: u16,
    pub counter: u32,
    pub attempt_id: u64,
    pub size: u64,
    pub md5: Md5Digest,
    pub checksum: Option<Checksum>,
    pub modified: Timestamp,
}

impl From<PartInfo> for crate::PartInfo {
    fn from(part: PartInfo) -> Self {
        let PartInfo { number, counter, attempt_id, size, md5, checksum, modified } = part;
        let version = crate::PartVersion { counter, attempt_id };
        Self { number, version, size, md5, checksum, modified, optional: Default::default() }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub key: ObjectKey,
    pub upload_id: UploadId,
    pub parts: Vec<PartInfo>,
}

impl Versioned for Manifest {
    const FORMAT_NAME: &str = "manifest";
    const FORMAT_VERSION: u8 = 1;
}

#[derive(Serialize, Deserialize)]
pub struct ObjectAttributes {
    headers: BTreeMap<String, Bytes>,
    tags: BTreeMap<String, String>,
}

impl From<ObjectAttributes> for crate::ObjectAttributes {
    fn from(ObjectAttributes { headers, tags }: ObjectAttributes) -> Self {
        Self { headers, tags, lock: Default::default() }
    }
}

#[derive(Serialize, Deserialize)]
enum ObjectData {
    Inline(Bytes),
    Sharded { set: SetId, manifest: ManifestHash, holders: Box<[Option<Incarnation>; SET_SIZE]> },
}

impl From<ObjectData> for crate::ObjectData {
    fn from(data: ObjectData) -> Self {
        match data {
            ObjectData::Inline(bytes) => Self::Inline(bytes),
            ObjectData::Sharded { set, manifest, holders } => {
                Self::Sharded { set, manifest, holders: Box::new(crate::Holders(*holders)) }
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct ObjectInfo {
    upload_id: UploadId,
    size: u64,
    etag: ETag,
    checksum: Option<(ChecksumType, Checksum)>,
    modified: Timestamp,
    attributes: ObjectAttributes,
    data: ObjectData,
}

impl From<ObjectInfo> for crate::ObjectInfo {
    fn from(object: ObjectInfo) -> Self {
        let ObjectInfo { upload_id, size, etag, checksum, modified, attributes, data } = object;
        let (attributes, data) = (attributes.into(), data.into());
        Self { upload_id, size, etag, checksum, modified, attributes, data, additional_crc64: None }
    }
}
