//! Members whose node answers every call, but only after more than a second.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_disk::UploadFile;
use barrow_gateway::PutRequest;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::StoreManifest;
use barrow_types::UploadRef;
use tokio::time::{sleep, timeout};

use super::holder_counts::sample_status;
use super::status::{SECOND, Upload};
use super::{ONE_SET, delay_method, drop_hints, run_test};
use crate::client::{Payload, send_request_to};
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions, World};

const REPLY_DELAYS: [Duration; 2] = [Duration::from_millis(1200), Duration::from_millis(2500)];

/// Delays the replies of the nodes from `first_index` on to the other nodes.
fn delay_replies_from(world: &World, first_index: usize, delay: Duration) -> usize {
    let late_nodes = world.nodes[first_index..].to_vec();
    world.network.rules.add_rule(move |message| {
        let is_late =
            late_nodes.contains(&message.receiver) && !late_nodes.contains(&message.sender);
        is_late.then_some(Disruptions { reply: Disruption::Delay(delay), ..Default::default() })
    })
}

/// Runs `request` while another upload gets parts, which keeps backfill away from the late members.
async fn run_beside_parts<T>(
    workload: &Workload<'_>,
    request: impl Future<Output = Result<T>>,
) -> Result<T> {
    let upload = Upload::create(workload).await?;
    let send_parts = async {
        for number in 1.. {
            _ = upload.send_part(number, Payload::from_bytes(vec![0; 100])).await;
            sleep(SECOND / 2).await;
        }
    };
    tokio::select! {
        biased;
        result = timeout(2 * 60 * SECOND, request) => result.context("the request has no answer")?,
        () = send_parts => unreachable!("the timeout ends first"),
    }
}

#[test]
fn complete_rebuilds_its_ninth_holder_on_a_late_member() -> Result<()> {
    REPLY_DELAYS.into_iter().try_for_each(|delay| {
        run_test(1, ONE_SET, async |workload| {
            // A new cluster reaches the version that has hints within seconds.
            sleep(60 * SECOND).await;
            let (world, upload) = (workload.world, Upload::create(workload).await?);
            delay_replies_from(world, 9, delay);
            run_beside_parts(workload, async {
                sleep(15 * SECOND).await;
                let part = upload.send_part(1, Payload::from_bytes(vec![1; 100])).await?;
                // The restart discards the gateway's hints.
                world.restart_node(world.nodes[0]);
                world.kill_node(world.nodes[8]);
                sleep(30 * SECOND).await;
                upload.complete(part).await
            })
            .await
        })
        .with_context(|| format!("delay={delay:?}"))
    })
}

#[test]
fn backfill_gives_a_late_member_its_shard_while_no_client_writes() -> Result<()> {
    REPLY_DELAYS.into_iter().try_for_each(|delay| {
        run_test(1, ONE_SET, async |workload| {
            let (world, upload) = (workload.world, Upload::create(workload).await?);
            drop_hints(world);
            world.kill_node(world.nodes[11]);
            upload.send_part(1, Payload::from_bytes(vec![1; 100])).await?;
            let key = &workload.keys[0].name;
            let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
            let part = gateway.list_parts(key, upload.1).await?.parts.remove(0);
            let path = UploadFile::Shard(part).get_path(UploadRef::new(key, upload.1));
            delay_replies_from(world, 11, delay);
            world.start_node(world.nodes[11]);
            sleep(90 * SECOND).await;
            ensure!(
                world.sets[0].find_copies(&path).len() == 12,
                "the late member lacks its shard"
            );
            Ok(())
        })
        .with_context(|| format!("delay={delay:?}"))
    })
}

#[test]
fn put_object_replaces_a_lost_holder_with_a_late_member() -> Result<()> {
    REPLY_DELAYS.into_iter().try_for_each(|delay| {
        run_test(1, ONE_SET, async |workload| {
            sleep(60 * SECOND).await;
            let (world, request) = (workload.world, PutRequest::new(workload.keys[0].name.clone()));
            let rule = delay_method(world, StoreManifest::METHOD, 5 * SECOND);
            delay_replies_from(world, 9, delay);
            let payload = Payload::generate_with_size(&world.random, 100_000);
            run_beside_parts(workload, async {
                sleep(15 * SECOND).await;
                let put_object = send_request_to(world, world.nodes[0], async |it| {
                    it.put_object(request, payload).await
                });
                let kill_holder = async {
                    sleep(3 * SECOND).await;
                    world.network.rules.remove_rule(rule);
                    world.kill_node(world.nodes[8]);
                };
                Ok(futures::join!(put_object, kill_holder).0.map(drop)?)
            })
            .await
        })
        .with_context(|| format!("delay={delay:?}"))
    })
}

#[test]
fn status_names_a_node_only_while_it_stays_late_under_write_load() -> Result<()> {
    REPLY_DELAYS.into_iter().try_for_each(|delay| {
        run_test(1, ONE_SET, async |workload| {
            let world = workload.world;
            let list_late_nodes = async || {
                let nodes = sample_status(world).await?.nodes.into_iter();
                anyhow::Ok(BTreeSet::from_iter(nodes.flat_map(|node| node.late_nodes)))
            };
            let expected = BTreeSet::from([sample_status(world).await?.nodes[11].name.clone()]);
            let rule = delay_replies_from(world, 11, delay);
            run_beside_parts(workload, async {
                sleep(10 * SECOND).await;
                ensure!(list_late_nodes().await?.is_empty(), "a short delay is named");
                sleep(30 * SECOND).await;
                let names = list_late_nodes().await?;
                ensure!(names == expected, "status names {names:?}");
                world.network.rules.remove_rule(rule);
                sleep(30 * SECOND).await;
                ensure!(list_late_nodes().await?.is_empty(), "the node is still named");
                Ok(())
            })
            .await
        })
        .with_context(|| format!("delay={delay:?}"))
    })
}
