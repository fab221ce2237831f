//! The background tasks of a node.

use std::sync::Arc;

use barrow_maintenance::{MaintainedReplica, export_gauges};

use crate::expansion::watch_map;
use crate::node::Node;
use crate::upgrade::{raise_cluster_version, store_cluster_version};

impl Node {
    /// Opens the disks and starts their maintenance. The tasks run until the node stops.
    pub fn start_background_tasks(self: &Arc<Self>) {
        for slot in self.slots.clone() {
            self.cluster
                .environment
                .spawn_task(store_cluster_version(self.cluster.clone(), slot.clone()));
            let gateway = self.gateway.clone();
            self.cluster.environment.spawn_task(async move {
                let create_opening = |disk| {
                    MaintainedReplica::new(slot.set.clone(), slot.member, disk, gateway.clone())
                };
                slot.run_life_cycle(create_opening).await;
            });
        }
        let environment = &self.cluster.environment;
        environment.spawn_task(watch_map(self.clone()));
        environment.spawn_task(self.gateway.clone().run_record_replicator());
        environment.spawn_task(raise_cluster_version(self.cluster.clone()));
        environment.spawn_task(export_gauges(self.cluster.clone(), self.slots.clone()));
    }
}
