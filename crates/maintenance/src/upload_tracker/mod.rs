//! What one member knows about the shards of its set's open uploads, without any I/O.
//!
//! An examination stays valid for a member until that member restarts, and is repeated when a
//! member reports a change. Barriers use monotonic time, so a wrong clock hides no part from them.

mod dependence;
mod progress;
mod redundancy;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::registers::Digests;
use barrow_protocol::messages::{ChangeCursor, ChangedUploads};
use barrow_protocol::reports::LATE_THRESHOLD;
use barrow_protocol::versions::{MissingMarkers, ResolvedPart};
use barrow_types::{
    Md5Digest, MemberIndex, MemberSet, ObjectKey, PartNumber, PartVersion, READ_QUORUM, SET_SIZE,
    Timestamp, UploadRef, WRITE_QUORUM,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

pub use self::dependence::Copies;
use self::progress::Arrival;
pub use self::redundancy::UploadRedundancy;

/// A new part counts as stored when it is first seen, but at most this long after it was last known
/// to be absent.
const MAX_OBSERVATION_GAP: Duration = Duration::from_secs(5);
/// The least time between two examinations of an upload that keeps changing.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(4);
const MAX_EXAMINATION_DELAY: Duration = Duration::from_mins(10);
const MAX_REBUILD_DELAY: Duration = Duration::from_mins(1);
const MARKER_RETRY_DELAY: Duration = Duration::from_secs(15);
/// After this many rounds without progress, status names the upload and the error.
const REPORTED_FAILURE_COUNT: u32 = 2;

/// The answers to one round of [`ListChangedUploads`](super::changes::ListChangedUploads).
pub struct Poll {
    pub started_at: Instant,
    pub replies: Vec<(MemberIndex, ChangedUploads)>,
    /// The members that answered and are not slow.
    pub healthy: MemberSet,
    /// The median of their write delays.
    pub write_delay: Duration,
    /// Whether the index has every upload that was created before `started_at`.
    pub is_index_current: bool,
    /// `None` if the index has not changed.
    pub open_uploads: Option<Vec<UploadRef>>,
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
    md5: Md5Digest,
    arrival: Arrival,
    /// Acknowledgements up to this time do not depend on the attempt. It precedes the attempt's
    /// arrival if that repeats one without all shards, because only the winner gets backfill.
    unneeded_at: Option<Instant>,
    holders: MemberSet,
    pending: MemberSet,
    /// Members that serve a discarded shard, or that of a former disk.
    corrupt: MemberSet,
    /// Members whose former disk may have the shard, but does not serve it now.
    silent_former: MemberSet,
    /// Holders to which the winner's marker could not be copied.
    unmarked: MemberSet,
    /// Members that together have under 8 intact blocks of some stripe.
    insufficient_sources: MemberSet,
    /// Until then, its missing shards are work in progress.
    overdue_at: Instant,
    /// Whether it was so new at the latest examination that it may have been unacknowledged.
    is_committing: bool,
}

impl Part {
    /// Returns the holders and, unless the part is proven lost, the members with a discarded shard.
    fn get_sources(&self) -> MemberSet {
        let sources = self.holders | self.corrupt;
        if (sources - self.insufficient_sources).is_empty() && self.holders.len() < READ_QUORUM {
            return self.holders;
        }
        sources
    }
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
    /// When that examination ended.
    recorded_at: Option<Instant>,
    changed_poll: u64,
    /// The earliest time at which a change that `parts` lacks can have happened.
    changed_since: Option<Instant>,
    /// The same for each member that the latest examinations have missed.
    missed_since: [Option<Instant>; SET_SIZE],
    due_at: Option<Instant>,
    attempted_at: Option<Instant>,
    running_count: usize,
    /// When a restart or an operator last asked for an examination.
    requested_at: Option<Instant>,
    /// Examinations in a row that failed or missed a healthy member.
    incomplete_count: u32,
    rebuild_due_at: Option<Instant>,
    failure_count: u32,
    repair_error: Option<String>,
    /// Whether the latest examination has found the upload completed or aborted. An end whose
    /// request failed can disappear again.
    has_ended: bool,
}

impl Entry {
    /// Returns the members for which `parts` has every change before `time`.
    fn select_examined(&self, members: &Members, time: Instant) -> MemberSet {
        let is_current = |&member: &MemberIndex| {
            [self.changed_since, self.missed_since[member]].iter().flatten().all(|&it| it >= time)
        };
        let examined = self.respondents & select_continuous(members, self.examined_poll);
        examined.iter().filter(is_current).collect()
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
    write_delay: Duration,
    poll_count: u64,
    /// The start of the latest poll that can have missed no upload and no part.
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

    pub(crate) fn get_write_delay(&self) -> Duration {
        self.write_delay
    }

    /// Returns whether the tracker has every open upload that was created before `time`.
    pub(crate) fn has_uploads_before(&self, time: Instant) -> bool {
        self.polled_at >= Some(time)
    }

    /// Polls may be recorded out of order: an older cursor only reports changes twice.
    pub(crate) fn record_poll(
        &mut self,
        Poll { started_at, replies, healthy, write_delay, is_index_current, open_uploads }: Poll,
    ) {
        self.poll_count += 1;
        self.write_delay = write_delay;
        if let Some(uploads) = open_uploads {
            self.replace_uploads(uploads.into_iter().collect(), started_at);
        }
        if is_index_current && replies.len() + WRITE_QUORUM > SET_SIZE {
            self.polled_at = self.polled_at.max(Some(started_at));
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
            let examined = entry.examined_at.map(|time| entry.select_examined(&self.members, time));
            let examined = examined.unwrap_or_default();
            if !(returned - examined).is_empty() {
                entry.reset_retries(started_at);
            }
        }
    }

    /// A new upload had no parts at `polled_at`, on the members that were polled by then.
    fn replace_uploads(&mut self, uploads: BTreeSet<UploadRef>, now: Instant) {
        self.entries.retain(|upload, _| uploads.contains(upload));
        let create_entry = || {
            let mut entry = Entry { due_at: Some(now), ..Entry::default() };
            if let Some(polled_at) = self.polled_at {
                (entry.respondents, entry.examined_poll) = (MemberSet::ALL, self.poll_count - 1);
                entry.record_change(self.poll_count, polled_at);
            }
            entry
        };
        for upload in uploads {
            self.entries.entry(upload).or_insert_with(create_entry);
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

    /// Returns whether an examination was due or running at `time`, and has not ended.
    pub(crate) fn is_examining(&self, time: Instant) -> bool {
        self.entries.values().any(|entry| {
            // Of two overlapping first polls, the second voids the examinations between them.
            let is_voided =
                || !(self.live - select_continuous(&self.members, entry.examined_poll)).is_empty();
            (entry.running_count > 0 || entry.due_at.is_some_and(|due_at| due_at <= time))
                && (entry.examined_at < Some(time) || is_voided())
        })
    }

    pub(crate) fn has_scheduled_examinations(&self) -> bool {
        self.entries.values().any(|entry| entry.due_at.is_some())
    }

    /// Schedules a retry, in case the examination fails.
    pub(crate) fn start_examination(&mut self, upload: UploadRef) -> Examination {
        let started_at = Instant::now();
        if let Some(entry) = self.entries.get_mut(&upload) {
            let delay = compute_retry_delay(entry.incomplete_count, MAX_EXAMINATION_DELAY);
            (entry.due_at, entry.attempted_at) = (Some(started_at + delay), Some(started_at));
            entry.incomplete_count += 1;
            entry.running_count += 1;
        }
        Examination { upload, poll: self.poll_count, started_at }
    }

    /// Follows every [`Self::start_examination`], whatever its result.
    pub(crate) fn end_examination(&mut self, examination: Examination) {
        if let Some(entry) = self.entries.get_mut(&examination.upload) {
            entry.running_count = entry.running_count.saturating_sub(1);
        }
    }

    pub(crate) fn record_end(&mut self, upload: UploadRef) {
        self.entries.entry(upload).and_modify(|entry| entry.has_ended = true);
    }

    pub(crate) fn record_inventories(
        &mut self,
        &Examination { upload, poll, started_at }: &Examination,
        key: &ObjectKey,
        respondents: MemberSet,
        parts: &[ResolvedPart],
        missing_markers: &MissingMarkers,
        timestamp: Timestamp,
    ) {
        let Some(entry) = self.entries.get_mut(&upload) else { return };
        if entry.examined_at > Some(started_at) {
            return;
        }
        let continuous = select_continuous(&self.members, entry.examined_poll);
        // What is known of a member that was too slow to answer holds, apart from later changes.
        let retained = (entry.respondents & continuous) - respondents;
        for (member, since) in entry.missed_since.iter_mut().enumerate() {
            *since = since.or(entry.changed_since).filter(|_| retained.contains(member));
        }
        // A member that has restarted may have changed unnoticed.
        let absent_at = (entry.changed_since.or(self.polled_at).max(entry.examined_at))
            .filter(|_| (respondents - continuous).is_empty());
        // Of two overlapping examinations, the later one may have the older inventory of a member.
        let is_overlapping = entry.recorded_at.replace(Instant::now()) > Some(started_at);
        let track_part = |&ResolvedPart { ref info, holders, pending, corrupt, former }| {
            let attempt = (info.number, info.version);
            let (corrupt, silent_former) = (corrupt | (former.readable - holders), former.possible);
            let unmarked = missing_markers.get(&info.number).map_or(MemberSet::EMPTY, |it| it.1);
            let index = entry.parts.binary_search_by_key(&attempt, |part| part.attempt);
            if let Ok(index) = index {
                let known = &entry.parts[index];
                let has_lost_shard =
                    !is_overlapping && !((known.holders & respondents) - holders).is_empty();
                return Part {
                    holders: holders | (known.holders & retained),
                    pending: pending | (known.pending & retained),
                    corrupt: corrupt | (known.corrupt & retained),
                    silent_former,
                    unmarked: unmarked | (known.unmarked & retained),
                    overdue_at: if has_lost_shard { started_at } else { known.overdue_at },
                    is_committing: started_at < known.arrival.present_at + MIN_RETRY_DELAY,
                    ..*known
                };
            }
            // Any evidence that the part is new suffices. A wrong clock thus delays only the
            // moment at which it is overdue, by at most `LATE_THRESHOLD`.
            let stored_at = [
                (respondents - holders - pending).is_empty().then_some(started_at),
                absent_at.map(|time| started_at.min(time + MAX_OBSERVATION_GAP)),
                started_at.checked_sub(timestamp.duration_since(info.modified).min(LATE_THRESHOLD)),
            ];
            let stored_at = stored_at.into_iter().flatten().max();
            let replaced = entry.parts.binary_search_by_key(&info.number, |part| part.attempt.0);
            let repeated = (replaced.ok().map(|index| &entry.parts[index]))
                .filter(|part| part.md5 == info.md5 && part.holders & continuous != MemberSet::ALL);
            Part {
                attempt,
                size: info.size,
                md5: info.md5,
                unneeded_at: repeated.map_or(absent_at, |part| part.unneeded_at.min(absent_at)),
                arrival: Arrival { signed_at: info.modified, absent_at, present_at: started_at },
                holders,
                pending,
                corrupt,
                silent_former,
                unmarked,
                insufficient_sources: MemberSet::EMPTY,
                overdue_at: stored_at.map_or(started_at, |time| time + LATE_THRESHOLD),
                is_committing: true,
            }
        };
        entry.parts = parts.iter().map(track_part).collect();
        entry.key.get_or_insert_with(|| Arc::new(key.clone()));
        (entry.respondents, entry.has_ended) = (respondents | retained, false);
        (entry.examined_poll, entry.examined_at) = (poll, Some(started_at));
        entry.changed_since = (entry.changed_poll > poll).then_some(started_at);

        if (self.live - entry.select_examined(&self.members, started_at)).is_empty() {
            (entry.due_at, entry.incomplete_count) = (None, 0);
        }
        // A writer that is dropped reports no change.
        let is_unsettled = |part: &Part| {
            !(part.pending & respondents).is_empty()
                || part.is_committing && part.holders.len() < WRITE_QUORUM
        };
        if entry.changed_since.is_some() || entry.parts.iter().any(is_unsettled) {
            entry.schedule_examination(started_at + MIN_RETRY_DELAY);
        }
        // No member reports that a former disk has returned, or was given up.
        let awaits_former_disk =
            |part: &Part| part.holders.len() < READ_QUORUM && !part.silent_former.is_empty();
        if entry.parts.iter().any(|part| !part.unmarked.is_empty() || awaits_former_disk(part)) {
            entry.schedule_examination(started_at + MARKER_RETRY_DELAY);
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
            // A part that was found lost is tried again, because its blocks may have been misread.
            let parts =
                entry.parts.iter().filter(|it| (it.holders | it.corrupt).len() >= READ_QUORUM);
            let copies = parts.map(|part| (part.holders | part.pending) & self.live);
            let common = copies.clone().reduce(|common, members| common & members)?;
            let is_due = entry.rebuild_due_at.is_none_or(|due_at| due_at <= now);
            (is_due && !((targets & examined) - common).is_empty())
                .then(|| (common.len() >= WRITE_QUORUM, copies.map(MemberSet::len).min(), upload))
        };
        let ranked: BTreeSet<_> = self.entries.iter().filter_map(rank_upload).collect();
        ranked.into_iter().map(|(.., upload)| upload).collect()
    }

    /// Records that the sources of `lost` have under 8 intact blocks of some stripe.
    pub(crate) fn record_loss(&mut self, upload: UploadRef, lost: &ResolvedPart) {
        let mut parts = self.entries.get_mut(&upload).into_iter().flat_map(|it| &mut it.parts);
        if let Some(part) = parts.find(|it| it.attempt == (lost.info.number, lost.info.version)) {
            part.insufficient_sources = lost.get_sources();
        }
    }

    /// Ignores the uploads with a lost part, on which another coordinator would fail too.
    pub(crate) fn find_repair_error(&self) -> Option<String> {
        let is_repairable = |entry: &&Entry| {
            entry.parts.iter().all(|it| it.get_sources() == it.holders | it.corrupt)
        };
        self.entries.values().filter(is_repairable).find_map(|entry| entry.repair_error.clone())
    }

    /// `error` is `Some` if shards were to be rebuilt and none was.
    pub(crate) fn record_rebuild(&mut self, upload: UploadRef, error: Option<String>) {
        let Some(entry) = self.entries.get_mut(&upload) else { return };
        let delay = compute_retry_delay(entry.failure_count, MAX_REBUILD_DELAY);
        entry.rebuild_due_at = error.as_ref().map(|_| Instant::now() + delay);
        entry.failure_count = if error.is_some() { entry.failure_count + 1 } else { 0 };
        entry.repair_error = error.filter(|_| entry.failure_count >= REPORTED_FAILURE_COUNT);
    }
}

/// What the tasks of backfill on one disk share.
#[derive(Default)]
pub struct BackfillState {
    pub tracker: Mutex<Tracker>,
    /// The digests of the local registers before their index was last scanned.
    pub scanned_digests: tokio::sync::Mutex<Option<Digests>>,
    pub examination_requested: Notify,
    pub round_requested: Notify,
}
