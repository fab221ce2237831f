//! The options and the result of `barrow admin scrub`.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::Cluster;
use serde_json::Value;
use tokio::time::timeout;

use crate::corruption::{flip_bit, overwrite_file};
use crate::disks::unwritable::start_cluster_with_reopened_full_disk;
use crate::operations::wait_for_output;
use crate::repair::wait_for_status;
use crate::{BUCKET, MIB, configure_cluster, start_cluster_with};

#[tokio::test]
async fn scrub_of_one_disk_runs_unpaced_until_it_is_cancelled() -> Result<()> {
    // At this pace, a scheduled pass rests for 17 minutes after each shard.
    let builder = configure_cluster().with_setting("scrub.bandwidth", "1KB");
    let (cluster, client) = start_cluster_with(builder).await?;
    for index in 0..4 {
        client.put_object(BUCKET, &index.to_string(), Content::new(index, 8 * MIB)).await?;
    }
    cluster.wait_until_healthy().await?;
    let get_scrub =
        |status: &Value, index: usize| status["nodes"][index]["disks"][0]["scrub"].clone();

    wait_for_output(&cluster, "admin scrub --disk node3/disk1", 2, "node3/disk1").await?;
    cluster.run_command(&["admin", "scrub", "--disk", "node3/disk0", "--wait"]).await?;
    let status = cluster.get_status().await?;
    for index in 0..12 {
        assert_eq!(get_scrub(&status, index)["completed_passes"], u64::from(index == 3));
    }

    // The stall keeps the pass from ending before the cancellation.
    cluster.set_fault("node4/disk0", "--stall").await?;
    cluster.run_command(&["admin", "scrub", "--disk", "node4/disk0"]).await?;
    cluster.run_command(&["admin", "scrub", "--cancel"]).await?;
    cluster.clear_fault("node4/disk0").await?;
    wait_for_status(&cluster, "one shard is verified", |status| {
        get_scrub(status, 4)["verified_bytes"] != 0
    })
    .await?;
    cluster.run_command(&["admin", "scrub", "--disk", "node3/disk0", "--wait"]).await?;
    let scrub = get_scrub(&cluster.get_status().await?, 4);
    assert!(scrub["is_running"] == true && scrub["completed_passes"] == 0, "{scrub}");
    Ok(())
}

async fn start_cluster_with_object() -> Result<Cluster> {
    let (cluster, client) = start_cluster_with(configure_cluster()).await?;
    client.put_object(BUCKET, "master", Content::new(1, MIB)).await?;
    cluster.wait_until_healthy().await?;
    Ok(cluster)
}

#[tokio::test]
async fn scrub_that_a_restart_interrupts_is_repeated_before_the_command_succeeds() -> Result<()> {
    let cluster = start_cluster_with_object().await?;
    let shard_path = &cluster.find_disk("node7/disk0")?.find_files("shard")[0];
    let shard = fs::read(shard_path)?;
    flip_bit(shard_path, 0)?;
    // The restart ends this fault.
    cluster.set_fault("node7/disk0", "--bandwidth 1KB").await?;
    let restart_node = async {
        wait_for_status(&cluster, "the pass runs", |status| {
            status["nodes"][7]["disks"][0]["scrub"]["is_running"] == true
        })
        .await?;
        cluster.kill_node(7).await?;
        cluster.start_node(7).await
    };
    let scrub = cluster.try_command(&["admin", "scrub", "--disk", "node7/disk0", "--wait"]);
    let (output, ()) = tokio::try_join!(scrub, restart_node)?;
    let is_reported = String::from_utf8(output.stderr)?.contains("every file of node7/disk0");
    assert!(fs::read(shard_path).is_ok_and(|it| it == shard) || is_reported);
    Ok(())
}

#[tokio::test]
async fn scrub_rewrites_a_corrupt_label() -> Result<()> {
    let cluster = start_cluster_with_object().await?;
    let path = cluster.find_disk("node0/disk0")?.path.join("label");
    let label = fs::read(&path)?;
    flip_bit(&path, 0)?;
    cluster.run_command(&["admin", "scrub", "--wait"]).await?;
    assert_eq!(fs::read(path)?[0], label[0]);
    Ok(())
}

#[tokio::test]
async fn scrub_replaces_the_label_of_another_disk() -> Result<()> {
    let cluster = start_cluster_with_object().await?;
    let [own, other] = [0, 1].map(|index| cluster.nodes[index].disks[0].path.join("label"));
    let label = fs::read(other)?;
    overwrite_file(&own, &label)?;
    // The two labels can differ in length.
    fs::File::options().write(true).open(own)?.set_len(label.len() as u64)?;
    cluster.run_command(&["admin", "scrub", "--wait"]).await?;
    cluster.kill_node(0).await?;
    cluster.start_node(0).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn waiting_commands_end_with_a_stalled_disk_and_scrub_names_it() -> Result<()> {
    let cluster = start_cluster_with_object().await?;
    cluster.set_fault("node7/disk0", "--stall").await?;
    let (repair, scrub) = tokio::try_join!(
        cluster.try_command(&["admin", "repair", "--wait"]),
        cluster.try_command(&["admin", "scrub", "--wait"]),
    )?;
    assert!(!repair.status.success() && !scrub.status.success());
    let errors = String::from_utf8(scrub.stderr)?;
    assert!(errors.ends_with("has not verified every file of node7/disk0\n"), "{errors}");
    Ok(())
}

#[tokio::test]
async fn waiting_for_repair_ends_beside_a_disk_that_cannot_catch_up() -> Result<()> {
    let cluster = start_cluster_with_reopened_full_disk().await?;
    let repair = cluster.try_command(&["admin", "repair", "--wait"]);
    assert!(!timeout(Duration::from_mins(3), repair).await??.status.success());
    Ok(())
}

#[tokio::test]
async fn scrub_waits_for_the_backfill_of_a_damaged_part() -> Result<()> {
    let (cluster, client) = crate::start_cluster().await?;
    let upload = client.create_upload(crate::BUCKET, "master").await?;
    client.upload_part(&upload, 1, "the body of the part").await?;
    for index in 0..3 {
        cluster.wait_until_healthy().await?;
        crate::corruption::overwrite_file(&cluster.find_files("shard")[index], b"damaged")?;
        cluster.run_command(&["admin", "scrub", "--wait"]).await?;
    }
    Ok(())
}
