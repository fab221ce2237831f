//! Every later version must read the disks that a released version wrote.
//!
//! `tests/data/` holds clusters that releases wrote. Never replace an archive. [`release`] adds one.

mod frozen_buckets;
mod old_peers;
pub mod release;
mod replaced_disk;
mod state;
mod unfinished_resets;
pub mod upgrade;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, Method, Part, Request, Upload};
use barrow_testkit::{Cluster, ClusterBuilder, Disk, wait_until};
use barrow_types::version::NEWEST_VERSION;
use serde::{Deserialize, Serialize};

use self::state::{UploadState, VisibleState};
use crate::clocks::{install_clock_files, set_clock_offset};
use crate::full_reset::wait_for_reset_output;
use crate::{BUCKET, configure_cluster, wait_for_answer};

/// Two stripes, the second of them short.
const FIRST_PART_SIZE: usize = 600_000;
const KEY: &str = "reel 1/映画.mxf";
/// The disks still have the shards of a replaced part of this object.
const TRIMMED_KEY: &str = "needs a trim";
/// One node was down when this object was written.
const UNDERREPLICATED_KEY: &str = "needs repair";
/// Has versions, locks and every kind of setting, in archives from 0.2.0 on.
const HISTORY_BUCKET: &str = "history";
/// The name of the [`ArchiveRecord`] in an archive.
const RECORD_FILE: &str = "record.json";

#[derive(Serialize, Deserialize)]
struct ArchiveRecord {
    state: VisibleState,
    /// The upload that published [`TRIMMED_KEY`].
    completed: UploadState,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct UploadList {
    upload: ListedUpload,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedUpload {
    upload_id: String,
}

/// Returns compressible bytes that depend on no random number generator.
fn generate_text(size: usize) -> String {
    "abcdefghijklmnopqrstuvwxyz01234".chars().cycle().take(size).collect()
}

/// Returns runs of one letter, which compress well also as parity. Their length is prime, so that
/// neighbouring blocks differ.
fn generate_body(size: usize) -> String {
    (0..size).map(|offset| char::from(b'a' + ((size + offset / 9973) % 26) as u8)).collect()
}

fn count_files(cluster: &Cluster, upload: &Upload, extension: &str) -> usize {
    let paths = cluster.list_disks().into_iter().flat_map(Disk::list_files);
    let names = paths.map(|(path, _)| path.to_string_lossy().into_owned());
    names.filter(|name| name.contains(&upload.id) && name.ends_with(extension)).count()
}

fn get_archive_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data")
}

/// Runs `tar` in the directory of the cluster's configuration and disks.
fn run_tar(cluster: &Cluster, mode: &str, archive: &Path, members: &[String]) -> Result<()> {
    let mut command = Command::new("tar");
    command.args(["--owner=0", "--group=0", mode]).arg(archive).args(members);
    let status = command.current_dir(cluster.config_path.with_file_name("")).status()?;
    ensure!(status.success(), "{command:?} failed");
    Ok(())
}

/// Archives the disks and the configuration of a stopped cluster, and `other_files` beside them.
fn create_archive(cluster: &Cluster, archive: &Path, other_files: &[&str]) -> Result<()> {
    let disks = cluster.list_disks().into_iter().map(|disk| disk.id.as_str());
    let members = disks.chain(["cluster.toml"]).chain(other_files.iter().copied());
    run_tar(cluster, "-czf", archive, &Vec::from_iter(members.map(String::from)))
}

fn find_cluster_id_line(config: &str) -> Result<&str> {
    config.lines().find(|line| line.starts_with("id = ")).context("no cluster id")
}

/// Returns a stopped cluster with new ports and credentials on the disks in `archive`.
async fn extract_archived_cluster(builder: ClusterBuilder, archive: &Path) -> Result<Cluster> {
    let cluster = builder.with_setting("garbage.upload_expiry", "3650d").start().await?;
    load_archive(&cluster, archive).await?;
    Ok(cluster)
}

/// Stops `cluster`, and gives it the id and the disks in `archive`.
async fn load_archive(cluster: &Cluster, archive: &Path) -> Result<()> {
    cluster.kill_nodes(cluster.list_running_nodes()).await?;
    cluster.list_disks().iter().try_for_each(|disk| disk.wipe_files())?;
    let config = fs::read_to_string(&cluster.config_path)?;
    run_tar(cluster, "-xzf", archive, &[])?;
    let archived_config = fs::read_to_string(&cluster.config_path)?;
    let [new_id, archived_id] = [&config, &archived_config].map(|text| find_cluster_id_line(text));
    fs::write(&cluster.config_path, config.replace(new_id?, archived_id?))?;
    Ok(())
}

async fn start_archived_cluster(builder: ClusterBuilder, archive: &Path) -> Result<Cluster> {
    let cluster = extract_archived_cluster(builder, archive).await?;
    cluster.start_nodes(0..12).await?;
    cluster.wait_until_healthy().await?;
    Ok(cluster)
}

async fn verify_archived_state(client: &Client) -> Result<()> {
    let objects = client.list_objects(BUCKET, "").await?;
    assert_eq!(
        Vec::from_iter(objects.iter().map(|object| &object.key)),
        ["inline", KEY, "sharded"]
    );
    assert!(client.get_object(BUCKET, KEY).await? == generate_text(FIRST_PART_SIZE) + "end");
    assert!(client.get_object(BUCKET, "sharded").await? == generate_text(100_000));

    let request = Request::for_object(Method::GET, BUCKET, "inline");
    let inline = client.send(&request.with_header("x-amz-checksum-mode", "ENABLED")).await?;
    assert_eq!(inline.get_text(), "data");
    assert_eq!(inline.get_header("x-amz-meta-reel"), Some("7"));
    assert_eq!(inline.get_header("x-amz-tagging-count"), Some("1"));
    assert_eq!(inline.get_header("x-amz-checksum-crc32"), Some("rfPzYw=="));

    let request = Request::new(Method::GET, format!("/{BUCKET}")).with_query("uploads", "");
    let UploadList { upload } = client.send(&request).await?.parse_xml()?;
    let open = Upload { bucket: BUCKET.into(), key: "open".into(), id: upload.upload_id };
    let etag = client.list_parts(&open).await?.remove(0).etag;
    client.complete_upload(&open, &[Part { number: 1, etag }]).await?;
    assert!(client.get_object(BUCKET, "open").await? == generate_text(FIRST_PART_SIZE));
    Ok(())
}

#[tokio::test]
async fn archived_single_set_opens_with_all_its_state() -> Result<()> {
    let archive = get_archive_directory().join("0.1.0.tar.gz");
    let cluster = start_archived_cluster(configure_cluster(), &archive).await?;
    verify_archived_state(&cluster.create_client()).await?;
    cluster.run_command(&["admin", "verify", &format!("{BUCKET}/{KEY}")]).await.map(drop)
}

/// Release 0.1.0 stored each bucket only on one set.
#[tokio::test]
async fn buckets_of_release_0_1_0_outlast_the_loss_of_a_set_once_status_is_healthy() -> Result<()> {
    let archive = &get_archive_directory().join("two-sets/0.1.0.tar.gz");
    let builder = configure_cluster().with_disks_per_node(2);
    let cluster = &start_archived_cluster(builder, archive).await?;
    cluster.kill_nodes(0..12).await?;
    let map = barrow_config::Config::load_file(&cluster.config_path)?.map;
    let home = map.get_set(barrow_types::RegisterId::for_bucket(BUCKET));
    for &disk in map.get_members(home) {
        cluster.find_disk(&map.get_disk_name(disk))?.wipe_files()?;
    }
    cluster.start_nodes(0..12).await?;
    let sets = format!("{} --omit-keys", home.0);
    wait_for_reset_output(cluster, &sets, (0, "serves again")).await?;
    let client = cluster.create_client();
    wait_for_answer(async || client.list_objects(BUCKET, "").await).await??;
    Ok(())
}

#[tokio::test]
async fn archived_clusters_open_with_all_their_state() -> Result<()> {
    for entry in fs::read_dir(get_archive_directory().join("two-sets"))? {
        let builder =
            configure_cluster().with_disks_per_node(2).with_setting("garbage.sweep_interval", "1s");
        let cluster = start_archived_cluster(builder, &entry?.path()).await?;
        let record = fs::read(cluster.config_path.with_file_name(RECORD_FILE))?;
        let ArchiveRecord { state, completed } = serde_json::from_slice(&record)?;
        state.assert_visible(&cluster.create_client()).await?;
        verify_maintenance(&cluster, &state, &completed.get_upload()).await?;
        verify_uploads(&cluster.create_client(), &state, &completed).await?;
        let nodes = Vec::from_iter(0..12);
        let has_risen = || release::has_write_version(&cluster, &nodes, NEWEST_VERSION);
        wait_until("the version rises", has_risen).await?;
    }
    Ok(())
}

/// Trim, repair and scrub keep the files of a release, and rebuild others from them.
async fn verify_maintenance(
    cluster: &Cluster,
    state: &VisibleState,
    trimmed: &Upload,
) -> Result<()> {
    let is_trimmed = || async { Ok(count_files(cluster, trimmed, "shard") == 24) };
    wait_until("the replaced part is deleted", is_trimmed).await?;
    assert_eq!(count_files(cluster, trimmed, "manifest"), 12);
    assert_eq!(cluster.get_holders(BUCKET, UNDERREPLICATED_KEY).await?.len(), 12);
    cluster.run_command(&["admin", "scrub", "--wait"]).await?;
    assert_eq!(cluster.get_metrics().await?.sum_values("barrow_disk_corrupt_shards_total"), 0.0);

    cluster.wipe_nodes(1..4).await?;
    cluster.wait_until_healthy().await?;
    for key in state.objects.keys() {
        cluster.run_command(&["admin", "verify", &format!("{BUCKET}/{key}")]).await?;
    }
    cluster.kill_nodes(4..8).await?;
    state.assert_visible(&cluster.create_client()).await?;
    cluster.start_nodes(4..8).await?;
    cluster.wait_until_healthy().await
}

/// The ids that a release issued stay valid.
async fn verify_uploads(
    client: &Client,
    state: &VisibleState,
    completed: &UploadState,
) -> Result<()> {
    client.complete_upload(&completed.get_upload(), &completed.list_parts()).await?;
    assert_eq!(state.uploads.len(), 3);
    for open in &state.uploads {
        let (upload, mut parts) = (open.get_upload(), open.list_parts());
        // Part 1 keeps the body that the release stored, part 7 is replaced, and part 8 is new.
        parts[1] = client.upload_part(&upload, 7, generate_body(2000)).await?;
        parts.push(client.upload_part(&upload, 8, "end").await?);
        client.complete_upload(&upload, &parts).await?;
        let expected = generate_body(FIRST_PART_SIZE) + &generate_body(2000) + "end";
        assert!(client.get_object(BUCKET, &upload.key).await? == expected);
    }
    Ok(())
}

/// Release 0.2.0 has stored no counted time, so the set must not take its first from the wall clocks.
#[tokio::test]
async fn upgrade_of_a_stopped_cluster_with_wrong_clocks_ends_no_retention() -> Result<()> {
    let archive = get_archive_directory().join("two-sets/0.2.0.tar.gz");
    let builder = configure_cluster().with_disks_per_node(2);
    let mut cluster = extract_archived_cluster(builder, &archive).await?;
    install_clock_files(&mut cluster)?;
    (1..12).try_for_each(|index| set_clock_offset(&cluster, index, "+100y"))?;
    cluster.start_nodes(0..12).await?;
    cluster.wait_until_healthy().await?;
    let client = cluster.create_node_client(0);
    let versions = client.list_versions(HISTORY_BUCKET, 1000).await?;
    let locked = versions.iter().find(|version| version.size == Some(70_000));
    let locked = locked.context("the archive has no locked version")?;
    let try_deletion = async || {
        let deletion = client.delete_version(HISTORY_BUCKET, &locked.key, &locked.version_id);
        deletion.await.unwrap_err()
    };
    try_deletion().await;
    wait_until("the sets have a counted time", || async {
        let output = cluster.try_command(&["admin", "status"]).await?;
        Ok(String::from_utf8(output.stdout)?.contains("wall clocks: unconfirmed"))
    })
    .await?;
    assert_eq!(try_deletion().await.get_code(), "AccessDenied");
    Ok(())
}

#[tokio::test]
async fn restarted_node_reports_its_write_version_once_its_disk_serves() -> Result<()> {
    let (cluster, _) = crate::start_cluster().await?;
    for index in 0..3 {
        cluster.kill_node(index).await?;
        cluster.start_node(index).await?;
        cluster.wait_until_healthy().await?;
        assert!(release::has_write_version(&cluster, &[index], NEWEST_VERSION).await?);
    }
    Ok(())
}
