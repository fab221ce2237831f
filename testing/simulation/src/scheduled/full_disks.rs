//! A set with two full disks.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::StoreError;
use tokio::time::sleep;

use super::{ONE_SET, delay_calls, run_test};
use crate::checks::full_sets::SPACE_CHECK_DELAY;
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
