//! States that status cannot tell from harmless ones.

use std::fs;

use anyhow::Result;

use super::check_all_trials;
use crate::repair::upload_master;
use crate::{configure_cluster, start_cluster_with};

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
    let is_intact = check_all_trials(check_shard_after_unnoticed_damage).await;
    assert!(is_intact, "known issue: status counts a damaged shard");
}
