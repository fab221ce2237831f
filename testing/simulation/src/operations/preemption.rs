//! Runs whole operations between two steps of another request or of a worker.

use std::time::Duration;

use anyhow::Result;
use barrow_types::mark_rare_branch;
use tokio::time::{Instant, timeout};

use crate::world::World;

/// Operations may need the paused node.
const MAX_PAUSE: Duration = Duration::from_secs(12);

/// Pauses the sender of a random message that is sent before `deadline`, while `operations` run.
pub async fn preempt_node(
    world: &World,
    deadline: Instant,
    operations: impl Future<Output = Result<()>>,
) -> Result<()> {
    let Some(message) = world.network.rules.wait_for_message(deadline).await else { return Ok(()) };
    let (node, method) = (message.sender, message.get_envelope().method);
    tracing::info!(node = node.0, method, "a node is preempted");
    mark_rare_branch!("operations preempt a node");
    let (process, mut operations) = (world.get_endpoint(node).process, Box::pin(operations));
    world.has_had_faults.set(true);
    process.pause();
    let result = timeout(MAX_PAUSE, &mut operations).await;
    process.resume();
    match result {
        Ok(result) => result,
        Err(_) => operations.await,
    }
}
