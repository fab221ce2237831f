//! Defects of release 0.2.0 that show during its upgrade. `BARROW_RELEASE_BINARY` must be that release.

use anyhow::Result;
use barrow_testkit::wait_until;

use crate::BUCKET;
use crate::clocks::{install_clock_files, put_locked_version, set_clock_offset};
use crate::repair::wait_for_status;
use crate::s3_api::part_attempts::commit_shards;
use crate::salvage::{list_versions, run_salvage};
use crate::salvage_of_release_0_2_0::{
    lose_two_histories, reset_with_release, select_current_binary,
};
use crate::salvage_order::stop_survivors;
use crate::stored_formats::release::start_release;
use crate::stored_formats::upgrade::replace_program;

/// Interrupts a part at 6 shards, upgrades every node but the first, and returns how many parts that lists.
async fn count_parts_on_old_node() -> Result<usize> {
    let (mut cluster, client) = start_release(1).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let _connection = commit_shards(&cluster, &upload, 6, "1h").await?;
    cluster.kill_nodes(0..12).await?;
    for node in &mut cluster.nodes[1..] {
        node.command[0] = env!("CARGO_BIN_EXE_barrow").into();
    }
    cluster.start_nodes(0..12).await?;
    wait_for_status(&cluster, "12 disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
        .await?;
    let client = cluster.create_node_client(0);
    Ok(crate::wait_for_answer(async || client.list_parts(&upload).await).await??.len())
}

#[tokio::test]
#[ignore = "needs the executable of release 0.2.0"]
#[should_panic(expected = "known issue")]
async fn old_node_omits_an_unreadable_part() {
    assert_eq!(count_parts_on_old_node().await.unwrap(), 0, "known issue");
}

/// Returns whether a version that is locked for 240 s can be deleted after 600 s of release 0.2.0.
async fn delete_version_after_rollback() -> Result<bool> {
    let (mut cluster, _) = start_release(1).await?;
    let client = cluster.create_node_client(0);
    replace_program(&mut cluster, 0, env!("CARGO_BIN_EXE_barrow")).await?;
    let version = put_locked_version(&client).await?;
    cluster.kill_nodes(0..12).await?;
    install_clock_files(&mut cluster)?;
    // The offset stands for the time in which only the release runs.
    (0..12).try_for_each(|index| set_clock_offset(&cluster, index, "+600"))?;
    cluster.start_nodes(1..12).await?;
    wait_until("the release accepts writes", || async {
        Ok(cluster.create_node_client(1).put_object(BUCKET, "probe", "").await.is_ok())
    })
    .await?;
    cluster.start_node(0).await?;
    let delete = async || client.delete_version(BUCKET, "master", &version).await;
    Ok(crate::wait_for_answer(delete).await?.is_ok())
}

#[tokio::test]
#[ignore = "needs the executable of release 0.2.0"]
#[should_panic(expected = "known issue")]
async fn time_after_a_rollback_to_a_release_without_counting_is_counted() {
    assert!(delete_version_after_rollback().await.unwrap(), "known issue");
}

/// Returns whether salvage restores a version that a reset of the release has dropped, after two writes.
async fn salvage_version_below_later_writes() -> Result<bool> {
    let (cluster, _) = &mut start_release(1).await?;
    let client = &cluster.create_node_client(0);
    client.set_versioning(BUCKET, "Enabled").await?;
    stop_survivors(cluster).await?;
    let id = client.put_version(BUCKET, "master", "earlier").await?;
    let old_disks = reset_with_release(cluster, 0..9).await?;
    for body in ["second", "third"] {
        crate::wait_for_answer(async || client.put_version(BUCKET, "master", body).await).await??;
    }
    select_current_binary(cluster);
    cluster.kill_nodes(0..12).await?;
    cluster.start_nodes(0..12).await?;
    cluster.wait_until_healthy().await?;
    let (status, text) = run_salvage(cluster, &old_disks, "--yes").await?;
    let is_restored = list_versions(client).await?.contains(&id);
    assert!(is_restored || (status == 2 && text.contains("uncertain: 1.")), "{status}: {text}");
    Ok(is_restored)
}

#[tokio::test]
#[ignore = "needs the executable of release 0.2.0"]
#[should_panic(expected = "known issue")]
async fn salvage_restores_a_dropped_version_below_two_later_writes() {
    assert!(salvage_version_below_later_writes().await.unwrap(), "known issue: it is absent");
}

async fn count_omitted_versions_of_two_histories() -> Result<usize> {
    let (cluster, _) = &mut start_release(1).await?;
    let (_, all_disks, ids) = lose_two_histories(cluster).await?;
    run_salvage(cluster, &all_disks, "--yes").await?;
    Ok(ids.len() - list_versions(&cluster.create_node_client(0)).await?.len())
}

#[tokio::test]
#[ignore = "needs the executable of release 0.2.0"]
#[should_panic(expected = "known issue")]
async fn one_salvage_restores_the_versions_of_two_histories() {
    assert_eq!(count_omitted_versions_of_two_histories().await.unwrap(), 0, "known issue");
}
