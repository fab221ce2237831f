//! Writes a shard: append, stage, commit.
//!
//! A shard of up to one extent takes two jobs. The first creates, writes and fsyncs its file. The
//! second renames it and fsyncs the directory, together with the upload's other waiting shards.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use barrow_erasure::{PartIdentity, ShardVerifier};
use barrow_types::{PartInfo, PartNumber, PartVersion, UploadRef};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::directory::{Directory, DirectoryAccess};
use super::extent::ExtentBuffer;
use crate::format::UploadFile;
use crate::io::{Request, Transfer};
use crate::{Disk, DiskError, DiskResult, File, FileSystem, IoClass, OpenMode};

const MAX_WRITER_COUNT: usize = 4096;
/// The memory that the writers of one disk share for collecting extents.
const BUFFER_BUDGET_BYTES: u64 = 64 << 20;
const MIN_EXTENT_SIZE: u64 = 256 << 10;
const MAX_EXTENT_SIZE: u64 = 4 << 20;

/// A file under `tmp/`. Jobs share it, so it is removed only after the last of them has finished.
pub struct TemporaryShard {
    disk: Disk,
    directory: Arc<Directory>,
    attempt: (PartNumber, PartVersion),
    path: String,
    /// Present between two writes.
    file: Mutex<Option<Box<dyn File>>>,
    exists: AtomicBool,
}

impl TemporaryShard {
    fn write_chunks(
        &self,
        file_system: &dyn FileSystem,
        chunks: &[Bytes],
        offset: u64,
        is_last: bool,
    ) -> DiskResult<()> {
        self.exists.store(true, Ordering::Relaxed);
        let file = self.file.lock().take();
        let file = file.map_or_else(|| file_system.open_file(&self.path, OpenMode::Create), Ok)?;
        file.write_extent_at(&chunks.iter().map(Bytes::as_ref).collect::<Vec<_>>(), offset)?;
        if is_last {
            file.sync_data()?;
        } else {
            *self.file.lock() = Some(file);
        }
        Ok(())
    }
}

impl Drop for TemporaryShard {
    fn drop(&mut self) {
        self.disk.0.uploads.writer_count.fetch_sub(1, Ordering::Relaxed);
        let mut state = self.directory.state.lock();
        if let Ok(index) = state.inventory.in_progress.binary_search(&self.attempt) {
            state.inventory.in_progress.remove(index);
        }
        drop(state);
        self.directory.writer_finished.notify_waiters();
        if *self.exists.get_mut() {
            let (path, file) = (std::mem::take(&mut self.path), self.file.get_mut().take());
            self.disk.abandon_file(path, file);
        }
    }
}

/// Writes one shard file. Dropping it removes the file.
pub struct ShardWriter {
    shard: Arc<TemporaryShard>,
    class: IoClass,
    created_at: Instant,
    size_hint: Option<u64>,
    buffer: ExtentBuffer,
    verifier: Option<Box<ShardVerifier>>,
    /// Bytes in the file, or `None` after a write has failed or was cancelled.
    written_size: Option<u64>,
}

impl Disk {
    /// Starts a shard, whose version counts as in progress from now on. `size_hint` is the sum of
    /// the appends, if it is known. Several writers of one shard may coexist.
    pub fn create_shard(
        &self,
        upload: UploadRef,
        number: PartNumber,
        version: PartVersion,
        size_hint: Option<u64>,
        class: IoClass,
    ) -> DiskResult<ShardWriter> {
        self.check_available()?;
        if let (_, true) = self.0.space.get_usage() {
            return Err(DiskError::Full);
        }
        let uploads = &self.0.uploads;
        let increment = |count| (count < MAX_WRITER_COUNT).then_some(count + 1);
        let counted =
            uploads.writer_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment);
        counted.map_err(|_| DiskError::Overloaded)?;

        let (directory, attempt) = (uploads.get_directory(upload), (number, version));
        let mut state = directory.state.lock();
        let in_progress = &mut state.inventory.in_progress;
        in_progress.insert(in_progress.partition_point(|other| *other < attempt), attempt);
        drop(state);
        let shard = Arc::new(TemporaryShard {
            disk: self.clone(),
            directory,
            attempt,
            path: self.0.temporary_files.generate_path(),
            file: Mutex::new(None),
            exists: AtomicBool::new(false),
        });
        let (created_at, buffer) = (Instant::now(), ExtentBuffer::default());
        let (verifier, written_size) = (None, Some(0));
        Ok(ShardWriter { shard, class, created_at, size_hint, buffer, verifier, written_size })
    }
}

impl ShardWriter {
    /// A shard whose size hint is at most this stays in memory until it is staged. Written in
    /// extents, the rest of it would only wait in socket buffers, which are scarcer.
    pub const MAX_SINGLE_WRITE_SIZE: u64 = 2 << 20;

    /// Queues the writes as if the writer had been created at `created_at`. The oldest goes first.
    pub fn with_creation_time(self, created_at: Instant) -> Self {
        Self { created_at, ..self }
    }

    /// Makes the writer fail at the first block that does not match its checksum. `length` is the
    /// sum of the appends.
    pub fn with_block_verification(self, length: u64) -> Self {
        let TemporaryShard { disk, directory, attempt: (number, version), .. } = &*self.shard;
        let identity = PartIdentity::new(directory.upload.id, *number, *version);
        let shard_index = version.get_shard_index(disk.0.label.member);
        Self { verifier: Some(Box::new(ShardVerifier::new(identity, shard_index, length))), ..self }
    }

    /// Adds `data` to the shard. It waits while a full extent is written, which bounds the memory
    /// of a disk's backlog and applies backpressure to the sender.
    pub async fn append(&mut self, data: Bytes) -> DiskResult<()> {
        if let Some(Err(block)) = self.verifier.as_mut().map(|it| it.verify_chunk(&data)) {
            self.written_size = None;
            metrics::counter!("barrow_disk_corrupt_received_shards_total").increment(1);
            let disk_index = self.shard.disk.0.label.disk.index;
            tracing::warn!(disk_index, %block, "refusing a shard that was damaged in transit");
            return Err(DiskError::Corrupt(format!("received block {}", block.stripe_index)));
        }
        self.buffer.push_chunk(data);
        let writer_count = self.shard.disk.0.uploads.writer_count.load(Ordering::Relaxed) as u64;
        let extent_size =
            (BUFFER_BUDGET_BYTES / writer_count).clamp(MIN_EXTENT_SIZE, MAX_EXTENT_SIZE);
        // The end of the shard is written together with the footer.
        let remaining = self.size_hint.and_then(|size| size.checked_sub(self.get_size().ok()?));
        let is_near_end = remaining.is_some_and(|size| size <= extent_size / 2);
        let is_small = self.size_hint.is_some_and(|size| size <= Self::MAX_SINGLE_WRITE_SIZE);
        if self.buffer.get_size() >= extent_size && !is_near_end && !is_small {
            self.write_extent(false).await?;
        }
        Ok(())
    }

    /// Adds the footer and fsyncs the file.
    pub async fn stage(mut self, part: PartInfo) -> DiskResult<StagedShard> {
        let footer = self.shard.disk.build_footer(self.shard.directory.upload, &part);
        let actual = (self.shard.attempt, self.get_size()?);
        let expected = ((part.number, part.version), footer.get_offset());
        if actual != expected {
            return Err(DiskError::InvalidArgument(format!(
                "the shard has attempt and length {actual:?}, but part requires {expected:?}"
            )));
        }
        self.buffer.push_chunk(footer.to_file_tail().into());
        self.write_extent(true).await?;
        Ok(StagedShard { shard: self.shard, part })
    }

    fn get_written_size(&self) -> DiskResult<u64> {
        self.written_size
            .ok_or_else(|| DiskError::Io("an earlier write of the shard failed".into()))
    }

    fn get_size(&self) -> DiskResult<u64> {
        Ok(self.get_written_size()? + self.buffer.get_size())
    }

    async fn write_extent(&mut self, is_last: bool) -> DiskResult<()> {
        let offset = self.get_written_size()?;
        self.written_size = None;
        let chunks = self.buffer.take_pages();
        let size = chunks.iter().map(|chunk| chunk.len() as u64).sum();

        let request =
            Request { class: self.class, transfer: Transfer::Write(size), since: self.created_at };
        let shard = self.shard.clone();
        let job = move |disk: &Disk, file_system: &dyn FileSystem| {
            disk.0
                .space
                .charge_write(size, || shard.write_chunks(file_system, &chunks, offset, is_last))
        };
        self.shard.disk.run_request(request, job).await?;
        self.written_size = Some(offset + size);
        Ok(())
    }
}

/// A complete, fsynced shard file. Dropping it removes the file.
pub struct StagedShard {
    shard: Arc<TemporaryShard>,
    part: PartInfo,
}

pub struct PendingCommit {
    /// Weak, so that cancelling the commit removes the file.
    shard: Weak<TemporaryShard>,
    part: PartInfo,
    sender: oneshot::Sender<DiskResult<()>>,
}

impl StagedShard {
    /// Makes the shard a durable part of its upload.
    pub async fn commit(self) -> DiskResult<()> {
        let Self { shard, part } = self;
        let (sender, mut receiver) = oneshot::channel();
        let commit = PendingCommit { shard: Arc::downgrade(&shard), part, sender };
        shard.directory.state.lock().pending_commits.push(commit);
        let own_batch = shard.disk.access_directory(shard.directory.upload, commit_pending_shards);
        let outcome = tokio::select! {
            biased;
            outcome = &mut receiver => outcome,
            result = own_batch => {
                result?;
                receiver.await
            }
        };
        outcome.unwrap_or_else(|_| Err(DiskError::Io("the commit was aborted".into())))
    }
}

fn commit_pending_shards(access: &DirectoryAccess) -> DiskResult<()> {
    let commits = std::mem::take(&mut access.directory.state.lock().pending_commits);
    let (shards, files, senders): (Vec<_>, Vec<_>, Vec<_>) = commits
        .into_iter()
        .filter_map(|commit| {
            Some((commit.shard.upgrade()?, UploadFile::Shard(commit.part), commit.sender))
        })
        .collect();
    if files.is_empty() {
        return Ok(());
    }
    let result = access.add_files(&files, |index, path| {
        access.file_system.rename_file(&shards[index].path, path)?;
        shards[index].exists.store(false, Ordering::Relaxed);
        Ok(())
    });
    drop(shards);
    access.remove_replaced_shards();
    for sender in senders {
        let _ = sender.send(result.clone());
    }
    result
}
