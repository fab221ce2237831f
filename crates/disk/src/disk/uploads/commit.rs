//! Adds staged shards, manifests and markers to their uploads' directories, and fsyncs those.

use std::sync::{Arc, Weak};

use barrow_types::{PartInfo, UploadRef};
use tokio::sync::oneshot;

use super::directory::{Directory, DirectoryAccess};
use super::records::TemporaryManifest;
use super::writer::TemporaryShard;
use crate::format::UploadFile;
use crate::{Disk, DiskError, DiskResult, FileSystem, IoClass, OpenMode};

/// Asks a shard's group to commit it. The group listens only briefly after its fsyncs.
pub type CommitRequester = oneshot::Sender<Arc<Directory>>;

/// A complete, fsynced shard file. Dropping it removes the file.
pub struct StagedShard {
    pub(super) shard: Arc<TemporaryShard>,
    pub(super) part: PartInfo,
    pub(super) requester: Option<CommitRequester>,
}

/// The fsynced file that a commit renames. Weak, so that cancelling the commit removes the file.
pub(super) enum Source {
    Shard(Weak<TemporaryShard>),
    Manifest(Weak<TemporaryManifest>),
    /// A marker, which is created instead.
    Empty,
}

/// A [`Source`] whose commit has begun.
enum HeldSource {
    Shard(Arc<TemporaryShard>),
    Manifest(Arc<TemporaryManifest>),
    Empty,
}

impl Source {
    fn upgrade(&self) -> Option<HeldSource> {
        match self {
            Self::Shard(shard) => shard.upgrade().map(HeldSource::Shard),
            Self::Manifest(manifest) => manifest.upgrade().map(HeldSource::Manifest),
            Self::Empty => Some(HeldSource::Empty),
        }
    }
}

pub struct PendingCommit {
    source: Source,
    file: UploadFile,
    sender: ResultSender,
}

type ResultSender = oneshot::Sender<DiskResult<()>>;
type ResultReceiver = oneshot::Receiver<DiskResult<()>>;

impl StagedShard {
    /// Makes the shard a durable part of its upload.
    pub async fn commit(self) -> DiskResult<()> {
        let Self { shard, part, requester } = self;
        let source = Source::Shard(Arc::downgrade(&shard));
        shard.disk.commit_file(&shard.directory, source, UploadFile::Shard(part), requester).await
    }
}

impl Directory {
    /// Returns whether the marker of each of `parts` is durable, or already waits for its commit.
    pub(super) fn has_all_markers_queued(&self, parts: &[PartInfo]) -> bool {
        let state = self.state.lock();
        parts.iter().cloned().map(UploadFile::Marker).all(|marker| {
            marker.is_listed_in(&state.inventory)
                || state.pending_commits.iter().any(|commit| commit.file == marker)
        })
    }

    fn queue_commit(&self, source: Source, file: UploadFile) -> ResultReceiver {
        let (sender, receiver) = oneshot::channel();
        let commits = &mut self.state.lock().pending_commits;
        commits.retain(|commit| !commit.sender.is_closed());
        commits.push(PendingCommit { source, file, sender });
        receiver
    }
}

impl Disk {
    /// Like [`Self::store_markers`] for one `part`. On a busy hard disk it shares the fsync of the next
    /// group of shards.
    pub async fn commit_marker(&self, upload: UploadRef, part: PartInfo) -> DiskResult<()> {
        let directory = self.0.uploads.get_directory(upload);
        let receiver = directory.queue_commit(Source::Empty, UploadFile::Marker(part));
        let is_grouped = self.join_next_group(&directory);
        self.wait_for_commit(&directory, receiver, is_grouped).await
    }

    /// Renames `source` to `file` durably. `requester` is present if a group has fsynced it.
    pub(super) async fn commit_file(
        &self,
        directory: &Arc<Directory>,
        source: Source,
        file: UploadFile,
        requester: Option<CommitRequester>,
    ) -> DiskResult<()> {
        let receiver = directory.queue_commit(source, file);
        let is_grouped = requester.is_some_and(|requester| {
            requester.send(directory.clone()).is_ok() || self.join_next_group(directory)
        });
        self.wait_for_commit(directory, receiver, is_grouped).await
    }

    /// Returns the result from `receiver`, and commits `directory` unless a group will.
    async fn wait_for_commit(
        &self,
        directory: &Arc<Directory>,
        receiver: ResultReceiver,
        is_grouped: bool,
    ) -> DiskResult<()> {
        let own_batch = async {
            if !is_grouped {
                self.commit_pending_shards(vec![directory.clone()]).await;
            }
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = receiver => outcome,
            never = own_batch => never,
        };
        outcome.unwrap_or_else(|_| Err(DiskError::Io("the commit was aborted".into())))
    }

    /// Gives every pending commit of `directories` its result. All renames precede the first fsync,
    /// so that a journalling file system makes them durable with one write.
    pub(super) async fn commit_pending_shards(&self, mut directories: Vec<Arc<Directory>>) {
        // The order prevents a deadlock between two calls.
        directories.sort_unstable_by_key(|directory| directory.upload);
        directories.dedup_by_key(|directory| directory.upload);
        let locked = directories.clone();
        let commit = async {
            self.check_available()?;
            let mut guards = Vec::new();
            for directory in &locked {
                guards.push(directory.lock.clone().lock_owned().await);
            }
            // The job owns the guards, because it keeps running if this future is dropped.
            self.run_job(IoClass::Metadata, move |disk, file_system| {
                let _guards = guards;
                commit_directories(disk, file_system, &locked)
            })
            .await
        };
        if let Err(error) = commit.await {
            for directory in directories {
                let commits = std::mem::take(&mut directory.state.lock().pending_commits);
                commits.into_iter().for_each(|commit| _ = commit.sender.send(Err(error.clone())));
            }
        }
    }
}

/// The shards of one directory that commit together.
struct Batch<'a> {
    access: DirectoryAccess<'a>,
    sources: Vec<HeldSource>,
    files: Vec<UploadFile>,
    senders: Vec<ResultSender>,
    result: DiskResult<()>,
}

impl<'a> Batch<'a> {
    /// Takes the directory's pending commits, if it has any, and renames their files.
    fn rename_shards(access: DirectoryAccess<'a>) -> Option<Self> {
        let commits = std::mem::take(&mut access.directory.state.lock().pending_commits);
        let (sources, files, senders): (Vec<_>, Vec<_>, Vec<_>) = commits
            .into_iter()
            .filter_map(|commit| {
                let source = commit.source.upgrade()?;
                // A shard may have been discarded while the manifest waited for its fsync.
                if let HeldSource::Manifest(manifest) = &source
                    && let Err(error) = access.check_shards(&manifest.parts)
                {
                    _ = commit.sender.send(Err(error));
                    return None;
                }
                Some((source, commit.file, commit.sender))
            })
            .collect();
        if files.is_empty() {
            return None;
        }
        let result = access.create_entries(&files, |index, path| match &sources[index] {
            HeldSource::Shard(shard) => shard.rename_file(access.file_system, path),
            HeldSource::Manifest(manifest) => manifest.rename_file(access.file_system, path),
            HeldSource::Empty => access.file_system.open_file(path, OpenMode::Create).map(drop),
        });
        Some(Self { access, sources, files, senders, result })
    }
}

/// One failed fsync fails every shard, as in a [group](super::group_commit).
fn commit_directories(
    disk: &Disk,
    file_system: &dyn FileSystem,
    directories: &[Arc<Directory>],
) -> DiskResult<()> {
    let accesses =
        directories.iter().map(|directory| DirectoryAccess { disk, directory, file_system });
    let batches: Vec<_> = accesses.filter_map(Batch::rename_shards).collect();
    let mut renamed = batches.iter().filter(|batch| batch.result.is_ok());
    let synced = renamed.try_for_each(|batch| batch.access.sync_new_entries());
    for Batch { access, sources, files, senders, result } in batches {
        let result = access.finish_entries(&files, result.and(synced.clone()));
        drop(sources);
        access.remove_replaced_shards();
        disk.record_job_result(&result);
        senders.into_iter().for_each(|sender| _ = sender.send(result.clone()));
    }
    Ok(())
}
