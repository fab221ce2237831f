//! Disks that are replaced, swapped, foreign, locked, unmounted or full.

mod replacement;
pub mod unwritable;
mod xfs;

use std::fs;

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::{Cluster, wait_until};

use crate::repair::{upload_master, verify_master, wait_for_status};
use crate::{BUCKET, MIB, configure_cluster, start_cluster, start_cluster_with};

/// Waits until the first disk of a node is in `state`, for a reason that contains `text`.
pub async fn wait_for_disk_state(
    cluster: &Cluster,
    node_index: usize,
    state: &str,
    text: &str,
) -> Result<()> {
    wait_for_status(cluster, &format!("the disk of node {node_index} is {state}"), |status| {
        let disk = &status["nodes"][node_index]["disks"][0];
        disk["state"] == state && disk["error"].as_str().unwrap_or_default().contains(text)
    })
    .await
}

#[tokio::test]
async fn disk_replaced_under_a_running_node_is_refilled() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    let path = &cluster.list_disks()[0].path;
    fs::rename(path, cluster.get_directory().join("removed"))?;
    wait_for_disk_state(&cluster, 0, "failed", "does not exist").await?;
    // An open descriptor would also prevent unmounting the failed disk.
    let removed = fs::File::open(cluster.get_directory().join("removed"))?;
    wait_until("the node releases its lock", || async { Ok(removed.try_lock().is_ok()) }).await?;

    fs::create_dir(path)?;
    cluster.wait_until_healthy().await?;
    assert_eq!(cluster.get_holders(BUCKET, "master0").await?.len(), 12);
    cluster.kill_nodes(8..12).await?;
    verify_master(&cluster.create_client(), 0).await
}

#[tokio::test]
async fn swapped_and_foreign_disks_are_named_and_left_unchanged() -> Result<()> {
    let builder = configure_cluster().with_nodes(3).with_disks_per_node(4);
    let (cluster, client) = start_cluster_with(builder.clone()).await?;
    let (other_cluster, _) = start_cluster_with(builder).await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    let disks =
        [&cluster.nodes[0], &cluster.nodes[1], &other_cluster.nodes[0]].map(|node| &node.disks[0]);
    let swap_disks = |first: usize, second: usize| {
        let spare = cluster.get_directory().join("spare");
        fs::rename(&disks[first].path, &spare)?;
        fs::rename(&disks[second].path, &disks[first].path)?;
        fs::rename(&spare, &disks[second].path)
    };
    let list_uploads = || {
        let mut files = disks[0].list_files();
        files.retain(|(path, _)| path.starts_with(disks[0].path.join("uploads")));
        files
    };
    let expected = list_uploads();

    for (other_index, reason) in [(1, disks[1].id.as_str()), (2, "cluster.id")] {
        swap_disks(0, other_index)?;
        wait_for_disk_state(&cluster, 0, "foreign", reason).await?;
        verify_master(&client, 0).await?;
        swap_disks(0, other_index)?;
        assert_eq!(list_uploads(), expected);
        cluster.wait_until_healthy().await?;
    }
    other_cluster.wait_until_healthy().await
}

#[tokio::test]
async fn disk_locked_by_another_process_is_left_unchanged_until_it_is_released() -> Result<()> {
    let (cluster, _) =
        start_cluster_with(configure_cluster().with_nodes(3).with_disks_per_node(4)).await?;
    cluster.wait_until_healthy().await?;
    let disk = cluster.list_disks()[0];
    let directory = fs::File::open(&disk.path)?;
    assert!(matches!(directory.try_lock(), Err(fs::TryLockError::WouldBlock)));

    cluster.kill_node(0).await?;
    wait_until("SIGKILL releases the lock", || async { Ok(directory.try_lock().is_ok()) }).await?;
    let expected_files = disk.list_files();
    cluster.start_node(0).await?;
    wait_for_disk_state(&cluster, 0, "foreign", "locked by another process").await?;
    assert_eq!(disk.list_files(), expected_files);

    directory.unlock()?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn directory_of_an_unmounted_disk_stays_empty() -> Result<()> {
    let (cluster, _) =
        start_cluster_with(configure_cluster().with_nodes(3).with_disks_per_node(4)).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_node(0).await?;
    let disk = cluster.list_disks()[0];
    disk.wipe_files()?;
    let config = fs::read_to_string(&cluster.config_path)?;
    fs::write(
        &cluster.config_path,
        config.replace("require_mount_point = false", "require_mount_point = true"),
    )?;
    cluster.start_node(0).await?;

    wait_for_disk_state(&cluster, 0, "unmounted", "not a mount point").await?;
    wait_for_status(&cluster, "11 disks are live", |status| {
        status["sets"][0]["live_disk_count"] == 11
    })
    .await?;
    upload_master(&cluster.create_client(), 0).await?;
    assert_eq!(fs::read_dir(&disk.path)?.count(), 0);
    Ok(())
}

#[tokio::test]
async fn full_cluster_reads_and_deletes_and_then_writes_again() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let filler = Content::new(1, 128 * MIB);
    client.put_object(BUCKET, "filler", filler).await?;
    upload_master(&client, 0).await?;
    let used_bytes: u64 = cluster.list_disks()[0].list_files().iter().map(|(_, size)| size).sum();
    cluster.set_fault("all", &format!("--capacity {}", used_bytes + 4 * MIB)).await?;
    wait_for_status(&cluster, "the capacity applies", |status| {
        (0..12)
            .all(|index| status["nodes"][index]["disks"][0]["total_bytes"] == used_bytes + 4 * MIB)
    })
    .await?;

    let error = client.put_object(BUCKET, "excess", filler).await.unwrap_err();
    assert!(error.to_string().contains("full"), "{error}");
    verify_master(&client, 0).await?;
    client.delete_object(BUCKET, "filler").await?;
    wait_until("writes resume", || async {
        Ok(client.put_object(BUCKET, "excess", filler).await.map(|_| true)?)
    })
    .await
}

#[tokio::test]
async fn set_that_lost_five_disks_serves_only_after_a_reset() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    cluster.wipe_nodes(0..5).await?;
    for index in 0..5 {
        wait_for_disk_state(&cluster, index, "blank", "").await?;
    }
    assert!(cluster.run_command(&["cluster", "format"]).await.is_err());
    let error = cluster.create_node_client(6).head_object(BUCKET, "master0").await.unwrap_err();
    assert_eq!(error.get_status().map(u16::from), Some(503));

    let report = cluster.run_command(&["admin", "reset-set", "0", "--accept-data-loss"]).await?;
    assert!(report.contains("masters/master0"), "{report}");
    wait_until("the set accepts writes", || async {
        upload_master(&client, 0).await.map(|()| true)
    })
    .await?;
    cluster.wait_until_healthy().await
}
