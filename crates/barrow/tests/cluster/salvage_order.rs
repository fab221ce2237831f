//! Separate salvages of the disks of two losses, the older first.

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::{Cluster, Disk};

use crate::lost_objects::reset_set;
use crate::salvage::{check_salvage, list_versions, replace_disks};
use crate::{BUCKET, KIB, start_cluster};

pub async fn stop_survivors(cluster: &Cluster) -> Result<()> {
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(9..12).await
}

/// Returns the 9 lost disks, whose paths end with `suffix`.
pub async fn reset_with_stopped_survivors(cluster: &Cluster, suffix: &str) -> Result<Vec<Disk>> {
    let old_disks = replace_disks(cluster, 0..9, suffix).await?;
    cluster.start_nodes(9..12).await?;
    reset_set(cluster).await.map(|()| old_disks)
}

#[tokio::test]
async fn salvage_of_a_later_generation_removes_a_version_of_an_earlier_one() -> Result<()> {
    let (cluster, _) = &start_cluster().await?;
    let (client, content) = (&cluster.create_node_client(0), Content::new(1, 100 * KIB));
    client.set_versioning(BUCKET, "Enabled").await?;
    stop_survivors(cluster).await?;
    let kept_id = client.put_version(BUCKET, "master", content).await?;
    let deleted_id = client.put_version(BUCKET, "master", Content::new(2, 100 * KIB)).await?;
    let marker_id = client.add_delete_marker(BUCKET, "master").await?;
    let first_disks = reset_with_stopped_survivors(cluster, "first").await?;
    stop_survivors(cluster).await?;
    client.delete_version(BUCKET, "master", &deleted_id).await?;
    // These ids share only their sequence with `kept_id`. They also move the first deletion to a page.
    for nonce in 0..260 {
        client.delete_version(BUCKET, "master", &format!("{}{nonce:016x}", &kept_id[..32])).await?;
    }
    client.delete_version(BUCKET, "master", &marker_id).await?;
    let second_disks = reset_with_stopped_survivors(cluster, "second").await?;

    check_salvage(cluster, &first_disks, "--yes", (0, "Versions restored: 3.")).await?;
    check_salvage(cluster, &second_disks, "--dry-run", (0, "Versions outdated: 2.")).await?;
    check_salvage(cluster, &second_disks, "--yes", (0, "Versions removed: 2.")).await?;
    check_salvage(cluster, &[first_disks, second_disks].concat(), "--yes", (0, "superseded: 2."))
        .await?;
    assert_eq!(list_versions(client).await?, [kept_id]);
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn salvage_of_a_later_generation_keeps_a_version_that_was_held_at_its_deletion() -> Result<()>
{
    let (cluster, _) = &start_cluster().await?;
    let client = &cluster.create_node_client(0);
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    stop_survivors(cluster).await?;
    let id = client.put_version(BUCKET, "master", "content").await?;
    client.set_legal_hold(BUCKET, "master", &id, true).await?;
    let first_disks = reset_with_stopped_survivors(cluster, "first").await?;
    stop_survivors(cluster).await?;
    client.delete_version(BUCKET, "master", &id).await?;
    let second_disks = reset_with_stopped_survivors(cluster, "second").await?;

    check_salvage(cluster, &first_disks, "--yes", (0, "Versions restored: 1.")).await?;
    client.set_legal_hold(BUCKET, "master", &id, false).await?;
    check_salvage(cluster, &second_disks, "--yes", (0, "no version that the cluster lacks"))
        .await?;
    assert_eq!(client.get_object(BUCKET, "master").await?, "content");
    Ok(())
}
