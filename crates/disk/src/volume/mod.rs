//! The seam between a disk and the operating system.
//!
//! A [`Volume`] is a synchronous [`FileSystem`] plus an [`Executor`] that runs the jobs that call
//! it. Production uses a directory and a thread pool; the simulation replaces both.

mod device_errors;
mod faults;
mod flushes;
mod local;
mod retrying;
mod thread_pool;
mod watcher;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use barrow_buffer::FileBytes;
use bytes::Bytes;
use faults::{FaultInjector, FaultyFileSystem};
use local::LocalFileSystem;
use retrying::Retrying;
use thread_pool::DiskExecutor;

use crate::budget::{DiskAccounts, NodeBudget};
use crate::report::Space;

pub use device_errors::DeviceErrno;
pub(crate) use device_errors::DeviceErrors;
pub use faults::{FaultChange, Faults};
pub use flushes::RunningSyncs;
pub(crate) use watcher::Watcher;

/// What a file of [`OpenMode::ReadWrite`] keeps allocated beyond its end, at least.
const PREALLOCATED_BYTES: u64 = 512 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Reads an existing file.
    Read,
    /// Writes an empty file, which is created or truncated.
    Create,
    /// Reads and writes a file, which is created if it is missing.
    ReadWrite,
}

/// The files of one disk. Paths are relative to its root, which is `""`, and use `/`.
///
/// Every method may block, and fails with the [`io::ErrorKind`] of the POSIX call. A created,
/// renamed or removed entry survives power loss only after `sync_directory` of its directory.
pub trait FileSystem: Send + Sync + 'static {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn File>>;
    fn get_file_size(&self, path: &str) -> io::Result<u64>;
    /// Moves a file or directory, possibly to another parent, and replaces `destination` atomically.
    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()>;
    /// Gives a file a second path, which must not exist.
    fn link_file(&self, source: &str, destination: &str) -> io::Result<()>;
    fn remove_file(&self, path: &str) -> io::Result<()>;
    /// Creates one directory, whose parent must exist.
    fn create_directory(&self, path: &str) -> io::Result<()>;
    /// Returns the names of the entries, in any order.
    fn list_directory(&self, path: &str) -> io::Result<Vec<String>>;
    /// Like [`Self::list_directory`], with the number of each entry's inode, or 0 if there is none.
    fn list_inodes(&self, path: &str) -> io::Result<Vec<(u64, String)>> {
        Ok(self.list_directory(path)?.into_iter().map(|name| (0, name)).collect())
    }
    fn sync_directory(&self, path: &str) -> io::Result<()>;
    /// Removes an empty directory.
    fn remove_directory(&self, path: &str) -> io::Result<()>;
    fn get_space(&self) -> io::Result<Space>;
    /// Returns whether a file system is mounted at the root.
    fn is_mount_point(&self) -> io::Result<bool>;
    /// Locks the root against every other volume, in any process, and writes nothing. Fails with
    /// [`io::ErrorKind::WouldBlock`] if another volume has the lock. While it is held, changes fail
    /// if another directory has taken the root's path.
    fn lock_root(&self) -> io::Result<RootLock>;
}

/// A volume keeps its root locked until all of these guards are dropped or its process ends.
pub type RootLock = Arc<dyn Send + Sync>;

/// An open file. Its contents and size survive power loss only after `sync_data`.
pub trait File: Send + Sync + 'static {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()>;
    fn get_size(&self) -> io::Result<u64>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    fn sync_data(&self) -> io::Result<()>;

    /// Returns whether the file's writes are in the device's cache, and the journal orders its size and
    /// extents before its rename. A flush of that cache and [`Self::confirm_flush`] then replace
    /// `sync_data` before a rename.
    fn needs_only_flush(&self) -> bool {
        false
    }

    /// Fails if the device may have dropped the file's writes. The caller has flushed it since the last.
    fn confirm_flush(&self) -> io::Result<()> {
        Ok(())
    }

    /// Blocks the job until `syncs` have finished. The simulation's jobs have no thread to block.
    fn wait_for_syncs(&self, syncs: &RunningSyncs) {
        syncs.block_until_finished();
    }

    /// Frees the blocks that the file keeps allocated beyond its end, until it is opened or resized
    /// again. Nothing may change the size of the file meanwhile.
    fn release_preallocation(&self) -> io::Result<()> {
        Ok(())
    }

    /// Writes the whole `contents` of a new file, of any size. Like a direct write, it returns when they
    /// are in the device's cache.
    fn write_through(&self, contents: &[u8]) -> io::Result<()> {
        self.write_all_at(contents, 0)
    }

    /// Makes the next reads of the file, through any handle, come from the device.
    fn evict_cached_pages(&self) -> io::Result<()> {
        Ok(())
    }

    /// Has a hard disk read `length` bytes into the page cache with one seek, and returns when half
    /// of them have arrived. The read that follows reports any error. `is_alone` returns whether no other
    /// job uses the disk.
    fn start_sequential_read(&self, _offset: u64, _length: usize, _is_alone: &dyn Fn() -> bool) {}

    /// Reads `length` bytes that are to be sent to another node.
    fn read_for_sending(&self, offset: u64, length: usize) -> io::Result<FileBytes> {
        let mut buffer = vec![0; length];
        self.read_exact_at(&mut buffer, offset)?;
        Ok(FileBytes::Copied(buffer.into()))
    }

    /// Reads `length` bytes, bypassing the page cache. Later reads through this handle must do so too.
    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.read_for_sending(offset, length)?.into_bytes()
    }

    /// Writes the concatenation of `chunks`, bypassing the page cache. `offset` and the address
    /// and length of each chunk are page-aligned, and the file gets no other kind of write.
    fn write_extent_at(&self, chunks: &[&[u8]], offset: u64) -> io::Result<()> {
        self.write_all_at(&chunks.concat(), offset)
    }
}

pub type Job = Box<dyn FnOnce() + Send>;

/// Runs blocking jobs. The caller bounds how many run at once, and no job waits for a queued one.
pub trait Executor: Send + Sync + 'static {
    /// Returns at once, and runs `job` later.
    fn spawn_job(&self, job: Job);
}

/// The storage under one disk.
#[derive(Clone)]
pub struct Volume {
    pub(crate) file_system: Arc<dyn FileSystem>,
    /// `file_system` without the repetition of failed operations.
    device: Arc<dyn FileSystem>,
    pub(crate) errors: Arc<DeviceErrors>,
    pub(crate) executor: Arc<dyn Executor>,
    pub(crate) accounts: DiskAccounts,
    pub(crate) injector: Option<Arc<FaultInjector>>,
    /// The host's directory under `device`, if it has one. Other programs can change that.
    pub(crate) directory: Option<Arc<LocalFileSystem>>,
}

impl Volume {
    pub fn new(device: Arc<dyn FileSystem>, executor: Arc<dyn Executor>) -> Self {
        let file_system = Arc::new(Retrying::new(device.clone()));
        let errors = file_system.errors.clone();
        let accounts = DiskAccounts::default();
        Self { device, file_system, errors, executor, accounts, injector: None, directory: None }
    }

    /// Makes the volume share threads and memory with the others that have `budget`.
    pub fn with_budget(self, budget: &NodeBudget) -> Self {
        Self { accounts: budget.open_accounts(), ..self }
    }

    /// Makes the volume accept injected faults. Without this it has no code path that injects one.
    pub fn with_fault_injection(self) -> Self {
        let injector = Arc::new(FaultInjector::default());
        let device = Arc::new(FaultyFileSystem { inner: self.device, injector: injector.clone() });
        Self {
            injector: Some(injector),
            directory: self.directory,
            accounts: self.accounts,
            ..Self::new(device, self.executor)
        }
    }

    /// Uses the directory `root`, which need not exist yet. Does no I/O and starts no thread.
    pub fn from_directory(root: impl Into<PathBuf>) -> Self {
        let root = root.into();
        let executor = DiskExecutor(tracing::error_span!("disk", directory = ?root));
        let directory = Arc::new(LocalFileSystem::new(root));
        Self { directory: Some(directory.clone()), ..Self::new(directory, Arc::new(executor)) }
    }

    /// Returns a new volume for the same directory, and makes this one refuse changes by path.
    pub(crate) fn create_successor(&self) -> Option<Self> {
        let successor = Self::from_directory(self.directory.as_ref()?.abandon_root())
            .with_budget(&self.accounts.node);
        Some(if self.injector.is_some() { successor.with_fault_injection() } else { successor })
    }

    pub(crate) fn get_watcher(&self) -> Option<&Arc<Watcher>> {
        Some(&self.directory.as_ref()?.watcher)
    }
}
