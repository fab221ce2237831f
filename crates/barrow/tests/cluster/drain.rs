//! Downloads from a node that is stopping.

use anyhow::Result;
use barrow_client::{Content, Method, Request, StreamingResponse};
use barrow_testkit::{Cluster, Signal, wait_until};

use crate::{BUCKET, MIB, configure_cluster, start_cluster_with};

/// Far more than the socket buffers hold.
const OBJECT_SIZE: u64 = 64 * MIB;

/// Returns a cluster whose first node has got SIGTERM, and a response of that node with an unread body.
async fn stop_node_during_download(
    settings: &[(&str, &str)],
) -> Result<(Cluster, StreamingResponse)> {
    let mut builder = configure_cluster().with_nodes(4).with_disks_per_node(3);
    for (key, value) in [("cluster.drain_timeout", "100ms")].iter().chain(settings) {
        builder = builder.with_setting(key, value);
    }
    let (cluster, client) = start_cluster_with(builder).await?;
    client.put_object(BUCKET, "master", Content::new(1, OBJECT_SIZE)).await?;
    let request = Request::for_object(Method::GET, BUCKET, "master");
    let response = cluster.create_node_client(0).send_once(&request).await?.check_status().await?;
    cluster.send_signal(0, Signal::TERM);
    Ok((cluster, response))
}

async fn wait_for_log(cluster: &Cluster, text: &str) -> Result<()> {
    wait_until(text, || async { Ok(cluster.nodes[0].read_log()?.contains(text)) }).await
}

async fn wait_for_exit(cluster: &Cluster) -> Result<()> {
    wait_until("the node has exited", || async { Ok(!cluster.is_node_running(0)) }).await
}

#[tokio::test]
async fn download_outlasts_the_drain_timeout() -> Result<()> {
    let (cluster, response) = stop_node_during_download(&[]).await?;
    wait_for_log(&cluster, "waiting for downloads").await?;
    response.verify_body(Content::new(1, OBJECT_SIZE)).await?;
    wait_for_exit(&cluster).await
}

#[tokio::test]
async fn second_signal_interrupts_a_download() -> Result<()> {
    let (cluster, response) = stop_node_during_download(&[]).await?;
    wait_for_log(&cluster, "waiting for downloads").await?;
    cluster.stop_node(0).await?;
    assert!(response.verify_body(Content::new(1, OBJECT_SIZE)).await.is_err());
    Ok(())
}

#[tokio::test]
async fn download_drain_timeout_interrupts_a_download() -> Result<()> {
    let settings = [("cluster.download_drain_timeout", "1s")];
    let (cluster, _response) = stop_node_during_download(&settings).await?;
    wait_for_log(&cluster, "stopped at cluster.download_drain_timeout").await?;
    wait_for_exit(&cluster).await
}

#[tokio::test]
async fn stalled_download_does_not_keep_the_node_running() -> Result<()> {
    let (cluster, _response) = stop_node_during_download(&[("s3.idle_timeout", "3s")]).await?;
    wait_for_exit(&cluster).await
}
