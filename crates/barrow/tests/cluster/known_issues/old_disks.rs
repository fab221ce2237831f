//! Old disks that no running node can tell from current ones.

use std::ops::Range;

use anyhow::Result;
use barrow_testkit::{Cluster, DiskSnapshot};

use super::check_all_trials;
use crate::lost_objects::reset_set;
use crate::s3_api::revocation::{KEY_ID, add_key, create_key_client};
use crate::salvage::replace_disks;
use crate::{BUCKET, start_cluster, wait_for_answer};

async fn snapshot_disks(cluster: &Cluster, nodes: Range<usize>) -> Result<Vec<DiskSnapshot>> {
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(nodes.clone()).await?;
    let snapshots =
        nodes.clone().map(|it| cluster.snapshot_disk(cluster.list_disks()[it])).collect();
    cluster.start_nodes(nodes).await?;
    cluster.wait_until_healthy().await?;
    snapshots
}

/// Returns `false` if `send_request` gets `error_code`, and fails for any other final error.
async fn is_successful<T>(
    send_request: impl AsyncFn() -> barrow_client::Result<T>,
    error_code: &str,
) -> Result<bool> {
    match wait_for_answer(send_request).await? {
        Err(error) if error.get_code() == error_code => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

/// Returns whether the key `master` exists, once `node` can tell.
async fn read_existence(cluster: &Cluster, node: usize) -> Result<bool> {
    let client = cluster.create_node_client(node);
    is_successful(async || client.get_object(BUCKET, "master").await, "NoSuchKey").await
}

async fn read_deletion_after_rollback() -> Result<bool> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "master", "content").await?;
    let snapshots = snapshot_disks(cluster, 4..12).await?;
    client.delete_object(BUCKET, "master").await?;
    cluster.kill_nodes(8..12).await?;
    assert!(!read_existence(cluster, 0).await?);
    cluster.kill_nodes(0..8).await?;
    // The rollback of the last 4 gives them the files of disks that the deletion never reached.
    snapshots.iter().try_for_each(DiskSnapshot::roll_back_disk)?;
    cluster.start_nodes(4..12).await?;
    read_existence(cluster, 8).await
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn change_that_was_read_from_eight_disks_outlasts_a_rollback() {
    let is_deleted = async || Ok(!read_deletion_after_rollback().await?);
    assert!(check_all_trials(is_deleted).await, "known issue: the key exists again");
}

async fn use_revoked_key_after_reset_with_rolled_back_survivors() -> Result<bool> {
    let (cluster, _) = &start_cluster().await?;
    add_key(cluster).await?;
    let snapshots = snapshot_disks(cluster, 0..4).await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    cluster.kill_nodes(0..4).await?;
    replace_disks(cluster, 4..12, "old").await?;
    snapshots.iter().try_for_each(DiskSnapshot::roll_back_disk)?;
    cluster.start_nodes(0..4).await?;
    reset_set(cluster).await?;
    let client = create_key_client(cluster, 0)?;
    Ok(wait_for_answer(async || client.list_objects(BUCKET, "").await).await?.is_ok())
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn revocation_outlasts_a_reset_with_four_rolled_back_survivors() {
    let is_refused = async || Ok(!use_revoked_key_after_reset_with_rolled_back_survivors().await?);
    assert!(check_all_trials(is_refused).await, "known issue: the revoked key works");
}
