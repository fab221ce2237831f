//! The fingerprints of an object's shards, which scrub stores for its peers to compare.

use barrow_types::{SET_SIZE, UploadRef};

use crate::format::UploadFile;
use crate::{Disk, DiskResult, OpenMode};

/// By shard index, the combined fingerprint of the disk's shards of one object that have that index.
pub type ObjectFingerprints = [u64; SET_SIZE];

impl Disk {
    pub async fn read_fingerprints(
        &self,
        upload: UploadRef,
    ) -> DiskResult<Option<ObjectFingerprints>> {
        Ok(self.find_files(upload).await?.into_iter().find_map(|file| match file {
            UploadFile::Fingerprints(fingerprints) => Some(fingerprints),
            _ => None,
        }))
    }

    /// Replaces or removes the stored fingerprints, and returns whether they were different. It does
    /// not fsync them, because the next scrub computes them again.
    pub async fn store_fingerprints(
        &self,
        upload: UploadRef,
        fingerprints: Option<ObjectFingerprints>,
    ) -> DiskResult<bool> {
        let may_create = self.is_labelled();
        self.access_directory(upload, move |access| {
            let mut stored =
                access.disk.list_files(access.file_system, upload)?.unwrap_or_default();
            stored.retain(|file| {
                matches!(file, UploadFile::Fingerprints(_) | UploadFile::UnkeyedFingerprints(_))
            });
            let file = fingerprints.map(UploadFile::Fingerprints);
            if stored.iter().eq(&file) {
                return Ok(false);
            }
            stored.iter().try_for_each(|file| access.remove_file(file))?;
            if let Some(file) = file.filter(|_| may_create) {
                access.file_system.open_file(&file.get_path(upload), OpenMode::Create)?;
            }
            Ok(true)
        })
        .await
    }
}
