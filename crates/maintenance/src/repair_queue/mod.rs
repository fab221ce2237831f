//! What one disk knows about the objects that lack holders.
//!
//! Its memory does not grow with their number. [`MAX_BACKLOG`] bounds the objects that the disk lacks
//! itself, and `omissions` those that only other members lack.

pub(crate) mod checked;
mod omissions;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;
use std::ops::Bound;
use std::time::Duration;

use barrow_protocol::messages::{MissingHolders, OMITTED_OBJECTS_ID};
use barrow_protocol::reports::{LATE_THRESHOLD, RepairStatus};
use barrow_replica::RepairListener;
use barrow_types::{Limit, MemberSet, RegisterId, UploadRef, mark_rare_branch};
use parking_lot::Mutex;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{Notify, broadcast, oneshot};
use tokio::time::Instant;

use self::checked::CheckedObjects;
use self::omissions::Omissions;

/// The tasks that one source may keep in the queue, at about 700 bytes each. The sources are the changes
/// during a catch-up, a pass, the objects that peers lack too, and later changes.
pub(crate) const MAX_BACKLOG: Limit<usize> = Limit::new(8192, 1);
const TASK_SOURCE_COUNT: usize = 4;
/// How long a new object is left to the gateway that published it, which records late holders.
const SETTLE_DELAY: Duration = Duration::from_secs(2);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// After this many failures in a row, status names the object and the error.
const REPORTED_FAILURE_COUNT: u32 = 2;
/// The most objects in a disk's damage record.
pub(crate) const MAX_RECORDED_DAMAGE: usize = 4096;

/// How thoroughly a register's object is compared with the disk's files.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// A disk that the register records as a holder is taken to be one, if it accepted that itself.
    Holders,
    /// A disk that the register records as a holder is taken to be one, if it has checked the
    /// files for that manifest before.
    Record,
    /// Compares the names of the files with the manifest, but not their sizes.
    Names,
    Files,
}

/// The outcome of a check that found an object short of holders.
pub struct CheckResult {
    pub upload: UploadRef,
    /// The register's other objects that lack holders.
    pub other_uploads: Vec<UploadRef>,
    /// An estimate of the shard bytes that this disk lacks.
    pub pending_bytes: u64,
    /// The members that the register does not record, and this disk if it must be repaired.
    pub lacking: MemberSet,
    pub needs_repair: bool,
    /// Whether the register records this disk as a holder, but its files failed the check.
    pub is_damaged: bool,
}

impl CheckResult {
    pub(crate) fn list_uploads(&self) -> impl Iterator<Item = UploadRef> {
        once(self.upload).chain(self.other_uploads.iter().copied())
    }
}

struct Entry {
    upload: UploadRef,
    lacking: MemberSet,
    repair_error: Option<String>,
    /// When each of the register's objects that lack holders is overdue.
    deadlines: Vec<(UploadRef, Instant)>,
    task: Option<Task>,
}

impl Entry {
    fn to_missing_holders(&self, now: Instant) -> MissingHolders {
        let recent = self.deadlines.iter().filter(|(_, deadline)| now < *deadline);
        let recent_uploads: BTreeSet<_> = recent.map(|(upload, _)| upload.id).collect();
        MissingHolders {
            lacking: self.lacking,
            repair_error: self.repair_error.clone(),
            is_overdue: recent_uploads.len() < self.deadlines.len() || self.repair_error.is_some(),
            recent_uploads,
            suspected: MemberSet::EMPTY,
            undecodable_part: None,
        }
    }
}

/// Each lane has its own rounds and permits, so that tasks which cannot succeed delay no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Regular,
    /// The last attempt has failed, or the object has too few live holders for one.
    Retry,
}

#[derive(Clone, Copy)]
pub struct Task {
    pub lane: Lane,
    pub pending_bytes: u64,
    pub due_at: Instant,
    attempt_count: u32,
    /// Whether the check after the latest attempt is pending. It usually removes the task.
    awaits_check: bool,
}

impl Task {
    pub fn has_unreported_failure(&self) -> bool {
        (1..REPORTED_FAILURE_COUNT).contains(&self.attempt_count)
    }
}

/// The checks that wait for `audit`, and the callers that wait for them.
#[derive(Default)]
pub struct PendingChecks {
    pub registers: BTreeMap<RegisterId, Check>,
    /// Each caller resumes when its sender is dropped.
    waiters: Vec<oneshot::Sender<()>>,
}

impl PendingChecks {
    fn list_file_checks(&self) -> impl Iterator<Item = RegisterId> {
        self.registers.iter().filter(|(_, check)| **check == Check::Files).map(|(&id, _)| id)
    }
}

#[derive(Default)]
struct RepairQueueState {
    entries: BTreeMap<RegisterId, Entry>,
    /// The tasks in `entries`, indexed by [`Lane`].
    task_counts: [usize; 2],
    omissions: Omissions,
    checks: PendingChecks,
    has_running_checks: bool,
    /// The registers of the running checks with [`Check::Files`].
    running_file_checks: Vec<RegisterId>,
    /// Whether the last batch of checks has left some to be repeated.
    has_failed_checks: bool,
    /// Inventory passes are numbered by the request that they answer.
    requested_pass: u64,
    finished_pass: u64,
    /// The entries are complete if `finished_pass` is higher.
    outdated_pass: u64,
    /// Whether the running pass has waited for repair, so that more tasks will probably follow.
    is_backlog_partial: bool,
    /// The registers whose last result was [`CheckResult::is_damaged`].
    damaged: BTreeSet<RegisterId>,
    has_unstored_damage: bool,
    /// Those of `damaged` that neither the damage record nor a cleared checked flag covers yet.
    unrecorded: BTreeSet<RegisterId>,
    repaired_bytes: u64,
}

impl RepairQueueState {
    fn has_task(&self, register: RegisterId) -> bool {
        self.entries.get(&register).is_some_and(|entry| entry.task.is_some())
    }

    fn is_auditing(&self) -> bool {
        self.finished_pass < self.requested_pass
    }

    fn insert_entry(&mut self, register: RegisterId, entry: Entry) {
        self.omissions.count_added_entry(entry.lacking);
        entry.task.inspect(|task| self.task_counts[task.lane as usize] += 1);
        self.entries.insert(register, entry);
    }

    fn remove_entry(&mut self, register: RegisterId) -> Option<Entry> {
        let entry = self.entries.remove(&register)?;
        self.omissions.count_removed_entry(entry.lacking);
        entry.task.inspect(|task| self.task_counts[task.lane as usize] -= 1);
        Some(entry)
    }

    fn try_omit(&mut self, result: &CheckResult) -> bool {
        !result.needs_repair && self.omissions.try_omit(result.lacking)
    }

    fn invalidate_entries(&mut self) {
        self.outdated_pass = self.requested_pass;
        self.requested_pass += 1;
    }
}

#[derive(Default)]
pub struct RepairQueue {
    state: Mutex<RepairQueueState>,
    pub checked_objects: CheckedObjects,
    pub check_added: Notify,
    pub check_is_urgent: Notify,
    pub flag_cleared: Notify,
    pub attempt_failed: Notify,
    /// Held while the checked flag is set or cleared.
    pub flag_lock: tokio::sync::Mutex<()>,
    pass_requested: Notify,
    /// Indexed by [`Lane`].
    task_added: [Notify; 2],
}

impl RepairQueue {
    /// Returns the backlog, without rates.
    ///
    /// `capacity_bytes` is the disk's total space for shards. Its free space would predict nothing,
    /// because a pending object may count in full although the disk has its shards.
    pub fn get_status(&self, capacity_bytes: u64) -> RepairStatus {
        let state = self.state.lock();
        let tasks = state.entries.values().filter_map(|entry| entry.task);
        let pending_objects = tasks.clone().count() as u64;
        let pending_bytes: u64 = tasks.map(|task| task.pending_bytes).sum();
        let is_blocked = pending_bytes > capacity_bytes
            || state.entries.values().any(|entry| entry.repair_error.is_some());
        RepairStatus {
            is_auditing: state.is_auditing(),
            is_backlog_partial: state.is_backlog_partial,
            pending_objects,
            pending_bytes,
            repaired_bytes: state.repaired_bytes,
            is_blocked,
            ..RepairStatus::default()
        }
    }

    pub(crate) fn add_check(&self, register: RegisterId, check: Check) {
        let mut state = self.state.lock();
        let pending = state.checks.registers.entry(register).or_insert(check);
        *pending = check.max(*pending);
        self.check_added.notify_one();
    }

    pub(crate) fn count_pending_checks(&self) -> usize {
        self.state.lock().checks.registers.len()
    }

    pub(crate) fn take_checks(&self) -> PendingChecks {
        let mut state = self.state.lock();
        state.has_running_checks = true;
        state.running_file_checks = state.checks.list_file_checks().collect();
        std::mem::take(&mut state.checks)
    }

    pub(crate) fn finish_checks(&self, has_failed: bool) {
        let mut state = self.state.lock();
        (state.has_running_checks, state.has_failed_checks) = (false, has_failed);
        state.running_file_checks = Vec::new();
    }

    /// Returns the registers for which damage was reported, and that do not have a task yet.
    pub(crate) fn list_suspected_registers(&self) -> BTreeSet<RegisterId> {
        let state = self.state.lock();
        let registers = state.checks.list_file_checks().chain(state.running_file_checks.clone());
        registers.filter(|&register| !state.has_task(register)).collect()
    }

    /// Returns whether `register` has no entry, and no running check can add one for an older value.
    pub(crate) fn is_clear(&self, register: RegisterId) -> bool {
        let state = self.state.lock();
        !state.has_running_checks && !state.entries.contains_key(&register)
    }

    /// Waits until the checks that are pending now have been made.
    pub(crate) async fn flush_checks(&self) {
        let (sender, receiver) = oneshot::channel();
        {
            let waiters = &mut self.state.lock().checks.waiters;
            waiters.retain(|waiter| !waiter.is_closed());
            waiters.push(sender);
        }
        self.check_is_urgent.notify_one();
        let _ = receiver.await;
    }

    /// Returns the next of `changes`, or `None` once they have ended. If some were missed, the
    /// entries are incomplete until another pass.
    pub(crate) async fn receive_changes(
        &self,
        changes: &mut broadcast::Receiver<Vec<RegisterId>>,
    ) -> Option<Vec<RegisterId>> {
        loop {
            match changes.recv().await {
                Err(RecvError::Lagged(_)) => self.invalidate_entries(),
                result => return result.ok(),
            }
        }
    }

    pub(crate) fn invalidate_entries(&self) {
        self.state.lock().invalidate_entries();
        self.pass_requested.notify_one();
    }

    pub(crate) async fn wait_for_pass_request(&self) {
        while !self.state.lock().is_auditing() {
            self.pass_requested.notified().await;
        }
    }

    /// Returns the number for a pass that starts now.
    pub(crate) fn get_next_pass(&self) -> u64 {
        self.state.lock().requested_pass
    }

    /// Returns the number of the pass.
    pub(crate) fn start_pass(&self) -> u64 {
        let mut state = self.state.lock();
        state.omissions.start_pass();
        state.requested_pass
    }

    pub(crate) fn is_pass_requested(&self, pass: u64) -> bool {
        self.state.lock().finished_pass < pass
    }

    pub(crate) fn finish_pass(&self, pass: u64) {
        let mut state = self.state.lock();
        state.finished_pass = pass;
        state.omissions.finish_pass();
    }

    /// Returns whether the objects of `result` need no entry, and then records the members that lack them.
    pub(crate) fn try_omit(&self, result: &CheckResult) -> bool {
        self.state.lock().try_omit(result)
    }

    /// Schedules a check of the objects in the disk's damage record.
    pub(crate) fn restore_damage(&self, registers: BTreeSet<RegisterId>) {
        registers.iter().for_each(|&register| self.schedule_file_check(register));
        self.state.lock().damaged = registers;
    }

    /// Returns the damage record if it has changed since [`Self::confirm_stored_damage`].
    pub(crate) fn get_unstored_damage(&self) -> Option<BTreeSet<RegisterId>> {
        let state = self.state.lock();
        let registers = state.damaged.iter().take(MAX_RECORDED_DAMAGE).copied();
        state.has_unstored_damage.then(|| registers.collect())
    }

    pub(crate) fn confirm_stored_damage(&self) {
        self.state.lock().has_unstored_damage = false;
        self.permit_repairs();
    }

    /// Records that the next opening would fsync the files of every damaged object.
    pub(crate) fn permit_repairs(&self) {
        self.state.lock().unrecorded.clear();
    }

    /// Returns whether the damage record has the result of every check that was flushed.
    pub(crate) fn has_stored_all_results(&self) -> bool {
        let state = self.state.lock();
        !state.has_failed_checks && !state.has_unstored_damage
    }

    /// Returns whether the entries come from a whole pass, so that the disk holds every other object.
    pub(crate) fn has_finished_pass(&self) -> bool {
        let state = self.state.lock();
        state.finished_pass > state.outdated_pass
    }

    pub(crate) fn has_failed_checks(&self) -> bool {
        self.state.lock().has_failed_checks
    }

    pub(crate) fn has_task(&self, register: RegisterId) -> bool {
        self.state.lock().has_task(register)
    }

    /// Returns the uploads in the entry of `register`, and whether this disk is overdue to repair them.
    pub(crate) fn list_entry_uploads(&self, register: RegisterId) -> (Vec<UploadRef>, bool) {
        let state = self.state.lock();
        state.entries.get(&register).map_or_else(Default::default, |entry| {
            let is_overdue = entry.to_missing_holders(Instant::now()).is_overdue;
            (entry.deadlines.iter().map(|it| it.0).collect(), is_overdue && entry.task.is_some())
        })
    }

    pub(crate) fn record_check_result(
        &self,
        register: RegisterId,
        check: Check,
        result: Option<CheckResult>,
    ) {
        let mut state = self.state.lock();
        let previous = state.remove_entry(register);
        state.has_unstored_damage |= match &result {
            Some(result) if result.is_damaged => {
                let is_new = state.damaged.insert(register);
                state.unrecorded.extend(is_new.then_some(register));
                is_new
            }
            _ => state.damaged.remove(&register),
        };
        let Some(result) = result.filter(|result| !state.try_omit(result)) else { return };
        let CheckResult { upload, pending_bytes, lacking, needs_repair, .. } = result;
        let is_new_task = needs_repair && !result.is_damaged && previous.is_none();
        if is_new_task
            && check == Check::Record
            && state.task_counts[Lane::Regular as usize] >= TASK_SOURCE_COUNT * MAX_BACKLOG.get()
        {
            mark_rare_branch!("a disk leaves a missing object to its next inventory pass");
            state.invalidate_entries();
            return self.pass_requested.notify_one();
        }
        // Only an object that appears while the disk is watching can be new.
        let is_new = !result.is_damaged && state.finished_pass > 0;
        let deadline = Instant::now() + if is_new { LATE_THRESHOLD } else { Duration::ZERO };
        // A version keeps its deadline when it moves between its key's register and its own.
        let find_deadline = |upload: UploadRef| {
            let entries = upload.list_registers().map(|register| state.entries.get(&register));
            let known = entries.into_iter().flatten().chain(&previous).flat_map(|it| &it.deadlines);
            (upload, known.filter(|it| it.0 == upload).map(|it| it.1).fold(deadline, Instant::min))
        };
        let deadlines = result.list_uploads().map(find_deadline).collect();
        let (task, repair_error) = previous
            .filter(|entry| entry.upload == upload && needs_repair)
            .map_or((None, None), |entry| (entry.task, entry.repair_error));
        let mut entry = Entry { upload, lacking, repair_error, deadlines, task };
        if let Some(task) = &mut entry.task {
            if std::mem::take(&mut task.awaits_check) {
                self.task_added[task.lane as usize].notify_one();
            }
        } else if needs_repair {
            let delay = if check == Check::Record { SETTLE_DELAY } else { Duration::ZERO };
            let due_at = Instant::now() + delay;
            let lane = Lane::Regular;
            entry.task =
                Some(Task { lane, pending_bytes, due_at, attempt_count: 0, awaits_check: false });
            self.task_added[lane as usize].notify_one();
        }
        state.insert_entry(register, entry);
    }

    pub(crate) fn list_registers(&self) -> Vec<RegisterId> {
        self.state.lock().entries.keys().copied().collect()
    }

    pub(crate) fn list_missing_holders(
        &self,
        after: Option<RegisterId>,
        limit: usize,
    ) -> Vec<(RegisterId, MissingHolders)> {
        let state = self.state.lock();
        let entries = state
            .entries
            .range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let now = Instant::now();
        let lacking = state.omissions.get_members();
        let omitted = (after.is_none() && !lacking.is_empty())
            .then(|| (OMITTED_OBJECTS_ID, MissingHolders { lacking, ..Default::default() }));
        let listed = entries.map(|(&id, entry)| (id, entry.to_missing_holders(now)));
        omitted.into_iter().chain(listed).take(limit).collect()
    }

    pub(crate) fn count_tasks(&self, lane: Lane) -> usize {
        self.state.lock().task_counts[lane as usize]
    }

    pub(crate) fn is_backlog_partial(&self) -> bool {
        self.state.lock().is_backlog_partial
    }

    pub(crate) fn set_backlog_partial(&self, is_partial: bool) {
        self.state.lock().is_backlog_partial = is_partial;
    }

    /// Omits the tasks that await a check, which would repeat a finished repair while checks lag.
    pub(crate) fn list_startable_tasks(&self, lane: Lane) -> Vec<(RegisterId, Task)> {
        let state = self.state.lock();
        let tasks = state.entries.iter().filter_map(|(&id, entry)| Some((id, entry.task?)));
        tasks.filter(|(_, task)| task.lane == lane && !task.awaits_check).collect()
    }

    pub(crate) fn set_pending_bytes(&self, register: RegisterId, pending_bytes: u64) {
        if let Some(Entry { task: Some(task), .. }) = self.state.lock().entries.get_mut(&register) {
            task.pending_bytes = pending_bytes;
        }
    }

    pub(crate) fn set_lane(&self, register: RegisterId, lane: Lane) {
        let RepairQueueState { entries, task_counts, .. } = &mut *self.state.lock();
        if let Some(Entry { task: Some(task), .. }) = entries.get_mut(&register) {
            task_counts[task.lane as usize] -= 1;
            task_counts[lane as usize] += 1;
            task.lane = lane;
            self.task_added[lane as usize].notify_one();
        }
    }

    pub(crate) async fn wait_for_added_task(&self, lane: Lane) {
        self.task_added[lane as usize].notified().await;
    }

    /// Makes the repairs that have failed due, as if they had never been attempted.
    pub(crate) fn forget_failures(&self) {
        for Entry { task, repair_error, .. } in self.state.lock().entries.values_mut() {
            if let Some(task) = task.as_mut().filter(|task| task.lane == Lane::Retry) {
                (task.due_at, task.attempt_count, *repair_error) = (Instant::now(), 0, None);
            }
        }
        self.task_added[Lane::Retry as usize].notify_one();
    }

    /// Schedules the next attempt. Only a check removes a task, so that damage found during an
    /// attempt is not forgotten.
    pub(crate) fn record_attempt(&self, register: RegisterId, error: Option<String>) {
        if let Some(Entry { task: Some(task), repair_error, .. }) =
            self.state.lock().entries.get_mut(&register)
        {
            let delay = MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(task.attempt_count));
            task.due_at = Instant::now() + delay.min(MAX_RETRY_DELAY);
            task.attempt_count += 1;
            task.awaits_check = true;
            *repair_error = error.filter(|_| task.attempt_count >= REPORTED_FAILURE_COUNT);
        }
        self.schedule_file_check(register);
    }
}

impl RepairListener for RepairQueue {
    /// Has the files of the register's object checked.
    fn schedule_file_check(&self, register: RegisterId) {
        self.add_check(register, Check::Files);
    }

    /// Starts an inventory pass, and makes the repairs that have failed due again.
    fn request_inventory(&self) {
        let mut state = self.state.lock();
        state.requested_pass += 1;
        let tasks = state.entries.values_mut().filter_map(|entry| entry.task.as_mut());
        tasks.for_each(|task| task.due_at = Instant::now());
        self.pass_requested.notify_one();
        // A pass may be waiting for checks that were skipped while the disk did not serve.
        self.check_is_urgent.notify_one();
        self.task_added.iter().for_each(Notify::notify_one);
    }

    fn has_unrecorded_damage(&self, register: RegisterId) -> bool {
        self.state.lock().unrecorded.contains(&register)
    }

    /// Counts a shard of `size` bytes as progress, if this disk is repairing its object.
    fn record_rebuilt_shard(&self, upload: UploadRef, size: u64) {
        let mut state = self.state.lock();
        let has_entry = |id: &_| state.entries.get(id).is_some_and(|it| it.upload == upload);
        let register = upload.list_registers().into_iter().find(has_entry);
        let entry = register.and_then(|register| state.entries.get_mut(&register));
        let Some(Entry { task: Some(task), .. }) = entry else { return };
        task.pending_bytes = task.pending_bytes.saturating_sub(size);
        metrics::counter!("barrow_repair_written_bytes_total").increment(size);
        state.repaired_bytes += size;
    }
}
