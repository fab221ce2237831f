//! The 12 shard streams of one attempt, and the policy for those that lag.
//!
//! The attempt proceeds at the pace of its ninth fastest stream. A slower stream continues under
//! the node's straggler budget. When the budget is used up, or the stream's disk is far behind its
//! peers, the attempt waits for it instead, because a dropped shard costs 8 reads to rebuild. Only
//! a stream to a disk that is slow or has failed is ever dropped.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;
use std::{array, mem};

use barrow_config::StragglerPolicy;
use barrow_consensus::{StartVector, Tally};
use barrow_disk::DiskError;
use barrow_erasure::ShardSegments;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CancelShard, Command, Progress, ShardTarget};
use barrow_protocol::versions::{PartSurvey, find_highest_other, is_stale};
use barrow_types::{MemberIndex, MemberSet, PartInfo, PartVersion, SET_SIZE, WRITE_QUORUM};
use metrics::counter;
use tokio::time::{Instant, Sleep, sleep};

use super::sender::ShardSender;
use crate::client::SetClient;
use crate::error::CallError;
use crate::resources::straggler_budget::StragglerBudget;

/// How often an attempt consults disk health, and retries a reservation that did not fit.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// An attempt asks all of its disks for a report after this many reviews without progress.
const REVIEWS_PER_FULL_POLL: u128 = 12;
/// An attempt fails if no stream advances for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_mins(2);
/// The same while fewer than 9 of its disks respond.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Fanout {
    set: SetClient,
    pub target: ShardTarget,
    /// The streams that have not committed, failed or been dropped.
    senders: [Option<ShardSender>; SET_SIZE],

    opened: MemberSet,
    pub staged: MemberSet,
    pub committed: MemberSet,
    commit_replies: Tally<()>,
    /// The latest starts that the commit replies have reported.
    pub starts: StartVector,
    /// The highest other version that the members in `opened` have.
    pub highest_other: Option<PartVersion>,
    surveys: Vec<(MemberIndex, PartSurvey)>,
    pub is_overtaken: bool,
    is_version_final: bool,
    has_full_disk: bool,
    /// Whether the latest reservation failed.
    lacks_budget: bool,
    review_timer: Pin<Box<Sleep>>,
    /// Counted in reviews, so that a pause of this process does not count.
    time_without_progress: Duration,
}

impl Fanout {
    pub fn new(set: &SetClient, target: ShardTarget, members: MemberSet) -> Self {
        Self {
            set: set.clone(),
            target,
            senders: array::from_fn(|m| members.contains(m).then(|| ShardSender::new(m))),

            opened: MemberSet::EMPTY,
            staged: MemberSet::EMPTY,
            committed: MemberSet::EMPTY,
            commit_replies: Tally::default(),
            starts: StartVector::default(),
            highest_other: None,
            surveys: Vec::new(),
            is_overtaken: false,
            is_version_final: false,
            has_full_disk: false,
            lacks_budget: false,
            review_timer: Box::pin(sleep(REVIEW_INTERVAL)),
            time_without_progress: Duration::ZERO,
        }
    }

    pub(crate) fn get_unfinished(&self) -> MemberSet {
        (0..SET_SIZE).filter(|&member| self.senders[member].is_some()).collect()
    }

    /// Opens the streams, and waits until 9 disks have reported their versions of the part.
    pub(crate) async fn open_streams(&mut self) -> Result<(), StoreError> {
        self.queue_frames(Command::Open, ShardSegments::default());
        self.wait_for_quorum(|fanout| fanout.opened).await?;
        self.is_version_final = true;
        Ok(())
    }

    /// Returns whether `part` would undo a request that was signed later.
    pub(crate) fn is_stale(&self, part: &PartInfo) -> bool {
        is_stale(part, &self.surveys)
    }

    /// Queues `command` on every stream, with that member's shard of `segments`.
    pub(crate) fn queue_frames(&mut self, command: Command, mut segments: ShardSegments) {
        self.time_without_progress = Duration::ZERO;

        for (member, sender) in self.senders.iter_mut().enumerate() {
            let Some(sender) = sender else { continue };
            let payload = mem::take(&mut segments[self.target.version.get_shard_index(member)]);
            sender.queue_frame(command.clone(), payload);
        }
    }

    /// Advances the streams until `future`, which has its own timeout, is ready.
    pub(crate) async fn run_alongside<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Result<T, StoreError> {
        let mut future = pin!(future);
        poll_fn(|context| {
            self.time_without_progress = Duration::ZERO;
            self.poll_streams(context)?;
            future.as_mut().poll(context).map(Ok)
        })
        .await
    }

    /// Waits until `get_members` returns at least 9 members.
    pub async fn wait_for_quorum(
        &mut self,
        get_members: fn(&Self) -> MemberSet,
    ) -> Result<(), StoreError> {
        self.wait_until(|fanout| get_members(fanout).len() >= WRITE_QUORUM).await
    }

    /// Waits until the streams can take another frame.
    pub(crate) async fn wait_for_capacity(&mut self) -> Result<(), StoreError> {
        self.wait_until(|fanout| {
            let caught_up = fanout.senders.iter().flatten().filter(|sender| sender.is_caught_up());
            caught_up.count() >= WRITE_QUORUM && fanout.reserve_budget(ShardSender::reserve_queue)
        })
        .await
    }

    /// After 9 commits, waits until the other streams may outlive the request, and lets them finish
    /// in the background. Returns the members that have committed, and those that still write.
    pub(crate) async fn release_stragglers(mut self) -> (MemberSet, MemberSet) {
        let policy = self.set.config.write.straggler_policy;
        let is_releasable = |fanout: &mut Self| {
            fanout.get_unfinished().is_empty()
                || policy == StragglerPolicy::Finish && fanout.admit_stragglers()
        };
        if policy == StragglerPolicy::Drop || self.wait_until(is_releasable).await.is_err() {
            self.drop_streams(MemberSet::ALL);
        }
        let (committed, unfinished) = (self.committed, self.get_unfinished());
        if !unfinished.is_empty() {
            let guard = self.set.resources.background_writes.subscribe();
            self.set.environment.clone().spawn_task(async move {
                let _guard = guard;
                if self.wait_until(|fanout| fanout.get_unfinished().is_empty()).await.is_err() {
                    self.drop_streams(MemberSet::ALL);
                }
            });
        }
        (committed, unfinished)
    }

    /// Returns whether the budget and their disks' backlogs have room for the unfinished streams.
    fn admit_stragglers(&mut self) -> bool {
        let backlogged = self.set.get_backlogged_members();
        if self.set.config.write.exclude_slow_disks {
            self.drop_streams(backlogged.stopped);
        }
        (self.get_unfinished() & (backlogged.saturated | backlogged.stopped)).is_empty()
            && self.reserve_budget(ShardSender::reserve_stream)
    }

    fn reserve_budget(&mut self, reserve: fn(&mut ShardSender, &StragglerBudget) -> bool) -> bool {
        let budget = &self.set.resources.budget;
        self.lacks_budget =
            !self.senders.iter_mut().flatten().all(|sender| reserve(sender, budget));
        !self.lacks_budget
    }

    async fn wait_until(
        &mut self,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), StoreError> {
        poll_fn(|context| {
            self.poll_streams(context)?;
            if condition(self) { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    /// Advances every stream. Fails once the attempt cannot reach 9 commits.
    fn poll_streams(&mut self, context: &mut Context) -> Result<(), StoreError> {
        for member in 0..SET_SIZE {
            while let Some(sender) = &mut self.senders[member]
                && let Poll::Ready(reply) = sender.poll_progress(context, &self.set, &self.target)
            {
                match reply {
                    Ok(progress) => self.record_progress(member, progress),
                    Err(error) => self.record_failure(member, &error),
                }
            }
        }
        while self.review_timer.as_mut().poll(context).is_ready() {
            self.review_timer.as_mut().reset(Instant::now() + REVIEW_INTERVAL);
            self.review_streams()?;
        }
        match (self.get_unfinished() | self.committed).len() {
            WRITE_QUORUM.. => Ok(()),
            _ if self.has_full_disk => Err(StoreError::StorageFull { set: self.set.id }),
            usable_count => Err(StoreError::from_write_quorum(self.set.id, usable_count)),
        }
    }

    fn record_progress(&mut self, member: MemberIndex, progress: Progress) {
        self.time_without_progress = Duration::ZERO;
        match progress {
            Progress::Opened(survey) => self.record_opening(member, *survey),
            Progress::Staged => self.staged.insert(member),
            Progress::Committed { is_overtaken, starts } => {
                if self.committed.len() < WRITE_QUORUM {
                    // A member that has started again since its commit may have lost the shard, and
                    // caught up too early to store a marker for it.
                    self.commit_replies.add_reply(member, &starts, ());
                    self.committed = self.commit_replies.list_members().collect();
                } else {
                    self.committed.insert(member);
                }
                self.starts.merge(&starts);
                self.is_overtaken |= is_overtaken;
                self.senders[member] = None;
            }
        }
    }

    fn record_opening(&mut self, member: MemberIndex, survey: PartSurvey) {
        let ShardTarget { number, version, .. } = self.target;
        let other = find_highest_other(&survey.inventory, number, version);
        // A stream that opens late can meet an attempt that began after this one's version was
        // chosen. Committing there could help this attempt to outrank its own retry.
        if self.is_version_final && other.is_some() && other != self.highest_other {
            return self.drop_streams(MemberSet::from_iter([member]));
        }
        self.opened.insert(member);
        self.highest_other = self.highest_other.max(other);
        self.surveys.push((member, survey));
    }

    fn record_failure(&mut self, member: MemberIndex, error: &CallError) {
        let disk = self.set.get_member_name(member);
        tracing::debug!(disk, part = self.target.number, %error, "a shard stream failed");
        counter!("barrow_write_failed_shards_total").increment(1);
        self.set.record_disk_error(member, error);
        self.has_full_disk |= matches!(error, CallError::Disk(DiskError::Full));
        self.remove_stream(member);
    }

    fn review_streams(&mut self) -> Result<(), StoreError> {
        let unfinished = self.get_unfinished();
        self.set.refresh_reports(self.select_members_to_poll());
        // A member that has committed has done its work, and one that refuses ends its own stream.
        let droppable = unfinished - self.set.get_refusing_members();
        let health = self.set.get_health().restrict_to(droppable);
        let usable = unfinished | self.committed;
        let mut dropped = usable - health.select_write_members(usable, self.target.upload.id);
        // Most hangs end within seconds, so their streams stay while the budget can spare the
        // memory.
        if !self.lacks_budget
            && !self.set.resources.budget.is_half_used()
            && self.time_without_progress < OUTAGE_TIMEOUT
        {
            dropped = dropped - health.failed;
        }
        self.drop_streams(dropped);

        let responsive_count = (usable - health.failed).len();
        let timeout =
            if responsive_count < WRITE_QUORUM { OUTAGE_TIMEOUT } else { PROGRESS_TIMEOUT };
        self.time_without_progress += REVIEW_INTERVAL;
        if self.time_without_progress >= timeout {
            let available_count = responsive_count.min(WRITE_QUORUM - 1);
            return Err(StoreError::from_write_quorum(self.set.id, available_count));
        }
        Ok(())
    }

    /// Returns the members whose health is worth a call: those that lag behind a quorum or, now and
    /// then while the attempt makes no progress, all.
    fn select_members_to_poll(&self) -> MemberSet {
        let review_count = self.time_without_progress.as_millis() / REVIEW_INTERVAL.as_millis();
        if self.committed.len() >= WRITE_QUORUM
            || (review_count + 1).is_multiple_of(REVIEWS_PER_FULL_POLL)
        {
            return self.get_unfinished();
        }
        let is_behind = |member: &MemberIndex| {
            self.senders[*member].as_ref().is_some_and(ShardSender::has_reserved_frame)
        };
        (0..SET_SIZE).filter(is_behind).collect()
    }

    fn drop_streams(&mut self, members: MemberSet) {
        for member in (members & self.get_unfinished()).iter() {
            counter!("barrow_write_dropped_shards_total").increment(1);
            self.remove_stream(member);
            let call = CancelShard { version: self.target.version };
            drop(self.set.call_member(member, &call));
        }
    }

    /// The disk removes the file of a stream that ends uncommitted.
    fn remove_stream(&mut self, member: MemberIndex) {
        self.senders[member] = None;
        self.opened.remove(member);
        self.staged.remove(member);
    }
}
