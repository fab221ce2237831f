//! Listing and deleting the objects of a set that has lost 5 disks.

use std::fs;

use anyhow::Result;
use barrow_client::{Client, Content};
use barrow_testkit::{Cluster, Disk, wait_until};
use serde_json::Value;

use crate::repair::{upload_master, verify_master, wait_for_status};
use crate::{BUCKET, KIB, start_cluster};

async fn read_output(cluster: &Cluster, arguments: &[&str]) -> Result<String> {
    Ok(String::from_utf8(cluster.try_command(arguments).await?.stdout)?)
}

/// Empties 5 disks and resets their set.
pub async fn lose_set(cluster: &Cluster) -> Result<()> {
    cluster.wipe_nodes(0..5).await?;
    reset_set(cluster).await
}

/// Resets `sets`, which options may follow, with the old disks `mounted`. Returns the exit status, and all output.
pub async fn try_reset(cluster: &Cluster, sets: &str, mounted: &[Disk]) -> Result<(i32, String)> {
    let mut arguments = vec!["admin", "reset-set", "--accept-data-loss"];
    arguments.extend(sets.split(' '));
    arguments.extend(mounted.iter().flat_map(|disk| ["--from", disk.path.to_str().unwrap()]));
    let output = cluster.try_command(&arguments).await?;
    Ok((output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

/// Resets the lost set 0, which must keep its keys, and waits until all its disks serve.
pub async fn reset_set(cluster: &Cluster) -> Result<()> {
    reset_set_from(cluster, &[]).await
}

/// Like [`reset_set`], with further old disks.
pub async fn reset_set_from(cluster: &Cluster, mounted: &[Disk]) -> Result<()> {
    wait_until("the set is reset", || async {
        let (status, text) = try_reset(cluster, "0", mounted).await?;
        anyhow::ensure!(status == 0, "{text}");
        Ok(true)
    })
    .await?;
    crate::s3_api::wait_for_newest_version(cluster).await?;
    wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12).await
}

/// Waits until `lost_count` objects are listed as lost, and returns the path of that list.
pub async fn save_list(cluster: &Cluster, lost_count: usize) -> Result<String> {
    let path = cluster.get_directory().join("lost.json");
    wait_until("the objects are listed as lost", || async {
        let text = read_output(cluster, &["admin", "at-risk", "--lost", "--json"]).await?;
        fs::write(&path, &text)?;
        let report: Value = text.parse()?;
        Ok(report["object_counts"]["lost"] == lost_count
            && report["objects"].as_array().map(Vec::len) == Some(lost_count))
    })
    .await?;
    Ok(path.display().to_string())
}

pub async fn delete_lost(cluster: &Cluster, list_path: &str) -> Result<String> {
    read_output(cluster, &["admin", "delete-lost", list_path, "--accept-data-loss"]).await
}

async fn list_keys(client: &Client) -> Result<Vec<String>> {
    Ok(client.list_objects(BUCKET, "").await?.into_iter().map(|object| object.key).collect())
}

#[tokio::test]
async fn every_lost_object_is_listed_and_only_unchanged_ones_are_deleted() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = Content::new(1, 16 * KIB);
    for index in 0..130 {
        client.put_object(BUCKET, &format!("frame {index}"), content).await?;
    }
    client.put_object(BUCKET, "inline", "intact").await?;
    cluster.wait_until_healthy().await?;
    lose_set(&cluster).await?;

    let list_path = save_list(&cluster, 130).await?;
    let status = read_output(&cluster, &["admin", "repair", "--wait"]).await?;
    assert!(status.contains("and 106 more"), "{status}");
    let listing = read_output(&cluster, &["admin", "at-risk"]).await?;
    assert_eq!(listing.matches("masters/frame ").count(), 130, "{listing}");
    let error = client.get_object(BUCKET, "frame 1").await.unwrap_err();
    assert!(error.to_string().contains("the object is lost"), "{error}");

    // The same bytes have the same ETag, but are another object.
    client.put_object(BUCKET, "frame 0", content).await?;
    let report = delete_lost(&cluster, &list_path).await?;
    assert!(report.contains("Deleted 129 of the 130"), "{report}");
    assert_eq!(list_keys(&client).await?, ["frame 0", "inline"]);
    cluster.wait_until_healthy().await?;
    cluster.run_command(&["admin", "at-risk"]).await.map(drop)
}

#[tokio::test]
async fn old_disk_recovers_lost_objects_and_prevents_their_deletion() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    cluster.pause_node(0);
    let old_disk = cluster.snapshot_disk(cluster.list_disks()[0])?;
    cluster.resume_node(0);
    cluster.kill_nodes(0..5).await?;
    cluster.list_disks()[..5]
        .iter()
        .flat_map(|disk| disk.find_files("shard"))
        .try_for_each(fs::remove_file)?;
    cluster.start_nodes(0..5).await?;
    let list_path = save_list(&cluster, 1).await?;

    cluster.kill_node(0).await?;
    old_disk.roll_back_disk()?;
    let report = delete_lost(&cluster, &list_path).await?;
    assert!(report.contains("kept: unavailable disks may have it"), "{report}");
    cluster.start_node(0).await?;
    cluster.wait_until_healthy().await?;
    let report = delete_lost(&cluster, &list_path).await?;
    assert!(report.contains("kept: it is readable"), "{report}");
    verify_master(&client, 0).await
}

#[tokio::test]
async fn object_with_five_truncated_shards_is_lost() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    client.put_object(BUCKET, "frame", Content::new(1, 16 * KIB)).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..5).await?;
    for (path, _) in cluster.list_disks()[..5].iter().flat_map(|disk| disk.list_files()) {
        if path.extension().is_some_and(|extension| extension == "shard") {
            fs::write(path, "truncated")?;
        }
    }
    cluster.start_nodes(0..5).await?;
    save_list(&cluster, 1).await.map(drop)
}
