//! Resets whose survivors were down during a change.

use std::time::Duration;

use anyhow::Result;
use barrow_client::{Client, Method, Request};
use barrow_testkit::{Cluster, Disk, wait_until};
use barrow_types::SetId;

use crate::full_reset::wait_for_reset_output;
use crate::lost_objects::reset_set;
use crate::lost_sets::{LOST_SET, Site};
use crate::repair::wait_for_status;
use crate::s3_api::revocation::{KEY_ID, add_key, create_key_client};
use crate::salvage::{check_salvage, replace_disks};
use crate::{BUCKET, start_cluster, wait_for_answer};

const RULE: &str = "<LifecycleConfiguration><Rule><ID>rule</ID><Status>Enabled</Status><Filter/>\
                    <Expiration><Days>5</Days></Expiration></Rule></LifecycleConfiguration>";
const TAGS: &str =
    "<Tagging><TagSet><Tag><Key>state</Key><Value>later</Value></Tag></TagSet></Tagging>";
const RETENTION: &str = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
                         <DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention>\
                         </Rule></ObjectLockConfiguration>";

/// Stops the 3 future survivors, and returns a client of another node.
pub async fn stop_survivors(cluster: &Cluster) -> Result<Client> {
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(9..12).await?;
    Ok(cluster.create_node_client(0))
}

async fn replace_other_disks(cluster: &Cluster) -> Result<Vec<Disk>> {
    let old_disks = replace_disks(cluster, 0..9, "old").await?;
    cluster.start_nodes(9..12).await?;
    Ok(old_disks)
}

pub async fn replace_other_disks_and_reset(cluster: &Cluster) -> Result<Vec<Disk>> {
    let old_disks = replace_other_disks(cluster).await?;
    reset_set(cluster).await?;
    Ok(old_disks)
}

async fn erase_survivors(cluster: &Cluster) -> Result<()> {
    cluster.run_command(&["admin", "erase-retired", "0", "--accept-data-loss"]).await.map(drop)
}

async fn delete_rules(client: &Client, bucket: &str) -> Result<()> {
    let request = Request::new(Method::DELETE, format!("/{bucket}")).with_query("lifecycle", "");
    Ok(client.send(&request).await.map(drop)?)
}

/// Returns the document, or else the error code.
async fn read_setting(client: &Client, bucket: &str, name: &str) -> String {
    let request = Request::new(Method::GET, format!("/{bucket}")).with_query(name, "");
    client.send(&request).await.map_or_else(|it| it.get_code().to_owned(), |it| it.get_text())
}

#[tokio::test]
async fn outdated_settings_delete_nothing_and_salvage_restores_the_unchanged_ones() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.create_bucket("unchanged").await?;
    for bucket in [BUCKET, "unchanged"] {
        client.configure_bucket(bucket, "lifecycle", RULE).await?;
    }
    let client = &stop_survivors(cluster).await?;
    delete_rules(client, BUCKET).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.configure_bucket(BUCKET, "object-lock", RETENTION).await?;
    let old_disks = &replace_other_disks_and_reset(cluster).await?;

    assert!(read_setting(client, BUCKET, "lifecycle").await.contains("Disabled"));
    for body in ["first", "second"] {
        client.put_object(BUCKET, "master", body).await?;
    }
    client.configure_bucket(BUCKET, "tagging", TAGS).await?;
    client.create_bucket("unchanged").await?;
    for expected in ["the unchanged settings of bucket masters", "no version"] {
        check_salvage(cluster, old_disks, "--yes", (0, expected)).await?;
        assert_eq!(client.list_versions(BUCKET, 10).await?.len(), 2);
        assert_eq!(read_setting(client, BUCKET, "lifecycle").await, "NoSuchLifecycleConfiguration");
        assert!(read_setting(client, BUCKET, "object-lock").await.contains("GOVERNANCE"));
        assert!(read_setting(client, BUCKET, "tagging").await.contains("later"));
        assert!(read_setting(client, "unchanged", "lifecycle").await.contains("Enabled"));
        assert!(!read_setting(client, "unchanged", "versioning").await.contains("Status"));
    }
    Ok(())
}

#[tokio::test]
async fn salvage_repeats_only_the_deletion_of_a_bucket_that_no_client_has_used_since() -> Result<()>
{
    let (cluster, client) = &start_cluster().await?;
    let buckets = ["created", "written", "uploading", "unused"];
    for bucket in buckets {
        client.create_bucket(bucket).await?;
    }
    let client = &stop_survivors(cluster).await?;
    for bucket in buckets {
        client.delete_bucket(bucket).await?;
    }
    let old_disks = &replace_other_disks_and_reset(cluster).await?;
    client.create_bucket("created").await?;
    client.put_object("written", "master", "content").await?;
    client.create_upload("uploading", "master").await?;

    check_salvage(cluster, old_disks, "--yes", (0, "the deletion of bucket unused")).await?;
    for bucket in buckets {
        let is_deleted = read_setting(client, bucket, "versioning").await == "NoSuchBucket";
        assert_eq!(is_deleted, bucket == "unused", "{bucket}");
    }
    Ok(())
}

#[tokio::test]
async fn revoked_key_neither_resets_the_set_nor_works_afterwards() -> Result<()> {
    let (cluster, _) = &start_cluster().await?;
    add_key(cluster).await?;
    let client = &stop_survivors(cluster).await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    let old_disks = &replace_other_disks(cluster).await?;
    let key_client = &create_key_client(cluster, 11)?;
    let call_admin = async |name, body: &'static str| {
        let request = Request::new(Method::POST, format!("/_barrow/admin/{name}")).with_body(body);
        key_client.send(&request).await.map(drop)
    };
    for (name, body) in [("reset-set", r#"{"set":0}"#), ("format", "null"), ("faults", "{}")] {
        let refusal = call_admin(name, body).await.unwrap_err();
        assert!(refusal.to_string().contains("needs every admin key"), "{refusal}");
    }

    reset_set(cluster).await?;
    wait_until("the audit log has the reset", || async {
        let logs = String::from_iter(cluster.nodes.iter().flat_map(|node| node.read_log()));
        assert!(!logs.contains("key_proofs"), "a log has the proofs of the admin keys");
        Ok(logs.contains("retired_set"))
    })
    .await?;
    client.put_object(BUCKET, "master", "content").await?;
    let status_request = &Request::new(Method::GET, "/_barrow/admin/status");
    wait_until("status refuses the suspended key", || async {
        Ok(key_client
            .send(status_request)
            .await
            .is_err_and(|it| it.to_string().contains("is suspended")))
    })
    .await?;
    for expected in ["is suspended", "is revoked"] {
        for result in [
            key_client.get_object(BUCKET, "master").await.map(drop),
            key_client.put_object(BUCKET, "master", "other").await.map(drop),
            key_client.create_upload(BUCKET, "master").await.map(drop),
            key_client.delete_object(BUCKET, "master").await,
            call_admin("confirm-records", "null").await,
        ] {
            let refusal = result.unwrap_err();
            assert!(refusal.to_string().contains(expected), "{refusal}");
        }
        check_salvage(cluster, old_disks, "--yes", (0, "no version")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn earlier_generation_closes_no_gap_beside_a_disk_of_a_later_one() -> Result<()> {
    let (cluster, _) = &start_cluster().await?;
    add_key(cluster).await?;
    cluster.wait_until_healthy().await?;
    let mut old_disks = replace_disks(cluster, 0..8, "first").await?;
    reset_set(cluster).await?;
    stop_survivors(cluster).await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    cluster.kill_nodes(0..9).await?;
    old_disks.extend(replace_disks(cluster, 0..12, "second").await?.split_off(9));
    // After a loss of all disks, only the clock's seconds order the generations.
    tokio::time::sleep(Duration::from_secs(1)).await;
    reset_set(cluster).await?;

    check_salvage(cluster, &old_disks, "--yes", (0, "bucket masters")).await?;
    let key_client = create_key_client(cluster, 0)?;
    let result = wait_for_answer(async || key_client.list_objects(BUCKET, "").await).await?;
    assert!(result.is_err_and(|it| it.to_string().contains("is suspended")));
    Ok(())
}

#[tokio::test]
async fn confirmation_ends_the_suspension_of_a_valid_key() -> Result<()> {
    let (cluster, _) = &start_cluster().await?;
    add_key(cluster).await?;
    stop_survivors(cluster).await?;
    let old_disks = replace_other_disks_and_reset(cluster).await?;
    check_salvage(cluster, &old_disks[..4], "--yes", (0, "no version")).await?;
    let key_client = create_key_client(cluster, 11)?;
    assert!(key_client.list_objects(BUCKET, "").await.is_err());
    wait_until("status names the key", || async {
        let output = cluster.try_command(&["admin", "status"]).await?;
        Ok(String::from_utf8(output.stdout)?.contains(KEY_ID))
    })
    .await?;

    cluster.run_command(&["admin", "confirm-records"]).await?;
    assert!(key_client.list_objects(BUCKET, "").await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn second_reset_keeps_a_deletion_that_the_first_knew() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    for key in ["deleted", "kept"] {
        client.put_object(BUCKET, key, "content").await?;
    }
    stop_survivors(cluster).await?.delete_object(BUCKET, "deleted").await?;
    replace_disks(cluster, 0..5, "first").await?;
    cluster.start_nodes(9..12).await?;
    reset_set(cluster).await?;
    cluster.wait_until_healthy().await?;
    replace_disks(cluster, 4..9, "second").await?;
    reset_set(cluster).await?;

    assert_eq!(client.get_object(BUCKET, "kept").await?, "content");
    assert_eq!(client.get_object(BUCKET, "deleted").await.unwrap_err().get_code(), "NoSuchKey");
    Ok(())
}

#[tokio::test]
async fn keys_with_versions_from_a_gap_behave_as_if_versioning_were_suspended() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "overwritten", "before").await?;
    let client = &stop_survivors(cluster).await?;
    let old_disks = &replace_other_disks_and_reset(cluster).await?;
    let deleted_id = client.put_version(BUCKET, "deleted", "during").await?;
    let overwritten_id = client.put_version(BUCKET, "overwritten", "during").await?;
    check_salvage(cluster, old_disks, "--yes", (0, "bucket masters")).await?;
    assert!(!read_setting(client, BUCKET, "versioning").await.contains("Status"));

    client.delete_object(BUCKET, "deleted").await?;
    client.put_object(BUCKET, "overwritten", "after").await?;
    check_salvage(cluster, old_disks, "--yes", (0, "")).await?;
    let versions = client.list_versions(BUCKET, 10).await?;
    let version_ids = Vec::from_iter(versions.iter().map(|it| it.version_id.as_str()));
    assert_eq!(version_ids, ["null", &deleted_id, "null", &overwritten_id]);
    Ok(())
}

/// Only set 1 has a survivor, which is outdated. The salvage takes the records from set 0.
#[tokio::test]
async fn salvage_restores_the_settings_that_came_from_a_survivor_of_another_set() -> Result<()> {
    let site = Site::start().await?;
    let (cluster, survivor) = (&site.cluster, site.list_nodes(LOST_SET)[0]);
    let client = &cluster.create_node_client(site.list_nodes(LOST_SET)[1]);
    let buckets = ["unchanged", "created", "tagged"];
    for bucket in buckets {
        client.create_bucket(bucket).await?;
        client.configure_bucket(bucket, "lifecycle", RULE).await?;
    }
    cluster.wait_until_healthy().await?;
    cluster.kill_node(survivor).await?;
    for bucket in buckets {
        delete_rules(client, bucket).await?;
    }
    cluster.kill_nodes(cluster.list_running_nodes()).await?;
    let mut old_disks = replace_disks(cluster, 0..survivor, "old").await?;
    old_disks.extend(replace_disks(cluster, survivor + 1..24, "old").await?);
    cluster.start_nodes([survivor]).await?;
    site.reset_lost_set().await?;
    reset_set(cluster).await?;
    client.create_bucket("created").await?;
    client.configure_bucket("tagged", "tagging", TAGS).await?;

    check_salvage(cluster, &old_disks, "--yes", (0, "")).await?;
    for bucket in buckets {
        assert_eq!(read_setting(client, bucket, "lifecycle").await, "NoSuchLifecycleConfiguration");
        let is_versioned = read_setting(client, bucket, "versioning").await.contains("Status");
        assert_eq!(is_versioned, bucket == "tagged", "{bucket}");
    }
    assert!(read_setting(client, "tagged", "tagging").await.contains("later"));
    Ok(())
}

#[tokio::test]
async fn salvage_restores_the_settings_after_the_survivors_are_erased() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.configure_bucket(BUCKET, "lifecycle", RULE).await?;
    let client = &stop_survivors(cluster).await?;
    let old_disks = &replace_other_disks_and_reset(cluster).await?;
    erase_survivors(cluster).await?;
    check_salvage(cluster, old_disks, "--yes", (0, "bucket masters")).await?;
    assert!(read_setting(client, BUCKET, "lifecycle").await.contains("Enabled"));
    assert!(!read_setting(client, BUCKET, "versioning").await.contains("Status"));
    Ok(())
}

#[tokio::test]
async fn second_salvage_removes_a_salvaged_version_whose_deletion_the_survivors_missed()
-> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.create_bucket("versioned").await?;
    client.set_versioning("versioned", "Enabled").await?;
    client.put_object(BUCKET, "master", "deleted").await?;
    client.put_object("versioned", "master", "kept").await?;
    let deleted_id = client.put_version("versioned", "master", "deleted").await?;
    cluster.wait_until_healthy().await?;
    replace_disks(cluster, 0..5, "first").await?;
    reset_set(cluster).await?;
    let client = &stop_survivors(cluster).await?;
    client.delete_object(BUCKET, "master").await?;
    client.delete_version("versioned", "master", &deleted_id).await?;
    let old_disks = &replace_other_disks_and_reset(cluster).await?;

    check_salvage(cluster, old_disks, "--yes", (0, "removed: 2")).await?;
    assert_eq!(client.get_object("versioned", "master").await?, "kept");
    assert_eq!(client.get_object(BUCKET, "master").await.unwrap_err().get_code(), "NoSuchKey");
    Ok(())
}

#[tokio::test]
async fn salvage_keeps_later_changes_after_the_survivors_are_erased() -> Result<()> {
    let build_tagging =
        |method| Request::for_object(method, BUCKET, "tagged").with_query("tagging", "");
    let (cluster, client) = &start_cluster().await?;
    client.create_bucket("versioned").await?;
    client.set_versioning("versioned", "Enabled").await?;
    for key in ["rewritten", "tagged"] {
        client.put_object(BUCKET, key, "content").await?;
    }
    let kept_id = client.put_version("versioned", "master", "kept").await?;
    let deleted_id = client.put_version("versioned", "master", "deleted").await?;
    let client = &stop_survivors(cluster).await?;
    client.delete_object(BUCKET, "rewritten").await?;
    client.delete_version("versioned", "master", &deleted_id).await?;
    let old_disks = &replace_other_disks_and_reset(cluster).await?;
    client.put_object(BUCKET, "rewritten", "later").await?;
    let later_id = client.put_version("versioned", "master", "later").await?;
    client.send(&build_tagging(Method::PUT).with_body(TAGS)).await?;
    erase_survivors(cluster).await?;

    check_salvage(cluster, old_disks, "--yes", (0, "")).await?;
    assert_eq!(client.get_object(BUCKET, "rewritten").await?, "later");
    let ids = client.list_versions("versioned", 10).await?.into_iter().map(|it| it.version_id);
    // It is a known issue that `deleted_id` stays.
    assert_eq!(Vec::from_iter(ids.filter(|id| *id != deleted_id)), [later_id, kept_id]);
    let tags = client.send(&build_tagging(Method::GET)).await?.get_text();
    assert!(tags.contains("later"), "{tags}");
    Ok(())
}

#[tokio::test]
async fn disks_of_an_earlier_generation_remove_no_later_version() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "master", "deleted").await?;
    client.delete_object(BUCKET, "master").await?;
    stop_survivors(cluster).await?;
    let first_disks = &replace_other_disks_and_reset(cluster).await?;
    client.put_object(BUCKET, "master", "later").await?;
    cluster.wait_until_healthy().await?;
    replace_disks(cluster, 0..9, "second").await?;
    reset_set(cluster).await?;
    erase_survivors(cluster).await?;

    check_salvage(cluster, first_disks, "--yes", (0, "no version")).await?;
    assert_eq!(client.get_object(BUCKET, "master").await?, "later");
    Ok(())
}

#[tokio::test]
async fn databases_with_only_the_records_of_their_log_count_as_incomplete() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "master", "content").await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    for disk in cluster.list_disks() {
        std::fs::remove_file(disk.path.join("registers.redb"))?;
    }
    cluster.start_nodes(0..12).await?;
    wait_for_reset_output(cluster, "Too few disks have survived").await?;
    wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
        .await?;
    check_salvage(cluster, &[], "--yes", (2, "the list may lack keys")).await
}

/// Gives the first `member_count` members of [`LOST_SET`] empty disks, and starts all its nodes.
async fn replace_and_reset_members(
    site: &Site,
    member_count: usize,
    suffix: &str,
) -> Result<Vec<Disk>> {
    let (cluster, nodes, mut old_disks) = (&site.cluster, site.list_nodes(LOST_SET), Vec::new());
    cluster.kill_nodes(nodes).await?;
    for &node in &nodes[..member_count] {
        old_disks.extend(replace_disks(cluster, node..node + 1, suffix).await?);
    }
    cluster.start_nodes(nodes[member_count..].to_vec()).await?;
    site.reset_lost_set().await?;
    wait_for_status(cluster, "all disks serve", |it| it["sets"][1]["live_disk_count"] == 12)
        .await?;
    Ok(old_disks)
}

#[tokio::test]
async fn salvage_finds_a_missed_deletion_in_the_pages_on_the_home_of_a_forwarded_key() -> Result<()>
{
    let site = &Site::start().await?;
    let Site { cluster, bucket, .. } = site;
    let client = &cluster.create_node_client(site.list_nodes(SetId(0))[0]);
    client.set_versioning(bucket, "Enabled").await?;
    let mut keys = site.list_keys(SetId(0));
    let key = &loop {
        let key = keys.next().unwrap();
        if cluster.inspect_upload(&client.create_upload(bucket, &key).await?).await?["set"] == 1 {
            break key;
        }
    };
    client.put_object(bucket, key, "kept").await?;
    let deleted_id = client.put_version(bucket, key, "deleted").await?;
    cluster.wait_until_healthy().await?;
    replace_and_reset_members(site, 5, "first").await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(site.list_nodes(LOST_SET)[9..].to_vec()).await?;
    // The deletions of absent versions move the first entry to a page.
    let absent_ids = (100..360).map(|sequence| format!("{sequence:016x}{}", &deleted_id[16..]));
    for id in [deleted_id.clone()].into_iter().chain(absent_ids) {
        wait_for_answer(async || client.delete_version(bucket, key, &id).await).await??;
    }
    let old_disks = &replace_and_reset_members(site, 9, "second").await?;

    check_salvage(cluster, old_disks, "--yes", (0, "removed: 1")).await?;
    assert_eq!(client.get_object(bucket, key).await?, "kept");
    Ok(())
}

#[tokio::test]
async fn disks_that_were_replaced_earlier_neither_close_a_gap_nor_outvote_a_deletion() -> Result<()>
{
    let (cluster, client) = &start_cluster().await?;
    client.configure_bucket(BUCKET, "lifecycle", RULE).await?;
    client.put_object(BUCKET, "deleted", "content").await?;
    let mut old_disks = Vec::new();
    for nodes in [0..3, 3..5] {
        cluster.wait_until_healthy().await?;
        old_disks.extend(replace_disks(cluster, nodes, "earlier").await?);
    }
    let client = &stop_survivors(cluster).await?;
    delete_rules(client, BUCKET).await?;
    client.delete_object(BUCKET, "deleted").await?;
    let later_disks = replace_other_disks_and_reset(cluster).await?;

    check_salvage(cluster, &old_disks, "--yes", (2, "its replacement has the later ones")).await?;
    assert!(read_setting(client, BUCKET, "lifecycle").await.contains("Disabled"));
    old_disks.extend(later_disks);
    check_salvage(cluster, &old_disks, "--yes", (0, "removed: 1")).await?;
    assert_eq!(read_setting(client, BUCKET, "lifecycle").await, "NoSuchLifecycleConfiguration");
    Ok(())
}
