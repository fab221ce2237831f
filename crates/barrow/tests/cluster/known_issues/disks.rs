//! Changes that fewer than 8 reachable disks have, and that nothing proves to be committed.

use anyhow::Result;

use super::check_all_trials;
use crate::BUCKET;
use crate::disks::unwritable::{reopen_disk_without_space, start_cluster_with_outdated_disk};
use crate::integrity::read_range_beside_unreadable_stripe;
use crate::repair::{verify_master, wait_for_status};

async fn list_keys_without_commit_marks() -> Result<bool> {
    let (cluster, client) = start_cluster_with_outdated_disk().await?;
    cluster.kill_nodes(8..12).await?;
    reopen_disk_without_space(&cluster).await?;
    wait_for_status(&cluster, "the disk serves reads", |status| {
        status["nodes"][0]["disks"][0]["serves_only_reads"] == true
    })
    .await?;
    verify_master(&client, 0).await?;
    let client = client.with_options(|options| options.max_attempts = 1)?;
    Ok(client.list_objects(BUCKET, "").await.is_ok())
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn seven_disks_and_a_full_one_serve_the_changes_that_it_missed() {
    assert!(check_all_trials(list_keys_without_commit_marks).await, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn intact_range_of_ten_old_shards_is_served_beside_an_unreadable_stripe() {
    assert!(check_all_trials(read_range_beside_unreadable_stripe).await, "known issue");
}
