//! The register on [`DECIDING_SET`](super::DECIDING_SET) that decides every move of a member.
//!
//! One swap of it commits a move, reserves a spare for a drain, cancels a drain or suspends the
//! automatic moves, so these never race with each other.

use std::collections::{BTreeMap, BTreeSet};

use barrow_consensus::IndexEntry;
use barrow_types::encoding::Versioned;
use barrow_types::{DiskId, Membership, MoveCause, NodeId, RegisterId, Role};
use serde::{Deserialize, Serialize};

use super::register::RegisterRecord;

/// The id is not a hash, so no bucket or object key has it.
pub const MOVES_REGISTER: RegisterId = RegisterId(*b"..moves of members between disks");

/// A move that has its target, but is not committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlannedMove {
    /// That of `source`.
    pub role: Role,
    pub source: DiskId,
    pub target: DiskId,
    pub cause: MoveCause,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MoveRecord {
    pub membership: Membership,
    /// By source. Each target copies its source's shards, and no other move may take it.
    pub drains: BTreeMap<DiskId, PlannedMove>,
    /// The nodes that an operator has drained. No member moves to them.
    pub drained_nodes: BTreeSet<NodeId>,
    /// The drained nodes that are gone for good. No node calls them or reports them.
    pub removed_nodes: BTreeSet<NodeId>,
    /// Whether only an operator's drains move members.
    pub is_suspended: bool,
}

impl Versioned for MoveRecord {
    const FORMAT_NAME: &str = "move record";
    const FORMAT_VERSION: u8 = 1;
}

impl RegisterRecord for MoveRecord {
    fn get_index_entries(&self) -> Vec<IndexEntry> {
        Vec::new()
    }
}

impl MoveRecord {
    /// Gives the member to the target, and ends any drain of the source.
    pub fn commit_move(&mut self, PlannedMove { role, source, target, cause }: PlannedMove) {
        self.drains.remove(&source);
        self.membership.add_move(role, source, target, cause);
    }

    /// Returns the drain that has reserved `target`.
    pub fn find_reservation(&self, target: DiskId) -> Option<&PlannedMove> {
        self.drains.values().find(|drain| drain.target == target)
    }
}
