//! The disk's copies of its set's registers: the durable acceptor and the listing index.
//!
//! [`Registers`] wraps one redb file and its `log`. Writes share fsyncs (`writer`), and reads
//! see only what is durable. Each opening of the file starts without a vote, and ends at the
//! first I/O error or corrupt page. The store then calls [`Registers::reopen_if_failed`] and catches
//! up again. A corrupt or missing file is replaced by a blank one.

mod backend;
mod batch;
mod compatibility;
mod database;
mod failure;
mod format;
mod growth;
mod log;
mod overlay;
mod read_only;
mod scan;
mod starts_file;
#[cfg(test)]
mod tests;
mod totals;
mod writer;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use barrow_consensus::{AcceptorState, IndexEntry, Reply, Request, StartVector, Vote};
pub use barrow_disk_types::{
    DigestGroup, Digests, GroupTotals, IndexRow, IndexTotals, RegisterVersion,
};
use barrow_runtime::Environment;
use barrow_types::{RegisterId, mark_rare_branch};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::broadcast;

use crate::files::remove_if_present;
use crate::format::DATABASE_PATH;
use crate::space::SpaceAccount;
use crate::{DiskError, DiskIo, DiskResult, FileSystem, IoClass};
pub(crate) use compatibility::check_register_formats;
use database::Database;
pub(crate) use format::{LOG_DAMAGE_PATH, LOG_PATH};
pub use growth::DeletionPredicate;
use growth::{GrowthLimit, MAX_FROZEN_LOG_SIZE, MAX_FROZEN_LOG_SIZE_WITH_COPIES};
pub(crate) use read_only::{ReadOnlyRegisters, has_member_registers};
pub use scan::ScanStep;
pub use totals::EntryClassifier;
use writer::Writer;

/// The commits that a subscriber may fall behind by.
const CHANGE_CHANNEL_CAPACITY: usize = 1024;
/// Free space can be misleading, as under a quota, and each new opening interrupts the vote.
const MIN_FROZEN_TIME: Duration = Duration::from_secs(10);

/// A cheap handle to the registers of one disk.
#[derive(Clone)]
pub struct Registers(Arc<Shared>);

struct Shared {
    io: DiskIo,
    environment: Environment,
    space: Arc<SpaceAccount>,
    changes: broadcast::Sender<Vec<RegisterId>>,
    /// The writer of the current opening.
    writer: Mutex<Writer>,
    /// The starts that the disk has failed to store. Its next accepted request stores them.
    unstored_starts: Arc<Mutex<StartVector>>,
    /// Locked while the file is being opened or closed.
    is_closed: Arc<tokio::sync::Mutex<bool>>,
}

/// The life cycle.
impl Registers {
    /// Clears the blank marker of the closed database.
    pub(crate) fn format(&self, file_system: &dyn FileSystem) -> DiskResult<()> {
        let database = Database::open(file_system, |_| None)?;
        database.check_blank_marker_writable()?;
        database.write_batch(file_system, |batch| {
            batch.member_state.is_blank = false;
            Ok(())
        })
    }

    /// Verifies the whole file. Do not cancel this and then open the same disk again.
    pub(crate) async fn open(
        io: DiskIo,
        environment: Environment,
        space: Arc<SpaceAccount>,
        classifier: EntryClassifier,
        is_read_only: bool,
    ) -> DiskResult<Self> {
        let open = move |file_system: &dyn FileSystem| match is_read_only {
            true => Database::open_read_only(file_system, DATABASE_PATH, LOG_PATH, classifier),
            false => Database::open(file_system, classifier),
        };
        let database = io.run_job(IoClass::Metadata, open).await?;
        let changes = broadcast::Sender::new(CHANGE_CHANNEL_CAPACITY);
        let writer = Mutex::new(Writer::spawn(database, &io, &environment, &space, &changes));
        Ok(Self(Arc::new(Shared {
            io,
            environment,
            space,
            changes,
            writer,
            unstored_starts: Arc::default(),
            is_closed: Arc::default(),
        })))
    }

    pub async fn reopen_if_failed(&self) -> DiskResult<()> {
        let Shared { io, environment, space, changes, writer, is_closed, .. } = &*self.0;
        let is_closed = is_closed.clone().lock_owned().await;
        let previous = self.get_database();
        let health = previous.file.check_health();
        if health.is_ok() || *is_closed {
            return health;
        }
        previous.file.close().await;
        // The job owns the lock, so that a cancelled caller cannot lead to two openings at once.
        let reopen =
            move |file_system: &dyn FileSystem| Ok((previous.reopen(file_system)?, is_closed));
        let (database, _is_closed) = io.run_job(IoClass::Metadata, reopen).await?;
        *writer.lock() = Writer::spawn(database, io, environment, space, changes);
        Ok(())
    }

    /// Deletes the database that an opening has set aside as corrupt, if there is one. No code reads it.
    pub async fn delete_corrupt_database(&self) -> DiskResult<()> {
        let Shared { io, space, .. } = &*self.0;
        let delete_file = |file_system: &dyn FileSystem| {
            remove_if_present(file_system, format::CORRUPT_DATABASE_PATH)?;
            Ok(file_system.get_space()?)
        };
        space.set_space(io.run_job(IoClass::Metadata, delete_file).await?);
        Ok(())
    }

    /// Ends an opening whose file is frozen, so that the next one writes it again.
    pub(crate) fn end_frozen_opening(&self) {
        let Writer { database, opened_at, .. } = self.get_writer();
        if database.file.is_frozen() && opened_at.elapsed() >= MIN_FROZEN_TIME {
            database.file.refuse_operations();
        }
    }

    /// Refuses further work, and returns once nothing can touch the file any more.
    pub async fn close(&self) {
        let mut is_closed = self.0.is_closed.lock().await;
        *is_closed = true;
        self.get_database().file.close().await;
    }

    /// Whether the disk lost its registers and has not finished a catch-up since.
    pub fn is_blank(&self) -> bool {
        self.get_database().get_member_state().is_blank
    }

    pub async fn clear_blank_marker(&self) -> DiskResult<()> {
        let writer = self.get_writer();
        writer.database.check_blank_marker_writable()?;
        let cleared = writer.submit_operation(0, |batch| {
            batch.member_state.is_blank = false;
            Ok(())
        });
        cleared.await
    }

    /// Ends a catch-up that began after the latest [`reopen_if_failed`](Self::reopen_if_failed).
    pub async fn start_voting(&self) -> DiskResult<()> {
        self.clear_blank_marker().await?;
        let database = self.get_database();
        if database.has_log_damage.load(Ordering::Acquire) {
            let remove = |it: &dyn FileSystem| Ok(remove_if_present(it, LOG_DAMAGE_PATH)?);
            // If the file stays, as on a read-only disk, that only keeps a reset from counting the disk.
            _ = self.0.io.run_job(IoClass::Metadata, remove).await;
        }
        database.start_voting();
        Ok(())
    }

    pub fn is_voting(&self) -> bool {
        self.get_database().check_voting().is_ok()
    }

    /// Lets this opening vote in one-round reads before it has caught up. It must not be blank.
    pub fn allow_read_votes(&self) {
        self.get_database().allows_read_votes.store(true, Ordering::Release);
    }

    pub fn is_voting_in_reads(&self) -> bool {
        self.get_database().check_read_voting().is_ok()
    }

    pub async fn wait_until_not_voting(&self) {
        let database = self.get_database();
        if database.check_voting().is_ok() {
            database.file.wait_for_failure().await;
        }
    }

    /// Ends this opening if one of its files was truncated. It may block.
    pub(crate) fn check_file_sizes(&self) {
        self.get_database().file.check_sizes();
    }

    /// Repairs the log, and reads the whole file with scrub priority. Corruption ends this opening.
    pub async fn verify_file(&self) -> DiskResult<()> {
        let request_verification = |batch: &mut batch::Batch| {
            batch.verifies_log = true;
            Ok(())
        };
        self.get_writer().submit_operation(0, request_verification).await?;
        let mut next_offset = Some(0);
        while let Some(offset) = next_offset {
            let file = self.get_database().file.clone();
            let verify =
                move |file_system: &dyn FileSystem| file.verify_extent(file_system, offset);
            next_offset = self.0.io.run_job(IoClass::Scrub, verify).await?;
        }
        Ok(())
    }

    fn get_writer(&self) -> Writer {
        self.0.writer.lock().clone()
    }

    fn get_database(&self) -> Arc<Database> {
        self.0.writer.lock().database.clone()
    }

    async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Database) -> DiskResult<T> + Send + 'static,
    ) -> DiskResult<T> {
        let database = self.get_database();
        self.0.io.run_job(IoClass::Metadata, move |_| read(&database)).await
    }
}

/// What a disk answers only while it votes.
impl Registers {
    /// Returns once the reply's effect is durable.
    pub async fn handle_request(
        &self,
        id: RegisterId,
        request: Request,
    ) -> DiskResult<(Reply, StartVector)> {
        self.handle_fenced_request(id, request, None, |_, _, _| false).await
    }

    /// Like [`Self::handle_request`], but rejects `request` if `fence` lacks a start that the disk
    /// has stored by then. That includes the starts that waited in the same queue.
    pub async fn handle_fenced_request(
        &self,
        id: RegisterId,
        request: Request,
        fence: Option<StartVector>,
        is_deletion: DeletionPredicate,
    ) -> DiskResult<(Reply, StartVector)> {
        let writer = self.get_writer();
        writer.database.check_voting()?;
        if let Request::Prepare(ballot) = request
            && self.0.io.is_known_to_seek()
        {
            // A ballot that changes nothing need not wait for the registers' turn on a hard disk.
            let (mut state, starts) = self.read_state(writer.database.clone(), id).await?;
            if ballot <= state.promised && fence.is_none() {
                mark_rare_branch!("a prepare request is answered without a commit");
                return Ok((state.handle_request(request), starts));
            }
        }
        let limit = GrowthLimit { space: self.0.space.clone(), is_deletion };
        let byte_count = match &request {
            Request::Prepare(_) => 0,
            Request::Accept(proposal) => proposal.value.payload.count_bytes(),
        };
        let unstored_starts = self.0.unstored_starts.clone();
        let reply = writer.submit_operation(byte_count, move |batch| {
            batch.member_state.starts.merge(&unstored_starts.lock());
            let starts = batch.member_state.starts.clone();
            if fence.is_some_and(|fence| !fence.includes(&starts)) {
                return Ok(Ok((Reply::Rejected(request.get_ballot()), starts)));
            }
            let reply = batch.try_update_register(id, MAX_FROZEN_LOG_SIZE, |state| {
                limit.charge_request(id, state, &request).map(|()| state.handle_request(request))
            })?;
            Ok(reply.map(|reply| (reply, starts)))
        });
        reply.await?
    }

    pub fn get_starts(&self) -> DiskResult<StartVector> {
        let database = self.get_database();
        database.check_voting()?;
        Ok(database.get_member_state().starts)
    }

    pub async fn read_vote(&self, id: RegisterId) -> DiskResult<(Vote, StartVector)> {
        let database = self.get_database();
        database.check_read_voting()?;
        let (state, starts) = self.read_state(database, id).await?;
        Ok((state.into_vote(), starts))
    }

    /// Returns the durable state of a register, and then the starts that the disk knows.
    async fn read_state(
        &self,
        database: Arc<Database>,
        id: RegisterId,
    ) -> DiskResult<(AcceptorState, StartVector)> {
        let state = match database.find_in_memory(id) {
            Some(state) => state,
            None => {
                let database = database.clone();
                self.0
                    .io
                    .run_job(IoClass::Metadata, move |_| database.read_and_cache_register(id))
                    .await?
            }
        };
        let mut starts = database.get_member_state().starts;
        starts.merge(&self.0.unstored_starts.lock());
        Ok((state, starts))
    }
}

/// Access to this one copy, which may be out of date or hold uncommitted proposals.
impl Registers {
    pub async fn read_local(&self, id: RegisterId) -> DiskResult<AcceptorState> {
        self.run_read(move |database| database.read_register(id)).await
    }

    /// Returns the register if that takes no I/O, as is usual right after a change.
    pub fn find_local_in_memory(&self, id: RegisterId) -> Option<AcceptorState> {
        self.get_database().find_in_memory(id)
    }

    /// Shows `visit` the index rows from key `start` on, in one snapshot, and returns `state`. The
    /// rows count toward a listing only if the disk is voting.
    pub async fn scan_index<S: Send + 'static>(
        &self,
        start: Bytes,
        state: S,
        visit: impl FnMut(&mut S, IndexRow) -> ScanStep + Send + 'static,
    ) -> DiskResult<S> {
        self.run_read(move |database| database.scan_index(start, state, visit)).await
    }

    /// Returns the totals that the index would have with `added` instead of `removed`, without I/O.
    pub fn compute_index_totals(
        &self,
        removed: &[IndexEntry],
        added: &[IndexEntry],
    ) -> DiskResult<IndexTotals> {
        let database = self.get_database();
        database.file.check_health()?;
        let mut counter = database.entry_counter.lock().clone();
        counter.replace_entries(removed, added);
        Ok(counter.totals)
    }

    /// Yields the registers whose accepted proposal has changed, once for each commit that changes any.
    pub fn subscribe_to_changes(&self) -> broadcast::Receiver<Vec<RegisterId>> {
        self.0.changes.subscribe()
    }

    /// Durably merges `starts`, and returns the result. Every write whose reply lacks `starts` is
    /// visible to reads by then. That also holds if a read-only file system refuses the merge: later
    /// votes then have `starts` from memory.
    pub async fn merge_starts(&self, starts: StartVector) -> DiskResult<StartVector> {
        match self.store_starts(starts.clone()).await {
            Err(error) if error.is_write_refusal() => {
                self.0.unstored_starts.lock().merge(&starts);
                // This waits for the requests that have passed since, if the disk is writable again.
                self.store_starts(starts).await
            }
            result => result,
        }
    }

    /// Applies [`StartVector::admits_caller`] to the starts that the disk knows, without I/O.
    pub fn admits_caller(&self, epoch: u32) -> bool {
        self.get_database().admits_caller(epoch)
            && self.0.unstored_starts.lock().admits_caller(epoch)
    }

    /// Like [`Self::merge_starts`], but a refusal has no effect.
    pub async fn store_starts(&self, starts: StartVector) -> DiskResult<StartVector> {
        let writer = self.get_writer();
        writer.database.file.check_health()?;
        let known_starts = writer.database.get_member_state().starts;
        if known_starts.includes(&starts) {
            return Ok(known_starts);
        }
        let merged = writer.submit_operation(0, move |batch| {
            batch.member_state.starts.merge(&starts);
            Ok(batch.member_state.starts.clone())
        });
        merged.await
    }

    /// Returns one digest per [`DigestGroup`], without I/O.
    pub fn get_group_digests(&self) -> Digests {
        self.get_database().digests.lock().get_group_digests()
    }

    /// Returns one digest per range of `group`, without I/O.
    pub fn get_range_digests(&self, group: DigestGroup) -> Digests {
        self.get_database().digests.lock().get_range_digests(group)
    }

    /// Lists up to `limit` registers in those ranges of `group` whose digest differs from
    /// `peer_digests`. `after` is the last id of the previous page.
    pub async fn list_versions(
        &self,
        group: DigestGroup,
        peer_digests: &Digests,
        after: Option<RegisterId>,
        limit: usize,
    ) -> DiskResult<Vec<(RegisterId, RegisterVersion)>> {
        let ranges = group.list_differing_ranges(&self.get_range_digests(group), peer_digests);
        self.run_read(move |database| database.list_versions(&ranges, after, limit)).await
    }

    /// Returns the registers for which `peer_versions` has a higher promise or proposal.
    pub async fn select_outdated(
        &self,
        peer_versions: Vec<(RegisterId, RegisterVersion)>,
    ) -> DiskResult<Vec<RegisterId>> {
        let selection = self.run_read(move |database| {
            let mut outdated = Vec::new();
            for (id, peer_version) in peer_versions {
                if RegisterVersion::from(&database.read_register(id)?).is_behind(peer_version) {
                    outdated.push(id);
                }
            }
            Ok(outdated)
        });
        selection.await
    }

    /// Reads a prefix of `ids`, which ends when the bodies reach `size_limit` bytes.
    pub async fn read_copies(
        &self,
        ids: Vec<RegisterId>,
        size_limit: usize,
    ) -> DiskResult<Vec<(RegisterId, AcceptorState)>> {
        self.run_read(move |database| database.read_copies(ids, size_limit)).await
    }

    pub async fn merge_copies(
        &self,
        copies: Vec<(RegisterId, AcceptorState)>,
        is_deletion: DeletionPredicate,
    ) -> DiskResult<()> {
        let writer = self.get_writer();
        let limit = GrowthLimit { space: self.0.space.clone(), is_deletion };
        let sizes = copies.iter().map(|(_, copy)| copy.accepted.value.payload.count_bytes());
        let merged = writer.submit_operation(sizes.sum(), move |batch| {
            // The copies that fit are merged in any case, because deletions are among them.
            let mut result = Ok(());
            for (id, copy) in copies {
                let merged =
                    batch.try_update_register(id, MAX_FROZEN_LOG_SIZE_WITH_COPIES, |state| {
                        let charge = limit.charge_payload(id, state, &copy.accepted.value.payload);
                        charge.map(|()| state.merge(copy))
                    });
                result = result.and(merged?);
            }
            Ok(result)
        });
        merged.await?
    }
}

fn create_corruption_error(cause: impl std::fmt::Display) -> DiskError {
    DiskError::Corrupt(format!("the register database ({cause})"))
}
