//! Parts whose shards match their block checksums, but do not give their MD5.

use anyhow::{Context, Result, ensure};
use barrow_disk::{IoClass, UploadFile};
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::DiscardWrongShard;
use barrow_protocol::reports::{Availability, Health};
use barrow_types::{PartInfo, UploadRef};
use tokio::time::sleep;

use super::holder_counts::list_keys_at_risk;
use super::status::{SECOND, Upload};
use super::{ONE_SET, drop_calls, run_test};
use crate::client::Payload;
use crate::workload::Workload;
use crate::world::DamageKind;

/// Uploads a part, and makes its shards on the first `wrong_count` members wrong.
async fn store_wrong_shards<'a>(
    workload: &'a Workload<'a>,
    wrong_count: usize,
) -> Result<(Upload<'a>, PartInfo)> {
    let (world, key) = (workload.world, &workload.keys[0].name);
    let upload = Upload::create(workload).await?;
    upload.send_part(1, Payload::generate_with_size(&world.random, 8000)).await?;
    sleep(30 * SECOND).await;
    let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
    let part = gateway.list_parts(key, upload.1).await?.parts.remove(0);
    let path = UploadFile::Shard(part.clone()).get_path(UploadRef::new(key, upload.1));
    for (index, drive) in world.sets[0].drives[..wrong_count].iter().enumerate() {
        drive.damage_byte(&path, DamageKind::WrongBlock, |_| 100 * index);
    }
    Ok((upload, part))
}

/// Decodes `part`, and checks that status and `at-risk` report the failure.
async fn check_reports(
    workload: &Workload<'_>,
    upload: &Upload<'_>,
    part: &PartInfo,
) -> Result<()> {
    let (world, key) = (workload.world, &workload.keys[0].name);
    let set = world.get_endpoint(world.nodes[0]).node.gateway.guess_owner(key, None).set;
    let upload = UploadRef::new(key, upload.1);
    ensure!(set.discard_wrong_shards(upload, part, IoClass::Client).await?.is_none());
    sleep(60 * SECOND).await;
    ensure!(workload.get_status().await?.health == Health::AtRisk);
    let entry = list_keys_at_risk(world).await?.pop().context("no key is at risk")?;
    ensure!(entry.availability == Availability::Unavailable && entry.has_undecodable_part());
    Ok(())
}

async fn check_records_are_empty(workload: &Workload<'_>) -> Result<()> {
    sleep(700 * SECOND).await;
    for &node in &workload.world.nodes {
        let opening = workload.world.get_endpoint(node).node.slots[0].get_opening();
        ensure!(opening.context("the disk is closed")?.disk.list_undecodable_parts().is_empty());
    }
    ensure!(workload.get_status().await?.health == Health::Healthy);
    Ok(())
}

#[test]
fn undecodable_object_is_repaired_when_its_spare_shards_return() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, (upload, part)) = (workload.world, store_wrong_shards(workload, 1).await?);
        upload.complete((&part).into()).await?;
        world.nodes[8..].iter().for_each(|&node| world.kill_node(node));
        check_reports(workload, &upload, &part).await?;
        world.nodes[8..].iter().for_each(|&node| world.start_node(node));
        check_records_are_empty(workload).await
    })
}

#[test]
fn undecodable_part_of_an_open_upload_is_reported_until_it_is_replaced() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (upload, part) = store_wrong_shards(workload, 5).await?;
        check_reports(workload, &upload, &part).await?;
        let replacement = upload.send_part(1, workload.generate_payload()).await?;
        ensure!(workload.get_status().await?.health == Health::Healthy);
        upload.complete(replacement).await?;
        ensure!(workload.get_status().await?.health == Health::Healthy);
        check_records_are_empty(workload).await
    })
}

#[test]
fn wrong_shard_that_its_diagnosis_could_not_discard_is_repaired_later() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let (upload, part) = store_wrong_shards(workload, 1).await?;
        upload.complete((&part).into()).await?;
        let set = world.get_endpoint(world.nodes[1]).node.gateway.guess_owner(key, None).set;
        let upload = UploadRef::new(key, upload.1);
        let rule = drop_calls(world, |_, call| call.method == DiscardWrongShard::METHOD);
        set.discard_wrong_shards(upload, &part, IoClass::Client).await?;
        let (drive, path) = (&world.sets[0].drives[0], UploadFile::Shard(part).get_path(upload));
        ensure!(!drive.has_intact_file(&path));
        world.network.rules.remove_rule(rule);
        sleep(60 * SECOND).await;
        ensure!(drive.has_intact_file(&path), "the wrong shard was forgotten");
        Ok(())
    })
}
