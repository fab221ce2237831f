//! The disks that have the members now: those of the map, with the moves applied.

use barrow_types::{DiskId, Membership, Role, SET_SIZE, SetId};

use crate::map::ClusterMap;

impl ClusterMap {
    /// Returns the disk of each member of `set`. It may be on a node of a later expansion. The map
    /// may lack `set` if `membership` has all its members.
    pub fn resolve_members(&self, set: SetId, membership: &Membership) -> [DiskId; SET_SIZE] {
        std::array::from_fn(|member| {
            let latest = membership.find_member_move(set, member);
            latest.map_or_else(|| self.get_members(set)[member], |latest| latest.target)
        })
    }

    /// Returns `None` for a disk without a member. The set may be one of a later expansion.
    pub fn resolve_role(&self, disk: DiskId, membership: &Membership) -> Option<Role> {
        let role = match membership.find_disk_move(disk) {
            Some(latest) => (latest.target == disk).then(|| latest.get_role())?,
            None => {
                let (set, member) = self.contains_disk(disk).then(|| self.locate_disk(disk))?;
                Role { set, member, epoch: 0 }
            }
        };
        let latest = membership.find_member_move(role.set, role.member);
        latest.is_none_or(|latest| latest.target == disk).then_some(role)
    }
}
