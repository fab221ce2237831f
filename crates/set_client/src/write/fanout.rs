//! The 12 shard streams of one attempt. [`StreamStates`] makes the decisions about them.
//!
//! The attempt proceeds at the pace of its ninth fastest stream. The frames that another member has
//! not taken wait in its [`ShardBuffer`], under the node's budget. When the budget is used up, the
//! attempt waits instead. Only a stream to a disk that is lagging or has failed is ever dropped.
//!
//! A member without a stream whose whole shard is retained is a *standby*. It gets a stream if the
//! quorum comes to need it. Otherwise the shard becomes a [hint](crate::hints).

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;
use std::{array, mem};

use barrow_admission::Permit;
use barrow_disk_types::DiskError;
use barrow_erasure::ShardSegments;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CancelShard, Command, ShardTarget};
use barrow_types::{MemberIndex, MemberSet, PartInfo, SET_SIZE, WRITE_QUORUM};
use futures::FutureExt;
use metrics::counter;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep};

use super::buffer::{BufferedFrame, ShardBuffer};
use super::sender::ShardSender;
use super::streams::{REVIEW_INTERVAL, Review, StreamStates};
use crate::client::SetClient;
use crate::error::CallError;
use crate::health::SetHealth;
use crate::hints::store::Reservation;

/// Returns the members that have reached one step of the attempt.
type Step = fn(&Fanout) -> MemberSet;

/// An attempt retains all 12 shards if its disks have this much work queued. With less, a failure
/// interrupts few shards, the disks have capacity to rebuild them, and the CPU may be the limit.
const MIN_RETENTION_BACKLOG: Duration = Duration::from_millis(250);

/// The state of an attempt after 9 commits.
pub(super) struct Stragglers {
    pub committed: MemberSet,
    /// The members that still write their shard.
    pub pending: MemberSet,
    pub hint_trigger: HintTrigger,
}

/// Dropping it discards the shards that members have missed.
pub struct HintTrigger(oneshot::Sender<PartInfo>);

impl HintTrigger {
    /// Makes hints of the missed shards. `part` must have 9 markers, or its object must be published.
    pub fn create_hints(self, part: PartInfo) {
        // The receiver is gone if no member misses its shard.
        _ = self.0.send(part);
    }
}

pub struct Fanout {
    set: SetClient,
    pub states: StreamStates,
    /// Present for the unfinished streams.
    senders: [Option<ShardSender>; SET_SIZE],
    buffers: [ShardBuffer; SET_SIZE],
    /// Covers all 12 shards until 9 members have committed, so that no frame needs a copy before.
    shared_reservation: Option<Reservation>,
    /// False while the streams open. A failure then returns the request to its queue, at no cost.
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
            buffers: Default::default(),
            shared_reservation: None,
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

    /// Fails if the delay that the disks reported at the opening exceeds the limit of `permit`.
    pub(crate) fn confirm_permit(&mut self, permit: &Permit) -> Result<(), StoreError> {
        let load = self.set.get_load().mark_lagging_members();
        self.states.confirm_members(load, permit.get_delay_limit())?;
        self.defer_streams(load.health);
        permit.record_announcement();
        self.retain_shards(permit.is_retry(), load.health);
        Ok(())
    }

    /// Ends the streams of the members that have asked for that, as far as the quorum allows. Their shards
    /// become hints, so that they can write the hints for which a Complete waits.
    fn defer_streams(&mut self, health: SetHealth) {
        let deferred = self.states.defer_streams(health, self.find_retained_shards());
        self.close_senders();
        for member in deferred.iter() {
            counter!("barrow_write_deferred_shards_total").increment(1);
            self.add_standby(member);
        }
    }

    /// Decides which shards stay in memory after they are sent. It must precede the first payload.
    pub(crate) fn retain_shards(&mut self, is_retry: bool, health: SetHealth) {
        let healthy = self.states.unfinished - health.slow - health.failed;
        // A retry may be its client's last attempt, and with 10 healthy streams it survives only one failure.
        let is_critical = is_retry && healthy.len() <= WRITE_QUORUM + 1;
        if is_retry
            || healthy.len() <= WRITE_QUORUM
            || self.set.compute_median_backlog() >= MIN_RETENTION_BACKLOG
        {
            let byte_count = self.states.target.length * SET_SIZE as u64;
            self.shared_reservation =
                self.set.resources.hints.reserve_part(byte_count, is_critical);
        }
        if self.shared_reservation.is_none() {
            healthy.iter().for_each(|member| self.buffers[member].release_sent_frames());
        }
        self.uses_standby = true;
        (!self.states.unfinished).iter().for_each(|member| self.add_standby(member));
    }

    /// Lets `member`, which has no stream, get one later if its shard is retained.
    fn add_standby(&mut self, member: MemberIndex) {
        if self.uses_standby
            && self.buffers[member].is_retained()
            && self.states.add_standby(member)
        {
            self.buffers[member].rewind_frames();
            self.senders[member] = Some(ShardSender::new(member));
        }
    }

    /// Queues `command` for every member, with that member's shard of `segments`.
    pub(crate) fn queue_frames(&mut self, command: Command, mut segments: ShardSegments) {
        self.states.restart_timeout();
        let version = self.states.target.version;
        for (member, buffer) in self.buffers.iter_mut().enumerate() {
            if buffer.is_retained() || self.states.unfinished.contains(member) {
                let payload = mem::take(&mut segments[version.get_shard_index(member)]);
                buffer.push_frame(BufferedFrame::new(command.clone(), payload));
            }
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
        self.wait_until(Self::find_caught_up, Self::reserve_buffers).await
    }

    /// After 9 commits, waits until the other streams may outlive the request, and lets them finish
    /// in the background.
    pub(super) async fn release_stragglers(mut self) -> Stragglers {
        self.shared_reservation = None;
        self.wait_or_drop_streams(|fanout| fanout.reserve_buffers() && fanout.reserve_streams())
            .await;
        let StreamStates { committed, unfinished: pending, .. } = self.states;
        let (sender, winner) = oneshot::channel();
        if !pending.is_empty() || !self.find_missed_shards().is_empty() {
            let guard = self.set.resources.background_writes.subscribe();
            self.set.environment.clone().spawn_task(async move {
                self.finish_stragglers(winner).await;
                drop(guard);
            });
        }
        Stragglers { committed, pending, hint_trigger: HintTrigger(sender) }
    }

    /// Runs the remaining streams, and makes hints of the shards that their members do not commit.
    async fn finish_stragglers(&mut self, winner: oneshot::Receiver<PartInfo>) {
        let winner = winner.shared();
        loop {
            if !self.find_missed_shards().is_empty() {
                let part = self.run_alongside(winner.clone()).await;
                for member in self.find_missed_shards().iter() {
                    let shard = self.buffers[member].take_shard();
                    if let (Ok(Ok(part)), Some(shard)) = (&part, shard) {
                        self.set.keep_hint(member, self.states.target.upload, part, shard);
                    }
                }
            }
            let unfinished = self.states.unfinished;
            if unfinished.is_empty() {
                return;
            }
            self.wait_or_drop_streams(|fanout| fanout.states.unfinished != unfinished).await;
        }
    }

    /// Returns the members that have neither a stream nor a commit, but whose shard is retained.
    fn find_missed_shards(&self) -> MemberSet {
        self.find_retained_shards() - self.states.unfinished - self.states.committed
    }

    fn find_retained_shards(&self) -> MemberSet {
        (0..SET_SIZE).filter(|&member| self.buffers[member].is_retained()).collect()
    }

    async fn wait_or_drop_streams(&mut self, condition: impl FnMut(&mut Self) -> bool) {
        if self.wait_until(|fanout| fanout.states.committed, condition).await.is_err() {
            self.states.drop_streams(MemberSet::ALL);
            self.close_senders();
        }
    }

    /// Moves the buffered frames under the budget, so that the part can proceed without their members.
    /// Where that fails, it releases the frames that no stream needs. Returns false if others remain.
    fn reserve_buffers(&mut self) -> bool {
        self.lacks_budget = false;
        let store = &self.set.resources.hints;
        for (member, buffer) in self.buffers.iter_mut().enumerate() {
            if self.shared_reservation.is_some() || buffer.copy_frames(store) {
                continue;
            }
            if !self.states.unfinished.contains(member) {
                buffer.release_all_frames();
                continue;
            }
            if !self.states.standby.contains(member) {
                buffer.release_sent_frames();
            }
            self.lacks_budget |= !buffer.copy_frames(store);
        }
        !self.lacks_budget
    }

    fn reserve_streams(&mut self) -> bool {
        let store = &self.set.resources.hints;
        self.lacks_budget =
            !self.senders.iter_mut().flatten().all(|sender| sender.reserve_stream(store));
        !self.lacks_budget
    }

    /// Returns the streams that have sent all of their frames, or are sending the last one.
    fn find_caught_up(&self) -> MemberSet {
        let is_caught_up = |&member: &MemberIndex| self.buffers[member].count_unsent_frames() == 0;
        self.states.unfinished.iter().filter(is_caught_up).collect()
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
        // A request can arrive after the first 9 streams have opened.
        if self.uses_standby && self.states.deferral_requests.iter().any(Option::is_some) {
            self.defer_streams(self.set.get_load().mark_lagging_members().health);
        }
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
                && let Poll::Ready(reply) = sender.poll_progress(
                    context,
                    &self.set,
                    &self.states.target,
                    &mut self.buffers[member],
                )
            {
                if let Some(request) = sender.deferral_request.take() {
                    self.states.deferral_requests[member] = Some(request.backlog);
                }
                match reply {
                    Ok(progress) => self.states.record_progress(member, progress),
                    Err(error) => self.record_failure(member, &error),
                }
                self.close_senders();
            }
        }
        let voided = self.states.reopen_voided_commits();
        if !voided.is_empty() {
            for member in voided.iter() {
                self.senders[member] = Some(ShardSender::for_commit_report(member));
            }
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
            self.add_standby(member);
        }
    }

    fn review_streams(&mut self, step: Step) -> Result<(), StoreError> {
        // One unsent frame may only be the newest.
        let is_behind = |&member: &MemberIndex| self.buffers[member].count_unsent_frames() > 1;
        let behind = self.states.unfinished.iter().filter(is_behind).collect();
        self.set.refresh_reports(self.states.select_members_to_poll(behind));
        let result = self.states.review_streams(Review {
            load: self.set.get_load().mark_lagging_members(),
            refusing: self.set.get_refusing_members(),
            ready: step(self),
            is_budget_scarce: self.lacks_budget
                || self.set.resources.hints.should_drop_spare_streams(),
        });
        self.close_senders();
        result
    }

    /// Closes the streams that have ended. The disk removes the file of an uncommitted one.
    fn close_senders(&mut self) {
        let StreamStates { unfinished, committed, .. } = self.states;
        for member in (!unfinished).iter() {
            self.senders[member] = None;
            // Until 9 commits count, a restart can void one, and its shard is then sent again.
            let is_final = committed.contains(member) && committed.len() >= WRITE_QUORUM;
            if is_final || !self.buffers[member].is_retained() {
                self.buffers[member].release_all_frames();
            }
        }
        for member in self.states.take_dropped().iter() {
            counter!("barrow_write_dropped_shards_total").increment(1);
            let call = CancelShard { version: self.states.target.version };
            drop(self.set.call_member(member, &call));
        }
    }
}
