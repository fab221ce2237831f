//! Passes every operation of a file system through a [`FaultInjector`].

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use barrow_buffer::FileBytes;
use bytes::Bytes;

use super::{FaultInjector, Operation};
use crate::format::UPLOADS_DIRECTORY;
use crate::{File, FileSystem, OpenMode, RootLock, Space};

pub struct FaultyFileSystem {
    pub inner: Arc<dyn FileSystem>,
    pub injector: Arc<FaultInjector>,
}

impl FaultyFileSystem {
    fn begin_operation(&self, operation: Operation) -> io::Result<&dyn FileSystem> {
        self.injector.inject_faults(operation).map(|()| &*self.inner)
    }

    /// Returns the size of the files at or below `path`, ignoring those that vanish meanwhile.
    ///
    /// A salvaged shard is a hard link with the same path below `uploads/` as its retired one.
    /// `upload_paths` has those that are counted already.
    fn measure_usage(&self, path: &str, upload_paths: &mut HashSet<String>) -> u64 {
        let Ok(names) = self.inner.list_directory(path) else {
            if let Some((_, upload_path)) = path.split_once(UPLOADS_DIRECTORY)
                && path.ends_with(".shard")
                && !upload_paths.insert(upload_path.to_owned())
            {
                return 0;
            }
            let size = self.inner.get_file_size(path).unwrap_or(0);
            return size.saturating_sub(self.injector.state.lock().usage.count_hole_bytes(path));
        };
        let paths = names.iter().map(|name| format!("{path}/{name}"));
        paths.map(|path| self.measure_usage(path.trim_start_matches('/'), upload_paths)).sum()
    }
}

impl FileSystem for FaultyFileSystem {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let inner = self.begin_operation(Operation::Lookup)?.open_file(path, mode)?;
        Ok(Box::new(FaultyFile {
            inner,
            injector: self.injector.clone(),
            path: path.to_owned(),
            mode,
            is_synced: AtomicBool::new(mode == OpenMode::Read),
        }))
    }

    fn get_file_size(&self, path: &str) -> io::Result<u64> {
        self.begin_operation(Operation::Lookup)?.get_file_size(path)
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.begin_operation(Operation::Lookup)?.rename_file(source, destination)
    }

    fn link_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.begin_operation(Operation::Lookup)?.link_file(source, destination)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.begin_operation(Operation::Lookup)?.remove_file(path)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.begin_operation(Operation::Lookup)?.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.begin_operation(Operation::Lookup)?.list_directory(path)
    }

    fn list_inodes(&self, path: &str) -> io::Result<Vec<(u64, String)>> {
        self.begin_operation(Operation::Lookup)?.list_inodes(path)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.begin_operation(Operation::Sync { has_changes: true })?.sync_directory(path)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.begin_operation(Operation::Lookup)?.remove_directory(path)
    }

    fn get_space(&self) -> io::Result<Space> {
        let space = self.begin_operation(Operation::Lookup)?.get_space()?;
        let Some(total_bytes) = self.injector.get_faults().capacity else { return Ok(space) };
        let used_bytes = self.measure_usage("", &mut HashSet::new());
        self.injector.state.lock().usage.used_bytes = used_bytes;
        let available_bytes = total_bytes.saturating_sub(used_bytes).min(space.available_bytes);
        Ok(Space { total_bytes, available_bytes })
    }

    fn is_mount_point(&self) -> io::Result<bool> {
        self.begin_operation(Operation::Lookup)?.is_mount_point()
    }

    fn lock_root(&self) -> io::Result<RootLock> {
        self.begin_operation(Operation::Lookup)?.lock_root()
    }
}

struct FaultyFile {
    inner: Box<dyn File>,
    injector: Arc<FaultInjector>,
    path: String,
    mode: OpenMode,
    /// Whether the file has had no write since its last fsync.
    is_synced: AtomicBool,
}

impl FaultyFile {
    fn begin_operation(&self, operation: Operation) -> io::Result<&dyn File> {
        self.injector.inject_faults(operation).map(|()| &*self.inner)
    }

    fn begin_write(&self, offset: u64, size: u64, starts_shard: bool) -> io::Result<&dyn File> {
        self.is_synced.store(false, Ordering::Relaxed);
        if let Some(capacity) = self.injector.get_faults().capacity {
            let (file_size, range) = (self.inner.get_size()?, offset..offset + size);
            let is_preallocated = self.mode == OpenMode::ReadWrite;
            let usage = &mut self.injector.state.lock().usage;
            usage.charge_write(capacity, &self.path, is_preallocated, file_size, range)?;
        }
        self.begin_operation(Operation::Transfer { size, starts_shard })
    }
}

impl File for FaultyFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let operation = Operation::Transfer { size: buffer.len() as u64, starts_shard: false };
        self.begin_operation(operation)?.read_exact_at(buffer, offset)
    }

    fn start_sequential_read(&self, offset: u64, length: usize, is_alone: &dyn Fn() -> bool) {
        self.inner.start_sequential_read(offset, length, is_alone);
    }

    fn read_for_sending(&self, offset: u64, length: usize) -> io::Result<FileBytes> {
        let operation = Operation::Transfer { size: length as u64, starts_shard: false };
        self.begin_operation(operation)?.read_for_sending(offset, length)
    }

    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let operation = Operation::Transfer { size: length as u64, starts_shard: false };
        self.begin_operation(operation)?.read_from_device(offset, length)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.begin_write(offset, data.len() as u64, false)?.write_all_at(data, offset)
    }

    fn write_extent_at(&self, chunks: &[&[u8]], offset: u64) -> io::Result<()> {
        let size = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        self.begin_write(offset, size, offset == 0)?.write_extent_at(chunks, offset)
    }

    fn get_size(&self) -> io::Result<u64> {
        self.begin_operation(Operation::Lookup)?.get_size()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let file = self.begin_operation(Operation::Lookup)?;
        self.is_synced.store(false, Ordering::Relaxed);
        if self.injector.get_faults().capacity.is_some() {
            let old_size = file.get_size()?;
            self.injector.state.lock().usage.record_resize(&self.path, old_size, size);
        }
        file.set_size(size)
    }

    fn write_through(&self, contents: &[u8]) -> io::Result<()> {
        self.begin_write(0, contents.len() as u64, false)?.write_through(contents)
    }

    fn evict_cached_pages(&self) -> io::Result<()> {
        self.inner.evict_cached_pages()
    }

    fn release_preallocation(&self) -> io::Result<()> {
        self.begin_operation(Operation::Lookup)?.release_preallocation()?;
        self.injector.state.lock().usage.release_preallocation(&self.path);
        Ok(())
    }

    fn needs_only_flush(&self) -> bool {
        self.inner.needs_only_flush()
    }

    fn confirm_flush(&self) -> io::Result<()> {
        self.inner.confirm_flush()
    }

    fn sync_data(&self) -> io::Result<()> {
        let has_changes = !self.is_synced.swap(true, Ordering::Relaxed);
        self.begin_operation(Operation::Sync { has_changes })?.sync_data()
    }
}
