//! A disk is replaced by its own copy, or while it hangs.

use std::process::Command;

use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::*;

#[tokio::test]
async fn disk_that_is_exchanged_for_its_copy_regains_what_the_copy_lacks() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    cluster.wait_until_healthy().await?;
    let (disks, copy) = (cluster.list_disks(), cluster.get_directory().join("copy"));
    cluster.pause_node(0);
    wait_until("the disk is copied", || async {
        Ok(Command::new("cp").arg("-aT").args([&disks[0].path, &copy]).status()?.success())
    })
    .await?;
    cluster.resume_node(0);
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    renameat_with(CWD, &disks[0].path, CWD, &copy, RenameFlags::EXCHANGE)?;
    wait_for_rebuild(&cluster).await
}

#[tokio::test]
async fn replacement_is_rebuilt_while_the_old_disk_hangs() -> Result<()> {
    replace_disk_with_fault("--stall").await
}

#[tokio::test]
async fn replacement_is_rebuilt_while_only_shards_hang_on_the_old_disk() -> Result<()> {
    replace_disk_with_fault("--straggle-rate 1 --straggle-delay 1h").await
}

async fn replace_disk_with_fault(fault: &str) -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let disk = cluster.list_disks()[0];
    cluster.set_fault(&disk.id, fault).await?;
    upload_master(&client, 0).await?;
    wait_for_status(&cluster, "a job hangs", |status| {
        let disk = &status["nodes"][0]["disks"][0];
        disk["is_stalled"] == true || disk["backlog_bytes"].as_u64() > Some(0)
    })
    .await?;
    fs::rename(&disk.path, cluster.get_directory().join("removed"))?;
    fs::create_dir(&disk.path)?;
    wait_for_rebuild(&cluster).await
}

async fn wait_for_rebuild(cluster: &Cluster) -> Result<()> {
    let count_shards = |index: usize| cluster.list_disks()[index].find_files("shard").len();
    wait_until("the disk has every shard", || async {
        Ok(count_shards(0) == count_shards(1).max(1))
    })
    .await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(8..12).await?;
    verify_master(&cluster.create_client(), 0).await
}
