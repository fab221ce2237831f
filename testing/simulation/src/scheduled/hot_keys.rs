//! Many nodes that change one key at once.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_gateway::PutRequest;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::Propose;
use barrow_protocol::records::{ETagPattern, MAX_UPLOADS_PER_KEY, WriteConditions};
use futures::future::try_join_all;

use super::{ONE_SET, delay_method, run_test, run_test_with_parameters};
use crate::client::{Payload, send_request_to};
use crate::operations::settings::Setting;
use crate::wait::wait_until;
use crate::world::Parameters;

const CHANGES_PER_NODE: usize = 10;

#[test]
fn every_writer_of_a_versioned_key_succeeds_at_its_first_attempt() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        workload.store_setting(Setting::IsVersioningEnabled(true)).await?;
        workload.put_version(false).await?;
        wait_until("every node writes version 4", async || {
            let get_version =
                |&node| world.get_endpoint(node).node.cluster.versions.get_write_version();
            let oldest = world.nodes.iter().map(get_version).min();
            Ok(oldest.filter(|&version| version >= 4).context("one writes an older version"))
        })
        .await?;
        delay_method(world, Propose::METHOD, Duration::from_millis(200));
        let writers = world.nodes.iter().map(async |&node| {
            for _ in 0..CHANGES_PER_NODE {
                let key = key.clone();
                send_request_to(world, node, async move |connection| {
                    connection.node.gateway.delete_object(&key, &Default::default(), None).await
                })
                .await?;
            }
            anyhow::Ok(())
        });
        try_join_all(writers).await?;
        let version_count = workload.list_versions().await?.len();
        ensure!(
            version_count == 1 + world.nodes.len() * CHANGES_PER_NODE,
            "{version_count} versions"
        );
        Ok(())
    })
}

#[test]
fn concurrent_identical_puts_do_not_outdate_each_other() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let payload = Payload::generate(&world.random);
        let send_put = async |&node| {
            let conditions =
                WriteConditions { if_none_match: Some(ETagPattern::Any), ..Default::default() };
            let request = PutRequest {
                conditions,
                replaces_identical_object: true,
                ..PutRequest::new(key.clone())
            };
            let payload = payload.clone();
            send_request_to(world, node, async |it| it.put_object(request, payload).await).await
        };
        send_put(&world.nodes[0]).await?;
        delay_method(world, Propose::METHOD, Duration::from_millis(100));
        try_join_all(world.nodes.iter().map(&send_put)).await?;
        Ok(())
    })
}

#[test]
fn puts_that_crashes_have_interrupted_do_not_block_their_key() -> Result<()> {
    let delay_sweeps =
        |it: &mut Parameters| it.config.garbage.sweep_interval = Duration::from_hours(1);
    run_test_with_parameters(1, ONE_SET, delay_sweeps, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let (node, now) = (world.nodes[0], world.get_timestamp());
        let gateway = world.get_endpoint(node).node.gateway.clone();
        let begin_puts = gateway.change_key(key, |record| {
            (0..MAX_UPLOADS_PER_KEY as u64)
                .all(|nonce| record.begin_put(key, nonce, now, node, &Default::default()).is_ok())
        });
        ensure!(begin_puts.await?.1);
        workload.put_version(false).await
    })
}
