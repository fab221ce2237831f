//! Parts whose requests or inventories take long.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use barrow_disk::UploadFile;
use barrow_gateway::{CompleteRequest, Gateway, ListedPart};
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{
    ClaimShard, ReadInventory, StoreManifest, StoreRecord, VerifyShard,
};
use barrow_protocol::reports::Availability;
use barrow_protocol::versions::SigningTime;
use barrow_set_client::{Body, BodyError, PartRequest, VerifiedDigests};
use barrow_types::{MemberSet, PartNumber, UploadId, UploadRef};
use bytes::Bytes;
use futures::StreamExt;
use tokio::time::{Instant, sleep};

use super::holder_counts::list_keys_at_risk;
use super::{ONE_SET, delay_method, drop_calls, run_test};
use crate::checks::open_uploads::resume_upload;
use crate::client::{Payload, send_request_to};
use crate::workload::Workload;
use crate::world::{DamageKind, Disruption, Disruptions};

pub(super) const PART_SIZE: usize = 100;

pub(super) async fn create_upload(workload: &Workload<'_>) -> Result<UploadId> {
    // A new cluster reaches its newest version within seconds.
    sleep(Duration::from_mins(1)).await;
    let (world, key) = (workload.world, workload.keys[0].name.clone());
    Ok(send_request_to(world, world.nodes[0], async move |it| it.create_upload(&key).await).await?)
}

pub(super) async fn upload_part(
    workload: &Workload<'_>,
    id: UploadId,
    number: PartNumber,
) -> Result<Payload> {
    let (world, key) = (workload.world, workload.keys[0].name.clone());
    let (payload, now) =
        (Payload::generate_with_size(&world.random, PART_SIZE), world.get_timestamp());
    let body = payload.clone();
    let request = send_request_to(world, world.nodes[1], async move |mut connection| {
        connection.signed_at = Some(now);
        connection.upload_part(&key, (id, number), 1, connection.open_body(body, true)).await
    });
    request.await?;
    Ok(payload)
}

#[test]
fn part_that_is_replaced_between_its_inventories_is_listed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let id = create_upload(workload).await?;
        let first = upload_part(workload, id, 1).await?;
        let (reader, late_nodes) = (world.nodes[0], world.nodes[7..].to_vec());
        world.network.rules.add_rule(move |message| {
            let is_late = message.sender == reader
                && late_nodes.contains(&message.receiver)
                && message.get_envelope().method == ReadInventory::METHOD;
            let request = Disruption::Delay(Duration::from_secs(6));
            is_late.then_some(Disruptions { request, ..Default::default() })
        });
        let gateway = world.get_endpoint(reader).node.gateway.clone();
        let replace_part = async {
            sleep(Duration::from_secs(1)).await;
            upload_part(workload, id, 1).await
        };
        let (listing, second) = futures::join!(gateway.list_parts(key, id), replace_part);
        let listed = listing?.parts.pop().map(|part| part.md5);
        ensure!(
            [Some(first.md5), Some(second?.md5)].contains(&listed),
            "ListParts shows {listed:?}"
        );
        Ok(())
    })
}

#[test]
fn slow_complete_keeps_the_previous_object_once_versioning_is_enabled() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        workload.put_version(false).await?;
        let id = create_upload(workload).await?;
        let payload = upload_part(workload, id, 1).await?;
        let part = ListedPart { number: 1, md5: payload.md5, checksum: None };
        workload.contents.add_multipart(&[payload], Instant::now());
        delay_method(world, StoreManifest::METHOD, Duration::from_secs(20));
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let completion = gateway.complete_upload(CompleteRequest::new(key.clone(), id, vec![part]));
        let enable_versioning = async {
            sleep(Duration::from_secs(1)).await;
            workload.enable_object_lock().await
        };
        let (completion, setting) = futures::join!(completion, enable_versioning);
        setting.and(completion.map_err(Into::into))?;
        let version_count = workload.list_versions().await?.len();
        ensure!(version_count == 2, "the key has {version_count} versions");
        Ok(())
    })
}

/// Returns a gateway, and the Complete of a part that has a bad sector in 5 blocks of one stripe.
async fn upload_unreadable_part(
    workload: &Workload<'_>,
) -> Result<(Arc<Gateway>, UploadId, CompleteRequest)> {
    let (world, key) = (workload.world, &workload.keys[0].name);
    let id = create_upload(workload).await?;
    upload_part(workload, id, 1).await?;
    sleep(Duration::from_secs(1)).await;
    let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
    let (upload, part) =
        (UploadRef::new(key, id), gateway.list_parts(key, id).await?.parts.remove(0));
    let path = UploadFile::Shard(part.clone()).get_path(upload);
    world.sets[0].drives[..5].iter().for_each(|it| it.damage_file(&path, DamageKind::BadSector, 0));
    let set = gateway.guess_owner(key, None).set;
    let request = CompleteRequest::new(key.clone(), id, vec![(&part).into()]);
    set.call_members(MemberSet::ALL, &VerifyShard { upload, part }).count().await;
    Ok((gateway, id, request))
}

#[test]
#[should_panic(expected = "known issue")]
fn upload_can_be_resumed_beside_lasting_bad_sectors() {
    let is_listed = run_test(1, ONE_SET, async |workload| {
        let (gateway, id, _) = upload_unreadable_part(workload).await?;
        sleep(Duration::from_mins(5)).await;
        Ok(gateway.list_parts(&workload.keys[0].name, id).await.is_ok())
    });
    assert!(is_listed.unwrap(), "known issue");
}

#[test]
fn read_errors_on_five_disks_do_not_prove_that_a_part_is_lost() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let key = &workload.keys[0].name;
        let (gateway, id, request) = upload_unreadable_part(workload).await?;
        let errors =
            [gateway.list_parts(key, id).await.err(), gateway.complete_upload(request).await.err()];
        ensure!(
            errors.iter().all(|it| it.as_ref().is_some_and(|it| it.is_transient())),
            "{errors:?}"
        );
        ensure!(
            errors[0].as_ref().is_some_and(|it| it.to_string().contains("parts [1]")),
            "{errors:?}"
        );
        sleep(Duration::from_mins(2)).await;
        ensure!(
            list_keys_at_risk(workload.world).await?[0].availability == Availability::Unavailable
        );
        ensure!(
            resume_upload(workload, &workload.keys[0], id).await?.len() == 1,
            "the new body is not listed"
        );
        Ok(())
    })
}

/// Yields one byte a minute.
struct SlowBody(Payload, usize);

#[async_trait]
impl Body for SlowBody {
    fn get_length(&self) -> u64 {
        self.0.bytes.len() as u64
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError> {
        sleep(Duration::from_mins(1)).await;
        let Self(Payload { bytes, .. }, sent_count) = self;
        *sent_count += 1;
        Ok((*sent_count <= bytes.len()).then(|| bytes.slice(*sent_count - 1..*sent_count)))
    }

    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError> {
        let crc64 = barrow_set_client::Crc64::from_bytes(&self.0.bytes);
        Ok(VerifiedDigests { md5: self.0.md5, checksum: None, crc64 })
    }
}

async fn upload_slow_part(workload: &Workload<'_>, id: UploadId, attempt: u32) -> Result<()> {
    let (world, key) = (workload.world, &workload.keys[0].name);
    let endpoint = world.get_endpoint(world.nodes[0]);
    let body = SlowBody(Payload::generate_with_size(&world.random, 16), 0);
    let mut source = endpoint.admission.create_source(body);
    let request = PartRequest { number: 1, signing_time: SigningTime::Unknown };
    endpoint
        .node
        .gateway
        .upload_part(key, id, request, None, source.create_request(attempt))
        .await?;
    Ok(())
}

#[test]
fn part_that_fills_no_frame_in_a_quarter_of_an_hour_is_stored() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (id, start) = (create_upload(workload).await?, Instant::now());
        upload_slow_part(workload, id, 1).await?;
        ensure!(start.elapsed() > Duration::from_mins(15));
        Ok(())
    })
}

#[test]
fn retry_is_stored_although_every_disk_fails_in_turn_during_its_body() -> Result<()> {
    upload_during_restarts(2)?
}

#[test]
#[should_panic(expected = "known issue")]
fn first_attempt_is_stored_although_every_disk_fails_in_turn_during_its_body() {
    assert!(upload_during_restarts(1).unwrap().is_ok(), "known issue");
}

/// The inner result is that of the part.
fn upload_during_restarts(attempt: u32) -> Result<Result<()>> {
    run_test(1, ONE_SET, async |workload| {
        let (world, id) = (workload.world, create_upload(workload).await?);
        let restart_nodes = async {
            for &node in &world.nodes[1..] {
                world.kill_node(node);
                sleep(Duration::from_secs(30)).await;
                world.start_node(node);
                sleep(Duration::from_secs(30)).await;
            }
        };
        Ok(futures::join!(restart_nodes, upload_slow_part(workload, id, attempt)).1)
    })
}

#[test]
fn first_attempt_with_nine_streams_replaces_a_failed_one_with_a_returned_disk() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, id) = (workload.world, create_upload(workload).await?);
        world.nodes[9..].iter().for_each(|&node| world.kill_node(node));
        let move_fault = async {
            sleep(Duration::from_secs(30)).await;
            world.start_node(world.nodes[9]);
            sleep(Duration::from_secs(30)).await;
            world.kill_node(world.nodes[8]);
        };
        futures::join!(move_fault, upload_slow_part(workload, id, 1)).1
    })
}

#[test]
fn complete_waits_for_the_eighth_shard_of_a_part_while_the_set_has_a_quorum() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, id) = (workload.world, create_upload(workload).await?);
        world.nodes[9..].iter().for_each(|&node| world.kill_node(node));
        let payload = upload_part(workload, id, 1).await?;
        let part = ListedPart { number: 1, md5: payload.md5, checksum: None };
        workload.contents.add_multipart(&[payload], Instant::now());
        let backfill_rule = drop_calls(world, |_, call| call.method == ClaimShard::METHOD);
        world.nodes[9..].iter().for_each(|&node| world.start_node(node));
        sleep(Duration::from_secs(30)).await;
        world.nodes[7..9].iter().for_each(|&node| world.kill_node(node));
        world.network.rules.remove_rule(backfill_rule);

        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let request = CompleteRequest::new(workload.keys[0].name.clone(), id, vec![part]);
        let start_holder = async {
            sleep(Duration::from_secs(14)).await;
            world.start_node(world.nodes[7]);
        };
        futures::join!(gateway.complete_upload(request), start_holder).0?;
        Ok(())
    })
}

#[test]
fn part_is_marked_although_its_holders_restart_and_its_quorum_has_a_gap() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, id) = (workload.world, create_upload(workload).await?);
        let rule = delay_method(world, StoreRecord::METHOD, Duration::from_secs(2));
        let restart_nodes = async {
            sleep(Duration::from_secs(1)).await;
            world.network.rules.remove_rule(rule);
            world.nodes[8..].iter().for_each(|&node| world.kill_node(node));
            sleep(Duration::from_secs(5)).await;
            world.nodes[8..].iter().for_each(|&node| world.start_node(node));
        };
        futures::join!(upload_part(workload, id, 1), restart_nodes).0.map(drop)
    })
}
