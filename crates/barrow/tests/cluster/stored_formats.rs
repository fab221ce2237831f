//! Every later version must read the disks that a released version wrote.
//!
//! `tests/data/` holds one archived cluster per set of format versions. Never replace an archive.
//! After a format change, add one with `cargo test write_archive -- --ignored`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, Method, Part, Request, Upload};
use barrow_testkit::Cluster;
use serde::Deserialize;

use crate::{BUCKET, configure_cluster, start_cluster};

/// Two stripes, the second of them short.
const FIRST_PART_SIZE: usize = 600_000;
const KEY: &str = "reel 1/映画.mxf";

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

fn find_cluster_id_line(config: &str) -> Result<&str> {
    config.lines().find(|line| line.starts_with("id = ")).context("no cluster id")
}

#[tokio::test]
#[ignore = "writes a new archive into the source tree"]
async fn write_archive() -> Result<()> {
    let archive = get_archive_directory().join(concat!(env!("CARGO_PKG_VERSION"), ".tar.gz"));
    ensure!(!archive.exists(), "{archive:?} exists");
    let (cluster, client) = start_cluster().await?;
    let master = client.create_upload(BUCKET, KEY).await?;
    let parts = [
        client.upload_part(&master, 1, generate_text(FIRST_PART_SIZE)).await?,
        client.upload_part(&master, 7, "end").await?,
    ];
    client.complete_upload(&master, &parts).await?;
    client.put_object(BUCKET, "sharded", generate_text(100_000)).await?;
    client.put_object(BUCKET, "deleted", "content").await?;
    let open = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&open, 1, generate_text(FIRST_PART_SIZE)).await?;

    // The restart moves the changes above into the tables. Those below stay in the log.
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    cluster.start_nodes(0..12).await?;
    cluster.wait_until_healthy().await?;
    let inline = Request::for_object(Method::PUT, BUCKET, "inline")
        .with_header("x-amz-meta-reel", "7")
        .with_header("x-amz-tagging", "stage=final")
        .with_header("x-amz-checksum-crc32", "rfPzYw==");
    client.send(&inline.with_body("data")).await?;
    client.delete_object(BUCKET, "deleted").await?;
    cluster.kill_nodes(0..12).await?;

    let disks = (0..12).map(|index| format!("node{index}/disk0"));
    let members: Vec<_> = disks.chain(["cluster.toml".to_owned()]).collect();
    fs::create_dir_all(get_archive_directory())?;
    run_tar(&cluster, "-czf", &archive, &members)
}

/// Starts a cluster with new ports and credentials on the disks in `archive`.
async fn start_archived_cluster(archive: &Path) -> Result<Cluster> {
    let cluster =
        configure_cluster().with_setting("garbage.upload_expiry", "3650d").start().await?;
    cluster.kill_nodes(0..12).await?;
    cluster.list_disks().iter().try_for_each(|disk| disk.wipe_files())?;
    let config = fs::read_to_string(&cluster.config_path)?;
    run_tar(&cluster, "-xzf", archive, &[])?;
    let archived_config = fs::read_to_string(&cluster.config_path)?;
    let [new_id, archived_id] = [&config, &archived_config].map(|text| find_cluster_id_line(text));
    fs::write(&cluster.config_path, config.replace(new_id?, archived_id?))?;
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
async fn archived_clusters_open_with_all_their_state() -> Result<()> {
    for entry in fs::read_dir(get_archive_directory())? {
        let cluster = start_archived_cluster(&entry?.path()).await?;
        verify_archived_state(&cluster.create_client()).await?;
        cluster.run_command(&["admin", "verify", &format!("{BUCKET}/{KEY}")]).await?;
    }
    Ok(())
}
