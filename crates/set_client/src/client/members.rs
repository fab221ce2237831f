//! The one lookup from a member to the disk that has it now.

use std::sync::Arc;

use barrow_placement::ClusterMap;
use barrow_protocol::envelope::AddressEpochs;
use barrow_types::{DiskId, MemberIndex, Membership, MoveEpoch, SET_SIZE, SetId};

use super::SetClient;

/// The disks of one set at one epoch.
pub struct Members {
    pub disks: [DiskId; SET_SIZE],
    pub(crate) names: [String; SET_SIZE],
    pub membership: Arc<Membership>,
    epochs: [MoveEpoch; SET_SIZE],
}

impl Members {
    pub(crate) fn new(map: &ClusterMap, membership: &Arc<Membership>, set: SetId) -> Self {
        let disks = map.resolve_members(set, membership);
        let get_epoch =
            |member| membership.find_member_move(set, member).map_or(0, |latest| latest.epoch);
        Self {
            disks,
            names: disks.map(|disk| map.get_disk_name(disk)),
            membership: membership.clone(),
            epochs: std::array::from_fn(get_epoch),
        }
    }

    fn get_set_epoch(&self) -> MoveEpoch {
        self.epochs.into_iter().max().unwrap_or(0)
    }

    pub(crate) fn get_address_epochs(&self, member: MemberIndex) -> AddressEpochs {
        AddressEpochs { set: self.get_set_epoch(), member: self.epochs[member] }
    }
}

impl SetClient {
    /// All calls whose replies form one quorum must use one result of this. Otherwise a disk that
    /// has lost its member could count beside disks that know of that move.
    pub fn get_members(&self) -> Arc<Members> {
        self.members.read().clone()
    }

    /// Returns the disks by member.
    pub fn get_disks(&self) -> [DiskId; SET_SIZE] {
        self.members.read().disks
    }

    pub fn get_disk(&self, member: MemberIndex) -> DiskId {
        self.members.read().disks[member]
    }

    /// Returns the disks that may still have shards of `member`, the latest first.
    pub fn list_former_disks(&self, member: MemberIndex) -> Vec<DiskId> {
        self.members.read().membership.list_former_disks(self.id, member)
    }

    pub(crate) fn set_members(&self, members: Members) {
        let epoch = members.get_set_epoch();
        let previous = std::mem::replace(&mut *self.members.write(), Arc::new(members));
        if previous.get_set_epoch() != epoch {
            self.forget_refusals();
        }
    }
}
