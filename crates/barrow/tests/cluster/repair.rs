//! Repair, scrub, and what `barrow admin status` says meanwhile.

mod external_changes;
mod long_passes;
mod pending_checks;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use barrow_client::{Client, Content};
use barrow_testkit::{Cluster, wait_until};
use serde_json::Value;

use crate::corruption::{flip_bit, overwrite_file};
use crate::{BUCKET, MIB, configure_cluster, start_cluster, start_cluster_with};

const PART_COUNT: u64 = 3;

pub fn get_content(index: u64) -> Content {
    Content::new(index, PART_COUNT * MIB)
}

pub async fn upload_master(client: &Client, index: u64) -> Result<()> {
    client.upload_object(BUCKET, &format!("master{index}"), get_content(index), MIB).await?;
    Ok(())
}

pub async fn verify_master(client: &Client, index: u64) -> Result<()> {
    Ok(client.verify_object(BUCKET, &format!("master{index}"), get_content(index)).await?)
}

pub async fn wait_for_status(
    cluster: &Cluster,
    description: &str,
    condition: impl Fn(&Value) -> bool,
) -> Result<()> {
    wait_until(description, || async { Ok(condition(&cluster.get_status().await?)) }).await
}

fn flip_middle_bit(path: &Path) -> Result<()> {
    flip_bit(path, fs::metadata(path)?.len() as usize / 2)
}

async fn get_exit_code(cluster: &Cluster, arguments: &[&str]) -> Result<Option<i32>> {
    Ok(cluster.try_command(arguments).await?.status.code())
}

/// Waits for repair, and proves it by reading the masters from nodes 0 to 7 alone.
async fn verify_repair(cluster: &Cluster, master_count: u64) -> Result<()> {
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(8..12).await?;
    for index in 0..master_count {
        verify_master(&cluster.create_client(), index).await?;
    }
    Ok(())
}

#[tokio::test]
async fn wiped_rolled_back_and_failed_disks_get_each_shard_once() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let disks = cluster.list_disks();
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    cluster.pause_node(1);
    let snapshot = cluster.snapshot_disk(disks[1])?;
    cluster.resume_node(1);
    cluster.set_fault(&disks[2].id, "--error-rate 1").await?;
    // Node 0 is killed below and so loses its hints, which leaves these shards to repair.
    upload_master(&cluster.create_node_client(0), 1).await?;
    wait_for_status(&cluster, "both masters have 11 holders", |status| {
        status["objects_by_live_holders"][11] == 2
    })
    .await?;
    assert_eq!(cluster.get_status().await?["degraded_objects"], 2);
    assert_eq!(get_exit_code(&cluster, &["admin", "status"]).await?, Some(1));

    cluster.kill_nodes(0..2).await?;
    disks[0].wipe_files()?;
    snapshot.roll_back_disk()?;
    cluster.start_nodes(0..2).await?;
    cluster.clear_fault(&disks[2].id).await?;
    verify_repair(&cluster, 2).await?;

    let shard_length = (MIB / 8) as f64;
    for (index, missing_count) in [(0, 2 * PART_COUNT), (1, PART_COUNT), (2, PART_COUNT)] {
        let metrics = cluster.get_node_metrics(index).await?;
        let written_bytes = metrics.sum_values("barrow_repair_written_bytes_total");
        assert_eq!((written_bytes / shard_length) as u64, missing_count, "node {index}");
    }
    Ok(())
}

#[tokio::test]
async fn repair_resumes_after_a_restart() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    for index in 0..8 {
        upload_master(&client, index).await?;
    }
    cluster.wait_until_healthy().await?;
    cluster.set_fault("all", "--bandwidth 400kB").await?;
    cluster.kill_node(0).await?;
    let disk = cluster.list_disks()[0];
    disk.wipe_files()?;
    cluster.start_node(0).await?;
    wait_until("repair has begun", || async { Ok(!disk.find_files("shard").is_empty()) }).await?;

    cluster.kill_nodes(0..12).await?;
    cluster.start_nodes(0..12).await?;
    verify_repair(&cluster, 8).await
}

#[tokio::test]
async fn inventory_pass_repairs_missing_and_truncated_files() -> Result<()> {
    let builder = configure_cluster().with_setting("repair.inventory_interval", "1s");
    let (cluster, client) = start_cluster_with(builder).await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    let disks = cluster.list_disks();
    let paths = [(0, "shard"), (1, "shard"), (2, "manifest"), (3, "manifest")]
        .map(|(index, extension)| disks[index].find_files(extension).remove(0));
    let read_files = || paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>();
    let expected = read_files()?;

    fs::remove_file(&paths[0])?;
    fs::write(&paths[1], "truncated")?;
    fs::remove_file(&paths[2])?;
    flip_middle_bit(&paths[3])?;
    wait_until("the files are restored", || async { Ok(read_files()? == expected) }).await?;
    verify_repair(&cluster, 1).await
}

#[tokio::test]
async fn scrub_repairs_flipped_bits_and_swapped_shards() -> Result<()> {
    let (cluster, client) =
        start_cluster_with(configure_cluster().with_setting("scrub.interval", "1s")).await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    let shards: Vec<_> = cluster.list_disks().iter().map(|disk| disk.find_files("shard")).collect();
    let read_files = || shards.iter().flatten().map(fs::read).collect::<Result<Vec<_>, _>>();
    let expected = read_files()?;

    flip_middle_bit(&shards[0][0])?;
    fs::copy(&shards[1][0], &shards[1][1])?;
    fs::copy(&shards[3][2], &shards[2][2])?;
    wait_until("the files are restored", || async { Ok(read_files()? == expected) }).await?;
    verify_repair(&cluster, 1).await
}

#[tokio::test]
async fn scrub_command_replaces_a_corrupt_register_database() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    let path = cluster.list_disks()[0].path.join("registers.redb");
    let inverted: Vec<u8> = fs::read(&path)?.iter().map(|byte| !byte).collect();
    overwrite_file(&path, &inverted)?;

    cluster.try_command(&["admin", "scrub"]).await?;
    wait_until("the corruption is detected", || async {
        Ok(cluster.get_metrics().await?.sum_values("barrow_register_database_corruptions_total")
            > 0.0)
    })
    .await?;
    verify_repair(&cluster, 1).await
}

#[tokio::test]
async fn verify_command_reads_an_inline_object_from_the_device() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let body = "the body of an inline object";
    client.put_object(BUCKET, "note", body).await?;
    cluster.wait_until_healthy().await?;
    // A restart moves the object from the log to the database.
    cluster.kill_node(0).await?;
    cluster.start_node(0).await?;
    cluster.wait_until_healthy().await?;
    let arguments = ["admin", "verify", "masters/note"];
    assert_eq!(get_exit_code(&cluster, &arguments).await?, Some(0));

    let path = cluster.list_disks()[0].path.join("registers.redb");
    let file = fs::File::options().write(true).open(&path)?;
    for (offset, window) in (0..).zip(fs::read(&path)?.windows(body.len())) {
        if window == body.as_bytes() {
            std::os::unix::fs::FileExt::write_all_at(&file, b"T", offset)?;
        }
    }
    assert_eq!(get_exit_code(&cluster, &arguments).await?, Some(1));
    Ok(())
}

#[tokio::test]
async fn verify_command_reports_damage_and_triggers_repair() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    let arguments = ["admin", "verify", "masters/master0"];
    flip_middle_bit(&cluster.list_disks()[0].find_files("shard")[1])?;
    assert_eq!(get_exit_code(&cluster, &arguments).await?, Some(1));

    cluster.wait_until_healthy().await?;
    assert_eq!(get_exit_code(&cluster, &arguments).await?, Some(0));
    assert_eq!(cluster.list_disks()[0].find_files("corrupt"), Vec::<PathBuf>::new());
    Ok(())
}

#[tokio::test]
async fn unrepairable_object_is_named_and_does_not_stop_the_others() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let disks = cluster.list_disks();
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    let first_shards: Vec<_> = disks.iter().map(|disk| disk.find_files("shard")).collect();
    upload_master(&client, 1).await?;
    cluster.wait_until_healthy().await?;

    // Each master keeps 7 holders, but only the first has a part with fewer than 8 shards.
    cluster.kill_nodes(0..5).await?;
    for index in 0..5 {
        let mut second_shards = disks[index].find_files("shard");
        second_shards.retain(|path| !first_shards[index].contains(path));
        fs::remove_file(&first_shards[index][0])?;
        fs::remove_file(&second_shards[index % second_shards.len()])?;
    }
    cluster.start_nodes(0..5).await?;

    wait_for_status(&cluster, "only the first master is degraded", |status| {
        let named = &status["sets"][0]["named_objects"][0];
        status["degraded_objects"] == 1
            && named["name"] == "masters/master0"
            && named["live_holders"] == 7
            && named["repair_error"].as_str().is_some_and(|error| error.contains("part 1"))
    })
    .await?;
    assert_eq!(get_exit_code(&cluster, &["admin", "status"]).await?, Some(2));
    verify_master(&client, 1).await
}

#[tokio::test]
async fn unlabelled_disks_in_other_slots_get_their_own_shards() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..2).await?;
    let [first, second] = [0, 1].map(|index| &cluster.nodes[index].disks[0].path);
    let temporary = cluster.get_directory().join("moved");
    for (source, destination) in [(first, &temporary), (second, first), (&temporary, second)] {
        fs::rename(source, destination)?;
    }
    [first, second].iter().try_for_each(|path| fs::remove_file(path.join("label")))?;
    cluster.start_nodes(0..2).await?;
    verify_repair(&cluster, 1).await
}
