//! Sends one message to a set's members and waits for a quorum. The other members still get it.

use std::time::Duration;

use barrow_consensus::{
    Ballot, Commit, OutcomeExpired, Payload, Progress, Proposer, ReadRound, Reply, Request,
    StartVector,
};
use barrow_disk_types::DiskError;
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{Propose, ReadVote};
use barrow_types::{MemberIndex, MemberSet, RegisterId, SET_SIZE, SetId};
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use super::RunIndex;
use crate::client::{MemberReplies, SetClient};
use crate::error::CallError;

const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(5);

pub enum PhaseError {
    /// A round with a ballot above this one may succeed.
    Preempted(Ballot),
    Failed(StoreError),
}

impl From<OutcomeExpired> for PhaseError {
    fn from(_: OutcomeExpired) -> Self {
        Self::Failed(StoreError::OutcomeUnknown)
    }
}

impl SetClient {
    /// Returns `None` if enough members answer, but fewer than `quorum` agree.
    pub(crate) async fn run_read_phase(
        &self,
        id: RegisterId,
        quorum: usize,
        members: MemberSet,
    ) -> Result<Option<Payload>, StoreError> {
        let mut phase = self.start_phase(quorum, members, &ReadVote { id, quorum });
        let mut round = ReadRound::new(quorum);
        while let Some((member, (vote, starts))) = phase.receive_reply().await? {
            if let Some(value) = round.handle_vote(member, &starts, vote) {
                return Ok(Some(value.payload));
            }
        }
        Ok(None)
    }

    /// Returns `None` after a prepare phase, and the commit after an accept phase. Merges the
    /// start numbers of every reply into `fence`.
    pub(crate) async fn run_proposer_phase(
        &self,
        id: RegisterId,
        quorum: usize,
        proposer: &mut Proposer<Payload, RunIndex>,
        request: Request,
        fence: &mut Option<StartVector>,
    ) -> Result<Option<Commit<Payload, RunIndex>>, PhaseError> {
        let mut highest_ballot = request.get_ballot();
        let is_accept = matches!(request, Request::Accept(_));
        let call = Propose { id, quorum, request, fence: fence.clone().filter(|_| is_accept) };
        let mut deferred = self.select_deferred_members(call.fence.is_some());
        let mut phase = self.start_phase(quorum, !deferred, &call);
        phase.failure_count -= deferred.len();
        while let Some((member, (reply, starts))) =
            phase.receive_reply().await.map_err(PhaseError::Failed)?
        {
            if matches!(reply, Reply::Accepted) && !deferred.is_empty() {
                phase.replies.extend(self.call_members(deferred, &call));
                deferred = MemberSet::EMPTY;
            }
            if let Some(fence) = fence {
                fence.merge(&starts);
            }
            match proposer.handle_reply(member, &starts, reply) {
                Progress::Pending => {}
                Progress::Rejected(promised) => highest_ballot = highest_ballot.max(promised),
                Progress::Prepared => return Ok(None),
                Progress::Committed(commit) => return Ok(Some(commit)),
            }
        }
        Err(PhaseError::Preempted(highest_ballot))
    }

    fn start_phase<C: DiskCall>(
        &self,
        quorum: usize,
        members: MemberSet,
        call: &C,
    ) -> Phase<C::Reply> {
        Phase {
            set: self.id,
            quorum,
            replies: self.call_members(members, call),
            start_time: Instant::now(),
            straggler_deadline: None,
            reply_count: 0,
            failure_count: (!members).len(),
            full_count: 0,
        }
    }
}

struct Phase<T> {
    set: SetId,
    quorum: usize,
    replies: MemberReplies<T>,
    start_time: Instant,
    straggler_deadline: Option<Instant>,
    reply_count: usize,
    failure_count: usize,
    /// The failures that were due to a full disk.
    full_count: usize,
}

impl<T> Phase<T> {
    /// Returns `None` when waiting longer is not worthwhile, and an error as soon as too many
    /// members have failed.
    async fn receive_reply(&mut self) -> Result<Option<(MemberIndex, T)>, StoreError> {
        loop {
            let next = if self.reply_count < self.quorum {
                self.replies.next().await
            } else {
                // A quorum has answered without agreeing. The rest may decide the phase, but they
                // may also be stalled, so they get only as long again as the quorum took.
                let timeout = self.start_time.elapsed().max(MIN_STRAGGLER_TIMEOUT);
                let deadline = *self.straggler_deadline.get_or_insert(Instant::now() + timeout);
                timeout_at(deadline, self.replies.next()).await.unwrap_or(None)
            };
            match next {
                None => return Ok(None),
                Some((member, Ok(reply))) => {
                    self.reply_count += 1;
                    return Ok(Some((member, reply.value)));
                }
                Some((_, Err(error))) => self.record_failure(&error)?,
            }
        }
    }

    fn record_failure(&mut self, error: &CallError) -> Result<(), StoreError> {
        self.failure_count += 1;
        self.full_count += usize::from(matches!(error, CallError::Disk(DiskError::Full)));
        let (set, available_count) = (self.set, SET_SIZE - self.failure_count);
        if available_count >= self.quorum {
            Ok(())
        } else if self.full_count > 0 {
            Err(StoreError::StorageFull { set })
        } else {
            Err(StoreError::NoQuorum { set, available_count, required_count: self.quorum })
        }
    }
}
