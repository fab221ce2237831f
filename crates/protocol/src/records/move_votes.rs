//! Stores the [`MoveRecord`] on three sets, so that members can move while any one of them is down.
//!
//! This is Paxos, whose acceptors are the registers of the first three sets. A proposer gets the
//! promises of two, changes the latest value among them, and has two accept the result.
//!
//! - A cluster with fewer sets keeps the record on set 0 alone, without ballots. The first promise
//!   of set 0 ends that, so every round needs that set until a voter has accepted a ballot.
//! - A reset erases a voter's register. Until it has accepted a ballot again, it counts only beside
//!   both others. Its lost promises are void, because ballots are ordered by generations first.
//!
//! `crates/protocol/tests/model/move_votes.rs` checks these rules.

use barrow_consensus::IndexEntry;
use barrow_types::encoding::Versioned;
use barrow_types::optional_fields::OptionalFields;
use barrow_types::{RegisterId, SetGeneration, SetId};
use serde::{Deserialize, Serialize};

use super::MoveRecord;
use super::register::RegisterRecord;

/// The id is not a hash, so no bucket or object key has it.
pub const MOVES_REGISTER: RegisterId = RegisterId(*b"..moves of members between disks");
pub const MOVE_VOTERS: [SetId; 3] = [SetId(0), SetId(1), SetId(2)];
pub const MOVE_QUORUM: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MoveBallot {
    /// Those of the voters that the proposer calls.
    pub generations: [SetGeneration; MOVE_VOTERS.len()],
    pub counter: u64,
    /// Random.
    pub nonce: u64,
}

/// The register of one voter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MoveVote {
    pub promised: Option<MoveBallot>,
    pub accepted: Option<MoveBallot>,
    pub record: MoveRecord,
}

impl Versioned for MoveVote {
    const FORMAT_NAME: &str = "vote on moves";
    const FORMAT_VERSION: u8 = 1;

    fn get_optional_fields(&self) -> Option<&dyn OptionalFields> {
        Some(&self.record.optional)
    }

    fn get_optional_fields_mut(&mut self) -> Option<&mut dyn OptionalFields> {
        Some(&mut self.record.optional)
    }
}

impl RegisterRecord for MoveVote {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}

impl MoveVote {
    /// Returns the record of set 0, unless three sets have begun to share it.
    pub fn find_unshared_record(&mut self) -> Option<&mut MoveRecord> {
        self.promised.is_none().then_some(&mut self.record)
    }

    /// Changes nothing if a later ballot has been promised.
    pub fn promise_ballot(&mut self, ballot: MoveBallot) {
        self.promised = self.promised.max(Some(ballot));
    }

    /// Changes nothing if a later ballot has been promised.
    pub fn accept_record(&mut self, ballot: MoveBallot, record: &MoveRecord) {
        if self.promised <= Some(ballot) {
            *self = Self { promised: Some(ballot), accepted: Some(ballot), record: record.clone() };
        }
    }
}

/// The registers of the voters that have answered, by set id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MoveVotes(pub [Option<MoveVote>; MOVE_VOTERS.len()]);

impl MoveVotes {
    pub fn list_votes(&self) -> impl Iterator<Item = &MoveVote> {
        self.0.iter().flatten()
    }

    /// Returns the current record, if a quorum has accepted it and has promised nothing since. After
    /// such a promise, the third voter could have a plan that would take effect long after its survey.
    pub fn find_settled_record(&self) -> Option<&MoveRecord> {
        let list_settled =
            || self.list_votes().filter(|it| it.accepted.is_some() && it.accepted == it.promised);
        let has_quorum = |vote: &&MoveVote| {
            list_settled().filter(|other| other.accepted == vote.accepted).count() >= MOVE_QUORUM
        };
        list_settled().find(has_quorum).map(|vote| &vote.record)
    }

    /// Returns the record that `ballot` must continue, if enough voters have promised it. `was_reset`
    /// tells by set id which voters are successors.
    pub fn choose_record(
        &self,
        ballot: MoveBallot,
        was_reset: [bool; MOVE_VOTERS.len()],
    ) -> Option<&MoveRecord> {
        let promises =
            self.0.each_ref().map(|it| it.as_ref().filter(|it| it.promised == Some(ballot)));
        let has_history = |(vote, was_reset): &(&Option<&MoveVote>, bool)| {
            vote.is_some_and(|vote| vote.accepted.is_some() || !was_reset)
        };
        let has_quorum = promises.iter().zip(was_reset).filter(has_history).count() >= MOVE_QUORUM
            || promises.iter().all(Option::is_some);
        let accepted = promises.into_iter().flatten().filter(|vote| vote.accepted.is_some());
        let latest = accepted.max_by_key(|vote| vote.accepted).or(promises[0]);
        latest.filter(|_| has_quorum).map(|vote| &vote.record)
    }

    pub fn is_accepted(&self, ballot: MoveBallot) -> bool {
        self.list_votes().filter(|vote| vote.accepted == Some(ballot)).count() >= MOVE_QUORUM
    }
}
