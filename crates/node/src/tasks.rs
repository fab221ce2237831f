//! The background tasks of a node.

use std::sync::Arc;

use barrow_disk::Disk;
use barrow_maintenance::{MaintainedReplica, export_gauges};
use futures::FutureExt;

use crate::clocks::{store_counted_times, survey_peer_clocks};
use crate::expansion::watch_map;
use crate::moves::{gossip_membership, resolve_address_refusals};
use crate::node::Node;
use crate::retirement::gossip_retirements;
use crate::upgrade::{export_write_version, raise_cluster_version, store_cluster_version};

impl Node {
    /// Opens the disks and starts their maintenance. The tasks run until the node stops.
    pub fn start_background_tasks(self: &Arc<Self>) {
        let retirements_loaded = self.clone().load_retirements().shared();
        for slot in self.slots.clone() {
            self.cluster
                .environment
                .spawn_task(store_cluster_version(self.cluster.clone(), slot.clone()));
            let (gateway, retirements_loaded) = (self.gateway.clone(), retirements_loaded.clone());
            let administration = self.administration.clone();
            self.cluster.environment.spawn_task(async move {
                let create_opening = |disk: Disk, set, role| {
                    if !disk.is_blank() {
                        gateway.cluster.record_formatted_disk();
                    }
                    MaintainedReplica::new(set, role, disk, gateway.clone())
                };
                retirements_loaded.await;
                slot.run_life_cycle(create_opening, || administration.run_spare(&slot)).await;
            });
        }
        self.start_delivery_tasks();
        let environment = &self.cluster.environment;
        environment.spawn_task(watch_map(self.clone()));
        environment.spawn_task(self.retirements_file.clone().run_updates());
        environment.spawn_task(self.gateway.clone().run_record_replicator());
        environment.spawn_task(self.gateway.clone().run_key_returns());
        environment.spawn_task(self.gateway.clone().export_quota_gauges());
        environment.spawn_task(self.gateway.clone().run_quota_fetches());
        environment.spawn_task(self.gateway.clone().run_key_encryption());
        environment.spawn_task(gossip_retirements(self.cluster.clone()));
        let node = self.clone();
        environment.spawn_task(async move { node.quota_file.run_updates().await });
        let node = self.clone();
        let update_moves_file = |()| async move { node.moves_file.run_updates().await };
        environment.spawn_task(retirements_loaded.clone().then(update_moves_file));
        let cluster = self.cluster.clone();
        environment.spawn_task(retirements_loaded.then(|()| gossip_membership(cluster)));
        environment.spawn_task(resolve_address_refusals(self.cluster.clone()));
        environment.spawn_task(self.administration.clone().run_mover());
        environment.spawn_task(self.administration.clone().run_set_creation());
        environment.spawn_task(survey_peer_clocks(self.clone()));
        environment.spawn_task(store_counted_times(self.clone()));
        environment.spawn_task(raise_cluster_version(self.cluster.clone()));
        environment.spawn_task(export_write_version(self.cluster.clone()));
        environment.spawn_task(export_gauges(self.cluster.clone(), self.slots.clone()));
    }
}
