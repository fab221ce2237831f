//! Reads with missing, slow and corrupt shards.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use barrow_client::{Client, Content, Method, Request, StatusCode};
use barrow_testkit::{Cluster, Disk, wait_until};

use crate::{BUCKET, KIB, MIB, start_cluster};

const KEY: &str = "master";

/// Uploads [`KEY`] and waits until all 12 disks hold it.
async fn upload_master(
    cluster: &Cluster,
    client: &Client,
    size: u64,
    part_size: u64,
) -> Result<Content> {
    let content = Content::new(1, size);
    client.upload_object(BUCKET, KEY, content, part_size).await?;
    wait_until("the master has 12 holders", || async {
        Ok(cluster.get_holders(BUCKET, KEY).await?.len() == 12)
    })
    .await?;
    Ok(content)
}

/// Returns the shard file of `part`, which is the only part in the cluster.
fn find_shard_file(disk: &Disk, part: Content) -> Result<PathBuf> {
    let sizes = part.len() / 8 + 1..=part.len() / 8 + 8 * KIB;
    let is_shard =
        |(path, size): &(PathBuf, u64)| sizes.contains(size) && path.parent() != Some(&disk.path);
    Ok(disk.list_files().into_iter().find(is_shard).context("the disk has no shard file")?.0)
}

fn corrupt_shard(disk: &Disk, part: Content, offset: u64) -> Result<()> {
    let file = File::options().write(true).open(find_shard_file(disk, part)?)?;
    Ok(file.write_all_at(b"corrupted", offset)?)
}

#[tokio::test]
async fn ranges_across_blocks_stripes_and_parts_are_exact_with_zero_or_four_nodes_down()
-> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let part_size = 11 * MIB + 3;
    let content = upload_master(&cluster, &client, 2 * part_size + 5, part_size).await?;
    let size = content.len();
    for dead_count in [0, 4] {
        cluster.kill_nodes(0..dead_count).await?;
        let client = cluster.create_client();
        for boundary in [1, 65_528, 524_224, part_size, 2 * part_size, size - 1] {
            for range in [0..boundary, boundary - 1..boundary + 1, boundary..size] {
                client.verify_range(BUCKET, KEY, content, range).await?;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn corrupt_truncated_missing_and_misplaced_shards_are_served_from_parity() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = upload_master(&cluster, &client, 3 * MIB, 3 * MIB).await?;
    let disks = cluster.list_disks();
    corrupt_shard(disks[0], content, 100 * KIB)?;
    File::options().write(true).open(find_shard_file(disks[3], content)?)?.set_len(64 * KIB)?;
    fs::remove_file(find_shard_file(disks[6], content)?)?;
    fs::copy(find_shard_file(disks[10], content)?, find_shard_file(disks[9], content)?)?;

    cluster.create_node_client(1).verify_object(BUCKET, KEY, content).await?;
    // A hedge may outrun the reply of a bad shard, so one read need not notice it.
    wait_until("a read has reported a bad shard", || async {
        client.verify_object(BUCKET, KEY, content).await?;
        Ok(cluster.get_metrics().await?.sum_values("barrow_read_bad_shards_total") > 0.0)
    })
    .await
}

#[tokio::test]
async fn five_corrupt_blocks_of_the_first_stripe_give_503_and_spare_later_ranges() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = upload_master(&cluster, &client, 3 * MIB, 3 * MIB).await?;
    cluster.list_disks()[..5].iter().try_for_each(|disk| corrupt_shard(disk, content, 0))?;

    let error = cluster.create_node_client(0).get_object(BUCKET, KEY).await.unwrap_err();
    assert_eq!(error.get_status(), Some(StatusCode::SERVICE_UNAVAILABLE), "{error}");
    Ok(client.verify_range(BUCKET, KEY, content, MIB..3 * MIB).await?)
}

#[tokio::test]
async fn five_corrupt_blocks_of_a_later_stripe_break_the_connection_after_a_correct_prefix()
-> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let mut content = upload_master(&cluster, &client, 24 * MIB, 24 * MIB).await?;
    cluster.list_disks()[..5].iter().try_for_each(|disk| corrupt_shard(disk, content, 2 * MIB))?;

    let mut response = client.send_once(&Request::for_object(Method::GET, BUCKET, KEY)).await?;
    assert_eq!(response.status, StatusCode::OK);
    while let Ok(chunk) = response.read_chunk().await {
        content.verify_prefix(&chunk.context("the body ended without an error")?)?;
    }
    assert!(!content.is_empty());
    let count_downloads = async |status_prefix: &str| {
        let selector =
            format!(r#"barrow_s3_requests_total{{operation="GetObject",status="{status_prefix}}}"#);
        anyhow::Ok(cluster.get_metrics().await?.sum_values(&selector))
    };
    wait_until("the GET counts as failed", || async { Ok(count_downloads("5").await? == 1.0) })
        .await?;
    assert_eq!(count_downloads("2").await?, 0.0);
    Ok(())
}

#[tokio::test]
async fn corrupt_blocks_in_different_stripes_of_all_shards_are_served_from_parity() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = upload_master(&cluster, &client, 7 * MIB, 7 * MIB).await?;
    for (disk, stripe_index) in cluster.list_disks().into_iter().zip(0..) {
        corrupt_shard(disk, content, stripe_index * 64 * KIB)?;
    }
    Ok(cluster.create_node_client(0).verify_object(BUCKET, KEY, content).await?)
}

#[tokio::test]
async fn a_read_does_not_wait_for_stalled_disks_or_paused_nodes() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = upload_master(&cluster, &client, 8 * MIB, MIB).await?;
    for disk in &cluster.list_disks()[..2] {
        cluster.set_fault(&disk.id, "--stall").await?;
    }
    (2..4).for_each(|index| cluster.pause_node(index));

    cluster.create_node_client(11).verify_object(BUCKET, KEY, content).await?;
    assert!(cluster.get_node_metrics(11).await?.sum_values("barrow_read_hedges_total") > 0.0);
    Ok(())
}
