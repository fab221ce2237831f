//! Spreads the parts of one object over the nodes that can send them.

use std::collections::VecDeque;
use std::time::Duration;

use barrow_protocol::messages::{CopyPart, PartProgress};
use barrow_types::{Limit, NodeId, mark_rare_branch};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::QueueRun;
use crate::error::{DeliveryResult, TargetError};

/// The parts of one object that are sent at a time. A link with a long round trip needs many.
const MAX_PARTS_IN_FLIGHT: Limit<usize> = Limit::new(96, 2);
/// No part starts once parts have failed on this many nodes since the last success.
const MAX_FAILED_NODES: usize = 6;
/// The longest pause before a part that the remote has throttled is sent again.
const THROTTLE_DELAY: Duration = Duration::from_secs(2);
/// The attempt ends after this many throttled parts in a row, so that status shows the cause.
const MAX_THROTTLED_PARTS: usize = 2 * 64;

enum PartFailure {
    Throttled,
    /// The cause may be the node, the part or the remote.
    Failed(String),
    /// The node does not answer, which says nothing about the other nodes.
    Silent(String),
}

impl QueueRun<'_> {
    /// Sends the parts with the indexes `missing`. The number in flight halves whenever the remote
    /// throttles one, and grows by one with each that it stores.
    ///
    /// A node on which a part fails gets no further one, unless another of its parts succeeds. The
    /// attempt continues for as long as any node may still succeed, because the next one would send the
    /// running parts again.
    pub(super) async fn send_parts(
        &self,
        call: &CopyPart,
        mut missing: VecDeque<usize>,
    ) -> DeliveryResult<()> {
        let (cluster, environment) =
            (&self.delivery.gateway.cluster, &self.delivery.gateway.environment);
        let unreachable = cluster.list_unreachable_nodes().await;
        let mut nodes = VecDeque::from(cluster.list_present_nodes());
        nodes.rotate_left(environment.generate_u64() as usize % nodes.len());
        nodes.retain(|node| !unreachable.contains(node));
        let (mut window, mut throttled_count, mut failed_count) = (MAX_PARTS_IN_FLIGHT.get(), 0, 0);
        let mut running = FuturesUnordered::new();
        let mut last_error = TargetError::Failed("no node is reachable".into());
        while !nodes.is_empty() && throttled_count < MAX_THROTTLED_PARTS {
            while running.len() < window
                && failed_count < MAX_FAILED_NODES
                && let Some(part_index) = missing.pop_front()
            {
                nodes.rotate_left(1);
                let (node, call) = (nodes[0], CopyPart { part_index, ..call.clone() });
                running.push(async move { (node, part_index, self.send_part(node, &call).await) });
            }
            let Some((node, part_index, result)) = running.next().await else { break };
            let was_in_use = nodes.contains(&node);
            let Err(failure) = result else {
                window = MAX_PARTS_IN_FLIGHT.get().min(window + 1);
                (throttled_count, failed_count) = (0, 0);
                nodes.extend((!was_in_use).then_some(node));
                continue;
            };
            missing.push_front(part_index);
            failed_count += usize::from(was_in_use && matches!(failure, PartFailure::Failed(_)));
            last_error = match failure {
                PartFailure::Throttled => {
                    (window, throttled_count) = (window.div_ceil(2), throttled_count + 1);
                    TargetError::Throttled(
                        "the remote keeps answering SlowDown or RequestTimeout".into(),
                    )
                }
                PartFailure::Failed(reason) | PartFailure::Silent(reason) => {
                    mark_rare_branch!("a part of a copy fails on one node");
                    nodes.retain(|&other| other != node);
                    let name = cluster.get_map().get_node_name(node);
                    TargetError::Failed(format!("part {} on {name}: {reason}", part_index + 1))
                }
            };
        }
        if missing.is_empty() { Ok(()) } else { Err(last_error.into()) }
    }

    async fn send_part(&self, node: NodeId, call: &CopyPart) -> Result<(), PartFailure> {
        let gateway = &self.delivery.gateway;
        loop {
            match gateway.cluster.call_node(node, call).await {
                Ok(PartProgress::Running) => {}
                Ok(PartProgress::Stored) => return Ok(()),
                Ok(PartProgress::Throttled) => {
                    sleep(gateway.environment.generate_jitter(THROTTLE_DELAY)).await;
                    return Err(PartFailure::Throttled);
                }
                Ok(PartProgress::Failed { reason }) => return Err(PartFailure::Failed(reason)),
                Err(error) => return Err(PartFailure::Silent(error.to_string())),
            }
        }
    }
}
