//! Makes up for what the reports of release 0.2.0 omit, while a set has no upgraded node.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use barrow_admin::calls::{GatewayStatus, GetClusterStatus, ListUploads};
use barrow_protocol::reports::{ClusterStatus, NodeStatus};
use barrow_types::{READ_QUORUM, SET_SIZE};
use tokio::time::{Instant, sleep_until};

use super::AdminClient;

/// Release 0.2.0 sees a part within 5 s, and ignores its missing shards for another 30 s.
const SHARD_COUNT_DELAY: Duration = Duration::from_secs(36);

/// Returns whether only nodes of release 0.2.0 can report on some set.
pub fn has_v2_report(status: &ClusterStatus, gateways: &[GatewayStatus]) -> bool {
    let is_v2 = |gateway: &GatewayStatus| gateway.version.starts_with("0.2.");
    let is_upgraded =
        |node: &&NodeStatus| gateways.iter().any(|it| it.node == node.name && !is_v2(it));
    let disks = status.nodes.iter().filter(is_upgraded).flat_map(|node| &node.disks);
    let upgraded_sets: BTreeSet<_> = disks.map(|disk| disk.set).collect();
    gateways.iter().any(is_v2) && upgraded_sets.len() < status.sets.len()
}

/// Waits until a status counts the missing shards of every part that precedes `barrier`.
pub async fn wait_until_parts_counted(client: &AdminClient, barrier: Instant) -> Result<()> {
    let list = client.call_cluster(&ListUploads { limit: 1 }).await?;
    if list.upload_count > 0 || !list.unavailable_sets.is_empty() {
        sleep_until(barrier + SHARD_COUNT_DELAY).await;
    }
    Ok(())
}

/// Returns a lower bound of the live holders that readable data keeps without `stopping_nodes`. The
/// nodes have already checked that it keeps [`READ_QUORUM`].
pub async fn fetch_fewest_holders(
    client: &AdminClient,
    stopping_nodes: &[String],
    barrier: Instant,
) -> Result<usize> {
    wait_until_parts_counted(client, barrier).await?;
    let status = client.call_cluster(&GetClusterStatus { is_sample: true }).await?;
    let nodes = status.nodes.iter().filter(|node| stopping_nodes.contains(&node.name));
    let disks: Vec<_> = nodes.flat_map(|node| &node.disks).filter(|it| it.is_working()).collect();
    let counts = status.sets.iter().filter_map(|set| {
        let stopping_count = disks.iter().filter(|disk| disk.set == set.set).count();
        let may_have_data = |&count: &usize| {
            !set.has_answered
                || set.objects_by_live_holders[count] + set.uploads.by_live_holders[count] > 0
        };
        let fewest = (READ_QUORUM..=SET_SIZE).find(may_have_data)?;
        (stopping_count > 0).then(|| fewest.saturating_sub(stopping_count).max(READ_QUORUM))
    });
    Ok(counts.min().unwrap_or(SET_SIZE))
}
