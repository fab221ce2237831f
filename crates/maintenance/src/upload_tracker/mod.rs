//! What one member knows about the shards of its set's open uploads, without any I/O.
//!
//! An examination stays valid for a member until that member restarts, and is repeated when a
//! member reports a change. All times are monotonic, so a wrong clock hides no part.

mod dependence;
mod progress;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::messages::{ChangeCursor, ChangedUploads};
use barrow_protocol::versions::ResolvedPart;
use barrow_types::{
    MemberIndex, MemberSet, ObjectKey, PartNumber, PartVersion, READ_QUORUM, RegisterId, SET_SIZE,
    UploadRef, WRITE_QUORUM,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, broadcast};
use tokio::time::Instant;

use self::progress::Arrival;

/// Status ignores a new part for at most this long, so that stragglers do not degrade a busy set.
/// The rest of the documented 30 s allows for an index that learns of the upload late.
const GRACE_PERIOD: Duration = Duration::from_secs(25);
/// The least time between two examinations of an upload that keeps changing.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(4);
const MAX_EXAMINATION_DELAY: Duration = Duration::from_mins(10);
const MAX_REBUILD_DELAY: Duration = Duration::from_mins(1);
/// After this many rounds without progress, status names the upload and the error.
const REPORTED_FAILURE_COUNT: u32 = 2;

/// The answers to one round of [`ListChangedUploads`](super::changes::ListChangedUploads).
pub struct Poll {
    pub started_at: Instant,
    pub replies: Vec<(MemberIndex, ChangedUploads)>,
    /// The members that answered and are not slow.
    pub healthy: MemberSet,
    /// `None` if the index has not changed.
    pub open_uploads: Option<Vec<UploadRef>>,
}

/// How many disks an open upload may lose.
pub struct UploadRedundancy {
    /// `None` until the first examination.
    pub key: Option<Arc<ObjectKey>>,
    pub upload: UploadRef,
    /// The fewest live members that are known to have the shard of any one part.
    pub live_holders: usize,
    /// The live members whose files are yet to be examined.
    pub unexamined_count: usize,
    /// Whether an examination is due, or a live member lacks a shard that can be rebuilt.
    pub is_pending: bool,
    pub repair_error: Option<String>,
}

#[derive(Clone, Copy)]
struct MemberState {
    cursor: ChangeCursor,
    polled_at: Instant,
    /// The poll that found the member restarted. It voids earlier examinations of the member.
    reset_poll: u64,
}

struct Part {
    attempt: (PartNumber, PartVersion),
    size: u64,
    arrival: Arrival,
    holders: MemberSet,
    pending: MemberSet,
    counted_from: Instant,
    /// Whether it was found between its first commits and its acknowledgement.
    is_committing: bool,
}

#[derive(Default)]
struct Entry {
    key: Option<Arc<ObjectKey>>,
    /// In ascending part number.
    parts: Vec<Part>,
    respondents: MemberSet,
    /// The last poll before the examination that produced `parts`.
    examined_poll: u64,
    examined_at: Option<Instant>,
    changed_poll: u64,
    /// The earliest time at which a change that `parts` lacks can have happened.
    changed_since: Option<Instant>,
    due_at: Option<Instant>,
    /// When a restart or an operator last asked for an examination.
    requested_at: Option<Instant>,
    /// Examinations in a row that failed or missed a healthy member.
    incomplete_count: u32,
    rebuild_due_at: Option<Instant>,
    failure_count: u32,
    repair_error: Option<String>,
}

impl Entry {
    /// Returns the members for which `parts` is valid, apart from changes in their grace period.
    fn select_examined(&self, members: &Members, now: Instant) -> MemberSet {
        match self.changed_since {
            Some(time) if time + GRACE_PERIOD <= now => MemberSet::EMPTY,
            _ => self.respondents & select_continuous(members, self.examined_poll),
        }
    }

    fn schedule_examination(&mut self, due_at: Instant) {
        self.due_at = Some(self.due_at.map_or(due_at, |earlier| earlier.min(due_at)));
    }

    fn record_change(&mut self, poll: u64, since: Instant) {
        self.changed_poll = poll;
        self.changed_since = Some(self.changed_since.map_or(since, |earlier| earlier.min(since)));
        self.schedule_examination(self.examined_at.map_or(since, |time| time + MIN_RETRY_DELAY));
    }

    fn reset_retries(&mut self, now: Instant) {
        self.schedule_examination(now);
        (self.requested_at, self.incomplete_count, self.rebuild_due_at) = (Some(now), 0, None);
    }
}

pub struct Examination {
    upload: UploadRef,
    poll: u64,
    started_at: Instant,
}

type Members = [Option<MemberState>; SET_SIZE];

/// Returns the members that have not restarted since `poll`.
fn select_continuous(members: &Members, poll: u64) -> MemberSet {
    (0..SET_SIZE).filter(|&index| members[index].is_some_and(|it| it.reset_poll <= poll)).collect()
}

fn compute_retry_delay(attempt_count: u32, maximum: Duration) -> Duration {
    MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(attempt_count)).min(maximum)
}

#[derive(Default)]
pub struct Tracker {
    members: Members,
    live: MemberSet,
    healthy: MemberSet,
    poll_count: u64,
    polled_at: Option<Instant>,
    entries: BTreeMap<UploadRef, Entry>,
}

impl Tracker {
    pub(crate) fn get_cursors(&self) -> [Option<ChangeCursor>; SET_SIZE] {
        self.members.map(|member| member.map(|member| member.cursor))
    }

    pub(crate) fn get_live_members(&self) -> MemberSet {
        self.live
    }

    /// Polls may be recorded out of order: an older cursor only reports changes twice.
    pub(crate) fn record_poll(
        &mut self,
        Poll { started_at, replies, healthy, open_uploads }: Poll,
    ) {
        let previous_poll_at = self.polled_at.replace(started_at).unwrap_or(started_at);
        self.poll_count += 1;
        if let Some(uploads) = open_uploads {
            self.replace_uploads(uploads.into_iter().collect(), previous_poll_at);
        }
        let mut returned = healthy - std::mem::replace(&mut self.healthy, healthy);
        self.live = replies.iter().map(|&(member, _)| member).collect();
        for (member, ChangedUploads { uploads, cursor }) in replies {
            let mut reset_poll = self.poll_count;
            if let Some((uploads, previous)) = uploads.zip(self.members[member]) {
                reset_poll = previous.reset_poll;
                for upload in uploads {
                    if let Some(entry) = self.entries.get_mut(&upload) {
                        entry.record_change(self.poll_count, previous.polled_at);
                    }
                }
            } else {
                returned.insert(member);
            }
            self.members[member] = Some(MemberState { cursor, polled_at: started_at, reset_poll });
        }
        if returned.is_empty() {
            return;
        }
        for entry in self.entries.values_mut() {
            let examined =
                entry.respondents & select_continuous(&self.members, entry.examined_poll);
            if !(returned - examined).is_empty() {
                entry.reset_retries(started_at);
            }
        }
    }

    /// A new upload had no parts at `previous_poll_at`, on the members that were polled by then.
    fn replace_uploads(&mut self, uploads: BTreeSet<UploadRef>, previous_poll_at: Instant) {
        self.entries.retain(|upload, _| uploads.contains(upload));
        let (respondents, examined_poll) = (MemberSet::ALL, self.poll_count - 1);
        for upload in uploads {
            self.entries.entry(upload).or_insert_with(|| {
                let mut entry = Entry { respondents, examined_poll, ..Entry::default() };
                entry.record_change(self.poll_count, previous_poll_at);
                entry
            });
        }
    }

    /// Makes the `count` uploads due whose examination is the oldest, and older than `interval`.
    pub(crate) fn schedule_audits(&mut self, interval: Duration, count: usize) {
        let now = Instant::now();
        let is_old = |entry: &&mut Entry| {
            entry.due_at.is_none() && entry.examined_at.is_some_and(|time| now - time >= interval)
        };
        let mut entries: Vec<_> = self.entries.values_mut().filter(is_old).collect();
        if entries.len() > count {
            entries.select_nth_unstable_by_key(count, |entry| entry.examined_at);
        }
        entries.into_iter().take(count).for_each(|entry| entry.schedule_examination(now));
    }

    pub fn request_inventory(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.reset_retries(Instant::now()));
    }

    /// Returns the uploads that were due at `time`, those with changes first.
    pub(crate) fn list_due_uploads(&self, time: Instant) -> Vec<UploadRef> {
        let is_due = |(_, entry): &(_, &Entry)| entry.due_at.is_some_and(|due_at| due_at <= time);
        let mut due: Vec<_> = self.entries.iter().filter(is_due).collect();
        due.sort_by_key(|(_, entry)| (entry.changed_since.is_none(), entry.due_at));
        due.into_iter().map(|(&upload, _)| upload).collect()
    }

    /// Schedules a retry, in case [`Self::finish_examination`] does not follow.
    pub(crate) fn start_examination(&mut self, upload: UploadRef) -> Examination {
        let started_at = Instant::now();
        if let Some(entry) = self.entries.get_mut(&upload) {
            let delay = compute_retry_delay(entry.incomplete_count, MAX_EXAMINATION_DELAY);
            entry.due_at = Some(started_at + delay);
            entry.incomplete_count += 1;
        }
        Examination { upload, poll: self.poll_count, started_at }
    }

    pub(crate) fn finish_examination(
        &mut self,
        Examination { upload, poll, started_at }: Examination,
        key: &ObjectKey,
        respondents: MemberSet,
        parts: &[ResolvedPart],
    ) {
        let Some(entry) = self.entries.get_mut(&upload) else { return };
        if entry.examined_at > Some(started_at) {
            return;
        }
        let continuous = select_continuous(&self.members, entry.examined_poll);
        // What is known of a member that was too slow to answer holds until the upload changes.
        let retained = match entry.changed_since {
            None => (entry.respondents & continuous) - respondents,
            Some(_) => MemberSet::EMPTY,
        };
        // A member that has restarted may have lost shards, which is no reason to wait.
        let has_grace = (respondents - continuous).is_empty();
        let absent_at = entry.changed_since.or(self.polled_at).unwrap_or(started_at);
        let track_part = |&ResolvedPart { ref info, holders, pending, .. }| {
            let attempt = (info.number, info.version);
            let index = entry.parts.binary_search_by_key(&attempt, |part| part.attempt);
            let known = index.ok().map(|index| &entry.parts[index]);
            let grace_end = known.map_or(absent_at + GRACE_PERIOD, |part| part.counted_from);
            let arrival = Arrival {
                signed_at: info.modified,
                absent_at: has_grace.then_some(absent_at),
                present_at: started_at,
            };
            Part {
                attempt,
                size: info.size,
                arrival: known.map_or(arrival, |part| part.arrival),
                holders: holders | known.map_or(MemberSet::EMPTY, |part| part.holders & retained),
                pending,
                counted_from: if has_grace { grace_end } else { started_at },
                is_committing: known.is_none()
                    && holders.len() < WRITE_QUORUM
                    && (holders | pending).len() >= WRITE_QUORUM,
            }
        };
        entry.parts = parts.iter().map(track_part).collect();
        entry.key.get_or_insert_with(|| Arc::new(key.clone()));
        entry.respondents = respondents | retained;
        (entry.examined_poll, entry.examined_at) = (poll, Some(started_at));
        entry.changed_since = (entry.changed_poll > poll).then_some(started_at);

        let examined = entry.respondents & select_continuous(&self.members, poll);
        if (self.live - examined).is_empty() {
            (entry.due_at, entry.incomplete_count) = (None, 0);
        }
        // A writer that is dropped reports no change.
        if entry.changed_since.is_some() || parts.iter().any(|part| !part.pending.is_empty()) {
            entry.schedule_examination(started_at + MIN_RETRY_DELAY);
        }
        if parts.iter().all(|part| (respondents - part.holders).is_empty()) {
            (entry.rebuild_due_at, entry.failure_count, entry.repair_error) = (None, 0, None);
        }
    }

    /// Returns the uploads with a shard to rebuild on `targets`, the most urgent first.
    pub(crate) fn list_rebuilds(&self, targets: MemberSet) -> Vec<UploadRef> {
        let now = Instant::now();
        let rank_upload = |(&upload, entry): (&UploadRef, &Entry)| {
            let examined =
                entry.respondents & select_continuous(&self.members, entry.examined_poll);
            let parts = entry.parts.iter().filter(|part| part.holders.len() >= READ_QUORUM);
            let copies = parts.map(|part| (part.holders | part.pending) & self.live);
            let common = copies.clone().reduce(|common, members| common & members)?;
            let is_due = entry.rebuild_due_at.is_none_or(|due_at| due_at <= now);
            (is_due && !((targets & examined) - common).is_empty())
                .then(|| (common.len() >= WRITE_QUORUM, copies.map(MemberSet::len).min(), upload))
        };
        let ranked: BTreeSet<_> = self.entries.iter().filter_map(rank_upload).collect();
        ranked.into_iter().map(|(.., upload)| upload).collect()
    }

    /// `error` is `Some` if shards were to be rebuilt and none was.
    pub(crate) fn record_rebuild(&mut self, upload: UploadRef, error: Option<String>) {
        let Some(entry) = self.entries.get_mut(&upload) else { return };
        let delay = compute_retry_delay(entry.failure_count, MAX_REBUILD_DELAY);
        entry.rebuild_due_at = error.as_ref().map(|_| Instant::now() + delay);
        entry.failure_count = if error.is_some() { entry.failure_count + 1 } else { 0 };
        entry.repair_error = error.filter(|_| entry.failure_count >= REPORTED_FAILURE_COUNT);
    }

    /// Omits the uploads that are known to have no part past its grace period.
    pub(crate) fn list_redundancies(&self, live: MemberSet) -> Vec<UploadRedundancy> {
        let now = Instant::now();
        let describe_upload = |(upload, entry): (&UploadRef, &Entry)| {
            let examined = entry.select_examined(&self.members, now);
            let is_restarted =
                !(live - select_continuous(&self.members, entry.examined_poll)).is_empty();
            let parts = entry.parts.iter().filter(|part| is_restarted || part.counted_from <= now);
            let count_holders = |part: &Part| {
                let count = (part.holders & examined & live).len();
                if part.is_committing { count.max(WRITE_QUORUM) } else { count }
            };
            let may_have_parts = examined.len() < READ_QUORUM
                || (is_restarted && (entry.changed_since.is_some() || entry.examined_at.is_none()));
            let live_holders = (parts.clone().map(count_holders).min())
                .or(may_have_parts.then_some((examined & live).len()))?;
            let is_repairable = parts.clone().any(|part| {
                (part.holders & live).len() >= READ_QUORUM
                    && !((live & examined) - part.holders).is_empty()
            });
            Some(UploadRedundancy {
                key: entry.key.clone(),
                upload: *upload,
                live_holders,
                unexamined_count: (live - examined).len(),
                is_pending: is_repairable || entry.requested_at > entry.examined_at,
                repair_error: entry.repair_error.clone(),
            })
        };
        self.entries.iter().filter_map(describe_upload).collect()
    }
}

/// What the tasks of backfill on one disk share.
#[derive(Default)]
pub struct BackfillState {
    pub tracker: Mutex<Tracker>,
    /// The changes of the local registers since their index was last scanned.
    pub index_changes: Mutex<Option<broadcast::Receiver<RegisterId>>>,
    pub examination_requested: Notify,
    pub examination_finished: Notify,
    pub round_requested: Notify,
}
