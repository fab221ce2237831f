//! Disks that cannot store what they have missed.

use anyhow::Result;
use barrow_client::{Client, Content};
use barrow_testkit::{Cluster, wait_until};

use super::wait_for_disk_state;
use crate::operations::wait_for_output;
use crate::repair::{upload_master, verify_master};
use crate::{BUCKET, start_cluster};

const MISSED_OBJECT_COUNT: u64 = 200;

/// Stores a master on all disks, and then small objects while the first disk has failed.
pub async fn start_cluster_with_outdated_disk() -> Result<(Cluster, Client)> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(1);
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    cluster.set_fault("node0/disk0", "--error-rate 1").await?;
    wait_for_disk_state(&cluster, 0, "failed", "").await?;
    for index in 0..MISSED_OBJECT_COUNT {
        client.put_object(BUCKET, &index.to_string(), Content::new(index, 10_000)).await?;
    }
    Ok((cluster, client))
}

pub async fn reopen_disk_without_space(cluster: &Cluster) -> Result<()> {
    cluster.set_fault("node0/disk0", "--error-rate 0 --capacity 1MB").await?;
    wait_for_disk_state(cluster, 0, "catching_up", "the disk is full").await
}

/// The first disk is full, has missed changes and was reopened.
pub async fn start_cluster_with_reopened_full_disk() -> Result<Cluster> {
    let (cluster, _) = start_cluster_with_outdated_disk().await?;
    reopen_disk_without_space(&cluster).await.map(|()| cluster)
}

#[tokio::test]
async fn full_disk_serves_after_it_is_reopened() -> Result<()> {
    let (cluster, client) = start_cluster_with_outdated_disk().await?;
    reopen_disk_without_space(&cluster).await?;
    wait_for_output(&cluster, "admin status", 1, "node0/disk0: read-only").await?;
    wait_until("the missed commits are marked", || async {
        let status = cluster.get_status().await?;
        let mut workers =
            status["nodes"][0]["disks"][0]["workers"].as_array().into_iter().flatten();
        Ok(workers.any(|it| {
            it["name"] == "commit-marks" && it["run_count"] != 0 && it["consecutive_failures"] == 0
        }))
    })
    .await?;

    cluster.kill_nodes(8..12).await?;
    verify_master(&client, 0).await?;
    for index in 0..MISSED_OBJECT_COUNT {
        client.verify_object(BUCKET, &index.to_string(), Content::new(index, 10_000)).await?;
    }
    assert_eq!(client.list_objects(BUCKET, "").await?.len() as u64, MISSED_OBJECT_COUNT + 1);

    cluster.start_nodes(8..12).await?;
    cluster.clear_fault("all").await?;
    cluster.wait_until_healthy().await
}
