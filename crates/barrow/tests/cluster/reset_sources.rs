//! Which old disks a reset trusts, and its refusal without them.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use barrow_client::{Client, Method, Request};
use barrow_testkit::{Cluster, Disk, wait_until};

use crate::expansion::{
    configure_one_set, get_content, list_keys, run_with_config, upload_master_to_set,
};
use crate::full_reset::wait_for_reset_output;
use crate::lost_objects::{reset_set, reset_set_from, try_reset};
use crate::lost_sets::{LOST_SET, Site};
use crate::s3_api::revocation::{KEY_ID, add_key, create_key_client};
use crate::salvage::{check_salvage, list_versions, replace_disks};
use crate::{BUCKET, start_cluster, start_cluster_with, wait_for_answer};

const NO_RECORDS: &str = "none has 4 old disks with complete records";
const RULE: &str = "<LifecycleConfiguration><Rule><ID>rule</ID><Status>Enabled</Status><Filter/>\
                    <Expiration><Days>5</Days></Expiration></Rule></LifecycleConfiguration>";

/// Stops the 3 future survivors, and returns a client of another node.
pub async fn stop_survivors(cluster: &Cluster) -> Result<Client> {
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(9..12).await?;
    Ok(cluster.create_node_client(0))
}

pub async fn replace_other_disks(cluster: &Cluster) -> Result<Vec<Disk>> {
    let old_disks = replace_disks(cluster, 0..9, "old").await?;
    cluster.start_nodes(9..12).await?;
    Ok(old_disks)
}

/// Returns the files that a retirement moves or creates.
fn list_member_files(cluster: &Cluster) -> Vec<PathBuf> {
    let files = cluster.list_disks().into_iter().flat_map(Disk::list_files);
    let is_member_file = |path: &PathBuf| {
        path.ends_with("label") || path.iter().any(|name| name == "retired" || name == "uploads")
    };
    let mut paths = Vec::from_iter(files.map(|(path, _)| path).filter(is_member_file));
    paths.sort();
    paths
}

/// Repeats the reset of set 0 until all disks are open, and it refuses with the text `expected`.
async fn check_refusal(cluster: &Cluster, mounted: &[Disk], expected: &str) -> Result<()> {
    let files = list_member_files(cluster);
    wait_until(&format!("reset-set prints {expected:?}"), || async {
        let (status, text) = try_reset(cluster, "0", mounted).await?;
        assert_eq!(status, 2, "{text}");
        anyhow::ensure!(text.contains(expected), "{text}");
        Ok(true)
    })
    .await?;
    assert_eq!(list_member_files(cluster), files);
    Ok(())
}

async fn assert_absent(client: &Client, bucket: &str, key: &str) {
    assert_eq!(client.get_object(bucket, key).await.unwrap_err().get_code(), "NoSuchKey");
}

#[tokio::test]
async fn three_outdated_survivors_need_a_fourth_disk_which_has_what_they_missed() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    add_key(cluster).await?;
    client.create_bucket("deleted").await?;
    client.configure_bucket(BUCKET, "lifecycle", RULE).await?;
    for key in ["deleted", "replaced"] {
        client.put_object(BUCKET, key, "earlier").await?;
    }
    let client = &stop_survivors(cluster).await?;
    client.delete_object(BUCKET, "deleted").await?;
    client.put_object(BUCKET, "replaced", "later").await?;
    client.delete_bucket("deleted").await?;
    let create_rule_request =
        |method| Request::new(method, format!("/{BUCKET}")).with_query("lifecycle", "");
    client.send(&create_rule_request(Method::DELETE)).await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    let old_disks = replace_other_disks(cluster).await?;

    let key_client = &create_key_client(cluster, 11)?;
    for (name, body) in
        [("reset-set", r#"{"sets":[0],"paths":[]}"#), ("format", "null"), ("faults", "{}")]
    {
        let request = Request::new(Method::POST, format!("/_barrow/admin/{name}")).with_body(body);
        let refusal = key_client.send(&request).await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("needs every admin key"), "{refusal}");
    }
    check_refusal(cluster, &[], NO_RECORDS).await?;
    reset_set_from(cluster, &old_disks[..1]).await?;
    wait_until("the audit log has the reset", || async {
        let logs = String::from_iter(cluster.nodes.iter().flat_map(|node| node.read_log()));
        assert!(!logs.contains("key_proofs"), "a log has the proofs of the admin keys");
        Ok(logs.contains("paths"))
    })
    .await?;

    assert_absent(client, BUCKET, "deleted").await;
    assert_eq!(client.get_object(BUCKET, "replaced").await?, "later");
    assert_eq!(client.list_objects("deleted", "").await.unwrap_err().get_code(), "NoSuchBucket");
    let refusal = client.send(&create_rule_request(Method::GET)).await.map(drop).unwrap_err();
    assert_eq!(refusal.get_code(), "NoSuchLifecycleConfiguration");
    let refusal = key_client.list_objects(BUCKET, "").await.unwrap_err();
    assert!(refusal.to_string().contains("is revoked"), "{refusal}");
    Ok(())
}

#[tokio::test]
async fn disks_that_were_replaced_before_the_loss_do_not_count() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "deleted", "content").await?;
    let mut replaced_disks = Vec::new();
    for nodes in [0..3, 3..5] {
        cluster.wait_until_healthy().await?;
        replaced_disks.extend(replace_disks(cluster, nodes, "earlier").await?);
    }
    let client = &stop_survivors(cluster).await?;
    client.delete_object(BUCKET, "deleted").await?;
    let old_disks = replace_other_disks(cluster).await?;

    check_refusal(cluster, &replaced_disks, NO_RECORDS).await?;
    reset_set_from(cluster, &[&replaced_disks, &old_disks[8..]].concat()).await?;
    assert_absent(client, BUCKET, "deleted").await;
    Ok(())
}

#[tokio::test]
async fn databases_with_only_the_records_of_their_log_do_not_count() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "master", "content").await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    for disk in cluster.list_disks() {
        fs::remove_file(disk.path.join("registers.redb"))?;
    }
    cluster.start_nodes(0..12).await?;
    wait_until("the reset refuses", || async {
        let (status, text) = try_reset(cluster, "0", &[]).await?;
        assert_eq!(status, 2, "{text}");
        Ok(text.contains(NO_RECORDS))
    })
    .await
}

#[tokio::test]
async fn disk_whose_log_may_have_lost_a_change_does_not_count() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "master", "earlier").await?;
    let client = &stop_survivors(cluster).await?;
    client.put_object(BUCKET, "master", "later").await?;
    cluster.kill_nodes(0..9).await?;
    // The first disk has damage in its last frame, and the others in the length of their first one.
    for (index, disk) in cluster.list_disks()[..3].iter().enumerate() {
        let path = disk.path.join("registers.redb.log");
        let mut log = fs::read(&path)?;
        let last_offset = log.iter().rposition(|&byte| byte != 0).filter(|_| index == 0);
        log[last_offset.map_or(1, |offset| offset - 1)] ^= 1;
        fs::write(path, log)?;
    }
    // The third disk stays at its position, so its node opens it and zeroes the log.
    let mut old_disks = replace_disks(cluster, 0..2, "old").await?;
    old_disks.extend(replace_disks(cluster, 3..9, "old").await?);
    cluster.start_nodes([2, 9, 10, 11]).await?;

    check_refusal(cluster, &old_disks[..2], NO_RECORDS).await?;
    reset_set_from(cluster, &old_disks[..3]).await?;
    assert_eq!(client.get_object(BUCKET, "master").await?, "later");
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
    assert_absent(client, BUCKET, "deleted").await;
    Ok(())
}

#[tokio::test]
async fn disks_of_an_earlier_generation_undo_no_deletion_that_was_lost_with_a_later_one()
-> Result<()> {
    let site = &Site::start().await?;
    let Site { cluster, bucket, .. } = site;
    let (client, key) = (&site.create_client(), &site.list_keys(LOST_SET).next().unwrap());
    client.put_object(bucket, key, "content").await?;
    cluster.wait_until_healthy().await?;
    let first_disks = &site.replace_members(8, "first").await?;
    site.reset_lost_set().await?;
    wait_for_answer(async || client.delete_object(bucket, key).await).await??;
    site.replace_members(12, "second").await?;

    wait_until("the reset refuses the earlier disks", || async {
        let (status, text) = try_reset(cluster, "1", first_disks).await?;
        assert_eq!(status, 2, "{text}");
        Ok(text.contains("set 1 has 0 old disks with the complete records of its last generation"))
    })
    .await?;
    site.reset_without_keys().await?;
    check_salvage(cluster, first_disks, "--yes", (0, "Versions absent: 1.")).await?;
    assert_absent(client, bucket, key).await;
    Ok(())
}

#[tokio::test]
async fn disk_of_another_set_starts_no_set_without_its_keys() -> Result<()> {
    let site = &Site::start().await?;
    let node = site.list_nodes(barrow_types::SetId(0))[0];
    let other_disks = &replace_disks(&site.cluster, node..node + 1, "other").await?;
    site.cluster.wait_until_healthy().await?;
    site.replace_members(9, "old").await?;
    wait_until("the reset refuses", || async {
        let (status, text) = try_reset(&site.cluster, "1", other_disks).await?;
        assert_eq!(status, 2, "{text}");
        Ok(text.contains("set 1 has 3 old disks"))
    })
    .await
}

#[tokio::test]
async fn set_starts_without_its_keys_only_if_a_command_with_omit_keys_names_it() -> Result<()> {
    let (cluster, _) =
        &start_cluster_with(crate::configure_cluster().with_disks_per_node(2)).await?;
    cluster.wait_until_healthy().await?;
    // Set 0 keeps 3 databases, and set 1 keeps 7.
    cluster.kill_nodes(0..9).await?;
    for (index, node) in cluster.nodes[..9].iter().enumerate() {
        for disk in &node.disks[..if index < 5 { 2 } else { 1 }] {
            fs::remove_dir_all(&disk.path).and_then(|()| fs::create_dir(&disk.path))?;
        }
    }
    cluster.start_nodes(0..9).await?;

    check_refusal(cluster, &[], "nothing was changed, because set 0 has 3 old disks").await?;
    wait_for_reset_output(cluster, "0 --omit-keys", (0, "set 1 needs a reset too")).await?;
    let expected = (2, "has not finished, because set 0 has 3 old disks");
    wait_for_reset_output(cluster, "1 --omit-keys", expected).await?;
    wait_for_reset_output(cluster, "0 --omit-keys", (0, "Set 0 did not get its keys")).await
}

#[tokio::test]
async fn reset_imports_hundreds_of_versions_with_the_changes_that_survivors_missed() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let mut ids = Vec::new();
    for number in 0..540 {
        ids.push(client.put_version(BUCKET, "master", number.to_string()).await?);
    }
    let client = &stop_survivors(cluster).await?;
    for id in ids.iter().skip(1).step_by(3) {
        client.delete_version(BUCKET, "master", id).await?;
    }
    let create_tag_request = |method| {
        let request = Request::for_object(method, BUCKET, "master");
        request.with_query("tagging", "").with_query("versionId", &ids[0])
    };
    let tags =
        "<Tagging><TagSet><Tag><Key>state</Key><Value>final</Value></Tag></TagSet></Tagging>";
    client.send(&create_tag_request(Method::PUT).with_body(tags)).await?;
    let expected = list_versions(client).await?;
    assert_eq!(expected.len(), 360);

    reset_set_from(cluster, &replace_other_disks(cluster).await?[..1]).await?;
    assert_eq!(list_versions(client).await?, expected);
    assert!(client.send(&create_tag_request(Method::GET)).await?.get_text().contains("final"));
    Ok(())
}

#[tokio::test]
async fn old_disks_of_two_lost_sets_need_one_command() -> Result<()> {
    let (cluster, client) =
        &start_cluster_with(crate::configure_cluster().with_disks_per_node(2)).await?;
    let keys = Vec::from_iter((10..30).map(|number| number.to_string()));
    for key in &keys {
        client.put_object(BUCKET, key, "content").await?;
    }
    cluster.wait_until_healthy().await?;
    let old_disks = &replace_disks(cluster, 0..12, "old").await?[..8];

    check_refusal(cluster, old_disks, "name all lost sets in this command").await?;
    wait_until("the sets are reset", || async {
        Ok(try_reset(cluster, "0 1", old_disks).await?.0 == 0)
    })
    .await?;
    cluster.wait_until_healthy().await?;
    assert_eq!(list_keys(client).await?, keys);
    Ok(())
}

#[tokio::test]
async fn reset_with_an_outdated_file_waits_for_the_added_nodes() -> Result<()> {
    let (mut cluster, client) = start_cluster_with(configure_one_set()).await?;
    let old_path = &cluster.config_path.with_file_name("old.toml");
    fs::copy(&cluster.config_path, old_path)?;
    cluster.expand_cluster(4).await?;
    let key = upload_master_to_set(&cluster, &client, 1).await?;
    cluster.kill_nodes(4..8).await?;
    for node in &mut cluster.nodes[..4] {
        node.command[2] = format!("--config={}", old_path.display());
    }
    cluster.wipe_nodes(0..4).await?;
    let reset_set =
        || run_with_config(old_path, "admin reset-set 0 --omit-keys --accept-data-loss");

    let files = list_member_files(&cluster);
    wait_until("the reset refuses", || async {
        let output = reset_set().await?;
        assert_eq!(output.status.code(), Some(2), "{output:?}");
        Ok(String::from_utf8(output.stderr)?.contains(NO_RECORDS))
    })
    .await?;
    assert_eq!(list_member_files(&cluster), files);

    cluster.start_nodes(4..8).await?;
    wait_until("the set is reset", || async { Ok(reset_set().await?.status.success()) }).await?;
    let client = &cluster.create_node_client(0);
    assert_eq!(wait_for_answer(async || client.list_objects(BUCKET, "").await).await??[0].key, key);
    Ok(client.verify_object(BUCKET, &key, get_content()).await?)
}
