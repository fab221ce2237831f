//! Records from before a reset that return on an old disk must not affect what was written since.

use anyhow::Result;
use barrow_client::{Client, Content};
use barrow_testkit::{Cluster, DiskSnapshot, wait_until};

use super::{KEY, list_ids, start_versioned_cluster};
use crate::lost_objects::lose_disks;
use crate::repair::wait_for_status;
use crate::{BUCKET, KIB};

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

/// Empties every disk, and creates the bucket again with object lock. Returns 4 old disks.
async fn reset_cluster(cluster: &Cluster, client: &Client) -> Result<Vec<DiskSnapshot>> {
    // Of the 9 disks that have acknowledged a change, at least one is among any 4.
    cluster.kill_nodes(0..4).await?;
    let snapshots = cluster.list_disks()[..4].iter().map(|it| cluster.snapshot_disk(it)).collect();
    cluster.start_nodes(0..4).await?;
    lose_disks(cluster, 12).await?;
    wait_until("the bucket exists", || async {
        client.create_bucket(BUCKET).await?;
        client.set_versioning(BUCKET, "Enabled").await?;
        client.enable_object_lock(BUCKET).await?;
        Ok(true)
    })
    .await?;
    snapshots
}

/// Waits until every disk has the old registers, of which `version` has one.
async fn restore_old_disks(
    cluster: &Cluster,
    snapshots: &[DiskSnapshot],
    version: &StoredVersion,
) -> Result<()> {
    // A disk compares its registers with those of all peers when it starts.
    for (nodes, snapshots) in [(0..4, snapshots), (4..8, &[]), (8..12, &[])] {
        cluster.kill_nodes(nodes.clone()).await?;
        snapshots.iter().try_for_each(DiskSnapshot::roll_back_disk)?;
        cluster.start_nodes(nodes).await?;
        wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
            .await?;
    }
    let client = &cluster.create_client();
    wait_until("the old version is readable", || async {
        version.verify_content(client).await.map(|()| true)
    })
    .await
}

#[tokio::test]
async fn deleting_orphaned_versions_hides_no_later_version() -> Result<()> {
    let (cluster, client) = &start_versioned_cluster().await?;
    let mut orphans = Vec::new();
    for seed in 0..8 {
        orphans.push(StoredVersion::put_object(client, seed).await?);
    }
    // The key's record has the current version, and the next write replaces that record.
    orphans.pop();
    let snapshots = reset_cluster(cluster, client).await?;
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
    let (cluster, client) = &start_versioned_cluster().await?;
    let orphan = StoredVersion::put_object(client, 0).await?;
    let marker = client.add_delete_marker(BUCKET, KEY).await?;
    client.delete_version(BUCKET, KEY, &marker).await?;
    let snapshots = reset_cluster(cluster, client).await?;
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
    let (cluster, client) = &start_versioned_cluster().await?;
    let old = StoredVersion::put_object(client, 0).await?;
    client.set_versioning(BUCKET, "Suspended").await?;
    client.put_object(BUCKET, KEY, "null").await?;
    let snapshots = reset_cluster(cluster, client).await?;
    restore_old_disks(cluster, &snapshots, &old).await?;

    let held = StoredVersion::put_object(client, 1).await?;
    client.set_legal_hold(BUCKET, KEY, &held.id, true).await?;
    StoredVersion::put_object(client, 2).await?;
    held.verify_content(client).await
}
