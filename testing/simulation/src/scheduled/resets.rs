//! Resets of a cluster whose drives were all replaced.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::ExchangeRetirements;
use barrow_types::{NodeId, SetId};
use tokio::time::sleep;

use super::{ONE_SET, run_test};
use crate::operations::membership::expand_cluster;
use crate::world::{Disruption, Disruptions, Snapshot, World};

const SETTLING_TIME: Duration = Duration::from_mins(1);

/// Empties the drives of set 0, and makes one attempt to reset it.
async fn replace_and_reset_first_set(world: &World) -> Result<()> {
    world.sets[0].drives.iter().for_each(|drive| drive.lose_state(Snapshot::new_empty()));
    world.list_installed_nodes().iter().for_each(|&node| world.restart_node(node));
    sleep(Duration::from_secs(15)).await;
    let administration = world.get_endpoint(NodeId(0)).node.administration.clone();
    let report = administration.reset_set(SetId(0), "admin").await?;
    ensure!(report.activated_sets == [SetId(0)], "set 0 is not active: {report:?}");
    Ok(())
}

/// Blank drives have no cluster version, so the nodes begin to raise it before the reset does.
#[test]
fn first_reset_succeeds_while_another_node_raises_the_cluster_version() -> Result<()> {
    run_test(1, ONE_SET, async |workload| replace_and_reset_first_set(workload.world).await)
}

#[test]
fn node_that_learns_of_an_added_set_before_its_generation_stops_no_set() -> Result<()> {
    run_test(1, &[(12, 1); 2], async |workload| {
        let (world, late_node) = (workload.world, workload.world.sets[0].get_node(11));
        replace_and_reset_first_set(world).await?;
        world.network.rules.add_rule(move |message| {
            let is_lost = message.get_envelope().method == ExchangeRetirements::METHOD
                && [message.sender, message.receiver].contains(&late_node);
            is_lost.then_some(Disruptions { request: Disruption::Loss, ..Default::default() })
        });
        expand_cluster(world, Duration::ZERO).await;
        sleep(SETTLING_TIME).await;
        world.network.rules.clear_rules();
        sleep(SETTLING_TIME).await;
        let administration = world.get_endpoint(late_node).node.administration.clone();
        let sets = administration.get_cluster_status().await.sets;
        let active_count = sets.iter().filter(|set| !set.is_reset_pending).count();
        ensure!(active_count == 2, "{active_count} sets are active, expected 2");
        Ok(administration.gateway.create_bucket("later", "admin").await.map(drop)?)
    })
}
