//! The cluster version does not rise while an older program runs, or is needed for writes.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_types::version::{NEWEST_VERSION, OLDEST_VERSION};
use barrow_types::{NodeId, SetId};
use tokio::time::{sleep, timeout};

use super::{ONE_SET, drop_calls, run_test_with_parameters};
use crate::lost_sets::operator::create_reset_request;
use crate::operations::membership::{check_membership, upgrade_nodes};
use crate::wait::wait_until;
use crate::world::{Parameters, Snapshot, World};

const FAULT_DURATION: Duration = Duration::from_mins(5);

/// Upgrades `upgraded_count` of 12 nodes, and passes them and the others to `run_fault`. The upgrade
/// must then be unfinished, and finish with the other nodes.
fn interrupt_upgrade(
    upgraded_count: usize,
    run_fault: impl AsyncFnOnce(&World, &[NodeId], &[NodeId]),
) -> Result<()> {
    let adjust = |it: &mut Parameters| it.has_old_programs = true;
    run_test_with_parameters(1, ONE_SET, adjust, async |workload| {
        let world = workload.world;
        let (upgraded_nodes, old_nodes) = world.nodes.split_at(upgraded_count);
        for node in upgraded_nodes {
            world.old_programs.borrow_mut().remove(node);
            world.restart_node(*node);
        }
        sleep(Duration::from_secs(10)).await;
        run_fault(world, upgraded_nodes, old_nodes).await;
        for &node in upgraded_nodes {
            let version = world.get_endpoint(node).node.cluster.versions.get_cluster_version();
            ensure!(version.required == OLDEST_VERSION, "{node:?} has {version:?}");
        }
        world.network.faults.lock().cut_links.clear();
        old_nodes.iter().for_each(|&node| world.restart_node(node));
        upgrade_nodes(world, Duration::from_secs(10)).await?;
        wait_until("the version rises", async || Ok(check_membership(world))).await
    })
}

fn cut_links(world: &World, sources: &[NodeId], destinations: &[NodeId]) {
    let links = sources.iter().flat_map(|&source| destinations.iter().map(move |&it| (source, it)));
    world.network.faults.lock().cut_links.extend(links);
}

#[test]
fn node_that_is_cut_off_from_the_last_old_node_does_not_end_the_upgrade() -> Result<()> {
    interrupt_upgrade(11, async |world, upgraded_nodes, old_nodes| {
        cut_links(world, &upgraded_nodes[..1], old_nodes);
        cut_links(world, old_nodes, &upgraded_nodes[..1]);
        sleep(FAULT_DURATION).await;
    })
}

#[test]
fn old_node_that_calls_but_cannot_be_called_is_not_absent() -> Result<()> {
    interrupt_upgrade(11, async |world, upgraded_nodes, old_nodes| {
        cut_links(world, upgraded_nodes, old_nodes);
        sleep(FAULT_DURATION).await;
    })
}

#[test]
fn upgrade_waits_for_old_nodes_that_a_write_quorum_needs() -> Result<()> {
    interrupt_upgrade(8, async |world, _, old_nodes| {
        old_nodes.iter().for_each(|&node| world.kill_node(node));
        sleep(FAULT_DURATION).await;
    })
}

#[test]
fn refused_reset_does_not_end_the_upgrade() -> Result<()> {
    interrupt_upgrade(11, async |world, upgraded_nodes, old_nodes| {
        world.kill_node(old_nodes[0]);
        let administration = world.get_endpoint(upgraded_nodes[0]).node.administration.clone();
        assert!(administration.reset_sets(&create_reset_request(SetId(17))).await.is_err());
    })
}

#[test]
fn node_with_only_a_blank_disk_learns_the_version_once_its_peers_return() -> Result<()> {
    check_version_of_blank_node(NEWEST_VERSION)?;
    check_version_of_blank_node(OLDEST_VERSION)
}

/// The node has the newest program, and its peers have one of `peer_version`.
fn check_version_of_blank_node(peer_version: u16) -> Result<()> {
    let adjust = |it: &mut Parameters| it.has_old_programs = peer_version == OLDEST_VERSION;
    run_test_with_parameters(1, ONE_SET, adjust, async |workload| {
        let (world, node) = (workload.world, workload.world.sets[0].get_node(0));
        let get_version = || world.get_endpoint(node).node.cluster.versions.get_write_version();
        sleep(Duration::from_secs(10)).await;
        let peers = Vec::from_iter(world.nodes.iter().copied().filter(|&it| it != node));
        peers.iter().for_each(|&peer| world.kill_node(peer));
        world.sets[0].drives[0].lose_state(Snapshot::new_empty());
        world.old_programs.borrow_mut().remove(&node);
        world.restart_node(node);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(get_version(), OLDEST_VERSION);
        peers.iter().for_each(|&peer| world.start_node(peer));
        sleep(Duration::from_secs(10)).await;
        assert_eq!(get_version(), peer_version);
        Ok(())
    })
}

#[test]
fn first_label_has_a_version_that_has_risen_during_the_catch_up() -> Result<()> {
    let change_parameters = |parameters: &mut Parameters| parameters.has_old_programs = true;
    run_test_with_parameters(1, ONE_SET, change_parameters, async |workload| {
        let world = workload.world;
        let (node, drive) = (world.sets[0].get_node(0), &world.sets[0].drives[0]);
        let rule = drop_calls(world, move |sender, call| sender == node && call.address.is_some());
        drive.lose_state(Snapshot::new_empty());
        world.old_programs.borrow_mut().remove(&node);
        world.restart_node(node);
        upgrade_nodes(world, Duration::from_secs(10)).await?;
        wait_until("the version rises", async || Ok(check_membership(world))).await?;
        world.network.rules.remove_rule(rule);
        let wait_for_label = async {
            while !drive.has_file("label") {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(FAULT_DURATION, wait_for_label).await?;
        world.nodes.iter().for_each(|&node| world.kill_node(node));
        world.start_node(node);
        sleep(Duration::from_secs(10)).await;
        check_membership(world)
    })
}
