//! The calls and tasks that deliver events and copies.

use std::sync::Arc;

use barrow_protocol::messages::{
    AttemptDelivery, AttemptProgress, CopyPart, IsDeliveryRunning, PartProgress,
};
use barrow_replica::NodeHandler;

use crate::node::Node;

impl Node {
    pub(crate) fn start_delivery_tasks(self: &Arc<Self>) {
        let (node, environment) = (self.clone(), &self.cluster.environment);
        let list_replicas = move || node.list_openings().map(|it| it.replica.clone()).collect();
        environment.spawn_task(self.delivery.clone().run_new_queues());
        environment.spawn_task(self.delivery.clone().run_coordinator_jobs(list_replicas));
    }
}

impl NodeHandler<IsDeliveryRunning> for Node {
    async fn handle_call(self: &Arc<Self>, call: IsDeliveryRunning) -> bool {
        self.delivery.is_running(&call)
    }
}

impl NodeHandler<AttemptDelivery> for Node {
    async fn handle_call(self: &Arc<Self>, call: AttemptDelivery) -> AttemptProgress {
        self.delivery.attempt_for_peer(call).await
    }
}

impl NodeHandler<CopyPart> for Node {
    async fn handle_call(self: &Arc<Self>, call: CopyPart) -> PartProgress {
        self.delivery.copy_part(call).await
    }
}
