//! The share of a quota on a set that is down.

use std::time::Duration;

use anyhow::Result;
use barrow_protocol::StoreError;
use barrow_types::{NodeId, SetId};
use tokio::time::sleep;

use super::run_test;
use crate::operations::membership::expand_cluster;
use crate::world::Snapshot;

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
