//! Added sets that were down and unknown during the reset of the first set.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use barrow_client::{Client, Content, Method, Request, Upload};
use barrow_testkit::{Cluster, wait_until};
use serde_json::Value;

use crate::expansion::{
    configure_one_set, get_content, list_keys, run_with_config, upload_master_to_set,
};
use crate::lost_objects::delete_lost;
use crate::repair::wait_for_status;
use crate::s3_api::wait_for_newest_version;
use crate::salvage::{list_versions, run_salvage};
use crate::{BUCKET, start_cluster_with, wait_for_answer};

/// Empties and resets the first set with the file from before the expansion.
/// Returns the cluster, whose added nodes are down, and the key of a master on their set. `prepare`
/// gets that key before the loss.
pub async fn reset_without_added_set(
    prepare: impl AsyncFnOnce(&Client, &str) -> Result<()>,
) -> Result<(Cluster, String)> {
    let builder = configure_one_set().with_setting("garbage.sweep_interval", "1s");
    let (mut cluster, client) = start_cluster_with(builder).await?;
    let old_path = cluster.config_path.with_file_name("old.toml");
    fs::copy(&cluster.config_path, &old_path)?;
    cluster.expand_cluster(4).await?;
    let key = upload_master_to_set(&cluster, &client, 1).await?;
    prepare(&client, &key).await?;
    cluster.kill_nodes(4..8).await?;
    cluster.nodes[..4]
        .iter_mut()
        .for_each(|it| it.command[2] = format!("--config={}", old_path.display()));
    cluster.wipe_nodes(0..4).await?;
    wait_until("the first set is reset", || async {
        Ok(run_with_config(&old_path, "admin reset-set 0 --accept-data-loss")
            .await?
            .status
            .success())
    })
    .await?;
    wait_for_newest_version(&cluster).await?;
    wait_until("all disks of the first set serve", || async {
        let output = run_with_config(&old_path, "admin status --json").await?;
        Ok(serde_json::from_slice::<Value>(&output.stdout)?["sets"][0]["live_disk_count"] == 12)
    })
    .await?;
    Ok((cluster, key))
}

#[tokio::test]
async fn added_set_that_a_reset_has_overlooked_gets_its_forwards_back() -> Result<()> {
    let (cluster, key) = reset_without_added_set(async |_, _| Ok(())).await?;
    cluster.start_nodes(4..8).await?;
    let client = cluster.create_node_client(0);
    wait_until("the master is listed", || async { Ok(list_keys(&client).await? == [&*key]) })
        .await?;
    Ok(wait_for_answer(async || client.verify_object(BUCKET, &key, get_content()).await).await??)
}

/// Starts the added nodes, and returns the ids of all versions once the key has left their set.
async fn wait_for_merge(cluster: &Cluster, expected_count: usize) -> Result<Vec<String>> {
    start_added_nodes(cluster, expected_count).await?;
    wait_for_empty_added_set(cluster).await?;
    list_versions(&cluster.create_node_client(0)).await
}

/// Returns once the bucket lists `expected_count` versions.
async fn start_added_nodes(cluster: &Cluster, expected_count: usize) -> Result<()> {
    cluster.start_nodes(4..8).await?;
    let client = &cluster.create_node_client(0);
    let is_merged = || async { Ok(list_versions(client).await?.len() == expected_count) };
    wait_until("the key has the versions of both sets", is_merged).await
}

fn list_added_shards(cluster: &Cluster) -> Vec<PathBuf> {
    let disks = cluster.nodes[4..].iter().flat_map(|node| &node.disks);
    disks.flat_map(|disk| disk.find_files("shard")).collect()
}

async fn wait_for_empty_added_set(cluster: &Cluster) -> Result<()> {
    let is_empty = || async { Ok(list_added_shards(cluster).is_empty()) };
    wait_until("the added set has no shard", is_empty).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn versions_and_locks_on_an_overlooked_set_survive_a_write_of_their_key() -> Result<()> {
    let mut held_id = String::new();
    let (cluster, key) = &reset_without_added_set(async |client, key| {
        client.set_versioning(BUCKET, "Enabled").await?;
        client.enable_object_lock(BUCKET).await?;
        held_id = client.put_version(BUCKET, key, get_content()).await?;
        client.set_legal_hold(BUCKET, key, &held_id, true).await?;
        Ok(())
    })
    .await?;
    let client = cluster.create_node_client(0);
    client.create_bucket(BUCKET).await?;
    client.put_object(BUCKET, key, "later").await?;

    let ids = wait_for_merge(cluster, 3).await?;
    assert_eq!(ids[..2], ["null", &held_id]);
    assert_eq!(client.get_object(BUCKET, key).await?, "later");
    for id in &ids[1..] {
        client.verify_version(BUCKET, key, id, get_content()).await?;
    }
    let refusal = client.delete_version(BUCKET, key, &ids[1]).await.unwrap_err();
    assert_eq!(refusal.get_code(), "AccessDenied");
    let refusal = client.set_versioning(BUCKET, "Suspended").await.unwrap_err();
    assert_eq!(refusal.get_code(), "InvalidBucketState");
    Ok(())
}

#[tokio::test]
async fn deletion_of_a_key_on_an_overlooked_set_stays_in_effect() -> Result<()> {
    let (cluster, key) = &reset_without_added_set(async |_, _| Ok(())).await?;
    let client = cluster.create_node_client(0);
    client.create_bucket(BUCKET).await?;
    client.delete_object(BUCKET, key).await?;

    let ids = wait_for_merge(cluster, 2).await?;
    assert_eq!(client.get_object(BUCKET, key).await.unwrap_err().get_code(), "NoSuchKey");
    assert!(list_keys(&client).await?.is_empty());
    Ok(client.verify_version(BUCKET, key, &ids[1], get_content()).await?)
}

/// Like [`reset_without_added_set`], and then writes "later" to the key.
pub async fn overwrite_key_of_overlooked_set(
    prepare: impl AsyncFnOnce(&Client, &str) -> Result<()>,
) -> Result<(Cluster, Client, String)> {
    let (cluster, key) = reset_without_added_set(prepare).await?;
    let client = cluster.create_node_client(0);
    client.create_bucket(BUCKET).await?;
    client.put_object(BUCKET, &key, "later").await?;
    Ok((cluster, client, key))
}

#[tokio::test]
async fn overlooked_set_serves_no_key_before_the_merge() -> Result<()> {
    let (cluster, client, key) = &overwrite_key_of_overlooked_set(async |_, _| Ok(())).await?;
    // The merge needs all disks of set 0.
    cluster.kill_node(3).await?;
    cluster.start_nodes(4..8).await?;
    let is_waiting = |status: &serde_json::Value| {
        let has_serving_disks = |node: usize| {
            (0..3).all(|disk| status["nodes"][node]["disks"][disk]["state"] == "serving")
        };
        status["sets"][0]["is_reset_pending"] == true && (4..8).all(has_serving_disks)
    };
    wait_for_status(cluster, "only the merge is missing", is_waiting).await?;
    let status = String::from_utf8(cluster.try_command(&["admin", "status"]).await?.stdout)?;
    assert!(!status.contains("it is retired"), "{status}");
    match cluster.create_node_client(4).get_object(BUCKET, key).await {
        Ok(body) => assert!(body == "later", "GET returns the replaced object"),
        Err(error) => assert!(error.is_retryable(), "{error}"),
    }
    cluster.start_node(3).await?;
    assert_eq!(wait_for_answer(async || client.get_object(BUCKET, key).await).await??, "later");
    Ok(())
}

#[tokio::test]
async fn bucket_of_an_overlooked_set_outlasts_the_deletion_of_a_namesake() -> Result<()> {
    let (cluster, key) = &reset_without_added_set(async |client, _| {
        Ok(client.set_versioning(BUCKET, "Enabled").await?)
    })
    .await?;
    let client = cluster.create_node_client(0);
    client.create_bucket(BUCKET).await?;
    client.delete_bucket(BUCKET).await?;
    cluster.start_nodes(4..8).await?;
    wait_until("the master is listed", || async { Ok(list_keys(&client).await?.len() == 1) })
        .await?;
    cluster.wait_until_healthy().await?;
    client.put_object(BUCKET, key, "later").await?;
    Ok(client.verify_version(BUCKET, key, "null", get_content()).await?)
}

fn get_large_content() -> Content {
    Content::new(1, 64 << 20)
}

/// Leaves the first set no space for [`get_large_content`].
async fn limit_home_capacity(cluster: &Cluster) -> Result<()> {
    cluster.set_fault("all", "--capacity 8MiB").await?;
    let is_small = |status: &serde_json::Value| {
        (0..12)
            .all(|index| status["nodes"][index / 3]["disks"][index % 3]["total_bytes"] == 8 << 20)
    };
    wait_for_status(cluster, "the capacity applies", is_small).await
}

/// Returns once the merge of a key has failed because a version does not fit into its home. Also
/// returns an upload that was open on the added set.
async fn fail_merge_for_lack_of_space() -> Result<(Cluster, Client, String, Upload)> {
    let mut upload = None;
    let (cluster, client, key) = overwrite_key_of_overlooked_set(async |client, key| {
        upload = Some(client.create_upload(BUCKET, key).await?);
        Ok(client.put_object(BUCKET, key, get_large_content()).await.map(drop)?)
    })
    .await?;
    limit_home_capacity(&cluster).await?;
    cluster.start_nodes(4..8).await?;
    wait_for_status(&cluster, "both sets serve", |status| {
        (0..2).all(|set| status["sets"][set]["is_reset_pending"] == false)
    })
    .await?;
    Ok((cluster, client, key, upload.context("no upload was created")?))
}

#[tokio::test]
async fn home_without_space_for_an_overlooked_version_serves_again() -> Result<()> {
    let (_cluster, client, key, _) = &fail_merge_for_lack_of_space().await?;
    assert_eq!(wait_for_answer(async || client.get_object(BUCKET, key).await).await??, "later");
    Ok(())
}

#[tokio::test]
async fn unmerged_key_serves_no_replaced_object_while_its_home_is_down() -> Result<()> {
    let (cluster, _, key, upload) = &fail_merge_for_lack_of_space().await?;
    let client = &cluster.create_node_client(4);
    assert_eq!(wait_for_answer(async || client.get_object(BUCKET, key).await).await??, "later");
    cluster.kill_nodes(0..4).await?;
    match client.get_object(BUCKET, key).await {
        Ok(body) => panic!("GET returns the replaced object, with size={}", body.len()),
        Err(error) => assert!(error.is_retryable(), "{error}"),
    }
    cluster.start_nodes(0..4).await?;
    wait_for_answer(async || client.put_object(BUCKET, key, "last").await).await??;
    let reader = &cluster.create_node_client(0);
    assert_eq!(wait_for_answer(async || reader.get_object(BUCKET, key).await).await??, "last");
    // Its Complete would publish on the added set, where no reader looks.
    let refusal = wait_for_answer(async || client.list_parts(upload).await).await?.unwrap_err();
    assert_eq!(refusal.get_code(), "NoSuchUpload");
    Ok(())
}

#[tokio::test]
async fn unmerged_version_is_not_lost_while_the_added_set_has_its_shards() -> Result<()> {
    let (cluster, client, key, _) = &fail_merge_for_lack_of_space().await?;
    let path = cluster.get_directory().join("lost.json");
    wait_until("the version is listed as at risk", || async {
        let output = cluster.try_command(&["admin", "at-risk", "--json"]).await?.stdout;
        fs::write(&path, &output)?;
        Ok(serde_json::from_slice::<Value>(&output)?["objects"][0]["upload_id"].is_string())
    })
    .await?;
    let mut report: Value = fs::read_to_string(&path)?.parse()?;
    // The list may be from a node of an earlier release.
    let availability = std::mem::replace(&mut report["objects"][0]["availability"], "lost".into());
    fs::write(&path, report.to_string())?;
    let outcome = delete_lost(cluster, &path.display().to_string()).await?;
    assert!(
        availability == "unavailable" && outcome.contains("Deleted 0 of the 1"),
        "availability={availability}: {outcome}"
    );

    cluster.clear_fault("all").await?;
    let disks = Vec::from_iter(cluster.nodes[4..].iter().flat_map(|node| node.disks.clone()));
    wait_until("the salvage finds space", || async {
        Ok(run_salvage(cluster, &disks, "--yes").await?.0 == 0)
    })
    .await?;
    let ids = list_versions(client).await?;
    Ok(client.verify_version(BUCKET, key, &ids[1], get_large_content()).await?)
}

#[tokio::test]
async fn suspended_versioning_of_a_namesake_drops_no_overlooked_null_version() -> Result<()> {
    let (cluster, key) = &reset_without_added_set(async |client, _| {
        client.set_versioning(BUCKET, "Enabled").await?;
        Ok(client.enable_object_lock(BUCKET).await?)
    })
    .await?;
    let client = cluster.create_node_client(0);
    client.create_bucket(BUCKET).await?;
    client.set_versioning(BUCKET, "Suspended").await?;
    client.put_object(BUCKET, key, "later").await?;

    let ids = wait_for_merge(cluster, 2).await?;
    assert_eq!(client.get_object(BUCKET, key).await?, "later");
    Ok(client.verify_version(BUCKET, key, &ids[1], get_content()).await?)
}

#[tokio::test]
async fn merge_that_fails_after_its_first_step_is_repeated() -> Result<()> {
    let (cluster, client, key) = &overwrite_key_of_overlooked_set(async |_, _| Ok(())).await?;
    // 9 disks suffice for the cluster records, but the merge of a key needs 12.
    cluster.start_nodes(4..7).await?;
    wait_until("one node has tried the merge twice", || async {
        let mut logs = cluster.nodes.iter().map(|node| String::from_iter(node.read_log()));
        Ok(logs.any(|log| log.matches("needs all 12 disks of set 1").count() >= 2))
    })
    .await?;
    cluster.start_node(7).await?;

    wait_for_empty_added_set(cluster).await?;
    let ids = list_versions(client).await?;
    Ok(client.verify_version(BUCKET, key, &ids[1], get_content()).await?)
}

/// Like [`overwrite_key_of_overlooked_set`], for a key with `content` above an inline version.
async fn overwrite_two_versions(content: Content) -> Result<(Cluster, Client, String)> {
    overwrite_key_of_overlooked_set(async |client, key| {
        client.put_object(BUCKET, key, "inline").await?;
        client.set_versioning(BUCKET, "Enabled").await?;
        Ok(client.put_version(BUCKET, key, content).await.map(drop)?)
    })
    .await
}

#[tokio::test]
async fn unreadable_overlooked_version_stops_no_older_one() -> Result<()> {
    let (cluster, client, key) = &overwrite_two_versions(get_content()).await?;
    list_added_shards(cluster).into_iter().try_for_each(fs::remove_file)?;
    check_inline_version_is_merged(cluster, client, key).await
}

#[tokio::test]
async fn overlooked_version_that_does_not_fit_stops_no_older_one() -> Result<()> {
    let (cluster, client, key) = &overwrite_two_versions(get_large_content()).await?;
    limit_home_capacity(cluster).await?;
    check_inline_version_is_merged(cluster, client, key).await
}

async fn check_inline_version_is_merged(
    cluster: &Cluster,
    client: &Client,
    key: &str,
) -> Result<()> {
    cluster.start_nodes(4..8).await?;
    wait_until("the oldest version is readable", || async {
        let id = list_versions(client).await?.pop().unwrap_or_default();
        let request =
            Request::new(Method::GET, format!("/{BUCKET}/{key}")).with_query("versionId", &id);
        Ok(client.send(&request).await?.get_text() == "inline")
    })
    .await
}
