//! Parts whose shards match their block checksums, but do not give their MD5.

use anyhow::{Context, Result, ensure};
use barrow_disk::{IoClass, UploadFile};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{DiscardWrongShard, RecordDecoding};
use barrow_protocol::reports::{Availability, Health};
use barrow_types::{PartInfo, PartNumber, UploadRef};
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
    let upload = Upload::create(workload).await?;
    let payload = Payload::generate_with_size(&workload.world.random, 8000);
    let part = send_wrong_part(workload, &upload, 1, payload, wrong_count).await?;
    Ok((upload, part))
}

/// Like [`store_wrong_shards`], for the highest part `number` of `upload`.
async fn send_wrong_part(
    workload: &Workload<'_>,
    upload: &Upload<'_>,
    number: PartNumber,
    payload: Payload,
    wrong_count: usize,
) -> Result<PartInfo> {
    let (world, key) = (workload.world, &workload.keys[0].name);
    upload.send_part(number, payload).await?;
    sleep(30 * SECOND).await;
    let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
    let part = gateway.list_parts(key, upload.1).await?.parts.pop().context("no part is listed")?;
    let path = UploadFile::Shard(part.clone()).get_path(UploadRef::new(key, upload.1));
    for (index, drive) in world.sets[0].drives[..wrong_count].iter().enumerate() {
        drive.damage_byte(&path, DamageKind::WrongBlock, |_| 100 * index);
    }
    Ok(part)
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

async fn list_part_numbers(
    workload: &Workload<'_>,
    upload: &Upload<'_>,
) -> Result<Vec<PartNumber>, StoreError> {
    let (world, key) = (workload.world, &workload.keys[0].name);
    let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
    Ok(gateway.list_parts(key, upload.1).await?.parts.iter().map(|part| part.number).collect())
}

/// Checks that ListParts and Complete name `part` in a retryable error.
async fn check_part_is_undecided(
    workload: &Workload<'_>,
    upload: &Upload<'_>,
    part: &PartInfo,
) -> Result<()> {
    let expected = StoreError::UnreadableParts { numbers: vec![part.number] };
    assert_eq!(list_part_numbers(workload, upload).await, Err(expected.clone()));
    let error = upload.complete(part.into()).await.err().context("Complete has succeeded")?;
    assert_eq!(error.downcast_ref(), Some(&expected));
    Ok(())
}

#[test]
fn undecodable_part_is_undecided_while_its_spare_shards_are_absent() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, (upload, part)) = (workload.world, store_wrong_shards(workload, 2).await?);
        world.nodes[9..].iter().for_each(|&node| world.kill_node(node));
        check_reports(workload, &upload, &part).await?;
        check_part_is_undecided(workload, &upload, &part).await?;
        // The members keep their outdated records.
        drop_calls(world, |_, call| call.method == RecordDecoding::METHOD);
        world.nodes[9..].iter().for_each(|&node| world.start_node(node));
        sleep(60 * SECOND).await;
        ensure!(list_part_numbers(workload, &upload).await? == [1]);
        upload.complete((&part).into()).await
    })
}

#[test]
fn undecodable_retry_proves_no_loss_beside_an_intact_attempt() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let upload = Upload::create(workload).await?;
        let payload = Payload::generate_with_size(&workload.world.random, 8000);
        upload.send_part(1, payload.clone()).await?;
        let retry = send_wrong_part(workload, &upload, 1, payload.clone(), 5).await?;
        check_reports(workload, &upload, &retry).await?;
        check_part_is_undecided(workload, &upload, &retry).await?;
        upload.complete(upload.send_part(1, payload).await?).await
    })
}

#[test]
fn every_undecodable_part_of_an_upload_is_reported() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let upload = Upload::create(workload).await?;
        let payload = Payload::generate_with_size(&workload.world.random, 8000);
        for number in 1..=6 {
            let part = send_wrong_part(workload, &upload, number, payload.clone(), 5).await?;
            check_reports(workload, &upload, &part).await?;
        }
        for number in 1..=5 {
            upload.send_part(number, payload.clone()).await?;
        }
        ensure!(workload.get_status().await?.health == Health::AtRisk, "part 6 is not reported");
        ensure!(list_part_numbers(workload, &upload).await? == [1, 2, 3, 4, 5]);
        Ok(())
    })
}

#[test]
fn replaced_undecodable_part_does_not_stop_the_rechecks_of_others() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, (upload, first)) = (workload.world, store_wrong_shards(workload, 5).await?);
        check_reports(workload, &upload, &first).await?;
        let payload = Payload::generate_with_size(&world.random, 8000);
        upload.send_part(1, payload.clone()).await?;
        let second = send_wrong_part(workload, &upload, 2, payload, 1).await?;
        world.nodes[8..].iter().for_each(|&node| world.kill_node(node));
        check_reports(workload, &upload, &second).await?;
        world.nodes[8..].iter().for_each(|&node| world.start_node(node));
        sleep(700 * SECOND).await;
        ensure!(workload.get_status().await?.health == Health::Healthy, "part 2 is still reported");
        Ok(())
    })
}
