//! What `verify` and `inspect` count.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::PutRequest;
use tokio::time::sleep;

use super::{ONE_SET, run_test};
use crate::client::{Payload, send_request_to};
use crate::workload::Workload;

const SETTLING_TIME: Duration = Duration::from_secs(30);

/// Returns the holders that `inspect` and `verify` report for a new inline object.
async fn count_holders_of_new_object(workload: &Workload<'_>) -> Result<[usize; 2]> {
    let (world, key) = (workload.world, workload.keys[0].name.clone());
    let (node, request) = (world.nodes[11], PutRequest::new(key.clone()));
    let payload = Payload::generate_with_size(&world.random, 100);
    send_request_to(world, node, async |it| it.put_object(request, payload).await).await?;
    sleep(SETTLING_TIME).await;
    let counts = send_request_to(world, node, async move |it| {
        let inspection = it.node.administration.inspect_object(&key, None).await?;
        assert!(inspection.is_inline);
        let verification = it.node.administration.verify_object(&key, None).await?;
        Ok([inspection.holders.len(), verification.min_intact_shards])
    });
    Ok(counts.await?)
}

#[test]
fn disks_that_missed_an_inline_object_are_not_counted() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        ensure!(count_holders_of_new_object(workload).await? == [12; 2]);
        for drive in &workload.world.sets[0].drives[..3] {
            drive.change_faults(|it| it.is_read_only = true);
        }
        ensure!(count_holders_of_new_object(workload).await? == [9; 2]);
        Ok(())
    })
}
