//! An upload is idle only while its client could have sent a part.

use std::time::Duration;

use anyhow::{Context, Result};
use barrow_protocol::StoreError;
use tokio::time::sleep;

use super::status::Upload;
use super::{ONE_SET, run_test_with_parameters};
use crate::world::{Parameters, World};

const EXPIRY: Duration = Duration::from_mins(3);

/// `set_outage` begins or ends the outage of one member.
fn run_with_outage(set_outage: fn(&World, usize, bool)) -> Result<()> {
    let set_expiry = |it: &mut Parameters| it.config.garbage.upload_expiry = EXPIRY;
    run_test_with_parameters(1, ONE_SET, set_expiry, async |workload| {
        let (world, upload) = (workload.world, Upload::create(workload).await?);
        upload.send_part(1, workload.generate_payload()).await?;
        (8..12).for_each(|member| set_outage(world, member, true));
        sleep(2 * EXPIRY).await;
        (8..12).for_each(|member| set_outage(world, member, false));
        sleep(EXPIRY / 2).await;
        upload.send_part(2, workload.generate_payload()).await.context("after the outage")?;

        sleep(2 * EXPIRY).await;
        let error = upload.send_part(3, workload.generate_payload()).await.err();
        assert_eq!(error.and_then(|it| it.downcast().ok()), Some(StoreError::NoSuchUpload));
        Ok(())
    })
}

#[test]
fn time_without_a_write_quorum_does_not_expire_an_upload() -> Result<()> {
    run_with_outage(|world, member, is_out| match is_out {
        true => world.kill_node(world.nodes[member]),
        false => world.start_node(world.nodes[member]),
    })
}

#[test]
fn time_with_four_disks_that_cannot_store_does_not_expire_an_upload() -> Result<()> {
    run_with_outage(|world, member, is_out| {
        let directory = is_out.then(|| "tmp".to_owned());
        world.sets[0].drives[member].change_faults(|it| it.unreadable_directory = directory);
    })
}
