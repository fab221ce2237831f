//! A node's part in moving members. `barrow_maintenance::moves` decides the moves.

use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::messages::{ExchangeMembership, RelaySurvey, SurveyNode};
use barrow_protocol::reports::{JsonReport, NodeStatus};
use barrow_replica::NodeHandler;
use barrow_set_client::Cluster;
use barrow_types::{Membership, NodeId};
use tokio::time::sleep;

use crate::node::Node;

const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the exchanges that a stream of refused calls causes.
const REFUSAL_PAUSE: Duration = Duration::from_millis(20);

/// Gives the moves in this node's labels to all nodes, and then exchanges the moves with one random
/// node after another. Nodes without moves stay quiet, and learn from those that have some. Only one
/// that the map still lacks must ask, because no other node calls it.
pub(crate) async fn gossip_membership(cluster: Arc<Cluster>) {
    let worker = cluster.workers.register_worker("membership");
    worker.track_step(cluster.announce_membership()).await;
    loop {
        worker.record_success();
        sleep(GOSSIP_INTERVAL).await;
        let is_unlisted = cluster.get_map().epoch < cluster.map.epoch;
        if !cluster.get_membership().is_empty() || is_unlisted {
            let node_count = cluster.get_largest_map().list_nodes().len() as u64;
            let peer = NodeId((cluster.environment.generate_u64() % node_count) as u32);
            // Status reports unreachable nodes.
            _ = worker.track_step(cluster.exchange_membership(peer)).await;
        }
    }
}

/// Exchanges the moves with each node that refuses an address, because one of the two has missed some.
pub(crate) async fn resolve_address_refusals(cluster: Arc<Cluster>) {
    let mut refusals = cluster.subscribe_to_address_refusals();
    while refusals.changed().await.is_ok() {
        let peer = *refusals.borrow_and_update();
        _ = cluster.exchange_membership(peer).await;
        sleep(REFUSAL_PAUSE).await;
    }
}

impl NodeHandler<ExchangeMembership> for Node {
    async fn handle_call(self: &Arc<Self>, call: ExchangeMembership) -> Membership {
        self.cluster.adopt_membership(&call.0);
        Membership::clone(&self.cluster.get_membership())
    }
}

impl NodeHandler<SurveyNode> for Node {
    async fn handle_call(self: &Arc<Self>, call: SurveyNode) -> JsonReport<NodeStatus> {
        self.cluster.adopt_move_record(&call.0);
        let mut status = self.get_status();
        // They are most of the report, and no move depends on them.
        status.disks.iter_mut().for_each(|disk| disk.workers.clear());
        JsonReport::new(&status)
    }
}

impl NodeHandler<RelaySurvey> for Node {
    async fn handle_call(self: &Arc<Self>, call: RelaySurvey) -> Option<JsonReport<NodeStatus>> {
        // The caller may know of a later expansion.
        self.cluster.get_largest_map().list_nodes().find(|&node| node == call.node)?;
        self.cluster.call_node(call.node, &call.survey).await.ok()
    }
}
