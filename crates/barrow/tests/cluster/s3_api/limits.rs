//! Admission as a client sees it, and the limits on connections.

use std::time::Instant;

use anyhow::Result;
use barrow_testkit::{Cluster, wait_until};
use futures::future::try_join_all;

use super::start_small_cluster;
use super::wire::{CONTINUE, RawConnection, sign_head};
use crate::BUCKET;

/// Sends the head of a PutObject whose body has `length` bytes.
pub async fn start_put(cluster: &Cluster, length: usize) -> Result<RawConnection> {
    let headers = [("content-length", &*length.to_string()), ("expect", "100-continue")];
    RawConnection::open(cluster, &sign_head(cluster, "PUT /masters/object", &headers)?).await
}

pub async fn wait_for_queue_depth(cluster: &Cluster, expected: u32) -> Result<()> {
    wait_until(&format!("{expected} requests wait"), || async {
        let metrics = cluster.get_node_metrics(0).await?;
        Ok(metrics.sum_values("barrow_admission_queue_depth") == f64::from(expected))
    })
    .await
}

#[tokio::test]
async fn slow_down_precedes_the_body_and_other_requests_proceed() -> Result<()> {
    let settings =
        [("admission.permits", "1"), ("admission.queue_limit", "1"), ("s3.max_body_lag", "1h")];
    let (cluster, _) = start_small_cluster(&settings).await?;
    let client = cluster.create_node_client(0);
    let upload = client.create_upload(BUCKET, "master").await?;
    let part = client.upload_part(&upload, 1, "master").await?;
    let mut holder = start_put(&cluster, 1).await?;
    holder.expect_response(CONTINUE).await?;
    let mut waiter = start_put(&cluster, 1).await?;
    wait_for_queue_depth(&cluster, 1).await?;

    let body = vec![0; 32 << 20];
    let mut refused = start_put(&cluster, body.len()).await?;
    let response = refused.expect_response("<Code>SlowDown</Code>").await?;
    assert!(response.starts_with("HTTP/1.1 503") && response.contains("connection: close"));
    assert_eq!(refused.read_response().await?, "");
    // This would block or be reset if the server did not discard it.
    refused.send_bytes(&body).await?;

    client.complete_upload(&upload, &[part]).await?;
    assert_eq!(client.get_object(BUCKET, "master").await?, "master");
    drop(holder);
    waiter.expect_response(CONTINUE).await?;
    waiter.send_bytes(b"a").await?;
    waiter.expect_response("200 OK").await.map(drop)
}

#[tokio::test]
async fn connections_are_replaced_when_the_queue_depth_needs_another_buffer() -> Result<()> {
    let settings = [("admission.permits", "1"), ("s3.max_body_lag", "1h")];
    let (cluster, _) = start_small_cluster(&settings).await?;
    let is_closed_after_put = async |mut connection: RawConnection| {
        connection.send_bytes(b"a").await?;
        anyhow::Ok(connection.expect_response("200 OK").await?.contains("connection: close"))
    };
    let mut large_buffer = start_put(&cluster, 1).await?;
    large_buffer.expect_response(CONTINUE).await?;
    let mut waiters = try_join_all((0..300).map(|_| start_put(&cluster, 1))).await?;
    wait_for_queue_depth(&cluster, 300).await?;
    // The listener follows the queue depth when it accepts a connection, such as this request's.
    cluster.create_node_client(0).head_object(BUCKET, "absent").await.unwrap_err();
    let mut small_buffer = start_put(&cluster, 1).await?;
    assert!(is_closed_after_put(large_buffer).await?);

    waiters.clear();
    small_buffer.expect_response(CONTINUE).await?;
    wait_for_queue_depth(&cluster, 0).await?;
    assert!(is_closed_after_put(small_buffer).await?);
    // The first connection may still get the small buffer.
    wait_until("a new connection stays open", || async {
        let mut replacement = start_put(&cluster, 1).await?;
        replacement.expect_response(CONTINUE).await?;
        Ok(!is_closed_after_put(replacement).await?)
    })
    .await
}

/// Checks that the refusal of a PUT by the Rust SDK ends no earlier than the queue timeout.
async fn check_refusal_duration(header: (&str, &str), attempt: &str) -> Result<()> {
    let settings =
        [("admission.permits", "1"), ("admission.queue_timeout", "20s"), ("s3.max_body_lag", "1h")];
    let (cluster, client) = start_small_cluster(&settings).await?;
    client.put_object(BUCKET, "source", "content").await?;
    let mut holder = start_put(&cluster, 1).await?;
    holder.expect_response(CONTINUE).await?;

    let headers = [
        header,
        ("amz-sdk-request", attempt),
        ("connection", "close"),
        ("user-agent", "aws-sdk-rust/1.3.5"),
    ];
    let start = Instant::now();
    let head = sign_head(&cluster, "PUT /masters/refused", &headers)?;
    let mut connection = RawConnection::open(&cluster, &head).await?;
    connection.expect_response("HTTP/1.1 503").await?;
    while !connection.read_head().await?.is_empty() {}
    let duration = start.elapsed();
    assert!(duration.as_secs() >= 20, "the refusal ended early, after {duration:?}: {header:?}");
    Ok(())
}

#[tokio::test]
async fn refused_retry_or_copy_of_the_rust_sdk_lasts_for_the_queue_timeout() -> Result<()> {
    tokio::try_join!(
        check_refusal_duration(("x-amz-copy-source", "masters/source"), "attempt=1; max=3"),
        check_refusal_duration(("content-length", "1"), "attempt=2; max=3"),
    )
    .map(drop)
}

#[tokio::test]
async fn sdk_for_rust_waits_as_long_as_boto3() -> Result<()> {
    check_refusal_duration(("content-length", "1"), "attempt=1; max=3").await
}

#[tokio::test]
async fn first_refusal_of_the_rust_sdk_keeps_its_turn_and_ends_with_it() -> Result<()> {
    let settings =
        [("admission.permits", "1"), ("admission.queue_timeout", "1h"), ("s3.max_body_lag", "1h")];
    let (cluster, _) = start_small_cluster(&settings).await?;
    let mut holder = start_put(&cluster, 1).await?;
    holder.expect_response(CONTINUE).await?;
    let headers =
        [("content-length", "1"), ("connection", "close"), ("user-agent", "aws-sdk-rust/1.3.5")];
    let head = sign_head(&cluster, "PUT /masters/refused", &headers)?;
    let mut refused = RawConnection::open(&cluster, &head).await?;
    refused.expect_response("HTTP/1.1 503").await?;
    wait_for_queue_depth(&cluster, 1).await?;

    holder.send_bytes(b"a").await?;
    while !refused.read_head().await?.is_empty() {}
    wait_for_queue_depth(&cluster, 0).await
}

#[tokio::test]
async fn stalled_client_loses_its_permit_to_a_waiting_request() -> Result<()> {
    let settings = [("admission.permits", "1"), ("s3.max_body_lag", "1s")];
    let (cluster, _) = start_small_cluster(&settings).await?;
    let mut stalled = start_put(&cluster, 1 << 20).await?;
    stalled.expect_response(CONTINUE).await?;
    stalled.send_bytes(&[0; 1000]).await?;

    cluster.create_node_client(0).put_object(BUCKET, "object", "content").await?;
    stalled.expect_response("<Code>RequestTimeout</Code>").await.map(drop)
}

#[tokio::test]
async fn continue_is_sent_on_request_and_to_the_crt_client_only() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let line = format!("PUT /masters/master?partNumber=1&uploadId={}", upload.id);
    let mut connection = RawConnection::open(&cluster, "").await?;
    for (header, body, expects_continue) in [
        (("expect", "100-continue"), "", true),
        (("expect", "100-continue"), "a", true),
        (("user-agent", "aws-cli CRTS3NativeClient/0.1.x"), "a", true),
        (("user-agent", "s3cmd"), "a", false),
    ] {
        let headers = [header, ("content-length", &body.len().to_string())];
        connection.send_bytes((sign_head(&cluster, &line, &headers)? + body).as_bytes()).await?;
        if expects_continue {
            connection.expect_response(CONTINUE).await?;
        }
        connection.expect_response("200 OK").await?;
    }
    Ok(())
}

#[tokio::test]
async fn request_that_is_pipelined_behind_a_large_body_is_served() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let put = sign_head(&cluster, "PUT /masters/object", &[("content-length", "300000")])?
        + &"abc".repeat(100_000);
    let get = sign_head(&cluster, "GET /masters/object", &[("range", "bytes=1-4")])?;
    let mut connection = RawConnection::open(&cluster, "").await?;
    for split_index in [0, 20, get.len()] {
        let (early, late) = get.split_at(split_index);
        connection.send_bytes((put.clone() + early).as_bytes()).await?;
        connection.expect_response("200 OK").await?;
        connection.send_bytes(late.as_bytes()).await?;
        connection.expect_response("\r\n\r\nbcab").await?;
    }
    Ok(())
}

#[tokio::test]
async fn oversized_and_idle_requests_end_their_connections() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[("s3.idle_timeout", "3s")]).await?;
    for headers in [format!("a: {}\r\n", "b".repeat(4 << 20)), "a: b\r\n".repeat(101)] {
        let head = format!("GET / HTTP/1.1\r\n{headers}\r\n");
        RawConnection::open(&cluster, &head).await?.expect_response("HTTP/1.1 431").await?;
    }
    let mut in_headers = RawConnection::open(&cluster, "GET / HTTP/1.1\r\n").await?;
    let mut in_body = start_put(&cluster, 1).await?;
    in_body.expect_response(CONTINUE).await?;
    assert_eq!(in_headers.read_response().await?, "");
    in_body.expect_response("<Code>RequestTimeout</Code>").await.map(drop)
}

#[tokio::test]
async fn connections_past_a_limit_of_busy_ones_are_closed_until_others_end() -> Result<()> {
    // This limit is too low for a reserve, so requests can keep every connection busy.
    let settings = [("s3.max_connections", "8"), ("s3.max_body_lag", "1h")];
    let (cluster, _) = start_small_cluster(&settings).await?;
    let mut busy = Vec::new();
    for _ in 0..8 {
        busy.push(start_put(&cluster, 1).await?);
        busy.last_mut().unwrap().expect_response(CONTINUE).await?;
    }
    for _ in 0..20 {
        assert_eq!(RawConnection::open(&cluster, "").await?.read_response().await?, "");
    }
    drop(busy);
    wait_until("the node answers again", || async {
        let metrics = cluster.get_node_metrics(0).await?;
        Ok(metrics.sum_values("barrow_s3_refused_connections_total") >= 20.0)
    })
    .await
}

#[tokio::test]
async fn stalled_bodies_do_not_reserve_the_free_space() -> Result<()> {
    let (cluster, client) = crate::start_cluster().await?;
    crate::full_disks::limit_capacity(&cluster, 12, 32 << 20).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let started_at = std::time::Instant::now();
    // Each announces shards of 20 MiB.
    let mut stalled =
        try_join_all([160 << 20; 2].map(|length| start_put(&cluster, length))).await?;
    for connection in &mut stalled {
        connection.expect_response(CONTINUE).await?;
    }
    client.upload_part(&upload, 1, barrow_client::Content::new(1, 16 << 20)).await?;
    assert!(
        started_at.elapsed().as_secs() >= 16,
        "a body at the minimum rate would lose its space"
    );
    Ok(())
}

#[tokio::test]
async fn stalled_bodies_leave_the_memory_of_the_disks_to_others() -> Result<()> {
    // That leaves each disk about 41 MiB, or 21 shards of these parts.
    let settings =
        [("memory.budget", "9GiB"), ("admission.permits", "128"), ("admission.queue_limit", "512")];
    let (cluster, client) = start_small_cluster(&settings).await?;
    let (upload, body) = (client.create_upload(BUCKET, "master").await?, vec![7; 15 << 20]);
    let (start, rest) = body.split_at(13 << 20);
    let mut stalled = Vec::new();
    for number in 1..=30 {
        let line = format!("PUT /masters/master?partNumber={number}&uploadId={}", upload.id);
        let headers = [("content-length", &*body.len().to_string()), ("expect", "100-continue")];
        let head = sign_head(&cluster, &line, &headers)?;
        let mut connection = RawConnection::open(&cluster, &head).await?;
        connection.expect_response(CONTINUE).await?;
        connection.send_bytes(start).await?;
        stalled.push(connection);
    }
    client.put_object(BUCKET, "object", body.clone()).await?;
    for mut connection in stalled.drain(..2) {
        connection.send_bytes(rest).await?;
        connection.expect_response("200 OK").await?;
    }
    Ok(())
}
