//! A disk whose inventory pass takes long, as that of a full hard disk with cold caches does.

use std::fs;

use anyhow::Result;
use barrow_client::{Client, Content};
use barrow_testkit::Cluster;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;

use super::wait_for_status;
use crate::{BUCKET, KIB, start_cluster};

/// A pass takes two reads per object, four objects at a time: 12 s at a latency of 40 ms.
const OBJECT_COUNT: u64 = 600;
const OBJECT_SIZE: u64 = 16 * KIB;

fn get_first_disk(status: &Value) -> &Value {
    &status["nodes"][0]["disks"][0]
}

async fn put_objects(client: &Client) -> Result<()> {
    let content = Content::new(1, OBJECT_SIZE);
    let puts = stream::iter(0..OBJECT_COUNT)
        .map(|index| async move { client.put_object(BUCKET, &index.to_string(), content).await });
    Ok(puts.buffer_unordered(8).try_for_each(async |_| Ok(())).await?)
}

async fn set_first_disk_fault(cluster: &Cluster, fault: &str, expected_state: &str) -> Result<()> {
    cluster.set_fault(&cluster.list_disks()[0].id, fault).await?;
    wait_for_status(cluster, &format!("the disk is {expected_state}"), |status| {
        get_first_disk(status)["state"] == expected_state
    })
    .await
}

async fn close_first_disk(cluster: &Cluster) -> Result<()> {
    set_first_disk_fault(cluster, "--error-rate 1", "failed").await
}

/// Unlike a restart, a reopening keeps the injected latency.
async fn reopen_first_disk(cluster: &Cluster) -> Result<()> {
    set_first_disk_fault(cluster, "--error-rate 0 --latency 40ms", "serving").await
}

/// Changes the record of `key`, but not its object.
async fn change_record(client: &Client, key: &str) -> Result<()> {
    Ok(client.abort_upload(&client.create_upload(BUCKET, key).await?).await?)
}

/// Returns once status knows that the first `damaged_count` disks have lost their shard of "z". The
/// pass reaches this key last.
async fn start_cluster_with_damage(
    damaged_count: usize,
    is_first_disk_full: bool,
) -> Result<Cluster> {
    let (cluster, client) = start_cluster().await?;
    let disks = cluster.list_disks();
    client.put_object(BUCKET, "z", Content::new(1, OBJECT_SIZE)).await?;
    cluster.wait_until_healthy().await?;
    let shards: Vec<_> =
        disks[..damaged_count].iter().flat_map(|disk| disk.find_files("shard")).collect();
    put_objects(&client).await?;
    cluster.wait_until_healthy().await?;
    if is_first_disk_full {
        cluster.set_fault(&disks[0].id, "--capacity 1MiB").await?;
    }
    wait_for_status(&cluster, "the disk has finished the checks of its start", |status| {
        get_first_disk(status)["is_full"] == is_first_disk_full
            && disks[0].list_files().iter().any(|(path, _)| path.ends_with("checked"))
    })
    .await?;
    shards.iter().try_for_each(fs::remove_file)?;
    cluster.try_command(&["admin", "repair"]).await?;
    wait_for_status(&cluster, "the damage is known", |status| {
        has_true_counts(status, damaged_count)
    })
    .await?;
    Ok(cluster)
}

fn has_true_counts(status: &Value, damaged_count: usize) -> bool {
    let counts = &status["objects_by_live_holders"];
    counts[12] == OBJECT_COUNT && counts[12 - damaged_count] == 1
}

/// Returns the status once it counts the first disk again.
async fn reopen_and_count_first_disk(cluster: &Cluster, latency: &str) -> Result<Value> {
    close_first_disk(cluster).await?;
    reopen_first_disk(cluster).await?;
    cluster.set_fault(&cluster.list_disks()[0].id, &format!("--latency {latency}")).await?;
    wait_for_status(cluster, "the disk counts again", |status| {
        status["objects_by_live_holders"][12].as_u64() > Some(0)
    })
    .await?;
    cluster.get_status().await
}

#[tokio::test]
async fn disk_counts_only_after_its_first_pass_and_not_for_damage_that_it_knew() -> Result<()> {
    // With 5 shards lost, repair cannot make the damage disappear.
    let cluster = start_cluster_with_damage(5, false).await?;
    let status = reopen_and_count_first_disk(&cluster, "100ms").await?;
    assert_eq!(get_first_disk(&status)["is_unchecked"], false, "{status}");
    assert!(has_true_counts(&status, 5), "{status}");
    Ok(())
}

#[tokio::test]
async fn full_disk_does_not_count_for_damage_that_it_could_not_record() -> Result<()> {
    let cluster = start_cluster_with_damage(1, true).await?;
    let status = reopen_and_count_first_disk(&cluster, "120ms").await?;
    assert!(has_true_counts(&status, 1), "{}", status["objects_by_live_holders"]);
    Ok(())
}

#[tokio::test]
async fn rolled_back_disk_that_is_reopened_before_its_checks_does_not_count_early() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let (client, disk) = (&client, cluster.list_disks()[0]);
    put_objects(client).await?;
    cluster.wait_until_healthy().await?;
    cluster.pause_node(0);
    let snapshot = cluster.snapshot_disk(disk)?;
    cluster.resume_node(0);
    // The pass reaches this key last.
    client.put_object(BUCKET, "z", Content::new(1, OBJECT_SIZE)).await?;
    cluster.wait_until_healthy().await?;

    close_first_disk(&cluster).await?;
    snapshot.roll_back_disk()?;
    // The checks of these copied records delay that of "z".
    stream::iter(0..OBJECT_COUNT / 4)
        .map(|index| async move { change_record(client, &index.to_string()).await })
        .buffer_unordered(8)
        .try_collect::<()>()
        .await?;
    reopen_first_disk(&cluster).await?;
    // The quorum needs the disk to accept this change, so its record of "z" is no longer a copy.
    (9..12).for_each(|node| cluster.pause_node(node));
    change_record(&cluster.create_node_client(1), "z").await?;
    cluster.set_fault(&disk.id, "--error-rate 1").await?;
    (9..12).for_each(|node| cluster.resume_node(node));
    close_first_disk(&cluster).await?;
    reopen_first_disk(&cluster).await?;
    cluster.set_fault(&disk.id, "--latency 120ms").await?;

    wait_for_status(&cluster, "every object has 12 holders", |status| {
        status["objects_by_live_holders"][12] == OBJECT_COUNT + 1
    })
    .await?;
    assert_eq!(disk.find_files("shard").len() as u64, OBJECT_COUNT + 1);
    Ok(())
}
