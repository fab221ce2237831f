//! The bounds of one check.

use barrow_consensus::Quorums;

use crate::client::{Operation, Script};
use crate::member::Loss;

/// A safeguard that the model removes, to show that the check depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    MinorityWriteQuorum,
    WriteQuorumEqualsReadQuorum,
    AcceptIgnoresPromise,
    CopiesVote,
    RefusalOnlyReads,
    TimeoutIsDefinite,
    RetryAfterExpiry,
    ReadsAlwaysWriteBack,
    NoCatchUp,
    NoBlankMarker,
    NoStartVectors,
    ReadCatchUpPermitsWrites,
    CommitMarkWithoutQuorum,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub quorums: Quorums,
    pub scripts: Vec<Script>,
    pub log_capacity: usize,
    /// Each may strike any member, in this order.
    pub losses: Vec<Loss>,
    /// The most members that have lost state and not caught up yet.
    pub concurrent_loss_limit: usize,
    /// The most anti-entropy merges between voting members.
    pub copy_count: usize,
    /// Whether it is a violation if a member rejects the first client.
    pub forbids_rejections: bool,
    pub weakening: Option<Weakening>,
}

impl Scenario {
    pub fn new(quorums: Quorums, scripts: impl Into<Vec<Script>>) -> Self {
        Self {
            quorums,
            scripts: scripts.into(),
            log_capacity: 8,
            losses: Vec::new(),
            concurrent_loss_limit: 1,
            copy_count: 0,
            forbids_rejections: false,
            weakening: None,
        }
    }

    pub fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    pub fn get_required_count(&self, operation: Operation) -> usize {
        match (operation, self.weakening) {
            (Operation::Read, _) | (_, Some(Weakening::WriteQuorumEqualsReadQuorum)) => {
                self.quorums.read
            }
            (_, Some(Weakening::MinorityWriteQuorum)) => self.quorums.member_count / 2,
            _ => self.quorums.write,
        }
    }

    /// A read quorum does not mask state loss, so a plain read may return a change that was never
    /// acknowledged and that a later loss erases.
    pub fn is_result_durable(&self, client: usize) -> bool {
        self.scripts[client].operation != Operation::Read || self.losses.is_empty()
    }
}
