//! The read that takes one round and writes nothing.

use crate::quorum::Tally;
use crate::{Ballot, StartVector, Value, Vote};

/// Collects votes until enough members have voted for the same ballot.
///
/// That ballot's value is committed, and every later commit that finished before the read began
/// would have shown in one of the votes. If the votes disagree, the caller tries again or lets a
/// [`Proposer`](crate::Proposer) write the value back.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadRound {
    required_count: usize,
    tally: Tally<Ballot>,
}

impl ReadRound {
    pub fn new(required_count: usize) -> Self {
        Self { required_count, tally: Tally::default() }
    }

    /// Returns the register's value if `vote` completes the quorum.
    pub fn handle_vote<P>(
        &mut self,
        member: usize,
        starts: &StartVector,
        vote: Vote<P>,
    ) -> Option<Value<P>> {
        let Vote::Accepted(proposal) = vote else { return None };
        self.tally.add_reply(member, starts, proposal.ballot);
        (self.tally.count_replies(&proposal.ballot) >= self.required_count)
            .then_some(proposal.value)
    }
}
