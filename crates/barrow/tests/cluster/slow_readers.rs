//! Downloads that do not end must neither exhaust a node's memory nor lock other downloads out.

use anyhow::Result;
use barrow_client::{Content, Method, Request};
use barrow_testkit::wait_until;

use crate::{BUCKET, MIB, start_cluster};

const READER_COUNT: u64 = 300;

#[tokio::test]
async fn idle_readers_stay_within_the_budget_and_others_are_served() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = Content::new(1, 48 * MIB + 5);
    client.upload_object(BUCKET, "master", content, 21 * MIB + 3).await?;
    let client = cluster.create_node_client(0);
    let get_buffered_bytes = || async {
        anyhow::Ok(
            cluster.get_node_metrics(0).await?.sum_values("barrow_read_buffered_bytes") as u64
        )
    };
    let request = Request::for_object(Method::GET, BUCKET, "master");
    let mut responses = Vec::new();
    for _ in 0..READER_COUNT {
        responses.push(client.send_once(&request).await?.check_status().await?);
    }

    // One set may use half of the budget, and each reader three stripes beyond it.
    let bounds = READER_COUNT * MIB / 2..=384 * MIB + READER_COUNT * 3 * MIB / 2;
    let buffered_bytes = get_buffered_bytes().await?;
    assert!(bounds.contains(&buffered_bytes), "{buffered_bytes} is not in {bounds:?}");
    client.verify_object(BUCKET, "master", content).await?;
    responses.pop().unwrap().verify_body(content).await?;
    drop(responses);
    wait_until("the budget is free", || async { Ok(get_buffered_bytes().await? == 0) }).await
}

#[tokio::test]
async fn a_fast_reader_of_slow_disks_gets_large_windows_and_decodes_them() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = Content::new(2, 200 * MIB);
    client.upload_object(BUCKET, "master", content, 64 * MIB).await?;
    cluster.wait_until_healthy().await?;
    cluster.set_fault("all", "--bandwidth 50MB").await?;
    cluster.kill_node(5).await?;
    let client = cluster.create_node_client(0);

    // Standard windows hold at most 40 MiB: two in flight and two being sent.
    let buffering = wait_until("the reader has large windows", || async {
        let metrics = cluster.get_node_metrics(0).await?;
        Ok(metrics.sum_values("barrow_read_buffered_bytes") as u64 > 48 * MIB)
    });
    tokio::try_join!(buffering, async {
        anyhow::Ok(client.verify_object(BUCKET, "master", content).await?)
    })?;
    Ok(())
}
