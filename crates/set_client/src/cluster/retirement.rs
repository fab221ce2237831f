//! Replaces the client of a set that has been retired.
//!
//! A [`SetClient`] never changes its generation, so no operation spans two. All calls of a retired
//! client fail. Requests get that client until the successor is active.

use std::sync::Arc;

use barrow_config::StoreConfig;
use barrow_placement::ClusterMap;
use barrow_protocol::messages::ExchangeRetirements;
use barrow_types::{NodeId, Retirements, SetGeneration, SetId};
use tokio::sync::watch;

use super::growth::View;
use super::{Cluster, ClusterOptions};
use crate::client::SetClient;
use crate::error::CallError;

impl Cluster {
    pub fn get_retirements(&self) -> Retirements {
        self.retirements.borrow().clone()
    }

    pub fn subscribe_to_retirements(&self) -> watch::Receiver<Retirements> {
        self.retirements.subscribe()
    }

    /// From now on, this node neither sends nor serves a message of a generation that `retirements`
    /// retires.
    pub fn adopt_retirements(&self, retirements: &Retirements) {
        if retirements.is_empty() {
            return;
        }
        let mut view = self.view.write();
        if self.retirements.send_if_modified(|known| known.merge_retirements(retirements)) {
            self.replace_retired_clients(&mut view);
        }
    }

    /// Keeps any later format from reusing the generation of the last one.
    pub fn finish_format(&self) {
        if let Some(generation) = self.get_retirements().find_unfinished_format() {
            self.adopt_retirements(&Retirements::from_format(generation, true));
        }
    }

    /// Records that the cluster has been formatted. Formats before cluster version 4 have left no
    /// entry in the retirements, and the entry of any later one outranks the one that this adds.
    pub fn record_formatted_disk(&self) {
        self.adopt_retirements(&Retirements::from_format(SetGeneration::FIRST, true));
    }

    /// Releases the calls to disks, which wait until the starting node has adopted the retirements.
    pub fn mark_retirements_loaded(&self) {
        _ = self.resources.retirements_loaded.set(());
    }

    /// Gives this node and `peer` the retirements of either.
    pub async fn exchange_retirements(&self, peer: NodeId) -> Result<(), CallError> {
        let reply = self.call_node(peer, &ExchangeRetirements(self.get_retirements())).await?;
        self.adopt_retirements(&reply);
        Ok(())
    }

    /// Like [`Self::get_set`], but also returns a successor that is pending. Only its members and
    /// the reset may use that.
    pub fn get_latest_generation(&self, id: SetId) -> SetClient {
        self.find_latest_generation(id).expect("a map of this node has the set")
    }

    /// Returns `None` for a set of an expansion that this node has yet to learn of.
    pub fn find_latest_generation(&self, id: SetId) -> Option<SetClient> {
        let view = self.view.read();
        view.successors.get(&id).cloned().or_else(|| view.find_possible_set(id))
    }

    /// Returns the configured map if that is a later epoch than [`Self::get_map`].
    pub fn get_largest_map(&self) -> Arc<ClusterMap> {
        std::cmp::max_by_key(self.get_map(), self.map.clone(), |map| map.epoch)
    }

    /// Returns a separate view for a reset, in which the `activated` successors serve already.
    pub fn create_reset_view(&self, activated: &Retirements) -> Self {
        let mut reset_view = Self::new(ClusterOptions {
            node: self.node,
            map: self.map.clone(),
            config: StoreConfig::clone(&self.config),
            environment: self.environment.clone(),
            transport: self.nodes.transport.clone(),
        });
        *reset_view.view.get_mut() = self.view.read().clone();
        reset_view.membership.send_replace(self.get_membership());
        reset_view.adopt_retirements(activated);
        reset_view.mark_retirements_loaded();
        reset_view
    }

    pub(super) fn replace_retired_clients(&self, view: &mut View) {
        self.retirements.send_if_modified(|known| known.retire_overlooked_sets(view.sets.len()));
        let retirements = self.get_retirements();
        let pending = retirements.iter().filter(|(_, successor)| !successor.is_active);
        *self.resources.pending_sets.lock() = pending.map(|(id, _)| id).collect();
        for (id, successor) in retirements.iter() {
            let clients = [
                (&view.map, view.sets.get_mut(id.0 as usize)),
                (&self.map, view.configured_sets.get_mut(id.0 as usize)),
                (&view.map, view.forming_set.as_mut().filter(|set| set.id == id)),
            ];
            for (map, client) in clients {
                let Some(client) = client else { continue };
                let latest = view.successors.entry(id).or_insert_with(|| client.clone());
                if latest.generation != successor.generation {
                    latest.mark_retired();
                    *latest = self.create_set_client(map, id, successor.generation);
                }
                if successor.is_active {
                    *client = latest.clone();
                } else if !client.is_retired() {
                    *client = self.create_set_client(map, id, successor.generation);
                    client.mark_retired();
                }
            }
        }
    }
}
