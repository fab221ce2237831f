//! Garbage collection: disk use returns to what live objects need, and nothing else is deleted.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_client::{BodyFault, Client, Content, Method, Request};
use barrow_testkit::{Cluster, ClusterBuilder, Disk, wait_until};
use barrow_types::{ObjectKey, RegisterId};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde_json::Value;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::full_disks::limit_capacity;
use crate::{BUCKET, KIB, MIB, configure_cluster, start_cluster_with};

const PART_SIZE: u64 = 100 * KIB;

pub fn configure_garbage(sweep_interval: &str) -> ClusterBuilder {
    configure_cluster()
        .with_setting("garbage.grace_period", "1s")
        .with_setting("garbage.sweep_interval", sweep_interval)
}

/// Returns the fewest sweeps that any disk has finished since it was opened.
async fn count_sweeps(cluster: &Cluster) -> Result<u64> {
    let status = cluster.get_status().await?;
    let list_items = |value: &Value| value.as_array().cloned().unwrap_or_default();
    let disks =
        list_items(&status["nodes"]).into_iter().flat_map(|node| list_items(&node["disks"]));
    let counts = disks.map(|disk| {
        let sweep = list_items(&disk["workers"]).into_iter().find(|it| it["name"] == "sweep");
        sweep.and_then(|sweep| sweep["run_count"].as_u64()).unwrap_or(0)
    });
    Ok(counts.min().unwrap_or(0))
}

pub async fn wait_for_sweeps(cluster: &Cluster, count: u64) -> Result<()> {
    wait_until("every disk has swept", || async { Ok(count_sweeps(cluster).await? >= count) }).await
}

#[tokio::test]
async fn status_names_a_sweep_that_keeps_failing() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_garbage("200ms")).await?;
    let disk = cluster.list_disks()[0];
    // The directory of an upload that no record names, which only a write quorum can decide.
    let name = format!("{}-{}", "0".repeat(64), "0".repeat(32));
    cluster.kill_nodes(8..12).await?;
    std::fs::create_dir_all(disk.path.join("uploads/00").join(name))?;
    wait_until("status names the sweep", || async {
        let output = cluster.try_command(&["admin", "status"]).await?;
        let text = String::from_utf8(output.stdout)?;
        Ok(text.lines().any(|line| {
            line.contains(&format!("{} sweep:", disk.id)) && line.contains("9 are required")
        }))
    })
    .await
}

fn list_files_in(disks: &[&Disk], directory: &str) -> BTreeSet<PathBuf> {
    let list_disk = |disk: &&Disk| {
        let directory = disk.path.join(directory);
        let paths = disk.list_files().into_iter().map(|(path, _)| path);
        paths.filter(move |path| path.starts_with(&directory))
    };
    disks.iter().flat_map(list_disk).collect()
}

/// Returns the committed shard files and the manifests on `disks`.
pub fn list_upload_files(disks: &[&Disk]) -> BTreeSet<PathBuf> {
    list_files_in(disks, "uploads")
}

/// Waits until each disk has `files_per_disk` shard files and manifests, unfinished ones included.
pub async fn wait_for_file_count(cluster: &Cluster, files_per_disk: usize) -> Result<()> {
    wait_until("the garbage is deleted", || async {
        for disk in cluster.list_disks() {
            let files = &list_upload_files(&[disk]) | &list_files_in(&[disk], "tmp");
            ensure!(files.len() == files_per_disk, "{} has {files:?}", disk.id);
        }
        Ok(true)
    })
    .await
}

/// Uploads an object that needs two shard files and a manifest on each disk.
async fn upload_live_object(client: &Client) -> Result<Content> {
    let content = Content::new(100, 2 * PART_SIZE);
    client.upload_object(BUCKET, "live", content, PART_SIZE).await?;
    Ok(content)
}

#[tokio::test]
async fn aborts_overwrites_deletes_and_unlisted_parts_leave_no_files() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_garbage("2s")).await?;
    let garbage = Content::new(1, 3 * PART_SIZE);
    let aborted = client.create_upload(BUCKET, "aborted").await?;
    client.upload_parts(&aborted, garbage, PART_SIZE, 3).await?;
    client.abort_upload(&aborted).await?;
    client.upload_object(BUCKET, "deleted", garbage, PART_SIZE).await?;
    client.delete_object(BUCKET, "deleted").await?;
    client.put_object(BUCKET, "live", garbage).await?;

    let content = Content::new(2, 2 * PART_SIZE);
    let upload = client.create_upload(BUCKET, "live").await?;
    client.upload_parts(&upload, garbage, PART_SIZE, 3).await?;
    let parts = client.upload_parts(&upload, content, PART_SIZE, 2).await?;
    client.complete_upload(&upload, &parts).await?;

    wait_for_file_count(&cluster, 3).await?;
    Ok(client.verify_object(BUCKET, "live", content).await?)
}

#[tokio::test]
async fn deletion_does_not_wait_for_a_sweep() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_garbage("7d")).await?;
    upload_live_object(&client).await?;
    wait_for_file_count(&cluster, 3).await?;
    client.delete_object(BUCKET, "live").await?;
    wait_for_file_count(&cluster, 0).await
}

#[tokio::test]
async fn thousand_disconnects_leave_no_files() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_garbage("2s")).await?;
    let content = upload_live_object(&client).await?;
    let upload = client.create_upload(BUCKET, "open").await?;
    let disconnect = async |index: u32| {
        let body = Content::new(index.into(), 4 * MIB);
        let request = match index % 2 {
            0 => client.build_part_request(&upload, index + 1, body),
            _ => Request::for_object(Method::PUT, BUCKET, &format!("put-{index}")).with_body(body),
        };
        // Some bodies get far enough for the disks to have created files.
        let offset = if index.is_multiple_of(25) { 3 * MIB } else { 64 * KIB };
        let request = request.with_body_fault(BodyFault::Disconnect { offset });
        assert!(client.send_once(&request).await.is_err());
    };
    stream::iter(0..1000).for_each_concurrent(16, disconnect).await;

    wait_for_file_count(&cluster, 3).await?;
    assert_eq!(client.list_parts(&upload).await?, []);
    assert_eq!(client.list_objects(BUCKET, "").await?.len(), 1);
    Ok(client.verify_object(BUCKET, "live", content).await?)
}

#[tokio::test]
async fn sweep_deletes_what_a_disk_missed_while_it_was_down() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_garbage("1s")).await?;
    let content = upload_live_object(&client).await?;
    client.put_object(BUCKET, "deleted", content).await?;
    wait_for_file_count(&cluster, 5).await?;
    cluster.kill_nodes(9..12).await?;
    cluster.create_node_client(0).delete_object(BUCKET, "deleted").await?;
    cluster.start_nodes(9..12).await?;

    wait_for_file_count(&cluster, 3).await?;
    Ok(client.verify_object(BUCKET, "live", content).await?)
}

#[tokio::test]
async fn put_of_a_crashed_gateway_is_aborted_but_a_paused_one_is_not() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_garbage("500ms")).await?;
    let (content, resume) = (Content::new(1, 128 * MIB), CancellationToken::new());
    let put = async |node_index, key| {
        let fault = BodyFault::Pause { offset: 120 * MIB, resume: resume.clone() };
        let request = Request::for_object(Method::PUT, BUCKET, key).with_body(content);
        let client = cluster.create_node_client(node_index);
        client.send_once(&request.with_body_fault(fault)).await?.check_status().await.map(drop)
    };
    let crash_gateway = async {
        let _resume_on_return = resume.clone().drop_guard();
        wait_until("both bodies have reached a disk", || async {
            Ok(list_files_in(&cluster.list_disks()[5..6], "tmp").len() == 2)
        })
        .await?;
        cluster.kill_node(0).await?;
        wait_until("the abandoned upload is aborted", || async {
            Ok(cluster.get_metrics().await?.sum_values("barrow_expired_uploads_total") == 1.0)
        })
        .await
    };
    let (crashed, paused, crash) = tokio::join!(put(0, "crashed"), put(1, "paused"), crash_gateway);

    crash?;
    paused?;
    assert!(crashed.is_err());
    cluster.start_node(0).await?;
    wait_for_file_count(&cluster, 2).await?;
    Ok(client.verify_object(BUCKET, "paused", content).await?)
}

#[tokio::test]
async fn idle_upload_expires_but_an_active_one_does_not() -> Result<()> {
    let builder = configure_garbage("500ms").with_setting("garbage.upload_expiry", "8s");
    let (cluster, client) = start_cluster_with(builder).await?;
    let content = Content::new(1, PART_SIZE);
    let active = client.create_upload(BUCKET, "active").await?;
    let part = client.upload_part(&active, 1, content).await?;
    let idle = client.create_upload(BUCKET, "idle").await?;
    client.upload_part(&idle, 1, content).await?;

    wait_until("the idle upload expires", || async {
        client.upload_part(&active, 1, content).await?;
        Ok(client.list_parts(&idle).await.is_err_and(|error| error.get_code() == "NoSuchUpload"))
    })
    .await?;

    client.complete_upload(&active, &[part]).await?;
    wait_for_file_count(&cluster, 2).await?;
    Ok(client.verify_object(BUCKET, "active", content).await?)
}

#[tokio::test]
async fn idle_upload_expires_although_nodes_restart_more_often() -> Result<()> {
    let builder = configure_garbage("200ms").with_setting("garbage.upload_expiry", "6s");
    let (cluster, client) =
        start_cluster_with(builder.with_nodes(3).with_disks_per_node(4)).await?;
    let idle = client.create_upload(BUCKET, "idle").await?;
    client.upload_part(&idle, 1, Content::new(1, PART_SIZE)).await?;

    wait_until("the idle upload expires", || async {
        cluster.kill_nodes(0..3).await?;
        cluster.start_nodes(0..3).await?;
        // About 2 s, which is a third of the expiry.
        wait_for_sweeps(&cluster, 10).await?;
        Ok(client.list_parts(&idle).await.is_err_and(|error| error.get_code() == "NoSuchUpload"))
    })
    .await
}

#[tokio::test]
async fn slow_get_survives_an_overwrite_and_a_delete() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_garbage("500ms")).await?;
    // Larger than the gateway's read-ahead and the socket buffers together.
    let content = Content::new(1, 96 * MIB);
    client.upload_object(BUCKET, "master", content, 8 * MIB).await?;
    // A disk that was slow has missed shards, and repair ends with the deletion.
    wait_for_file_count(&cluster, 13).await?;
    let response = client.send_once(&Request::for_object(Method::GET, BUCKET, "master")).await?;

    client.put_object(BUCKET, "master", Content::new(2, PART_SIZE)).await?;
    client.delete_object(BUCKET, "master").await?;
    // The second object has no reader. Once its files are gone, only a lease protects the first.
    wait_for_file_count(&cluster, 13).await?;
    // The 4 intervals between 5 more sweeps last twice as long as the grace period.
    wait_for_sweeps(&cluster, count_sweeps(&cluster).await? + 5).await?;

    response.verify_body(content).await?;
    wait_for_file_count(&cluster, 0).await
}

#[tokio::test]
async fn queued_get_survives_an_overwrite() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_garbage("500ms")).await?;
    let (client, content) = (cluster.create_node_client(0), Content::new(1, MIB));
    client.put_object(BUCKET, "other", Content::new(2, 8 * MIB)).await?;
    client.put_object(BUCKET, "master", content).await?;
    // Each of the other downloads takes the set 1 s, and only 4 can start at once.
    cluster.set_fault("all", "--bandwidth 1MB").await?;
    let other_downloads = try_join_all((0..16).map(|_| client.get_object(BUCKET, "other")));
    let download = async {
        sleep(Duration::from_millis(500)).await;
        client.verify_object(BUCKET, "master", content).await
    };
    let overwrite = async {
        sleep(Duration::from_millis(1500)).await;
        client.put_object(BUCKET, "master", content).await
    };
    Ok(tokio::try_join!(other_downloads, download, overwrite).map(drop)?)
}

#[tokio::test]
async fn full_disk_without_the_manifest_deletes_replaced_parts_and_becomes_a_holder() -> Result<()>
{
    let (cluster, _) = start_cluster_with(configure_garbage("1s")).await?;
    let client = cluster.create_node_client(1);
    let upload = client.create_upload(BUCKET, "master").await?;
    client.upload_part(&upload, 1, Content::new(1, 64 * MIB)).await?;
    let first_part = client.upload_part(&upload, 1, Content::new(2, PART_SIZE)).await?;
    cluster.wait_until_healthy().await?;
    // The shard of the replaced body has 8 MiB, and the reserve 2 MiB.
    limit_capacity(&cluster, 1, 9 * MIB).await?;
    let second_part = client.upload_part(&upload, 2, Content::new(3, 8 * MIB)).await?;
    client.complete_upload(&upload, &[first_part, second_part]).await?;

    wait_for_file_count(&cluster, 3).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn lost_manifest_does_not_end_the_sweep_of_a_full_disk() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_garbage("1s")).await?;
    for key in ["first", "second"] {
        client.put_object(BUCKET, key, Content::new(1, PART_SIZE)).await?;
    }
    cluster.wait_until_healthy().await?;
    let disk = cluster.list_disks()[0];
    let last_shard = disk.find_files("shard").into_iter().max().unwrap();
    let contents = std::fs::read(&last_shard)?;
    let get_register = |key: &&str| RegisterId::for_key(&ObjectKey::new(BUCKET, *key));
    let last_key = ["first", "second"].into_iter().max_by_key(get_register).unwrap();
    client.delete_object(BUCKET, last_key).await?;
    let directory = last_shard.parent().unwrap();
    wait_until("the object's files are deleted", || async { Ok(!directory.exists()) }).await?;

    cluster.kill_nodes(0..12).await?;
    cluster.find_files("manifest").iter().try_for_each(std::fs::remove_file)?;
    cluster.start_nodes(0..12).await?;
    limit_capacity(&cluster, 1, KIB).await?;
    // Only a sweep finds this garbage, after the object without a manifest.
    let staged_directory = disk.path.with_extension("staged");
    std::fs::create_dir(&staged_directory)?;
    std::fs::write(staged_directory.join(last_shard.file_name().unwrap()), contents)?;
    std::fs::rename(staged_directory, directory)?;
    wait_until("the sweep deletes the shard", || async { Ok(!last_shard.exists()) }).await
}
