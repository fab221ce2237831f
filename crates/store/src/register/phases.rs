//! Sends one message to a set's members and waits for a quorum. The other members still get it.

use std::time::Duration;

use barrow_consensus::{
    Ballot, Commit, OutcomeExpired, Payload, Progress, Proposer, ReadRound, Reply, Request,
    StartVector, Vote,
};
use barrow_disk::DiskError;
use barrow_types::{MemberIndex, MemberSet, RegisterId, SET_SIZE, SetId};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::RunIndex;
use crate::local_disks::LocalDisk;
use crate::peers::MemberReplies;
use crate::routing::DiskCall;
use crate::{CallError, Store, StoreError};

const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(5);

#[derive(Serialize, Deserialize)]
pub(super) struct ReadVote {
    id: RegisterId,
    quorum: usize,
}

impl DiskCall for ReadVote {
    const METHOD: &str = "register.read";
    type Reply = (Vote, StartVector);

    async fn execute(self, store: &Store, disk: &LocalDisk) -> Result<Self::Reply, DiskError> {
        store.extend_catch_up(disk, self.quorum).await?;
        disk.get_registers().read_vote(self.id).await
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Propose {
    id: RegisterId,
    quorum: usize,
    request: Request,
    /// If set, a member that knows of a later start rejects the request.
    fence: Option<StartVector>,
}

impl DiskCall for Propose {
    const METHOD: &str = "register.propose";
    type Reply = (Reply, StartVector);

    async fn execute(self, store: &Store, disk: &LocalDisk) -> Result<Self::Reply, DiskError> {
        store.extend_catch_up(disk, self.quorum).await?;
        if let Some(fence) = &self.fence {
            let starts = disk.get_registers().get_starts()?;
            if !fence.includes(&starts) {
                return Ok((Reply::Rejected(self.request.get_ballot()), starts));
            }
        }
        disk.get_registers().handle_request(self.id, self.request).await
    }
}

pub(super) enum PhaseError {
    /// A round with a ballot above this one may succeed.
    Preempted(Ballot),
    Failed(StoreError),
}

impl From<OutcomeExpired> for PhaseError {
    fn from(_: OutcomeExpired) -> Self {
        Self::Failed(StoreError::OutcomeUnknown)
    }
}

impl Store {
    /// Returns `None` if enough members answer, but fewer than `quorum` agree.
    pub(super) async fn run_read_phase(
        &self,
        id: RegisterId,
        quorum: usize,
        members: MemberSet,
    ) -> Result<Option<Payload>, StoreError> {
        let mut phase = self.start_phase(id, quorum, members, &ReadVote { id, quorum });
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
    pub(super) async fn run_proposer_phase(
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
        // While this node is paused its own disks miss starts too, so they cannot enforce a fence.
        // They get the request once another member has accepted it.
        let disks = self.map.get_members(self.map.get_set(id));
        let is_deferred = |&member: &usize| call.fence.is_some() && disks[member].node == self.node;
        let mut deferred: MemberSet = MemberSet::ALL.iter().filter(is_deferred).collect();
        if deferred == MemberSet::ALL {
            deferred = MemberSet::EMPTY;
        }
        let mut phase = self.start_phase(id, quorum, !deferred, &call);
        phase.failure_count -= deferred.len();
        while let Some((member, (reply, starts))) =
            phase.receive_reply().await.map_err(PhaseError::Failed)?
        {
            if matches!(reply, Reply::Accepted) && !deferred.is_empty() {
                phase.replies.extend(self.call_members(phase.set, deferred, &call));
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
        id: RegisterId,
        quorum: usize,
        members: MemberSet,
        call: &C,
    ) -> Phase<C::Reply> {
        let set = self.map.get_set(id);
        Phase {
            set,
            quorum,
            replies: self.call_members(set, members, call),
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
