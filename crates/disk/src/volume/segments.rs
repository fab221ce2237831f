//! A layout that packs shards into preallocated segment files, in place of a file per shard.
//!
//! It wraps a file system. Shards keep their paths, but those exist only in an index, which is held
//! in memory and logged to `segments/index`. Removing a shard punches a hole, so no compaction is
//! needed. It never shortens the log, and leaks the shards that a crash leaves uncommitted.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use barrow_buffer::FileBytes;
use barrow_types::encoding::{decode_value, encode_value};
use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

use super::local::LocalFileSystem;
use super::{File, FileSystem, OpenMode, RootLock, Space};
use crate::files::{create_if_missing, ignore_error};
use crate::format::{SEGMENTS_DIRECTORY, TEMPORARY_DIRECTORY};

const SEGMENT_SIZE: u64 = 256 << 20;
const INDEX_PATH: &str = "segments/index";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    segment: u64,
    offset: u64,
    length: u64,
}

/// A path and its extents, or `None` for a removal.
type Record = (String, Option<Vec<Extent>>);

#[derive(Default)]
struct Index {
    shards: BTreeMap<String, Vec<Extent>>,
    unlogged: Vec<Record>,
    /// The segment that is being filled, and its used bytes.
    tail: (u64, u64),
    tail_file: Option<Arc<dyn File>>,
}

#[derive(Clone)]
pub struct SegmentFileSystem(Arc<Shared>);

struct Shared {
    root: PathBuf,
    inner: LocalFileSystem,
    index: Mutex<Option<Index>>,
    /// Held while records are appended and fsynced.
    log_lock: Mutex<()>,
}

fn get_segment_path(segment: u64) -> String {
    format!("{SEGMENTS_DIRECTORY}/{segment}")
}

impl SegmentFileSystem {
    pub fn new(root: PathBuf) -> Self {
        let inner = LocalFileSystem::new(root.clone());
        Self(Arc::new(Shared { root, inner, index: Mutex::new(None), log_lock: Mutex::new(()) }))
    }

    /// Replays the log at the first call.
    fn lock_index(&self) -> io::Result<MappedMutexGuard<'_, Index>> {
        let mut guard = self.0.index.lock();
        if guard.is_none() {
            let mut index = Index::default();
            let log =
                ignore_error(io::ErrorKind::NotFound, fs::read(self.0.root.join(INDEX_PATH)))?;
            let mut rest = log.as_deref().unwrap_or_default();
            while let Some((length, tail)) = rest.split_first_chunk()
                && let Some((body, tail)) =
                    tail.split_at_checked(u32::from_le_bytes(*length) as usize)
                && let Ok(records) = decode_value::<Vec<Record>>("segment index", body)
            {
                for (path, extents) in records {
                    let segments = extents.iter().flatten().map(|extent| extent.segment);
                    index.tail.0 = index.tail.0.max(segments.max().unwrap_or(0));
                    match extents {
                        Some(extents) => index.shards.insert(path, extents),
                        None => index.shards.remove(&path),
                    };
                }
                rest = tail;
            }
            *guard = Some(index);
        }
        Ok(MutexGuard::map(guard, |index| index.get_or_insert_default()))
    }

    fn allocate_extent(&self, path: &str, length: u64) -> io::Result<(Arc<dyn File>, Extent)> {
        let mut index = self.lock_index()?;
        let file = match index.tail_file.clone() {
            Some(file) if index.tail.1 + length <= SEGMENT_SIZE => file,
            _ => {
                index.tail = (index.tail.0 + 1, 0);
                let segment_path = get_segment_path(index.tail.0);
                create_if_missing(&self.0.inner, SEGMENTS_DIRECTORY)?;
                let file = self.0.inner.open_file(&segment_path, OpenMode::Create)?;
                self.change_allocation(index.tail.0, FallocateFlags::empty(), 0, SEGMENT_SIZE)?;
                index.tail_file.insert(file.into()).clone()
            }
        };
        let extent = Extent { segment: index.tail.0, offset: index.tail.1, length };
        index.tail.1 += length;
        index.shards.entry(path.to_owned()).or_default().push(extent);
        Ok((file, extent))
    }

    fn change_allocation(
        &self,
        segment: u64,
        flags: FallocateFlags,
        offset: u64,
        length: u64,
    ) -> io::Result<()> {
        let file =
            fs::File::options().write(true).open(self.0.root.join(get_segment_path(segment)))?;
        Ok(fallocate(file, flags, offset, length)?)
    }

    fn find_extents(&self, path: &str) -> io::Result<Option<Vec<Extent>>> {
        Ok(self.lock_index()?.shards.get(path).cloned())
    }

    fn sync_index(&self) -> io::Result<()> {
        let _guard = self.0.log_lock.lock();
        let records = std::mem::take(&mut self.lock_index()?.unlogged);
        if records.is_empty() {
            return Ok(());
        }
        let body = encode_value(&records);
        let mut log =
            fs::File::options().append(true).create(true).open(self.0.root.join(INDEX_PATH))?;
        log.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())?;
        log.sync_data()
    }
}

impl FileSystem for SegmentFileSystem {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let is_new = mode == OpenMode::Create && path.starts_with(TEMPORARY_DIRECTORY);
        if !is_new && self.find_extents(path)?.is_none() {
            return self.0.inner.open_file(path, mode);
        }
        Ok(Box::new(PackedFile {
            layout: self.clone(),
            path: path.into(),
            written: Mutex::default(),
        }))
    }

    fn get_file_size(&self, path: &str) -> io::Result<u64> {
        match self.find_extents(path)? {
            Some(extents) => Ok(extents.iter().map(|extent| extent.length).sum()),
            None => self.0.inner.get_file_size(path),
        }
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let mut index = self.lock_index()?;
        let Some(extents) = index.shards.remove(source) else {
            drop(index);
            return self.0.inner.rename_file(source, destination);
        };
        index.unlogged.extend([(source.into(), None), (destination.into(), Some(extents.clone()))]);
        index.shards.insert(destination.into(), extents);
        Ok(())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let extents = self.lock_index()?.shards.remove(path);
        let Some(extents) = extents else { return self.0.inner.remove_file(path) };
        self.lock_index()?.unlogged.push((path.into(), None));
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        extents
            .iter()
            .try_for_each(|it| self.change_allocation(it.segment, flags, it.offset, it.length))
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.0.inner.create_directory(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        let (mut names, prefix) = (self.0.inner.list_directory(path)?, format!("{path}/"));
        // Only the directory of an upload has shards.
        if path.matches('/').count() == 2 {
            let index = self.lock_index()?;
            let paths = index.shards.range(prefix.clone()..).map(|(path, _)| path);
            names.extend(paths.map_while(|path| path.strip_prefix(&prefix)).map(String::from));
        }
        Ok(names)
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.sync_index().and_then(|()| self.0.inner.sync_directory(path))
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.sync_index().and_then(|()| self.0.inner.remove_directory(path))
    }

    fn get_space(&self) -> io::Result<Space> {
        self.0.inner.get_space()
    }

    fn is_mount_point(&self) -> io::Result<bool> {
        self.0.inner.is_mount_point()
    }

    fn lock_root(&self) -> io::Result<RootLock> {
        self.0.inner.lock_root()
    }
}

/// A shard in segments. A temporary file that gets a buffered write becomes a plain file instead.
struct PackedFile {
    layout: SegmentFileSystem,
    path: String,
    written: Mutex<Vec<Arc<dyn File>>>,
}

impl PackedFile {
    /// Calls `read` with the file, offset and length of each piece of a range.
    fn read_pieces<T>(
        &self,
        mut offset: u64,
        length: usize,
        read: impl Fn(&dyn File, u64, usize) -> io::Result<T>,
    ) -> io::Result<Vec<T>> {
        let (mut pieces, mut remaining) = (Vec::new(), length as u64);
        for extent in self.layout.find_extents(&self.path)?.unwrap_or_default() {
            let length = extent.length.saturating_sub(offset).min(remaining);
            if length > 0 {
                let file = self
                    .layout
                    .0
                    .inner
                    .open_file(&get_segment_path(extent.segment), OpenMode::Read)?;
                pieces.push(read(&*file, extent.offset + offset, length as usize)?);
            }
            (offset, remaining) = (offset.saturating_sub(extent.length), remaining - length);
        }
        if remaining > 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(pieces) }
    }
}

impl File for PackedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        buffer.copy_from_slice(&self.read_for_sending(offset, buffer.len())?.into_bytes()?);
        Ok(())
    }

    fn read_for_sending(&self, offset: u64, length: usize) -> io::Result<FileBytes> {
        let mut pieces = self.read_pieces(offset, length, |file, offset, length| {
            file.read_for_sending(offset, length)
        })?;
        if pieces.len() == 1 {
            return Ok(pieces.remove(0));
        }
        let pieces =
            pieces.into_iter().map(FileBytes::into_bytes).collect::<io::Result<Vec<_>>>()?;
        Ok(FileBytes::Copied(pieces.concat().into()))
    }

    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let pieces = self.read_pieces(offset, length, |file, offset, length| {
            file.read_from_device(offset, length)
        })?;
        Ok(pieces.concat().into())
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let file = self.layout.0.inner.open_file(&self.path, OpenMode::Create)?;
        file.write_all_at(data, offset)?;
        self.written.lock().push(file.into());
        Ok(())
    }

    fn write_extent_at(&self, chunks: &[&[u8]], _offset: u64) -> io::Result<()> {
        let length = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        let (file, extent) = self.layout.allocate_extent(&self.path, length)?;
        file.write_extent_at(chunks, extent.offset)?;
        self.written.lock().push(file);
        Ok(())
    }

    fn get_size(&self) -> io::Result<u64> {
        self.layout.get_file_size(&self.path)
    }

    fn set_size(&self, _size: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.written.lock().iter().try_for_each(|file| file.sync_data())
    }
}
