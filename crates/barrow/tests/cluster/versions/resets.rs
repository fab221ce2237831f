//! Release 0.2.0 reset a set without a new generation, which can have left old records beside later
//! ones. They must not affect what was written since. These tests create that state by rolling
//! back the whole set.

use std::time::Duration;

use anyhow::Result;
use barrow_client::{Client, Content, Upload};
use barrow_testkit::{Cluster, DiskSnapshot, wait_until};
use tokio::time::sleep;

use super::{KEY, SIZE, configure_versions, list_ids, put_versions};
use crate::garbage::wait_for_sweeps;
use crate::lost_objects::{delete_lost, save_list};
use crate::repair::wait_for_status;
use crate::{BUCKET, KIB};

/// This node never restarts before the old disks return, so its ballots only rise.
const GATEWAY: usize = 11;
/// For this long, the gateway applies a change to the value that it last committed, without reading
/// the disks. That would undo the rollback of the whole set.
const ROUND_LIFETIME: Duration = Duration::from_secs(1);

/// Also returns 8 disks from before the creation of the bucket.
async fn start_cluster() -> Result<(Cluster, Client, Vec<DiskSnapshot>)> {
    let cluster = configure_versions().start().await?;
    let empty_disks = snapshot_disks(&cluster, 8).await?;
    cluster.wait_until_healthy().await?;
    let client = cluster.create_node_client(GATEWAY);
    client.create_bucket(BUCKET).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    Ok((cluster, client, empty_disks))
}

/// Rolls the first disks back to `snapshots`, and empties the others.
async fn replace_all_disks(cluster: &Cluster, snapshots: &[DiskSnapshot]) -> Result<()> {
    cluster.kill_nodes(0..GATEWAY).await?;
    cluster.list_disks().iter().try_for_each(|disk| disk.wipe_files())?;
    let is_blank = |it: &serde_json::Value| it["nodes"][GATEWAY]["disks"][0]["state"] == "blank";
    wait_for_status(cluster, "the gateway's disk is blank", is_blank).await?;
    snapshots.iter().try_for_each(DiskSnapshot::roll_back_disk)?;
    sleep(ROUND_LIFETIME).await;
    cluster.start_nodes(0..GATEWAY).await?;
    wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12).await
}

/// An inline object, so that one old disk suffices to recover it.
struct StoredVersion {
    id: String,
    content: Content,
}

impl StoredVersion {
    async fn put_object(client: &Client, seed: u64) -> Result<Self> {
        let content = Content::new(seed, KIB);
        Ok(Self { id: client.put_version(BUCKET, KEY, content).await?, content })
    }

    async fn verify_content(&self, client: &Client) -> Result<()> {
        Ok(client.verify_version(BUCKET, KEY, &self.id, self.content).await?)
    }
}

/// Copies the first `count` disks. Of 4, one is among the 9 that have acknowledged a change.
async fn snapshot_disks(cluster: &Cluster, count: usize) -> Result<Vec<DiskSnapshot>> {
    cluster.kill_nodes(0..count).await?;
    let snapshots =
        cluster.list_disks()[..count].iter().map(|it| cluster.snapshot_disk(it)).collect();
    cluster.start_nodes(0..count).await?;
    wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
        .await?;
    snapshots
}

/// Empties every disk, and creates the bucket again with object lock. Returns 4 old disks.
async fn reset_cluster(
    cluster: &Cluster,
    client: &Client,
    empty_disks: &[DiskSnapshot],
) -> Result<Vec<DiskSnapshot>> {
    let snapshots = snapshot_disks(cluster, 4).await?;
    replace_all_disks(cluster, empty_disks).await?;
    wait_until("the bucket exists", || async {
        client.create_bucket(BUCKET).await?;
        client.set_versioning(BUCKET, "Enabled").await?;
        client.enable_object_lock(BUCKET).await?;
        Ok(true)
    })
    .await?;
    Ok(snapshots)
}

/// Waits until every disk has the old registers.
async fn restore_snapshots(cluster: &Cluster, snapshots: &[DiskSnapshot]) -> Result<()> {
    // A disk compares its registers with those of all peers when it starts.
    for (nodes, snapshots) in [(0..4, snapshots), (4..8, &[]), (8..12, &[])] {
        cluster.kill_nodes(nodes.clone()).await?;
        snapshots.iter().try_for_each(DiskSnapshot::roll_back_disk)?;
        cluster.start_nodes(nodes).await?;
        wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
            .await?;
    }
    Ok(())
}

/// Like [`restore_snapshots`], and waits until the old `version` is readable.
async fn restore_old_disks(
    cluster: &Cluster,
    snapshots: &[DiskSnapshot],
    version: &StoredVersion,
) -> Result<()> {
    restore_snapshots(cluster, snapshots).await?;
    let client = &cluster.create_client();
    wait_until("the old version is readable", || async {
        version.verify_content(client).await.map(|()| true)
    })
    .await
}

#[tokio::test]
async fn deleting_orphaned_versions_hides_no_later_version() -> Result<()> {
    let (cluster, client, empty_disks) = &start_cluster().await?;
    let mut orphans = Vec::new();
    for seed in 0..8 {
        orphans.push(StoredVersion::put_object(client, seed).await?);
    }
    // The key's record has the current version, and the next write replaces that record.
    orphans.pop();
    let snapshots = reset_cluster(cluster, client, empty_disks).await?;
    let mut versions = Vec::new();
    for seed in 10..13 {
        versions.push(StoredVersion::put_object(client, seed).await?);
    }
    client.set_legal_hold(BUCKET, KEY, &versions[0].id, true).await?;
    restore_old_disks(cluster, &snapshots, &orphans[0]).await?;

    for orphan in orphans.drain(2..).rev() {
        client.delete_version(BUCKET, KEY, &orphan.id).await?;
    }
    let expected: Vec<_> = orphans.iter().chain(&versions).rev().map(|it| &*it.id).collect();
    for page_size in [1, 1000] {
        assert_eq!(list_ids(client, page_size).await?, expected);
    }
    for version in versions[1..].iter().rev() {
        client.verify_object(BUCKET, KEY, version.content).await?;
        client.delete_version(BUCKET, KEY, &version.id).await?;
    }
    client.verify_object(BUCKET, KEY, versions[0].content).await?;
    assert_eq!(client.delete_bucket(BUCKET).await.unwrap_err().get_code(), "BucketNotEmpty");

    client.set_legal_hold(BUCKET, KEY, &versions[0].id, false).await?;
    for id in &expected[2..] {
        client.delete_version(BUCKET, KEY, id).await?;
    }
    Ok(client.delete_bucket(BUCKET).await?)
}

#[tokio::test]
async fn orphan_that_was_restored_is_not_mistaken_for_the_current_version() -> Result<()> {
    let (cluster, client, empty_disks) = &start_cluster().await?;
    let orphan = StoredVersion::put_object(client, 0).await?;
    let marker = client.add_delete_marker(BUCKET, KEY).await?;
    client.delete_version(BUCKET, KEY, &marker).await?;
    let snapshots = reset_cluster(cluster, client, empty_disks).await?;
    StoredVersion::put_object(client, 1).await?;
    let current = StoredVersion::put_object(client, 2).await?;
    client.set_legal_hold(BUCKET, KEY, &current.id, true).await?;
    restore_old_disks(cluster, &snapshots, &orphan).await?;

    client.set_legal_hold(BUCKET, KEY, &orphan.id, false).await?;
    client.verify_object(BUCKET, KEY, current.content).await?;
    client.delete_version(BUCKET, KEY, &orphan.id).await?;
    current.verify_content(client).await
}

#[tokio::test]
async fn key_that_has_seen_versioning_suspended_keeps_versions_once_it_is_enabled() -> Result<()> {
    let (cluster, client, empty_disks) = &start_cluster().await?;
    let old = StoredVersion::put_object(client, 0).await?;
    client.set_versioning(BUCKET, "Suspended").await?;
    client.put_object(BUCKET, KEY, "null").await?;
    let snapshots = reset_cluster(cluster, client, empty_disks).await?;
    restore_old_disks(cluster, &snapshots, &old).await?;

    let held = StoredVersion::put_object(client, 1).await?;
    client.set_legal_hold(BUCKET, KEY, &held.id, true).await?;
    StoredVersion::put_object(client, 2).await?;
    held.verify_content(client).await
}

/// Returns an upload that a reset has opened again, and the `lost.json` with the orphan that it had
/// published. The key gets `put_count` versions after the reset, which outrank its old record.
async fn reopen_published_upload(
    cluster: &Cluster,
    client: &Client,
    put_count: u64,
) -> Result<(Upload, String)> {
    let upload = client.create_upload(BUCKET, KEY).await?;
    let survivors = snapshot_disks(cluster, 8).await?;
    let part = client.upload_part(&upload, 1, Content::new(10, SIZE)).await?;
    client.complete_upload(&upload, &[part]).await?;
    client.add_delete_marker(BUCKET, KEY).await?;
    wait_for_status(cluster, "the version is flushed", |it| it["sets"][0]["object_count"] == 1)
        .await?;
    cluster.wait_until_healthy().await?;
    let old_disks = snapshot_disks(cluster, 4).await?;

    replace_all_disks(cluster, &survivors).await?;
    put_versions(client, put_count).await?;
    restore_snapshots(cluster, &old_disks).await?;
    Ok((upload, save_list(cluster, 1).await?))
}

/// Completes a reopened upload with other bytes, and reads them once they are noncurrent.
async fn verify_second_publication(put_count: u64, deletes_orphan: bool) -> Result<()> {
    let (cluster, client, _) = &start_cluster().await?;
    let (upload, list_path) = reopen_published_upload(cluster, client, put_count).await?;
    let content = Content::new(11, SIZE);
    let part = client.upload_part(&upload, 1, content).await?;
    if deletes_orphan {
        let report = delete_lost(cluster, &list_path).await?;
        assert!(report.contains("Deleted 1 of the 1"), "{report}");
        wait_for_sweeps(cluster, 8).await?;
    }
    client.complete_upload(&upload, &[part]).await?;
    let id = list_ids(client, 1000).await?.remove(0);
    client.add_delete_marker(BUCKET, KEY).await?;
    wait_for_sweeps(cluster, 12).await?;
    Ok(client.verify_version(BUCKET, KEY, &id, content).await?)
}

#[tokio::test]
async fn reopened_upload_does_not_inherit_the_manifest_of_its_orphan() -> Result<()> {
    verify_second_publication(1, false).await
}

#[tokio::test]
async fn emptied_register_of_an_orphan_stores_the_version_of_its_reopened_upload() -> Result<()> {
    // The key's record has evicted nothing, so it does not know the orphan.
    verify_second_publication(1, true).await
}

#[tokio::test]
async fn deleting_an_orphan_keeps_the_parts_of_its_reopened_upload() -> Result<()> {
    verify_second_publication(2, true).await
}
