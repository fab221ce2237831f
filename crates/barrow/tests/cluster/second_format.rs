//! `barrow cluster format` while disks of an earlier format exist.

use std::fs;

use anyhow::Result;
use barrow_client::Content;
use barrow_config::EXPORT_BUCKET;
use barrow_testkit::{Cluster, wait_until};
use futures::future::try_join_all;
use serde_json::Value;

use crate::repair::wait_for_status;
use crate::salvage::{check_salvage, replace_disks};
use crate::salvage_export::read_index;
use crate::state_file::replace_machines;
use crate::{BUCKET, KIB, start_cluster};

pub async fn format_cluster(cluster: &Cluster) -> Result<()> {
    wait_until("the cluster is formatted", || async {
        cluster.run_command(&["cluster", "format", "--timeout", "1s"]).await.map(|_| true)
    })
    .await
}

/// Replaces all disks, and checks that `cluster format` then names the remedy.
pub async fn check_second_format_is_refused(cluster: &Cluster) -> Result<()> {
    replace_disks(cluster, 0..12, "old").await?;
    let error = cluster.run_command(&["cluster", "format"]).await.unwrap_err();
    assert!(error.to_string().contains("by changing cluster.id"), "{error}");
    Ok(())
}

#[tokio::test]
async fn empty_disks_are_formatted_only_under_a_new_cluster_id() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    check_second_format_is_refused(cluster).await?;

    cluster.kill_nodes(0..12).await?;
    let mut config: toml_edit::DocumentMut = fs::read_to_string(&cluster.config_path)?.parse()?;
    config["cluster"]["id"] = toml_edit::value("0123456789abcdef".repeat(2));
    fs::write(&cluster.config_path, config.to_string())?;
    cluster.wipe_nodes(0..12).await?;
    format_cluster(cluster).await?;
    Ok(client.create_bucket(BUCKET).await?)
}

#[tokio::test]
async fn one_node_that_remembers_the_format_prevents_another() -> Result<()> {
    let (cluster, _) = &start_cluster().await?;
    cluster.kill_nodes([11]).await?;
    replace_machines(cluster, 0..11, "first").await?;
    check_second_format_is_refused(cluster).await
}

fn is_retired(status: &Value, node: usize) -> bool {
    status["nodes"][node]["disks"][0]["is_retired"] == true
}

#[tokio::test]
async fn disks_that_were_offline_during_a_format_undo_no_later_write() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let [earlier, later] = [1, 2].map(|seed| Content::new(seed, 100 * KIB));
    client.put_object(BUCKET, "master", earlier).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(9..12).await?;
    replace_machines(cluster, 0..9, "old").await?;
    format_cluster(cluster).await?;
    let client = cluster.create_node_client(0);
    wait_until("the bucket exists", || async { Ok(client.create_bucket(BUCKET).await.is_ok()) })
        .await?;
    client.put_object(BUCKET, "master", later).await?;

    cluster.start_nodes(9..12).await?;
    let are_retired = |status: &Value| (9..12).all(|node| is_retired(status, node));
    wait_for_status(cluster, "the old disks are refused", are_retired).await?;
    Ok(cluster.create_node_client(11).verify_object(BUCKET, "master", later).await?)
}

#[tokio::test]
async fn salvage_exports_the_disks_from_before_concurrent_formats() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let content = Content::new(1, 100 * KIB);
    client.put_object(BUCKET, "master", content).await?;
    client.put_object(BUCKET, "deleted", content).await?;
    let old_disks = &replace_machines(cluster, 0..12, "old").await?;
    try_join_all((0..4).map(|_| format_cluster(cluster))).await?;
    cluster.wait_until_healthy().await?;
    client.create_bucket(BUCKET).await?;
    check_salvage(cluster, old_disks, "--export --yes", (0, "Versions exported: 2.")).await?;
    let index = read_index(client).await?;
    assert_eq!(index.len(), 2);
    for entry in index {
        client.verify_object(EXPORT_BUCKET, &entry.object, content).await?;
    }
    Ok(())
}
