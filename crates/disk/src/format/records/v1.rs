//! Version 1 of the sealed records, as release 0.1.0 wrote them. Never change these definitions.

use barrow_types::UploadRef;
use barrow_types::encoding::Versioned;
use barrow_types::v1::PartInfo;
use serde::{Deserialize, Serialize};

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
