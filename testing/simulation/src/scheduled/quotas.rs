//! The share of a quota on a set that is down, unreachable or restarting.

use std::time::Duration;

use anyhow::{Result, anyhow};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::{DiskCall, NodeCall};
use barrow_protocol::messages::{ReadInventory, ReportQuotaUsage};
use barrow_types::{NodeId, SetId};
use tokio::time::sleep;

use super::status::{SECOND, Upload};
use super::{ONE_SET, drop_calls, run_test};
use crate::operations::membership::expand_cluster;
use crate::wait::wait_until;
use crate::world::{Disruption, Disruptions, Snapshot};

const REPORT_TIME: Duration = Duration::from_secs(30);

#[test]
fn restart_of_all_nodes_omits_no_usage_of_a_set_that_stays_down() -> Result<()> {
    run_test(1, &[(4, 3); 2], async |workload| {
        let (world, bucket) = (workload.world, &workload.keys[0].name.bucket);
        let (first_nodes, added_nodes) = &(0..8).map(NodeId).partition::<Vec<_>, _>(|it| it.0 < 4);
        let get_gateway = |node| world.get_endpoint(node).node.gateway.clone();
        let restart_added_nodes = async || {
            added_nodes.iter().for_each(|&node| world.kill_node(node));
            added_nodes.iter().for_each(|&node| world.start_node(node));
            sleep(REPORT_TIME).await;
            get_gateway(added_nodes[0])
        };
        // Only set 0 has any usage.
        while get_gateway(first_nodes[0])
            .open_object(&workload.keys[0].name)
            .await
            .map_or(0, |it| it.info.size)
            == 0
        {
            workload.put_version(false).await?;
        }
        get_gateway(first_nodes[0]).set_bucket_quota(bucket, Some(1)).await?;
        expand_cluster(world, Duration::ZERO).await;
        sleep(REPORT_TIME).await;
        let expected = get_gateway(added_nodes[0]).find_exceeded_quota(bucket).await?;
        assert!(expected.is_some());

        first_nodes.iter().for_each(|&node| world.kill_node(node));
        let gateway = restart_added_nodes().await;
        assert!(!gateway.is_within_quota(bucket));
        assert_eq!(gateway.find_exceeded_quota(bucket).await, Ok(expected));

        world.system_drives.iter().for_each(|drive| drive.lose_state(Snapshot::new_empty()));
        let gateway = restart_added_nodes().await;
        let error = StoreError::UnknownQuotaUsage { set: SetId(0) };
        assert_eq!(gateway.find_exceeded_quota(bucket).await, Err(error));
        assert!(!gateway.is_within_quota(bucket));

        first_nodes.iter().for_each(|&node| world.start_node(node));
        sleep(REPORT_TIME).await;
        assert_eq!(gateway.find_exceeded_quota(bucket).await, Ok(expected));
        Ok(())
    })
}

#[test]
fn node_that_misses_the_reports_of_one_set_gets_them_from_its_peers() -> Result<()> {
    run_test(1, &[(4, 3); 2], async |workload| {
        let (world, name) = (workload.world, &workload.keys[0].name);
        let get_gateway = |index| world.get_endpoint(NodeId(index)).node.gateway.clone();
        while get_gateway(0).open_object(name).await.map_or(0, |it| it.info.size) == 0 {
            workload.put_version(false).await?;
        }
        get_gateway(0).set_bucket_quota(&name.bucket, Some(1)).await?;
        expand_cluster(world, Duration::ZERO).await;
        sleep(REPORT_TIME).await;
        // Only set 0 has any usage, and its coordinator is on one of the first 4 nodes.
        world.network.rules.add_rule(|message| {
            let is_lost = message.sender.0 < 4
                && message.receiver == NodeId(7)
                && message.get_envelope().method == ReportQuotaUsage::METHOD;
            is_lost.then_some(Disruptions { request: Disruption::Loss, ..Default::default() })
        });
        sleep(REPORT_TIME).await;
        let previous = get_gateway(7).find_exceeded_quota(&name.bucket).await?;
        assert!(previous.is_some());

        get_gateway(0).delete_object(name, &Default::default(), None).await?;
        sleep(REPORT_TIME).await;
        assert!(get_gateway(7).is_within_quota(&name.bucket));
        Ok(())
    })
}

#[test]
fn restart_of_the_coordinator_omits_no_open_upload() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, bucket) = (workload.world, &workload.keys[0].name.bucket);
        let node = world.get_endpoint(world.nodes[5]).node;
        let mut payloads = std::iter::repeat_with(|| workload.generate_payload());
        let payload = payloads.find(|payload| !payload.bytes.is_empty()).unwrap();
        Upload::create(workload).await?.send_part(1, payload).await?;
        node.gateway.set_bucket_quota(bucket, Some(1)).await?;
        sleep(REPORT_TIME).await;
        let expected = node.gateway.find_exceeded_quota(bucket).await?;
        assert!(expected.is_some());

        let rule = drop_calls(world, |_, call| call.method == ReadInventory::METHOD);
        world.restart_node(world.nodes[0]);
        for _ in 0..REPORT_TIME.as_secs() * 2 {
            sleep(SECOND).await;
            assert_eq!(node.gateway.find_exceeded_quota(bucket).await, Ok(expected));
        }
        assert!(node.administration.sample_cluster_status().await.sets[0].may_omit_parts);

        world.network.rules.remove_rule(rule);
        wait_until("the upload is examined", async || {
            let set = &node.administration.sample_cluster_status().await.sets[0];
            Ok(if set.may_omit_parts { Err(anyhow!("it is not")) } else { Ok(()) })
        })
        .await?;
        Ok(())
    })
}
