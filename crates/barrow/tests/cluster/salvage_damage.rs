//! Salvage from old disks with bad blocks, lost databases, corrupt labels and transient errors.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_client::{Client, Content, Method, Request};
use barrow_erasure::{STORED_BLOCK_SIZE, STRIPE_SIZE};
use barrow_testkit::{Cluster, Disk, wait_until};
use barrow_types::{ObjectKey, RegisterId};
use base64::prelude::{BASE64_STANDARD, Engine};
use fastrand::Rng;
use tokio::time::timeout;

use crate::corruption::flip_bit;
use crate::integrity::CRC_POLYNOMIAL;
use crate::lost_objects::{delete_lost, lose_set, reset_set, reset_set_from, save_list};
use crate::repair::wait_for_status;
use crate::salvage::{check_salvage, list_versions, replace_disks, run_salvage};
use crate::{BUCKET, KIB, start_cluster};

const STRIPE_COUNT: usize = 3;

/// Returns the shard file of the only part that has `size` bytes.
fn find_shard(disk: &Disk, size: u64) -> Result<PathBuf> {
    let has_size = |path: &PathBuf| path.to_string_lossy().contains(&format!("-{size}-"));
    let path = disk.find_files("shard").into_iter().find(has_size);
    path.with_context(|| format!("{} has no shard of a part with size={size}", disk.id))
}

fn corrupt_database(disk: &Disk) -> Result<()> {
    Ok(fs::write(disk.path.join("registers.redb"), [7; 8192])?)
}

/// Every read of a directory fails with an I/O error, as that of a bad sector does.
fn make_file_unreadable(path: &Path) -> Result<()> {
    Ok(fs::remove_file(path).and_then(|()| fs::create_dir(path))?)
}

/// Returns their sizes, which also seed their contents, and their ids.
async fn put_three_versions(client: &Client) -> Result<([u64; 3], Vec<String>)> {
    client.set_versioning(BUCKET, "Enabled").await?;
    let (sizes, mut ids) = ([100, 101, 102].map(|size| size * KIB), Vec::new());
    for size in sizes {
        ids.push(client.put_version(BUCKET, "master", Content::new(size, size)).await?);
    }
    Ok((sizes, ids))
}

#[tokio::test]
async fn damaged_version_fails_alone_and_names_its_disk() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let (sizes, ids) = put_three_versions(client).await?;
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 0..5, "old").await?;
    reset_set(cluster).await?;
    flip_bit(&find_shard(&old_disks[0], sizes[2])?, 100)?;

    let (status, text) = run_salvage(cluster, &old_disks[..1], "--yes").await?;
    let skipped = format!("{}: block 0 is corrupt", old_disks[0].path.display());
    assert!(status == 2 && text.contains("restored: 2, failed: 1."), "{status}: {text}");
    assert!(text.contains(&skipped), "{text}");
    check_salvage(cluster, &old_disks[..2], "--yes", (0, "Versions restored: 1.")).await?;
    for (id, size) in ids.iter().zip(sizes) {
        client.verify_version(BUCKET, "master", id, Content::new(size, size)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn set_without_a_reset_supplies_the_records_and_blocks_that_old_disks_lack() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let (sizes, ids) = put_three_versions(client).await?;
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 4..6, "old").await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    let shards = cluster.list_disks().into_iter().take(5).flat_map(|it| it.find_files("shard"));
    shards.into_iter().try_for_each(fs::remove_file)?;
    cluster.start_nodes(0..12).await?;
    wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
        .await?;
    for disk in &old_disks {
        corrupt_database(disk)?;
        disk.find_files("manifest").into_iter().try_for_each(fs::remove_file)?;
    }
    // The live member 5 has the intact copies of these.
    old_disks[1].find_files("shard").iter().try_for_each(|path| flip_bit(path, 100))?;

    check_salvage(cluster, &old_disks, "--yes", (0, "skipped: the records on ")).await?;
    for (id, size) in ids.iter().zip(sizes) {
        client.verify_version(BUCKET, "master", id, Content::new(size, size)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn survivor_with_a_corrupt_label_and_old_disk_with_an_unreadable_database_count() -> Result<()>
{
    let (cluster, client) = &start_cluster().await?;
    let content = Content::new(1, 100 * KIB);
    client.put_object(BUCKET, "master", content).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    flip_bit(&cluster.list_disks()[11].path.join("label"), 3)?;
    let old_disks = &replace_disks(cluster, 0..5, "old").await?[..1];
    cluster.start_nodes(5..12).await?;
    reset_set(cluster).await?;
    make_file_unreadable(&old_disks[0].path.join("registers.redb"))?;

    check_salvage(cluster, old_disks, "--yes", (0, "Versions restored: 1.")).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn disks_without_readable_records_do_not_pass_for_empty() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "master", Content::new(1, 100 * KIB)).await?;
    let old_disks = replace_disks(cluster, 0..12, "old").await?;
    let (intact_disks, old_disks) = old_disks.split_at(4);
    reset_set_from(cluster, intact_disks).await?;
    old_disks.iter().try_for_each(corrupt_database)?;
    check_salvage(cluster, old_disks, "--yes", (2, "the list may lack keys")).await
}

#[tokio::test]
async fn disks_without_labels_do_not_pass_for_empty_beside_three_survivors() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "master", Content::new(1, 100 * KIB)).await?;
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 0..9, "old").await?;
    reset_set_from(cluster, &old_disks).await?;
    old_disks.iter().try_for_each(|disk| flip_bit(&disk.path.join("label"), 3))?;
    check_salvage(cluster, &old_disks, "--yes", (2, "the list may lack keys")).await
}

#[tokio::test]
async fn copy_of_a_serving_disk_supplies_its_shards() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let content = Content::new(1, 100 * KIB);
    client.put_object(BUCKET, "master", content).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    let disks = cluster.list_disks();
    let copy = Disk { path: disks[0].path.with_extension("copy"), ..disks[0].clone() };
    assert!(Command::new("cp").arg("-a").args([&disks[0].path, &copy.path]).status()?.success());
    disks[..5].iter().flat_map(|it| it.find_files("shard")).try_for_each(fs::remove_file)?;
    cluster.start_nodes(0..12).await?;
    wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
        .await?;

    check_salvage(cluster, &[copy, disks[1].clone()], "--yes", (0, "Versions restored: 1."))
        .await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn transient_errors_are_not_reported_as_too_few_disks() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let contents = Vec::from_iter((0..60).map(|index| Content::new(index, 20 * KIB)));
    for (index, &content) in contents.iter().enumerate() {
        client.put_object(BUCKET, &index.to_string(), content).await?;
    }
    cluster.wait_until_healthy().await?;
    let old_disks = &replace_disks(cluster, 0..5, "old").await?[..1];
    reset_set(cluster).await?;
    let failing_disk = &cluster.list_disks()[11].id;
    cluster.set_fault(failing_disk, "--error-rate 0.4").await?;
    for _ in 0..5 {
        let (_, text) = run_salvage(cluster, old_disks, "--dry-run").await?;
        assert!(!text.contains("has 8 old disks") || !text.contains("too few disks"), "{text}");
    }
    cluster.clear_fault(failing_disk).await?;
    wait_for_status(cluster, "all disks serve", |it| it["sets"][0]["live_disk_count"] == 12)
        .await?;
    check_salvage(cluster, old_disks, "--yes", (0, "Versions restored: 60.")).await
}

#[tokio::test]
async fn later_generation_does_not_hide_eight_disks_of_an_earlier_one() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let content = Content::new(1, 100 * KIB);
    client.put_object(BUCKET, "master", content).await?;
    cluster.wait_until_healthy().await?;
    let first_disks = replace_disks(cluster, 0..5, "first").await?;
    reset_set(cluster).await?;
    let second_disks = replace_disks(cluster, 0..12, "second").await?;
    reset_set_from(cluster, &second_disks).await?;

    let old_disks = [&first_disks[..1], &second_disks[5..]].concat();
    check_salvage(cluster, &old_disks, "--yes", (0, "Versions restored: 1.")).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn spare_disks_locate_shards_that_match_their_checksums_but_not_their_part() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let sizes = Vec::from_iter((0..12).map(|index| 100 * KIB + index));
    for &size in &sizes {
        client.put_object(BUCKET, &size.to_string(), Content::new(size, size)).await?;
    }
    cluster.wait_until_healthy().await?;
    let old_disks = &replace_disks(cluster, 0..12, "old").await?[..9];
    reset_set_from(cluster, old_disks).await?;
    for path in old_disks[0].find_files("shard") {
        let mut bytes = fs::read(&path)?;
        bytes.iter_mut().zip(CRC_POLYNOMIAL.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        fs::write(path, bytes)?;
    }

    check_salvage(cluster, old_disks, "--yes", (0, "does not match the MD5 of its part")).await?;
    for size in sizes {
        client.verify_object(BUCKET, &size.to_string(), Content::new(size, size)).await?;
    }
    Ok(())
}

/// Damages `shards`, which are files of one part with their members, but leaves each stripe one
/// intact block on each of 8 members.
fn damage_shards(random: &mut Rng, shards: &[(usize, PathBuf)]) -> Result<()> {
    let mut is_kept = vec![[false; STRIPE_COUNT]; shards.len()];
    for stripe in 0..STRIPE_COUNT {
        for member in random.choose_multiple(0..12, 8) {
            let copies = shards.iter().zip(&mut is_kept).filter(|(shard, _)| shard.0 == member);
            let (_, flags) =
                random.choice(Vec::from_iter(copies)).context("a member has no copy")?;
            flags[stripe] = true;
        }
    }
    for ((_, path), is_kept) in shards.iter().zip(is_kept) {
        for stripe in (0..STRIPE_COUNT).filter(|&stripe| !is_kept[stripe]) {
            flip_bit(path, stripe * STORED_BLOCK_SIZE + random.usize(..STORED_BLOCK_SIZE))?;
        }
        let kept_length = is_kept.iter().rposition(|&it| it).map_or(0, |stripe| stripe + 1);
        match (kept_length, random.u8(..3)) {
            (0, 0) => fs::remove_file(path)?,
            (0, 1) => make_file_unreadable(path)?,
            (_, 0) => fs::write(path, &fs::read(path)?[..kept_length * STORED_BLOCK_SIZE])?,
            _ => {}
        }
    }
    Ok(())
}

#[tokio::test]
async fn any_damage_that_leaves_eight_blocks_of_each_stripe_loses_no_object() -> Result<()> {
    salvage_randomly_damaged_disks(true).await
}

#[tokio::test]
async fn damage_to_databases_that_the_reset_has_read_loses_no_object() -> Result<()> {
    salvage_randomly_damaged_disks(false).await
}

/// Without `restarts_nodes`, the nodes may still have the databases open that the reset has read.
async fn salvage_randomly_damaged_disks(restarts_nodes: bool) -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let random = &mut Rng::with_seed(1);
    let sizes = Vec::from_iter((0..30).map(|index| (STRIPE_COUNT * STRIPE_SIZE - index) as u64));
    for &size in &sizes {
        client.put_object(BUCKET, &size.to_string(), Content::new(size, size)).await?;
    }
    cluster.wait_until_healthy().await?;
    // The members 0 to 3 have two old disks each.
    let mut old_disks = replace_disks(cluster, 0..4, "first").await?;
    cluster.wait_until_healthy().await?;
    old_disks.extend(replace_disks(cluster, 0..12, "second").await?);
    reset_set_from(cluster, &old_disks).await?;

    for &size in &sizes {
        let paths = old_disks.iter().map(|disk| find_shard(disk, size));
        let shards = Vec::from_iter((0..4).chain(0..12).zip(paths.collect::<Result<Vec<_>>>()?));
        damage_shards(random, &shards)?;
        for (_, shard) in random.choose_multiple(&shards, shards.len() - 1) {
            let directory = fs::read_dir(shard.parent().context("a shard has no directory")?)?;
            let mut paths = directory.flatten().map(|entry| entry.path());
            let manifest = paths.find(|path| path.extension().is_some_and(|it| it == "manifest"));
            flip_bit(&manifest.context("a holder has no manifest")?, 5)?;
        }
    }
    random.shuffle(&mut old_disks);
    old_disks[..3].iter().try_for_each(corrupt_database)?;
    make_file_unreadable(&old_disks[3].path.join("registers.redb"))?;
    flip_bit(&old_disks[4].path.join("label"), 3)?;
    make_file_unreadable(&old_disks[5].path.join("label"))?;
    fs::remove_file(old_disks[6].path.join("label"))?;
    if restarts_nodes {
        cluster.kill_nodes(0..12).await?;
        cluster.start_nodes(0..12).await?;
    }
    wait_for_status(cluster, "all disks serve", |status| {
        status["sets"][0]["live_disk_count"] == 12
    })
    .await?;

    check_salvage(cluster, &old_disks, "--yes", (0, "Versions restored: 30.")).await?;
    for size in sizes {
        client.verify_object(BUCKET, &size.to_string(), Content::new(size, size)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn empty_multipart_object_is_whole_after_a_reset() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let upload = client.create_upload(BUCKET, "empty").await?;
    let part = client.upload_part(&upload, 1, "").await?;
    client.complete_upload(&upload, &[part]).await?;
    client.put_object(BUCKET, "lost", Content::new(1, 100 * KIB)).await?;
    cluster.wait_until_healthy().await?;
    let request = &Request::for_object(Method::GET, BUCKET, "empty")
        .with_query("attributes", "")
        .with_header("x-amz-object-attributes", "ETag,Checksum,ObjectParts");
    let attributes = client.send(request).await?.get_text();
    assert!(attributes.contains("<PartsCount>1<"), "{attributes}");
    lose_set(cluster).await?;
    delete_lost(cluster, &save_list(cluster, 1).await?).await?;
    assert_eq!(client.get_object(BUCKET, "empty").await?, "");
    assert_eq!(client.send(request).await?.get_text(), attributes);
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn head_object_needs_no_manifest_for_the_crc64_beside_another_checksum() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let body = vec![7; 100_000];
    let crc32 = BASE64_STANDARD.encode(crc_fast::crc32_iso_hdlc(&body).to_be_bytes());
    let expected = BASE64_STANDARD.encode(crc_fast::crc64_nvme(&body).to_be_bytes());
    let put = Request::for_object(Method::PUT, BUCKET, "master").with_body(body);
    let put = &put.with_header("x-amz-checksum-crc32", crc32);
    for _ in 0..3 {
        client.send(put).await?;
    }
    // The last noncurrent version becomes current again.
    let ids = list_versions(client).await?;
    client.delete_version(BUCKET, "master", &ids[0]).await?;
    cluster.wait_until_healthy().await?;
    lose_set(cluster).await?;
    for id in &ids[1..] {
        let head = Request::for_object(Method::HEAD, BUCKET, "master").with_query("versionId", id);
        let response = client.send(&head.with_header("x-amz-checksum-mode", "ENABLED")).await?;
        assert_eq!(response.get_header("x-amz-checksum-crc64nvme"), Some(expected.as_str()));
    }
    Ok(())
}

#[tokio::test]
async fn salvage_leaves_a_node_that_freezes_during_its_call() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let content = Content::new(1, 100 * KIB);
    client.put_object(BUCKET, "master", content).await?;
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 0..5, "old").await?;
    reset_set(cluster).await?;
    // These delay the copy, and so keep the call open. The command uses the first node that answers.
    for disk in &cluster.list_disks()[1..5] {
        cluster.set_fault(&disk.id, "--straggle-rate 1 --straggle-delay 5s").await?;
    }
    let freeze_first_node = async {
        let has_started = || async {
            let disk = cluster.list_disks()[0];
            Ok(disk.list_files().iter().any(|(path, _)| path.to_string_lossy().contains("shard")))
        };
        wait_until("the copy has started", has_started).await.map(|()| cluster.pause_node(0))
    };
    let salvage = timeout(Duration::from_mins(5), run_salvage(cluster, &old_disks, "--yes"));
    let (outcome, frozen) = tokio::join!(salvage, freeze_first_node);
    frozen.and(outcome.context("salvage waits for the frozen node")?)?;
    cluster.resume_node(0);
    check_salvage(cluster, &old_disks, "--yes", (0, "")).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn second_loss_of_the_labels_keeps_the_later_registers() -> Result<()> {
    for has_shards in [true, false] {
        let (cluster, client) = &start_cluster().await?;
        let remove_labels = async |nodes: std::ops::Range<usize>| {
            cluster.wait_until_healthy().await?;
            cluster.kill_nodes(nodes.clone()).await?;
            for disk in &cluster.list_disks()[nodes.clone()] {
                fs::remove_file(disk.path.join("label"))?;
            }
            cluster.start_nodes(nodes).await
        };
        let size = if has_shards { 100 * KIB } else { 10 };
        client.put_object(BUCKET, "first", Content::new(1, size)).await?;
        for first_node in [0, 4, 8] {
            remove_labels(first_node..first_node + 4).await?;
        }
        cluster.wait_until_healthy().await?;
        client.put_object(BUCKET, "later", "content").await?;
        remove_labels(0..12).await?;
        reset_set(cluster).await?;
        check_salvage(cluster, &[], "--yes", (0, "12 old disks")).await?;
        assert_eq!(client.get_object(BUCKET, "later").await?, "content");
    }
    Ok(())
}

#[tokio::test]
async fn salvage_does_not_wait_for_hung_reads_that_it_does_not_need() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    let content = Content::new(1, 16 * 100 * KIB);
    client.upload_object(BUCKET, "master", content, 100 * KIB).await?;
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 0..5, "old").await?;
    reset_set(cluster).await?;
    // Opening a FIFO blocks until it has a writer.
    let paths = ["shard", "manifest"].map(|it| old_disks[0].find_files(it)).concat();
    paths.iter().try_for_each(fs::remove_file)?;
    assert!(std::process::Command::new("mkfifo").args(paths).status()?.success());

    check_salvage(cluster, &old_disks[..2], "--yes", (0, "has not finished a read in time"))
        .await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

/// Resets a set with one object and 7 survivors, and returns 2 further old disks. The first needs
/// `delay_seconds` to list any directory whose name has the object's prefix.
async fn reset_with_slow_listing(cluster: &mut Cluster, delay_seconds: u32) -> Result<Vec<Disk>> {
    cluster.wait_until_healthy().await?;
    let old_disks = replace_disks(cluster, 0..5, "old").await?[..2].to_vec();
    let shard = fs::canonicalize(&old_disks[0].find_files("shard")[0])?;
    let prefix_directory = shard.ancestors().nth(2).context("a shard has no directory")?;
    // No disk fault applies to an old disk, so every node preloads a library.
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/slow_directory.c");
    let library = cluster.get_directory().join("slow_directory.so");
    let options = ["-shared", "-fPIC", source, "-ldl", "-o"];
    assert!(Command::new("cc").args(options).arg(&library).status()?.success());
    let prefix = [
        "env".to_owned(),
        format!("LD_PRELOAD={}", library.display()),
        format!("SLOW_DIRECTORY={}", prefix_directory.display()),
        format!("DELAY_SECONDS={delay_seconds}"),
    ];
    cluster.kill_nodes(0..12).await?;
    cluster.nodes.iter_mut().for_each(|node| _ = node.command.splice(..0, prefix.clone()));
    cluster.start_nodes(0..12).await?;
    reset_set(cluster).await.map(|()| old_disks)
}

#[tokio::test]
async fn salvage_waits_for_a_slow_listing_of_a_disk_that_it_needs() -> Result<()> {
    let (cluster, client) = &mut start_cluster().await?;
    let content = Content::new(1, 100 * KIB);
    client.put_object(BUCKET, "master", content).await?;
    let old_disks = &reset_with_slow_listing(cluster, 7).await?;
    flip_bit(&find_shard(&old_disks[1], 100 * KIB)?, 100)?;

    check_salvage(cluster, old_disks, "--yes", (0, "Versions restored: 1.")).await?;
    let mut logs = cluster.nodes.iter().map(|node| String::from_iter(node.read_log()));
    assert!(logs.any(|log| log.contains("delaying opendir")), "no listing was delayed");
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn salvage_does_not_wait_for_a_hung_listing_that_it_does_not_need() -> Result<()> {
    let (cluster, client) = &mut start_cluster().await?;
    let content = Content::new(1, 100 * KIB);
    client.put_object(BUCKET, "master", content).await?;
    let old_disks = &reset_with_slow_listing(cluster, 3600).await?;
    // The old disks have no file of this key, so the salvage must not list its directory either.
    let get_prefix = |key: &str| RegisterId::for_key(&ObjectKey::new(BUCKET, key)).0[0];
    let later_key = (0..)
        .map(|number| format!("later{number}"))
        .find(|key| get_prefix(key) == get_prefix("master"));
    client.put_object(BUCKET, &later_key.unwrap(), content).await?;

    let salvage = check_salvage(cluster, old_disks, "--yes", (0, "it was not listed in time"));
    timeout(Duration::from_mins(3), salvage).await.context("salvage waits for the listing")??;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}
