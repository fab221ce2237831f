//! Disks that cannot store what they have missed.

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::Cluster;

use crate::disks::wait_for_disk_state;
use crate::repair::{upload_master, wait_for_status};
use crate::{BUCKET, start_cluster};

/// The first disk is full, has missed changes and was reopened.
pub async fn start_cluster_with_reopened_full_disk() -> Result<Cluster> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    cluster.set_fault("node0/disk0", "--error-rate 1").await?;
    wait_for_disk_state(&cluster, 0, "failed", "").await?;
    for index in 0..200 {
        client.put_object(BUCKET, &index.to_string(), Content::new(index, 10_000)).await?;
    }
    cluster.set_fault("node0/disk0", "--error-rate 0 --capacity 1MB").await?;
    wait_for_status(&cluster, "the disk serves or gives up", |status| {
        let disk = &status["nodes"][0]["disks"][0];
        let mut workers = disk["workers"].as_array().into_iter().flatten();
        disk["state"] == "serving"
            || workers.any(|it| it["name"] == "catch-up" && it["last_error"] == "the disk is full")
    })
    .await?;
    Ok(cluster)
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn full_disk_serves_after_it_is_reopened() {
    let cluster = start_cluster_with_reopened_full_disk().await.unwrap();
    let status = cluster.get_status().await.unwrap();
    assert_eq!(status["nodes"][0]["disks"][0]["state"], "serving", "known issue");
}
