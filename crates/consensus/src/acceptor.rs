//! One member's copy of a register.

use serde::{Deserialize, Serialize};

use crate::{Ballot, Payload, Proposal};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request<P = Payload> {
    Prepare(Ballot),
    Accept(Proposal<P>),
}

impl<P> Request<P> {
    pub fn get_ballot(&self) -> Ballot {
        match self {
            Self::Prepare(ballot) => *ballot,
            Self::Accept(proposal) => proposal.ballot,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply<P = Payload> {
    /// Carries the highest proposal that the member holds.
    Promised(Proposal<P>),
    Accepted,
    /// Carries the higher ballot that the member has promised.
    Rejected(Ballot),
}

/// A member's reply to a one-round read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Vote<P = Payload> {
    Accepted(Proposal<P>),
    /// The member holds a copy of a proposal that it could not have accepted.
    Abstained,
}

/// The durable state of one member. It must be synced before a reply that depends on it is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptorState<P = Payload> {
    /// Never below `accepted.ballot`.
    pub promised: Ballot,
    pub accepted: Proposal<P>,
    /// Whether `accepted` came from a peer instead of from its proposer.
    pub is_copied: bool,
}

impl<P: Clone> AcceptorState<P> {
    /// A repeated request gets the same reply, unless a higher ballot has arrived in between.
    pub fn handle_request(&mut self, request: Request<P>) -> Reply<P> {
        if request.get_ballot() < self.promised {
            return Reply::Rejected(self.promised);
        }
        self.promised = request.get_ballot();
        match request {
            Request::Prepare(_) => Reply::Promised(self.accepted.clone()),
            Request::Accept(proposal) => {
                self.accepted = proposal;
                self.is_copied = false;
                Reply::Accepted
            }
        }
    }

    /// Takes over the promise and the proposal of `peer` where they are higher.
    pub fn merge(&mut self, peer: Self) {
        self.promised = self.promised.max(peer.promised);
        if peer.accepted.ballot > self.accepted.ballot {
            self.accepted = peer.accepted;
            self.is_copied = true;
        }
    }

    /// Returns the ballot that this member counts toward in a one-round read.
    ///
    /// A copy at the promised ballot is equivalent to an accept request that arrived late. A copy
    /// below it is not: the member has told a later proposer that it would not accept that value.
    /// A commit mark needs no further acceptance.
    pub fn get_voted_ballot(&self) -> Option<Ballot> {
        let ballot = self.accepted.ballot;
        (!self.is_copied || ballot == self.promised || ballot.is_commit_mark()).then_some(ballot)
    }

    pub fn into_vote(self) -> Vote<P> {
        match self.get_voted_ballot() {
            Some(_) => Vote::Accepted(self.accepted),
            None => Vote::Abstained,
        }
    }
}
