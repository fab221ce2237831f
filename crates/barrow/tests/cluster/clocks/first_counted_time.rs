//! The successor of a set does not take its counted time from wrong wall clocks.

use std::ops::Range;

use super::*;

/// Stores a locked version, replaces the disks of `lost_nodes`, and resets the set while most clocks
/// are ahead. Returns the version's id and the paths of the old disks.
async fn reset_with_wrong_clocks(
    cluster: &Cluster,
    lost_nodes: Range<usize>,
) -> Result<(String, Vec<String>)> {
    let client = cluster.create_node_client(0);
    enable_default_retention(&client).await?;
    let version = client.put_version(BUCKET, "master", "locked").await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..NODE_COUNT).await?;
    let mut old_paths = Vec::new();
    for disk in cluster.nodes[lost_nodes].iter().flat_map(|node| &node.disks) {
        let path = disk.path.with_extension("old");
        fs::rename(&disk.path, &path).and_then(|()| fs::create_dir(&disk.path))?;
        old_paths.push(path.display().to_string());
    }
    (1..NODE_COUNT).try_for_each(|index| set_clock_offset(cluster, index, "+1y"))?;
    cluster.start_nodes(0..NODE_COUNT).await?;
    crate::lost_objects::reset_set(cluster).await?;
    Ok((version, old_paths))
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
    let (version, _) = reset_with_wrong_clocks(&cluster, 1..NODE_COUNT).await?;
    assert_locked_until_confirmation(&cluster, &version).await
}

#[tokio::test]
async fn salvage_after_the_loss_of_all_disks_ends_no_retention() -> Result<()> {
    let (cluster, _) = start_cluster_with_clocks().await?;
    let (version, old_paths) = reset_with_wrong_clocks(&cluster, 0..NODE_COUNT).await?;
    let mut arguments = vec!["admin", "salvage", "--yes"];
    arguments.extend(old_paths.iter().map(String::as_str));
    cluster.run_command(&arguments).await?;
    assert_locked_until_confirmation(&cluster, &version).await
}
