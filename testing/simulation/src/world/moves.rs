//! Follows the moves of members, so that every check looks at the drives that have them now.

use std::time::Duration;

use barrow_node::Node;
use barrow_types::{Membership, NodeId, SetId};
use tokio::time::Instant;

use super::{StateLoss, World};

pub const SPARES_PER_NODE: usize = 2;

impl World {
    /// Restarts every node with its spares, and with `spare_delay`.
    pub fn enable_spares(&self, spare_delay: Duration) {
        self.has_had_faults.set(true);
        self.spare_delay.set(Some(spare_delay));
        self.list_installed_nodes().iter().for_each(|&node| self.restart_node(node));
    }

    pub fn has_spares(&self) -> bool {
        self.spare_delay.get().is_some()
    }

    /// Ends the process of `node` for good.
    pub fn destroy_node(&self, node: NodeId) {
        self.dead_nodes.borrow_mut().insert(node);
        self.kill_node(node);
    }

    pub fn is_destroyed(&self, node: NodeId) -> bool {
        self.dead_nodes.borrow().contains(&node)
    }

    /// Returns the moves that any node has learned of.
    pub fn get_membership(&self) -> Membership {
        self.membership.borrow().clone()
    }

    /// Reports each move as soon as `node` adopts it, which is before its target can open.
    pub(super) fn watch_membership(&self, node: &Node) {
        let mut changes = node.cluster.subscribe_to_membership();
        let reported = self.membership.clone();
        tokio::spawn(async move {
            while changes.changed().await.is_ok() {
                let known = changes.borrow_and_update().clone();
                reported.send_if_modified(|reported| reported.merge_membership(&known));
            }
        });
    }

    /// Applies the reported moves to the sets. To the checks, each is a loss of its member's state.
    pub async fn follow_moves(&self) -> ! {
        let mut changes = self.membership.subscribe();
        loop {
            changes.changed().await.expect("the world has the sender");
            let membership = self.get_membership();
            while membership.has_all_members(SetId(self.sets.len() as u32)) {
                let set = self.sets.append_set();
                let disks = self.parameters.map.resolve_members(set.id, &membership);
                tracing::info!(set = set.id.0, ?disks, "a set has been created");
                for (member, disk) in (0..).zip(disks) {
                    set.disks.replace_item(member, disk);
                    set.drives.replace_item(member, self.drives[&disk].clone());
                }
            }
            for set in &self.sets {
                let disks = self.parameters.map.resolve_members(set.id, &membership);
                let moved = (0..).zip(disks).filter(|&(member, disk)| set.disks[member] != disk);
                for (member, disk) in moved {
                    tracing::info!(set = set.id.0, member, ?disk, "a member has moved");
                    self.drives[&disk].succeed_drive(&set.drives[member]);
                    set.disks.replace_item(member, disk);
                    set.drives.replace_item(member, self.drives[&disk].clone());
                    let loss = StateLoss { time: Instant::now(), member, recovery: None };
                    set.state_losses.lock().push(loss);
                }
            }
        }
    }
}
