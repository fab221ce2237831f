//! Registers under contention, and disks that return wiped, rolled back or corrupt.

use std::fs;
use std::ops::Range;

use anyhow::Result;
use barrow_client::{Client, Content, StatusCode};
use barrow_testkit::{Cluster, wait_until};
use barrow_types::{ObjectKey, RegisterId};
use futures::future::try_join_all;

use crate::disks::wait_for_disk_state;
use crate::{BUCKET, KIB, start_cluster};

const OBJECT_COUNT: u64 = 20;

/// Small enough to be stored in the key's register, so that only catch-up can restore it.
fn create_content(generation: u64, index: u64) -> Content {
    Content::new(generation * 1000 + index, 4 * KIB)
}

/// Generation 2 overwrites generation 1 and deletes one of its keys.
async fn write_generation(client: &Client, generation: u64) -> Result<()> {
    for index in 0..OBJECT_COUNT {
        client
            .put_object(BUCKET, &format!("key{index}"), create_content(generation, index))
            .await?;
    }
    match generation {
        1 => drop(client.put_object(BUCKET, "deleted", create_content(0, 0)).await?),
        _ => client.delete_object(BUCKET, "deleted").await?,
    }
    Ok(())
}

async fn verify_second_generation(client: &Client) -> Result<()> {
    for index in 0..OBJECT_COUNT {
        client.verify_object(BUCKET, &format!("key{index}"), create_content(2, index)).await?;
    }
    assert_eq!(client.get_object(BUCKET, "deleted").await.unwrap_err().get_code(), "NoSuchKey");
    assert_eq!(client.list_objects(BUCKET, "").await?.len() as u64, OBJECT_COUNT);
    Ok(())
}

/// Runs `damage` on the disks of `nodes` while those are down, and waits for their catch-up.
async fn damage_disks(
    cluster: &Cluster,
    nodes: Range<usize>,
    damage: impl Fn(usize) -> Result<()>,
) -> Result<()> {
    cluster.kill_nodes(nodes.clone()).await?;
    nodes.clone().try_for_each(damage)?;
    cluster.start_nodes(nodes).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn registers_survive_when_every_disk_loses_state_four_at_a_time() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let disks = cluster.list_disks();
    write_generation(&client, 1).await?;
    cluster.kill_nodes(0..4).await?;
    let snapshots = disks[..4].iter().map(|disk| cluster.snapshot_disk(disk));
    let snapshots = snapshots.collect::<Result<Vec<_>>>()?;
    cluster.start_nodes(0..4).await?;
    cluster.wait_until_healthy().await?;
    write_generation(&client, 2).await?;

    damage_disks(&cluster, 0..4, |node| snapshots[node].roll_back_disk()).await?;
    damage_disks(&cluster, 4..8, |node| disks[node].wipe_files()).await?;
    damage_disks(&cluster, 8..12, |node| disks[node].wipe_files()).await?;
    // Every read now needs the votes of the disks that were rolled back.
    cluster.kill_nodes(8..12).await?;
    verify_second_generation(&cluster.create_node_client(0)).await
}

#[tokio::test]
async fn disks_with_a_corrupt_database_catch_up_and_keep_their_shards() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let (disks, master) = (cluster.list_disks(), Content::new(1, 900 * KIB));
    client.upload_object(BUCKET, "master", master, 300 * KIB).await?;
    cluster.wait_until_healthy().await?;

    let corrupt_database = |node: usize| {
        let path = disks[node].path.join("registers.redb");
        let mut bytes = fs::read(&path)?;
        bytes.iter_mut().skip(4096 + node).step_by(64).for_each(|byte| *byte ^= 0x10);
        Ok(fs::write(path, bytes)?)
    };
    damage_disks(&cluster, 0..4, corrupt_database).await?;
    let metrics = cluster.get_metrics().await?;
    assert_eq!(metrics.sum_values("barrow_register_database_corruptions_total"), 4.0);
    assert!(disks[0].path.join("registers.redb.corrupt").exists());

    cluster.kill_nodes(8..12).await?;
    Ok(cluster.create_node_client(0).verify_object(BUCKET, "master", master).await?)
}

#[tokio::test]
async fn corrupt_database_yields_its_space_to_the_catch_up() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    for index in 0..300 {
        client.put_object(BUCKET, &format!("sidecar{index}"), Content::new(index, 12_000)).await?;
    }
    cluster.wait_until_healthy().await?;
    let disk = cluster.list_disks()[0];
    cluster.kill_node(0).await?;
    fs::write(disk.path.join("registers.redb"), vec![1; 64 << 20])?;
    // Without its peers, the disk cannot catch up before it is full.
    cluster.kill_nodes(1..12).await?;
    cluster.start_node(0).await?;
    let corrupt_path = disk.path.join("registers.redb.corrupt");
    wait_until("the database is set aside", || async { Ok(corrupt_path.exists()) }).await?;
    cluster.set_fault(&disk.id, "--capacity 64MiB").await?;
    cluster.start_nodes(1..12).await?;
    cluster.wait_until_healthy().await?;
    assert!(!corrupt_path.exists());
    Ok(())
}

#[tokio::test]
async fn five_blank_disks_make_the_set_answer_503_and_never_404() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    client.put_object(BUCKET, "key", create_content(1, 0)).await?;
    cluster.wipe_nodes(0..5).await?;
    for node in 0..12 {
        let error = cluster.create_node_client(node).get_object(BUCKET, "key").await.unwrap_err();
        assert_eq!(error.get_status(), Some(StatusCode::SERVICE_UNAVAILABLE), "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn eight_restarted_disks_accept_writes_once_a_ninth_returns() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    cluster.kill_nodes(0..12).await?;
    cluster.start_nodes(0..8).await?;
    let client = cluster.create_node_client(0);
    wait_until("8 disks vote", || async { Ok(client.list_objects(BUCKET, "").await?.is_empty()) })
        .await?;
    let put = || client.put_object(BUCKET, "key", create_content(1, 0));
    assert_eq!(put().await.unwrap_err().get_status(), Some(StatusCode::SERVICE_UNAVAILABLE));

    cluster.start_node(8).await?;
    wait_until("9 disks vote", || async { Ok(put().await.map(|_| true)?) }).await?;
    Ok(client.verify_object(BUCKET, "key", create_content(1, 0)).await?)
}

#[tokio::test]
async fn completes_succeed_on_a_key_that_every_node_reads_and_writes() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    client.put_object(BUCKET, "hot", create_content(1, 0)).await?;
    let use_key = async |node: usize| -> Result<()> {
        let client = cluster.create_node_client(node);
        loop {
            // The Completes are under test. This only has to keep the register busy.
            _ = client.put_object(BUCKET, "hot", create_content(1, 0)).await;
            _ = client.head_object(BUCKET, "hot").await;
        }
    };
    let upload_masters = async {
        for seed in 0..5 {
            client.upload_object(BUCKET, "hot", Content::new(seed, 64 * KIB), 32 * KIB).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = try_join_all((0..12).map(use_key)) => result.map(drop),
        result = upload_masters => result,
    }
}

#[tokio::test]
async fn shard_commit_of_a_disk_wiped_since_does_not_count() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let (client, disks) = (cluster.create_node_client(0), cluster.list_disks());
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.kill_nodes(9..12).await?;
    cluster.set_fault(&disks[8].id, "--straggle-rate 1 --straggle-delay 1h").await?;
    let request = client.build_part_request(&upload, 1, create_content(1, 0));
    let wipe_before_ninth_commit = async {
        wait_until("8 disks have committed", || async {
            Ok(cluster.find_files("shard").len() == 8)
        })
        .await?;
        cluster.kill_node(1).await?;
        disks[1].wipe_files()?;
        cluster.start_node(1).await?;
        wait_for_disk_state(&cluster, 1, "serving", "").await?;
        cluster.clear_fault(&disks[8].id).await
    };
    let (reply, wipe_result) = tokio::join!(client.send_once(&request), wipe_before_ninth_commit);
    wipe_result?;

    assert_eq!(reply?.status, StatusCode::OK);
    assert_eq!(disks[1].find_files("shard").len(), 1, "the wiped disk lacks its shard");
    Ok(())
}

#[tokio::test]
async fn wiped_disk_copies_the_markers_of_an_old_upload_before_it_answers_about_it() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let start_upload = async |index: usize| {
        let upload = client.create_upload(BUCKET, &format!("master-{index}")).await?;
        client.upload_part(&upload, 1, "content").await?;
        anyhow::Ok(upload)
    };
    // Over twice as many as a disk copies before it serves.
    let mut uploads = Vec::new();
    for index in 0..150 {
        uploads.push(start_upload(index).await?);
    }
    cluster.kill_nodes(0..4).await?;
    let disk = &cluster.nodes[0].disks[0];
    disk.wipe_files()?;
    // With 3 other members down, every inventory waits for the wiped disk.
    cluster.start_node(0).await?;
    wait_for_disk_state(&cluster, 0, "serving", "").await?;
    for upload in &uploads {
        assert_eq!(cluster.create_node_client(4).list_parts(upload).await?.len(), 1);
        let has_upload = |(path, _): &(std::path::PathBuf, u64)| {
            let register =
                format!("{:?}", RegisterId::for_key(&ObjectKey::new(BUCKET, &upload.key)));
            path.to_string_lossy().contains(&register)
        };
        assert!(disk.list_files().iter().any(has_upload), "{} has no marker", upload.key);
    }
    Ok(())
}

#[tokio::test]
async fn unreadable_directory_of_an_open_upload_does_not_stop_eight_disks() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&upload, 1, "content").await?;
    let disk = &cluster.nodes[0].disks[0];
    let find_shard = || disk.find_files("shard").into_iter().next();
    wait_until("disk 0 has its shard", || async { Ok(find_shard().is_some()) }).await?;
    let directory = find_shard().unwrap().parent().unwrap().to_owned();
    let master = Content::new(1, 900 * KIB);
    client.upload_object(BUCKET, "master", master, 300 * KIB).await?;
    cluster.wait_until_healthy().await?;

    cluster.kill_nodes(0..12).await?;
    // Listing a regular file fails, as listing a directory on a bad sector does.
    fs::remove_dir_all(&directory)?;
    fs::write(&directory, "")?;
    cluster.start_nodes(0..8).await?;
    let client = cluster.create_node_client(1);
    wait_until("8 disks serve the completed object", || async {
        Ok(client.verify_object(BUCKET, "master", master).await.map(|()| true)?)
    })
    .await?;
    let error = client.list_parts(&upload).await.unwrap_err();
    assert_eq!(error.get_status(), Some(StatusCode::SERVICE_UNAVAILABLE), "{error}");

    cluster.start_nodes(8..12).await?;
    wait_for_disk_state(&cluster, 0, "serving", "").await?;
    assert_ne!(cluster.get_status().await?["health"], "healthy");
    fs::remove_file(&directory)?;
    cluster.wait_until_healthy().await?;
    assert_eq!(client.list_parts(&upload).await?.len(), 1);
    Ok(())
}
