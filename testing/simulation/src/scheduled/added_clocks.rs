//! The counted time of an added set.

use std::time::Duration;

use anyhow::Result;
use barrow_config::Secret;
use barrow_gateway::KeyRequest;
use tokio::time::sleep;

use super::{DAY_MS, run_test};
use crate::operations::membership::check_membership;
use crate::wait::wait_until;

#[test]
fn added_set_counts_from_the_time_of_the_earlier_sets() -> Result<()> {
    for offset_days in [365, -365] {
        run_test(1, &[(3, 4), (3, 4)], async |workload| {
            let world = workload.world;
            sleep(Duration::from_mins(20)).await;
            for &node in &world.nodes[3..] {
                world.start_node(node);
                world.set_wrong_clock(node, offset_days * DAY_MS);
            }
            sleep(Duration::from_mins(2)).await;
            let added_node = world.get_endpoint(world.nodes[3]).node;
            assert_eq!(added_node.cluster.count_active_sets(), 1);
            let error = added_node.get_join_error().unwrap_or_default();
            assert!(error.contains("the clocks of set 1 differ"), "{error}");
            // The set joins once the other clocks have the same error.
            world.nodes[..3].iter().for_each(|&it| world.set_wrong_clock(it, offset_days * DAY_MS));
            wait_until("the added set is active", async || Ok(check_membership(world))).await?;
            let set = world.get_endpoint(world.nodes[0]).node.cluster.get_set(world.sets[1].id);
            let bounds = set.read_time_bounds().await?;
            let counted = if offset_days > 0 { bounds.earliest } else { bounds.latest };
            let error = counted.get_distance(world.get_timestamp());
            assert!(error < Duration::from_mins(2), "{bounds:?}");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn restarted_node_creates_a_key_with_the_time_of_a_set_that_its_file_lacks() -> Result<()> {
    const OUTAGE_DURATION: Duration = Duration::from_mins(10);
    run_test(1, &[(3, 4), (3, 4)], async |workload| {
        let world = workload.world;
        let (first_nodes, added_nodes) = world.nodes.split_at(3);
        added_nodes.iter().for_each(|&node| world.start_node(node));
        wait_until("the added set is active", async || Ok(check_membership(world))).await?;
        // Only the added set counts this time.
        first_nodes.iter().for_each(|&node| world.kill_node(node));
        sleep(OUTAGE_DURATION).await;
        first_nodes.iter().for_each(|&node| world.start_node(node));

        let gateway = world.get_endpoint(first_nodes[0]).node.gateway.clone();
        let create_key = |number: u32| {
            gateway.create_key(KeyRequest {
                id: format!("vendor{number}"),
                secret: Secret::new("secret".to_owned()),
                buckets: Default::default(),
                lifetime: Some(OUTAGE_DURATION / 2),
                creator: "admin".into(),
            })
        };
        // The node learns of the added set by itself within a second, so the attempts are frequent.
        for number in 0..10_000 {
            if let Ok(key) = create_key(number).await {
                let lag = world.get_timestamp().duration_since(key.created.counted);
                assert!(lag < OUTAGE_DURATION / 2, "the key has expired on set 1: {key:?}");
                return Ok(());
            }
            sleep(Duration::from_millis(1)).await;
        }
        anyhow::bail!("no key was created")
    })
}
