//! Nodes that are cut off from the cluster but not from their clients.

use std::time::Duration;

use anyhow::Result;
use barrow_client::{Content, Method, Request};
use barrow_testkit::{Network, wait_until};
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::s3_api::wire::{RawConnection, sign_head};
use crate::{BUCKET, MIB, configure_cluster, start_cluster, start_cluster_with};

#[tokio::test]
async fn isolated_node_refuses_first_attempts_and_holds_retries() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    let client = cluster.create_node_client(0);
    let retrying_client = client.with_options(|options| options.max_attempts = 2)?;
    let (upload, content) = (client.create_upload(BUCKET, "master").await?, Content::new(1, MIB));
    let health_request = Request::new(Method::GET, "/_barrow/health");

    network.isolate_nodes(0..2);
    // The part already has its permit when the node detects the partition.
    let part_error = client.upload_part(&upload, 1, content).await.unwrap_err();
    let read_error = client.get_object(BUCKET, "master").await.unwrap_err();
    let health_error = client.send(&health_request).await.unwrap_err();
    for error in [part_error, read_error, health_error] {
        assert!(error.is_retryable() && error.to_string().contains("cut off"), "{error}");
    }
    cluster.create_node_client(2).send(&health_request).await?;

    let heal_once_retries_wait = async {
        let result = wait_until("both requests are retried", || async {
            let metrics = cluster.get_node_metrics(0).await?;
            Ok(metrics.sum_values("barrow_admission_queue_depth") == 1.0
                && retrying_client.get_statistics().attempt_count == 2)
        });
        result.await.inspect(|()| network.set_blocked_links([]))
    };
    let (part, other_upload, healed) = tokio::join!(
        retrying_client.upload_part(&upload, 1, content),
        retrying_client.create_upload(BUCKET, "other"),
        heal_once_retries_wait,
    );
    healed?;
    other_upload?;
    client.send(&health_request).await?;
    client.complete_upload(&upload, &[part?]).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn node_that_alone_cannot_reach_a_set_sends_its_requests_elsewhere() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    let client = cluster.create_node_client(5).with_options(|options| options.max_attempts = 1)?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let health_request = Request::new(Method::GET, "/_barrow/health");
    let send_attempt = async |number, header| {
        let request = client.build_part_request(&upload, number, "content");
        client.send_once(&request.with_header("amz-sdk-request", header)).await?.read_to_end().await
    };

    network.set_blocked_links((1..5).map(|peer| (5, peer)));
    for (number, header) in [(1, "attempt=1"), (2, "attempt=2")] {
        let response = send_attempt(number, header).await?;
        let body = String::from_utf8_lossy(&response.body);
        assert!(response.status == 503 && body.contains("try another node"), "{body}");
    }
    let error = client.send(&health_request).await.unwrap_err();
    assert!(error.to_string().contains("cannot reach a set"), "{error}");
    cluster.create_node_client(0).send(&health_request).await?;
    let status = String::from_utf8(cluster.try_command(&["admin", "status"]).await?.stdout)?;
    // A node that reports the status has no answer from the other end of its own broken links.
    let links = ["broken link: it cannot call node1, node2", "broken link: it cannot call node5"];
    assert!(links.iter().any(|link| status.contains(link)), "{status}");

    let heal_once_both_wait = async {
        let result = wait_until("a repeated request and a last attempt wait", || async {
            Ok(cluster.get_node_metrics(5).await?.sum_values("barrow_admission_queue_depth") == 2.0)
        });
        result.await.inspect(|()| network.set_blocked_links([]))
    };
    let (repeated, last_attempt, healed) = tokio::join!(
        send_attempt(1, "attempt=1"),
        send_attempt(3, "attempt=3"),
        heal_once_both_wait
    );
    assert_eq!([repeated?.status, last_attempt?.status], [200, 200]);
    healed?;
    wait_until("the node is healthy", || async { Ok(client.send(&health_request).await.is_ok()) })
        .await
}

#[tokio::test]
async fn wait_for_a_probe_counts_toward_the_queue_timeout() -> Result<()> {
    let builder = configure_cluster().with_setting("admission.queue_timeout", "1s");
    let (cluster, _) = start_cluster_with(builder.with_nodes(3).with_disks_per_node(4)).await?;
    let client = cluster.create_node_client(0);
    let upload = client.create_upload(BUCKET, "master").await?;
    let retry = (client.build_part_request(&upload, 1, "content"))
        .with_header("amz-sdk-request", "attempt=2");
    cluster.kill_nodes(1..3).await?;
    // A wait of 500 ms for the probe, followed by the whole timeout, never ends in this range.
    let expected_wait = Duration::from_secs(1)..Duration::from_millis(1500);
    wait_until("a retry gets SlowDown at its queue timeout", || async {
        let start = Instant::now();
        let error = client.send(&retry).await.unwrap_err();
        Ok(error.get_code() == "SlowDown" && expected_wait.contains(&start.elapsed()))
    })
    .await
}

#[tokio::test]
async fn peer_that_starts_during_a_probe_counts_as_reachable() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    // Node 0 reaches 5 of 12 nodes, and the paused node keeps its probe running.
    cluster.pause_node(1);
    cluster.kill_nodes(2..8).await?;
    // Until their last replies are this old, the health check sends no probe.
    tokio::time::sleep(Duration::from_millis(250)).await;
    let count_failed_probes = async || {
        anyhow::Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_failed_node_probes_total"))
    };
    let initial_count = count_failed_probes().await?;
    let start_peer = async {
        wait_until("the probe has failed to reach the 6 nodes", || async {
            Ok(count_failed_probes().await? >= initial_count + 6.0)
        })
        .await?;
        // The pause keeps the peer's startup time from counting toward the probe's timeout.
        cluster.pause_node(0);
        let result = cluster.start_node(2).await;
        cluster.resume_node(0);
        result
    };
    let client = cluster.create_node_client(0);
    let health_request = Request::new(Method::GET, "/_barrow/health");
    let (health, started) = tokio::join!(client.send(&health_request), start_peer);
    started?;
    Ok(health.map(drop)?)
}

#[tokio::test]
async fn isolated_node_holds_the_retries_of_clients_without_attempt_numbers() -> Result<()> {
    let (mut cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let etag = client.upload_part(&upload, 1, "content").await?.etag;
    let network = Network::install_relays(&mut cluster).await?;
    let body = format!(
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>\
         </CompleteMultipartUpload>"
    );
    let (length, mut requests) = (body.len().to_string(), Vec::new());
    for (line, user_agent) in [
        (&*format!("POST /masters/master?uploadId={}", upload.id), "CRTS3NativeClient"),
        ("POST /masters/other?uploads=", "minio-go"),
        ("PUT /masters/object", "minio-go"),
    ] {
        let mut headers = vec![("content-length", &*length), ("user-agent", user_agent)];
        headers.extend((user_agent != "minio-go").then_some(("amz-sdk-request", "attempt=1")));
        requests.push(sign_head(&cluster, line, &headers)? + &body);
    }
    let send_requests =
        || try_join_all(requests.iter().map(|it| RawConnection::open(&cluster, it)));
    let probe_client = cluster.create_node_client(0).with_options(|it| it.max_attempts = 1)?;
    let is_refused = async |key: &str| {
        Ok(probe_client.get_object(BUCKET, key).await.unwrap_err().to_string().contains("cut off"))
    };

    network.isolate_nodes(0..1);
    wait_until("the node is isolated", || is_refused("first")).await?;
    for mut connection in send_requests().await? {
        connection.expect_response("cut off").await?;
    }
    let retries = send_requests().await?;
    // A retry that the node took for a first attempt would be refused before these are.
    assert!(is_refused("second").await? && is_refused("third").await?);
    network.set_blocked_links([]);
    for mut connection in retries {
        connection.expect_response("200 OK").await?;
    }
    Ok(())
}
