//! The audit log tells how much of an object a client has been sent.

use anyhow::{Context, Result};
use barrow_client::Content;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::audit_log::wait_for_line;
use super::start_small_cluster;
use super::wire::{RawConnection, sign_head};
use crate::{BUCKET, MIB};

#[tokio::test]
async fn complete_download_has_its_size_while_its_connection_stays_open() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    for (key, content) in [("empty", ""), ("text", "content")] {
        client.put_object(BUCKET, key, content).await?;
    }
    let requests = [
        sign_head(&cluster, "GET /masters/empty", &[])?,
        sign_head(&cluster, "GET /masters/text", &[("range", "bytes=1-3")])?,
        sign_head(&cluster, "GET /masters/text", &[])?,
    ];
    let _pipeline = RawConnection::open(&cluster, &requests.concat()).await?;
    for size in [0, 3, 7] {
        let expected = json!({"operation": "GetObject", "size": size, "sent_bytes": size});
        assert_eq!(wait_for_line(&cluster, expected).await?["outcome"], "succeeded");
    }
    Ok(())
}

#[tokio::test]
async fn interrupted_download_has_exactly_the_bytes_that_left_the_node() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "master", Content::new(1, 64 * MIB)).await?;
    let mut socket =
        TcpStream::connect(cluster.nodes[0].endpoint.trim_start_matches("http://")).await?;
    socket.write_all(sign_head(&cluster, "GET /masters/master", &[])?.as_bytes()).await?;
    let mut received = vec![0; MIB as usize];
    socket.read_exact(&mut received).await?;
    wait_for_line(&cluster, json!({"operation": "StartDownload", "key": "master"})).await?;

    // The node ends the response, and the kernel still delivers what it has accepted.
    socket.shutdown().await?;
    let line = wait_for_line(&cluster, json!({"operation": "GetObject"})).await?;
    socket.read_to_end(&mut received).await?;
    let head_end = received.windows(4).position(|bytes| bytes == b"\r\n\r\n").context("no head")?;
    assert_eq!(line["sent_bytes"], received.len() - head_end - 4);
    assert_eq!(line["size"], 64 * MIB);
    assert_eq!(line["outcome"], "interrupted");
    Ok(())
}
