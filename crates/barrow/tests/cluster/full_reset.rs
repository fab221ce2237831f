//! The reset of a set whose survivors are full.

use anyhow::Result;
use barrow_client::{Client, Content};
use barrow_config::EXPORT_BUCKET;
use barrow_testkit::{Cluster, wait_until};

use crate::lost_objects::{reset_set, try_reset};
use crate::repair::wait_for_status;
use crate::salvage::{check_salvage, replace_disks};
use crate::salvage_export::read_index;
use crate::{BUCKET, KIB, start_cluster, wait_for_answer};

/// Leaves the survivors about `free_bytes`. Their reserve is 2 MiB.
async fn fill_survivors(cluster: &Cluster, free_bytes: u64) -> Result<()> {
    const CAPACITY: u64 = 32 << 20;
    for (index, disk) in cluster.list_disks().into_iter().enumerate().skip(5) {
        cluster.set_fault(&disk.id, &format!("--capacity {CAPACITY}")).await?;
        let read_space = || async {
            let status = cluster.get_status().await?;
            let get_field = |name| status["nodes"][index]["disks"][0][name].as_u64();
            anyhow::Ok((get_field("total_bytes"), get_field("available_bytes").unwrap_or(0)))
        };
        wait_until("the capacity applies", || async {
            Ok(read_space().await?.0 == Some(CAPACITY))
        })
        .await?;
        let capacity = CAPACITY - read_space().await?.1 + free_bytes;
        cluster.set_fault(&disk.id, &format!("--capacity {capacity}")).await?;
        wait_until("the disk is full", || async { Ok(read_space().await?.0 == Some(capacity)) })
            .await?;
    }
    Ok(())
}

/// Repeats the reset of `sets` until it gives the `expected` exit status and text.
pub async fn wait_for_reset_output(
    cluster: &Cluster,
    sets: &str,
    expected: (i32, &str),
) -> Result<()> {
    wait_until(&format!("reset-set gives {expected:?}"), || async {
        let (status, text) = try_reset(cluster, sets, &[]).await?;
        assert!(status != 0 || expected.0 == 0, "the reset has succeeded: {text}");
        anyhow::ensure!(status == expected.0 && text.contains(expected.1), "{text}");
        Ok(true)
    })
    .await
}

/// Returns a cluster whose set has 3.6 MB of inline objects, and 7 survivors.
async fn lose_set_with_inline_objects() -> Result<(Cluster, Client)> {
    let (cluster, client) = start_cluster().await?;
    for index in 0..300 {
        client.put_object(BUCKET, &index.to_string(), Content::new(index, 12_000)).await?;
    }
    cluster.wait_until_healthy().await?;
    replace_disks(&cluster, 0..5, "old").await?;
    Ok((cluster, client))
}

#[tokio::test]
async fn reset_that_fills_its_set_stays_pending_until_larger_disks_take_all_keys() -> Result<()> {
    let (cluster, client) = &lose_set_with_inline_objects().await?;
    // That has space for the estimate, but not for the pages and the log of a database.
    fill_survivors(cluster, 4700 * KIB).await?;
    for _ in 0..2 {
        wait_for_reset_output(cluster, "0", (2, "has not finished, because set 0 has no space"))
            .await?;
    }
    assert_eq!(cluster.get_status().await?["sets"][0]["is_reset_pending"], true);

    let survivors = replace_disks(cluster, 5..12, "full").await?;
    wait_until("the set is reset", || async {
        let (status, text) = try_reset(cluster, "0", &survivors).await?;
        anyhow::ensure!(status == 0, "{text}");
        Ok(true)
    })
    .await?;
    let objects = wait_for_answer(async || client.list_objects(BUCKET, "").await).await??;
    assert_eq!(objects.len(), 300);
    Ok(())
}

#[tokio::test]
async fn reset_refuses_full_survivors_or_leaves_keys_to_an_export() -> Result<()> {
    let (cluster, client) = &lose_set_with_inline_objects().await?;
    fill_survivors(cluster, 100 * KIB).await?;
    wait_for_reset_output(cluster, "0 --omit-keys", (2, "no space for its successor")).await?;
    fill_survivors(cluster, 2000 * KIB).await?;
    wait_for_reset_output(cluster, "0", (2, "nothing was changed, because the keys of set 0"))
        .await?;
    assert!(!cluster.list_disks()[11].path.join("retired").exists());

    wait_for_reset_output(cluster, "0 --omit-keys", (0, "had no space for its keys")).await?;
    wait_until("the set serves", || async { Ok(client.list_objects(BUCKET, "").await.is_ok()) })
        .await?;
    cluster.clear_fault("all").await?;
    cluster.wait_until_healthy().await?;
    check_salvage(cluster, &[], "--export --yes", (0, "Versions exported")).await?;
    let live = client.list_objects(BUCKET, "").await?.into_iter();
    let exported = read_index(client).await?.into_iter();
    let copies = live.map(|object| (BUCKET, object.key.clone(), object.key));
    let copies = Vec::from_iter(
        copies.chain(exported.map(|entry| (EXPORT_BUCKET, entry.object, entry.key.key))),
    );
    assert_eq!(copies.len(), 300);
    for (bucket, key, original_key) in copies {
        client.verify_object(bucket, &key, Content::new(original_key.parse()?, 12_000)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn reset_stores_the_buckets_in_a_reserve_that_is_too_low_for_new_ones() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    // A disk with less than 8 MiB would have a smaller reserve.
    client.put_object(BUCKET, "master", Content::new(1, 64 << 20)).await?;
    cluster.wait_until_healthy().await?;
    replace_disks(cluster, 0..5, "old").await?;
    fill_survivors(cluster, 1400 * KIB).await?;
    wait_for_reset_output(cluster, "0", (0, "serves again")).await?;
    assert_eq!(wait_for_answer(async || client.list_objects(BUCKET, "").await).await??.len(), 1);
    Ok(())
}

#[tokio::test]
async fn salvaged_shards_take_none_of_an_injected_capacity() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "master", Content::new(1, 64 << 20)).await?;
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 0..5, "old").await?;
    reset_set(cluster).await?;
    check_salvage(cluster, &old_disks, "--yes", (0, "Versions restored: 1.")).await?;
    cluster.set_fault("all", "--capacity 64MiB").await?;
    // The survivor's shard has 8 MiB.
    wait_for_status(cluster, "the survivor counts its shard once", |status| {
        let disk = &status["nodes"][11]["disks"][0];
        disk["total_bytes"] == 64 << 20 && disk["available_bytes"].as_u64() > Some(48 << 20)
    })
    .await
}
