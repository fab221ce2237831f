//! A directory of the host's file system, and the threads that access it.

use std::fs;
use std::io::{self, IoSlice, IoSliceMut};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use barrow_buffer::{ALIGNMENT, AlignedBuffer, FileBytes};
use barrow_disk_types::reserve::get_reserve;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{
    Advice, AtFlags, CWD, FallocateFlags, FsWord, OFlags, StatVfs, StatxAttributes, StatxFlags,
};
use rustix::io::{Errno, ReadWriteFlags};

use super::{File, FileSystem, OpenMode, PREALLOCATED_BYTES, RootLock, Space, Watcher};

/// A file is preallocated only if that takes at most this fraction of the free space.
const MAX_GROWTH_DIVISOR: u64 = 16;
/// Where space permits, a file preallocates its own size up to this. A checkpoint of a large register
/// database copies more pages than fit into [`PREALLOCATED_BYTES`].
const MAX_PREALLOCATED_BYTES: u64 = 8 << 20;
/// Free inodes limit the free space once their share is this many times smaller than that of bytes.
const INODE_SCARCITY_FACTOR: u128 = 16;
/// This many inodes are reserved, but at most a fraction of all. A write that fails for lack of one
/// then leaves the disk full, although it has freed those that it had taken.
const RESERVED_INODE_COUNT: u64 = 1024;
const RESERVED_INODE_DIVISOR: u64 = 8;
/// The kernel shortens a prefetch to the device's largest request, which is rarely less than this.
const PREFETCH_STEP_BYTES: usize = 256 << 10;
/// A large read starts with at most this many single commands, each of which may cost a seek.
const MAX_SINGLE_STEP_COUNT: usize = 4;
const EXT4_MAGIC: FsWord = 0xef53;
const XFS_MAGIC: FsWord = 0x5846_5342;
/// ext4 packs smaller files by itself.
const MIN_ALLOCATED_BYTES: u64 = 64 << 10;
const STAT_BLOCK_SIZE: u64 = 512;

pub struct LocalFileSystem {
    root: PathBuf,
    root_lock: Mutex<Weak<DirectoryLock>>,
    pub(super) watcher: Arc<Watcher>,
    /// Set once another volume has taken over. The old directory stays locked while a job hangs.
    abandoned_lock: OnceLock<Option<Arc<DirectoryLock>>>,
}

struct DirectoryLock {
    _directory: fs::File,
    /// The device and inode numbers, which differ once the disk has been replaced.
    file_id: (u64, u64),
    mount: Arc<MountReference>,
}

/// Outlives the other descriptors of a mount. After `umount --lazy`, the last `close` writes the file
/// system back and unmounts it, which must not block a thread of the runtime.
struct MountReference(Option<fs::File>);

impl Drop for MountReference {
    fn drop(&mut self) {
        let directory = self.0.take();
        // Without a thread, it is closed here.
        let _ = std::thread::Builder::new().name("unmount".into()).spawn(move || drop(directory));
    }
}

impl LocalFileSystem {
    pub fn new(root: PathBuf) -> Self {
        Self {
            watcher: Arc::new(Watcher::new(root.clone())),
            root,
            root_lock: Mutex::default(),
            abandoned_lock: OnceLock::new(),
        }
    }

    /// Identifies the directory that has the root's path now.
    pub fn read_root_id(&self) -> io::Result<(u64, u64)> {
        Ok(get_file_id(&fs::metadata(&self.root)?))
    }

    /// Refuses all later changes by path, and returns the root.
    pub fn abandon_root(&self) -> PathBuf {
        self.abandoned_lock.get_or_init(|| self.root_lock.lock().upgrade());
        self.root.clone()
    }

    /// Fails if the root is no longer the directory that is locked. The path then leads to a bare
    /// mount point or to another disk, which the disk's periodic check may not have noticed yet.
    fn resolve_for_writing(&self, path: &str) -> io::Result<PathBuf> {
        let lock = self.root_lock.lock().upgrade();
        let is_replaced = match lock {
            Some(lock) => lock.file_id != self.read_root_id()?,
            None => false,
        };
        if is_replaced || self.abandoned_lock.get().is_some() {
            return Err(io::Error::other("the disk was unmounted or replaced"));
        }
        Ok(self.root.join(path))
    }
}

fn get_file_id(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

impl FileSystem for LocalFileSystem {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let path = match mode {
            OpenMode::Read => self.root.join(path),
            OpenMode::Create | OpenMode::ReadWrite => self.resolve_for_writing(path)?,
        };
        let file = fs::OpenOptions::new()
            .read(mode != OpenMode::Create)
            .write(mode != OpenMode::Read)
            .create(mode != OpenMode::Read)
            .truncate(mode == OpenMode::Create)
            .open(path)?;
        let lock = self.root_lock.lock().upgrade();
        let _mount = lock.map(|lock| lock.mount.clone());
        let file = LocalFile {
            file,
            has_direct_io: OnceLock::new(),
            is_written_through: false.into(),
            _mount,
        };
        if mode == OpenMode::ReadWrite {
            // After a failed fsync, also by an earlier process, the page cache may hold clean pages
            // that the device lacks. Recovery must see the device.
            file.evict_cached_pages()?;
            file.reserve_growth(file.get_size()?)?;
        }
        Ok(Box::new(file))
    }

    fn get_file_size(&self, path: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(path))?.len())
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let rename = || fs::rename(self.root.join(source), self.resolve_for_writing(destination)?);
        self.watcher.run_own_change(&[source, destination], rename)
    }

    fn link_file(&self, source: &str, destination: &str) -> io::Result<()> {
        fs::hard_link(self.root.join(source), self.resolve_for_writing(destination)?)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.watcher.run_own_change(&[path], || fs::remove_file(self.resolve_for_writing(path)?))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        fs::create_dir(self.resolve_for_writing(path)?)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        fs::read_dir(self.root.join(path))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn list_inodes(&self, path: &str) -> io::Result<Vec<(u64, String)>> {
        fs::read_dir(self.root.join(path))?
            .map(|entry| entry.map(|it| (it.ino(), it.file_name().to_string_lossy().into_owned())))
            .collect()
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        fs::File::open(self.resolve_for_writing(path)?)?.sync_all()
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.watcher.run_own_change(&[path], || fs::remove_dir(self.resolve_for_writing(path)?))
    }

    fn get_space(&self) -> io::Result<Space> {
        Ok(convert_space(&rustix::fs::statvfs(&self.root)?))
    }

    fn is_mount_point(&self) -> io::Result<bool> {
        let status = rustix::fs::statx(CWD, &self.root, AtFlags::empty(), StatxFlags::empty())?;
        if status.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT) {
            return Ok(status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        }
        // Linux reports the attribute since 5.8. This comparison misses only bind mounts.
        Ok(fs::metadata(&self.root)?.dev() != fs::metadata(self.root.join(".."))?.dev())
    }

    /// The `flock` is on the directory, because wiping the disk would unlink a lock file.
    fn lock_root(&self) -> io::Result<RootLock> {
        let directory = fs::File::open(&self.root)?;
        let file_id = get_file_id(&directory.metadata()?);
        if let Some(lock) = self.root_lock.lock().upgrade().filter(|lock| lock.file_id == file_id) {
            return Ok(lock);
        }
        directory.try_lock()?;
        let mount = Arc::new(MountReference(Some(fs::File::open(&self.root)?)));
        let lock = Arc::new(DirectoryLock { _directory: directory, file_id, mount });
        *self.root_lock.lock() = Arc::downgrade(&lock);
        Ok(lock)
    }
}

/// A file system that runs out of inodes is full too, and needs a reserve of them.
fn convert_space(statistics: &StatVfs) -> Space {
    let total_bytes = statistics.f_blocks * statistics.f_frsize;
    let free_bytes = statistics.f_bavail * statistics.f_frsize;
    let inode_limit = (u128::from(total_bytes) * INODE_SCARCITY_FACTOR)
        .saturating_mul(statistics.f_favail.into())
        .checked_div(statistics.f_files.into());
    let available_bytes =
        inode_limit.map_or(free_bytes, |limit| limit.min(free_bytes.into()) as u64);
    let mut space = Space { total_bytes, available_bytes };
    let reserved_count = RESERVED_INODE_COUNT.min(statistics.f_files / RESERVED_INODE_DIVISOR);
    if statistics.f_favail < reserved_count {
        let remaining_reserve = get_reserve(space) * statistics.f_favail / reserved_count;
        space.available_bytes = available_bytes.min(remaining_reserve);
    }
    space
}

struct LocalFile {
    file: fs::File,
    /// Set once `O_DIRECT` has been requested.
    has_direct_io: OnceLock<bool>,
    is_written_through: AtomicBool,
    _mount: Option<Arc<MountReference>>,
}

impl LocalFile {
    /// On a file system that refuses `O_DIRECT`, the same transfers go through the page cache.
    fn request_direct_io(&self) {
        self.has_direct_io
            .get_or_init(|| rustix::fs::fcntl_setfl(&self.file, OFlags::DIRECT).is_ok());
    }

    fn is_on_file_system(&self, magic: FsWord) -> bool {
        rustix::fs::fstatfs(&self.file).is_ok_and(|statistics| statistics.f_type == magic)
    }

    fn is_uncached(&self, offset: u64) -> bool {
        let mut byte = [0];
        let buffers = &mut [IoSliceMut::new(&mut byte)];
        rustix::io::preadv2(&self.file, buffers, offset, ReadWriteFlags::NOWAIT)
            == Err(Errno::AGAIN)
    }

    /// Submits all reads of a range at once, so that a hard disk serves them in one pass. The kernel's
    /// read-ahead would submit 128 KiB at a time, between the requests of others.
    fn prefetch_range(&self, offset: u64, length: usize) {
        let end = offset + length as u64;
        for start in (offset..end).step_by(PREFETCH_STEP_BYTES) {
            let step = NonZero::new((end - start).min(PREFETCH_STEP_BYTES as u64));
            let _ = rustix::fs::fadvise(&self.file, start, step, Advice::WillNeed);
        }
    }

    /// For a write, ext4 rounds the allocation up to a power of two and frees the rest later. That
    /// leaves a gap of 8 MiB behind each shard of a 64 MiB part. It does not round for `fallocate`.
    fn allocate_exactly(&self, offset: u64, length: u64) {
        if length >= MIN_ALLOCATED_BYTES && self.is_on_file_system(EXT4_MAGIC) {
            // The write reports any error that matters.
            let _ = rustix::fs::fallocate(&self.file, FallocateFlags::empty(), offset, length);
        }
    }

    /// Allocates blocks up to and beyond `size`, so that the register database can record deletions
    /// after another program has filled the file system. A failure only forgoes that.
    ///
    /// redb doubles its file. Where that would take much of the free space, the new part stays
    /// sparse, so that the database uses the reserve only as fast as it really grows.
    fn reserve_growth(&self, size: u64) -> io::Result<()> {
        let missing_bytes = size.saturating_sub(self.file.metadata()?.blocks() * STAT_BLOCK_SIZE);
        let available_bytes = convert_space(&rustix::fs::fstatvfs(&self.file)?).available_bytes;
        let max_growth = available_bytes / MAX_GROWTH_DIVISOR;
        let extra_bytes = size.min(max_growth).clamp(PREALLOCATED_BYTES, MAX_PREALLOCATED_BYTES);
        let allocate = |offset, length| {
            let _ = rustix::fs::fallocate(&self.file, FallocateFlags::KEEP_SIZE, offset, length);
        };
        if missing_bytes <= max_growth {
            // XFS needs free space for the whole range of a call, even if the file has those blocks.
            for offset in (0..size).step_by(extra_bytes as usize) {
                allocate(offset, extra_bytes.min(size - offset));
            }
        }
        allocate(size, extra_bytes);
        Ok(())
    }
}

impl File for LocalFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    /// A drive that has all commands of the range before it seeks starts with the nearest, and must
    /// return for the earlier ones. So they are submitted only once its head is in the range, which is
    /// after a single command unless another job has moved it away.
    fn start_sequential_read(&self, offset: u64, length: usize, is_alone: &dyn Fn() -> bool) {
        for step_offset in (0..length / 2).step_by(PREFETCH_STEP_BYTES).take(MAX_SINGLE_STEP_COUNT)
        {
            let start = offset + step_offset as u64;
            self.prefetch_range(start, PREFETCH_STEP_BYTES);
            if self.file.read_at(&mut [0], start).is_err() {
                return;
            } else if is_alone() {
                break;
            }
        }
        self.prefetch_range(offset, length);
        let _ = self.file.read_at(&mut [0], offset + length as u64 / 2);
    }

    fn read_for_sending(&self, offset: u64, length: usize) -> io::Result<FileBytes> {
        if length > PREFETCH_STEP_BYTES && self.is_uncached(offset) {
            self.prefetch_range(offset, length);
        }
        FileBytes::read_file(&self.file, offset, length)
    }

    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.request_direct_io();
        let start = offset as usize % ALIGNMENT;
        let mut pages = AlignedBuffer::allocate((start + length).next_multiple_of(ALIGNMENT));
        let mut read_length = 0;
        while read_length < start + length {
            let position = offset - start as u64 + read_length as u64;
            // A read that is not a multiple of the page size has reached the end of the file.
            let byte_count = match read_length.is_multiple_of(ALIGNMENT) {
                true => self.file.read_at(&mut pages[read_length..], position)?,
                false => 0,
            };
            if byte_count == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            read_length += byte_count;
        }
        Ok(pages.freeze().slice(start..start + length))
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(data, offset)
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size).and_then(|()| self.reserve_growth(size))
    }

    #[allow(unsafe_code)]
    fn write_through(&self, contents: &[u8]) -> io::Result<()> {
        self.file.write_all_at(contents, 0)?;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } != 0 {
            return Err(io::Error::last_os_error());
        }
        self.is_written_through.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn evict_cached_pages(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?)
    }

    fn release_preallocation(&self) -> io::Result<()> {
        self.file.set_len(self.get_size()?)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// XFS logs the size and extents before a direct write or a writeback ends, logs the inode again in a
    /// rename, and recovers its log only in order. ext4 can be mounted without a journal.
    fn needs_only_flush(&self) -> bool {
        let is_in_device = self.has_direct_io.get() == Some(&true)
            || self.is_written_through.load(Ordering::Relaxed);
        is_in_device && self.is_on_file_system(XFS_MAGIC)
    }

    fn write_extent_at(&self, chunks: &[&[u8]], mut offset: u64) -> io::Result<()> {
        self.request_direct_io();
        self.allocate_exactly(offset, chunks.iter().map(|chunk| chunk.len() as u64).sum());
        let mut slices: Vec<_> = chunks.iter().map(|chunk| IoSlice::new(chunk)).collect();
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            let length =
                rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, remaining, offset))?;
            if length == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut remaining, length);
            offset += length as u64;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::OwnedFd;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn dropping_a_mount_reference_does_not_wait_for_its_close() {
        const CLOSE_DURATION: Duration = Duration::from_mins(1);
        // Like the last descriptor of a detached mount, a socket with unsent data blocks in `close`.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket2::SockRef::from(&socket).set_linger(Some(CLOSE_DURATION)).unwrap();
        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 65536]).is_ok() {}
        let started_at = Instant::now();
        drop(MountReference(Some(OwnedFd::from(socket).into())));
        assert!(started_at.elapsed() < CLOSE_DURATION / 2);
    }

    #[test]
    fn file_system_with_too_few_inodes_for_an_object_is_full() {
        let mut statistics = rustix::fs::statvfs("/").unwrap();
        (statistics.f_frsize, statistics.f_blocks, statistics.f_bavail) = (4096, 1 << 30, 1 << 29);
        for (total_count, free_count, is_full) in [
            (120, 3, true),
            (120, 60, false),
            (1 << 20, 100, true),
            (1 << 20, 5000, false),
            (0, 0, false),
        ] {
            (statistics.f_files, statistics.f_favail) = (total_count, free_count);
            let space = convert_space(&statistics);
            assert_eq!(
                space.available_bytes < get_reserve(space),
                is_full,
                "{free_count} of {total_count}"
            );
        }
    }
}
