//! `barrow admin set-quota`.

use std::time::Duration;

use anyhow::Result;
use barrow_client::{Content, Method};
use barrow_testkit::{Cluster, wait_until};
use serde_json::json;

use super::audit_log::wait_for_line;
use super::privileges::build_copy;
use super::{build_request, get_code, start_small_cluster};
use crate::expansion::configure_one_set;
use crate::operations::{run_command, wait_for_output};
use crate::{BUCKET, MIB, configure_cluster, start_cluster_with, wait_for_answer};

const REFUSAL: &str = "QuotaExceeded";

/// Waits until every node answers an empty PutObject with `expected`.
async fn wait_for_code(cluster: &Cluster, expected: &str) -> Result<()> {
    for index in cluster.list_running_nodes() {
        let client = cluster.create_node_client(index);
        wait_until(&format!("node {index} answers {expected}"), || async {
            Ok(get_code(client.put_object(BUCKET, "probe", "").await) == expected)
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn quota_counts_versions_and_uploads_of_all_sets_and_lets_a_master_finish() -> Result<()> {
    let builder = configure_cluster().with_nodes(6).with_disks_per_node(4);
    let (cluster, client) = start_cluster_with(builder).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.create_bucket("unlimited").await?;
    cluster.run_command(&["admin", "set-quota", BUCKET, "20MiB"]).await?;
    let document = r#"{"bucket":"masters","quota_bytes":20971520}"#;
    wait_for_line(&cluster, json!({"call": "set-quota", "document": document})).await?;
    let mut versions = Vec::new();
    for index in 0..16 {
        let key = format!("frame{}", index / 2);
        versions.push((client.put_version(BUCKET, &key, Content::new(index, MIB)).await?, key));
    }
    wait_for_output(&cluster, "admin usage", 0, "; 80% of its quota of 21.0 MB").await?;
    wait_until("a node exports the share", || async {
        Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_quota_max_used_ratio") == 0.8)
    })
    .await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let first_part = client.upload_part(&upload, 1, Content::new(1, 5 * MIB)).await?;

    wait_for_code(&cluster, REFUSAL).await?;
    assert_eq!(get_code(client.create_upload(BUCKET, "next").await), REFUSAL);
    assert_eq!(get_code(client.send(&build_copy("frame0", "copy")).await), REFUSAL);
    client.put_object("unlimited", "object", "content").await?;
    let series = r#"barrow_bucket_quota_used_ratio{bucket="masters"} 1.05"#;
    wait_for_output(&cluster, "admin usage --prometheus", 0, series).await?;
    let last_part = client.upload_part(&upload, 2, Content::new(2, MIB)).await?;
    client.complete_upload(&upload, &[first_part, last_part]).await?;
    client.add_delete_marker(BUCKET, "frame7").await?;

    cluster.kill_node(0).await?;
    cluster.start_node(0).await?;
    wait_for_code(&cluster, REFUSAL).await?;
    for (version, key) in &versions[..3] {
        client.delete_version(BUCKET, key, version).await?;
    }
    wait_for_code(&cluster, "OK").await
}

#[tokio::test]
async fn started_node_accepts_nothing_in_a_full_bucket() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    client.create_bucket("unlimited").await?;
    client.put_object(BUCKET, "object", "content").await?;
    cluster.run_command(&["admin", "set-quota", BUCKET, "5"]).await?;
    wait_for_code(&cluster, REFUSAL).await?;
    // The peers have the reports at first, and then no node has.
    for nodes in [0..1, 0..3] {
        cluster.kill_nodes(nodes.clone()).await?;
        cluster.start_nodes(nodes).await?;
        let client = &cluster.create_node_client(0);
        let upload = wait_for_answer(async || client.create_upload(BUCKET, "next").await).await?;
        assert_eq!(get_code(upload), REFUSAL);
        wait_for_answer(async || client.put_object("unlimited", "object", "content").await)
            .await??;
    }
    Ok(())
}

#[tokio::test]
async fn idle_restarted_node_counts_the_usage_of_a_set_that_is_down() -> Result<()> {
    let (mut cluster, client) = start_cluster_with(configure_one_set()).await?;
    // Only set 0 has any usage.
    client.put_object(BUCKET, "object", "content").await?;
    cluster.expand_cluster(4).await?;
    cluster.run_command(&["admin", "set-quota", BUCKET, "5"]).await?;
    wait_for_code(&cluster, REFUSAL).await?;
    cluster.kill_nodes([0, 1, 2, 3, 7]).await?;
    cluster.start_node(7).await?;
    // Set 1 reports within 5 s, and the node then expects a report of set 0 for 10 s.
    tokio::time::sleep(Duration::from_secs(18)).await;
    let client = &cluster.create_node_client(7);
    let upload = wait_for_answer(async || client.create_upload(BUCKET, "next").await).await?;
    assert_eq!(get_code(upload), REFUSAL);
    Ok(())
}

#[tokio::test]
async fn raised_quota_applies_at_once_and_a_new_bucket_has_none() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    for size in ["1GB", "none"] {
        cluster.run_command(&["admin", "set-quota", BUCKET, "0"]).await?;
        client.set_versioning(BUCKET, "Suspended").await?;
        wait_for_code(&cluster, REFUSAL).await?;
        cluster.run_command(&["admin", "set-quota", BUCKET, size]).await?;
        client.put_object(BUCKET, "probe", "content").await?;
    }

    client.create_bucket("scratch").await?;
    cluster.run_command(&["admin", "set-quota", "scratch", "0"]).await?;
    wait_for_output(&cluster, "admin usage scratch", 0, "100% of its quota").await?;
    client.delete_bucket("scratch").await?;
    client.create_bucket("scratch").await?;
    wait_for_output(&cluster, "admin usage scratch", 0, "scratch: 0 B in 0 objects\n").await?;
    client.put_object("scratch", "object", "content").await?;

    for (arguments, expected) in
        [("absent 1GB", "does not exist"), ("masters lots", "neither a size")]
    {
        let (exit_code, output) =
            run_command(&cluster, &format!("admin set-quota {arguments}")).await?;
        assert!(exit_code == 2 && output.contains(expected), "{output}");
    }
    Ok(())
}

#[tokio::test]
async fn retry_of_the_write_that_has_filled_the_bucket_succeeds() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    cluster.run_command(&["admin", "set-quota", BUCKET, "5"]).await?;
    let build_attempt = |number: u32| {
        build_request(Method::PUT, "object")
            .with_body("content")
            .with_header("amz-sdk-invocation-id", "3f2c1a9e-7b64-4d0a-9c55-0e8f6a1b2d47")
            .with_header("amz-sdk-request", format!("attempt={number}; max=3"))
    };
    client.send_once(&build_attempt(1)).await?;
    wait_for_code(&cluster, REFUSAL).await?;
    assert_eq!(get_code(client.send_once(&build_attempt(2)).await), "OK");
    Ok(())
}
