//! Scans the index as it would be after a checkpoint.
//!
//! A checkpoint per scan would slow down the disk that reports on its set, until uploads skip it.

use std::collections::{BTreeMap, BTreeSet};

use barrow_types::RegisterId;
use barrow_types::encoding::Versioned;
use bytes::Bytes;
use redb::{ReadTransaction, ReadableTable};

use super::failure::Failure;
use super::format::{INDEX_TABLE, IndexRow, StoredIndexRow, decode_key};
use super::log::RegisterMap;

/// How an index scan continues after a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScanStep {
    Next,
    /// Continues at this key, inclusive.
    Seek(Bytes),
    Stop,
}

pub(super) struct IndexSnapshot {
    stored: ReadTransaction,
    /// Their rows in `stored` are outdated.
    logged_registers: BTreeSet<RegisterId>,
    logged_rows: BTreeMap<Bytes, IndexRow>,
}

impl IndexSnapshot {
    pub fn new(stored: ReadTransaction, logged: &RegisterMap) -> Self {
        let rows = logged.iter().flat_map(|(key, state)| {
            let (register, vote) = (decode_key(*key), state.get_voted_ballot());
            state.accepted.value.payload.index_entries.iter().map(move |entry| {
                let (key, summary) = (entry.key.clone(), entry.summary.clone());
                (key.clone(), IndexRow { key, summary, register, vote })
            })
        });
        let logged_registers = logged.keys().copied().map(decode_key).collect();
        Self { stored, logged_registers, logged_rows: rows.collect() }
    }

    /// Shows `visit` the rows from `start` on. Returns the key that it seeks, unless the scan has ended.
    pub fn scan_until_seek(
        &self,
        start: &Bytes,
        mut visit: impl FnMut(IndexRow) -> ScanStep,
    ) -> Result<Option<Bytes>, Failure> {
        let table = self.stored.open_table(INDEX_TABLE)?;
        let mut stored_rows = table.range(&start[..]..)?;
        let mut read_stored_row = || {
            while let Some((key, value)) = stored_rows.next().transpose()? {
                let StoredIndexRow { summary, register, vote } =
                    StoredIndexRow::from_bytes(value.value())?;
                if !self.logged_registers.contains(&register)
                    && !self.logged_rows.contains_key(key.value())
                {
                    let key = Bytes::copy_from_slice(key.value());
                    return Ok(Some(IndexRow { key, summary, register, vote }));
                }
            }
            Ok::<_, Failure>(None)
        };
        let mut logged_rows =
            self.logged_rows.range(start.clone()..).map(|(_, row)| row).peekable();
        let mut stored = None;
        loop {
            if stored.is_none() {
                stored = read_stored_row()?;
            }
            let logged =
                logged_rows.next_if(|row| stored.as_ref().is_none_or(|it| row.key < it.key));
            match logged.cloned().or_else(|| stored.take()).map(&mut visit) {
                Some(ScanStep::Next) => {}
                Some(ScanStep::Seek(key)) => return Ok(Some(key)),
                Some(ScanStep::Stop) | None => return Ok(None),
            }
        }
    }
}
