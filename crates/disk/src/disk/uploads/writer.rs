//! Writes a shard: append, stage, commit.
//!
//! On a hard disk, a shard normally stays in memory until it is complete, so that one write gives it one extent on
//! the device. It is then fsynced with its [group](super::group_commit). The commit renames it and
//! fsyncs the directory, together with the upload's other waiting shards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use barrow_buffer::ALIGNMENT;
use barrow_erasure::{PartIdentity, ShardVerifier};
use barrow_types::{Limit, PartInfo, PartNumber, PartVersion, UploadRef};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::commit::StagedShard;
use super::directory::Directory;
use super::extent::ExtentBuffer;
use super::group_commit::GroupedWrite;
use crate::budget::{Charge, Demand};
use crate::disk::write_meter::MAX_COUNTED_BYTES;
use crate::format::UploadFile;
use crate::io::{Request, Transfer};
use crate::{Disk, DiskError, DiskResult, File, FileSystem, IoClass, OpenMode, ShardPurpose};

const MAX_WRITER_COUNT: usize = 4096;
/// The memory in which the writers of a disk that seeks collect extents of [`MAX_EXTENT_SIZE`], if the
/// node's budget allows.
pub const BUFFER_BUDGET_BYTES: u64 = 288 << 20;
/// Without that, each writer collects its share of this. Reusing little memory saves CPU time.
pub const BUFFER_RESERVE_BYTES: u64 = 64 << 20;
const MIN_EXTENT_SIZE: u64 = 256 << 10;
/// Covers the smallest extent, the end of the shard and the frame that arrives meanwhile.
const LARGE_SHARD_RESERVATION_BYTES: u64 = 3 * MIN_EXTENT_SIZE;
const MAX_SHARED_EXTENT_SIZE: u64 = 4 << 20;
const MAX_EXTENT_SIZE: u64 = 8 << 20;
/// The job that writes a smaller file also fsyncs it, which saves two handoffs between threads.
const MIN_GROUPED_FILE_SIZE: Limit<u64> = Limit::new(64 << 10, 0);

/// A file under `tmp/`. Jobs share it, so it is removed only after the last of them has finished.
pub struct TemporaryShard {
    pub disk: Disk,
    pub directory: Arc<Directory>,
    attempt: (PartNumber, PartVersion),
    path: String,
    /// Present between two writes.
    file: Mutex<Option<Box<dyn File>>>,
    exists: AtomicBool,
}

impl TemporaryShard {
    pub fn rename_file(&self, file_system: &dyn FileSystem, path: &str) -> std::io::Result<()> {
        file_system.rename_file(&self.path, path)?;
        self.exists.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the file, which is not fsynced.
    fn write_pages(
        &self,
        file_system: &dyn FileSystem,
        pages: ExtentBuffer,
        offset: u64,
        purpose: ShardPurpose,
    ) -> DiskResult<Box<dyn File>> {
        self.exists.store(true, Ordering::Relaxed);
        let file = self.file.lock().take();
        let file = file.map_or_else(|| file_system.open_file(&self.path, OpenMode::Create), Ok)?;
        let write = || Ok(file.write_extent_at(&pages.get_chunks(), offset)?);
        self.disk.0.space.charge_write(pages.get_size(), purpose, write)?;
        Ok(file)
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
        self.directory.writer_finished.send_replace(());
        if *self.exists.get_mut() {
            let (path, file) = (std::mem::take(&mut self.path), self.file.get_mut().take());
            self.disk.abandon_file(path, file);
        }
    }
}

/// Writes pages to a [`TemporaryShard`] and releases their memory.
type PageWrite<'a> = Box<dyn FnOnce() -> DiskResult<Box<dyn File>> + 'a>;

/// Writes one shard file. Dropping it removes the file.
pub struct ShardWriter {
    shard: Arc<TemporaryShard>,
    class: IoClass,
    purpose: ShardPurpose,
    /// The position of the writes in the disk's queue. It is renewed after each [`MAX_COUNTED_BYTES`],
    /// because a new shard is admitted on the promise that no more of this one is ahead of it.
    queued_at: Instant,
    size_hint: Option<u64>,
    buffer: ExtentBuffer,
    /// The memory that the writer may still add to `buffer` without asking the node's budget.
    reservation: Charge,
    /// Whether [`Self::release_memory`] has given up the reservation.
    is_idle: bool,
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
        purpose: ShardPurpose,
    ) -> DiskResult<ShardWriter> {
        self.check_available()?;
        if !self.0.space.has_space_for_shards(purpose) {
            return Err(DiskError::Full);
        }
        let memory = &self.0.io.get_accounts().shard_bytes;
        let reservation = memory.try_charge(get_reserved_bytes(size_hint)).ok_or_else(|| {
            metrics::counter!("barrow_disk_memory_refusals_total").increment(1);
            DiskError::Overloaded
        })?;
        Ok(ShardWriter {
            shard: self.register_shard(upload, number, version)?,
            class,
            purpose,
            queued_at: Instant::now(),
            size_hint,
            buffer: ExtentBuffer::new(memory),
            reservation,
            is_idle: false,
            verifier: None,
            written_size: Some(0),
        })
    }

    /// Stages a hard link to the shard of `part` in `directory`, which has the layout of a disk.
    pub async fn link_shard(
        &self,
        directory: &str,
        upload: UploadRef,
        part: PartInfo,
    ) -> DiskResult<StagedShard> {
        let source = format!("{directory}/{}", UploadFile::Shard(part.clone()).get_path(upload));
        let shard = self.register_shard(upload, part.number, part.version)?;
        self.run_job(IoClass::Metadata, move |_, file_system| {
            shard.exists.store(true, Ordering::Relaxed);
            file_system.link_file(&source, &shard.path)?;
            Ok(StagedShard { shard, part, requester: None })
        })
        .await
    }

    fn register_shard(
        &self,
        upload: UploadRef,
        number: PartNumber,
        version: PartVersion,
    ) -> DiskResult<Arc<TemporaryShard>> {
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
        Ok(Arc::new(TemporaryShard {
            disk: self.clone(),
            directory,
            attempt,
            path: self.0.temporary_files.generate_path(),
            file: Mutex::new(None),
            exists: AtomicBool::new(false),
        }))
    }
}

/// Returns the memory that a writer needs to finish its shard, however little the node has left.
fn get_reserved_bytes(size_hint: Option<u64>) -> u64 {
    let small_size = size_hint.filter(|&size| size <= ShardWriter::MAX_SINGLE_WRITE_SIZE);
    small_size.unwrap_or(LARGE_SHARD_RESERVATION_BYTES)
}

impl ShardWriter {
    /// A shard whose size hint is at most this stays in memory until it is staged. Written in
    /// extents, the rest of it would only wait in socket buffers, which are scarcer.
    pub const MAX_SINGLE_WRITE_SIZE: u64 = 2 << 20;

    /// Queues the writes as if the writer had been created at `created_at`. The oldest goes first.
    pub fn with_creation_time(self, created_at: Instant) -> Self {
        Self { queued_at: created_at, ..self }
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
        let reserved_bytes = get_reserved_bytes(self.size_hint);
        let missing_bytes = reserved_bytes.saturating_sub(self.buffer.get_size());
        if self.is_idle
            && !self.reservation.get_account().can_charge(missing_bytes, Demand::Required)
        {
            // Failing would cost the part a holder, so the writer continues with one chunk at a time.
            return self.write_buffer().await;
        }
        self.is_idle = false;
        self.reservation.set_amount(missing_bytes);
        let uploads = &self.shard.disk.0.uploads;
        let memory = self.reservation.get_account();
        let has_memory =
            || memory.get_used() <= BUFFER_BUDGET_BYTES && memory.can_charge(0, Demand::Optional);
        let writer_count = uploads.writer_count.load(Ordering::Relaxed) as u64;
        let has_reserve = memory.can_charge(BUFFER_RESERVE_BYTES, Demand::Required);
        let reserve_bytes = if has_reserve { BUFFER_RESERVE_BYTES } else { 0 };
        let own_share =
            (reserve_bytes / writer_count).clamp(MIN_EXTENT_SIZE, MAX_SHARED_EXTENT_SIZE);
        if !self.has_full_extent(own_share) {
            return Ok(());
        }
        let needs_large_extents = self.shard.disk.0.io.may_seek();
        if needs_large_extents && !has_memory() {
            uploads.group_commit.wait_for_memory(has_memory).await;
        }
        if !needs_large_extents || !has_memory() || self.has_full_extent(MAX_EXTENT_SIZE) {
            self.write_buffer().await?;
            self.reservation.set_amount(reserved_bytes);
        }
        Ok(())
    }

    /// Gives up the reservation until the next append, and also the buffer if the disk is short of memory.
    /// Call it while the client is the limit: gateways have permits for more slow bodies than fit.
    pub async fn release_memory(&mut self) -> DiskResult<()> {
        self.is_idle = true;
        self.reservation.set_amount(0);
        let memory = self.reservation.get_account();
        let has_memory = memory.can_charge(Self::MAX_SINGLE_WRITE_SIZE, Demand::Optional);
        if has_memory { Ok(()) } else { self.write_buffer().await }
    }

    async fn write_buffer(&mut self) -> DiskResult<()> {
        if self.buffer.get_size() < ALIGNMENT as u64 {
            return Ok(());
        }
        let write = self.write_pages(Transfer::Write, |shard, write| {
            write().map(|file| *shard.file.lock() = Some(file))
        });
        write.await
    }

    /// Returns whether every appended byte is still in memory.
    pub fn is_fully_buffered(&self) -> bool {
        self.written_size == Some(0)
    }

    /// Returns the appended bytes that are not in the file yet.
    pub fn get_buffered_bytes(&self) -> u64 {
        self.buffer.get_size()
    }

    fn has_full_extent(&self, extent_size: u64) -> bool {
        // The end of the shard is written together with the footer.
        let remaining = self.size_hint.and_then(|size| size.checked_sub(self.get_size().ok()?));
        let is_near_end = remaining.is_some_and(|size| size <= extent_size / 2);
        let is_small = self.size_hint.is_some_and(|size| size <= Self::MAX_SINGLE_WRITE_SIZE);
        self.buffer.get_size() >= extent_size && !is_near_end && !is_small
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
        self.reservation.set_amount(0);
        self.buffer.push_chunk(footer.to_file_tail().into());
        let requester = if self.get_size()? < MIN_GROUPED_FILE_SIZE.get() {
            self.write_pages(Transfer::Write, |_, write| Ok(write()?.sync_data()?)).await?;
            None
        } else if !self.shard.disk.0.io.may_seek() {
            let write = self.write_pages(Transfer::Write, |shard, write| {
                Ok(shard.disk.0.io.sync_single_file(&*write()?)?)
            });
            write.await?;
            None
        } else {
            let grouped = GroupedWrite::new(&self.shard.disk, self.buffer.get_size());
            let write =
                self.write_pages(Transfer::GroupedWrite, |_, write| grouped.run_write(write));
            let pending = write.await?;
            if self.shard.directory.is_awaited() {
                self.shard.disk.0.io.expedite_sync();
            }
            let _guard = self.shard.directory.unsynced_shards.subscribe();
            Some(pending.wait_until_synced().await?)
        };
        Ok(StagedShard { shard: self.shard, part, requester })
    }

    fn get_written_size(&self) -> DiskResult<u64> {
        self.written_size
            .ok_or_else(|| DiskError::Io("an earlier write of the shard failed".into()))
    }

    fn get_size(&self) -> DiskResult<u64> {
        Ok(self.get_written_size()? + self.buffer.get_size())
    }

    /// Runs `job` as a transfer. Its second argument writes the buffer's whole pages.
    async fn write_pages<T: Send + 'static>(
        &mut self,
        create_transfer: fn(u64) -> Transfer,
        job: impl FnOnce(&TemporaryShard, PageWrite) -> DiskResult<T> + Send + 'static,
    ) -> DiskResult<T> {
        let offset = self.get_written_size()?;
        self.written_size = None;
        let (shard, pages) = (self.shard.clone(), self.buffer.take_pages());
        let (size, purpose) = (pages.get_size(), self.purpose);
        let request =
            Request { class: self.class, transfer: create_transfer(size), since: self.queued_at };
        let job = move |_: &Disk, file_system: &dyn FileSystem| {
            job(&shard, Box::new(|| shard.write_pages(file_system, pages, offset, purpose)))
        };
        let output = self.shard.disk.run_request(request, job).await?;
        self.written_size = Some(offset + size);
        if (offset + size) / MAX_COUNTED_BYTES > offset / MAX_COUNTED_BYTES {
            self.queued_at = Instant::now();
        }
        Ok(output)
    }
}
