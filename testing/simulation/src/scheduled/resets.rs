//! Resets of a cluster whose drives were all replaced.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_types::{NodeId, SetId};
use tokio::time::sleep;

use super::{ONE_SET, run_test};
use crate::world::Snapshot;

/// Blank drives have no cluster version, so the nodes begin to raise it before the reset does.
#[test]
fn first_reset_succeeds_while_another_node_raises_the_cluster_version() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        world.sets[0].drives.iter().for_each(|drive| drive.lose_state(Snapshot::new_empty()));
        world.nodes.iter().for_each(|&node| world.restart_node(node));
        sleep(Duration::from_secs(15)).await;
        let administration = world.get_endpoint(NodeId(0)).node.administration.clone();
        let report = administration.reset_set(SetId(0), "admin").await?;
        ensure!(report.activated_sets == [SetId(0)], "set 0 is not active: {report:?}");
        Ok(())
    })
}
