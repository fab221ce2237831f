//! Writes one part: open, stage, commit, acknowledge. `docs/write-path.md` explains the protocol.
//!
//! `attempt` runs the protocol's steps on a `fanout` of 12 `sender`s, whose stragglers draw on the
//! node's budget, and `streams` makes the decisions about them. Afterwards, `resolve` applies the
//! rules of [`barrow_protocol::versions`] to find the attempt that won.

pub(crate) mod attempt;
pub(crate) mod body;
pub(crate) mod fanout;
pub(crate) mod records;
pub(crate) mod request;
pub(crate) mod resolve;
pub(crate) mod sender;
pub(crate) mod streams;
