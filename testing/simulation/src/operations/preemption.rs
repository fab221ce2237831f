//! Runs whole operations between two steps of another request or of a worker.

use std::time::Duration;

use anyhow::Result;
use barrow_types::{RegisterId, mark_rare_branch};
use tokio::time::{Instant, sleep, timeout};

use super::list::list_key_versions;
use crate::model::Key;
use crate::workload::Workload;

/// Operations may need the paused node.
const MAX_PAUSE: Duration = Duration::from_secs(12);
/// Lets the pause begin a few steps after the message.
const MAX_PAUSE_OFFSET: Duration = Duration::from_millis(25);
/// The interrupted work has usually ended this long after the pause.
const RESUMPTION_DURATION: Duration = Duration::from_millis(150);

/// Pauses a node while `operations` on `key` run: one whose background work has just accessed that
/// key, or the sender of any message. Does nothing if there is none before `deadline`.
pub async fn preempt_node(
    workload: &Workload<'_>,
    key: &Key,
    deadline: Instant,
    operations: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (world, rules) = (workload.world, &workload.world.network.rules);
    let message = match world.random.generate_bool(0.6) {
        true => rules.wait_for_background_access(RegisterId::for_key(&key.name), deadline).await,
        false => rules.wait_for_message(deadline).await,
    };
    let Some(message) = message else { return Ok(()) };
    if world.random.generate_bool(0.5) {
        sleep(world.random.generate_offset(MAX_PAUSE_OFFSET)).await;
    }
    let (node, method) = (message.sender, message.get_envelope().method);
    tracing::info!(node = node.0, method, "a node is preempted");
    mark_rare_branch!("operations preempt a node");
    let (process, mut operations) = (world.get_endpoint(node).process, Box::pin(operations));
    world.has_had_faults.set(true);
    process.pause();
    let result = timeout(MAX_PAUSE, &mut operations).await;
    process.resume();
    match result {
        Ok(result) => result?,
        Err(_) => operations.await?,
    }
    sleep(RESUMPTION_DURATION).await;
    list_key_versions(workload, key).await.map(drop)
}
