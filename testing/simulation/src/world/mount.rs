//! A drive as one process sees it: the file system calls, with the drive's faults.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use barrow_disk::{
    DeviceErrno, Executor, File, FileSystem, Job, OpenMode, RootLock, RunningSyncs, Space, Volume,
};
use barrow_runtime::Host;
use barrow_types::mark_rare_branch;
use futures::FutureExt;
use parking_lot::Mutex;
use strum::VariantArray;
use tokio::time::{Instant, sleep_until};

use super::file_tree::{DamageKind, DirectoryInode, FileInode, Inode};
use super::jobs::{run_job, suspend_job};
use super::{CAPACITY_BYTES, Drive, Process, RegisterFile};

const MAX_HEALTHY_LATENCY: Duration = Duration::from_millis(6);
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(1);
const ENOSPC: i32 = 28;
const EROFS: i32 = 30;

impl Drive {
    /// Returns the drive as `process` sees it. All access fails once the process is dead.
    pub fn mount_volume(&self, process: Process) -> Volume {
        let mount = Arc::new(Mount { drive: self.clone(), process, root_lock: Arc::default() });
        Volume::new(mount.clone(), mount)
    }
}

#[derive(Clone)]
struct Mount {
    drive: Drive,
    process: Process,
    root_lock: Arc<Mutex<Weak<LockedRoot>>>,
}

struct LockedRoot {
    is_own_drive: bool,
}

impl Mount {
    /// Applies the faults of one operation. The caller of an operation that `may_block` holds no
    /// mutex that another job or task needs.
    fn begin_operation(&self, may_block: bool) -> io::Result<()> {
        let Drive { random, state, .. } = &self.drive;
        let hang = state.lock().faults.hang;
        if let Some((_, end)) = hang.filter(|&(rate, _)| may_block && random.generate_bool(rate)) {
            mark_rare_branch!("a job hangs between two file operations");
            suspend_job(end - Instant::now());
        }
        let faults = &state.lock().faults;
        if random.generate_bool(faults.crash_rate) {
            self.process.kill();
        }
        if !self.process.is_alive() || faults.is_dead || random.generate_bool(faults.error_rate) {
            return Err(self.draw_device_error());
        }
        Ok(())
    }

    fn draw_device_error(&self) -> io::Error {
        self.drive.random.choose_item(DeviceErrno::VARIANTS).into()
    }

    fn advance_crash_countdown(&self) {
        let countdown = &mut self.drive.state.lock().faults.crash_countdown;
        if *countdown == Some(0) {
            self.process.kill();
        }
        *countdown = countdown.and_then(|count| count.checked_sub(1));
    }

    fn is_mounted(&self) -> bool {
        self.drive.state.lock().other_root.is_none()
    }

    fn resolve_path(&self, path: &str) -> io::Result<Inode> {
        self.begin_operation(!path.is_empty() && !is_register_file(path))?;
        let state = self.drive.state.lock();
        if state.faults.unreadable_directory.as_ref().is_some_and(|it| path.starts_with(it)) {
            return Err(self.draw_device_error());
        }
        state.other_root.as_ref().unwrap_or(&state.root).resolve_path(path)
    }

    /// Returns a directory that the caller is about to change.
    fn resolve_for_writing(&self, path: &str) -> io::Result<DirectoryInode> {
        self.advance_crash_countdown();
        let directory = self.resolve_path(path);
        if self.root_lock.lock().upgrade().is_some_and(|it| it.is_own_drive != self.is_mounted()) {
            return Err(io::Error::other("the disk was unmounted or replaced"));
        }
        let directory = directory?.into_directory()?;
        assert!(self.is_mounted(), "a node changes {path:?} of an unmounted or foreign disk");
        self.check_writable().map(|()| directory)
    }

    fn resolve_parent<'a>(&self, path: &'a str) -> io::Result<(DirectoryInode, &'a str)> {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok((self.resolve_for_writing(parent)?, name))
    }

    fn check_writable(&self) -> io::Result<()> {
        let is_read_only = self.drive.state.lock().faults.is_read_only;
        if is_read_only { Err(io::Error::from_raw_os_error(EROFS)) } else { Ok(()) }
    }

    fn check_free_space(&self) -> io::Result<()> {
        let is_full = self.drive.state.lock().faults.used_bytes == CAPACITY_BYTES;
        if is_full { Err(io::Error::from_raw_os_error(ENOSPC)) } else { Ok(()) }
    }

    /// Takes the time of an fsync. `sync` runs in its middle, so it misses some concurrent changes.
    fn run_sync(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let Drive { random, sync_time, .. } = &self.drive;
        if sync_time.is_zero() {
            return sync();
        }
        suspend_job(*sync_time);
        let result = sync();
        suspend_job(random.generate_offset(*sync_time));
        result
    }

    fn inject_sync_error(&self) -> io::Result<()> {
        let state = self.drive.state.lock();
        if !self.drive.random.generate_bool(state.faults.sync_error_rate) {
            return Ok(());
        }
        if state.faults.drops_cache
            && let Ok(directory) = state.root.resolve_path("tmp").and_then(Inode::into_directory)
        {
            for file in
                directory.lock().current.values().filter_map(|it| it.clone().into_file().ok())
            {
                let mut file = file.lock();
                let offset = file.durable.size;
                if file.current.size > offset {
                    mark_rare_branch!("a failed fsync drops the write cache");
                    file.current.add_damage(DamageKind::LostWrite, offset);
                }
            }
        }
        Err(self.draw_device_error())
    }
}

/// redb holds mutexes during its I/O.
/// Includes the files of a retired generation, which salvage reads in a subdirectory.
fn is_register_file(path: &str) -> bool {
    path.split('/').any(|name| name.starts_with("registers"))
}

impl Executor for Mount {
    fn spawn_job(&self, job: Job) {
        let state = self.drive.state.lock();
        let latency = self.drive.random.generate_delay(MAX_HEALTHY_LATENCY + state.faults.latency);
        let start = state.faults.stalled_until.unwrap_or_else(Instant::now).max(Instant::now());
        drop(state);
        self.process.spawn_task(sleep_until(start + latency).then(|()| run_job(job)).boxed());
    }
}

impl FileSystem for Mount {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let inode = if matches!(mode, OpenMode::Create | OpenMode::ReadWrite) {
            let (parent, name) = self.resolve_parent(path)?;
            let entries = &mut parent.lock().current;
            entries.entry(name.to_owned()).or_insert_with(|| Inode::File(Arc::default())).clone()
        } else {
            self.resolve_path(path)?
        };
        let inode = inode.into_file()?;
        if mode == OpenMode::Create {
            inode.lock().current = Default::default();
        }
        let (generation, is_register) =
            (self.drive.state.lock().generation, is_register_file(path));
        Ok(Box::new(OpenFile {
            mount: self.clone(),
            generation,
            is_register,
            is_log: path.ends_with(".log"),
            has_released_blocks: AtomicBool::new(false),
            was_synced: AtomicBool::new(false),
            required_flush_count: AtomicU64::new(0),
            inode,
        }))
    }

    fn get_file_size(&self, path: &str) -> io::Result<u64> {
        Ok(self.resolve_path(path)?.into_file()?.lock().current.size as u64)
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let (source_parent, source_name) = self.resolve_parent(source)?;
        let (parent, name) = self.resolve_parent(destination)?;
        let inode = source_parent.lock().current.remove(source_name).ok_or(ErrorKind::NotFound)?;
        if let Inode::File(file) = &inode
            && let Some(damage) = &mut file.lock().current.damage
        {
            damage.detection_time = Some(Instant::now());
        }
        parent.lock().current.insert(name.to_owned(), inode);
        Ok(())
    }

    fn link_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let (source_parent, source_name) = self.resolve_parent(source)?;
        let (parent, name) = self.resolve_parent(destination)?;
        let inode = source_parent.lock().current.get(source_name).cloned();
        parent.lock().current.insert(name.to_owned(), inode.ok_or(ErrorKind::NotFound)?);
        Ok(())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let (parent, name) = self.resolve_parent(path)?;
        if path.ends_with(".shard") && self.drive.has_intact_file(path) {
            self.drive.state.lock().deletion_times.insert(path.to_owned(), Instant::now());
        }
        let entries = &mut parent.lock().current;
        match entries.get(name).ok_or(ErrorKind::NotFound)? {
            Inode::Directory(directory) if !directory.lock().current.is_empty() => {
                return Err(ErrorKind::DirectoryNotEmpty.into());
            }
            _ => entries.remove(name),
        };
        Ok(())
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        let (parent, name) = self.resolve_parent(path)?;
        if parent.lock().current.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.check_free_space()?;
        parent.lock().current.insert(name.to_owned(), Inode::new_directory());
        Ok(())
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        Ok(self.resolve_path(path)?.into_directory()?.lock().current.keys().cloned().collect())
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.run_sync(|| {
            let directory = self.resolve_for_writing(path)?;
            self.inject_sync_error()?;
            directory.lock().sync_changes();
            self.drive.record_synced_paths();
            Ok(())
        })
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.remove_file(path)
    }

    fn get_space(&self) -> io::Result<Space> {
        self.begin_operation(false)?;
        let available_bytes = CAPACITY_BYTES - self.drive.state.lock().faults.used_bytes;
        Ok(Space { total_bytes: CAPACITY_BYTES, available_bytes })
    }

    fn is_mount_point(&self) -> io::Result<bool> {
        Ok(!self.list_directory("")?.is_empty() || self.is_mounted())
    }

    /// A drive has one live mount at a time, so there is no other volume to exclude.
    fn lock_root(&self) -> io::Result<RootLock> {
        let (is_own_drive, mut current) = (self.is_mounted(), self.root_lock.lock());
        let lock = current.upgrade().filter(|lock| lock.is_own_drive == is_own_drive);
        let lock = lock.unwrap_or_else(|| Arc::new(LockedRoot { is_own_drive }));
        *current = Arc::downgrade(&lock);
        Ok(lock)
    }
}

struct OpenFile {
    mount: Mount,
    generation: u64,
    is_register: bool,
    /// The log of the registers never outgrows its preallocated blocks.
    is_log: bool,
    /// The holes of the register database fit into the blocks that it has released.
    has_released_blocks: AtomicBool,
    /// Whether this handle was fsynced after its last write. As on a hard disk, that makes its next fsync quick.
    was_synced: AtomicBool,
    /// The drive's `flush_count` that covers the last direct write, or 0 before the first.
    required_flush_count: AtomicU64,
    inode: FileInode,
}

impl OpenFile {
    fn begin_operation(&self) -> io::Result<&FileInode> {
        self.mount.begin_operation(!self.is_register)?;
        if self.generation != self.mount.drive.state.lock().generation {
            return Err(io::Error::other("the simulated drive was replaced"));
        }
        Ok(&self.inode)
    }
}

impl File for OpenFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (content, offset) = (&mut self.begin_operation()?.lock().current, offset as usize);
        if let Some(damage) = &mut content.damage
            && damage.kind == DamageKind::BadSector
            && (offset..offset + buffer.len()).contains(&damage.offset)
        {
            mark_rare_branch!("a read hits a bad sector");
            damage.detection_time = Some(Instant::now());
            return Err(self.mount.draw_device_error());
        }
        content.read_bytes(buffer, offset)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let inode = self.begin_operation()?;
        self.mount.check_writable()?;
        let is_growth =
            !inode.lock().current.is_allocated(offset as usize + data.len().saturating_sub(1));
        let exhausted_file = self.mount.drive.state.lock().faults.exhausted_file;
        let needs_block = match exhausted_file.filter(|_| self.is_register) {
            None => is_growth && !self.is_log,
            Some(RegisterFile::Database) => !self.is_log,
            // A checkpoint overwrites the frames with zeros.
            Some(RegisterFile::Log) if self.is_log => is_growth || data.iter().any(|&it| it != 0),
            Some(RegisterFile::Log) => !self.has_released_blocks.load(Relaxed),
        };
        if needs_block {
            self.mount.check_free_space()?;
        }
        inode.lock().current.write_bytes(data, offset as usize);
        self.was_synced.store(false, Relaxed);
        Ok(())
    }

    fn write_extent_at(&self, chunks: &[&[u8]], offset: u64) -> io::Result<()> {
        self.write_all_at(&chunks.concat(), offset)?;
        self.required_flush_count.store(self.mount.drive.state.lock().flush_count + 1, Relaxed);
        Ok(())
    }

    fn write_through(&self, contents: &[u8]) -> io::Result<()> {
        self.write_extent_at(&[contents], 0)
    }

    fn needs_only_flush(&self) -> bool {
        self.mount.drive.has_ordered_journal && self.required_flush_count.load(Relaxed) > 0
    }

    /// Without a flush since the last write, the contents stay volatile.
    fn confirm_flush(&self) -> io::Result<()> {
        if self.mount.drive.state.lock().flush_count >= self.required_flush_count.load(Relaxed) {
            self.inode.lock().sync_changes();
        }
        Ok(())
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.begin_operation()?.lock().current.size as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.begin_operation().map(|inode| inode.lock().current.set_size(size as usize))
    }

    fn release_preallocation(&self) -> io::Result<()> {
        self.has_released_blocks.store(true, Relaxed);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let sync = || {
            let inode = self.begin_operation()?;
            let result = self.mount.inject_sync_error();
            self.mount.drive.state.lock().flush_count += u64::from(result.is_ok());
            let mut file = inode.lock();
            // As on Linux, a later sync succeeds although the data is gone.
            if result.is_err() && self.mount.drive.random.generate_bool(0.7) {
                file.discard_changes();
            }
            file.sync_changes();
            result
        };
        let is_quick = self.is_register || self.was_synced.swap(true, Relaxed);
        if is_quick { sync() } else { self.mount.run_sync(sync) }
    }

    /// A job cannot be suspended in a register file, whose cached writes are never dropped.
    fn wait_for_syncs(&self, syncs: &RunningSyncs) {
        let start = Instant::now();
        while !self.is_register && !syncs.have_finished() {
            suspend_job(SYNC_POLL_INTERVAL.max(start.elapsed() / 8));
        }
    }
}
