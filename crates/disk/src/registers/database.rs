//! One opening of the database file. Everything here blocks.
//!
//! If the file system has no space for a checkpoint, the next opening freezes the file. Checkpoints
//! then stay in memory, so every change is logged and the log is never emptied. The disk still
//! votes and answers, and refuses changes once its log is full.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::{Bound, RangeInclusive};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use barrow_consensus::{AcceptorState, StartVector};
use barrow_disk_types::{DigestTree, RegisterVersion};
use barrow_types::encoding::Versioned;
use barrow_types::{Limit, RegisterId, mark_rare_branch};
use bytes::Bytes;
use parking_lot::Mutex;
use redb::{AccessGuard, ReadTransaction, ReadableDatabase, ReadableTable, Table};

use super::backend::{CheckedFile, rewrite_file};
use super::batch::{Batch, RegisterDelta};
use super::failure::Failure;
use super::format::{
    CORRUPT_DATABASE_PATH, INDEX_TABLE, IndexRow, LOG_DAMAGE_PATH, LOG_PATH, MEMBER_TABLE,
    MemberState, REGISTER_TABLE, RegisterKey, StoredIndexRow, StoredRegister, decode_key,
    encode_key,
};
use super::log::{LogFrame, MemoryTable, RegisterMap};
use super::scan::{IndexSnapshot, ScanStep};
use super::totals::{EntryClassifier, EntryCounter};
use super::{check_register_formats, create_corruption_error, starts_file};
use crate::bad_sectors::zero_bad_sectors;
use crate::error::{is_out_of_space, is_read_only};
use crate::files::{create_name_file, ignore_error, read_record_file};
use crate::format::DATABASE_PATH;
use crate::{DiskError, DiskResult, DiskState, FileSystem, OpenMode};

/// Enough for the branch pages. Leaves come from the kernel's page cache, which all disks share.
const CACHE_SIZE: usize = 2 << 20;
/// Either limit triggers a checkpoint. Writes wait for it, so it must stay short on a hard disk.
const MAX_LOGGED_REGISTERS: Limit<usize> = Limit::new(256, 2);
const MAX_LOG_SIZE: u64 = 256 << 10;
/// The log grows by zeros in steps of this size. An fsync that changes no file size does not write
/// the file system's journal, which saves a hard disk two seeks.
const LOG_GROWTH_BYTES: u64 = 32 << 10;

pub(super) struct Database {
    pub file: CheckedFile,
    redb: redb::Database,
    memory: Mutex<MemoryTable>,
    /// Where the next frame goes.
    log_offset: AtomicU64,
    /// Like `member_state`, it is updated after a commit and before the commit's replies.
    pub digests: Mutex<DigestTree>,
    pub entry_counter: Mutex<EntryCounter>,
    member_state: Mutex<MemberState>,
    is_voting: AtomicBool,
    /// Whether this opening votes in reads even without `is_voting`.
    pub allows_read_votes: AtomicBool,
    /// Whether the log may have lost a change, and the disk has not caught up since.
    pub has_log_damage: AtomicBool,
    /// Why the latest batch failed, if that has not ended this opening.
    pub batch_error: Mutex<Option<DiskError>>,
}

impl Database {
    /// Opens the database, or creates a blank one if it is missing or corrupt.
    pub fn open(file_system: &dyn FileSystem, classifier: EntryClassifier) -> DiskResult<Self> {
        Self::open_or_replace(file_system, false, classifier)
    }

    /// Returns the successor of this failed and closed opening.
    pub fn reopen(&self, file_system: &dyn FileSystem) -> DiskResult<Self> {
        let classifier = self.entry_counter.lock().classifier;
        if self.file.is_read_only() {
            return Self::open_read_only(file_system, DATABASE_PATH, LOG_PATH, classifier);
        }
        if self.file.has_failed_sync() {
            rewrite_file(&*file_system.open_file(DATABASE_PATH, OpenMode::ReadWrite)?)?;
        }
        // The replay may fit into the file, but the checkpoint that has failed would fail again.
        Self::open_or_replace(
            file_system,
            self.file.check_health() == Err(DiskError::Full),
            classifier,
        )
    }

    /// Opens the files at these paths without writing to them.
    pub fn open_read_only(
        file_system: &dyn FileSystem,
        database_path: &str,
        log_path: &str,
        classifier: EntryClassifier,
    ) -> DiskResult<Self> {
        let file = CheckedFile::new(file_system.open_file(database_path, OpenMode::Read)?, None);
        file.freeze_file()?;
        let log = ignore_error(ErrorKind::NotFound, read_record_file(file_system, log_path))?;
        Self::recover_state(file, &log.unwrap_or_default(), &StartVector::default(), classifier)
    }

    fn open_or_replace(
        file_system: &dyn FileSystem,
        is_frozen: bool,
        classifier: EntryClassifier,
    ) -> DiskResult<Self> {
        check_register_formats(file_system)?;
        let database = match Self::open_files(file_system, is_frozen, classifier) {
            Err(error @ DiskError::Corrupt(_)) => {
                mark_rare_branch!("a corrupt register database is replaced");
                metrics::counter!("barrow_register_database_corruptions_total").increment(1);
                tracing::error!(%error, "renaming the database to {CORRUPT_DATABASE_PATH}");
                file_system.rename_file(DATABASE_PATH, CORRUPT_DATABASE_PATH)?;
                Self::open_files(file_system, is_frozen, classifier)?
            }
            result => result?,
        };
        file_system.sync_directory("")?;
        Ok(database)
    }

    fn open_files(
        file_system: &dyn FileSystem,
        is_frozen: bool,
        classifier: EntryClassifier,
    ) -> DiskResult<Self> {
        let open = |path| {
            let file = file_system.open_file(path, OpenMode::ReadWrite)?;
            let record_loss = || match path {
                LOG_PATH => record_log_damage(file_system),
                _ => Ok(()),
            };
            // This also fills the page cache. redb's check on opening would read a page per seek.
            zero_bad_sectors(file_system, path, &*file, record_loss).map(|()| file)
        };
        let file = CheckedFile::new(open(DATABASE_PATH)?, Some(open(LOG_PATH)?));
        if is_frozen {
            file.freeze_file()?;
        }
        let log = file.access_log(|log| {
            let mut bytes = vec![0; log.get_size()? as usize];
            log.read_exact_at(&mut bytes, 0).map(|()| bytes)
        })?;
        let (starts_names, starts) = starts_file::read_starts(file_system)?;
        let database = Self::recover_state(file, &log, &starts, classifier)?;
        if database.has_log_damage.load(Ordering::Acquire) {
            record_log_damage(file_system)?;
        } else if has_file(file_system, LOG_DAMAGE_PATH)? {
            database.has_log_damage.store(true, Ordering::Release);
        }
        let frames_end = database.log_offset.swap(log.len() as u64, Ordering::AcqRel);
        if database.file.is_frozen() {
            mark_rare_branch!("a register database is frozen");
            tracing::warn!("the register database has no room to grow, and is frozen");
            database.zero_log(frames_end)?;
        } else {
            database.zero_log(0)?;
            starts_file::remove_files(file_system, &starts_names)?;
        }
        Ok(database)
    }

    /// Opens redb, and commits the frames of `log` and `starts` to it.
    fn recover_state(
        file: CheckedFile,
        log: &[u8],
        starts: &StartVector,
        classifier: EntryClassifier,
    ) -> DiskResult<Self> {
        let (frames, frames_end) = LogFrame::decode_log(log)?;
        let redb = redb::Builder::new()
            .set_cache_size(CACHE_SIZE)
            .set_check_integrity_on_open(true)
            .create_with_backend(file.clone())
            .map_err(|error| file.record_failure(create_corruption_error(error)))?;
        let database = Self {
            file,
            redb,
            memory: Mutex::default(),
            log_offset: AtomicU64::new(frames_end),
            digests: Mutex::new(DigestTree::default()),
            entry_counter: Mutex::new(EntryCounter::new(classifier)),
            member_state: Mutex::default(),
            is_voting: AtomicBool::new(false),
            allows_read_votes: AtomicBool::new(false),
            has_log_damage: LogFrame::has_undecoded_bytes(log, frames_end).into(),
            batch_error: Mutex::default(),
        };
        database.run_transaction(|| {
            database.load_tables()?;
            let mut batch = Batch::new(&database, 0);
            batch.replay_frames(frames)?;
            if database.lacks_changes(LogFrame::decode_later_frames(log, frames_end))? {
                tracing::error!(offset = frames_end, "a frame of the register log is corrupt");
                batch.member_state.is_blank = true;
            }
            batch.member_state.starts.merge(starts);
            if !batch.updates.is_empty() || batch.member_state != database.get_member_state() {
                database.write_checkpoint(batch.updates, &batch.member_state)?;
            }
            database.publish_changes(&batch.deltas, batch.member_state);
            Ok(())
        })?;
        database.file.forbid_freezing();
        Ok(database)
    }

    /// Returns whether `frames` have a change that redb lacks. Those that a crash has left in a partly
    /// zeroed log have none.
    fn lacks_changes(&self, frames: Vec<LogFrame>) -> Result<bool, Failure> {
        let mut batch = Batch::new(self, 0);
        batch.replay_frames(frames)?;
        Ok(!batch.updates.is_empty())
    }

    /// Creates the tables if necessary, and fills the state that is kept in memory.
    fn load_tables(&self) -> Result<(), Failure> {
        let transaction = self.begin_write()?;
        transaction.open_table(INDEX_TABLE)?;
        if let Some(stored) = transaction.open_table(MEMBER_TABLE)?.get(())? {
            *self.member_state.lock() = MemberState::from_bytes(stored.value())?;
        }
        let mut digests = self.digests.lock();
        let mut entry_counter = self.entry_counter.lock();
        for row in transaction.open_table(REGISTER_TABLE)?.iter()? {
            let (key, value) = row?;
            let state = decode_register(Some(value))?;
            let hash = RegisterVersion::from(&state).compute_hash(key.value());
            digests.toggle_hash(key.value(), hash);
            entry_counter.replace_entries(&[], &state.accepted.value.payload.index_entries);
        }
        Ok(transaction.commit()?)
    }

    pub fn get_member_state(&self) -> MemberState {
        self.member_state.lock().clone()
    }

    pub fn admits_caller(&self, epoch: u32) -> bool {
        self.member_state.lock().starts.admits_caller(epoch)
    }

    /// Only a checkpoint stores the blank marker, so a frozen database stays blank.
    pub fn check_blank_marker_writable(&self) -> DiskResult<()> {
        let is_refused = self.file.is_frozen() && self.get_member_state().is_blank;
        if is_refused { Err(DiskError::Full) } else { Ok(()) }
    }

    pub fn start_voting(&self) {
        self.is_voting.store(true, Ordering::Release);
    }

    pub fn check_voting(&self) -> DiskResult<()> {
        self.file.check_health()?;
        let is_voting = self.is_voting.load(Ordering::Acquire);
        if is_voting { Ok(()) } else { Err(DiskError::NotServing(DiskState::CatchingUp)) }
    }

    pub fn check_read_voting(&self) -> DiskResult<()> {
        match self.allows_read_votes.load(Ordering::Acquire) {
            true => self.file.check_health(),
            false => self.check_voting(),
        }
    }

    /// Does not block.
    pub fn find_in_memory(&self, id: RegisterId) -> Option<AcceptorState> {
        self.memory.lock().find_register(&encode_key(id))
    }

    pub fn read_register(&self, id: RegisterId) -> DiskResult<AcceptorState> {
        self.run_transaction(|| match self.find_in_memory(id) {
            Some(state) => Ok(state),
            None => {
                let table = self.redb.begin_read()?.open_table(REGISTER_TABLE)?;
                decode_register(table.get(&encode_key(id))?)
            }
        })
    }

    pub fn read_and_cache_register(&self, id: RegisterId) -> DiskResult<AcceptorState> {
        let checkpoint_count = self.memory.lock().checkpoint_count;
        let state = self.read_register(id)?;
        self.memory.lock().cache_register(encode_key(id), state.clone(), checkpoint_count);
        Ok(state)
    }

    pub fn scan_index<S>(
        &self,
        start: Bytes,
        mut state: S,
        mut visit: impl FnMut(&mut S, IndexRow) -> ScanStep,
    ) -> DiskResult<S> {
        self.run_transaction(|| {
            let snapshot = self.create_index_snapshot()?;
            let mut position = Some(start);
            while let Some(start) = position {
                position = snapshot.scan_until_seek(&start, |row| visit(&mut state, row))?;
            }
            Ok(state)
        })
    }

    fn create_index_snapshot(&self) -> Result<IndexSnapshot, Failure> {
        loop {
            let checkpoint_count = self.memory.lock().checkpoint_count;
            // This waits while redb resizes its file, so it must not hold a lock that tasks take.
            let stored = self.redb.begin_read()?;
            let memory = self.memory.lock();
            // A checkpoint in between has forgotten registers that `stored` may lack.
            if memory.checkpoint_count == checkpoint_count {
                return Ok(IndexSnapshot::new(stored, &memory.logged));
            }
        }
    }

    /// Includes the log. Anti-entropy calls this whenever a change is in progress, and a checkpoint
    /// each time would delay the next changes.
    pub fn list_versions(
        &self,
        ranges: &[RangeInclusive<RegisterKey>],
        after: Option<RegisterId>,
        limit: usize,
    ) -> DiskResult<Vec<(RegisterId, RegisterVersion)>> {
        let after = after.map(encode_key);
        // The log is read first, because a checkpoint moves its registers into redb.
        let logged = self.memory.lock().list_logged_versions();
        self.read_snapshot(|snapshot| {
            let table = snapshot.open_table(REGISTER_TABLE)?;
            let mut versions = BTreeMap::new();
            for range in ranges {
                let start = match &after {
                    Some(after) if after >= range.end() => continue,
                    Some(after) if after >= range.start() => Bound::Excluded(after),
                    _ => Bound::Included(range.start()),
                };
                let bounds = (start, Bound::Included(range.end()));
                for row in table.range(bounds)?.take(limit.saturating_sub(versions.len())) {
                    let (key, value) = row?;
                    versions.insert(*key.value(), decode_version(value.value())?);
                }
                versions.extend(logged.range::<RegisterKey, _>(bounds));
            }
            Ok(versions.into_iter().take(limit).map(|(key, it)| (decode_key(key), it)).collect())
        })
    }

    /// Reads a prefix of `ids`, which ends when the bodies reach `size_limit` bytes.
    pub fn read_copies(
        &self,
        ids: impl IntoIterator<Item = RegisterId>,
        size_limit: usize,
    ) -> DiskResult<Vec<(RegisterId, AcceptorState)>> {
        let (mut copies, mut size) = (Vec::new(), 0);
        for id in ids {
            let state = self.read_register(id)?;
            size += state.accepted.value.payload.body.len();
            copies.push((id, state));
            if size >= size_limit {
                break;
            }
        }
        Ok(copies)
    }

    /// Runs `write` and makes its changes durable. Calls must not overlap.
    pub fn write_batch<T>(
        &self,
        file_system: &dyn FileSystem,
        write: impl FnOnce(&mut Batch) -> Result<T, Failure>,
    ) -> DiskResult<T> {
        if self.file.is_read_only() {
            return Err(self.refuse_batch(DiskError::from_read_only_opening()));
        }
        self.run_transaction(|| {
            let log_end = self.log_offset.load(Ordering::Acquire);
            let mut batch = Batch::new(self, log_end);
            let result = write(&mut batch)?;
            let Batch { updates, member_state, deltas, verifies_log, .. } = batch;
            let is_log_damaged = verifies_log && !self.is_log_intact(file_system);
            let logged_count = self.memory.lock().logged.len();
            let (frame, is_frozen) = (LogFrame(updates), self.file.is_frozen());
            if is_frozen && is_log_damaged {
                return Err(create_corruption_error("its log is damaged").into());
            }
            if is_frozen && member_state.starts != self.get_member_state().starts {
                match starts_file::store_starts(file_system, &member_state.starts) {
                    Err(error) if error.is_write_refusal() => {
                        return Ok(Err(self.refuse_batch(error)));
                    }
                    result => result?,
                }
            }
            if is_frozen && !self.try_append_to_log(&frame, u64::MAX)? {
                return Err(DiskError::Full.into());
            }
            if member_state != self.get_member_state()
                || is_log_damaged
                || logged_count >= MAX_LOGGED_REGISTERS.get()
                || !(is_frozen || self.try_append_to_log(&frame, MAX_LOG_SIZE)?)
            {
                if !is_frozen && let Some(error) = self.find_read_only_error(log_end)? {
                    self.log_offset.store(log_end, Ordering::Release);
                    return Ok(Err(self.refuse_batch(error.into())));
                }
                self.write_checkpoint(frame.0, &member_state)?;
                if !is_frozen {
                    self.zero_log(0)?;
                }
            } else {
                self.memory.lock().logged.extend(frame.0);
            }
            self.publish_changes(&deltas, member_state);
            *self.batch_error.lock() = None;
            Ok(Ok(result))
        })?
    }

    /// Writes the zero at `log_end` again. A checkpoint on a read-only file system would end this
    /// opening, which can still answer reads, and no other could follow it.
    fn find_read_only_error(&self, log_end: u64) -> DiskResult<Option<io::Error>> {
        self.file.access_log(|log| Ok(log.write_all_at(&[0], log_end).err().filter(is_read_only)))
    }

    /// Returns whether a replay from the device would reach every frame.
    fn is_log_intact(&self, file_system: &dyn FileSystem) -> bool {
        let end = self.log_offset.load(Ordering::Acquire);
        let find_replay_end = || {
            let log = file_system.open_file(LOG_PATH, OpenMode::Read).ok()?;
            Some(LogFrame::decode_log(&log.read_from_device(0, end as usize).ok()?).ok()?.1)
        };
        end == 0 || find_replay_end() == Some(end)
    }

    fn publish_changes(&self, deltas: &[RegisterDelta], member_state: MemberState) {
        // A report that finds the digests up to date relies on the totals being as new.
        for delta in deltas {
            self.entry_counter.lock().replace_entries(&delta.old_entries, &delta.new_entries);
        }
        // A peer that sees its start in `member_state` relies on the digests being as new.
        let mut digests = self.digests.lock();
        deltas.iter().for_each(|delta| digests.toggle_hash(&delta.key, delta.hash));
        *self.member_state.lock() = member_state;
    }

    /// Fails the current batch with `error`, but not this opening.
    fn refuse_batch(&self, error: DiskError) -> DiskError {
        self.batch_error.lock().insert(error).clone()
    }

    /// Returns `false` if the log would exceed `max_size`, or if the file system is full or read-only.
    fn try_append_to_log(&self, frame: &LogFrame, max_size: u64) -> DiskResult<bool> {
        if frame.0.is_empty() {
            return Ok(true);
        }
        let mut bytes = frame.encode_with_header();
        if self.log_offset.load(Ordering::Acquire) + bytes.len() as u64 > max_size {
            return Ok(false);
        }
        let offset = self.log_offset.fetch_add(bytes.len() as u64, Ordering::AcqRel);
        let end = offset + bytes.len() as u64;
        if end > self.file.access_log(|log| log.get_size())? {
            bytes.resize((end.next_multiple_of(LOG_GROWTH_BYTES) - offset) as usize, 0);
        }
        let is_appended = self.file.access_log(|log| {
            match log.write_all_at(&bytes, offset).and_then(|()| log.sync_data()) {
                Err(error) if is_out_of_space(&error) || is_read_only(&error) => Ok(false),
                result => result.map(|()| true),
            }
        })?;
        metrics::counter!("barrow_register_log_appends_total").increment(is_appended.into());
        Ok(is_appended)
    }

    /// After a commit in one phase, redb takes a damaged page for a torn commit, and silently opens the
    /// previous one. The log no longer has those changes, so the damage must count as corruption.
    fn begin_write(&self) -> Result<redb::WriteTransaction, Failure> {
        let mut transaction = self.redb.begin_write()?;
        transaction.set_two_phase_commit(true);
        Ok(transaction)
    }

    /// Commits the logged registers, `updates` and `member_state` to redb.
    fn write_checkpoint(
        &self,
        updates: RegisterMap,
        member_state: &MemberState,
    ) -> Result<(), Failure> {
        let mut changes = self.memory.lock().logged.clone();
        changes.extend(updates);
        let transaction = self.begin_write()?;
        transaction.open_table(MEMBER_TABLE)?.insert((), &member_state.to_bytes()[..])?;
        let mut registers = transaction.open_table(REGISTER_TABLE)?;
        let mut index = transaction.open_table(INDEX_TABLE)?;
        for (key, state) in changes {
            let new = StoredRegister(state);
            let old = decode_register(registers.insert(&key, &new.to_bytes()[..])?)?;
            update_index(&mut index, decode_key(key), &old, &new.0)?;
        }
        drop((registers, index));
        transaction.commit()?;
        metrics::counter!("barrow_register_checkpoints_total").increment(1);
        self.memory.lock().finish_checkpoint();
        Ok(())
    }

    /// Empties the log from `offset` on. Replay could mistake the bytes of an old inline object for a
    /// frame, and a truncation would free the log's blocks for another program to take.
    fn zero_log(&self, offset: u64) -> DiskResult<()> {
        let end = self.log_offset.swap(offset, Ordering::AcqRel);
        if end == 0 {
            return Ok(());
        }
        self.file.access_log(|log| {
            // An append that found no space ends beyond the file.
            let length = end.min(log.get_size()?).saturating_sub(offset);
            log.write_all_at(&vec![0; length as usize], offset).and_then(|()| log.sync_data())
        })
    }

    fn read_snapshot<T>(
        &self,
        read: impl FnOnce(&ReadTransaction) -> Result<T, Failure>,
    ) -> DiskResult<T> {
        self.run_transaction(|| read(&self.redb.begin_read()?))
    }

    fn run_transaction<T>(&self, run: impl FnOnce() -> Result<T, Failure>) -> DiskResult<T> {
        self.file.check_health()?;
        run().map_err(|Failure(error)| self.file.record_failure(error))
    }
}

impl Drop for Database {
    /// redb would block this thread with a final commit. Every opening runs recovery anyway.
    fn drop(&mut self) {
        self.file.refuse_operations();
    }
}

/// Must precede the zeros that remove the evidence. A full disk opens without it, because its own
/// appends are interrupted.
fn record_log_damage(file_system: &dyn FileSystem) -> io::Result<()> {
    match create_name_file(file_system, LOG_DAMAGE_PATH) {
        Err(error) if is_out_of_space(&error) => Ok(()),
        result => result.and_then(|()| file_system.sync_directory("")),
    }
}

pub(super) fn has_file(file_system: &dyn FileSystem, path: &str) -> io::Result<bool> {
    Ok(ignore_error(ErrorKind::NotFound, file_system.get_file_size(path))?.is_some())
}

fn update_index(
    index: &mut Table<&'static [u8], &'static [u8]>,
    register: RegisterId,
    old: &AcceptorState,
    new: &AcceptorState,
) -> Result<(), Failure> {
    for entry in &old.accepted.value.payload.index_entries {
        index.remove(&entry.key[..])?;
    }
    let vote = new.get_voted_ballot();
    for entry in &new.accepted.value.payload.index_entries {
        let row = StoredIndexRow { summary: entry.summary.clone(), register, vote };
        index.insert(&entry.key[..], &row.to_bytes()[..])?;
    }
    Ok(())
}

fn decode_register(stored: Option<AccessGuard<&'static [u8]>>) -> Result<AcceptorState, Failure> {
    match stored {
        Some(stored) => Ok(StoredRegister::from_bytes(stored.value())?.0),
        None => Ok(AcceptorState::default()),
    }
}

fn decode_version(stored: &[u8]) -> Result<RegisterVersion, Failure> {
    Ok(RegisterVersion::from(&StoredRegister::from_bytes(stored)?.0))
}
