//! The parts of open uploads count in status, and are repaired.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use barrow_client::{Content, Part, Upload};
use barrow_testkit::{Cluster, wait_until};
use futures::{StreamExt, TryStreamExt, stream};

use crate::repair::wait_for_status;
use crate::{
    BUCKET, KIB, MIB, configure_cluster, start_cluster, start_cluster_with, wait_for_answer,
};

#[tokio::test]
async fn idle_upload_survives_emptied_disks_whenever_status_is_healthy() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let content = Content::new(1, MIB);
    let part = client.upload_part(&upload, 1, content).await?;
    wait_for_status(&cluster, "the upload counts", |it| it["uploads_by_live_holders"][12] == 1)
        .await?;

    // One of the groups has the member that watches the uploads.
    for nodes in [4..8, 0..4, 8..12] {
        cluster.kill_nodes(nodes.clone()).await?;
        assert_eq!(cluster.get_status().await?["at_risk_uploads"], 1);
        cluster.list_disks()[nodes.clone()].iter().try_for_each(|disk| disk.wipe_files())?;
        cluster.start_nodes(nodes).await?;
        cluster.wait_until_healthy().await?;
        assert_eq!(cluster.find_files("shard").len(), 12);
    }
    client.complete_upload(&upload, &[part]).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn part_returns_to_twelve_shards_while_clients_write() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(0);
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.kill_nodes(9..12).await?;
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    let write_objects = async {
        loop {
            client.put_object(BUCKET, "load", Content::new(2, 64 * KIB)).await?;
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
    };
    let wait_for_shards = async {
        cluster.start_nodes(9..12).await?;
        wait_until("the part has 12 holders", || async {
            Ok(cluster.inspect_upload(&upload).await?["parts"][0]["holders"].get(11).is_some())
        })
        .await
    };
    tokio::select! {
        result = write_objects => result,
        result = wait_for_shards => result,
    }
}

#[tokio::test]
async fn many_parts_regain_their_twelfth_shard_while_clients_saturate_the_disks() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = &cluster.create_node_client(0);
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.kill_node(11).await?;
    for number in 1..=40 {
        client.upload_part(&upload, number, Content::new(1, 16 * KIB)).await?;
    }
    cluster.try_command(&["fault", "set", "--disk=all", "--bandwidth=1MB"]).await?;
    let load = &client.create_upload(BUCKET, "load").await?;
    let clients = Vec::from_iter((0..8).map(|node| cluster.create_node_client(node)));
    let content = Content::new(2, 128 * KIB);
    let saturate_disks = stream::iter((1..=10_000).zip(clients.iter().cycle()))
        .map(|(number, client)| client.upload_part(load, number, content))
        .buffer_unordered(160)
        .try_for_each(async |_| Ok(()));
    let wait_for_shards = async {
        let disks = cluster.list_disks();
        wait_until("the load runs", || async { Ok(disks[0].find_files("shard").len() > 64) })
            .await?;
        cluster.start_node(11).await?;
        wait_until("the disk has a shard of each part", || async {
            let (shards, size_field) = (disks[11].find_files("shard"), format!("-{}-", 16 * KIB));
            Ok(shards.iter().filter(|it| it.to_string_lossy().contains(&size_field)).count() >= 40)
        })
        .await
    };
    tokio::select! {
        result = saturate_disks => anyhow::bail!("the load has ended with {result:?}"),
        result = wait_for_shards => result,
    }
}

#[tokio::test]
async fn removed_shards_are_rebuilt_and_a_lost_part_is_named() -> Result<()> {
    let builder = configure_cluster().with_setting("repair.inventory_interval", "1s");
    let (cluster, client) = start_cluster_with(builder).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    let has_all_shards = || async { Ok(cluster.find_files("shard").len() == 12) };
    wait_until("the stragglers have finished", has_all_shards).await?;
    cluster.find_files("shard")[..2].iter().try_for_each(fs::remove_file)?;
    wait_until("the shards are rebuilt", has_all_shards).await?;

    cluster.kill_nodes(0..5).await?;
    cluster.find_files("shard")[..5].iter().try_for_each(fs::remove_file)?;
    cluster.start_nodes(0..5).await?;
    wait_for_status(&cluster, "the upload is named", |status| {
        status["health"] == "at_risk"
            && status["sets"][0]["live_disk_count"] == 12
            && status["sets"][0]["uploads"]["named"][0]["object"]["name"] == "masters/master"
    })
    .await?;
    let listing = String::from_utf8(cluster.try_command(&["admin", "at-risk"]).await?.stdout)?;
    assert!(listing.contains(&upload.id) && listing.contains("Uploads: 1 lost"), "{listing}");
    client.abort_upload(&upload).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn part_with_four_live_shards_is_at_risk_while_three_disks_are_down() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    wait_until("12 shards exist", || async { Ok(cluster.find_files("shard").len() == 12) }).await?;
    // Leaves the files of a part that was acknowledged with 9 shards, 2 of them rolled back.
    cluster.kill_nodes(0..12).await?;
    cluster.find_files("shard")[..5].iter().try_for_each(fs::remove_file)?;
    cluster.start_nodes(0..9).await?;
    wait_for_status(&cluster, "the part counts with 4 holders", |status| {
        status["uploads_by_live_holders"][4] == 1 && status["health"] == "at_risk"
    })
    .await?;
    Ok(())
}

fn invert_byte(path: &Path, offset: u64) -> Result<()> {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    Ok(file.write_all_at(&[!byte[0]], offset)?)
}

/// Uploads a part, and leaves the files of 5 disks that have discarded their shards. The bad block
/// of each is `offset_step` bytes behind that of the previous one.
async fn discard_five_shards(
    cluster: &Cluster,
    content: Content,
    offset_step: u64,
) -> Result<(Upload, Part)> {
    let client = cluster.create_client();
    let upload = client.create_upload(BUCKET, "master").await?;
    let part = client.upload_part(&upload, 1, content).await?;
    wait_until("12 shards exist", || async { Ok(cluster.find_files("shard").len() == 12) }).await?;
    cluster.kill_nodes(0..12).await?;
    for (path, index) in cluster.find_files("shard").iter().zip(0..5) {
        invert_byte(path, index * offset_step)?;
        fs::rename(path, path.with_extension("corrupt"))?;
    }
    cluster.start_nodes(0..12).await?;
    Ok((upload, part))
}

#[tokio::test]
async fn part_is_usable_while_its_discarded_shards_complete_each_stripe() -> Result<()> {
    for waits_for_backfill in [false, true] {
        let ((cluster, client), content) = (start_cluster().await?, Content::new(1, 4 * MIB));
        let (upload, part) = discard_five_shards(&cluster, content, 64 * KIB).await?;
        if waits_for_backfill {
            let output = cluster.try_command(&["admin", "at-risk"]).await?.stdout;
            let listing = String::from_utf8(output)?;
            assert!(!listing.contains("Uploads: 1 lost"), "{listing}");
            cluster.wait_until_healthy().await?;
            assert_eq!(cluster.find_files("shard").len(), 12);
        }
        assert_eq!(wait_for_answer(async || client.list_parts(&upload).await).await??.len(), 1);
        let parts = [part];
        wait_for_answer(async || client.complete_upload(&upload, &parts).await).await??;
        client.verify_object(BUCKET, "master", content).await?;
    }
    Ok(())
}

#[tokio::test]
async fn part_with_five_bad_blocks_in_one_stripe_is_lost() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let (upload, part) = discard_five_shards(&cluster, Content::new(1, 4 * MIB), 0).await?;
    wait_until("at-risk calls the upload lost", || async {
        let listing = String::from_utf8(cluster.try_command(&["admin", "at-risk"]).await?.stdout)?;
        Ok(listing.contains("Uploads: 1 lost"))
    })
    .await?;
    assert_eq!(client.list_parts(&upload).await?, []);
    let error = client.complete_upload(&upload, &[part]).await.unwrap_err();
    assert_eq!(error.get_code(), "InvalidPart");

    // One of the blocks turns out to have been misread.
    invert_byte(&cluster.find_files("corrupt")[0], 0)?;
    cluster.wait_until_healthy().await?;
    assert_eq!(client.list_parts(&upload).await?.len(), 1);
    Ok(())
}
