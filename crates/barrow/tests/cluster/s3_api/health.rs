//! The health check of a node that is far slower than its peers.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use barrow_client::{Method, Request};
use barrow_testkit::{Cluster, wait_until};
use futures::future::join_all;
use tokio::time::sleep;

use super::wire::{RawConnection, sign_head};
use super::{get_code, start_small_cluster};
use crate::{BUCKET, configure_cluster, start_cluster_with};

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

/// Lets `nodes` run only 4% of the time. It never returns.
async fn starve_nodes(cluster: &Cluster, nodes: Range<usize>) {
    loop {
        nodes.clone().for_each(|index| cluster.pause_node(index));
        sleep(Duration::from_millis(500)).await;
        nodes.clone().for_each(|index| cluster.resume_node(index));
        sleep(Duration::from_millis(20)).await;
    }
}

/// A load balancer that was configured before the expansion knows only the first nodes.
#[tokio::test]
async fn added_nodes_count_as_peers_but_never_withdraw_all_earlier_nodes() -> Result<()> {
    let mut cluster = configure_cluster().with_nodes(4).with_disks_per_node(3).start().await?;
    cluster.expand_cluster(8).await?;
    let check_withdrawals = async {
        wait_for_withdrawal(&cluster, 0, true).await?;
        cluster.kill_node(3).await?;
        wait_for_withdrawal(&cluster, 0, false).await
    };
    tokio::select! {
        () = starve_nodes(&cluster, 0..3) => Ok(()),
        result = check_withdrawals => result,
    }
}

#[tokio::test]
async fn a_node_short_of_cpu_fails_its_health_check_until_it_recovers() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    tokio::select! {
        () = starve_nodes(&cluster, 0..1) => {}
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

#[tokio::test]
async fn requests_that_wait_for_a_quorum_withdraw_no_node() -> Result<()> {
    let builder = configure_cluster().with_setting("admission.queue_timeout", "8s");
    let (cluster, _) = start_cluster_with(builder).await?;
    let client = cluster.create_node_client(0).with_options(|it| it.max_attempts = 1)?;
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.kill_nodes(8..12).await?;
    // This failure shows the node that the set has no quorum.
    client.put_object(BUCKET, "object", "content").await.unwrap_err();
    let parts = (1..=200).map(|number| client.upload_part(&upload, number, "content"));
    assert!(join_all(parts).await.into_iter().all(|result| get_code(result) == "SlowDown"));
    // A lack of CPU time may withdraw the node, but the line then shows no queue delay.
    let log = cluster.nodes[0].read_log()?;
    let mut withdrawals = log.lines().filter(|line| line.contains("far slower than its peers"));
    assert_eq!(withdrawals.find(|line| !line.contains("queue_delay: 0ns")), None);
    Ok(())
}
