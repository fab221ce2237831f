//! Verifies manifests on the device. The inventory pass reads them from the page cache.

use barrow_types::{ManifestHash, UploadRef};

use crate::disk::uploads::records::read_manifest;
use crate::files::MAX_RECORD_FILE_SIZE;
use crate::format::{UploadFile, get_upload_path};
use crate::{Disk, DiskResult, IoClass, OpenMode};

impl Disk {
    /// Rewrites a manifest that is damaged on the device but still intact in the page cache. Fails
    /// if neither has an intact copy.
    pub async fn scrub_manifest(
        &self,
        upload: UploadRef,
        hash: ManifestHash,
        class: IoClass,
    ) -> DiskResult<()> {
        let path = UploadFile::Manifest(hash).get_path(upload);
        let read_path = path.clone();
        let stored = self.run_job(class, move |_, file_system| {
            let file = file_system.open_file(&read_path, OpenMode::Read)?;
            Ok(file.read_from_device(0, file.get_size()?.min(MAX_RECORD_FILE_SIZE) as usize)?)
        });
        if stored.await.is_ok_and(|contents| ManifestHash::from_encoded(&contents) == hash) {
            return Ok(());
        }
        self.access_directory(upload, move |access| {
            let contents = read_manifest(access.file_system, upload, hash)?;
            access.disk.replace_file(access.file_system, &path, &contents)?;
            Ok(access.file_system.sync_directory(&get_upload_path(upload))?)
        })
        .await
    }
}
