//! Operations with a brief fault of their own, which independent faults seldom fit so closely.

use anyhow::Result;

use super::delete::delete_any_version;
use super::put::put_object;
use super::status::get_status;
use super::upload::resumption::abandon_upload;
use crate::model::Key;
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions};

/// Exceeds a short retention, but could also be the length of an outage.
const SMALL_JUMP_MS: i64 = 120_000;
const YEAR_MS: i64 = 365 * 86_400_000;

/// One node misses a write, and the operator asks for the status as soon as it is back.
pub async fn write_during_partition(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, node) = (workload.world, workload.world.choose_node());
    if !world.has_had_faults.get() {
        return Ok(());
    }
    let loss = Disruptions { request: Disruption::Loss, ..Default::default() };
    let rule = world
        .network
        .rules
        .add_rule(move |it| ((it.sender == node) != (it.receiver == node)).then_some(loss));
    tracing::info!(node = node.0, "a node is cut off for one write");
    match world.random.generate_bool(0.5) {
        true => _ = put_object(workload, key).await?,
        false => _ = abandon_upload(workload, key).await?,
    }
    world.network.rules.remove_rule(rule);
    get_status(workload).await.map(drop)
}

/// Runs only once clocks have been wrong, because that widens the tolerance of all checks of time.
pub async fn delete_during_clock_jump(workload: &Workload<'_>, key: &Key) -> Result<()> {
    if workload.world.may_have_wrong_set_clock() {
        run_with_future_clocks(workload, delete_any_version(workload, key)).await?;
    }
    Ok(())
}

pub async fn run_with_future_clocks<T>(
    workload: &Workload<'_>,
    request: impl Future<Output = T>,
) -> T {
    let world = workload.world;
    let offset_ms = world.random.choose_item(&[SMALL_JUMP_MS, YEAR_MS]);
    world.list_installed_nodes().iter().for_each(|&node| world.set_wrong_clock(node, offset_ms));
    let result = request.await;
    world.correct_clocks();
    result
}
