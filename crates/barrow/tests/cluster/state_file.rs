//! What nodes remember on their system disks when all of their data disks are old or empty.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use barrow_client::{Content, Method, Request};
use barrow_testkit::{Cluster, Disk, wait_until};
use serde_json::Value;

use crate::lost_objects::reset_set;
use crate::repair::wait_for_status;
use crate::salvage::replace_disks;
use crate::{BUCKET, KIB, start_cluster};

pub fn list_state_files(cluster: &Cluster) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(cluster.config_path.with_file_name(""))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "state"));
    Ok(paths)
}

/// Like [`replace_disks`], but the nodes also lose their state files.
pub async fn replace_machines(
    cluster: &Cluster,
    nodes: Range<usize>,
    suffix: &str,
) -> Result<Vec<Disk>> {
    cluster.kill_nodes(nodes.clone()).await?;
    for path in list_state_files(cluster)? {
        if nodes.clone().any(|node| path.to_string_lossy().ends_with(&format!("-{node}.state"))) {
            fs::remove_file(path)?;
        }
    }
    replace_disks(cluster, nodes, suffix).await
}

/// Stops all nodes, and starts `nodes` with their `old_disks`.
async fn return_old_disks(
    cluster: &Cluster,
    old_disks: &[Disk],
    nodes: Range<usize>,
) -> Result<()> {
    cluster.kill_nodes(0..12).await?;
    for index in nodes.clone() {
        let position = &cluster.list_disks()[index].path;
        fs::remove_dir_all(position)?;
        fs::rename(&old_disks[index].path, position)?;
    }
    cluster.start_nodes(nodes).await
}

fn count_failing_state_files(status: &Value) -> usize {
    let nodes = status["nodes"].as_array().into_iter().flatten();
    let workers = nodes.flat_map(|node| node["workers"].as_array().into_iter().flatten());
    workers.filter(|worker| worker["name"] == "state-file" && worker["is_failing"] == true).count()
}

#[tokio::test]
async fn retired_disks_serve_nothing_while_the_informed_nodes_are_down() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "master", "content").await?;
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 0..9, "old").await?;
    crate::lost_objects::reset_set_from(cluster, &old_disks[..1]).await?;
    client.delete_object(BUCKET, "master").await?;

    return_old_disks(cluster, &old_disks, 0..9).await?;
    let are_retired =
        |status: &Value| (0..9).all(|node| status["nodes"][node]["disks"][0]["is_retired"] == true);
    wait_for_status(cluster, "the old disks are refused", are_retired).await?;
    for (method, code) in [(Method::GET, "ServiceUnavailable"), (Method::PUT, "SlowDown")] {
        let request = Request::for_object(method, BUCKET, "master");
        let error = cluster.create_node_client(0).send(&request).await.unwrap_err();
        assert_eq!(error.get_code(), code);
    }
    Ok(())
}

#[tokio::test]
async fn nodes_serve_with_damaged_state_files_and_rewrite_them() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let content = Content::new(1, 100 * KIB);
    client.put_object(BUCKET, "master", content).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    let paths = list_state_files(cluster)?;
    assert_eq!(paths.len(), 12);
    let expected = fs::read(&paths[0])?;
    fs::write(&paths[0], "")?;
    fs::write(&paths[1], &expected[1..])?;
    fs::remove_file(&paths[2])?;

    cluster.start_nodes(0..12).await?;
    let is_rewritten = |path: &PathBuf| fs::read(path).is_ok_and(|actual| actual == expected);
    wait_until("the files are rewritten", || async { Ok(paths.iter().all(is_rewritten)) }).await?;
    cluster.wait_until_healthy().await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn reset_finishes_only_once_every_node_has_stored_the_retirement() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    cluster.wait_until_healthy().await?;
    // Not even root can write to a directory as if it were a file.
    let obstacle = list_state_files(cluster)?[0].with_extension("state.new");
    fs::create_dir(&obstacle)?;
    replace_disks(cluster, 0..5, "old").await?;
    wait_until("the reset names the cause", || async {
        let arguments = ["admin", "reset-set", "0", "--accept-data-loss"];
        let error = cluster.run_command(&arguments).await.expect_err("the reset must fail");
        Ok(error.to_string().contains("--state-directory"))
    })
    .await?;
    wait_for_status(cluster, "status names the node", |status| {
        count_failing_state_files(status) == 1
    })
    .await?;

    fs::remove_dir(&obstacle)?;
    reset_set(cluster).await?;
    cluster.wait_until_healthy().await?;
    client.put_object(BUCKET, "master", "content").await?;
    Ok(())
}
