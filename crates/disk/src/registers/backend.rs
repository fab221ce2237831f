//! The file under redb, which never returns a corrupt page.
//!
//! redb verifies its checksums only on opening. Afterwards a flipped bit could hide a register or
//! abort the process. So this layer remembers a CRC of each page, from when redb wrote it or
//! verified it, and checks every later read against that. The CRCs live only in memory, which
//! leaves torn writes to redb's own recovery.
//!
//! A *frozen* file stays as it is, as after a crash, and redb's writes go to an [`Overlay`].

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};
use tokio::sync::{RwLock, SetOnce};

use super::create_corruption_error;
use super::format::LOG_PATH;
use super::overlay::Overlay;
use crate::error::is_out_of_space;
use crate::format::DATABASE_PATH;
use crate::{DiskError, DiskResult, DiskState, File, FileSystem, OpenMode};

/// redb reads and writes whole pages, except for its header in page 0.
const PAGE_SIZE: usize = 4096;
/// The part of page 0 that redb uses, and that its checksum covers.
const HEADER_SIZE: usize = 320;
/// Bytes per step of a pass over the whole file.
const EXTENT_SIZE: u64 = 1 << 20;
const CLOSED_ERROR: DiskError = DiskError::NotServing(DiskState::Opening);

/// A shared handle to the database file and its log. After the first failure, every operation fails.
#[derive(Clone)]
pub(super) struct CheckedFile(Arc<Shared>);

struct Shared {
    /// Operations hold the read lock, so that `close` can wait for them.
    file: RwLock<Box<dyn File>>,
    /// `None` in a read-only opening.
    log: Option<Box<dyn File>>,
    /// Set once the file is frozen.
    overlay: OnceLock<Mutex<Overlay>>,
    /// Whether a lack of space freezes the file. Otherwise it is a failure.
    may_freeze: AtomicBool,
    /// Held while `file` is resized or releases its preallocation.
    /// It has the sizes that `file` and `log` are known to have had since then.
    resize_lock: Mutex<[u64; 2]>,
    /// By page index. `None` if the page was never touched or is being written.
    checksums: Mutex<Vec<Option<u32>>>,
    failure: SetOnce<DiskError>,
    has_failed_sync: AtomicBool,
    /// Bytes written to the database file.
    written_bytes: AtomicU64,
}

impl CheckedFile {
    pub fn new(file: Box<dyn File>, log: Option<Box<dyn File>>) -> Self {
        Self(Arc::new(Shared {
            file: RwLock::new(file),
            log,
            overlay: OnceLock::new(),
            may_freeze: AtomicBool::new(true),
            resize_lock: Mutex::default(),
            checksums: Mutex::default(),
            failure: SetOnce::new(),
            has_failed_sync: AtomicBool::new(false),
            written_bytes: AtomicU64::new(0),
        }))
    }

    pub fn freeze_file(&self) -> DiskResult<()> {
        self.run_operation(|file| Ok(self.create_overlay(file).map(drop)?))
    }

    pub fn is_read_only(&self) -> bool {
        self.0.log.is_none()
    }

    pub fn is_frozen(&self) -> bool {
        self.0.overlay.get().is_some()
    }

    /// Must precede the first commit of a change that is not durable elsewhere.
    pub fn forbid_freezing(&self) {
        self.0.may_freeze.store(false, Ordering::Release);
    }

    pub fn check_health(&self) -> DiskResult<()> {
        self.0.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Returns the first failure, which is the cause of any later one.
    pub fn record_failure(&self, error: DiskError) -> DiskError {
        if self.0.failure.set(error.clone()).is_ok() {
            metrics::counter!("barrow_register_database_failures_total").increment(1);
            tracing::warn!(%error, "the register database failed");
        }
        self.0.failure.get().cloned().unwrap_or(error)
    }

    pub async fn wait_for_failure(&self) {
        self.0.failure.wait().await;
    }

    /// A failure ends the disk's vote until it has caught up again. So `access` is repeated, and
    /// must itself write whatever it fsyncs.
    pub fn access_log<T>(&self, access: impl Fn(&dyn File) -> io::Result<T>) -> DiskResult<T> {
        let log = self.0.log.as_deref().ok_or(CLOSED_ERROR)?;
        let access = || access(log);
        self.run_operation(|_| Ok(access().or_else(|_| access()).or_else(|_| access())?))
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.0.written_bytes.load(Ordering::Relaxed)
    }

    pub fn has_failed_sync(&self) -> bool {
        self.0.has_failed_sync.load(Ordering::Acquire)
    }

    pub fn refuse_operations(&self) {
        // An earlier failure has the same effect.
        let _ = self.0.failure.set(CLOSED_ERROR);
    }

    /// Refuses new operations and waits for the running ones.
    pub async fn close(&self) {
        self.refuse_operations();
        drop(self.0.file.write().await);
    }

    /// Ends this opening if another program has truncated the file or the log.
    pub fn check_sizes(&self) {
        let mut known_sizes = self.0.resize_lock.lock();
        let _ = self.run_operation(|file| {
            for (file, known_size) in
                [Some(file), self.0.log.as_deref()].iter().zip(&mut *known_sizes)
            {
                if let Some(Ok(size)) = file.map(File::get_size)
                    && size < std::mem::replace(known_size, size)
                {
                    return Err(create_corruption_error("it or its log was truncated"));
                }
            }
            Ok(())
        });
    }

    /// Verifies one extent on the device while the database is in use, and returns the offset of the next.
    pub fn verify_extent(
        &self,
        file_system: &dyn FileSystem,
        offset: u64,
    ) -> DiskResult<Option<u64>> {
        // The checksums describe the overlay, and the next opening verifies the file.
        if self.is_frozen() {
            return Ok(None);
        }
        self.run_operation(|_| {
            let page_count = EXTENT_SIZE as usize / PAGE_SIZE;
            let before = self.get_checksums(offset, page_count);
            // Going through the path also detects that an open file was unlinked.
            file_system.get_file_size(LOG_PATH)?;
            let file = file_system.open_file(DATABASE_PATH, OpenMode::Read)?;
            let file_size = file.get_size()?;
            let extent = match file.read_from_device(offset, get_extent_size(offset, file_size)) {
                // redb has shrunk the file since `file_size` was read.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
                result => result?,
            };
            let after = self.get_checksums(offset, page_count);
            let mut actual = compute_checksums(&extent, offset).into_iter();
            for (index, (expected, after)) in before.into_iter().zip(after).enumerate() {
                if actual.next() != expected && expected.is_some() && expected == after {
                    return Err(create_page_error(offset, index));
                }
            }
            Ok(Some(offset + EXTENT_SIZE).filter(|&next_offset| next_offset <= file_size))
        })
    }

    fn run_operation<T>(
        &self,
        operation: impl FnOnce(&dyn File) -> DiskResult<T>,
    ) -> DiskResult<T> {
        let file = self.0.file.try_read().map_err(|_| CLOSED_ERROR)?;
        self.check_health()?;
        operation(&**file).map_err(|error| self.record_failure(error))
    }

    fn create_overlay(&self, file: &dyn File) -> io::Result<&Mutex<Overlay>> {
        if self.0.log.is_some() {
            // redb may recover a commit that an earlier opening wrote but did not fsync.
            self.sync_file(file)?;
        }
        let overlay = Overlay::new(file)?;
        Ok(self.0.overlay.get_or_init(|| Mutex::new(overlay)))
    }

    /// Runs `change`, or returns the overlay that must get the change instead.
    fn change_unless_frozen(
        &self,
        file: &dyn File,
        change: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Option<&Mutex<Overlay>>> {
        if self.is_frozen() {
            return Ok(self.0.overlay.get());
        }
        match change() {
            Err(error) if is_out_of_space(&error) && self.0.may_freeze.load(Ordering::Acquire) => {
                self.create_overlay(file).map(Some)
            }
            result => result.map(|()| None),
        }
    }

    fn sync_file(&self, file: &dyn File) -> io::Result<()> {
        file.sync_data().inspect_err(|_| self.0.has_failed_sync.store(true, Ordering::Release))
    }

    /// The file's preallocated blocks lie beyond its end, but redb fills the holes of a sparse file
    /// first. On a full file system, those blocks are therefore freed for the holes.
    fn write_pages(&self, file: &dyn File, data: &[u8], offset: u64) -> io::Result<()> {
        match file.write_all_at(data, offset) {
            Err(error) if is_out_of_space(&error) => {
                let _resize_guard = self.0.resize_lock.lock();
                file.release_preallocation()?;
                file.write_all_at(data, offset)
            }
            result => result,
        }
    }

    fn get_checksums(&self, offset: u64, page_count: usize) -> Vec<Option<u32>> {
        self.access_checksums(offset, page_count, |checksums| checksums.to_vec())
    }

    fn access_checksums<T>(
        &self,
        offset: u64,
        page_count: usize,
        access: impl FnOnce(&mut [Option<u32>]) -> T,
    ) -> T {
        let first_page = offset as usize / PAGE_SIZE;
        let mut checksums = self.0.checksums.lock();
        if checksums.len() < first_page + page_count {
            checksums.resize(first_page + page_count, None);
        }
        access(&mut checksums[first_page..][..page_count])
    }
}

impl StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        let size = self.run_operation(|file| match self.0.overlay.get() {
            Some(overlay) => Ok(overlay.lock().get_size()),
            None => Ok(file.get_size()?),
        });
        size.map_err(convert_error)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        metrics::counter!("barrow_register_read_bytes_total").increment(buffer.len() as u64);
        let result = self.run_operation(|file| {
            match self.0.overlay.get() {
                Some(overlay) => overlay.lock().read_exact_at(file, buffer, offset)?,
                None => file.read_exact_at(buffer, offset)?,
            }
            let actual = compute_checksums(buffer, offset);
            let mismatch = self.access_checksums(offset, actual.len(), |checksums| {
                let mut pairs = checksums.iter_mut().zip(actual);
                pairs.position(|(expected, actual)| *expected.get_or_insert(actual) != actual)
            });
            mismatch.map_or(Ok(()), |index| Err(create_page_error(offset, index)))
        });
        result.map_err(convert_error)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let result = self.run_operation(|file| {
            let page_count = data.len().div_ceil(PAGE_SIZE);
            self.access_checksums(offset, page_count, |checksums| checksums.fill(None));
            let write = || self.write_pages(file, data, offset);
            if let Some(overlay) = self.change_unless_frozen(file, write)? {
                overlay.lock().write_all_at(file, data, offset)?;
            }
            self.0.written_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
            let written = compute_checksums(data, offset);
            self.access_checksums(offset, written.len(), |checksums| {
                checksums.iter_mut().zip(written).for_each(|(slot, crc)| *slot = Some(crc));
            });
            Ok(())
        });
        result.map_err(convert_error)
    }

    fn set_len(&self, size: u64) -> Result<(), BackendError> {
        self.0.checksums.lock().truncate(size as usize / PAGE_SIZE);
        let mut known_sizes = self.0.resize_lock.lock();
        let result = self.run_operation(|file| {
            match self.change_unless_frozen(file, || file.set_size(size))? {
                Some(overlay) => overlay.lock().set_size(size),
                None => known_sizes[0] = size,
            }
            Ok(())
        });
        result.map_err(convert_error)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let sync = |file: &dyn File| if self.is_frozen() { Ok(()) } else { self.sync_file(file) };
        self.run_operation(|file| Ok(sync(file)?)).map_err(convert_error)
    }
}

impl fmt::Debug for CheckedFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(DATABASE_PATH)
    }
}

/// Writes all of `file` again. After a failed fsync the kernel marks the unwritten pages as clean,
/// so reads still see them but no later fsync would store them.
pub(super) fn rewrite_file(file: &dyn File) -> io::Result<()> {
    let file_size = file.get_size()?;
    for offset in (0..file_size).step_by(EXTENT_SIZE as usize) {
        let mut extent = vec![0; get_extent_size(offset, file_size)];
        file.read_exact_at(&mut extent, offset)?;
        file.write_all_at(&extent, offset)?;
    }
    file.sync_data()
}

fn get_extent_size(offset: u64, file_size: u64) -> usize {
    file_size.saturating_sub(offset).min(EXTENT_SIZE) as usize
}

fn compute_checksums(pages: &[u8], offset: u64) -> Vec<u32> {
    let compute_checksum = |(index, page): (usize, &[u8])| {
        let used_size = if (offset, index) == (0, 0) { HEADER_SIZE } else { PAGE_SIZE };
        page.get(..used_size).map(crc_fast::crc32_iscsi)
    };
    pages.chunks(PAGE_SIZE).enumerate().map_while(compute_checksum).collect()
}

fn create_page_error(offset: u64, page_index: usize) -> DiskError {
    let page_offset = offset + (page_index * PAGE_SIZE) as u64;
    create_corruption_error(format_args!("wrong checksum of the page at offset {page_offset}"))
}

fn convert_error(error: DiskError) -> BackendError {
    BackendError::Io(io::Error::other(error))
}
