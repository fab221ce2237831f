//! The registers of a disk that must not be changed.

use barrow_consensus::AcceptorState;
use barrow_types::RegisterId;
use bytes::Bytes;

use super::database::Database;
use super::{IndexRow, LOG_PATH, ScanStep};
use crate::disk::opening::ORPHAN_SUFFIX;
use crate::format::DATABASE_PATH;
use crate::{DiskError, DiskResult, FileSystem, ReadOnlyDisk};

/// The database with its log replayed in memory.
pub(crate) struct ReadOnlyRegisters(Database);

impl ReadOnlyRegisters {
    /// Opens the files whose paths start with `prefix`. If they are missing or blank, it prefers
    /// those that were set aside when the disk lost its label.
    pub fn open(file_system: &dyn FileSystem, prefix: &str) -> DiskResult<Self> {
        let open = |suffix| {
            let [database, log] =
                [DATABASE_PATH, LOG_PATH].map(|it| format!("{prefix}{it}{suffix}"));
            Database::open_read_only(file_system, &database, &log)
        };
        let database = match open("") {
            Err(DiskError::NotFound) => open(ORPHAN_SUFFIX),
            Ok(blank) if blank.get_member_state().is_blank => open(ORPHAN_SUFFIX).or(Ok(blank)),
            result => result,
        };
        database.map(Self)
    }
}

impl ReadOnlyDisk {
    pub async fn read_register(&self, id: RegisterId) -> DiskResult<AcceptorState> {
        self.access_registers(move |registers| registers.0.read_register(id)).await
    }

    /// See [`Registers::scan_index`](super::Registers::scan_index).
    pub async fn scan_index<S: Send + 'static>(
        &self,
        start: Bytes,
        state: S,
        visit: impl FnMut(&mut S, IndexRow) -> ScanStep + Send + 'static,
    ) -> DiskResult<S> {
        self.access_registers(move |registers| registers.0.scan_index(start, state, visit)).await
    }
}
