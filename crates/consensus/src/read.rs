//! The read that takes one round and writes nothing.

use crate::quorum::Tally;
use crate::{Ballot, Payload, Proposal, StartVector, Value, Vote};

/// Collects votes until enough members have voted for the same ballot, or for ballots up to a commit
/// mark.
///
/// That ballot's value is committed, and every later commit that finished before the read began
/// would have shown in one of the votes. If the votes disagree, the caller tries again or lets a
/// [`Proposer`](crate::Proposer) write the value back.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadRound<P = Payload> {
    required_count: usize,
    tally: Tally<Ballot>,
    /// The highest among the votes.
    commit_mark: Option<Proposal<P>>,
}

impl<P> ReadRound<P> {
    pub fn new(required_count: usize) -> Self {
        Self { required_count, tally: Tally::default(), commit_mark: None }
    }

    /// Returns the register's value if `vote` completes the quorum.
    pub fn handle_vote(
        &mut self,
        member: usize,
        starts: &StartVector,
        vote: Vote<P>,
    ) -> Option<Value<P>> {
        let Vote::Accepted(proposal) = vote else { return None };
        let Self { required_count, tally, commit_mark } = self;
        let ballot = proposal.ballot;
        tally.add_reply(member, starts, ballot);
        if tally.count_replies(&ballot) >= *required_count {
            return Some(proposal.value);
        }
        if ballot.is_commit_mark() && commit_mark.as_ref().is_none_or(|it| it.ballot < ballot) {
            *commit_mark = Some(proposal);
        }
        let has_quorum = |mark: &mut Proposal<P>| {
            let ballots = tally.list_members().filter_map(|member| tally.get_reply(member));
            ballots.filter(|&&ballot| ballot <= mark.ballot).count() >= *required_count
        };
        commit_mark.take_if(has_quorum).map(|mark| mark.value)
    }
}
