//! The first requests after a node or a set has started, before workers have spread what is new.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{sleep, timeout};

use super::revocation::{authenticate_requests, revoke_key};
use super::settings::{change_bucket_tags, read_settings};
use super::status::get_status;
use crate::model::Key;
use crate::workload::Workload;

const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Restarts a node and sends the requests that concern every set, unless no fault has begun yet.
pub async fn restart_gateway(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, node) = (workload.world, workload.world.choose_node());
    if !world.has_had_faults.get() || !world.is_alive(node) {
        return Ok(());
    }
    world.restart_node(node);
    futures::try_join!(
        get_status(workload),
        revoke_key(workload, key),
        change_bucket_tags(workload, key)
    )
    .map(drop)
}

/// Reads the cluster records as soon as a node of an expansion considers its sets active.
pub async fn read_added_sets(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let world = workload.world;
    let is_active = || {
        let mut nodes = world.list_installed_nodes().iter();
        nodes.any(|&it| world.get_endpoint(it).node.cluster.count_active_sets() == world.sets.len())
    };
    if is_active() {
        return Ok(());
    }
    let activation = async {
        while !is_active() {
            sleep(POLL_INTERVAL).await;
        }
    };
    revoke_key(workload, key).await?;
    _ = timeout(ACTIVATION_TIMEOUT, activation).await;
    sleep(world.random.generate_offset(Duration::from_secs(1))).await;
    futures::try_join!(authenticate_requests(workload, key), read_settings(workload, key)).map(drop)
}
