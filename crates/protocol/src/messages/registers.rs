//! The consensus protocol of the registers.

use std::time::Duration;

use barrow_consensus::{Quorums, Reply, Request, StartVector, Vote};
use barrow_types::{READ_QUORUM, RegisterId, SET_SIZE, WRITE_QUORUM};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::DiskCall;

#[derive(Serialize, Deserialize)]
pub struct ReadRevocations {
    pub known_digest: Option<[u8; 32]>,
}

#[derive(Serialize, Deserialize)]
pub struct RevocationCopy {
    /// Whether the copy counts toward a quorum.
    pub is_voting: bool,
    /// Empty if the register is, or if it has `known_digest`.
    pub body: Bytes,
}

impl DiskCall for ReadRevocations {
    const METHOD: &str = "access.revocations";
    /// The survivors of a lost set still tell who may not reset it.
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = RevocationCopy;
}

pub const QUORUMS: Quorums =
    Quorums { member_count: SET_SIZE, read: READ_QUORUM, write: WRITE_QUORUM };

#[derive(Serialize, Deserialize)]
pub struct ReadVote {
    pub id: RegisterId,
    pub quorum: usize,
}

impl DiskCall for ReadVote {
    const METHOD: &str = "register.read";
    /// A disk that cannot store what it lacks votes in a read quorum.
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = (Vote, StartVector);
}

#[derive(Serialize, Deserialize)]
pub struct Propose {
    pub id: RegisterId,
    pub quorum: usize,
    pub request: Request,
    /// If set, a member that knows of a later start rejects the request.
    pub fence: Option<StartVector>,
}

impl DiskCall for Propose {
    const METHOD: &str = "register.propose";
    type Reply = (Reply, StartVector);
}

/// A ticket that is not polled for this long leaves its queue.
pub const TICKET_LIFETIME: Duration = Duration::from_secs(2);

/// Joins, stays in or leaves the queue of a contended register's proposers. It needs no I/O, and
/// cluster version 4.
#[derive(Serialize, Deserialize)]
pub struct PollProposerQueue {
    pub id: RegisterId,
    /// Random.
    pub ticket: u64,
    /// An urgent ticket overtakes the waiting ones that are not.
    pub is_urgent: bool,
    pub is_finished: bool,
}

impl DiskCall for PollProposerQueue {
    const METHOD: &str = "register.poll_queue";
    const TIMEOUT: Duration = TICKET_LIFETIME;
    const ALLOWS_CATCHING_UP: bool = true;
    /// The number of proposers ahead of `ticket`.
    type Reply = u32;
}
