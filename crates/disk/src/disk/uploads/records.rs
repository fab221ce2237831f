//! Manifests, version markers and refusals.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use barrow_types::encoding::Versioned;
use barrow_types::{Manifest, ManifestHash, PartInfo, UploadRef, mark_rare_branch};
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::timeout;

use super::commit::Source;
use super::directory::{Directory, DirectoryAccess};
use super::group_commit::GroupedWrite;
use crate::files::read_record_file;
use crate::format::UploadFile;
use crate::io::{Request, Transfer};
use crate::{Disk, DiskError, DiskResult, File, FileSystem, Findings, IoClass, OpenMode};

/// The longest wait for the writers and the checks of the shards of a manifest.
const WRITER_TIMEOUT: Duration = Duration::from_secs(25);

impl Disk {
    /// Durably records that `parts` have won, whether or not this disk has their shards.
    pub async fn store_markers(&self, upload: UploadRef, parts: Vec<PartInfo>) -> DiskResult<()> {
        // Backfill sees the markers that wait for the next group as missing.
        if self.0.io.is_busy_seeking()
            && self.0.uploads.get_directory(upload).has_all_markers_queued(&parts)
        {
            let commits = parts.into_iter().map(|part| self.commit_marker(upload, part));
            return try_join_all(commits).await.map(drop);
        }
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
    /// [`Self::audit_shards`]. It waits for the listed shards that are still being written, and for
    /// the check of each whose read has failed.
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
        let find_unchecked = |it: &Findings| it.find_failed_shard_read(upload, &manifest.parts);
        let wait_for_shards = async {
            self.wait_for_writers(upload, &manifest.parts).await;
            self.wait_for_findings(|findings| find_unchecked(findings).is_none()).await;
        };
        let _ = timeout(WRITER_TIMEOUT, wait_for_shards).await;
        if let Some(number) = self.select_findings(find_unchecked) {
            return Err(DiskError::Io(format!(
                "a read of the shard of part {number} has failed, and its check has not finished"
            )));
        }
        let hash = ManifestHash::from_encoded(&encoded_manifest);
        // It keeps the cached state of the directory from one step to the next.
        let directory = self.0.uploads.get_directory(upload);
        if self.0.io.is_known_to_seek() {
            let path = self.0.temporary_files.generate_path();
            let exists = AtomicBool::new(false);
            let file =
                TemporaryManifest { disk: self.clone(), path, exists, parts: manifest.parts };
            self.store_manifest_with_group(&directory, file.into(), hash, encoded_manifest).await?;
        } else {
            let store = move |access: &DirectoryAccess| {
                access.check_shards(&manifest.parts)?;
                access.add_files(&[UploadFile::Manifest(hash)], |_, path| {
                    access.disk.replace_file(access.file_system, path, &encoded_manifest)
                })
            };
            self.access_directory(upload, store).await?;
        }
        directory.expire_soon();
        Ok(hash)
    }

    /// On a hard disk, any number of manifests then share the journal writes of a group.
    async fn store_manifest_with_group(
        &self,
        directory: &Arc<Directory>,
        manifest: Arc<TemporaryManifest>,
        hash: ManifestHash,
        contents: Bytes,
    ) -> DiskResult<()> {
        mark_rare_branch!("a manifest joins a group");
        let checked = manifest.clone();
        self.access_directory(directory.upload, move |it| it.check_shards(&checked.parts)).await?;
        // As a transfer it waits while a group is committed. It precedes the shards in the queue.
        let mut request = Request::new(IoClass::Client, Transfer::MANIFEST);
        request.since = request.since.checked_sub(WRITER_TIMEOUT).unwrap_or(request.since);
        let written = manifest.clone();
        let grouped = GroupedWrite::new(self, 0);
        let write = self.run_request(request, move |_, file_system| {
            grouped.run_write(|| written.write_file(file_system, &contents))
        });
        let pending_sync = write.await?;
        self.0.io.expedite_sync();
        let requester = pending_sync.wait_until_synced().await?;
        let source = Source::Manifest(Arc::downgrade(&manifest));
        self.commit_file(directory, source, UploadFile::Manifest(hash), Some(requester)).await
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

impl DirectoryAccess<'_> {
    /// Reads the directory, and fails unless it has a durable shard of each of `parts`.
    pub fn check_shards(&self, parts: &[PartInfo]) -> DiskResult<()> {
        let files = self.load_files()?;
        let shards = parts.iter().cloned().map(UploadFile::Shard);
        match shards.filter(|shard| !files.contains(shard)).count() {
            0 => Ok(()),
            count => Err(DiskError::MissingShards { count }),
        }
    }
}

/// A manifest under `tmp/`. Dropping it removes the file.
pub struct TemporaryManifest {
    disk: Disk,
    path: String,
    exists: AtomicBool,
    pub parts: Vec<PartInfo>,
}

impl TemporaryManifest {
    /// Returns the file, which is not fsynced.
    fn write_file(
        &self,
        file_system: &dyn FileSystem,
        contents: &[u8],
    ) -> DiskResult<Box<dyn File>> {
        self.disk.0.space.charge_record_file(contents.len() as u64)?;
        self.exists.store(true, Ordering::Relaxed);
        let file = file_system.open_file(&self.path, OpenMode::Create)?;
        // With dirty pages, its group would write the journal once more to allocate their blocks.
        file.write_through(contents)?;
        Ok(file)
    }

    pub fn rename_file(&self, file_system: &dyn FileSystem, path: &str) -> std::io::Result<()> {
        file_system.rename_file(&self.path, path)?;
        self.exists.store(false, Ordering::Relaxed);
        Ok(())
    }
}

impl Drop for TemporaryManifest {
    fn drop(&mut self) {
        if *self.exists.get_mut() {
            self.disk.abandon_file(std::mem::take(&mut self.path), None);
        }
    }
}
