//! An upload is idle only while its client could have sent a part.

use std::time::Duration;

use anyhow::{Context, Result};
use barrow_protocol::StoreError;
use tokio::time::sleep;

use super::status::Upload;
use super::{ONE_SET, run_test_with_parameters};
use crate::checks::full_sets::fill_set;
use crate::world::{CAPACITY_BYTES, FULL_DRIVE_FREE_BYTES, Parameters, World};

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

#[test]
fn full_set_expires_only_the_upload_whose_client_has_stopped_retrying() -> Result<()> {
    let set_expiry = |it: &mut Parameters| it.config.garbage.upload_expiry = EXPIRY;
    run_test_with_parameters(1, ONE_SET, set_expiry, async |workload| {
        let send_part = async |upload: &Upload<'_>, number| {
            let result = upload.send_part(number, workload.generate_payload()).await;
            result.map_err(|error| error.downcast::<StoreError>().expect("a gateway's error"))
        };
        let (retried, abandoned) =
            (Upload::create(workload).await?, Upload::create(workload).await?);
        let part = send_part(&retried, 1).await?;
        send_part(&abandoned, 1).await?;
        let set = &workload.world.sets[0];
        fill_set(set, FULL_DRIVE_FREE_BYTES[0]);
        for _ in 0..4 {
            sleep(EXPIRY / 2).await;
            let error = send_part(&retried, 2).await.err();
            assert_eq!(error, Some(StoreError::StorageFull { set: set.id }));
        }
        fill_set(set, CAPACITY_BYTES);
        assert_eq!(send_part(&abandoned, 2).await.err(), Some(StoreError::NoSuchUpload));
        retried.complete(part).await
    })
}
