//! An operator's commands, which concern the whole cluster.

pub(crate) mod configuration;
pub(crate) mod faults;
pub(crate) mod formatting;
mod forwards;
pub(crate) mod inspection;
mod lost_set;
mod responsive;
pub(crate) mod risks;
mod shared_records;
pub(crate) mod status;
pub(crate) mod stop_check;
mod uploads;

use std::sync::Arc;

use barrow_gateway::Gateway;
use barrow_protocol::messages::{StartRepair, StartScrub};
use barrow_set_client::{CallError, Cluster};
use barrow_types::NodeId;

pub struct Administration {
    pub cluster: Arc<Cluster>,
    pub gateway: Arc<Gateway>,
}

impl Administration {
    /// Makes every disk of the cluster take an inventory pass now and retry failed repairs. Returns
    /// the nodes that could not be told.
    pub async fn start_repair(&self) -> Vec<(NodeId, CallError)> {
        self.cluster.notify_all_nodes(&StartRepair).await
    }

    /// Makes every disk of the cluster scrub itself from the beginning, as fast as its other work
    /// allows. Returns the nodes that could not be told.
    pub async fn start_scrub(&self) -> Vec<(NodeId, CallError)> {
        self.cluster.notify_all_nodes(&StartScrub).await
    }
}
