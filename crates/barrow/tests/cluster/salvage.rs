//! `barrow admin salvage` and `erase-retired`, and old disks that return after a reset.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::Result;
use barrow_client::{Client, Content};
use barrow_testkit::{Cluster, Disk};
use serde_json::Value;

use crate::lost_objects::{reset_set, reset_set_from, save_list};
use crate::repair::{upload_master, verify_master, wait_for_status};
use crate::s3_api::revocation::{KEY_ID, add_key, create_key_client};
use crate::{BUCKET, KIB, start_cluster};

/// Gives `nodes` empty disks, and returns the old ones, whose paths end with `suffix`.
pub async fn replace_disks(
    cluster: &Cluster,
    nodes: Range<usize>,
    suffix: &str,
) -> Result<Vec<Disk>> {
    cluster.kill_nodes(nodes.clone()).await?;
    let replace_disk = |disk: &Disk| {
        let path = disk.path.with_extension(suffix);
        fs::rename(&disk.path, &path).and_then(|()| fs::create_dir(&disk.path))?;
        Ok(Disk { path, ..disk.clone() })
    };
    let old_disks = cluster.nodes[nodes.clone()]
        .iter()
        .flat_map(|node| &node.disks)
        .map(replace_disk)
        .collect();
    cluster.start_nodes(nodes).await?;
    old_disks
}

/// Returns the exit status, and the standard output and error together.
pub async fn run_salvage(
    cluster: &Cluster,
    disks: &[Disk],
    options: &str,
) -> Result<(i32, String)> {
    let mut arguments = vec!["admin", "salvage"];
    arguments.extend(
        disks.iter().map(|disk| disk.path.to_str().unwrap()).chain(options.split_whitespace()),
    );
    let output = cluster.try_command(&arguments).await?;
    Ok((output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

pub async fn check_salvage(
    cluster: &Cluster,
    disks: &[Disk],
    options: &str,
    expected: (i32, &str),
) -> Result<()> {
    let (status, text) = run_salvage(cluster, disks, options).await?;
    assert!(status == expected.0 && text.contains(expected.1), "exit status {status}: {text}");
    Ok(())
}

fn read_files(disks: &[Disk]) -> Vec<(PathBuf, Vec<u8>)> {
    let files = disks.iter().flat_map(Disk::list_files);
    files.map(|(path, _)| (path.clone(), fs::read(path).unwrap())).collect()
}

pub async fn list_versions(client: &Client) -> Result<Vec<String>> {
    Ok(client.list_versions(BUCKET, 1000).await?.into_iter().map(|it| it.version_id).collect())
}

#[tokio::test]
async fn one_old_disk_and_seven_survivors_restore_what_has_not_changed() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let content = Content::new(1, 100 * KIB);
    upload_master(client, 0).await?;
    for key in ["deleted", "frame", "replaced"] {
        client.put_object(BUCKET, key, content).await?;
    }
    cluster.wait_until_healthy().await?;
    let old_disks = &replace_disks(cluster, 0..5, "old").await?[..1];
    for disks in [old_disks, &[]] {
        check_salvage(cluster, disks, "--yes", (2, "first run `barrow admin reset-set 0`")).await?;
    }
    reset_set(cluster).await?;
    save_list(cluster, 4).await?;
    client.delete_object(BUCKET, "deleted").await?;
    client.put_object(BUCKET, "replaced", "later").await?;

    let old_files = read_files(old_disks);
    check_salvage(cluster, &[], "--yes", (2, "absent: 2, too few disks: 2")).await?;
    check_salvage(cluster, &[], "/absent", (2, "no node has an old disk")).await?;
    check_salvage(cluster, old_disks, "", (2, "masters/master0")).await?;
    check_salvage(cluster, old_disks, "--dry-run", (0, "restorable: 2, absent: 2")).await?;
    check_salvage(cluster, old_disks, "--yes --prefix masters/f", (0, "Versions restored: 1."))
        .await?;
    assert!(verify_master(client, 0).await.is_err());
    check_salvage(cluster, old_disks, "--yes", (0, "restored: 1, absent: 2")).await?;
    assert!(read_files(old_disks) == old_files, "salvage has changed an old disk");

    let is_linked = |path: &&PathBuf| fs::metadata(path).is_ok_and(|it| it.nlink() == 2);
    let [rebuilt, surviving] = [0, 11].map(|index| cluster.list_disks()[index].find_files("shard"));
    assert_eq!(surviving.iter().filter(is_linked).count(), 2 * rebuilt.len());

    cluster.wait_until_healthy().await?;
    let status = cluster.run_command(&["admin", "status"]).await?;
    assert!(status.contains("from before its reset: 7"), "{status}");
    let erasure =
        cluster.run_command(&["admin", "erase-retired", "0", "--accept-data-loss"]).await?;
    assert!(
        erasure.contains("nor exported: masters/deleted") && !erasure.contains("frame"),
        "{erasure}"
    );
    assert!(!cluster.run_command(&["admin", "status"]).await?.contains("its reset"));
    assert_eq!(cluster.find_files("manifest").len(), 2 * 12);
    verify_master(client, 0).await?;
    client.verify_object(BUCKET, "frame", content).await?;
    assert_eq!(client.get_object(BUCKET, "replaced").await?, "later");
    assert_eq!(client.get_object(BUCKET, "deleted").await.unwrap_err().get_code(), "NoSuchKey");
    Ok(())
}

#[tokio::test]
async fn eight_old_disks_restore_buckets_versions_and_locks_after_two_total_losses() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    let (contents, mut ids) =
        ([100, 1, 700].map(|size| Content::new(size, size * KIB)), Vec::new());
    for content in contents {
        ids.push(client.put_version(BUCKET, "master", content).await?);
    }
    client.set_legal_hold(BUCKET, "master", &ids[0], true).await?;
    client.add_delete_marker(BUCKET, "master").await?;
    cluster.wait_until_healthy().await?;
    let expected = list_versions(client).await?;
    let old_disks = replace_disks(cluster, 0..12, "first").await?;
    reset_set_from(cluster, &old_disks[..4]).await?;
    reset_set_from(cluster, &replace_disks(cluster, 0..12, "second").await?[..4]).await?;

    check_salvage(cluster, &old_disks[5..], "--yes", (2, "too few disks: 2")).await?;
    // With a ninth disk, a corrupt shard is rebuilt.
    for path in old_disks[3].find_files("shard") {
        let bytes = fs::read(&path)?;
        fs::write(path, [&[!bytes[0]], &bytes[1..]].concat())?;
    }
    check_salvage(cluster, &old_disks[3..], "--yes", (0, "Versions restored: 2.")).await?;
    assert_eq!(list_versions(client).await?, expected);
    for (id, content) in ids.iter().zip(contents) {
        client.verify_version(BUCKET, "master", id, content).await?;
    }
    let refusal = client.delete_version(BUCKET, "master", &ids[0]).await.unwrap_err();
    assert_eq!(refusal.get_code(), "AccessDenied");

    client.delete_version(BUCKET, "master", &ids[2]).await?;
    check_salvage(cluster, &old_disks[4..], "--yes", (0, "Versions absent: 1.")).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn old_disk_at_its_position_is_refused_until_it_is_erased() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    upload_master(client, 0).await?;
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 0..5, "old").await?;
    reset_set(cluster).await?;
    upload_master(client, 1).await?;

    let position = &[cluster.list_disks()[0].clone()];
    cluster.kill_node(0).await?;
    fs::remove_dir_all(&position[0].path)?;
    fs::rename(&old_disks[0].path, &position[0].path)?;
    let old_files = read_files(position);
    cluster.start_node(0).await?;
    let is_refused = |status: &Value| status["nodes"][0]["disks"][0]["is_retired"] == true;
    wait_for_status(cluster, "the old disk is refused", is_refused).await?;
    let status = String::from_utf8(cluster.try_command(&["admin", "status"]).await?.stdout)?;
    assert!(
        status.contains("from before the reset of set 0") && status.contains("salvage"),
        "{status}"
    );

    let erasure = ["admin", "erase-retired", "0", "--accept-data-loss"];
    let refusal = cluster.run_command(&erasure).await.unwrap_err().to_string();
    assert!(refusal.contains("`barrow admin salvage` can restore it"), "{refusal}");
    check_salvage(cluster, &[], "--yes", (0, "Versions restored: 1.")).await?;
    let select_uploads = |mut files: Vec<(PathBuf, _)>| {
        files.retain(|(path, _)| path.extension().is_some_and(|it| it == "shard"));
        files
    };
    assert!(select_uploads(read_files(position)) == select_uploads(old_files));
    cluster.run_command(&erasure).await?;
    cluster.wait_until_healthy().await?;
    verify_master(client, 0).await?;
    verify_master(client, 1).await
}

#[tokio::test]
async fn four_old_disks_give_a_reset_the_revocations_and_buckets() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    add_key(cluster).await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    client.create_bucket("empty").await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    let old_disks = replace_disks(cluster, 0..12, "old").await?;
    reset_set_from(cluster, &old_disks[8..]).await?;
    // As rclone does before every upload.
    client.create_bucket(BUCKET).await?;

    let refusal = create_key_client(cluster, 0)?.list_objects(BUCKET, "").await.unwrap_err();
    assert_eq!(refusal.get_code(), "InvalidAccessKeyId");
    assert!(client.list_objects("empty", "").await?.is_empty());
    let refusal = client.set_versioning(BUCKET, "Suspended").await.unwrap_err();
    assert_eq!(refusal.get_code(), "InvalidBucketState");
    check_salvage(cluster, &old_disks[4..], "", (0, "no version that the cluster lacks")).await
}

#[tokio::test]
async fn deletions_of_keys_and_buckets_outlast_a_second_reset() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.create_bucket("recreated").await?;
    for (bucket, key) in [(BUCKET, "deleted"), (BUCKET, "kept"), ("recreated", "old")] {
        client.put_object(bucket, key, "content").await?;
    }
    let old_disks = &replace_disks(cluster, 0..12, "first").await?;
    reset_set_from(cluster, old_disks).await?;
    client.delete_object(BUCKET, "deleted").await?;
    client.delete_object("recreated", "old").await?;
    client.delete_bucket("recreated").await?;
    client.create_bucket("recreated").await?;
    replace_disks(cluster, 0..5, "second").await?;
    reset_set(cluster).await?;
    cluster.run_command(&["admin", "erase-retired", "0", "--accept-data-loss"]).await?;
    check_salvage(cluster, old_disks, "--yes", (0, "Versions absent: 2.")).await
}

#[tokio::test]
async fn mounted_disk_gives_a_reset_the_lock_that_rolled_back_survivors_lack() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    let id = client.put_version(BUCKET, "master", Content::new(1, 100 * KIB)).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..4).await?;
    let snapshots =
        Vec::from_iter((0..4).map(|it| cluster.snapshot_disk(cluster.list_disks()[it])));
    cluster.start_nodes(0..4).await?;
    cluster.wait_until_healthy().await?;
    client.set_legal_hold(BUCKET, "master", &id, true).await?;
    cluster.kill_nodes(0..4).await?;
    let old_disks = replace_disks(cluster, 4..12, "old").await?;
    snapshots.into_iter().try_for_each(|snapshot| snapshot?.roll_back_disk())?;
    cluster.start_nodes(0..4).await?;
    reset_set_from(cluster, &old_disks[..4]).await?;

    check_salvage(cluster, &old_disks, "--yes", (0, "Versions restored: 1.")).await?;
    let refusal = client.delete_version(BUCKET, "master", &id).await.unwrap_err();
    assert_eq!(refusal.get_code(), "AccessDenied");
    client.set_legal_hold(BUCKET, "master", &id, false).await?;
    check_salvage(cluster, &old_disks, "--yes", (0, "no version that the cluster lacks")).await?;
    Ok(client.delete_version(BUCKET, "master", &id).await?)
}

#[tokio::test]
async fn old_disks_that_return_in_turn_change_no_later_object() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    for key in ["deleted", "replaced"] {
        client.put_object(BUCKET, key, Content::new(1, 100 * KIB)).await?;
    }
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 0..5, "old").await?;
    reset_set(cluster).await?;
    let content = Content::new(2, 100 * KIB);
    client.delete_object(BUCKET, "deleted").await?;
    client.put_object(BUCKET, "replaced", content).await?;
    for (index, old_disk) in old_disks.iter().enumerate() {
        let position = &cluster.list_disks()[index].path;
        let later_path = &position.with_extension("later");
        for (removed_path, mounted_path) in
            [(later_path, &old_disk.path), (&old_disk.path, later_path)]
        {
            cluster.kill_node(index).await?;
            fs::rename(position, removed_path).and_then(|()| fs::rename(mounted_path, position))?;
            cluster.start_node(index).await?;
            let is_expected = |status: &Value| {
                let disk = &status["nodes"][index]["disks"][0];
                if mounted_path == later_path {
                    disk["state"] == "serving"
                } else {
                    disk["is_retired"] == true
                }
            };
            wait_for_status(cluster, "only the later disk serves", is_expected).await?;
        }
    }
    assert_eq!(list_versions(client).await?, ["null"]);
    assert_eq!(client.get_object(BUCKET, "deleted").await.unwrap_err().get_code(), "NoSuchKey");
    Ok(client.verify_object(BUCKET, "replaced", content).await?)
}
