//! Idle connections, a low descriptor limit, an unread log and the PROXY protocol.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_client::{Content, Method, Request};
use barrow_testkit::{Cluster, wait_until};
use tokio::time::timeout;

use super::start_small_cluster;
use super::wire::{CONTINUE, RawConnection, sign_head};
use crate::{BUCKET, KIB, MIB};

/// A header of the PROXY protocol for a TCP client at 192.0.2.7:4660.
pub(super) const PROXY_HEADER: &[u8] =
    b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xc0\0\x02\x07\x7f\0\0\x01\x12\x34\x23\x28";

async fn open_idle_connections(cluster: &Cluster, count: usize) -> Result<Vec<RawConnection>> {
    let mut connections = Vec::new();
    for _ in 0..count {
        connections.push(RawConnection::open(cluster, "").await?);
    }
    Ok(connections)
}

/// Sends the head of a PutObject of one byte.
async fn start_put(cluster: &Cluster) -> Result<RawConnection> {
    let headers = [("content-length", "1"), ("expect", "100-continue")];
    RawConnection::open(cluster, &sign_head(cluster, "PUT /masters/object", &headers)?).await
}

async fn check_first_node(cluster: &Cluster) -> Result<()> {
    let client = cluster.create_node_client(0);
    client.send(&Request::new(Method::GET, "/_barrow/health")).await?;
    client.put_object(BUCKET, "key", Content::new(1, 100 * KIB)).await?;
    Ok(client.verify_object(BUCKET, "key", Content::new(1, 100 * KIB)).await?)
}

/// Restarts the first node through a shell that runs `setup` first.
async fn restart_first_node(cluster: &mut Cluster, setup: &str) -> Result<()> {
    cluster.kill_node(0).await?;
    let shell = ["sh", "-c", &format!("{setup}; exec \"$@\""), "sh"].map(str::to_owned);
    cluster.nodes[0].command.splice(..0, shell);
    cluster.start_node(0).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn new_connections_replace_the_oldest_idle_ones_and_never_a_busy_one() -> Result<()> {
    let settings = [("s3.max_connections", "20"), ("s3.max_body_lag", "1h")];
    let (cluster, _) = start_small_cluster(&settings).await?;
    let mut busy = start_put(&cluster).await?;
    busy.expect_response(CONTINUE).await?;
    let mut answered =
        RawConnection::open(&cluster, "GET /_barrow/health HTTP/1.1\r\n\r\n").await?;
    answered.expect_response("HTTP/1.1 200").await?;
    let mut idle = open_idle_connections(&cluster, 40).await?;

    for connection in &mut idle[..21] {
        assert_eq!(connection.read_response().await?, "");
    }
    // The node marks a connection as idle after it has sent the response, so `answered` can be newer
    // than all of `idle`. Then it is the oldest after at most 18 more replacements.
    if timeout(Duration::from_secs(5), answered.read_response()).await.is_err() {
        idle.extend(open_idle_connections(&cluster, 19).await?);
    }
    assert_eq!(answered.read_response().await?, "");
    check_first_node(&cluster).await?;
    busy.send_bytes(b"x").await?;
    busy.expect_response("HTTP/1.1 200").await?;
    assert!(cluster.get_node_metrics(0).await?.sum_values("barrow_s3_connections") <= 20.0);
    Ok(())
}

#[tokio::test]
async fn idle_connections_keep_no_buffer_of_a_large_document() -> Result<()> {
    const CONNECTION_COUNT: u64 = 256;
    let (cluster, _) = start_small_cluster(&[]).await?;
    let document = "<Delete><Object><Key>key</Key></Object></Delete>".to_owned();
    let document = document + &" ".repeat(MIB as usize);
    let headers = [("content-length", &*document.len().to_string())];
    let request = sign_head(&cluster, &format!("POST /{BUCKET}?delete"), &headers)? + &document;
    let max_bytes = cluster.get_resource_usage(0)?.resident_bytes + CONNECTION_COUNT * 256 * KIB;
    let mut connections = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let mut connection = RawConnection::open(&cluster, &request).await?;
        connection.expect_response("</DeleteResult>").await?;
        connections.push(connection);
    }
    wait_until("the read buffers are freed", || async {
        let resident_bytes = cluster.get_resource_usage(0)?.resident_bytes;
        ensure!(
            resident_bytes < max_bytes,
            "resident_bytes={resident_bytes}, max_bytes={max_bytes}"
        );
        Ok(true)
    })
    .await?;
    let mut connection = connections.pop().unwrap();
    connection.send_bytes(request.as_bytes()).await?;
    connection.expect_response("</DeleteResult>").await.map(drop)
}

#[tokio::test]
async fn requests_leave_a_reserve_of_connections_for_health_checks() -> Result<()> {
    let settings = [("s3.max_connections", "16"), ("s3.max_body_lag", "1h")];
    let (cluster, _) = start_small_cluster(&settings).await?;
    let mut busy = Vec::new();
    for _ in 0..15 {
        busy.push(start_put(&cluster).await?);
        busy.last_mut().unwrap().expect_response(CONTINUE).await?;
    }
    let mut refused = start_put(&cluster).await?;
    refused.expect_response("<Code>SlowDown</Code>").await?;
    assert_eq!(refused.read_response().await?, "");
    cluster.create_node_client(0).send(&Request::new(Method::GET, "/_barrow/health")).await?;
    Ok(())
}

#[tokio::test]
async fn connections_cannot_take_the_descriptors_of_the_disks() -> Result<()> {
    let (mut cluster, _) = start_small_cluster(&[]).await?;
    restart_first_node(&mut cluster, "ulimit -n 400").await?;
    let _idle = open_idle_connections(&cluster, 450).await?;
    // The other two nodes have only 8 disks, so the write needs those of this node.
    check_first_node(&cluster).await?;
    assert!(!cluster.nodes[0].read_log()?.contains("Too many open files"));
    Ok(())
}

#[tokio::test]
async fn an_unread_log_pipe_stops_neither_requests_nor_shutdown() -> Result<()> {
    let (mut cluster, _) = start_small_cluster(&[]).await?;
    let pipe = cluster.get_directory().join("log-pipe");
    restart_first_node(&mut cluster, &format!("mkfifo {pipe:?}; exec 2<>{pipe:?} 1>&2")).await?;
    let client = cluster.create_node_client(0);
    // Each refusal logs its key, so these are several times the 64 KiB of a pipe.
    let key = "k".repeat(1000);
    for _ in 0..300 {
        assert!(client.head_object(BUCKET, &key).await.is_err());
    }
    check_first_node(&cluster).await?;
    cluster.stop_node(0).await
}

#[tokio::test]
async fn a_long_copy_is_never_silent_for_longer_than_the_load_balancer_waits() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[("s3.idle_timeout", "30s")]).await?;
    client.put_object(BUCKET, "source", Content::new(1, 64 * MIB)).await?;
    cluster.set_fault("all", "--bandwidth 200KB").await?;
    let head = sign_head(
        &cluster,
        "PUT /masters/copy",
        &[("x-amz-copy-source", "masters/source"), ("user-agent", "minio-go")],
    )?;
    let mut connection = RawConnection::open(&cluster, &head).await?;
    connection.expect_response(CONTINUE).await?;
    cluster.clear_fault("all").await?;
    loop {
        let response = connection.read_response().await?;
        if response != CONTINUE {
            assert!(response.contains("<CopyObjectResult"), "{response}");
            return Ok(());
        }
    }
}

async fn send_proxied_request(cluster: &Cluster) -> Result<String> {
    let mut connection = RawConnection::open(cluster, "").await?;
    let head = sign_head(cluster, "GET /masters/absent", &[])?;
    connection.send_bytes(&[PROXY_HEADER, head.as_bytes()].concat()).await?;
    connection.read_response().await
}

#[tokio::test]
async fn only_a_trusted_proxy_can_name_its_client() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[("s3.trusted_proxies", "['127.0.0.0/8']")]).await?;
    assert!(send_proxied_request(&cluster).await?.contains("NoSuchKey"));
    let is_logged = || async { Ok(cluster.nodes[0].read_log()?.contains("client=192.0.2.7:4660")) };
    wait_until("the log names the client", is_logged).await?;
    check_first_node(&cluster).await?;
    let mut headerless =
        RawConnection::open(&cluster, "GET /_barrow/health HTTP/1.1\r\n\r\n").await?;
    assert_eq!(headerless.read_response().await.unwrap_or_default(), "");
    let is_logged = || async { Ok(cluster.nodes[0].read_log()?.contains("must send a PROXY")) };
    wait_until("the log names the cause", is_logged).await?;

    let (cluster, _) = start_small_cluster(&[("s3.trusted_proxies", "['192.0.2.1']")]).await?;
    assert!(send_proxied_request(&cluster).await?.starts_with("HTTP/1.1 400"));
    Ok(())
}
