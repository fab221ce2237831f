//! One replicated register (CASPaxos), without I/O.
//!
//! Each member keeps an [`AcceptorState`]. A [`Proposer`] changes the register in a prepare phase
//! and an accept phase, and a [`ReadRound`] reads a settled register in one phase without writing.
//! The caller moves the messages, makes acceptor state durable before it replies, and chooses
//! ballots and timeouts. The store and the model checks drive this same code.
//!
//! Three additions to CASPaxos make retries and lost state safe:
//!
//! - A [`Value`] has an outcome log, so a retried change takes effect at most once.
//! - A member that starts [merges](AcceptorState::merge) its peers' state before it votes.
//! - Replies carry a [`StartVector`], so a quorum never counts a reply that its sender may have
//!   forgotten since.

mod acceptor;
mod ballot;
mod proposer;
mod quorum;
mod read;
mod value;

pub use acceptor::{AcceptorState, Reply, Request, Vote};
pub use ballot::Ballot;
pub use proposer::{Commit, Progress, Proposer};
pub use quorum::{Quorums, StartNumber, StartVector, Tally};
pub use read::ReadRound;
pub use value::{IndexEntry, OutcomeExpired, Payload, Proposal, Value};
