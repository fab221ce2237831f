//! Requests that wait for shards or disks leave their permits to those that need not wait.

use std::time::Duration;

use anyhow::{Result, bail};
use barrow_client::Content;
use futures::future::select_all;
use tokio::time::sleep;

use crate::completion_rebuilds::create_uploads_with_seven_holders;
use crate::flow_control::create_client_without_retries;
use crate::{BUCKET, KIB, start_cluster};

const PERMIT_COUNT: usize = 128;

/// Fails unless `request` ends before any of [`PERMIT_COUNT`] earlier ones, which wait for 25 s.
async fn run_beside_waiters<F: Future<Output = barrow_client::Result<T>>, T>(
    send_waiter: impl Fn(usize) -> F,
    request: impl Future<Output = barrow_client::Result<()>>,
) -> Result<()> {
    let waiters = select_all((0..PERMIT_COUNT).map(send_waiter).map(Box::pin));
    // If the waiters need longer to get their permits, `request` only finds more free ones.
    let later_request = async {
        sleep(Duration::from_secs(2)).await;
        request.await
    };
    tokio::select! {
        (result, ..) = waiters => bail!("a waiter has ended first, with {:?}", result.err()),
        result = later_request => Ok(result?),
    }
}

#[tokio::test]
async fn completes_that_wait_for_shards_delay_no_intact_upload() -> Result<()> {
    let keys = Vec::from_iter((0..PERMIT_COUNT).map(|index| format!("master-{index}")));
    let (cluster, uploads) =
        create_uploads_with_seven_holders(&keys, Content::new(1, 64 * KIB)).await?;
    let retrying_client = cluster.create_node_client(0);
    let intact_upload = retrying_client.create_upload(BUCKET, "intact").await?;
    let intact_parts = [retrying_client.upload_part(&intact_upload, 1, "body").await?];
    let client = create_client_without_retries(&cluster)?;
    let completion =
        async { client.complete_upload(&intact_upload, &intact_parts).await.map(drop) };
    run_beside_waiters(
        |index| client.complete_upload(&uploads[index].0, &uploads[index].1),
        completion,
    )
    .await
}

#[tokio::test]
async fn creates_that_wait_for_a_ninth_disk_delay_no_head() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    client.put_object(BUCKET, "object", "body").await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(8..12).await?;
    let client = &create_client_without_retries(&cluster)?;
    let create_upload =
        |index| async move { client.create_upload(BUCKET, &format!("master-{index}")).await };
    let lookup = async { client.head_object(BUCKET, "object").await.map(drop) };
    run_beside_waiters(create_upload, lookup).await
}
