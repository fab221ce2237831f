//! One node's wrong clock, against retention and expiry.

use anyhow::Result;
use barrow_gateway::PutRequest;
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    DefaultRetention, DeleteRequest, LifecycleRule, ObjectLockSettings, RetentionPeriod,
};
use barrow_types::{ObjectKey, RetentionMode};
use tokio::time::sleep;

use super::{DAY_MS, create_rule, set_rules, start_clients};
use crate::convergence::wait_until;
use crate::workload::Workload;
use crate::workload::client::{Payload, send_request_to};
use crate::world::{LIFECYCLE_DAY, World};

/// Returns a cluster in which each node has 4 members of the set, the most that one can have.
fn start_three_nodes() -> Result<World> {
    (0..)
        .map(World::start_cluster)
        .find(|it| it.as_ref().is_ok_and(|it| it.nodes.len() == 3))
        .unwrap()
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_neither_ends_a_retention_nor_expires_anything() -> Result<()> {
    let world = &start_three_nodes()?;
    let workload = &Workload::new(world);
    let clients = &start_clients(workload).await?;
    // The first node has the member that applies the rules.
    let (node, bucket) = (world.sets[0].get_node(0), &clients.key.bucket);
    let endpoint = world.get_endpoint(node);
    let gateway = &endpoint.node.gateway;
    let put_object = async |name: &str| {
        let request = PutRequest {
            key: ObjectKey::new(bucket, name),
            attributes: Default::default(),
            conditions: Default::default(),
            invocation: None,
            accepts_identical_object: false,
        };
        let payload = Payload::generate(&world.random);
        let put = async || {
            let (request, payload) = (request.clone(), payload.clone());
            let reply =
                send_request_to(world, node, async |it| it.put_object(request, payload).await);
            Ok(reply.await.map_err(Into::into))
        };
        wait_until("the object is stored", put).await.map(|object| object.version)
    };
    let rule = LifecycleRule { prefix: "aging".into(), ..create_rule(100) };
    set_rules(clients, vec![rule]).await?;

    endpoint.process.set_clock_offset(-3650 * DAY_MS);
    let (aging, locked) = (&ObjectKey::new(bucket, "aging"), &ObjectKey::new(bucket, "locked"));
    let versions = [put_object("aging").await?, put_object("aging").await?];
    let upload = gateway.create_upload(aging, Default::default(), None, "client").await?;
    let default =
        DefaultRetention { mode: RetentionMode::Compliance, period: RetentionPeriod::Days(1) };
    let lock = ObjectLockSettings { default_retention: Some(default) };
    gateway.change_bucket_settings(bucket, None, |settings| settings.set_object_lock(lock)).await?;
    let version = put_object("locked").await?;
    let deletion = &DeleteRequest { version, bypasses_governance: true, ..Default::default() };

    for offset_days in [0, 3650] {
        endpoint.process.set_clock_offset(offset_days * DAY_MS);
        sleep(2 * LIFECYCLE_DAY).await;
        assert_eq!(gateway.delete_object(locked, deletion, None).await, Err(StoreError::Locked));
        gateway.open_version(aging, versions[0]).await?;
        assert_eq!(gateway.open_object(aging).await?.version, versions[1]);
        gateway.open_upload(aging, upload).await?;
    }

    // The time does pass once most clocks say so.
    for &node in &world.nodes[1..] {
        world.get_endpoint(node).process.set_clock_offset(2 * DAY_MS);
    }
    sleep(2 * LIFECYCLE_DAY).await;
    gateway.delete_object(locked, deletion, None).await?;
    assert_eq!(
        gateway.open_version(aging, versions[0]).await.err(),
        Some(StoreError::NoSuchVersion)
    );
    assert_eq!(gateway.open_object(aging).await.err(), Some(StoreError::NoSuchKey));
    assert_eq!(gateway.open_upload(aging, upload).await.err(), Some(StoreError::NoSuchUpload));
    Ok(())
}
