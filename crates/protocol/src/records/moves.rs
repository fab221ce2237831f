//! The record that decides every move of a member. [`MoveVote`](super::MoveVote) stores it.
//!
//! One swap of it commits a move, reserves a spare for a drain, cancels a drain or suspends the
//! automatic moves, so these never race with each other.

use std::collections::{BTreeMap, BTreeSet};

use barrow_placement::ExpansionNumber;
use barrow_types::{DiskId, Membership, MoveCause, NodeId, Role, SET_SIZE, SetId};
use serde::{Deserialize, Serialize};

/// A move that has its target, but is not committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlannedMove {
    /// That of `source`.
    pub role: Role,
    pub source: DiskId,
    pub target: DiskId,
    pub cause: MoveCause,
}

/// The sets that `barrow admin create-sets` has asked for, and whose members have no disks yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SetRequest {
    pub set_count: usize,
    /// The spares that must remain beside those sets.
    pub kept_spare_count: usize,
}

/// The spares that become the members of `set`, if the expansion with `number` goes to a created set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReservedSet {
    pub number: ExpansionNumber,
    pub set: SetId,
    pub disks: [DiskId; SET_SIZE],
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
    pub set_request: SetRequest,
    pub reserved_set: Option<ReservedSet>,
    /// Only the register has these. A survey does not carry them.
    #[serde(skip)]
    pub optional: MoveFields,
}

barrow_types::optional_fields! {
    #[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
    pub struct MoveFields {
        /// The disks without a member that an operator has drained while they did not answer, and that
        /// have not answered since. Their copies of drains are given up.
        1 => pub abandoned_disks: BTreeSet<DiskId>,
    }
}

impl MoveRecord {
    /// Adds the committed moves that a reset has erased from this record. Its plans may then be
    /// outdated too, so they end.
    pub fn restore_moves(&mut self, known: &Membership) {
        if self.membership.merge_membership(known) {
            (self.drains, self.set_request, self.reserved_set) = Default::default();
        }
    }

    /// Returns the nodes that the record names.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        let moved = self.membership.list_moves().flat_map(|entry| [entry.source, entry.target]);
        let drained = self.drains.values().flat_map(|drain| [drain.source, drain.target]);
        let reserved = self.reserved_set.iter().flat_map(|reserved| reserved.disks);
        let disks = moved.chain(drained).chain(reserved);
        disks.map(|disk| disk.node).chain(self.drained_nodes.iter().copied())
    }

    /// Gives the member to the target, and ends any drain of the source.
    pub fn commit_move(&mut self, PlannedMove { role, source, target, cause }: PlannedMove) {
        self.drains.remove(&source);
        self.membership.add_move(role, source, target, cause);
    }

    /// Ends the reservation `reserved`, if the record still has it. `has_number` tells whether a created
    /// set has irrevocably got its expansion number, or added nodes have.
    pub fn settle_reserved_set(&mut self, reserved: &ReservedSet, has_number: bool) {
        if self.reserved_set.take_if(|current| current == reserved).is_none() || !has_number {
            return;
        }
        self.set_request.set_count = self.set_request.set_count.saturating_sub(1);
        for (member, disk) in reserved.disks.into_iter().enumerate() {
            let role = Role { set: reserved.set, member, epoch: 0 };
            self.membership.add_move(role, disk, disk, MoveCause::NewSet);
        }
    }

    /// Returns whether an operator has given up all files of `disk`, which has got no member since.
    pub fn is_abandoned(&self, disk: DiskId) -> bool {
        self.optional.abandoned_disks.contains(&disk)
            && self.membership.find_disk_move(disk).is_none_or(|entry| entry.target != disk)
    }

    /// Returns whether a drain or a new set has reserved `disk`.
    pub fn is_reserved(&self, disk: DiskId) -> bool {
        self.find_reservation(disk).is_some()
            || self.reserved_set.is_some_and(|reserved| reserved.disks.contains(&disk))
    }

    /// Returns the drain that has reserved `target`.
    pub fn find_reservation(&self, target: DiskId) -> Option<&PlannedMove> {
        self.drains.values().find(|drain| drain.target == target)
    }
}
