//! Chooses the node that repeats a failed attempt.
//!
//! A node cannot tell a target that is down from its own broken link, clock or configuration. After each
//! failure it therefore passes the attempts on that target to another node, and stays with one that
//! succeeds. It still schedules them itself, so an outage causes no more attempts than before.

use std::sync::Arc;

use barrow_gateway::LocatedKey;
use barrow_protocol::messages::{AttemptDelivery, AttemptProgress, Predecessor};
use barrow_protocol::records::{DeliveryTarget, OutboxQueue};
use barrow_types::version::Feature;
use barrow_types::{NodeId, mark_rare_branch};
use tokio::time::sleep;

use crate::dispatcher::{Delivery, SETTLING_DELAY};
use crate::error::{DeliveryError, DeliveryResult, TargetError};

impl Delivery {
    /// Runs one attempt, on this node if that has just created `queue`.
    pub(crate) async fn attempt_queue(
        &self,
        key: &LocatedKey,
        queue: OutboxQueue,
        predecessor: Predecessor,
    ) -> DeliveryResult<()> {
        let (target, local) = (queue.get_target(), self.gateway.cluster.node);
        let delegate = self.change_state(&target, |state| state.delegate);
        let node = delegate.filter(|_| predecessor != Predecessor::None).unwrap_or(local);
        let has_webhook = matches!(&queue, OutboxQueue::Events(name, _)
            if self.get_targets().get_webhook(name, &key.name.bucket).is_ok());
        let result = if node == local {
            Some(self.attempt_locally(key, queue, predecessor, has_webhook).await)
        } else {
            mark_rare_branch!("a node delegates an attempt on a queue");
            let call = AttemptDelivery {
                set: key.set.id,
                key: key.name.clone(),
                queue,
                predecessor,
                has_webhook,
            };
            self.attempt_on_node(node, &call).await
        };
        match result {
            Some(Ok(())) => self.change_state(&target, |state| state.delegate = Some(node)),
            Some(Err(DeliveryError::ClaimLost)) => {}
            _ => self.replace_delegate(&target, node),
        }
        // A silent node may have claimed the queue, and its failure says nothing about the target.
        result.unwrap_or(Err(DeliveryError::ClaimLost))
    }

    fn replace_delegate(&self, target: &DeliveryTarget, failed: NodeId) {
        let cluster = &self.gateway.cluster;
        let mut nodes = cluster.list_present_nodes();
        nodes.retain(|&node| node != failed);
        if nodes.is_empty() || !cluster.versions.has_feature(Feature::DELEGATED_DELIVERY) {
            return;
        }
        // Neighbors in the list tend to share a rack, and so a link.
        let next = nodes[self.gateway.environment.generate_u64() as usize % nodes.len()];
        self.change_state(target, |state| {
            if state.delegate.unwrap_or(cluster.node) == failed {
                state.delegate = Some(next);
            }
        });
    }

    async fn attempt_locally(
        &self,
        key: &LocatedKey,
        queue: OutboxQueue,
        predecessor: Predecessor,
        caller_has_webhook: bool,
    ) -> DeliveryResult<()> {
        match queue {
            OutboxQueue::Events(name, queue) => {
                self.deliver_events(key, &name, queue.events, caller_has_webhook).await
            }
            OutboxQueue::Copies(destination, queue) => {
                Box::pin(self.copy_versions(key, &destination, queue, predecessor)).await
            }
        }
    }

    /// Returns `None` if `node` does not answer.
    async fn attempt_on_node(
        &self,
        node: NodeId,
        call: &AttemptDelivery,
    ) -> Option<DeliveryResult<()>> {
        let cluster = &self.gateway.cluster;
        let describe = |reason| format!("{reason} (on {})", cluster.get_map().get_node_name(node));
        let error = loop {
            break match cluster.call_node(node, call).await.ok()? {
                AttemptProgress::Running => continue,
                AttemptProgress::Succeeded => return Some(Ok(())),
                AttemptProgress::ClaimLost => DeliveryError::ClaimLost,
                AttemptProgress::Refused(reason) => TargetError::Refused(describe(reason)).into(),
                AttemptProgress::Failed(reason) => TargetError::Failed(describe(reason)).into(),
                AttemptProgress::Unsettled(reason) => {
                    DeliveryError::Unsettled(TargetError::Failed(describe(reason)))
                }
            };
        };
        Some(Err(error))
    }

    /// Handles [`AttemptDelivery`]. The attempt occupies a slot of the caller, not of this node.
    pub async fn attempt_for_peer(self: &Arc<Self>, call: AttemptDelivery) -> AttemptProgress {
        let AttemptDelivery { set, key, queue, predecessor, has_webhook } = call;
        let Some(set) = self.gateway.cluster.find_set(set) else {
            return AttemptProgress::Failed(format!("the node does not know set {}", set.0));
        };
        let (environment, target) = (&self.gateway.environment, queue.get_target());
        let id = (key.clone(), target.clone());
        let start = |_| {
            let (delivery, registration) = (self.clone(), self.register_queue(&key, target));
            let key = self.locate_on_set(&key, set);
            async move {
                let Err(error) =
                    delivery.attempt_locally(&key, queue, predecessor, has_webhook).await
                else {
                    return AttemptProgress::Succeeded;
                };
                let reason = error.format_excerpt();
                match error {
                    DeliveryError::ClaimLost => AttemptProgress::ClaimLost,
                    DeliveryError::Unsettled(_) => {
                        // The claim names this node, so any successor asks it and not the caller.
                        delivery.gateway.environment.spawn_task(async move {
                            sleep(SETTLING_DELAY).await;
                            drop(registration);
                        });
                        AttemptProgress::Unsettled(reason)
                    }
                    _ if error.is_refusal() => AttemptProgress::Refused(reason),
                    _ => AttemptProgress::Failed(reason),
                }
            }
        };
        let progress = self.attempt_tasks.poll_task(environment, id, start).await;
        progress.unwrap_or(AttemptProgress::Running)
    }
}
