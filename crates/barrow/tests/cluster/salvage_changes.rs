//! Salvage beside the changes that survivors have missed, and those that clients have made since.

use anyhow::Result;
use barrow_client::{Client, Content, Method, Request};
use barrow_testkit::{Cluster, Disk};

use crate::lost_objects::reset_set;
use crate::salvage::{check_salvage, replace_disks};
use crate::{BUCKET, KIB, start_cluster};

async fn list_ids(client: &Client, key: &str) -> Result<Vec<String>> {
    let versions = client.list_versions(BUCKET, 1000).await?.into_iter();
    Ok(versions.filter(|it| it.key == key).map(|it| it.version_id).collect())
}

fn create_tag_request(method: Method) -> Request {
    Request::new(method, format!("/{BUCKET}/tagged")).with_query("tagging", "")
}

async fn put_tag(client: &Client, value: &str) -> Result<()> {
    let tag = format!("<Tag><Key>review</Key><Value>{value}</Value></Tag>");
    let document = format!("<Tagging><TagSet>{tag}</TagSet></Tagging>");
    client.send(&create_tag_request(Method::PUT).with_body(document)).await?;
    Ok(())
}

async fn assert_tag(client: &Client, expected: &str) -> Result<()> {
    let text = client.send(&create_tag_request(Method::GET)).await?.get_text();
    assert!(text.contains(expected), "{text}");
    Ok(())
}

/// Loses the disks of the running nodes, and resets the set with those of the 3 stopped ones.
async fn reset_with_outdated_survivors(cluster: &Cluster) -> Result<Vec<Disk>> {
    let old_disks = replace_disks(cluster, 0..9, "old").await?;
    cluster.start_nodes(9..12).await?;
    reset_set(cluster).await.map(|()| old_disks)
}

#[tokio::test]
async fn salvage_repeats_the_changes_that_the_survivors_have_missed() -> Result<()> {
    let (cluster, _) = &start_cluster().await?;
    let (client, content) = (&cluster.create_node_client(0), Content::new(1, 100 * KIB));
    client.put_object(BUCKET, "replaced", Content::new(2, 100 * KIB)).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    for key in ["undeleted", "reverted", "tagged"] {
        client.put_object(BUCKET, key, content).await?;
    }
    let marker = client.add_delete_marker(BUCKET, "undeleted").await?;
    let wrong_upload = client.put_version(BUCKET, "reverted", "wrong").await?;
    put_tag(client, "approved").await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(9..12).await?;
    client.delete_version(BUCKET, "undeleted", &marker).await?;
    client.delete_version(BUCKET, "reverted", &wrong_upload).await?;
    put_tag(client, "rejected").await?;
    client.set_versioning(BUCKET, "Suspended").await?;
    client.put_object(BUCKET, "replaced", content).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let newest = client.put_version(BUCKET, "replaced", "newest").await?;
    let old_disks = &reset_with_outdated_survivors(cluster).await?;

    check_salvage(cluster, old_disks, "--dry-run", (0, "outdated: 3.")).await?;
    check_salvage(cluster, old_disks, "--yes", (0, "removed: 3.")).await?;
    for key in ["undeleted", "reverted"] {
        client.verify_object(BUCKET, key, content).await?;
    }
    assert_eq!(list_ids(client, "replaced").await?, [&newest, "null"]);
    client.verify_version(BUCKET, "replaced", "null", content).await?;
    assert_tag(client, "rejected").await?;

    put_tag(client, "approved").await?;
    check_salvage(cluster, old_disks, "--yes", (0, "no version that the cluster lacks")).await?;
    assert_tag(client, "approved").await
}

#[tokio::test]
async fn null_version_returns_below_the_changes_in_a_bucket_that_had_lost_its_versioning()
-> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let (keys, content) = (["deleted", "replaced"], Content::new(1, 100 * KIB));
    for key in keys {
        client.put_object(BUCKET, key, content).await?;
    }
    client.set_versioning(BUCKET, "Enabled").await?;
    let old_disks = &replace_disks(cluster, 0..12, "old").await?;
    reset_set(cluster).await?;
    client.create_bucket(BUCKET).await?;
    client.delete_object(BUCKET, "deleted").await?;
    client.put_object(BUCKET, "replaced", "later").await?;

    check_salvage(cluster, old_disks, "--yes", (0, "Versions restored: 2.")).await?;
    assert_eq!(client.get_object(BUCKET, "replaced").await?, "later");
    assert_eq!(client.get_object(BUCKET, "deleted").await.unwrap_err().get_code(), "NoSuchKey");
    for key in keys {
        let id = &list_ids(client, key).await?[1];
        client.verify_version(BUCKET, key, id, content).await?;
        client.delete_version(BUCKET, key, id).await?;
    }
    check_salvage(cluster, old_disks, "--yes", (0, "Versions superseded: 2.")).await
}

#[tokio::test]
async fn hundreds_of_deletions_supersede_exactly_their_versions_across_two_resets() -> Result<()> {
    let (cluster, _) = &start_cluster().await?;
    let (client, mut ids) = (&cluster.create_node_client(0), Vec::new());
    client.set_versioning(BUCKET, "Enabled").await?;
    for _ in 0..540 {
        ids.insert(0, client.put_version(BUCKET, "master", "body").await?);
    }
    let old_disks = &replace_disks(cluster, 0..12, "first").await?;
    reset_set(cluster).await?;
    client.create_bucket(BUCKET).await?;
    for id in ids.iter().skip(1).step_by(2) {
        client.delete_version(BUCKET, "master", id).await?;
    }
    replace_disks(cluster, 0..5, "second").await?;
    reset_set(cluster).await?;

    check_salvage(cluster, old_disks, "--yes", (0, "restored: 270, superseded: 270.")).await?;
    assert_eq!(list_ids(client, "master").await?, Vec::from_iter(ids.into_iter().step_by(2)));
    Ok(())
}
