//! The successor of a set does not take its counted time from wrong wall clocks.

use std::ops::Range;

use barrow_testkit::Disk;

use super::*;
use crate::lost_objects::reset_set_from;

/// Stores a locked version, replaces the disks of `lost_nodes`, and resets the set while most clocks
/// are ahead. Returns the version's id.
async fn reset_with_wrong_clocks(cluster: &Cluster, lost_nodes: Range<usize>) -> Result<String> {
    let client = cluster.create_node_client(0);
    enable_default_retention(&client).await?;
    let version = client.put_version(BUCKET, "master", "locked").await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..NODE_COUNT).await?;
    let mut old_disks = Vec::new();
    for disk in cluster.nodes[lost_nodes].iter().flat_map(|node| &node.disks) {
        let path = disk.path.with_extension("old");
        fs::rename(&disk.path, &path).and_then(|()| fs::create_dir(&disk.path))?;
        old_disks.push(Disk { path, ..disk.clone() });
    }
    (1..NODE_COUNT).try_for_each(|index| set_clock_offset(cluster, index, "+1y"))?;
    cluster.start_nodes(0..NODE_COUNT).await?;
    let survivor_count = 12 - old_disks.len();
    reset_set_from(cluster, &old_disks[..4usize.saturating_sub(survivor_count)]).await?;
    Ok(version)
}

async fn assert_locked_until_confirmation(cluster: &Cluster, version: &str) -> Result<()> {
    let client = cluster.create_node_client(0).with_options(|options| options.max_attempts = 3)?;
    assert_locked(&client, version).await;
    wait_for_status_text(cluster, "wall clocks: unconfirmed").await?;
    assert_locked(&client, version).await;
    let time = humantime::format_rfc3339(SystemTime::now() + Duration::from_hours(365 * 24));
    cluster.run_command(&["admin", "confirm-clock", &time.to_string()]).await?;
    Ok(client.delete_version(BUCKET, "master", version).await?)
}

#[tokio::test]
async fn reset_with_survivors_ends_no_retention() -> Result<()> {
    let (cluster, _) = start_cluster_with_clocks().await?;
    let version = reset_with_wrong_clocks(&cluster, 1..NODE_COUNT).await?;
    assert_locked_until_confirmation(&cluster, &version).await
}

#[tokio::test]
async fn reset_after_the_loss_of_all_disks_ends_no_retention() -> Result<()> {
    let (cluster, _) = start_cluster_with_clocks().await?;
    let version = reset_with_wrong_clocks(&cluster, 0..NODE_COUNT).await?;
    assert_locked_until_confirmation(&cluster, &version).await
}
