//! A gateway that is paused at any point of a request.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_gateway::PutRequest;
use barrow_protocol::records::{DeleteRequest, LifecycleRule, WritePolicy};
use barrow_runtime::Host;
use barrow_types::{ObjectKey, Timestamp};
use tokio::time::sleep;

use super::{DAY_MS, LIFECYCLE_DAY, ONE_SET, run_test};
use crate::checks::expiry::create_rule;
use crate::client::{Payload, retry_request, send_request_to};
use crate::wait::wait_until;
use crate::world::World;

/// A healthy round of calls takes up to 8 ms.
const PAUSE_OFFSETS_MS: std::ops::Range<u64> = 0..12;

/// Stores an object through the last node, which no test pauses.
pub(super) async fn put_object(world: &World, key: &ObjectKey) -> Result<()> {
    let request = PutRequest::new(key.clone());
    let send_attempt = async |_| {
        let (request, payload) = (request.clone(), Payload::generate(&world.random));
        let node = world.nodes[world.nodes.len() - 1];
        send_request_to(world, node, async |it| it.put_object(request, payload).await).await
    };
    retry_request(send_attempt).await.map(drop).context("PutObject failed")
}

#[test]
fn clock_reading_from_before_a_pause_or_suspension_dates_no_later_request() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, workload.enable_object_lock().await?);
        let endpoint = world.get_endpoint(world.nodes[0]);
        let (process, set) = (&endpoint.process, endpoint.node.gateway.guess_owner(key, None).set);
        let check_clock = async || {
            let (earliest, time) = (process.get_unix_time_ms(), set.read_clock().await?);
            let lag = Timestamp(earliest).duration_since(time);
            ensure!(lag < Duration::from_secs(1), "the clock of the set is {lag:?} behind");
            Ok(())
        };
        for offset_ms in PAUSE_OFFSETS_MS {
            sleep(LIFECYCLE_DAY).await;
            let set = set.clone();
            let reading = process.run_task(async move { set.read_clock().await });
            sleep(Duration::from_millis(offset_ms)).await;
            process.pause();
            sleep(LIFECYCLE_DAY).await;
            process.resume();
            reading.await;
            check_clock().await?;
        }
        // While a machine is suspended, time passes only on its wall clock.
        for &node in &world.nodes {
            world.get_endpoint(node).process.set_clock_offset(DAY_MS);
        }
        check_clock().await
    })
}

#[test]
fn delayed_delete_marker_does_not_shorten_the_life_of_the_version_that_it_replaces() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, workload.enable_object_lock().await?);
        let rule = LifecycleRule { expiration: None, ..create_rule(4) };
        workload.set_rules(vec![rule]).await?;
        put_object(world, key).await?;
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let object = gateway.open_object(key).await?;

        // The steps of a DeleteObject, with a pause before its swap.
        let bucket = gateway.get_key_bucket(&object.key).await?;
        let policy = &WritePolicy::new(&bucket, object.key.set.read_time_bounds().await?);
        sleep(5 * LIFECYCLE_DAY).await;
        let (request, view) = (&DeleteRequest::default(), &Default::default());
        let deletion =
            object.key.change_record(|it| it.delete_version(request, policy, view, None));
        ensure!(deletion.await?.is_ok_and(|it| it.is_delete_marker));

        sleep(3 * LIFECYCLE_DAY).await;
        gateway.open_version(key, object.version).await?;
        wait_until("the version expires", async || {
            let is_expired = gateway.open_version(key, object.version).await.is_err();
            Ok(is_expired.then_some(()).context("it exists"))
        })
        .await
    })
}
