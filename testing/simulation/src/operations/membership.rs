//! The expansion and the rolling upgrade, in the seeds whose parameters have one.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::records::{ExpansionPhase, ExpansionRecord, RevocationRecord};
use barrow_types::version::{NEWEST_VERSION, OLDEST_VERSION};
use barrow_types::{NodeId, mark_rare_branch};
use tokio::time::{sleep, timeout};

use crate::client::{send_request, send_request_to};
use crate::workload::Workload;
use crate::world::{Disruption, World};

const REVOKED_KEY_ID: &str = "revoked-before-expansion";
const MAX_ADDED_NODE_DELAY: Duration = Duration::from_millis(300);
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(10);
const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Starts the added nodes within `window`, unless an earlier round has.
pub async fn expand_cluster(world: &World, window: Duration) {
    let added_nodes = &world.nodes[world.list_installed_nodes().len()..];
    if !added_nodes.is_empty() {
        sleep(world.random.generate_offset(window)).await;
        mark_rare_branch!("an expansion begins");
        tracing::info!("an expansion begins");
        world.has_had_faults.set(true);
        let revocation = send_request(world, async |connection| {
            Ok(connection.node.gateway.revoke_key(REVOKED_KEY_ID, "admin").await.is_ok())
        });
        let is_revoked = revocation.await == Ok(true);
        added_nodes.iter().for_each(|&node| world.start_node(node));
        if is_revoked {
            _ = timeout(ACTIVATION_TIMEOUT, check_activated_set(world, added_nodes[0])).await;
        }
    }
}

/// Reads the last set as soon as `node` finds it active, before the replicator can repair it.
async fn check_activated_set(world: &World, node: NodeId) {
    while world.get_endpoint(node).node.cluster.count_active_sets() < world.sets.len() {
        sleep(ACTIVATION_POLL_INTERVAL).await;
    }
    let id = world.sets[world.sets.len() - 1].id;
    let read = send_request_to(world, node, async move |connection| {
        let set = connection.node.cluster.get_set(id);
        connection.node.gateway.read_record::<RevocationRecord>(&set, &()).await
    });
    if let Ok(record) = read.await {
        assert!(record.key_ids.contains(REVOKED_KEY_ID), "set {} is active with {record:?}", id.0);
    }
}

/// Creates an upload as soon as the first node can know of an expansion whose nodes send slowly. A set
/// must have stored its activation before it gets a key, or 8 of its disks could not serve that.
pub async fn race_with_expansion(workload: &Workload<'_>, window: Duration) -> Result<()> {
    let (world, key) = (workload.world, &workload.keys[2]);
    let (node_count, set_count) =
        (world.list_installed_nodes().len(), world.list_installed_sets().len());
    if node_count == world.nodes.len() || world.random.generate_bool(0.5) {
        return Ok(());
    }
    let delay = Disruption::Delay(world.random.generate_offset(MAX_ADDED_NODE_DELAY));
    let rule = world
        .network
        .rules
        .disrupt_methods(1.0, delay, move |it| it.sender.0 as usize >= node_count);
    let learn_expansion = async {
        while world.get_endpoint(world.nodes[0]).node.cluster.count_active_sets() <= set_count {
            sleep(ACTIVATION_POLL_INTERVAL).await;
            _ = send_request_to(world, world.nodes[0], async |it| {
                it.node.cluster.refresh_map().await
            })
            .await;
        }
    };
    _ = timeout(window + 3 * ACTIVATION_TIMEOUT, learn_expansion).await;
    let name = key.name.clone();
    let reply = send_request_to(world, world.nodes[0], async move |connection| {
        let id = connection.create_upload(&name).await?;
        let Some(set) = id.get_set().filter(|set| set.0 as usize >= set_count) else {
            return Ok(None);
        };
        let (gateway, set) = (&connection.node.gateway, connection.node.cluster.get_set(set));
        Ok(Some(gateway.read_record::<ExpansionRecord>(&set, &1).await?.phase))
    });
    if let Ok(Some(phase)) = reply.await {
        mark_rare_branch!("a set gets a key right after its activation");
        ensure!(phase >= ExpansionPhase::Active, "an added set has a key in the phase {phase:?}");
    }
    world.network.rules.remove_rule(rule);
    Ok(())
}

/// Restarts the nodes with the new program in turn. Some are rolled back once, before the last.
pub async fn upgrade_nodes(world: &World, window: Duration) -> Result<()> {
    let mut pending: Vec<NodeId> = world.old_programs.borrow().iter().copied().collect();
    let max_pause = window * 2 / world.nodes.len() as u32;
    while let Some(node) = pending.pop() {
        sleep(world.random.generate_offset(max_pause)).await;
        check_write_versions(world, OLDEST_VERSION)?;
        tracing::info!(node = node.0, "a node is upgraded");
        world.has_had_faults.set(true);
        world.old_programs.borrow_mut().remove(&node);
        world.restart_node(node);
        if !pending.is_empty() && world.random.generate_bool(0.1) {
            mark_rare_branch!("a node is rolled back to the old program");
            sleep(world.random.generate_offset(max_pause)).await;
            world.old_programs.borrow_mut().insert(node);
            world.restart_node(node);
            pending.push(node);
        }
    }
    Ok(())
}

fn check_write_versions(world: &World, expected: u16) -> Result<()> {
    for &node in world.list_installed_nodes().iter().filter(|&&node| !world.is_destroyed(node)) {
        let actual = world.get_endpoint(node).node.cluster.versions.get_write_version();
        ensure!(actual == expected, "node {} writes version {actual}, expected {expected}", node.0);
    }
    Ok(())
}

/// Requires that every node has seen the end of the expansion and the upgrade that have begun.
pub fn check_membership(world: &World) -> Result<()> {
    for &node in world.list_installed_nodes().iter().filter(|&&node| !world.is_destroyed(node)) {
        let count = world.get_endpoint(node).node.cluster.count_active_sets();
        ensure!(
            count == world.list_installed_sets().len(),
            "node {} has {count} active sets",
            node.0
        );
    }
    let is_upgraded = world.old_programs.borrow().is_empty();
    let version = if is_upgraded { NEWEST_VERSION } else { OLDEST_VERSION };
    check_write_versions(world, version)
}
