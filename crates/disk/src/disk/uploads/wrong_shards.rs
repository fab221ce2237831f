//! Discards a shard whose blocks match their checksums but not the part.

use std::io::ErrorKind;
use std::ops::Range;

use barrow_types::{PartInfo, UploadRef};
use sha2::{Digest, Sha256};

use crate::files::ignore_error;
use crate::format::UploadFile;
use crate::{Disk, DiskResult, IoClass, OpenMode};

impl Disk {
    /// Discards the shard of `part` unless its bytes `range` have `expected_sha256`, as they do after
    /// a repair. The file is truncated, because readers would accept its wrong blocks.
    pub async fn discard_wrong_shard(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        range: Range<u64>,
        expected_sha256: [u8; 32],
    ) -> DiskResult<()> {
        let stored = self.read_shard(upload, part, range, IoClass::Repair).await?.into_bytes()?;
        if Sha256::digest(stored)[..] == expected_sha256 {
            return Ok(());
        }
        let part = part.clone();
        self.access_directory(upload, move |access| {
            let file_system = access.file_system;
            // Truncation comes first, because a crash after the rename would leave the blocks readable.
            for kind in [UploadFile::Shard, UploadFile::Corrupt] {
                let path = kind(part.clone()).get_path(upload);
                if ignore_error(ErrorKind::NotFound, file_system.get_file_size(&path))?.is_some() {
                    file_system.open_file(&path, OpenMode::Create)?.sync_data()?;
                }
            }
            access.discard_shards(&[part])
        })
        .await?;
        self.store_fingerprints(upload, None).await.map(drop)
    }
}
