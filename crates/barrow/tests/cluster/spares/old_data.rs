//! The data from before a reset, on disks that are no longer members of its set.

use std::fs;

use barrow_testkit::Disk;

use super::drains::{configure_drains, start_slow_drain};
use super::*;
use crate::lost_objects::{lose_set, try_reset};
use crate::salvage::replace_disks;

async fn erase_retired_data(cluster: &Cluster, set: &str) -> Result<()> {
    cluster.run_command(&["admin", "erase-retired", set, "--accept-data-loss"]).await.map(drop)
}

fn list_subjects_with_old_data(status: &Value) -> Vec<&str> {
    let problems = status["problems"].as_array().into_iter().flatten();
    let problems = problems.filter(|problem| problem["condition"] == "old data");
    problems.filter_map(|problem| problem["subject"].as_str()).collect()
}

async fn wait_for_old_data(cluster: &Cluster, subject: &str) -> Result<()> {
    let description = format!("{subject} has old data");
    wait_for_status(cluster, &description, |it| list_subjects_with_old_data(it).contains(&subject))
        .await
}

async fn wait_until_ready(cluster: &Cluster, id: &str) -> Result<()> {
    let description = format!("{id} is a ready spare");
    wait_for_status(cluster, &description, |it| find_spare_state(it, id) == Some("ready")).await
}

fn count_retired_directories(disk: &Disk) -> usize {
    fs::read_dir(disk.path.join("retired")).map_or(0, Iterator::count)
}

#[tokio::test]
async fn vacated_survivor_becomes_a_spare_only_once_its_old_data_is_erased() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_spares()).await?;
    client.put_object(BUCKET, "inline", "content").await?;
    cluster.run_command(&["admin", "suspend-spares"]).await?;
    lose_set(&cluster).await?;
    cluster.run_command(&["admin", "resume-spares"]).await?;
    cluster.kill_node(11).await?;
    wait_for_status(&cluster, "a spare has taken over", |status| {
        list_entries(&status["moves"]["departures"], "disk").contains(&"node11/disk0")
    })
    .await?;
    cluster.start_node(11).await?;
    cluster.wait_until_healthy().await?;
    wait_for_old_data(&cluster, "node11/disk0").await?;

    erase_retired_data(&cluster, "0").await?;
    assert_eq!(count_retired_directories(&cluster.nodes[11].disks[0]), 0);
    wait_until_ready(&cluster, "node11/disk0").await
}

/// Release 0.5.0 could give a survivor's disk to another set.
#[tokio::test]
async fn old_data_on_a_member_of_another_set_is_erased_only_with_its_own_set() -> Result<()> {
    let (cluster, _) = &start_cluster_with(configure_cluster().with_disks_per_node(2)).await?;
    cluster.wait_until_healthy().await?;
    replace_disks(cluster, 0..5, "old").await?;
    wait_until("the sets are reset", || async { Ok(try_reset(cluster, "0 1", &[]).await?.0 == 0) })
        .await?;
    cluster.kill_node(11).await?;
    let [first, second] = [0, 1].map(|index| &cluster.nodes[11].disks[index]);
    for entry in fs::read_dir(second.path.join("retired"))? {
        let entry = entry?;
        fs::rename(entry.path(), first.path.join("retired").join(entry.file_name()))?;
    }
    cluster.start_node(11).await?;
    cluster.wait_until_healthy().await?;

    for (set, expected_count, expected_subjects) in [("0", 1, &["set 1"][..]), ("1", 0, &[])] {
        erase_retired_data(cluster, set).await?;
        assert_eq!(count_retired_directories(first), expected_count);
        assert_eq!(list_subjects_with_old_data(&cluster.get_status().await?), expected_subjects);
    }
    Ok(())
}

#[tokio::test]
async fn copy_of_a_drain_outlasts_the_reset_of_its_set_until_it_is_erased() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_drains()).await?;
    start_slow_drain(&cluster).await?;
    let spare = &cluster.nodes[5].spares[0];
    let shards = spare.find_files("shard");
    lose_set(&cluster).await?;
    wait_for_old_data(&cluster, &spare.id).await?;

    // Release 0.5.0 wrote no generation.
    cluster.kill_node(5).await?;
    let mut paths = spare.list_files().into_iter().map(|(path, _)| path);
    let marker = paths.find(|path| path.to_string_lossy().contains("spare-copy-0-"));
    let marker = marker.context("the spare has no marker")?;
    fs::rename(&marker, marker.to_string_lossy().rsplit_once('-').unwrap().0)?;
    cluster.start_node(5).await?;
    wait_for_old_data(&cluster, &spare.id).await?;
    assert!(shards.iter().all(|path| path.exists()));

    let command = ["admin", "erase-retired", "0", "--abandon-lost-objects", "--accept-data-loss"];
    cluster.run_command(&command).await?;
    wait_until_ready(&cluster, &spare.id).await?;
    assert!(spare.find_files("shard").is_empty());
    Ok(())
}
