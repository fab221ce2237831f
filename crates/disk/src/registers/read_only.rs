//! The registers of a disk that must not be changed.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use barrow_consensus::{AcceptorState, StartVector};
use barrow_types::RegisterId;
use bytes::Bytes;
use parking_lot::Mutex;

use super::database::{Database, has_file};
use super::{IndexRow, LOG_DAMAGE_PATH, LOG_PATH, ScanStep};
use crate::disk::opening::ORPHAN_SUFFIX;
use crate::format::DATABASE_PATH;
use crate::{DiskError, DiskResult, FileSystem, ReadOnlyDisk};

/// After this many openings in a row have ended in an I/O error, the database lies on a bad sector.
const MAX_FAILED_OPENINGS: usize = 3;
const MAX_PAGE_LENGTH: usize = 1024;

/// The database with its log replayed in memory. It is opened at its first use.
pub(crate) struct ReadOnlyRegisters {
    /// Precedes the paths of the files.
    prefix: String,
    database: Mutex<Option<DiskResult<Database>>>,
    failure_count: AtomicUsize,
}

impl ReadOnlyRegisters {
    pub fn new(prefix: &str) -> Self {
        Self { prefix: prefix.to_owned(), database: Mutex::default(), failure_count: 0.into() }
    }

    pub fn reset_failure_count(&self) {
        self.failure_count.store(0, Relaxed);
    }

    /// An I/O error fails a [`Database`] for good, so the next call opens it again.
    fn access_database<T>(
        &self,
        file_system: &dyn FileSystem,
        read: impl FnOnce(&Database) -> DiskResult<T>,
    ) -> DiskResult<T> {
        let database = &mut *self.database.lock();
        let opened = database.get_or_insert_with(|| self.open_database(file_system));
        let result = opened.as_ref().map_err(Clone::clone).and_then(read);
        match result {
            Ok(_) => self.reset_failure_count(),
            Err(DiskError::Overloaded) => *database = None,
            Err(DiskError::Io(_))
                if self.failure_count.fetch_add(1, Relaxed) + 1 < MAX_FAILED_OPENINGS =>
            {
                *database = None;
            }
            Err(_) => {}
        }
        result
    }

    /// If the files are missing or blank, it prefers those that were set aside when the disk lost
    /// its label. A blank database that has copied nothing counts as missing.
    fn open_database(&self, file_system: &dyn FileSystem) -> DiskResult<Database> {
        let open = |suffix| {
            let [database, log, log_damage] = [DATABASE_PATH, LOG_PATH, LOG_DAMAGE_PATH]
                .map(|it| format!("{}{it}{suffix}", self.prefix));
            let database = Database::open_read_only(file_system, &database, &log, |_| None)?;
            database.has_log_damage.fetch_or(has_file(file_system, &log_damage)?, Relaxed);
            Ok(database)
        };
        let note_row = |has_rows: &mut bool, _| {
            *has_rows = true;
            ScanStep::Stop
        };
        match open("") {
            Err(DiskError::NotFound) => open(ORPHAN_SUFFIX),
            Ok(blank) if blank.get_member_state().is_blank => {
                open(ORPHAN_SUFFIX).or_else(|error| {
                    if matches!(error, DiskError::NotFound | DiskError::Corrupt(_))
                        && blank.scan_index(Bytes::new(), false, note_row)?
                    {
                        Ok(blank)
                    } else {
                        Err(error)
                    }
                })
            }
            result => result,
        }
    }
}

/// Returns false if the closed database is absent, or has neither caught up nor been formatted.
pub(crate) fn has_member_registers(file_system: &dyn FileSystem) -> bool {
    match Database::open_read_only(file_system, DATABASE_PATH, LOG_PATH, |_| None) {
        Ok(database) => !database.get_member_state().is_blank,
        Err(error) => error != DiskError::NotFound,
    }
}

impl ReadOnlyDisk {
    pub async fn read_register(&self, id: RegisterId) -> DiskResult<AcceptorState> {
        self.access_registers(move |registers, file_system| {
            registers.access_database(file_system, |database| database.read_register(id))
        })
        .await
    }

    /// Returns the registers after `after`, until their bodies reach `size_limit` bytes. The result is
    /// empty only if none follows.
    pub async fn read_register_page(
        &self,
        after: Option<RegisterId>,
        size_limit: usize,
    ) -> DiskResult<Vec<(RegisterId, AcceptorState)>> {
        let all_keys = [[0; 32]..=[u8::MAX; 32]];
        self.access_registers(move |registers, file_system| {
            registers.access_database(file_system, |database| {
                let versions = database.list_versions(&all_keys, after, MAX_PAGE_LENGTH)?;
                database.read_copies(versions.into_iter().map(|(id, _)| id), size_limit)
            })
        })
        .await
    }

    /// Returns `None` if the disk may have lost registers, and has not finished a catch-up since.
    pub async fn read_starts(&self) -> DiskResult<Option<StartVector>> {
        self.access_registers(move |registers, file_system| {
            registers.access_database(file_system, |database| {
                let state = database.get_member_state();
                let is_complete = !state.is_blank && !database.has_log_damage.load(Relaxed);
                Ok(is_complete.then_some(state.starts))
            })
        })
        .await
    }

    /// See [`Registers::scan_index`](super::Registers::scan_index).
    pub async fn scan_index<S: Send + 'static>(
        &self,
        start: Bytes,
        state: S,
        visit: impl FnMut(&mut S, IndexRow) -> ScanStep + Send + 'static,
    ) -> DiskResult<S> {
        self.access_registers(move |registers, file_system| {
            registers.access_database(file_system, |it| it.scan_index(start, state, visit))
        })
        .await
    }
}
