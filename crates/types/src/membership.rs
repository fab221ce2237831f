//! Which members have moved away from the disks that the cluster map gives them.
//!
//! A *member* is one of the 12 positions of a set. A *move* gives it to another disk, which starts
//! without state, like a disk that was replaced in its bay. `docs/design/moves.md` has the protocol.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{DiskId, MemberIndex, SET_SIZE, SetId};

/// Numbers the moves of a cluster from 1. The epoch of a member or of a set is the number of its
/// latest move, or 0 if it has had none.
pub type MoveEpoch = u32;

/// The member that a disk is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Role {
    pub set: SetId,
    pub member: MemberIndex,
    /// The move that gave the member to this disk.
    pub epoch: MoveEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MoveCause {
    /// The disk was out of service, slow or failing, while its node answered.
    DiskFault,
    /// The disk's node did not answer.
    NodeOutage,
    /// An operator has drained the disk.
    Drain,
    /// Another disk gives the set a better tolerance for the loss of a node or rack, or replaces a
    /// full disk that is smaller than its peers.
    Tolerance,
    /// `barrow admin create-sets` needs the disk for a new set, or has given it a member of one.
    NewSet,
    /// An operator has drained the source while it did not answer, and so has given up its files. It
    /// replaces an earlier cause of the same move, so it must compare greater.
    Abandonment,
    /// The source has since been emptied, and has become the target of a drain. So it lacks its member's
    /// files, but may have copies of any other's. It replaces every other cause.
    Reuse,
}

impl MoveCause {
    /// Returns whether the source becomes a spare by itself. After any other cause, it does so only
    /// once an operator has replaced or emptied it.
    pub fn is_source_reusable(self) -> bool {
        matches!(self, Self::NodeOutage | Self::Tolerance | Self::NewSet)
    }

    /// Returns whether an operator has asked for the move, so that no suspension applies to it.
    pub fn is_requested(self) -> bool {
        matches!(self, Self::Drain | Self::NewSet | Self::Abandonment)
    }
}

/// Later moves compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Move {
    pub epoch: MoveEpoch,
    pub set: SetId,
    pub member: MemberIndex,
    /// Equals `target` in the move that gives a member of a created set its first disk.
    pub source: DiskId,
    pub target: DiskId,
    pub cause: MoveCause,
}

impl Move {
    /// Returns the role that this move gives its target.
    pub fn get_role(&self) -> Role {
        Role { set: self.set, member: self.member, epoch: self.epoch }
    }
}

/// The committed moves that still matter: the latest of each member, and the latest off each disk.
///
/// Two values merge to their union, so nodes may copy them from each other in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership(BTreeSet<Move>);

impl Membership {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the latest move first.
    pub fn list_moves(&self) -> impl Iterator<Item = &Move> {
        self.0.iter().rev()
    }

    /// Returns the number of the cluster's latest move.
    pub fn get_epoch(&self) -> MoveEpoch {
        self.0.last().map_or(0, |latest| latest.epoch)
    }

    pub fn get_set_epoch(&self, set: SetId) -> MoveEpoch {
        self.list_moves().find(|entry| entry.set == set).map_or(0, |latest| latest.epoch)
    }

    pub fn find_member_move(&self, set: SetId, member: MemberIndex) -> Option<&Move> {
        self.list_moves().find(|entry| entry.set == set && entry.member == member)
    }

    /// Returns whether the moves name a disk for every member of `set`, as for any created set.
    pub fn has_all_members(&self, set: SetId) -> bool {
        (0..SET_SIZE).all(|member| self.find_member_move(set, member).is_some())
    }

    /// Returns the moves whose sources have had no member since, the latest first.
    pub fn list_departures(&self) -> impl Iterator<Item = &Move> {
        let mut later_disks = BTreeSet::new();
        // The target comes first, which excludes the first move of a created set's member.
        self.list_moves().filter(move |entry| {
            later_disks.insert(entry.target);
            later_disks.insert(entry.source)
        })
    }

    /// Returns the latest move to or from `disk`.
    pub fn find_disk_move(&self, disk: DiskId) -> Option<&Move> {
        self.list_moves().find(|entry| entry.source == disk || entry.target == disk)
    }

    /// Returns the disks that have had the member and no other since, the latest first. They may
    /// still have its shards.
    pub fn list_former_disks(&self, set: SetId, member: MemberIndex) -> Vec<DiskId> {
        if self.find_member_move(set, member).is_none() {
            return Vec::new();
        }
        let is_of_member = |entry: &&Move| entry.set == set && entry.member == member;
        self.list_departures().filter(is_of_member).map(|entry| entry.source).collect()
    }

    /// Adds a move with the next epoch. Only the register that decides moves may do so.
    pub fn add_move(&mut self, role: Role, source: DiskId, target: DiskId, cause: MoveCause) {
        let Role { set, member, .. } = role;
        self.0.insert(Move { epoch: self.get_epoch() + 1, set, member, source, target, cause });
        self.remove_obsolete_moves();
    }

    /// Returns whether the files that `disk` had of its last member are given up or erased.
    pub fn is_abandoned(&self, disk: DiskId) -> bool {
        let is_abandonment = |it: &Move| it.source == disk && it.cause >= MoveCause::Abandonment;
        self.find_disk_move(disk).is_some_and(is_abandonment)
    }

    /// Gives up the files of `disk`, if a member has left it. Only the register that decides moves may do
    /// so, and only with [`Feature::ABANDONED_DISKS`](crate::version::Feature::ABANDONED_DISKS).
    pub fn abandon_disk(&mut self, disk: DiskId) {
        self.raise_cause(disk, MoveCause::Abandonment);
    }

    /// Records that `disk` is the target of a drain, if a member has left it. The conditions of
    /// [`Self::abandon_disk`] apply.
    pub fn record_reuse(&mut self, disk: DiskId) {
        self.raise_cause(disk, MoveCause::Reuse);
    }

    /// Returns whether `disk`, which has no member, may have been the target of a drain.
    pub fn may_have_copy(&self, disk: DiskId) -> bool {
        self.find_disk_move(disk).is_none_or(|it| it.source != disk || it.cause == MoveCause::Reuse)
    }

    fn raise_cause(&mut self, disk: DiskId, cause: MoveCause) {
        let departure = self.list_departures().find(|entry| entry.source == disk).copied();
        self.0.extend(departure.map(|entry| Move { cause, ..entry }));
        self.remove_obsolete_moves();
    }

    /// Adds the moves of `other`, and returns whether that has changed anything.
    pub fn merge_membership(&mut self, other: &Self) -> bool {
        if other.0.is_subset(&self.0) {
            return false;
        }
        let previous = self.clone();
        self.0.extend(&other.0);
        self.remove_obsolete_moves();
        *self != previous
    }

    fn remove_obsolete_moves(&mut self) {
        let mut members = BTreeSet::new();
        let mut sources = BTreeSet::new();
        let relevant = self.list_moves().filter(|entry| {
            let is_latest_of_member = members.insert((entry.set, entry.member));
            let is_latest_off_source = sources.insert(entry.source);
            is_latest_of_member || is_latest_off_source
        });
        self.0 = relevant.copied().collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    /// Returns the membership after each move of one member along the nodes of `path`.
    fn move_along(path: &[u32]) -> Vec<Membership> {
        let role = Role { set: SetId(0), member: 3, epoch: 0 };
        let mut membership = Membership::default();
        let apply_move = |pair: &[u32]| {
            let [source, target] = [pair[0], pair[1]].map(create_disk);
            membership.add_move(role, source, target, MoveCause::NodeOutage);
            membership.clone()
        };
        path.windows(2).map(apply_move).collect()
    }

    fn create_disk(node: u32) -> DiskId {
        DiskId { node: NodeId(node), index: 0 }
    }

    #[test]
    fn size_does_not_grow_while_a_member_moves_between_the_same_disks() {
        let latest = move_along(&[0, 1, 0, 1, 0, 1, 2]).pop().unwrap();
        assert_eq!(latest.list_moves().count(), 2);
        assert_eq!(latest.get_set_epoch(SetId(0)), 6);
        assert_eq!(latest.list_former_disks(SetId(0), 3), [1, 0].map(create_disk));
    }

    #[test]
    fn abandonment_outlasts_a_merge_and_ends_with_the_next_member_of_its_disk() {
        let history = move_along(&[0, 1, 2, 0]);
        let mut abandoned = history[1].clone();
        [0, 2].into_iter().for_each(|node| abandoned.abandon_disk(create_disk(node)));
        assert!(!abandoned.merge_membership(&history[1]));
        assert_eq!(
            [0, 1, 2].map(|it| abandoned.is_abandoned(create_disk(it))),
            [true, false, false]
        );
        assert_eq!(abandoned.list_former_disks(SetId(0), 3), [1, 0].map(create_disk));
        let mut merged = history[1].clone();
        assert!(merged.merge_membership(&abandoned) && merged == abandoned);
        merged.merge_membership(&history[2]);
        assert!(!merged.is_abandoned(create_disk(0)));
    }

    #[test]
    fn reuse_outlasts_an_abandonment() {
        let (mut membership, disk) = (move_along(&[0, 1]).remove(0), create_disk(0));
        assert!(!membership.may_have_copy(disk) && membership.may_have_copy(create_disk(2)));
        membership.record_reuse(disk);
        membership.abandon_disk(disk);
        assert!(membership.may_have_copy(disk) && membership.is_abandoned(disk));
        assert_eq!(membership.list_moves().count(), 1);
    }

    #[test]
    fn merge_of_two_states_gives_the_later_one_in_either_order() {
        let history = move_along(&[0, 1, 0, 2, 1, 0, 1]);
        for (first_index, first) in history.iter().enumerate() {
            for (second_index, second) in history.iter().enumerate() {
                let mut merged = first.clone();
                assert_eq!(merged.merge_membership(second), second_index > first_index);
                assert_eq!(merged, history[first_index.max(second_index)]);
            }
        }
    }
}
