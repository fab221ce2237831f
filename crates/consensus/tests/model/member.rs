//! A member of the modelled set, with its life cycle.

use barrow_consensus::{AcceptorState, StartVector};

use crate::client::History;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Loss {
    /// The member returns to its initial state and cannot tell.
    Rollback,
    /// The member loses everything and knows that it is blank.
    Wipe,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Status {
    #[default]
    Voting,
    /// Has no start number yet.
    Starting,
    /// `merged_peers` is sorted.
    Merging { merged_peers: Vec<usize> },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Member {
    pub acceptor: AcceptorState<History>,
    pub starts: StartVector,
    pub is_blank: bool,
    pub status: Status,
    /// The peers that this member has not merged since its latest start, in ascending order.
    pub unmerged_peers: Vec<usize>,
}

impl Member {
    pub fn from_loss(loss: Loss) -> Self {
        Self { is_blank: loss == Loss::Wipe, status: Status::Starting, ..Self::default() }
    }

    pub fn is_voting(&self) -> bool {
        self.status == Status::Voting
    }
}
