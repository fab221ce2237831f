//! Bits that flip between nodes, and shards that match their block checksums but not their part.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, Content, Method, Request};
use barrow_disk::ShardFooter;
use barrow_erasure::{BLOCK_SIZE, PartEncoder, PartIdentity, STRIPE_SIZE};
use barrow_testkit::{Cluster, Disk, Network, wait_until};
use barrow_types::version::NEWEST_VERSION;
use serde_json::{Value, json};

use crate::corruption::overwrite_file;
use crate::{BUCKET, KIB, MIB, start_cluster};

const KEY: &str = "master";
/// One part of two windows.
const SIZE: u64 = 12 * MIB + 5;
const STORED_BLOCK_SIZE: usize = 64 << 10;
/// The generator polynomial of CRC-64/NVME. Adding it to a block does not change the checksum.
pub const CRC_POLYNOMIAL: u128 = 0x9a6c_9329_ac4b_c9b5 << 1 | 1;

/// A cluster with one object of 12 holders.
struct Fixture {
    cluster: Cluster,
    content: Content,
    /// The path and original contents of each shard file, by shard index.
    shards: Vec<(PathBuf, Vec<u8>)>,
}

fn find_shard_file(disk: &Disk) -> Option<PathBuf> {
    let mut paths = disk.list_files().into_iter().map(|(path, _)| path);
    paths.find(|path| path.extension().is_some_and(|extension| extension == "shard"))
}

/// Changes the block of a shard file at `offset`, and keeps its checksum valid.
pub fn falsify_file(path: &Path, offset: usize) -> Result<()> {
    let mut bytes = fs::read(path)?;
    let block = &mut bytes[offset..];
    block.iter_mut().zip(CRC_POLYNOMIAL.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    overwrite_file(path, &bytes)
}

impl Fixture {
    async fn new() -> Result<Self> {
        Self::with_size(SIZE).await
    }

    async fn with_size(size: u64) -> Result<Self> {
        let (cluster, client) = start_cluster().await?;
        let content = Content::new(1, size);
        client.upload_object(BUCKET, KEY, content, SIZE).await?;
        wait_until("the master has 12 holders", || async {
            Ok(cluster.get_holders(BUCKET, KEY).await?.len() == 12)
        })
        .await?;
        let mut shards = Vec::new();
        for disk in cluster.get_holders(BUCKET, KEY).await? {
            let path = find_shard_file(disk).context("a holder has no shard file")?;
            shards.push((path.clone(), fs::read(path)?));
        }
        let first_bytes = content.slice(0..64).to_bytes();
        let first_index = shards.iter().position(|(_, bytes)| bytes.starts_with(&first_bytes));
        shards.rotate_left(first_index.context("no shard starts with the part's first bytes")?);
        Ok(Self { cluster, content, shards })
    }

    fn find_node(&self, shard_index: usize) -> usize {
        let path = Some(self.shards[shard_index].0.clone());
        self.cluster.list_disks().iter().position(|disk| find_shard_file(disk) == path).unwrap()
    }

    /// Leaves 10 shards without cross-checksums, and returns a client of one remaining node.
    async fn leave_ten_old_shards(&self) -> Result<Client> {
        self.overwrite_shards(self.content, 2)?;
        self.cluster.kill_nodes([10, 11].map(|index| self.find_node(index))).await?;
        Ok(self.cluster.create_node_client(self.find_node(0)))
    }

    /// Changes one block and keeps its checksum valid.
    fn falsify_block(&self, shard_index: usize, stripe_index: usize) -> Result<()> {
        self.falsify_bytes(shard_index, stripe_index * STORED_BLOCK_SIZE + 100 * shard_index)
    }

    fn falsify_bytes(&self, shard_index: usize, offset: usize) -> Result<()> {
        falsify_file(&self.shards[shard_index].0, offset)
    }

    fn overwrite_shards(&self, content: Content, cluster_version: u16) -> Result<()> {
        let ShardFooter { upload, part, .. } = ShardFooter::from_file_tail(&self.shards[0].1)?;
        let identity = PartIdentity::new(upload.id, part.number, part.version);
        let mut encoder = PartEncoder::new(identity).with_cross_checksums(cluster_version >= 3);
        encoder.push_chunk(content.to_bytes());
        for ((path, _), segment) in self.shards.iter().zip(encoder.finish()) {
            let blocks = segment.concat();
            overwrite_file(path, &blocks)?;
        }
        Ok(())
    }

    /// Removes the shards and starts their repair.
    async fn remove_shards(&self, indexes: impl IntoIterator<Item = usize>) -> Result<()> {
        indexes.into_iter().try_for_each(|index| fs::remove_file(&self.shards[index].0))?;
        self.cluster.run_command(&["admin", "repair"]).await.map(drop)
    }

    async fn verify_first_bytes(&self) -> barrow_client::Result<()> {
        self.cluster.create_node_client(0).verify_range(BUCKET, KEY, self.content, 0..100).await
    }

    async fn verify_block(
        &self,
        shard_index: usize,
        stripe_index: usize,
    ) -> barrow_client::Result<()> {
        let start = (stripe_index * STRIPE_SIZE + shard_index * BLOCK_SIZE) as u64;
        let range = start..start + BLOCK_SIZE as u64;
        self.cluster.create_node_client(0).verify_range(BUCKET, KEY, self.content, range).await
    }

    async fn verify_object(&self) -> Result<Value> {
        let name = format!("{BUCKET}/{KEY}");
        let output = self.cluster.try_command(&["admin", "verify", &name, "--json"]).await?;
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    async fn wait_until_restored(&self) -> Result<()> {
        wait_until("all shards have their original bytes", || async {
            let is_restored =
                |(path, bytes): &(_, Vec<u8>)| fs::read(path).is_ok_and(|it| it == *bytes);
            Ok(self.shards.iter().all(is_restored))
        })
        .await?;
        self.cluster.wait_until_healthy().await?;
        assert_eq!(self.verify_object().await?["min_intact_shards"], 12);
        Ok(self.cluster.create_client().verify_object(BUCKET, KEY, self.content).await?)
    }
}

#[tokio::test]
async fn repair_replaces_a_wrong_source_instead_of_copying_its_error() -> Result<()> {
    let fixture = Fixture::new().await?;
    // With 3 shards missing, only the MD5 can tell which of the 9 others is wrong.
    for missing_indexes in [&[0][..], &[1, 9, 11]] {
        fixture.falsify_block(5, 2)?;
        fixture.remove_shards(missing_indexes.iter().copied()).await?;
        fixture.wait_until_restored().await?;
    }
    Ok(())
}

#[tokio::test]
async fn verify_finds_wrong_data_and_parity_shards_and_has_them_repaired() -> Result<()> {
    let fixture = Fixture::new().await?;
    for blocks in [&[(10, 20)][..], &[(0, 3), (4, 3), (8, 3)], &[(1, 0), (2, 7), (7, 17), (9, 24)]]
    {
        blocks.iter().try_for_each(|&(shard, stripe)| fixture.falsify_block(shard, stripe))?;
        let verification = fixture.verify_object().await?;
        assert_eq!(verification["min_intact_shards"], 12 - blocks.len(), "{verification}");
        fixture.wait_until_restored().await?;
    }
    Ok(())
}

#[tokio::test]
async fn verify_locates_three_equal_errors_at_one_offset() -> Result<()> {
    let fixture = Fixture::new().await?;
    let spread_triples = (0..8).map(|step| [step % 3, 3 + step % 4, 7 + step % 5]);
    for triple in (2..12).map(|third_index| [0, 1, third_index]).chain(spread_triples) {
        triple.into_iter().try_for_each(|index| fixture.falsify_bytes(index, 0))?;
        let verification = fixture.verify_object().await?;
        assert_eq!(verification["min_intact_shards"], 9, "{verification}");
        fixture.wait_until_restored().await?;
    }
    Ok(())
}

#[tokio::test]
async fn wrong_shard_is_kept_until_no_stripe_depends_on_its_correct_blocks() -> Result<()> {
    let fixture = Fixture::new().await?;
    fixture.falsify_block(8, 0)?;
    // Stripe 20 keeps 8 intact blocks, including that of the wrong shard.
    for (path, original) in &fixture.shards[..4] {
        let mut bytes = original.clone();
        bytes[20 * STORED_BLOCK_SIZE] ^= 1;
        overwrite_file(path, &bytes)?;
    }
    fixture.verify_object().await?;
    fixture.wait_until_restored().await
}

#[tokio::test]
async fn get_reads_around_a_wrong_shard_and_has_it_repaired() -> Result<()> {
    let fixture = Fixture::new().await?;
    fixture.falsify_block(1, 20)?;
    fixture.cluster.create_node_client(0).verify_object(BUCKET, KEY, fixture.content).await?;
    fixture.falsify_block(0, 0)?;
    // A hedge may outrun the wrong shard, so one read need not notice it.
    let (path, original) = &fixture.shards[0];
    for _ in (0..100).take_while(|_| fs::read(path).is_ok_and(|bytes| bytes != *original)) {
        fixture.verify_first_bytes().await?;
    }
    fixture.wait_until_restored().await
}

#[tokio::test]
async fn range_within_one_block_needs_two_shards_and_is_never_served_wrong() -> Result<()> {
    let fixture = Fixture::new().await?;
    fixture.falsify_block(7, 2)?;
    for index in (1..12).filter(|&index| index != 7) {
        fs::remove_file(&fixture.shards[index].0)?;
    }
    fixture.verify_block(7, 1).await?;
    let error = fixture.verify_block(7, 2).await.unwrap_err();
    assert!(error.get_status().is_some_and(|status| status.is_server_error()), "{error}");
    Ok(())
}

#[tokio::test]
async fn wrong_shard_without_cross_checksums_is_avoided_and_no_other_is_replaced() -> Result<()> {
    let fixture = Fixture::new().await?;
    fixture.overwrite_shards(fixture.content, 2)?;
    fixture.falsify_block(3, 2)?;
    let (path, original) = &fixture.shards[3];
    wait_until("the wrong shard is rebuilt with cross-checksums", || async {
        assert!(fixture.verify_block(3, 2).await.is_ok());
        Ok(fs::read(path).is_ok_and(|bytes| bytes == *original))
    })
    .await?;
    assert_eq!(
        fixture.cluster.get_metrics().await?.sum_values("barrow_disk_corrupt_shards_total"),
        1.0
    );
    Ok(fixture.cluster.create_client().verify_object(BUCKET, KEY, fixture.content).await?)
}

#[tokio::test]
async fn errors_that_cancel_in_the_only_spare_shard_are_not_served() -> Result<()> {
    let fixture = Fixture::with_size(128 * KIB).await?;
    let ShardFooter { upload, part, .. } = ShardFooter::from_file_tail(&fixture.shards[0].1)?;
    // Parity shard 8 has data shard `index` with the coefficient 1 / (8 ^ index).
    let mut wrong_body = fixture.content.to_bytes().to_vec();
    let block_size = wrong_body.len() / 8;
    [1, 2].into_iter().for_each(|index| wrong_body[index * block_size] ^= 8 ^ index as u8);
    let client = fixture.cluster.create_node_client(fixture.find_node(0));
    fixture.cluster.kill_nodes((9..12).map(|index| fixture.find_node(index))).await?;

    let identity = PartIdentity::new(upload.id, part.number, part.version);
    let mut encoder = PartEncoder::new(identity).with_cross_checksums(false);
    encoder.push_chunk(wrong_body.into());
    let segments = encoder.finish();
    for index in [1, 2] {
        overwrite_file(&fixture.shards[index].0, &segments[index].concat())?;
    }
    wait_until("the GET has detected the errors", || async {
        let error = client.get_object(BUCKET, KEY).await.err();
        Ok(error.expect("wrong bytes were served").get_status().map(u16::from) == Some(500))
    })
    .await
}

#[tokio::test]
async fn concurrent_ranges_avoid_a_wrong_shard_among_ten_old_ones() -> Result<()> {
    let fixture = Fixture::new().await?;
    let client = &fixture.leave_ten_old_shards().await?;
    fixture.falsify_block(3, 2)?;
    let request = &Request::for_object(Method::GET, BUCKET, KEY).with_header("range", "bytes=0-99");
    let read_range = async |index: u64| {
        // Some readers must start while others have already excluded the wrong shard.
        tokio::time::sleep(std::time::Duration::from_millis(20 * index)).await;
        client.send_once(request).await.map(|response| response.status.as_u16()).ok()
    };
    let statuses = futures::future::join_all((0..100).map(read_range)).await;
    ensure!(!statuses.contains(&Some(500)) && statuses.contains(&Some(206)), "{statuses:?}");
    Ok(())
}

/// Returns whether an intact range of 10 old shards can be read while another stripe has 7 blocks.
pub async fn read_range_beside_unreadable_stripe() -> Result<bool> {
    let fixture = Fixture::with_size(MIB).await?;
    let client = fixture.leave_ten_old_shards().await?;
    fixture.shards[..3].iter().try_for_each(|(path, _)| overwrite_file(path, b"damaged"))?;
    let start = STRIPE_SIZE as u64;
    match client.verify_range(BUCKET, KEY, fixture.content, start..start + 100).await {
        Err(error) if error.get_status().map(u16::from) == Some(503) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// No reader can tell these files from those of [`read_range_beside_unreadable_stripe`].
#[tokio::test]
async fn three_wrong_shards_that_agree_with_seven_old_ones_are_not_served() -> Result<()> {
    let fixture = Fixture::with_size(MIB).await?;
    let client = fixture.leave_ten_old_shards().await?;
    let mut wrong_body = fixture.content.to_bytes().to_vec();
    wrong_body[STRIPE_SIZE] ^= 1;
    let ShardFooter { upload, part, .. } = ShardFooter::from_file_tail(&fixture.shards[0].1)?;
    let identity = PartIdentity::new(upload.id, part.number, part.version);
    let mut encoder = PartEncoder::new(identity).with_cross_checksums(false);
    encoder.push_chunk(wrong_body.into());
    let segments = encoder.finish();
    let nodes = [0, 8, 9].map(|index| fixture.find_node(index));
    fixture.cluster.kill_nodes(nodes).await?;
    for index in [0, 8, 9] {
        let mut blocks = segments[index].concat();
        // The first block fails its checksum.
        blocks[0] ^= 1;
        overwrite_file(&fixture.shards[index].0, &blocks)?;
    }
    fixture.cluster.start_nodes(nodes).await?;
    let start = STRIPE_SIZE as u64;
    wait_until("a GET has checked the whole part", || async {
        let result = client.verify_range(BUCKET, KEY, fixture.content, start..start + 100).await;
        let error = result.unwrap_err();
        assert!(error.is_retryable(), "{error}");
        let metrics = fixture.cluster.get_metrics().await?;
        Ok(metrics.sum_values("barrow_read_whole_part_checks_total") > 0.0)
    })
    .await
}

#[tokio::test]
async fn shard_whose_read_fails_with_an_io_error_is_rebuilt() -> Result<()> {
    let fixture = Fixture::new().await?;
    let path = &fixture.shards[0].0;
    fs::remove_file(path)?;
    // A link to itself cannot be opened.
    std::os::unix::fs::symlink(path, path)?;
    wait_until("a read has had the shard discarded", || async {
        fixture.verify_first_bytes().await?;
        Ok(!path.is_symlink())
    })
    .await?;
    fixture.wait_until_restored().await
}

#[tokio::test]
async fn part_whose_shards_agree_on_wrong_bytes_is_not_copied() -> Result<()> {
    let fixture = Fixture::new().await?;
    fixture.overwrite_shards(Content::new(2, SIZE), NEWEST_VERSION)?;
    let client = fixture.cluster.create_node_client(0);
    let copy = Request::for_object(Method::PUT, BUCKET, "copy")
        .with_header("x-amz-copy-source", format!("{BUCKET}/{KEY}"));
    // A slow copy reports its error in the body of a 200.
    if let Ok(mut response) = client.send_once(&copy).await {
        while let Ok(Some(_)) = response.read_chunk().await {}
    }
    assert_eq!(
        fixture.cluster.get_metrics().await?.sum_values("barrow_undecodable_parts_total"),
        1.0
    );
    let error = client.get_object(BUCKET, "copy").await.unwrap_err();
    assert_eq!(error.get_status().map(u16::from), Some(404), "{error}");
    Ok(())
}

#[tokio::test]
async fn scrub_finds_wrong_data_and_parity_shards_in_its_first_and_later_passes() -> Result<()> {
    let fixture = Fixture::new().await?;
    for (shard_index, stripe_index) in [(11, 23), (3, 1)] {
        fixture.falsify_block(shard_index, stripe_index)?;
        fixture.cluster.try_command(&["admin", "scrub", "--wait"]).await?;
        fixture.wait_until_restored().await?;
    }
    Ok(())
}

#[tokio::test]
async fn status_reports_a_part_that_cannot_be_decoded() -> Result<()> {
    let fixture @ Fixture { cluster, .. } = &Fixture::with_size(128 * KIB).await?;
    (0..5).try_for_each(|shard_index| fixture.falsify_block(shard_index, 0))?;
    let read_shards = || Vec::from_iter(fixture.shards.iter().map(|it| fs::read(&it.0).ok()));
    let expected_shards = read_shards();
    let output = cluster.try_command(&["admin", "scrub", "--wait"]).await?;
    let errors = String::from_utf8(output.stderr)?;
    ensure!(!output.status.success() && errors.contains("has not verified every file"), "{errors}");

    let is_reported = || async {
        let output = cluster.try_command(&["admin", "at-risk", "--json"]).await?;
        let entry = &serde_json::from_slice::<Value>(&output.stdout)?["objects"][0];
        Ok(entry["availability"] == "unavailable"
            && entry["repair_error"] == "no shards decode to the MD5 of part 1"
            && cluster.get_status().await?["health"] == "at_risk")
    };
    wait_until("the part is reported", is_reported).await?;
    ensure!(cluster.get_holders(BUCKET, KEY).await?.is_empty(), "inspect counts holders");
    cluster.kill_nodes(0..12).await?;
    cluster.start_nodes(0..12).await?;
    wait_until("all disks serve", || async {
        Ok(cluster.get_status().await?["sets"][0]["live_disk_count"] == 12)
    })
    .await?;
    wait_until("the part is reported after a restart", is_reported).await?;
    ensure!(read_shards() == expected_shards, "a shard has changed");

    cluster.create_client().upload_object(BUCKET, KEY, fixture.content, SIZE).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn a_part_with_a_wrong_shard_and_no_spare_is_reported_and_not_rebuilt() -> Result<()> {
    let fixture = Fixture::new().await?;
    fixture.falsify_block(5, 2)?;
    fixture.remove_shards(0..4).await?;
    wait_until("a rebuild has failed", || async {
        Ok(fixture.cluster.get_metrics().await?.sum_values("barrow_undecodable_parts_total") > 0.0)
    })
    .await?;
    fixture.verify_first_bytes().await?;
    let metrics = fixture.cluster.get_metrics().await?;
    assert_eq!(metrics.sum_values("barrow_read_whole_part_checks_total"), 0.0);
    // Block 0 of the stripe is decoded from the wrong block 5.
    for shard_index in [0, 5] {
        let error = fixture.verify_block(shard_index, 2).await.unwrap_err();
        assert_eq!(error.get_status().map(u16::from), Some(500), "{error}");
    }
    let verification = fixture.verify_object().await?;
    assert_eq!(verification["undecodable_parts"], json!([1]), "{verification}");
    assert_eq!(verification["min_intact_shards"], 0);
    let is_present: Vec<_> = fixture.shards.iter().map(|(path, _)| path.exists()).collect();
    assert_eq!(is_present, Vec::from_iter((0..12).map(|index| index >= 4)));
    Ok(())
}

#[tokio::test]
async fn a_register_message_that_is_damaged_in_transit_is_refused() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    // An object of this size is stored in its register.
    let content = Content::new(1, KIB);
    network.damage_next_occurrence(&content.slice(0..16).to_bytes());
    cluster.create_client().put_object(BUCKET, KEY, content).await?;
    wait_until("a node has counted the mismatch", || async {
        Ok(cluster.get_metrics().await?.sum_values("barrow_rpc_checksum_mismatches_total") == 1.0)
    })
    .await?;
    cluster.wait_until_healthy().await?;
    for index in 0..12 {
        cluster.create_node_client(index).verify_object(BUCKET, KEY, content).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_shard_that_is_damaged_in_transit_is_never_committed() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    let content = Content::new(1, MIB);
    // Two shards, because that of the gateway's own disk passes no relay.
    for offset in [100, 100 + STORED_BLOCK_SIZE as u64] {
        network.damage_next_occurrence(&content.slice(offset..offset + 16).to_bytes());
    }
    cluster.create_client().upload_object(BUCKET, KEY, content, MIB).await?;
    wait_until("the master has 12 holders", || async {
        Ok(cluster.get_holders(BUCKET, KEY).await?.len() == 12)
    })
    .await?;
    cluster.run_command(&["admin", "verify", &format!("{BUCKET}/{KEY}")]).await?;
    let metrics = cluster.get_metrics().await?;
    assert!(metrics.sum_values("barrow_disk_corrupt_received_shards_total") >= 1.0);
    assert_eq!(metrics.sum_values("barrow_disk_corrupt_shards_total"), 0.0);
    Ok(())
}
