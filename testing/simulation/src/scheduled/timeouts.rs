//! Requests that wait for a set of which 4 nodes are silent.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_admission::Limits;
use barrow_gateway::{PutRequest, WriteError};
use tokio::time::Instant;

use super::{ONE_SET, run_test};
use crate::client::{Payload, create_deadlines, send_request_to};
use crate::world::World;
use crate::world::admission::CheckedAdmission;

fn pause_four_nodes(world: &World) {
    world.nodes[8..].iter().for_each(|&node| world.get_endpoint(node).process.pause());
}

#[test]
fn create_is_refused_at_its_deadline() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        pause_four_nodes(world);
        let (start, deadlines) = (Instant::now(), create_deadlines(Duration::from_secs(25)));
        let result =
            gateway.create_upload(key, Default::default(), None, "client", deadlines, None).await;
        ensure!(result.as_ref().is_err_and(|error| error.is_transient()), "{result:?}");
        ensure!(start.elapsed().as_secs() == 25, "Create took {:?}", start.elapsed());
        Ok(())
    })
}

#[test]
fn put_object_that_has_a_permit_is_refused_at_its_queue_timeout() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, workload.keys[0].name.clone());
        let endpoint = world.get_endpoint(world.nodes[0]);
        let limits = Limits { permits: 1, queue_limit: 1, queue_timeout: Duration::from_secs(5) };
        let admission = CheckedAdmission::new(limits, endpoint.process.clone());
        let payload = Payload::generate_with_size(&world.random, 1 << 16);
        let body =
            send_request_to(world, world.nodes[0], async |it| Ok(it.open_body(payload, true)));
        let mut source = admission.create_source(body.await?);
        pause_four_nodes(world);
        let (start, request) = (Instant::now(), source.create_request(1));
        let result = endpoint.node.gateway.put_object(PutRequest::new(key), request).await;
        ensure!(matches!(result, Err(WriteError::Refused { .. })), "{result:?}");
        ensure!(start.elapsed().as_secs() == 5, "PutObject took {:?}", start.elapsed());
        admission.check_idle()
    })
}
