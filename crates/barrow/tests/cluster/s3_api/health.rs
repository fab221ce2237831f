//! The health check of a node that is far slower than its peers.

use std::time::Duration;

use anyhow::Result;
use barrow_client::{Method, Request};
use barrow_testkit::{Cluster, wait_until};
use tokio::time::sleep;

use super::start_small_cluster;
use super::wire::{RawConnection, sign_head};

async fn wait_for_withdrawal(cluster: &Cluster, index: usize, expected: bool) -> Result<()> {
    let client = cluster.create_node_client(index);
    wait_until(&format!("the withdrawal of node {index} is {expected}"), || async {
        Ok(match client.send(&Request::new(Method::GET, "/_barrow/health")).await {
            Ok(_) => !expected,
            Err(error) => expected && error.to_string().contains("slower than its peers"),
        })
    })
    .await
}

#[tokio::test]
async fn a_node_short_of_cpu_fails_its_health_check_until_it_recovers() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let starve_node = async {
        loop {
            cluster.pause_node(0);
            sleep(Duration::from_millis(500)).await;
            cluster.resume_node(0);
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = starve_node => {}
        result = wait_for_withdrawal(&cluster, 0, true) => result?,
    }
    cluster.resume_node(0);
    wait_for_withdrawal(&cluster, 1, false).await?;
    wait_for_withdrawal(&cluster, 0, false).await
}

#[tokio::test]
async fn a_node_with_a_far_longer_queue_fails_its_health_check_and_closes_connections() -> Result<()>
{
    let settings =
        [("admission.permits", "1"), ("admission.queue_timeout", "10m"), ("s3.max_body_lag", "1h")];
    let (cluster, _) = start_small_cluster(&settings).await?;
    let head = sign_head(&cluster, "PUT /masters/object", &[("content-length", "1")])?;
    let mut connections = Vec::new();
    for _ in 0..100 {
        connections.push(RawConnection::open(&cluster, &head).await?);
    }
    wait_for_withdrawal(&cluster, 0, true).await?;
    let mut listing = RawConnection::open(&cluster, &sign_head(&cluster, "GET /", &[])?).await?;
    assert!(listing.expect_response("HTTP/1.1 200").await?.contains("connection: close"));
    drop(connections);
    wait_for_withdrawal(&cluster, 0, false).await
}
