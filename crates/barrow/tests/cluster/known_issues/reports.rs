//! States that status and `can-stop` cannot tell from harmless ones.

use std::fs;

use anyhow::Result;

use crate::operations::{run_command, wait_for_output};
use crate::repair::upload_master;
use crate::{configure_cluster, start_cluster, start_cluster_with};

/// Returns whether a shard is intact once status is healthy, after a truncation that causes no event
/// in its directory.
async fn check_shard_after_unnoticed_damage() -> Result<bool> {
    let builder = configure_cluster().with_setting("repair.inventory_interval", "1h");
    let (cluster, client) = start_cluster_with(builder).await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    let link = cluster.get_directory().join("link");
    let shard = cluster.find_files("shard").remove(0);
    fs::hard_link(&shard, &link)?;
    fs::write(&link, "")?;
    cluster.wait_until_healthy().await?;
    Ok(fs::metadata(shard).is_ok_and(|metadata| metadata.len() > 0))
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn status_notices_damage_that_causes_no_event() {
    let is_intact = check_shard_after_unnoticed_damage().await.unwrap();
    assert!(is_intact, "known issue: status counts a damaged shard");
}

async fn check_stop_after_loss_of_only_disk() -> Result<(i32, String)> {
    let (cluster, _) = start_cluster().await?;
    cluster.kill_node(3).await?;
    fs::remove_dir_all(&cluster.nodes[3].disks[0].path)?;
    cluster.start_node(3).await?;
    wait_for_output(&cluster, "admin can-stop node4", 0, "Yes").await?;
    run_command(&cluster, "admin can-stop node4 --after node3 --wait 1m").await
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn rolling_restart_stops_after_a_node_loses_its_only_disk() {
    let (exit_code, output) = check_stop_after_loss_of_only_disk().await.unwrap();
    assert_ne!(exit_code, 0, "known issue: {output}");
}
