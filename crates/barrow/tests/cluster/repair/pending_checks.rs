//! Status while a disk is behind in comparing its registers with its files.

use std::fs;

use anyhow::Result;

use super::{PART_COUNT, get_exit_code, upload_master};
use crate::start_cluster;

#[tokio::test]
async fn status_is_not_healthy_while_a_slow_disk_checks_a_damaged_object() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    let disk = cluster.list_disks()[5];
    // The check of the object then takes longer than the status waits for it.
    cluster.set_fault(&disk.id, "--latency 1200ms").await?;
    disk.find_files("shard").iter().try_for_each(fs::remove_file)?;

    cluster.try_command(&["admin", "verify", "masters/master0"]).await?;
    let exit_code = get_exit_code(&cluster, &["admin", "status"]).await?;
    assert!(exit_code != Some(0) || disk.find_files("shard").len() as u64 == PART_COUNT);
    cluster.clear_fault("all").await?;
    cluster.wait_until_healthy().await
}
