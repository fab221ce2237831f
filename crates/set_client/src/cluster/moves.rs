//! Learns which members have moved to other disks.
//!
//! Safety does not depend on how soon a node learns of a move. A disk that has stored the start of
//! the move's target refuses every call from an earlier epoch, so an outdated node gets no quorum.

use std::collections::BTreeMap;
use std::sync::Arc;

use barrow_placement::ClusterMap;
use barrow_protocol::messages::ExchangeMembership;
use barrow_protocol::records::MoveRecord;
use barrow_types::{DiskId, MemberIndex, Membership, NodeId, Role, SetGeneration, SetId};
use futures::future::join_all;
use tokio::sync::watch;

use super::Cluster;
use super::growth::View;
use crate::client::members::Members;
use crate::error::CallError;

/// Returns the roles of the disks of `node` that have one, by disk index.
pub(super) fn resolve_roles(
    map: &ClusterMap,
    membership: &Membership,
    node: NodeId,
) -> BTreeMap<u16, Role> {
    let targets = membership.list_moves().map(|entry| entry.target);
    let disks = map.list_disks(node).chain(targets.filter(|target| target.node == node));
    disks.filter_map(|disk| Some((disk.index, map.resolve_role(disk, membership)?))).collect()
}

impl Cluster {
    pub fn get_membership(&self) -> Arc<Membership> {
        self.membership.borrow().clone()
    }

    pub fn subscribe_to_membership(&self) -> watch::Receiver<Arc<Membership>> {
        self.membership.subscribe()
    }

    /// From now on, this node sends each member's calls to the disk that the moves name.
    /// `membership` must have only moves that 9 disks of the deciding set have accepted.
    pub fn adopt_membership(&self, membership: &Membership) {
        let mut merged = Membership::clone(&self.get_membership());
        if !merged.merge_membership(membership) {
            return;
        }
        let mut view = self.view.write();
        merged.merge_membership(&self.get_membership());
        tracing::info!(epoch = merged.get_epoch(), "adopted moves of members");
        self.membership.send_replace(Arc::new(merged));
        self.update_members(&mut view);
    }

    /// Gives every client and every disk of this node its position in the known moves.
    pub(super) fn update_members(&self, view: &mut View) {
        let (membership, next_set) = (&self.get_membership(), view.map.get_next_set());
        if view.find_possible_set(next_set).is_none() && membership.has_all_members(next_set) {
            view.forming_set =
                Some(self.create_set_client(&view.map, next_set, SetGeneration::FIRST));
            self.replace_retired_clients(view);
        }
        let map = std::cmp::max_by_key(&view.map, &self.map, |map| map.epoch);
        let unlisted = view.configured_sets.iter().chain(&view.forming_set);
        for client in view.sets.iter().chain(unlisted).chain(view.successors.values()) {
            client.set_members(Members::new(map, membership, client.id));
        }
        view.local_roles = resolve_roles(map, membership, self.node);
    }

    /// Returns the member that this node's disk `index` has.
    pub fn find_local_role(&self, index: u16) -> Option<Role> {
        self.view.read().local_roles.get(&index).copied()
    }

    /// The inverse of [`Self::find_local_role`].
    pub fn find_local_disk(&self, set: SetId, member: MemberIndex) -> Option<(u16, Role)> {
        let view = self.view.read();
        let mut roles = view.local_roles.iter().map(|(&index, &role)| (index, role));
        roles.find(|(_, role)| role.set == set && role.member == member)
    }

    /// Returns the disks of `node` that have members, with their roles.
    pub fn list_roles(&self, node: NodeId) -> Vec<(DiskId, Role)> {
        let roles = resolve_roles(&self.get_largest_map(), &self.get_membership(), node);
        roles.into_iter().map(|(index, role)| (DiskId { node, index }, role)).collect()
    }

    /// Gives this node and `peer` the moves that either knows.
    pub async fn exchange_membership(&self, peer: NodeId) -> Result<(), CallError> {
        let call = ExchangeMembership(Membership::clone(&self.get_membership()));
        self.adopt_membership(&self.call_node(peer, &call).await?);
        Ok(())
    }

    /// Exchanges the moves with every node that answers. The others get them by gossip.
    pub async fn announce_membership(&self) {
        let nodes = self.get_largest_map().list_nodes();
        join_all(nodes.map(|node| self.exchange_membership(node))).await;
    }

    /// Returns the node that has last refused a call because it knows other moves.
    pub fn subscribe_to_address_refusals(&self) -> watch::Receiver<NodeId> {
        self.resources.address_refusals.subscribe()
    }

    /// Keeps a durable value of the move record for this node's spares, and adopts its moves.
    pub fn adopt_move_record(&self, record: &MoveRecord) {
        // The target of a drain that has ended must first know whether it has got the member.
        self.adopt_membership(&record.membership);
        *self.resources.move_record.lock() = Some(Arc::new(record.clone()));
    }

    /// Returns whether this node has learned that an operator has removed `node`.
    pub fn is_node_removed(&self, node: NodeId) -> bool {
        self.resources.is_node_removed(node)
    }

    /// Returns the nodes of the latest map that have not been removed.
    pub fn list_present_nodes(&self) -> Vec<NodeId> {
        self.get_map().list_nodes().filter(|&node| !self.is_node_removed(node)).collect()
    }

    pub fn count_present_nodes(&self) -> usize {
        let record = self.get_known_move_record();
        let removed_count = record.map_or(0, |record| record.removed_nodes.len());
        // The record may name nodes of an expansion that the map still lacks.
        self.get_map().list_nodes().len().saturating_sub(removed_count).max(1)
    }

    /// Returns the latest argument of [`Self::adopt_move_record`].
    pub fn get_known_move_record(&self) -> Option<Arc<MoveRecord>> {
        self.resources.move_record.lock().clone()
    }
}
