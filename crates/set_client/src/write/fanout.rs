//! The 12 shard streams of one attempt. [`StreamStates`] makes the decisions about them.
//!
//! The attempt proceeds at the pace of its ninth fastest stream. A slower stream continues under
//! the node's straggler budget. When the budget is used up, the attempt waits for it instead. Only a
//! stream to a disk that is slow or has failed is ever dropped.
//!
//! The shard of an unhealthy member that does not commit becomes a [hint](crate::hints). So does that
//! of any other member, if the attempt has retained all of its frames.
//!
//! A *standby* stream queues its frames under the straggler budget, and sends them only if the quorum
//! comes to need its disk. Until then it costs the disk nothing. With retained frames, such a stream
//! can also follow one that has failed.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;
use std::{array, mem};

use barrow_admission::Permit;
use barrow_disk::DiskError;
use barrow_erasure::{ShardSegment, ShardSegments};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CancelShard, Command, ShardTarget};
use barrow_protocol::versions::needs_markers;
use barrow_types::version::Feature;
use barrow_types::{MemberIndex, MemberSet, PartInfo, SET_SIZE, WRITE_QUORUM};
use futures::FutureExt;
use metrics::counter;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep};

use super::sender::ShardSender;
use super::streams::{REVIEW_INTERVAL, Review, StreamStates};
use crate::client::SetClient;
use crate::error::CallError;
use crate::hints::retention::{HistoryPurpose, RetainedShards, ShardCopy};
use crate::resources::straggler_budget::StragglerBudget;

/// Returns the members that have reached one step of the attempt.
type Step = fn(&Fanout) -> MemberSet;

/// An attempt retains all of its frames if its disks have this write delay. With a shorter one, a
/// failure interrupts few shards, the disks have capacity to rebuild them, and the CPU may be the limit.
const MIN_HISTORY_DELAY: Duration = Duration::from_millis(250);

/// The state of an attempt after 9 commits.
pub(super) struct Stragglers {
    pub committed: MemberSet,
    /// The members that still write their shard.
    pub pending: MemberSet,
    /// Takes the part once it has 9 markers, which makes hints of the shards that members miss.
    pub hint_trigger: oneshot::Sender<PartInfo>,
}

pub struct Fanout {
    set: SetClient,
    pub states: StreamStates,
    /// Present for the unfinished streams.
    senders: [Option<ShardSender>; SET_SIZE],
    /// Present from the confirmation of the permit until 9 members have committed.
    retained: Option<RetainedShards>,
    /// False for a PutObject, whose missing shards are left to repair.
    keeps_hints: bool,
    uses_standby: bool,
    /// Whether the latest reservation failed.
    lacks_budget: bool,
    review_timer: Pin<Box<Sleep>>,
}

impl Fanout {
    pub fn new(set: &SetClient, target: ShardTarget, members: MemberSet) -> Self {
        Self {
            set: set.clone(),
            states: StreamStates::new(set.id, target, members),
            senders: array::from_fn(|m| members.contains(m).then(|| ShardSender::new(m))),
            retained: None,
            keeps_hints: needs_markers(target.version) && set.has_feature(Feature::HINTS),
            uses_standby: false,
            lacks_budget: false,
            review_timer: Box::pin(sleep(REVIEW_INTERVAL)),
        }
    }

    /// Opens the streams, and waits until 9 disks have reported their versions of the part.
    pub(crate) async fn open_streams(&mut self) -> Result<(), StoreError> {
        self.queue_frames(Command::Open, ShardSegments::default());
        self.wait_for_quorum(|fanout| fanout.states.opened).await?;
        self.states.finalize_version();
        Ok(())
    }

    /// Fails if the delay that the disks reported at the opening exceeds the limit of `permit`. A
    /// retry, or an attempt that one failed stream would end, gets a standby stream for each member
    /// that has none. It must precede the first payload.
    pub(crate) fn confirm_permit(&mut self, permit: &Permit) -> Result<(), StoreError> {
        let load = self.set.get_load();
        self.states.confirm_members(load, permit.get_delay_limit())?;
        self.close_senders();
        permit.record_announcement();
        let is_minimal = (self.states.unfinished - load.health.failed).len() <= WRITE_QUORUM;
        // The stream of an unhealthy member is likely to fail or to be dropped.
        let doubtful = !self.states.unfinished | load.health.slow | load.health.failed;
        let copied = if self.keeps_hints { doubtful } else { MemberSet::EMPTY };
        let is_busy = self.states.get_median_delay() >= MIN_HISTORY_DELAY;
        let purpose = if permit.is_retry() {
            Some(HistoryPurpose::Retry)
        } else if is_minimal {
            Some(HistoryPurpose::MinimalQuorum)
        } else {
            (self.keeps_hints && is_busy).then_some(HistoryPurpose::Hints)
        };
        let store = &self.set.resources.hints;
        self.retained = Some(RetainedShards::new(store, &self.states.target, purpose, copied));
        self.uses_standby = permit.is_retry() || is_minimal;
        if self.uses_standby {
            let members = self.states.add_standby_streams();
            self.create_senders(members, Command::Open);
        }
        Ok(())
    }

    /// Replaces the failed stream of `member` with a standby stream, if the frames were retained.
    fn reopen_stream(&mut self, member: MemberIndex) {
        let retained = self.retained.as_ref().filter(|_| self.uses_standby);
        let Some(frames) = retained.and_then(|retained| retained.list_frames(member)) else {
            return;
        };
        if self.states.committed.len() >= WRITE_QUORUM
            || self.states.reopen_as_standby(member).is_empty()
        {
            return;
        }
        let sender = self.senders[member].insert(ShardSender::new(member));
        sender.queue_frame(Command::Open, ShardSegment::default());
        for (command, segment) in frames {
            sender.queue_frame(command.clone(), segment.clone());
        }
    }

    fn create_senders(&mut self, members: MemberSet, command: Command) {
        for member in members.iter() {
            let sender = self.senders[member].insert(ShardSender::new(member));
            sender.queue_frame(command.clone(), ShardSegment::default());
        }
    }

    /// Queues `command` on every stream, with that member's shard of `segments`.
    pub(crate) fn queue_frames(&mut self, command: Command, mut segments: ShardSegments) {
        self.states.restart_timeout();
        if let Some(retained) = &mut self.retained {
            retained.record_frame(&command, &segments);
        }
        let version = self.states.target.version;
        for (member, sender) in self.senders.iter_mut().enumerate() {
            let Some(sender) = sender else { continue };
            let payload = mem::take(&mut segments[version.get_shard_index(member)]);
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
            self.states.restart_timeout();
            self.poll_streams(context, Self::find_caught_up)?;
            future.as_mut().poll(context).map(Ok)
        })
        .await
    }

    /// Waits until at least 9 members have reached `step`.
    pub async fn wait_for_quorum(&mut self, step: Step) -> Result<(), StoreError> {
        self.wait_until(step, |_| true).await
    }

    /// Waits until the streams can take another frame.
    pub(crate) async fn wait_for_capacity(&mut self) -> Result<(), StoreError> {
        let reserve = |fanout: &mut Self| fanout.reserve_budget(ShardSender::reserve_queue);
        self.wait_until(Self::find_caught_up, reserve).await
    }

    /// After 9 commits, waits until the other streams may outlive the request, and lets them finish
    /// in the background.
    pub(super) async fn release_stragglers(mut self) -> Stragglers {
        let retained = self.retained.take().filter(|_| self.keeps_hints);
        let copies = retained.map(|retained| retained.into_copies(!self.states.committed));
        let copies = copies.unwrap_or_default();
        self.wait_or_drop_streams(|fanout| fanout.reserve_budget(ShardSender::reserve_stream))
            .await;
        let StreamStates { committed, unfinished: pending, .. } = self.states;
        let (hint_trigger, marked_part) = oneshot::channel();
        if !pending.is_empty() || !copies.is_empty() {
            let guard = self.set.resources.background_writes.subscribe();
            self.set.environment.clone().spawn_task(async move {
                self.finish_stragglers(copies, marked_part).await;
                drop(guard);
            });
        }
        Stragglers { committed, pending, hint_trigger }
    }

    /// Runs the remaining streams, and makes hints of the `copies` whose members do not commit.
    async fn finish_stragglers(
        &mut self,
        mut copies: Vec<ShardCopy>,
        marked_part: oneshot::Receiver<PartInfo>,
    ) {
        let marked_part = marked_part.shared();
        loop {
            let StreamStates { committed, unfinished, target, .. } = self.states;
            copies.retain(|copy| !committed.contains(copy.member));
            let missed =
                Vec::from_iter(copies.extract_if(.., |copy| !unfinished.contains(copy.member)));
            if !missed.is_empty() {
                let result = self.run_alongside(marked_part.clone()).await;
                if let Ok(Ok(part)) = result {
                    self.set.keep_hints(target.upload, &part, missed);
                }
            }
            if unfinished.is_empty() {
                return;
            }
            self.wait_or_drop_streams(|fanout| fanout.states.unfinished != unfinished).await;
        }
    }

    async fn wait_or_drop_streams(&mut self, condition: impl FnMut(&mut Self) -> bool) {
        if self.wait_until(|fanout| fanout.states.committed, condition).await.is_err() {
            self.states.drop_streams(MemberSet::ALL);
            self.close_senders();
        }
    }

    fn reserve_budget(&mut self, reserve: fn(&mut ShardSender, &StragglerBudget) -> bool) -> bool {
        let budget = &self.set.resources.budget;
        self.lacks_budget =
            !self.senders.iter_mut().flatten().all(|sender| reserve(sender, budget));
        !self.lacks_budget
    }

    fn find_senders(&self, predicate: fn(&ShardSender) -> bool) -> MemberSet {
        (0..SET_SIZE).filter(|&m| self.senders[m].as_ref().is_some_and(predicate)).collect()
    }

    fn find_caught_up(&self) -> MemberSet {
        self.find_senders(ShardSender::is_caught_up)
    }

    /// Waits until 9 members have reached `step`, and `condition` holds.
    async fn wait_until(
        &mut self,
        step: Step,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), StoreError> {
        poll_fn(|context| {
            self.poll_streams(context, step)?;
            let is_ready = step(self).len() >= WRITE_QUORUM && condition(self);
            if is_ready { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    /// Advances every stream. Fails once the attempt cannot reach 9 commits.
    fn poll_streams(&mut self, context: &mut Context, step: Step) -> Result<(), StoreError> {
        self.poll_senders(context);
        while self.review_timer.as_mut().poll(context).is_ready() {
            self.review_timer.as_mut().reset(Instant::now() + REVIEW_INTERVAL);
            self.review_streams(step)?;
            self.senders.iter_mut().flatten().for_each(ShardSender::queue_keep_alive);
            // The review may have started a standby stream.
            self.poll_senders(context);
        }
        self.states.check_quorum()
    }

    fn poll_senders(&mut self, context: &mut Context) {
        for member in MemberSet::ALL.iter() {
            while !self.states.standby.contains(member)
                && let Some(sender) = &mut self.senders[member]
                && let Poll::Ready(reply) =
                    sender.poll_progress(context, &self.set, &self.states.target)
            {
                match reply {
                    Ok(progress) => self.states.record_progress(member, progress),
                    Err(error) => self.record_failure(member, &error),
                }
                self.close_senders();
            }
        }
        let voided = self.states.reopen_voided_commits();
        if !voided.is_empty() {
            self.create_senders(voided, Command::Commit);
            self.poll_senders(context);
        }
    }

    fn record_failure(&mut self, member: MemberIndex, error: &CallError) {
        let disk = self.set.get_member_name(member);
        tracing::debug!(disk, part = self.states.target.number, %error, "a shard stream failed");
        counter!("barrow_write_failed_shards_total").increment(1);
        self.set.record_disk_error(member, error);
        let is_disk_full = matches!(error, CallError::Disk(DiskError::Full));
        self.states.record_failure(member, is_disk_full);
        if !is_disk_full {
            self.reopen_stream(member);
        }
    }

    fn review_streams(&mut self, step: Step) -> Result<(), StoreError> {
        let behind = self.find_senders(ShardSender::has_reserved_frame);
        self.set.refresh_reports(self.states.select_members_to_poll(behind));
        let result = self.states.review_streams(Review {
            load: self.set.get_load(),
            refusing: self.set.get_refusing_members(),
            ready: step(self),
            is_budget_scarce: self.lacks_budget || self.set.resources.budget.is_half_used(),
        });
        self.close_senders();
        result
    }

    /// Closes the streams that have ended. The disk removes the file of an uncommitted one.
    fn close_senders(&mut self) {
        (!self.states.unfinished).iter().for_each(|member| self.senders[member] = None);
        for member in self.states.take_dropped().iter() {
            counter!("barrow_write_dropped_shards_total").increment(1);
            let call = CancelShard { version: self.states.target.version };
            drop(self.set.call_member(member, &call));
        }
    }
}
