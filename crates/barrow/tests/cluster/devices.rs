//! Disks that still list their files, but cannot read or store a shard.

use anyhow::Result;
use barrow_testkit::wait_until;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::disks::wait_for_disk_state;
use crate::operations::run_command;
use crate::repair::{upload_master, verify_master, wait_for_status};
use crate::start_cluster;

#[tokio::test]
async fn idle_disks_that_cannot_store_are_named_and_still_serve_reads() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;

    // Unlike a change of permissions, a link to a missing directory also stops root.
    let get_link = |index: usize| cluster.get_directory().join(format!("link{index}"));
    (0..5).try_for_each(|index| std::os::unix::fs::symlink("missing", get_link(index)))?;
    // The exchange is atomic, because a node that finds no `tmp` creates it again.
    let exchange_directories = || {
        (0..5).try_for_each(|index| {
            let directory = cluster.list_disks()[index].path.join("tmp");
            renameat_with(CWD, directory, CWD, get_link(index), RenameFlags::EXCHANGE)
        })
    };
    exchange_directories()?;
    wait_for_status(&cluster, "status names the 5 disks", |status| {
        let get_error = |index: usize| status["nodes"][index]["disks"][0]["error"].as_str();
        status["health"] != "healthy"
            && (0..5)
                .all(|index| get_error(index).is_some_and(|text| text.contains("cannot store")))
    })
    .await?;
    verify_master(&client, 0).await?;

    exchange_directories()?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn idle_disk_whose_transfers_hang_is_named() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    cluster.wait_until_healthy().await?;
    // Latency spares listings, as the kernel's caches do.
    cluster.set_fault(&cluster.list_disks()[0].id, "--latency 1h").await?;
    wait_for_disk_state(&cluster, 0, "serving", "cannot read shards").await?;
    assert_eq!(cluster.get_status().await?["sets"][0]["live_disk_count"], 11);
    cluster.clear_fault("all").await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn disk_that_cannot_catch_up_reports_the_reason() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..6).await?;
    cluster.start_node(0).await?;
    wait_for_disk_state(&cluster, 0, "catching_up", "but 8 are required").await
}

#[tokio::test]
async fn disks_are_named_after_device_errors_other_than_eio() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    cluster.wait_until_healthy().await?;
    // At this rate the retries would hide nearly every error from the probes.
    for (disk, errno) in cluster.list_disks().iter().zip(["ENODATA", "ETIMEDOUT", "enolink"]) {
        cluster.set_fault(&disk.id, &format!("--error-rate 0.05 --errno {errno}")).await?;
    }
    wait_until("status names the 3 disks", || async {
        let (_, output) = run_command(&cluster, "admin status").await?;
        let is_named = |index: usize| output.contains(&cluster.list_disks()[index].id);
        Ok(output.contains("failing") && (0..3).all(is_named))
    })
    .await?;
    cluster.clear_fault("all").await?;
    cluster.wait_until_healthy().await
}
