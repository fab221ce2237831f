//! The first requests after a node has started, before its workers have read the cluster records.

use anyhow::Result;

use super::revocation::revoke_key;
use super::settings::change_bucket_tags;
use super::status::get_status;
use crate::model::Key;
use crate::workload::Workload;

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
