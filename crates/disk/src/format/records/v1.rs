//! Version 1 of the sealed records, as release 0.1.0 wrote them. Never change these definitions.

use barrow_types::encoding::Versioned;
use barrow_types::v1::PartInfo;
use barrow_types::version::ClusterVersion;
use barrow_types::{DiskId, Incarnation, UploadRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Label {
    pub disk: DiskId,
    pub member: usize,
    pub incarnation: Incarnation,
    pub cluster_map: Bytes,
}

impl Versioned for Label {
    const FORMAT_NAME: &str = super::Label::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 1;
}

impl From<Label> for super::v2::Label {
    fn from(Label { disk, member, incarnation, cluster_map }: Label) -> Self {
        let cluster_version = ClusterVersion { required: 1, write: 1 };
        Self { disk, member, incarnation, cluster_map, cluster_version }
    }
}

#[derive(Serialize, Deserialize)]
pub struct ShardFooter {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub shard_index: usize,
}

impl Versioned for ShardFooter {
    const FORMAT_NAME: &str = super::ShardFooter::FORMAT_NAME;
    const FORMAT_VERSION: u8 = 1;
}

impl From<ShardFooter> for super::ShardFooter {
    fn from(ShardFooter { upload, part, shard_index }: ShardFooter) -> Self {
        Self { upload, part: part.into(), shard_index }
    }
}
