//! An upload is idle only while its client could have sent a part.

use std::time::Duration;

use anyhow::{Context, Result};
use barrow_protocol::StoreError;
use tokio::time::sleep;

use super::status::Upload;
use super::{ONE_SET, run_test_with_parameters};
use crate::world::Parameters;

const EXPIRY: Duration = Duration::from_mins(3);

#[test]
fn time_without_a_write_quorum_does_not_expire_an_upload() -> Result<()> {
    let set_expiry = |it: &mut Parameters| it.config.garbage.upload_expiry = EXPIRY;
    run_test_with_parameters(1, ONE_SET, set_expiry, async |workload| {
        let (world, upload) = (workload.world, Upload::create(workload).await?);
        upload.send_part(1, workload.generate_payload()).await?;
        world.nodes[8..].iter().for_each(|&node| world.kill_node(node));
        sleep(2 * EXPIRY).await;
        world.nodes[8..].iter().for_each(|&node| world.start_node(node));
        sleep(EXPIRY / 2).await;
        upload.send_part(2, workload.generate_payload()).await.context("after the outage")?;

        sleep(2 * EXPIRY).await;
        let error = upload.send_part(3, workload.generate_payload()).await.err();
        assert_eq!(error.and_then(|it| it.downcast().ok()), Some(StoreError::NoSuchUpload));
        Ok(())
    })
}
