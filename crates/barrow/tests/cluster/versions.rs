//! Noncurrent versions have the promises of an object, and leave no files when they are deleted.

mod resets;
mod unflushed;

use std::fs;

use anyhow::Result;
use barrow_client::{Client, Content, Method, Request};
use barrow_testkit::{Cluster, wait_until};
use futures::future::try_join_all;
use serde_json::json;

use crate::garbage::{configure_garbage, list_upload_files, wait_for_file_count, wait_for_sweeps};
use crate::lost_objects::{delete_lost, lose_set, save_list};
use crate::repair::wait_for_status;
use crate::s3_api::audit_log::wait_for_line;
use crate::{BUCKET, KIB, start_cluster_with};

const KEY: &str = "master";
/// Each version of this size has a shard and a manifest on each disk.
const SIZE: u64 = 100 * KIB;

fn configure_versions() -> barrow_testkit::ClusterBuilder {
    configure_garbage("500ms").with_setting("garbage.lifecycle_day", "2s")
}

async fn start_versioned_cluster() -> Result<(Cluster, Client)> {
    let (cluster, client) = start_cluster_with(configure_versions()).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    Ok((cluster, client))
}

/// Returns the ids of `count` new versions, whose contents are seeded with their indexes.
async fn put_versions(client: &Client, count: u64) -> Result<Vec<String>> {
    let mut ids = Vec::new();
    for seed in 0..count {
        ids.push(client.put_version(BUCKET, KEY, Content::new(seed, SIZE)).await?);
    }
    Ok(ids)
}

async fn verify_versions(client: &Client, ids: &[String]) -> Result<()> {
    for (id, seed) in ids.iter().zip(0..) {
        client.verify_version(BUCKET, KEY, id, Content::new(seed, SIZE)).await?;
    }
    Ok(())
}

async fn list_ids(client: &Client, page_size: usize) -> Result<Vec<String>> {
    Ok(client.list_versions(BUCKET, page_size).await?.into_iter().map(|it| it.version_id).collect())
}

#[tokio::test]
async fn noncurrent_versions_are_kept_repaired_scrubbed_and_read_from_eight_disks() -> Result<()> {
    let (cluster, client) = start_versioned_cluster().await?;
    let ids = put_versions(&client, 3).await?;
    client.add_delete_marker(BUCKET, KEY).await?;
    wait_for_sweeps(&cluster, 8).await?;
    cluster.wait_until_healthy().await?;
    assert_eq!(cluster.get_status().await?["sets"][0]["object_count"], 3);

    cluster.kill_nodes(0..3).await?;
    wait_for_status(&cluster, "all versions are degraded", |it| it["degraded_objects"] == 3)
        .await?;
    cluster.list_disks()[..3].iter().try_for_each(|disk| disk.wipe_files())?;
    cluster.start_nodes(0..3).await?;
    wait_for_file_count(&cluster, 6).await?;
    cluster.wait_until_healthy().await?;

    let files = list_upload_files(&cluster.list_disks()[3..4]);
    let shards = files.iter().filter(|path| path.extension().is_some_and(|it| it == "shard"));
    let originals = shards.map(|path| Ok((path, fs::read(path)?))).collect::<Result<Vec<_>>>()?;
    assert_eq!(originals.len(), 3);
    for (path, _) in &originals {
        crate::corruption::flip_bit(path, 0)?;
    }
    cluster.run_command(&["admin", "scrub"]).await?;
    let is_restored = |(path, bytes): &(_, Vec<u8>)| fs::read(path).is_ok_and(|it| it == *bytes);
    wait_until("scrub restores the shards", || async { Ok(originals.iter().all(is_restored)) })
        .await?;
    cluster.wait_until_healthy().await?;

    let verification = ["admin", "verify", "masters/master", "--version-id", &ids[0], "--json"];
    let report: serde_json::Value = cluster.run_command(&verification).await?.parse()?;
    assert_eq!(report["min_intact_shards"], 12);

    cluster.kill_nodes(8..12).await?;
    let survivor = cluster.create_node_client(0);
    verify_versions(&survivor, &ids).await?;
    assert_eq!(list_ids(&survivor, 2).await?.len(), 4);
    wait_until("at-risk names the versions", || async {
        let listing = String::from_utf8(cluster.try_command(&["admin", "at-risk"]).await?.stdout)?;
        Ok(ids.iter().all(|id| listing.contains(&format!("masters/master (version {id})"))))
    })
    .await
}

#[tokio::test]
async fn deleting_the_newest_version_restores_the_previous_and_frees_its_files() -> Result<()> {
    let (cluster, client) = start_versioned_cluster().await?;
    let mut ids = put_versions(&client, 6).await?;
    for seed in [5, 4, 3] {
        client.verify_object(BUCKET, KEY, Content::new(seed, SIZE)).await?;
        client.delete_version(BUCKET, KEY, &ids.remove(seed as usize)).await?;
    }
    wait_for_file_count(&cluster, 6).await?;
    verify_versions(&client, &ids).await?;
    assert_eq!(cluster.get_status().await?["sets"][0]["object_count"], 3);

    let marker = client.add_delete_marker(BUCKET, KEY).await?;
    let clients: Vec<_> = (0..3).map(|node| cluster.create_node_client(node)).collect();
    try_join_all(ids.iter().zip(&clients).map(|(id, it)| it.delete_version(BUCKET, KEY, id)))
        .await?;
    wait_for_file_count(&cluster, 0).await?;
    assert_eq!(client.delete_bucket(BUCKET).await.unwrap_err().get_code(), "BucketNotEmpty");
    client.delete_version(BUCKET, KEY, &marker).await?;
    Ok(client.delete_bucket(BUCKET).await?)
}

#[tokio::test]
async fn every_page_size_lists_the_same_versions() -> Result<()> {
    let builder = configure_garbage("1h").with_disks_per_node(2);
    let (_cluster, client) = start_cluster_with(builder).await?;
    let longest_key = "z".repeat(1024);
    // In listing order. Each key has a null version, and some have later ones.
    let keys =
        [("a", 0), ("a b", 3), ("a/b", 0), ("a/c", 1), ("b", 4), ("c", 0), (&longest_key, 2)];
    for (key, _) in keys {
        client.put_object(BUCKET, key, "null").await?;
    }
    client.set_versioning(BUCKET, "Enabled").await?;
    let mut expected = Vec::new();
    for (key, count) in keys {
        let mut ids = vec!["null".to_owned()];
        for index in 0..count {
            ids.push(match index % 2 {
                0 => client.add_delete_marker(BUCKET, key).await?,
                _ => client.put_version(BUCKET, key, "later").await?,
            });
        }
        expected
            .extend(ids.into_iter().rev().zip(0..).map(|(id, age)| (key.to_owned(), id, age == 0)));
    }
    for page_size in [1, 2, 3, 5, 1000] {
        let versions = client.list_versions(BUCKET, page_size).await?.into_iter();
        let actual: Vec<_> = versions.map(|it| (it.key, it.version_id, it.is_latest)).collect();
        assert_eq!(actual, expected, "page size {page_size}");
    }
    Ok(())
}

#[tokio::test]
async fn lifecycle_expires_only_what_its_rule_selects_and_no_lock_protects() -> Result<()> {
    let (cluster, client) = start_versioned_cluster().await?;
    client.enable_object_lock(BUCKET).await?;
    let ids = put_versions(&client, 3).await?;
    client.set_legal_hold(BUCKET, KEY, &ids[0], true).await?;
    let upload = client.create_upload(BUCKET, "master 2").await?;
    client.upload_part(&upload, 1, Content::new(9, SIZE)).await?;
    let other_upload = client.create_upload(BUCKET, "other").await?;
    let mut others = [String::new(), String::new()];
    for id in others.iter_mut().rev() {
        *id = client.put_version(BUCKET, "other", "inline").await?;
    }
    let rule = "<LifecycleConfiguration><Rule><Status>Enabled</Status>\
        <Filter><Prefix>master</Prefix></Filter><Expiration><Days>1</Days></Expiration>\
        <NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>\
        <AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation>\
        </AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>";
    client.configure_bucket(BUCKET, "lifecycle", rule).await?;

    wait_for_file_count(&cluster, 2).await?;
    verify_versions(&client, &ids[..1]).await?;
    assert_eq!(client.list_parts(&upload).await.unwrap_err().get_code(), "NoSuchUpload");
    client.set_legal_hold(BUCKET, KEY, &ids[0], false).await?;
    wait_for_file_count(&cluster, 0).await?;
    wait_until("the marker expires", || async { Ok(list_ids(&client, 1000).await? == others) })
        .await?;
    Ok(client.list_parts(&other_upload).await.map(drop)?)
}

#[tokio::test]
async fn delete_lost_removes_lost_versions_unless_compliance_retains_them() -> Result<()> {
    let (cluster, client) = start_versioned_cluster().await?;
    client.enable_object_lock(BUCKET).await?;
    let mut ids = Vec::new();
    for mode in ["COMPLIANCE", "GOVERNANCE"] {
        let request = Request::for_object(Method::PUT, BUCKET, KEY)
            .with_header("x-amz-object-lock-mode", mode)
            .with_header("x-amz-object-lock-retain-until-date", "2999-01-01T00:00:00Z")
            .with_body(Content::new(1, SIZE));
        ids.extend(client.send(&request).await?.get_header("x-amz-version-id").map(String::from));
    }
    let marker = client.add_delete_marker(BUCKET, KEY).await?;
    cluster.wait_until_healthy().await?;
    lose_set(&cluster).await?;

    let list_path = save_list(&cluster, 2).await?;
    let error =
        client.verify_version(BUCKET, KEY, &ids[1], Content::new(1, SIZE)).await.unwrap_err();
    assert!(error.to_string().contains("the object is lost"), "{error}");
    let report = delete_lost(&cluster, &list_path).await?;
    assert!(report.contains(&format!("{}): kept: object lock protects it", ids[0])), "{report}");
    for (id, outcome) in ids.iter().zip(["refused", "succeeded"]) {
        let line = json!({"operation": "DeleteLostObject", "version_id": id, "outcome": outcome});
        wait_for_line(&cluster, line).await?;
    }
    assert_eq!(list_ids(&client, 1000).await?, [marker, ids.remove(0)]);
    Ok(())
}

#[tokio::test]
async fn deleting_a_version_keeps_the_upload_of_its_key_active() -> Result<()> {
    let (cluster, client) = start_versioned_cluster().await?;
    // On a busy machine, an attempt can take so long that its upload becomes idle.
    wait_until("an upload counts after a deletion", || async {
        let ids = put_versions(&client, 1).await?;
        let upload = client.create_upload(BUCKET, KEY).await?;
        client.upload_part(&upload, 1, Content::new(1, SIZE)).await?;
        // The version has a shard and a manifest, and the part a shard and a marker.
        wait_for_file_count(&cluster, 4).await?;
        client.delete_version(BUCKET, KEY, &ids[0]).await?;
        wait_for_file_count(&cluster, 2).await?;
        let status = cluster.get_status().await?;
        client.abort_upload(&upload).await?;
        Ok(status["sets"][0]["load"]["active_uploads"] == 1)
    })
    .await
}
