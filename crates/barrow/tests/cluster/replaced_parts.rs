//! Parts that are uploaded again: which body wins after a failure or a delay.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use barrow_client::{Client, Content, Part, StatusCode, Upload};
use barrow_testkit::{Cluster, Disk, Network, wait_until};
use futures::TryFutureExt;

use crate::repair::wait_for_status;
use crate::{BUCKET, KIB, start_cluster};

const PART_SIZE: u64 = 64 * KIB;

/// Waits until every disk has one file with `extension` that is not in `known`, and returns those
/// in the order of the disks.
async fn wait_for_new_files(
    cluster: &Cluster,
    extension: &str,
    known: &[PathBuf],
) -> Result<Vec<PathBuf>> {
    let list_new = || cluster.find_files(extension).into_iter().filter(|it| !known.contains(it));
    wait_until("every disk has the file", || async { Ok(list_new().count() == 12) }).await?;
    Ok(list_new().collect())
}

/// Returns the part that ListParts shows.
async fn get_listed_part(client: &Client, upload: &Upload) -> Result<Part> {
    let part = client.list_parts(upload).await?.pop().context("the upload has no part")?;
    Ok(Part { number: part.number, etag: part.etag })
}

/// Empties the disks of nodes 1 to 6, each pair only once the listed part has all its shards again.
async fn replace_six_disks(cluster: &Cluster, upload: &Upload) -> Result<()> {
    let client = cluster.create_node_client(11);
    for nodes in [1..3, 3..5, 5..7] {
        cluster.wipe_nodes(nodes.clone()).await?;
        wait_until("the listed part is rebuilt", || async {
            let md5 = get_listed_part(&client, upload).await?.etag.replace('"', "");
            let mut shards = cluster.find_files("shard");
            shards.retain(|path| path.to_string_lossy().contains(&md5));
            let has_shard = |disk: &&Disk| shards.iter().any(|path| path.starts_with(&disk.path));
            Ok(cluster.list_disks()[nodes.clone()].iter().all(has_shard))
        })
        .await?;
    }
    Ok(())
}

async fn complete_listed_part(cluster: &Cluster, upload: &Upload) -> Result<()> {
    wait_for_status(cluster, "every disk serves", |it| it["sets"][0]["live_disk_count"] == 12)
        .await?;
    let client = cluster.create_client();
    client.complete_upload(upload, &[get_listed_part(&client, upload).await?]).await?;
    Ok(())
}

#[tokio::test]
async fn paused_gateway_does_not_replace_a_part_with_one_that_has_lost_its_shards() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    client.upload_part(&upload, 1, Content::new(1, PART_SIZE)).await?;
    let first_shards = wait_for_new_files(&cluster, "shard", &[]).await?;

    // Delays the ninth reply to Commit. The restarts clear the faults.
    for disk in &cluster.list_disks()[1..5] {
        cluster.set_fault(&disk.id, "--latency 300ms").await?;
    }
    let gateway =
        cluster.create_node_client(0).with_options(|it| it.timeout = Duration::from_mins(10))?;
    let lose_shards = async {
        let has_commit = || async { Ok(cluster.find_files("shard").len() > first_shards.len()) };
        wait_until("a disk has committed", has_commit).await?;
        cluster.pause_node(0);
        let result = replace_six_disks(&cluster, &upload).await;
        cluster.resume_node(0);
        result
    };
    let replace = gateway.upload_part(&upload, 1, Content::new(2, PART_SIZE));
    let (_, result) = tokio::join!(replace, lose_shards);
    result?;
    complete_listed_part(&cluster, &upload).await
}

/// Returns an upload whose part was sent twice, and the 12 markers of the replacement.
async fn upload_two_bodies(cluster: &Cluster, client: &Client) -> Result<(Upload, Vec<PathBuf>)> {
    let upload = client.create_upload(BUCKET, "master").await?;
    let mut markers = Vec::new();
    for seed in [1, 2] {
        let known_shards = cluster.find_files("shard");
        client.upload_part(&upload, 1, Content::new(seed, PART_SIZE)).await?;
        wait_for_new_files(cluster, "shard", &known_shards).await?;
        markers = wait_for_new_files(cluster, "marker", &markers).await?;
    }
    Ok((upload, markers))
}

#[tokio::test]
async fn replacement_with_one_marker_is_repaired_before_an_outage_lets_it_win() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let (upload, markers) = upload_two_bodies(&cluster, &client).await?;
    // Leaves the files of a gateway that was killed after its first marker.
    markers[1..].iter().try_for_each(fs::remove_file)?;
    replace_six_disks(&cluster, &upload).await?;

    cluster.kill_nodes(8..12).await?;
    let client = cluster.create_client();
    wait_until("8 disks list the part", || get_listed_part(&client, &upload).map_ok(|_| true))
        .await?;
    cluster.start_nodes(8..12).await?;
    complete_listed_part(&cluster, &upload).await
}

#[tokio::test]
async fn replacement_whose_only_marker_was_offline_does_not_win_without_its_shards() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let (upload, markers) = upload_two_bodies(&cluster, &client).await?;
    // Leaves the files of a gateway that was killed after its first marker. Backfill cannot see it.
    cluster.kill_nodes(0..12).await?;
    markers[1..].iter().try_for_each(fs::remove_file)?;
    cluster.start_nodes(1..12).await?;
    replace_six_disks(&cluster, &upload).await?;
    let client = cluster.create_node_client(1);
    let first = get_listed_part(&client, &upload).await?;

    cluster.kill_nodes(8..12).await?;
    cluster.start_node(0).await?;
    wait_for_status(&cluster, "8 disks serve", |it| it["sets"][0]["live_disk_count"] == 8).await?;
    let listed = get_listed_part(&client, &upload).await;
    cluster.start_nodes(8..12).await?;
    complete_listed_part(&cluster, &upload).await?;
    assert!(listed.ok().is_none_or(|part| part.etag == first.etag));
    Ok(())
}

#[tokio::test]
async fn replaced_body_is_refused_after_eight_disks_have_lost_its_replacement() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let replaced = client.upload_part(&upload, 1, Content::new(1, PART_SIZE)).await?;
    let md5 =
        client.upload_part(&upload, 1, Content::new(2, PART_SIZE)).await?.etag.replace('"', "");
    let find_replacement = |extension| {
        let paths = cluster.find_files(extension).into_iter();
        Vec::from_iter(paths.filter(|path| path.to_string_lossy().contains(&md5)))
    };
    let has_all_files =
        || async { Ok(["shard", "marker"].map(|it| find_replacement(it).len()) == [12; 2]) };
    wait_until("every disk has the replacement", has_all_files).await?;
    cluster.kill_nodes(0..12).await?;
    for extension in ["shard", "marker"] {
        find_replacement(extension)[4..].iter().try_for_each(fs::remove_file)?;
    }
    cluster.start_nodes(0..12).await?;
    wait_for_status(&cluster, "12 disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
        .await?;

    assert_eq!(client.list_parts(&upload).await?, []);
    let error = client.complete_upload(&upload, &[replaced]).await.unwrap_err();
    assert_eq!(error.get_code(), "InvalidPart");
    client.upload_part(&upload, 1, Content::new(2, PART_SIZE)).await?;
    complete_listed_part(&cluster, &upload).await
}

#[tokio::test]
async fn backfill_restores_markers_so_that_losses_in_sequence_keep_the_replacement() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let (upload, markers) = upload_two_bodies(&cluster, &client).await?;
    let replacement = get_listed_part(&client, &upload).await?;
    let mut shards = cluster.find_files("shard");
    shards.retain(|path| path.to_string_lossy().contains(replacement.etag.trim_matches('"')));
    // The disks keep running, so no catch-up copies a marker.
    for disks in [0..4, 4..8, 8..12] {
        markers[disks.clone()].iter().chain(&shards[disks]).try_for_each(fs::remove_file)?;
        for (description, paths) in [("12 shards exist", &shards), ("12 markers exist", &markers)] {
            wait_until(description, || async { Ok(paths.iter().all(|it| it.exists())) }).await?;
        }
        cluster.wait_until_healthy().await?;
    }
    client.complete_upload(&upload, &[replacement]).await?;
    Ok(client.verify_object(BUCKET, "master", Content::new(2, PART_SIZE)).await?)
}

async fn send_signed_at(
    client: &Client,
    upload: &Upload,
    content: Content,
    time: SystemTime,
) -> Result<StatusCode> {
    let request = client.build_part_request(upload, 1, content).with_signing_time(time);
    Ok(client.send_once(&request).await?.status)
}

#[tokio::test]
async fn replacement_that_failed_in_mid_commit_leaves_the_acknowledged_body_usable() -> Result<()> {
    let first = Content::new(1, PART_SIZE);
    for second in [Content::new(2, PART_SIZE), first] {
        let (cluster, client) = start_cluster().await?;
        let upload = client.create_upload(BUCKET, "master").await?;
        let part = client.upload_part(&upload, 1, first).await?;
        let first_shards = wait_for_new_files(&cluster, "shard", &[]).await?;
        let first_markers = wait_for_new_files(&cluster, "marker", &[]).await?;

        // Leaves the files of a gateway whose Commit reached 7 disks.
        client.upload_part(&upload, 1, second).await?;
        let shards = wait_for_new_files(&cluster, "shard", &first_shards).await?;
        let markers = wait_for_new_files(&cluster, "marker", &first_markers).await?;
        markers.iter().chain(&shards[7..]).try_for_each(fs::remove_file)?;
        cluster.kill_node(cluster.list_disks()[11].node_index).await?;

        let client = cluster.create_node_client(cluster.list_disks()[0].node_index);
        client.complete_upload(&upload, &[part]).await?;
        client.verify_object(BUCKET, "master", first).await?;
    }
    Ok(())
}

#[tokio::test]
async fn acknowledged_replacement_survives_four_emptied_disks() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let replaced = client.upload_part(&upload, 1, Content::new(1, PART_SIZE)).await?;
    let first_shards = wait_for_new_files(&cluster, "shard", &[]).await?;
    let first_markers = wait_for_new_files(&cluster, "marker", &[]).await?;
    let content = Content::new(2, PART_SIZE);
    let part = client.upload_part(&upload, 1, content).await?;
    wait_for_new_files(&cluster, "shard", &first_shards).await?;

    cluster.wipe_nodes(0..4).await?;
    wait_for_new_files(&cluster, "marker", &first_markers).await?;

    let error = client.complete_upload(&upload, &[replaced]).await.unwrap_err();
    assert_eq!(error.get_code(), "InvalidPart");
    client.complete_upload(&upload, &[part]).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn part_whose_node_is_cut_off_after_its_commit_gets_500() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    let client = cluster.create_node_client(0);
    let upload = client.create_upload(BUCKET, "master").await?;
    let other_disks = cluster.list_disks().into_iter().filter(|disk| disk.node_index >= 8);
    for disk in other_disks {
        cluster.set_fault(&disk.id, "--straggle-rate 1 --straggle-delay 1h").await?;
    }
    let request = client.build_part_request(&upload, 1, Content::new(1, PART_SIZE));
    let cut_off_node = async {
        let has_commit = || async { Ok(!cluster.find_files("shard").is_empty()) };
        wait_until("a disk has committed", has_commit).await.map(|()| network.isolate_nodes(0..1))
    };
    let (response, result) = tokio::join!(client.send_once(&request), cut_off_node);
    result?;
    assert_eq!(response?.status, StatusCode::INTERNAL_SERVER_ERROR);
    Ok(())
}

#[tokio::test]
async fn delayed_part_is_refused_but_a_retry_with_a_wrong_clock_is_accepted() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let (current, other) = (Content::new(1, PART_SIZE), Content::new(2, PART_SIZE));
    client.upload_part(&upload, 1, current).await?;
    let parts = client.list_parts(&upload).await?;

    let past = SystemTime::now() - Duration::from_mins(10);
    for _ in 0..2 {
        let status = send_signed_at(&client, &upload, other, past).await?;
        assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(client.list_parts(&upload).await?, parts);
    }
    let retry_time = past + Duration::from_secs(1);
    let other_client = cluster.create_node_client(7);
    assert_eq!(send_signed_at(&other_client, &upload, other, retry_time).await?, StatusCode::OK);
    assert_ne!(client.list_parts(&upload).await?, parts);
    // Equal content is never stale, and an equal second is if the request arrives late.
    assert_eq!(send_signed_at(&client, &upload, other, past).await?, StatusCode::OK);
    let status = send_signed_at(&client, &upload, current, retry_time).await?;
    assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE);
    client.upload_part(&upload, 1, current).await?;
    assert_eq!(get_listed_part(&client, &upload).await?.etag, parts[0].etag);
    Ok(())
}
