//! Changes of the cluster between two steps of one status command.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_gateway::{CompleteRequest, ListedPart};
use barrow_protocol::envelope::{DiskCall, Envelope, NodeCall, StreamCall};
use barrow_protocol::messages::{
    AssessStop, ClaimShard, GetNodeStatus, ReadInventory, RiskCursor, SummarizeSet, WriteShard,
};
use barrow_protocol::reports::Health;
use barrow_types::{
    MemberIndex, PartNumber, READ_QUORUM, SetId, UploadId, UploadRef, WRITE_QUORUM,
};
use tokio::time::sleep;

use super::{ONE_SET, delay_calls, delay_method, drop_calls, drop_hints, run_test};
use crate::client::{Payload, send_request_to};
use crate::workload::Workload;
use crate::world::World;

pub(super) const SECOND: Duration = Duration::from_secs(1);

/// Its requests go to the first node, which no test cuts off.
pub(super) struct Upload<'a>(&'a Workload<'a>, pub UploadId);

impl<'a> Upload<'a> {
    pub(super) async fn create(workload: &'a Workload<'a>) -> Result<Self> {
        let (world, name) = (workload.world, workload.keys[0].name.clone());
        let id =
            send_request_to(world, world.nodes[0], async move |it| it.create_upload(&name).await);
        Ok(Self(workload, id.await?))
    }

    pub(super) async fn send_part(
        &self,
        number: PartNumber,
        payload: Payload,
    ) -> Result<ListedPart> {
        let (world, name, id) = (self.0.world, self.0.keys[0].name.clone(), self.1);
        let part = send_request_to(world, world.nodes[0], async move |it| {
            it.upload_part(&name, (id, number), 1, it.open_body(payload, true)).await
        });
        Ok((&part.await?).into())
    }

    pub(super) async fn complete(&self, part: ListedPart) -> Result<()> {
        let request = CompleteRequest::new(self.0.keys[0].name.clone(), self.1, vec![part]);
        let completion = send_request_to(self.0.world, self.0.world.nodes[0], async move |it| {
            it.node.gateway.complete_upload(request).await
        });
        Ok(completion.await.map(drop)?)
    }
}

/// Runs `change` one second after the command has begun.
pub(super) async fn get_health_during(
    Workload { world, .. }: &Workload<'_>,
    change: impl Future<Output = Result<()>>,
) -> Result<Health> {
    let health = send_request_to(world, world.nodes[0], async |it| {
        Ok(it.node.administration.get_cluster_status().await.health)
    });
    let (health, result) = futures::join!(health, async {
        sleep(SECOND).await;
        change.await
    });
    result.and(Ok(health?))
}

fn is_for_members_from(call: &Envelope, first_member: MemberIndex) -> bool {
    call.address.is_some_and(|address| address.member >= first_member)
}

/// Keeps uploads and rebuilds from storing shards on `first_member` and the following members.
pub(super) fn drop_shards_from(world: &World, first_member: MemberIndex) -> usize {
    drop_hints(world);
    drop_calls(world, move |_, call| {
        [WriteShard::METHOD, ClaimShard::METHOD].contains(&call.method)
            && is_for_members_from(call, first_member)
    })
}

pub(super) async fn can_stop_node(
    world: &World,
    node_index: usize,
    min_holders: usize,
) -> Result<bool> {
    let stopping = [world.nodes[node_index]];
    let verdict = send_request_to(world, world.nodes[0], async move |it| {
        Ok(it.node.administration.check_stop(&stopping, min_holders).await.can_stop)
    });
    Ok(verdict.await?)
}

#[test]
fn repeating_a_part_with_nine_shards_does_not_make_the_status_healthy() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (upload, payload) = (Upload::create(workload).await?, workload.generate_payload());
        drop_shards_from(workload.world, 9);
        upload.send_part(1, payload.clone()).await?;
        let repetition = async { upload.send_part(1, payload).await.map(drop) };
        let health = get_health_during(workload, repetition).await?;
        ensure!(health == Health::Degraded, "the status is {health:?} with 9 shards");
        Ok(())
    })
}

#[test]
fn disk_that_returns_during_the_command_must_get_the_objects_that_it_missed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        let (open, completed) = (Upload::create(workload).await?, Upload::create(workload).await?);
        workload.get_status().await?;
        // An upload that cannot be examined keeps the command waiting.
        let open_id = open.1;
        let inventory_rule = drop_calls(world, move |_, call| {
            call.method == ReadInventory::METHOD
                && call.decode_message().is_ok_and(|it: ReadInventory| it.0.id == open_id)
        });
        open.send_part(1, workload.generate_payload()).await?;
        sleep(SECOND).await;
        drop_calls(world, |_, call| call.method == ClaimShard::METHOD);
        drop_hints(world);
        let member_rule = drop_calls(world, |_, call| is_for_members_from(call, 11));
        let part = completed.send_part(1, workload.generate_payload()).await?;
        completed.complete(part).await?;
        let recovery = async {
            world.network.rules.remove_rule(inventory_rule);
            world.network.rules.remove_rule(member_rule);
            Ok(())
        };
        let health = get_health_during(workload, recovery).await?;
        ensure!(health == Health::Degraded, "the status is {health:?} with 11 holders");
        Ok(())
    })
}

#[test]
fn part_that_complete_discards_during_its_examination_is_no_loss() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let upload = Upload::create(workload).await?;
        let listed = upload.send_part(1, workload.generate_payload()).await?;
        upload.send_part(2, workload.generate_payload()).await?;
        workload.get_status().await?;
        upload.send_part(3, workload.generate_payload()).await?;
        let rule = delay_calls(workload.world, |_, call| {
            (call.method == ReadInventory::METHOD && is_for_members_from(call, 7))
                .then_some(2 * SECOND)
        });
        let completion = async {
            workload.world.network.rules.remove_rule(rule);
            upload.complete(listed).await
        };
        let health = get_health_during(workload, completion).await?;
        ensure!(health == Health::Healthy, "the status is {health:?} without a fault");
        Ok(())
    })
}

#[test]
fn survivors_without_a_quorum_list_the_objects_that_the_first_has_missed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, upload) = (workload.world, Upload::create(workload).await?);
        let rule = drop_calls(world, |_, call| !is_for_members_from(call, 1));
        upload.complete(upload.send_part(1, workload.generate_payload()).await?).await?;
        world.nodes.iter().for_each(|&node| world.kill_node(node));
        world.network.rules.remove_rule(rule);
        world.nodes[..7].iter().for_each(|&node| world.start_node(node));
        sleep(5 * SECOND).await;
        let listing = send_request_to(world, world.nodes[0], async |it| {
            let start = RiskCursor::Object(String::new());
            it.node.administration.list_keys_at_risk(SetId(0), start).await
        });
        let listing = listing.await?;
        assert_eq!((listing.page.objects.len(), listing.may_omit_keys), (1, true));
        Ok(())
    })
}

#[test]
fn lost_requests_for_reports_permit_no_healthy_status_and_no_stop() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, upload) = (workload.world, Upload::create(workload).await?);
        workload.get_status().await?;
        drop_shards_from(world, 9);
        upload.send_part(1, workload.generate_payload()).await?;
        drop_calls(world, |_, call| {
            [SummarizeSet::METHOD, AssessStop::METHOD].contains(&call.method)
        });
        let health = workload.get_status().await?.health;
        assert_eq!(
            (health, can_stop_node(world, 1, WRITE_QUORUM).await?),
            (Health::Unknown, false)
        );
        Ok(())
    })
}

#[test]
fn shard_that_a_check_discards_just_before_the_node_reports_does_not_count() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, upload) = (workload.world, Upload::create(workload).await?);
        upload.send_part(1, workload.generate_payload()).await?;
        assert_eq!(workload.get_status().await?.health, Health::Healthy);
        drop_shards_from(world, 11);
        let rule = delay_method(world, GetNodeStatus::METHOD, SECOND.mul_f64(1.5));
        let end_of_check = async {
            world.network.rules.remove_rule(rule);
            // The poll of this second command dates the discard after the start of the first.
            workload.get_status().await?;
            let opening = world.get_endpoint(world.nodes[11]).node.slots[0].get_opening();
            let disk = &opening.context("the disk is closed")?.disk;
            let upload = UploadRef::new(&workload.keys[0].name, upload.1);
            Ok(disk.discard_shard(upload, &disk.get_inventory(upload).await?.committed[0]).await?)
        };
        assert_eq!(get_health_during(workload, end_of_check).await?, Health::Degraded);
        Ok(())
    })
}

#[test]
fn holder_cannot_stop_while_data_is_unreadable_only_because_others_are_down() -> Result<()> {
    [false, true].into_iter().try_for_each(|is_completed| {
        run_test(1, ONE_SET, async |workload| {
            let (world, upload) = (workload.world, Upload::create(workload).await?);
            drop_shards_from(world, 9);
            let part = upload.send_part(1, workload.generate_payload()).await?;
            if is_completed {
                upload.complete(part).await?;
            }
            world.nodes[7..9].iter().for_each(|&node| world.kill_node(node));
            // Repair reports its failures after this time.
            sleep(30 * SECOND).await;
            let can_stop = can_stop_node(world, 1, READ_QUORUM).await?;
            ensure!(!can_stop, "one of 7 live holders can stop with is_completed={is_completed}");
            Ok(())
        })
    })
}
