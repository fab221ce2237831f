//! An expansion with wrong clocks on all added nodes.

use std::time::Duration;

use anyhow::Result;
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
