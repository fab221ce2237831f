//! Slow clients and slow sources leave permits to other requests.

use std::time::Duration;

use anyhow::Result;
use barrow_testkit::wait_until;
use futures::future::{select_ok, try_join_all};
use futures::{FutureExt, TryFutureExt};
use tokio::time::sleep;

use super::limits::start_put;
use super::start_small_cluster;
use super::wire::{CONTINUE, RawConnection, sign_head};
use crate::BUCKET;

#[tokio::test]
async fn client_above_the_minimum_rate_keeps_only_its_share_of_the_permits() -> Result<()> {
    let settings =
        [("admission.permits", "4"), ("s3.min_body_rate", "1B"), ("s3.max_body_lag", "2s")];
    let (cluster, _) = start_small_cluster(&settings).await?;
    let client = cluster.create_node_client(0).with_options(|it| it.max_attempts = 1)?;
    let upload = client.create_upload(BUCKET, "master").await?;
    // A client gets every permit only after a fast body.
    let mut fast_put = start_put(&cluster, 1).await?;
    fast_put.expect_response(CONTINUE).await?;
    fast_put.send_bytes(b"a").await?;
    fast_put.expect_response("200 OK").await?;
    let mut connections = try_join_all((0..4).map(|_| start_put(&cluster, 1 << 20))).await?;
    try_join_all(connections.iter_mut().map(|it| it.expect_response(CONTINUE))).await?;
    let send_slowly = async {
        loop {
            try_join_all(connections.iter_mut().map(|it| it.send_bytes(&[0; 10]))).await?;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let check_shares = async {
        client.upload_part(&upload, 1, "content").await?;
        let _retry = start_put(&cluster, 1 << 20).await?;
        // The part can release its permit after its response.
        wait_until("the retry waits beside a free permit", || async {
            let metrics = cluster.get_node_metrics(0).await?;
            let names = ["barrow_admission_queue_depth", "barrow_admission_permits_in_use"];
            Ok(names.map(|name| metrics.sum_values(name)) == [1.0, 3.0])
        })
        .await
    };
    tokio::select! {
        result = send_slowly => result,
        result = check_shares => result,
    }?;
    let responses = connections.iter_mut().map(|it| it.expect_response("RequestTimeout").boxed());
    select_ok(responses).map_ok(drop).await
}

#[tokio::test]
async fn copies_from_one_set_hold_half_of_the_permits() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[("admission.permits", "4")]).await?;
    client.put_object(BUCKET, "source", barrow_client::Content::new(1, 100_000)).await?;
    cluster.wait_until_healthy().await?;
    cluster.set_fault("all", "--latency 1s").await?;
    let mut connections = Vec::new();
    for index in 0..8 {
        let line = format!("PUT /masters/copy{index}");
        let head = sign_head(&cluster, &line, &[("x-amz-copy-source", "masters/source")])?;
        connections.push(RawConnection::open(&cluster, &head).await?);
    }
    let get_metric = async |name| anyhow::Ok(cluster.get_node_metrics(0).await?.sum_values(name));
    wait_until("a copy waits", || {
        get_metric("barrow_admission_queue_depth_peak").map_ok(|it| it > 0.0)
    })
    .await?;
    cluster.clear_fault("all").await?;
    try_join_all(connections.iter_mut().map(|it| it.expect_response("CopyObjectResult"))).await?;
    assert!(get_metric("barrow_admission_permits_in_use_peak").await? <= 2.0);
    Ok(())
}
