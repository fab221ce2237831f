//! An operator's commands, which concern the whole cluster.

pub(crate) mod configuration;
mod expansion;
pub(crate) mod faults;
pub(crate) mod formatting;
pub(crate) mod inspection;
mod responsive;
pub(crate) mod risks;
pub(crate) mod status;
pub(crate) mod stop_check;
mod uploads;

use std::collections::BTreeMap;
use std::sync::Arc;

use barrow_gateway::Gateway;
use barrow_protocol::messages::{ControlScrub, StartRepair};
use barrow_protocol::reports::Obstacle;
use barrow_set_client::{CallError, Cluster};
use barrow_types::NodeId;
use parking_lot::Mutex;

pub struct Administration {
    pub cluster: Arc<Cluster>,
    pub gateway: Arc<Gateway>,
    /// The result of this node's last pass as the mover, by the id of the disk.
    pub(crate) move_obstacles: Mutex<BTreeMap<String, Obstacle>>,
}

impl Administration {
    pub fn new(cluster: Arc<Cluster>, gateway: Arc<Gateway>) -> Self {
        Self { cluster, gateway, move_obstacles: Mutex::default() }
    }

    /// Makes every disk of the cluster take an inventory pass now and retry failed repairs. Returns
    /// the nodes that could not be told.
    pub async fn start_repair(&self) -> Vec<(NodeId, CallError)> {
        self.cluster.notify_all_nodes(&StartRepair).await
    }

    /// Makes disks scrub themselves from the beginning, as fast as their other work allows, or
    /// cancels that. Returns the nodes of those disks that could not be told.
    pub async fn control_scrub(&self, call: ControlScrub) -> Vec<(NodeId, CallError)> {
        let mut failures = self.cluster.notify_all_nodes(&call).await;
        failures.retain(|&(node, _)| call.disk.is_none_or(|disk| disk.node == node));
        failures
    }
}
