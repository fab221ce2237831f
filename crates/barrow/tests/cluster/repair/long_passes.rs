//! A disk whose inventory pass takes long, as that of a full hard disk with cold caches does.

use std::fs;

use anyhow::Result;
use barrow_client::Content;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;

use super::wait_for_status;
use crate::{BUCKET, KIB, start_cluster};

/// A pass takes two reads per object, four objects at a time: 12 s at a latency of 40 ms.
const OBJECT_COUNT: u64 = 600;

fn get_first_disk(status: &Value) -> &Value {
    &status["nodes"][0]["disks"][0]
}

#[tokio::test]
async fn disk_counts_during_a_long_pass_but_not_for_damage_that_it_knew() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let disks = cluster.list_disks();
    let content = Content::new(1, 16 * KIB);
    // The pass reaches this key last. With 5 shards lost, repair cannot make the damage disappear.
    client.put_object(BUCKET, "z", content).await?;
    cluster.wait_until_healthy().await?;
    for (path, _) in disks[..5].iter().flat_map(|disk| disk.list_files()) {
        if path.extension().is_some_and(|extension| extension == "shard") {
            fs::remove_file(path)?;
        }
    }
    cluster.try_command(&["admin", "repair"]).await?;
    let client = &client;
    stream::iter(0..OBJECT_COUNT)
        .map(|index| async move { client.put_object(BUCKET, &index.to_string(), content).await })
        .buffer_unordered(8)
        .try_for_each(async |_| Ok(()))
        .await?;
    let has_true_counts = |status: &Value| {
        let counts = &status["objects_by_live_holders"];
        counts[12] == OBJECT_COUNT && counts[7] == 1
    };
    wait_for_status(&cluster, "the damage is known", has_true_counts).await?;

    // Unlike a restart, a reopening keeps the injected latency.
    cluster.set_fault(&disks[0].id, "--error-rate 1").await?;
    wait_for_status(&cluster, "the disk is closed", |status| {
        get_first_disk(status)["state"] == "failed"
    })
    .await?;
    cluster.set_fault(&disks[0].id, "--error-rate 0 --latency 40ms").await?;
    wait_for_status(&cluster, "the disk serves", |status| {
        get_first_disk(status)["state"] == "serving"
    })
    .await?;
    cluster.set_fault(&disks[0].id, "--latency 300ms").await?;
    wait_for_status(&cluster, "the disk counts again", |status| {
        status["objects_by_live_holders"][12].as_u64() > Some(0)
    })
    .await?;

    let status = cluster.get_status().await?;
    assert_eq!(get_first_disk(&status)["repair"]["is_auditing"], true);
    assert!(has_true_counts(&status), "{status}");
    Ok(())
}
