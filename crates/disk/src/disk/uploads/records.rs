//! Manifests, version markers and refusals.

use std::time::Duration;

use barrow_types::encoding::Versioned;
use barrow_types::{Manifest, ManifestHash, PartInfo, UploadRef};
use bytes::Bytes;
use tokio::time::timeout;

use super::directory::DirectoryAccess;
use crate::files::read_record_file;
use crate::format::UploadFile;
use crate::{Disk, DiskError, DiskResult, FileSystem, IoClass, OpenMode};

/// The longest wait for the shards of a manifest.
const WRITER_TIMEOUT: Duration = Duration::from_secs(25);

impl Disk {
    /// Durably records that `parts` have won, whether or not this disk has their shards.
    pub async fn store_markers(&self, upload: UploadRef, parts: Vec<PartInfo>) -> DiskResult<()> {
        self.store_empty_files(upload, parts.into_iter().map(UploadFile::Marker).collect()).await
    }

    /// Durably records that the attempt `part` was refused.
    pub async fn store_refusal(&self, upload: UploadRef, part: PartInfo) -> DiskResult<()> {
        self.store_empty_files(upload, vec![UploadFile::Refusal(part)]).await
    }

    async fn store_empty_files(&self, upload: UploadRef, files: Vec<UploadFile>) -> DiskResult<()> {
        self.access_directory(upload, move |access| {
            access.add_files(&files, |_, path| {
                access.file_system.open_file(path, OpenMode::Create).map(drop)
            })
        })
        .await
    }

    /// Stores a manifest, which makes this disk a holder. Fails with [`DiskError::MissingShards`]
    /// unless every shard that it lists is in the upload's directory and passes
    /// [`Self::audit_shards`]. It waits for the listed shards that are still being written.
    pub async fn store_manifest(
        &self,
        upload: UploadRef,
        encoded_manifest: Bytes,
    ) -> DiskResult<ManifestHash> {
        let manifest = Manifest::from_bytes(&encoded_manifest)
            .map_err(|error| DiskError::InvalidArgument(error.to_string()))?;
        if let Some(part) = self.audit_shards(upload, manifest.parts.clone()).await?.first() {
            return Err(DiskError::Io(format!("the shard of part {} is unreadable", part.number)));
        }
        let _ = timeout(WRITER_TIMEOUT, self.wait_for_writers(upload, &manifest.parts)).await;
        let _pause = self.wait_for_pause().await;
        self.access_directory(upload, move |access| {
            let files = access.load_files()?;
            let shards = manifest.parts.into_iter().map(UploadFile::Shard);
            match shards.filter(|shard| !files.contains(shard)).count() {
                0 => write_manifest(access, &encoded_manifest),
                count => Err(DiskError::MissingShards { count }),
            }
        })
        .await
    }

    /// Waits for the uncommitted shards of `parts`. Each ends its group early once it is written.
    async fn wait_for_writers(&self, upload: UploadRef, parts: &[PartInfo]) {
        let directory = self.0.uploads.get_directory(upload);
        let mut writer_finished = directory.writer_finished.subscribe();
        if directory.has_writer(parts) {
            self.0.io.expedite_sync();
        }
        let _ = writer_finished.wait_for(|()| !directory.has_writer(parts)).await;
    }

    /// Returns the encoded manifest, verified against `hash`.
    pub async fn read_manifest(&self, upload: UploadRef, hash: ManifestHash) -> DiskResult<Bytes> {
        self.run_job(IoClass::Metadata, move |disk, file_system| {
            read_manifest(file_system, upload, hash)
                .inspect_err(|error| disk.record_read_error(upload, None, error))
        })
        .await
    }
}

pub fn read_manifest(
    file_system: &dyn FileSystem,
    upload: UploadRef,
    hash: ManifestHash,
) -> DiskResult<Bytes> {
    read_manifest_file(file_system, UploadFile::Manifest(hash).get_path(upload), hash)
}

pub fn read_manifest_file(
    file_system: &dyn FileSystem,
    path: String,
    hash: ManifestHash,
) -> DiskResult<Bytes> {
    let contents = read_record_file(file_system, &path)?;
    if ManifestHash::from_encoded(&contents) != hash {
        return Err(DiskError::Corrupt(path));
    }
    Ok(contents.into())
}

fn write_manifest(access: &DirectoryAccess, encoded_manifest: &[u8]) -> DiskResult<ManifestHash> {
    let hash = ManifestHash::from_encoded(encoded_manifest);
    access.add_files(&[UploadFile::Manifest(hash)], |_, path| {
        access.disk.replace_file(access.file_system, path, encoded_manifest)
    })?;
    // No more parts are expected.
    access.directory.state.lock().expires_at = None;
    Ok(hash)
}
