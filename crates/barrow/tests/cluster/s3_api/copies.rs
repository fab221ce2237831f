//! Copies that wait for a permit or for their disks.

use std::time::Duration;

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::{Cluster, wait_until};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::repeats::SDK_AGENT;
use super::start_small_cluster;
use super::wire::{CONTINUE, RawConnection, sign_head};
use crate::flow_control::throttle_quorum_disk;
use crate::{BUCKET, MIB, start_cluster};

async fn start_copy(cluster: &Cluster, user_agent: &str) -> Result<RawConnection> {
    let headers = [("x-amz-copy-source", "masters/source"), ("user-agent", user_agent)];
    RawConnection::open(cluster, &sign_head(cluster, "PUT /masters/copy", &headers)?).await
}

#[tokio::test]
async fn queued_copy_gets_no_status_200_and_keeps_its_source() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[
        ("admission.permits", "1"),
        ("admission.queue_timeout", "26s"),
        ("garbage.grace_period", "2s"),
        ("s3.max_body_lag", "1h"),
    ])
    .await?;
    client.put_object(BUCKET, "source", Content::new(1, MIB)).await?;
    let headers = [("content-length", "1"), ("expect", "100-continue")];
    let mut holder =
        RawConnection::open(&cluster, &sign_head(&cluster, "PUT /masters/other", &headers)?)
            .await?;
    holder.expect_response(CONTINUE).await?;
    start_copy(&cluster, SDK_AGENT).await?.expect_response("HTTP/1.1 503").await?;

    let mut copy = start_copy(&cluster, SDK_AGENT).await?;
    wait_until("the copy waits", || async {
        Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_admission_queue_depth") == 1.0)
    })
    .await?;
    client.delete_object(BUCKET, "source").await?;
    sleep(Duration::from_secs(4)).await;
    drop(holder);
    copy.expect_response("<CopyObjectResult").await?;
    Ok(client.verify_object(BUCKET, "copy", Content::new(1, MIB)).await?)
}

#[tokio::test]
async fn only_a_known_sdk_gets_status_200_before_its_copy_commits() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "source", Content::new(1, MIB)).await?;
    cluster.set_fault("all", "--straggle-rate 1 --straggle-delay 1h").await?;
    let mut others = Vec::new();
    for user_agent in ["MinIO (linux; amd64) minio-go/v7.0.90", "unknown"] {
        others.push(start_copy(&cluster, user_agent).await?);
    }
    start_copy(&cluster, SDK_AGENT).await?.expect_response("200 OK").await?;
    for mut copy in others {
        if let Ok(response) = timeout(Duration::from_millis(500), copy.read_response()).await {
            assert!(response?.starts_with("HTTP/1.1 50"));
        }
    }
    Ok(())
}

#[tokio::test]
async fn slow_quorum_disk_limits_the_copies_in_flight() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    throttle_quorum_disk(&cluster, "source").await?;
    for mut copy in try_join_all((0..12).map(|_| start_copy(&cluster, "unknown"))).await? {
        copy.expect_response("<CopyObjectResult").await?;
    }
    let peak =
        cluster.get_node_metrics(0).await?.sum_values("barrow_admission_permits_in_use_peak");
    assert!(peak <= 8.0, "{peak} copies were in flight");
    Ok(())
}
