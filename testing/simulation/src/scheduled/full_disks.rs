//! Sets with full disks.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::CompleteRequest;
use barrow_protocol::StoreError;
use barrow_protocol::envelope::{DiskCall, StreamCall};
use barrow_protocol::messages::{ClaimShard, WriteShard};
use tokio::time::sleep;

use super::status::Upload;
use super::{ONE_SET, delay_calls, drop_calls, drop_hints, run_test};
use crate::checks::full_sets::{SPACE_CHECK_DELAY, fill_set};
use crate::client::send_request_to;
use crate::world::{CAPACITY_BYTES, FULL_DRIVE_FREE_BYTES};

#[test]
fn full_disks_count_although_their_replies_are_late() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        for drive in &world.sets[0].drives[..2] {
            drive.change_faults(|it| it.used_bytes = CAPACITY_BYTES - FULL_DRIVE_FREE_BYTES[0]);
        }
        sleep(SPACE_CHECK_DELAY).await;
        for delay in [0, 300].map(Duration::from_millis) {
            let rule =
                delay_calls(world, move |_, call| (call.address?.member < 2).then_some(delay));
            let key = workload.keys[0].name.clone();
            let result = send_request_to(world, world.nodes[5], async move |it| {
                it.create_upload(&key).await
            })
            .await;
            world.network.rules.remove_rule(rule);
            ensure!(
                matches!(result, Err(StoreError::StorageFull { .. })),
                "delay={delay:?}: {result:?}"
            );
        }
        Ok(())
    })
}

#[test]
fn full_set_completes_an_upload_whose_parts_are_on_different_disks() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, upload) = (workload.world, Upload::create(workload).await?);
        let claim_rule = drop_calls(world, |_, call| call.method == ClaimShard::METHOD);
        drop_hints(world);
        let mut parts = Vec::new();
        workload.fixed_payload_size.set(800 << 10);
        for (number, skipped_members) in [(1, 0..3), (2, 0..3), (3, 3..6), (4, 3..6)] {
            let rule = drop_calls(world, move |_, call| {
                call.method == WriteShard::METHOD
                    && call.address.is_some_and(|it| skipped_members.contains(&it.member))
            });
            parts.push(upload.send_part(number, workload.generate_payload()).await?);
            sleep(Duration::from_mins(1)).await;
            world.network.rules.remove_rule(rule);
        }
        // One of the two missing shards of 100 KiB fits above 9/16 of the reserve.
        fill_set(&world.sets[0], (576 << 20) + (150 << 10));
        sleep(SPACE_CHECK_DELAY).await;
        world.network.rules.remove_rule(claim_rule);
        let complete_upload = async || {
            let request = CompleteRequest {
                min_part_size: 0,
                ..CompleteRequest::new(workload.keys[0].name.clone(), upload.1, parts.clone())
            };
            send_request_to(world, world.nodes[0], async move |it| {
                it.node.gateway.complete_upload(request).await
            })
            .await
        };
        let result = complete_upload().await;
        ensure!(result.as_ref().is_err_and(StoreError::is_transient), "{result:?}");
        let paths = world.sets[0].drives.iter().flat_map(|drive| drive.list_files().into_keys());
        let shard_count = paths.filter(|path| path.ends_with(".shard")).count();
        ensure!(shard_count == 36, "the failed Complete has left shard_count={shard_count}");

        fill_set(&world.sets[0], FULL_DRIVE_FREE_BYTES[0]);
        sleep(SPACE_CHECK_DELAY).await;
        Ok(complete_upload().await.map(drop)?)
    })
}
