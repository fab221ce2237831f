//! Tests that need the executable of a release, in `BARROW_RELEASE_BINARY`.
//!
//! After a release, archive its formats with `cargo test write_archive -- --ignored`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, Method, PayloadMode, Request, Upload};
use barrow_testkit::{Cluster, ClusterBuilder, Disk, wait_until};
use futures::future::try_join_all;

use super::state::{UploadState, VisibleState};
use super::{
    ArchiveRecord, HISTORY_BUCKET, RECORD_FILE, TRIMMED_KEY, UNDERREPLICATED_KEY, count_files,
    create_archive, generate_body, get_archive_directory,
};
use crate::{BUCKET, create_test_bucket};

pub fn get_release_binary() -> Result<String> {
    env::var("BARROW_RELEASE_BINARY").context("BARROW_RELEASE_BINARY is not set")
}

pub fn configure_release() -> Result<ClusterBuilder> {
    Ok(ClusterBuilder::new(get_release_binary()?).with_setting("s3.min_part_size", "1KiB"))
}

fn read_release_version() -> Result<String> {
    let output = Command::new(get_release_binary()?).arg("--version").output()?;
    Ok(str::from_utf8(&output.stdout)?.split_whitespace().nth(1).context("no version")?.into())
}

/// Release 0.N.0 has cluster version N.
pub fn read_release_cluster_version() -> Result<u16> {
    Ok(read_release_version()?.split('.').nth(1).context("no minor version")?.parse()?)
}

pub async fn has_write_version(cluster: &Cluster, nodes: &[usize], expected: u16) -> Result<bool> {
    let metrics = try_join_all(nodes.iter().map(|&index| cluster.get_node_metrics(index))).await?;
    Ok(metrics.iter().all(|it| it.sum_values("barrow_write_version") == f64::from(expected)))
}

/// Starts 12 nodes of the release, and waits until they write its newest formats.
pub async fn start_release(disks_per_node: usize) -> Result<(Cluster, Client)> {
    let builder = configure_release()?.with_disks_per_node(disks_per_node);
    let (cluster, client) = create_test_bucket(builder.start().await?).await?;
    let (nodes, version) = (Vec::from_iter(0..12), read_release_cluster_version()?);
    wait_until("the version rises", || has_write_version(&cluster, &nodes, version)).await?;
    Ok((cluster, client))
}

pub fn read_files<'a>(
    disks: impl IntoIterator<Item = &'a Disk>,
) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let files = disks.into_iter().flat_map(Disk::list_files);
    files.map(|(path, _)| Ok((path.clone(), fs::read(path)?))).collect()
}

/// Uploads parts 1 and 7. The first body of part 1 is replaced.
async fn upload_with_replaced_part(client: &Client, key: &str) -> Result<Upload> {
    let upload = client.create_upload(BUCKET, key).await?;
    client.upload_part(&upload, 1, generate_body(5000)).await?;
    client.upload_part(&upload, 1, generate_body(super::FIRST_PART_SIZE)).await?;
    client.upload_part(&upload, 7, "end").await?;
    Ok(upload)
}

pub async fn write_objects(client: &Client) -> Result<()> {
    client.create_bucket("empty").await?;
    client.create_bucket("deleted").await?;
    client.delete_bucket("deleted").await?;
    for (index, size) in [0, 10, 3000, 20_000, 33_000, 100_000].into_iter().enumerate() {
        let request = Request::for_object(Method::PUT, BUCKET, &format!("reel {index}/映画.mxf"))
            .with_header("content-type", "application/mxf")
            .with_header("x-amz-meta-reel", index)
            .with_header("x-amz-tagging", "stage=final&show=7")
            .with_payload_mode(PayloadMode::UnsignedTrailer);
        client.send(&request.with_body(generate_body(size))).await?;
    }
    for key in ["deleted", "overwritten", "overwritten"] {
        client.put_object(BUCKET, key, generate_body(50_000)).await?;
    }
    client.abort_upload(&upload_with_replaced_part(client, "aborted").await?).await?;

    let request = Request::for_object(Method::POST, BUCKET, "full-object checksum")
        .with_query("uploads", "")
        .with_header("x-amz-meta-reel", "8")
        .with_header("x-amz-checksum-algorithm", "CRC32")
        .with_header("x-amz-checksum-type", "FULL_OBJECT");
    let created: UploadState = client.send(&request).await?.parse_xml()?;
    let upload = created.get_upload();
    for number in [1, 2] {
        let request = client.build_part_request(&upload, number, generate_body(30_000));
        client.send(&request.with_payload_mode(PayloadMode::UnsignedTrailer)).await?;
    }
    let parts = UploadState::read_from(client, &upload).await?.list_parts();
    Ok(client.complete_upload(&upload, &parts).await.map(drop)?)
}

pub async fn write_history(client: &Client) -> Result<()> {
    let bucket = HISTORY_BUCKET;
    client.create_bucket(bucket).await?;
    client.put_object(bucket, "master", generate_body(45_000)).await?;
    client.set_versioning(bucket, "Enabled").await?;
    let lock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
                <DefaultRetention><Mode>COMPLIANCE</Mode><Years>90</Years></DefaultRetention>\
                </Rule></ObjectLockConfiguration>";
    let lifecycle = "<LifecycleConfiguration><Rule><ID>old</ID><Status>Enabled</Status><Filter/>\
                     <NoncurrentVersionExpiration><NoncurrentDays>30000</NoncurrentDays>\
                     </NoncurrentVersionExpiration></Rule></LifecycleConfiguration>";
    let cors = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>\
                <AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>";
    let tags = "<Tagging><TagSet><Tag><Key>show</Key><Value>7</Value></Tag></TagSet></Tagging>";
    for (name, document) in
        [("object-lock", lock), ("lifecycle", lifecycle), ("cors", cors), ("tagging", tags)]
    {
        client.configure_bucket(bucket, name, document).await?;
    }
    for key in ["master", "deleted"] {
        let inline = client.put_version(bucket, key, generate_body(20)).await?;
        client.set_legal_hold(bucket, key, &inline, true).await?;
        let upload = client.create_upload(bucket, key).await?;
        let part = client.upload_part(&upload, 1, generate_body(60_000)).await?;
        client.complete_upload(&upload, &[part]).await?;
        let marker = client.add_delete_marker(bucket, key).await?;
        client.put_version(bucket, key, generate_body(70_000)).await?;
        client.delete_version(bucket, key, &marker).await?;
    }
    Ok(client.add_delete_marker(bucket, "deleted").await.map(drop)?)
}

#[tokio::test]
#[ignore = "writes a new archive into the source tree"]
async fn write_archive() -> Result<()> {
    let version = read_release_version()?;
    let archive = get_archive_directory().join(format!("two-sets/{version}.tar.gz"));
    ensure!(!archive.exists(), "{archive:?} exists");
    let (cluster, client) = start_release(2).await?;
    write_objects(&client).await?;
    write_history(&client).await?;
    for key in ["open", "open", "overwritten"] {
        upload_with_replaced_part(&client, key).await?;
    }

    // The restart moves these changes into the tables, and gives the emptied disks markers.
    cluster.kill_nodes(0..12).await?;
    cluster.nodes[0].disks.iter().try_for_each(Disk::wipe_files)?;
    cluster.start_nodes(0..12).await?;
    cluster.wait_until_healthy().await?;
    let trimmed = upload_with_replaced_part(&client, TRIMMED_KEY).await?;
    let shard_count = || count_files(&cluster, &trimmed, "shard");
    wait_until("all shards are committed", || async { Ok(shard_count() == 36) }).await?;
    let mut untrimmed_files = read_files(cluster.list_disks())?;
    untrimmed_files.retain(|path, _| path.to_string_lossy().contains(&trimmed.id));
    let completed = UploadState::read_from(&client, &trimmed).await?;
    client.complete_upload(&trimmed, &completed.list_parts()).await?;
    cluster.wait_until_healthy().await?;

    cluster.kill_node(11).await?;
    let client = cluster.create_client();
    client.put_object(BUCKET, UNDERREPLICATED_KEY, generate_body(40_000)).await?;
    let state_before = VisibleState::read_from(&client).await?;
    // These changes stay in the register logs.
    client.delete_object(BUCKET, "deleted").await?;
    client.put_object(BUCKET, "logged", generate_body(10)).await?;
    cluster.kill_nodes(0..11).await?;
    // The state after a lost request to trim.
    untrimmed_files.iter().try_for_each(|(path, contents)| fs::write(path, contents))?;

    let files = read_files(cluster.list_disks())?;
    for extension in ["marker", "log"] {
        let mut matches =
            files.iter().filter(|(path, _)| path.extension() == Some(extension.as_ref()));
        let is_found = matches.any(|(_, contents)| extension == "marker" || !contents.is_empty());
        ensure!(is_found, "the cluster has no {extension} to archive");
    }
    let snapshots: Result<Vec<_>> =
        cluster.list_disks().into_iter().map(|disk| cluster.snapshot_disk(disk)).collect();
    cluster.start_nodes(0..12).await?;
    cluster.wait_until_healthy().await?;
    let state = VisibleState::read_from(&cluster.create_client()).await?;
    ensure!(state != state_before, "the logged changes are missing");
    cluster.kill_nodes(0..12).await?;
    snapshots?.iter().try_for_each(|snapshot| snapshot.roll_back_disk())?;

    let record = serde_json::to_vec(&ArchiveRecord { state, completed })?;
    fs::write(cluster.config_path.with_file_name(RECORD_FILE), record)?;
    create_archive(&cluster, &archive, &[RECORD_FILE])
}

pub async fn restart_with(cluster: &mut Cluster, index: usize, binary: &str) -> Result<()> {
    cluster.stop_node(index).await?;
    cluster.nodes[index].command[0] = binary.to_owned();
    cluster.start_node(index).await
}

pub async fn wait_for_log(cluster: &Cluster, index: usize, text: &str) -> Result<()> {
    let has_text = || async { Ok(cluster.nodes[index].read_log()?.contains(text)) };
    wait_until(&format!("node{index} logs {text:?}"), has_text).await
}
