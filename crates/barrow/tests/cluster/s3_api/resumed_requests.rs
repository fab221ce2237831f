//! Changes that arrive on time, are held up, and are overtaken by a later one.
//!
//! Each connection stays open, as it does for a gateway that has missed its close.

use std::time::Duration;

use anyhow::Result;
use barrow_client::{Client, Method};
use barrow_testkit::Cluster;
use tokio::time::sleep;

use super::delayed_writes::format_part_list;
use super::wire::{CONTINUE, RawConnection, sign_head};
use super::{build_request, start_small_cluster};
use crate::{BUCKET, KIB, repeat_until_conclusive, start_cluster};

/// Exceeds the longest gap in its quorum that a gateway ignores.
const FAULT_DURATION: Duration = Duration::from_secs(2);
/// Exceeds the age at which a client may have timed out.
const LONG_DURATION: Duration = Duration::from_secs(27);

/// Sends the head of a request to node 0, and returns once that node waits for the body.
async fn start_request(cluster: &Cluster, line: &str, body_size: usize) -> Result<RawConnection> {
    let headers = [("content-length", &*body_size.to_string()), ("expect", "100-continue")];
    let mut connection = RawConnection::open(cluster, &sign_head(cluster, line, &headers)?).await?;
    connection.expect_response(CONTINUE).await?;
    Ok(connection)
}

/// Returns the request line and the body of a Complete that writes `part` to `key`.
async fn prepare_complete(client: &Client, key: &str) -> Result<(String, String)> {
    let upload = client.create_upload(BUCKET, key).await?;
    let part = client.upload_part(&upload, 1, "part").await?;
    Ok((format!("POST /masters/{key}?uploadId={}", upload.id), format_part_list(&part.etag)))
}

#[tokio::test]
async fn change_that_a_paused_gateway_resumes_undoes_no_later_one() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(1);
    let keys = ["inline", "sharded", "deleted", "completed"];
    let requests = [
        ("PUT /masters/inline".into(), "earlier".into()),
        ("PUT /masters/sharded".into(), "e".repeat(32 * KIB as usize)),
        (
            "POST /masters?delete=".into(),
            "<Delete><Object><Key>deleted</Key></Object></Delete>".into(),
        ),
        prepare_complete(&client, "completed").await?,
        (
            "PUT /masters?versioning=".into(),
            "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>".into(),
        ),
    ];
    let mut connections = Vec::new();
    for (line, body) in &requests {
        connections.push(start_request(&cluster, line, body.len()).await?);
    }
    cluster.pause_node(0);
    for (connection, (_, body)) in connections.iter_mut().zip(&requests) {
        connection.send_bytes(body.as_bytes()).await?;
    }
    // The duration of the pause is the trigger.
    sleep(FAULT_DURATION).await;
    for key in keys {
        client.put_object(BUCKET, key, "later").await?;
    }
    client.set_versioning(BUCKET, "Enabled").await?;
    cluster.resume_node(0);

    for mut connection in connections {
        connection.expect_response("HTTP/1.1 503").await?;
    }
    for key in keys {
        assert_eq!(client.get_object(BUCKET, key).await?, "later", "{key}");
    }
    let versioning =
        client.send(&build_request(Method::GET, "").with_query("versioning", "")).await?;
    assert!(versioning.get_text().contains("Enabled"));
    Ok(())
}

/// Sends `body` evenly over [`LONG_DURATION`]. Another client writes `key` before the last byte.
/// Returns whether the request then replaces that write.
async fn send_overtaken_request(
    cluster: &Cluster,
    key: &str,
    (line, body): (String, String),
) -> Result<bool> {
    let client = cluster.create_node_client(1);
    let mut connection = start_request(cluster, &line, body.len()).await?;
    let (start, last_byte) = body.as_bytes().split_at(body.len() - 1);
    let chunks = start.chunks(start.len().div_ceil(64));
    let interval = LONG_DURATION / chunks.len() as u32;
    for chunk in chunks {
        connection.send_bytes(chunk).await?;
        sleep(interval).await;
    }
    client.put_object(BUCKET, key, "later").await?;
    connection.send_bytes(last_byte).await?;
    connection.read_whole_response().await?;
    Ok(client.get_object(BUCKET, key).await? != "later")
}

#[tokio::test]
async fn long_request_stays_concurrent_only_while_its_client_is_shown_to_wait() -> Result<()> {
    // A busy machine can pause the gateway or this client for long enough to count as a fault.
    repeat_until_conclusive("the long Complete and PutObject are applied", async || {
        let (cluster, client) = start_small_cluster(&[("s3.max_body_lag", "1h")]).await?;
        let completion = prepare_complete(&client, "completed").await?;
        let put = ("PUT /masters/sharded".into(), "e".repeat(32 * KIB as usize));
        let deletion = (
            "POST /masters?delete=".into(),
            "<Delete><Object><Key>deleted</Key></Object></Delete>".into(),
        );
        let (is_completed, is_put, is_deleted) = tokio::try_join!(
            send_overtaken_request(&cluster, "completed", completion),
            send_overtaken_request(&cluster, "sharded", put),
            send_overtaken_request(&cluster, "deleted", deletion),
        )?;
        assert!(!is_deleted);
        Ok(is_completed && is_put)
    })
    .await
}
