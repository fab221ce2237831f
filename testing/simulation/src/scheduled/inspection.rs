//! What `verify` and `inspect` count.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::PutRequest;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::ReadCopies;
use barrow_protocol::records::DeleteRequest;
use tokio::time::sleep;

use super::{ONE_SET, delay_calls, run_test};
use crate::client::{Payload, send_request_to};
use crate::workload::Workload;

const SETTLING_TIME: Duration = Duration::from_secs(30);

/// Returns the holders that `inspect` and `verify` report `delay` after an inline object's PutObject.
async fn count_holders_of_new_object(
    workload: &Workload<'_>,
    delay: Duration,
) -> Result<[usize; 2]> {
    let (world, key) = (workload.world, workload.keys[0].name.clone());
    let (node, request) = (world.nodes[11], PutRequest::new(key.clone()));
    let payload = Payload::generate_with_size(&world.random, 100);
    send_request_to(world, node, async |it| it.put_object(request, payload).await).await?;
    sleep(delay).await;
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
        ensure!(count_holders_of_new_object(workload, SETTLING_TIME).await? == [12; 2]);
        for drive in &workload.world.sets[0].drives[..3] {
            drive.change_faults(|it| it.is_read_only = true);
        }
        ensure!(count_holders_of_new_object(workload, SETTLING_TIME).await? == [9; 2]);
        Ok(())
    })
}

#[test]
fn version_that_moves_between_its_registers_is_counted() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, workload.enable_object_lock().await?);
        ensure!(count_holders_of_new_object(workload, Duration::ZERO).await? == [12; 2]);
        let node = &world.get_endpoint(world.nodes[0]).node;
        let version = node.gateway.open_object(key).await?.version;
        let marker = node.gateway.delete_object(key, &Default::default(), None).await?.version;
        sleep(SETTLING_TIME).await;
        // The version becomes current between the reads of its two registers.
        let register = node.gateway.open_version(key, version).await?;
        let register = register.key.get_upload_ref(register.info.upload_id).get_version_register();
        delay_calls(world, move |_, call| {
            let is_delayed = call.method == ReadCopies::METHOD
                && call.decode_message().is_ok_and(|it: ReadCopies| it.0 == [register]);
            is_delayed.then_some(Duration::from_millis(1500))
        });
        let remove_marker = async {
            sleep(Duration::from_millis(500)).await;
            let request = DeleteRequest { version: marker, ..Default::default() };
            node.gateway.delete_object(key, &request, None).await
        };
        let (verification, _) =
            futures::try_join!(node.administration.verify_object(key, version), remove_marker)?;
        ensure!(verification.min_intact_shards == 12);
        Ok(())
    })
}
