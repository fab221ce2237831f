//! Leases and deletion. The caller decides what is garbage.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_types::encoding::Versioned;
use barrow_types::{Limit, Manifest, ManifestHash, UploadRef};
use tokio::time::Instant;

use crate::format::UploadFile;
use crate::{Disk, DiskError, DiskResult, IoClass};

/// Files that one job removes, so that deleting a large upload does not hold a thread for long.
const REMOVAL_BATCH_SIZE: Limit<usize> = Limit::new(64, 1);
/// A deletion that is not requested again this long after it became due starts over.
const REQUEST_LIFETIME: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deletion {
    Done,
    /// A lease or the grace period lasts at least this much longer.
    Deferred(Duration),
}

/// Why the files of an upload cannot be deleted yet.
#[derive(Default)]
pub struct DeletionDelays {
    leased_until: Option<Instant>,
    /// The end of the grace period that the first request for deletion started.
    grace_until: Option<Instant>,
}

impl DeletionDelays {
    pub fn is_expired(&self, now: Instant) -> bool {
        self.leased_until.max(self.grace_until.map(|time| time + REQUEST_LIFETIME)) <= Some(now)
    }
}

impl Disk {
    /// Postpones deletion of the upload's files for `duration`.
    pub fn renew_lease(&self, upload: UploadRef, duration: Duration) {
        let mut retentions = self.0.uploads.retentions.lock();
        let retention = retentions.entry(upload).or_default();
        retention.leased_until = retention.leased_until.max(Some(Instant::now() + duration));
    }

    pub fn has_lease(&self, upload: UploadRef) -> bool {
        let retentions = self.0.uploads.retentions.lock();
        retentions.get(&upload).is_some_and(|it| it.leased_until > Some(Instant::now()))
    }

    /// Deletes the files of `upload` once `grace` has passed since both the first call and the end
    /// of the last lease. Both are kept in memory, so a restart grants readers a new grace period
    /// in which to renew their leases. Call again after [`Deletion::Deferred`].
    pub async fn delete_upload(&self, upload: UploadRef, grace: Duration) -> DiskResult<Deletion> {
        let delay = self.request_deletion(upload, grace);
        if !delay.is_zero() {
            return Ok(Deletion::Deferred(delay));
        }
        let files = self.find_files(upload).await?;
        // Manifests sort last and are removed first, so that a manifest implies its shards.
        self.remove_files(upload, files.into_iter().rev().collect()).await?;
        self.access_directory(upload, |access| access.remove_directory()).await?;
        self.0.uploads.retentions.lock().remove(&upload);
        Ok(Deletion::Done)
    }

    /// Deletes markers, refusals, other manifests, the shards that the manifest `hash` omits, and
    /// corrupt shards that have been replaced. No reader of the published object uses those, so
    /// leases do not apply.
    pub async fn trim_upload(&self, upload: UploadRef, hash: ManifestHash) -> DiskResult<()> {
        let manifest = match self.read_manifest(upload, hash).await {
            // The disk is not a holder. It keeps its shards for repair, and trims afterwards.
            Err(DiskError::NotFound) => return Ok(()),
            result => Manifest::from_bytes(&result?)?,
        };
        self.trim_to_manifest(upload, hash, &manifest).await
    }

    /// Like [`Self::trim_upload`], with a `manifest` that the disk need not have.
    pub async fn trim_to_manifest(
        &self,
        upload: UploadRef,
        hash: ManifestHash,
        manifest: &Manifest,
    ) -> DiskResult<()> {
        let parts: BTreeSet<_> = manifest.parts.iter().collect();
        let files = self.find_files(upload).await?;
        let is_needed = |file: &UploadFile| match file {
            UploadFile::Shard(part) | UploadFile::Corrupt(part) => parts.contains(part),
            UploadFile::Marker(_) | UploadFile::Refusal(_) => false,
            UploadFile::Fingerprints(_) | UploadFile::UnkeyedFingerprints(_) => true,
            UploadFile::Manifest(other) => *other == hash,
        };
        let garbage = files.iter().filter(|file| !is_needed(file)).cloned().collect();
        self.remove_files(upload, garbage).await?;
        if !files.iter().any(|file| matches!(file, UploadFile::Corrupt(_))) {
            return Ok(());
        }
        // Only the directory's lock proves that a replacement is durable, and is not being discarded.
        self.access_directory(upload, |access| {
            access.load_files().map(|_| access.remove_replaced_shards())
        })
        .await
    }

    /// Returns the time until the files of `upload` may be deleted.
    pub fn request_deletion(&self, upload: UploadRef, grace: Duration) -> Duration {
        let now = Instant::now();
        let mut retentions = self.0.uploads.retentions.lock();
        let retention = retentions.entry(upload).or_default();
        let grace_until = *retention.grace_until.get_or_insert(now + grace);
        retention.leased_until.map_or(grace_until, |time| grace_until.max(time + grace)) - now
    }

    pub(super) async fn find_files(&self, upload: UploadRef) -> DiskResult<BTreeSet<UploadFile>> {
        let listing = self.run_job(IoClass::Metadata, move |disk, file_system| {
            disk.list_files(file_system, upload)
        });
        Ok(listing.await?.unwrap_or_default())
    }

    async fn remove_files(&self, upload: UploadRef, files: Vec<UploadFile>) -> DiskResult<()> {
        for batch in files.chunks(REMOVAL_BATCH_SIZE.get()) {
            let batch = batch.to_vec();
            self.access_directory(upload, move |access| {
                batch.iter().try_for_each(|file| access.remove_file(file))
            })
            .await?;
        }
        Ok(())
    }
}
