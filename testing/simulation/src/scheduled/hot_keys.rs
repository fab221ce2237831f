//! Many nodes that change one key while each round is slow.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::Propose;
use futures::future::try_join_all;

use super::{ONE_SET, delay_method, run_test};
use crate::client::send_request_to;
use crate::operations::settings::Setting;
use crate::wait::wait_until;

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
