//! The decisions about the 12 shard streams of one attempt, as a state machine without I/O.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::time::Duration;

use barrow_consensus::{StartVector, Tally};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{Progress, ShardTarget};
use barrow_protocol::versions::{OpeningStates, PartState, find_highest_other, may_commit};
use barrow_types::{MemberIndex, MemberSet, PartVersion, SET_SIZE, SetId, WRITE_QUORUM};

use crate::health::SetHealth;
use crate::health::compute_median;
use crate::health::selection::SetLoad;

/// The time between two calls of [`StreamStates::review_streams`].
pub const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// An attempt asks all of its disks for a report after this many reviews without progress.
const REVIEWS_PER_FULL_POLL: u128 = 12;
/// An attempt fails if no stream advances for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_mins(2);
/// The same while fewer than 9 of its disks respond.
pub const OUTAGE_TIMEOUT: Duration = Duration::from_secs(20);
/// A stream that the quorum can spare ends after this long even if its shard must then be rebuilt.
const SPARE_STREAM_TIMEOUT: Duration = Duration::from_mins(1);
/// How many streams may follow the first one to a member.
const MAX_REOPEN_COUNT: u8 = 8;

/// What a review knows apart from the streams' replies.
#[derive(Clone, Copy, Default)]
pub struct Review {
    pub load: SetLoad,
    /// The failed members whose requests fail at once.
    pub refusing: MemberSet,
    /// The members that have reached the step for which the attempt waits.
    pub ready: MemberSet,
    pub is_budget_scarce: bool,
}

pub struct StreamStates {
    set: SetId,
    pub target: ShardTarget,
    /// The streams that have not committed, failed or been dropped.
    pub unfinished: MemberSet,
    /// The unfinished streams that send nothing until the quorum needs them.
    pub standby: MemberSet,
    pub opened: MemberSet,
    pub staged: MemberSet,
    pub committed: MemberSet,
    /// The latest starts that the commit replies had reported when 9 of them counted. A later reply
    /// can know of starts that void those.
    pub starts: StartVector,
    /// The highest other version that the members in `opened` have.
    pub highest_other: Option<PartVersion>,
    commit_replies: Tally<()>,
    /// The members that have reported a commit, whether or not the report still counts, and have
    /// not been asked again.
    reported: MemberSet,
    /// By member, the streams that have followed its first one.
    reopen_counts: [u8; SET_SIZE],
    pub part_states: OpeningStates,
    /// By member, the delay that its shard had ahead of it at the opening.
    delays: [Duration; SET_SIZE],
    /// By member, the backlog of awaited hints for which it has asked to get its shard later.
    pub deferral_requests: [Option<Duration>; SET_SIZE],
    is_version_final: bool,
    has_full_disk: bool,
    /// The dropped streams that [`Self::take_dropped`] has not returned yet.
    dropped: MemberSet,
    /// Counted in reviews, so that a pause of this process does not count.
    time_without_progress: Duration,
}

impl StreamStates {
    pub fn new(set: SetId, target: ShardTarget, members: MemberSet) -> Self {
        Self {
            set,
            target,
            unfinished: members,
            standby: MemberSet::EMPTY,
            opened: MemberSet::EMPTY,
            staged: MemberSet::EMPTY,
            committed: MemberSet::EMPTY,
            starts: StartVector::default(),
            highest_other: None,
            commit_replies: Tally::default(),
            reported: MemberSet::EMPTY,
            reopen_counts: [0; SET_SIZE],
            part_states: OpeningStates::default(),
            delays: Default::default(),
            deferral_requests: Default::default(),
            is_version_final: false,
            has_full_disk: false,
            dropped: MemberSet::EMPTY,
            time_without_progress: Duration::ZERO,
        }
    }

    /// Records that the version was chosen from the states so far.
    pub fn finalize_version(&mut self) {
        self.is_version_final = true;
    }

    /// After the opening, which has brought new reports, drops the streams that the upload skips.
    /// Fails if one that it waits for has more than `delay_limit` ahead of it.
    pub fn confirm_members(
        &mut self,
        mut load: SetLoad,
        delay_limit: Duration,
    ) -> Result<(), StoreError> {
        let upload = self.target.upload.id;
        load.health = load.health.restrict_to(self.unfinished);
        let required = load.select_required(self.unfinished, upload).iter();
        let delay = required.map(|member| self.delays[member]).max().unwrap_or_default();
        if delay > delay_limit {
            return Err(StoreError::SetBusy { set: self.set, delay_seconds: delay.as_secs() });
        }
        self.drop_streams(load.health.slow - load.select_members(self.unfinished, upload));
        Ok(())
    }

    /// Answers the requests for deferral, the longest backlog first. Drops as many of those streams as 9
    /// other healthy members allow, if their shard is `retained`, and returns them.
    pub fn defer_streams(&mut self, health: SetHealth, retained: MemberSet) -> MemberSet {
        let backlogs = std::mem::take(&mut self.deferral_requests);
        let healthy = self.unfinished - self.standby - health.slow - health.failed;
        let spare_count = (healthy | self.committed).len().saturating_sub(WRITE_QUORUM);
        let mut members =
            Vec::from_iter((healthy & retained).iter().filter(|&it| backlogs[it].is_some()));
        members.sort_by_key(|&member| Reverse(backlogs[member]));
        let deferred = members.into_iter().take(spare_count).collect();
        self.drop_streams(deferred);
        deferred
    }

    pub fn restart_timeout(&mut self) {
        self.time_without_progress = Duration::ZERO;
    }

    pub fn record_progress(&mut self, member: MemberIndex, progress: Progress) {
        self.restart_timeout();
        match progress {
            Progress::Opened { part_state, delay } => {
                self.delays[member] = delay;
                self.record_opening(member, *part_state);
            }
            Progress::Staged => self.staged.insert(member),
            Progress::Committed { starts, .. } => {
                if self.committed.len() < WRITE_QUORUM {
                    // A member that has started again since its commit may have lost the shard, and
                    // caught up too early to store a marker for it.
                    self.commit_replies.add_reply(member, &starts, ());
                    self.committed = self.commit_replies.list_members().collect();
                    self.starts.merge(&starts);
                } else {
                    self.committed.insert(member);
                }
                self.reported.insert(member);
                self.unfinished.remove(member);
                if self.committed.len() >= WRITE_QUORUM {
                    self.drop_streams(self.standby);
                }
            }
        }
    }

    /// Returns the members that the caller has to ask for their commit again. One disk that starts
    /// during the attempt voids the reports of all those that have committed before it.
    pub fn reopen_voided_commits(&mut self) -> MemberSet {
        let voided = self.reported - self.committed;
        self.reported = self.committed;
        self.reopen_streams(voided)
    }

    /// Makes `member`, which has no stream, a standby. Returns false if it has had too many streams,
    /// or if the quorum is complete.
    pub fn add_standby(&mut self, member: MemberIndex) -> bool {
        if self.committed.len() >= WRITE_QUORUM {
            return false;
        }
        let members = self.reopen_streams(MemberSet::from_iter([member]));
        self.standby = self.standby | members;
        !members.is_empty()
    }

    fn reopen_streams(&mut self, members: MemberSet) -> MemberSet {
        let members: MemberSet =
            members.iter().filter(|&it| self.reopen_counts[it] < MAX_REOPEN_COUNT).collect();
        members.iter().for_each(|member| self.reopen_counts[member] += 1);
        self.unfinished = self.unfinished | members;
        members
    }

    fn record_opening(&mut self, member: MemberIndex, part_state: PartState) {
        let ShardTarget { number, version, .. } = self.target;
        let other = find_highest_other(&part_state.inventory, number, version);
        // A stream that opens late can meet an attempt that began after this one's version was
        // chosen. Committing there could help this attempt to outrank its own retry.
        if self.is_version_final && !may_commit(version, other) {
            return self.drop_streams(MemberSet::from_iter([member]));
        }
        self.opened.insert(member);
        self.highest_other = self.highest_other.max(other);
        self.part_states.0.push((member, part_state));
    }

    pub fn record_failure(&mut self, member: MemberIndex, is_disk_full: bool) {
        self.has_full_disk |= is_disk_full;
        self.remove_streams(MemberSet::from_iter([member]));
    }

    /// Fails once the attempt cannot reach 9 commits.
    pub fn check_quorum(&self) -> Result<(), StoreError> {
        match (self.unfinished | self.committed).len() {
            WRITE_QUORUM.. => Ok(()),
            _ if self.has_full_disk => Err(StoreError::StorageFull { set: self.set }),
            usable_count => Err(StoreError::from_write_quorum(self.set, usable_count)),
        }
    }

    /// Starts the standby streams that the quorum needs. Drops the streams to slow and failed disks
    /// that it can spare, once the budget is scarce or they have lagged for long. Fails if the
    /// attempt has made no progress for too long.
    pub fn review_streams(&mut self, review: Review) -> Result<(), StoreError> {
        // A member that has committed has done its work, and one that refuses ends its own stream.
        let ending = review.refusing - self.standby;
        let health = review.load.health.restrict_to(self.unfinished - ending);
        let usable = self.unfinished | self.committed;
        let load = SetLoad { health, ..review.load };
        let is_standby_needed =
            (usable - self.standby - health.slow - health.failed).len() < WRITE_QUORUM;
        let candidates = if is_standby_needed { usable } else { usable - self.standby };
        let required = load.select_required(candidates, self.target.upload.id);
        self.standby = self.standby - (required - health.failed);
        if review.is_budget_scarce || self.time_without_progress >= SPARE_STREAM_TIMEOUT {
            self.drop_streams(usable - required);
        }

        let has_quorum = (usable - health.failed).len() >= WRITE_QUORUM;
        self.time_without_progress += REVIEW_INTERVAL;
        if self.time_without_progress < if has_quorum { PROGRESS_TIMEOUT } else { OUTAGE_TIMEOUT } {
            return Ok(());
        }
        let available_count = review.ready.len();
        // With 9 ready members, the attempt has waited for the others for lack of budget.
        let required_count =
            if available_count < WRITE_QUORUM { WRITE_QUORUM } else { usable.len() };
        Err(StoreError::NoQuorum { set: self.set, available_count, required_count })
    }

    /// Returns the members whose health is worth a call: those that are `behind` a quorum or, now
    /// and then while the attempt makes no progress, all. With a spare stream, that begins only after the
    /// delay that the disks have announced, for which every part waits at peak.
    pub fn select_members_to_poll(&self, behind: MemberSet) -> MemberSet {
        let review_count = self.time_without_progress.as_millis() / REVIEW_INTERVAL.as_millis();
        let has_spare_stream =
            ((self.unfinished - self.standby) | self.committed).len() > WRITE_QUORUM;
        let is_overdue =
            Some(self.time_without_progress) >= compute_median(self.delays.into_iter());
        let polls_all = self.committed.len() >= WRITE_QUORUM
            || (review_count + 1).is_multiple_of(REVIEWS_PER_FULL_POLL)
                && (is_overdue || !has_spare_stream);
        if polls_all { self.unfinished } else { behind }
    }

    pub fn drop_streams(&mut self, members: MemberSet) {
        self.dropped = self.dropped | members & (self.unfinished - self.standby);
        self.remove_streams(members & self.unfinished);
    }

    /// Returns the streams that the caller has to cancel.
    pub fn take_dropped(&mut self) -> MemberSet {
        std::mem::take(&mut self.dropped)
    }

    fn remove_streams(&mut self, members: MemberSet) {
        let Self { unfinished, standby, opened, staged, .. } = self;
        for streams in [unfinished, standby, opened, staged] {
            *streams = *streams - members;
        }
    }
}
