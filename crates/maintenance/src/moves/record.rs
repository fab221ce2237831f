//! Reads and changes the move record, by the rules of [`MoveVote`].

use std::pin::pin;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    MOVE_QUORUM, MOVE_VOTERS, MOVES_REGISTER, MoveBallot, MoveRecord, MoveVote, MoveVotes,
};
use barrow_runtime::Worker;
use barrow_set_client::{Retry, SetClient};
use barrow_types::{MemberSet, SetGeneration, SetId};
use futures::StreamExt;
use futures::channel::mpsc;
use tokio::time::sleep;

use super::commands::PLANNING_TIMEOUT;
use crate::administration::Administration;

/// A read waits this long for the third voter, and for another node's round to end.
const READ_DELAY: Duration = Duration::from_millis(100);

type Voters = [SetClient; MOVE_VOTERS.len()];
type VoteReply = (usize, Result<MoveVote, StoreError>);

enum Location {
    /// Set 0, while the cluster has fewer than three sets.
    Single(SetClient),
    Shared(Voters),
}

/// Returns the sets that store the move record of a cluster with `set_count` active sets, and how
/// many of them a change needs.
pub(super) fn select_voters(set_count: usize) -> (&'static [SetId], usize) {
    match set_count >= MOVE_VOTERS.len() {
        true => (&MOVE_VOTERS, MOVE_QUORUM),
        false => (&MOVE_VOTERS[..1], 1),
    }
}

impl Administration {
    /// Returns a durable value that has every change from before the call, and adopts it.
    pub(crate) async fn read_move_record(&self) -> Result<MoveRecord, StoreError> {
        let known = self.cluster.get_membership();
        let record = match self.locate_record().await? {
            Location::Shared(voters) => self.read_shared_record(&voters).await?,
            Location::Single(set) => {
                let mut vote: MoveVote = set.read_durable_register(MOVES_REGISTER).await?;
                vote.find_unshared_record().cloned()
            }
        };
        // After a reset, the nodes' labels may have moves that the record lacks.
        let is_complete = |it: &MoveRecord| !it.membership.clone().merge_membership(&known);
        match record.filter(is_complete) {
            Some(record) => {
                self.cluster.adopt_move_record(&record);
                Ok(record)
            }
            None => self.change_move_record(|_| ()).await,
        }
    }

    /// Applies `change` in one swap, adopts the result and returns it. `change` must be idempotent,
    /// because it can meet its own result.
    pub(super) async fn change_move_record(
        &self,
        change: impl Fn(&mut MoveRecord) + Send + Sync,
    ) -> Result<MoveRecord, StoreError> {
        let known = self.cluster.get_membership();
        let change = |record: &mut MoveRecord| {
            record.restore_moves(&known);
            change(record);
            record.clone()
        };
        let mut retry = Retry::new(&self.cluster.environment, "deciding moves", PLANNING_TIMEOUT);
        let mut counter = 0;
        loop {
            let record = match self.locate_record().await? {
                Location::Shared(voters) => self.run_round(&voters, &mut counter, change).await?,
                Location::Single(set) => {
                    let change = |vote: &mut MoveVote| Ok(vote.find_unshared_record().map(change));
                    set.change_register(MOVES_REGISTER, change).await?
                }
            };
            if let Some(record) = record {
                self.cluster.adopt_move_record(&record);
                return Ok(record);
            }
            retry.wait_for_next_attempt(StoreError::Contended).await?;
        }
    }

    /// Returns whether this node must run the mover. Set 1 stands in while set 0 has no live disk.
    pub(super) async fn is_mover(&self, worker: &Worker) -> bool {
        let (voters, _) = select_voters(self.cluster.count_active_sets());
        let first = self.cluster.get_set(voters[0]);
        first.is_coordinated_locally(worker).await
            || (voters.len() > 1
                && self.cluster.get_set(voters[1]).is_coordinated_locally(worker).await
                && !first.has_live_member(MemberSet::ALL).await)
    }

    async fn locate_record(&self) -> Result<Location, StoreError> {
        let has_voters = || self.cluster.count_active_sets() >= MOVE_VOTERS.len();
        let first = self.cluster.get_set(MOVE_VOTERS[0]);
        if !has_voters() {
            // The register of a successor cannot show that the record is shared.
            self.cluster.refresh_map_from(&first).await?;
        }
        Ok(match has_voters() {
            true => Location::Shared(MOVE_VOTERS.map(|id| self.cluster.get_set(id))),
            false => Location::Single(first),
        })
    }

    /// Returns `None` if a round must settle the record, or give it to a voter that has none.
    async fn read_shared_record(&self, voters: &Voters) -> Result<Option<MoveRecord>, StoreError> {
        for delay in [Duration::ZERO, READ_DELAY] {
            sleep(delay).await;
            let read_vote =
                |set: SetClient| async move { set.read_durable_register(MOVES_REGISTER).await };
            let mut replies = self.call_voters(voters, read_vote);
            let has_quorum = |votes: &MoveVotes| votes.list_votes().count() >= MOVE_QUORUM;
            let mut votes = collect_votes(&mut replies, has_quorum).await?;
            let mut late_replies = pin!(replies.take_until(sleep(READ_DELAY)));
            while let Some((index, reply)) = late_replies.next().await {
                votes.0[index] = reply.ok();
            }
            if votes.list_votes().any(|vote| vote.accepted.is_none()) {
                break;
            }
            if let Some(record) = votes.find_settled_record() {
                return Ok(Some(record.clone()));
            }
        }
        Ok(None)
    }

    /// Returns `None` if a voter has promised a later ballot, and raises `counter` to that one's.
    async fn run_round(
        &self,
        voters: &Voters,
        counter: &mut u64,
        change: impl Fn(&mut MoveRecord) -> MoveRecord,
    ) -> Result<Option<MoveRecord>, StoreError> {
        let generations = voters.each_ref().map(|set| set.generation);
        let initial =
            [SetGeneration::FIRST, self.cluster.get_retirements().get_format_generation()];
        let was_reset = generations.map(|generation| !initial.contains(&generation));
        let nonce = self.cluster.environment.generate_u64();
        let ballot = MoveBallot { generations, counter: *counter + 1, nonce };
        let find_later = |votes: &MoveVotes| {
            votes.list_votes().filter_map(|vote| vote.promised).max().filter(|&it| it > ballot)
        };

        let mut replies = self.change_votes(voters, move |vote| vote.promise_ballot(ballot));
        let is_decided = |it: &MoveVotes| {
            find_later(it).is_some() || it.choose_record(ballot, was_reset).is_some()
        };
        let mut votes = collect_votes(&mut replies, is_decided).await?;
        if let Some(record) = votes.choose_record(ballot, was_reset) {
            let record = change(&mut record.clone());
            let proposal = record.clone();
            let mut replies =
                self.change_votes(voters, move |it| it.accept_record(ballot, &proposal));
            let is_decided = |it: &MoveVotes| find_later(it).is_some() || it.is_accepted(ballot);
            votes = collect_votes(&mut replies, is_decided).await?;
            if votes.is_accepted(ballot) {
                return Ok(Some(record));
            }
        }
        *counter = find_later(&votes).unwrap_or(ballot).counter;
        Ok(None)
    }

    /// Each reply has the voter's register after `change`.
    fn change_votes(
        &self,
        voters: &Voters,
        change: impl Fn(&mut MoveVote) + Clone + Send + Sync + 'static,
    ) -> mpsc::UnboundedReceiver<VoteReply> {
        self.call_voters(voters, |set| {
            let change = change.clone();
            let change_vote = move |vote: &mut MoveVote| {
                change(vote);
                Ok(vote.clone())
            };
            async move { set.change_register(MOVES_REGISTER, change_vote).await }
        })
    }

    /// The calls continue without the receiver, so that the slowest voter gets the record too.
    fn call_voters<F: Future<Output = Result<MoveVote, StoreError>> + Send + 'static>(
        &self,
        voters: &Voters,
        call_voter: impl Fn(SetClient) -> F,
    ) -> mpsc::UnboundedReceiver<VoteReply> {
        let (sender, receiver) = mpsc::unbounded();
        for (index, set) in voters.iter().enumerate() {
            let (sender, reply) = (sender.clone(), call_voter(set.clone()));
            self.cluster.environment.spawn_task(async move {
                _ = sender.unbounded_send((index, reply.await));
            });
        }
        receiver
    }
}

/// Returns the votes once `is_decided` holds for them, or else the error of a voter.
async fn collect_votes(
    replies: &mut mpsc::UnboundedReceiver<VoteReply>,
    is_decided: impl Fn(&MoveVotes) -> bool,
) -> Result<MoveVotes, StoreError> {
    let (mut votes, mut last_error) = (MoveVotes::default(), StoreError::Contended);
    while !is_decided(&votes) {
        match replies.next().await.ok_or(last_error.clone())? {
            (index, Ok(vote)) => votes.0[index] = Some(vote),
            (_, Err(error)) => last_error = error,
        }
    }
    Ok(votes)
}
