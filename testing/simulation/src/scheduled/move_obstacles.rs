//! A move advances beside broken links and full disks, or status says why it does not.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_maintenance::DrainSelection;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::ListOldUploads;
use barrow_protocol::reports::DrainStatus;
use barrow_types::{DiskId, NodeId};
use tokio::time::{Instant, sleep};

use super::former_disks::{drain_disk, get_administration, store_master};
use super::moves::wait_until_healthy;
use super::{ONE_SET, drop_calls, run_test};
use crate::operations::upload::upload_master;
use crate::wait::wait_until;
use crate::workload::Workload;
use crate::world::{CAPACITY_BYTES, Disruption, Disruptions, FULL_DRIVE_FREE_BYTES, World};

/// Far more than a move needs.
const MOVE_TIMEOUT: Duration = Duration::from_mins(2);

fn list_spares(world: &World) -> impl Iterator<Item = DiskId> {
    world.drives.keys().copied().filter(|&disk| !world.parameters.map.contains_disk(disk))
}

/// Leaves working spares only on `nodes`.
async fn keep_spares(world: &World, nodes: &[NodeId]) {
    for disk in list_spares(world).filter(|disk| !nodes.contains(&disk.node)) {
        world.drives[&disk].change_faults(|faults| faults.is_dead = true);
    }
    sleep(Duration::from_secs(2)).await;
}

/// Refuses all calls from `sender` to `receiver`.
fn break_link(world: &World, sender: NodeId, receiver: NodeId) {
    world.network.rules.add_rule(move |message| {
        let loss = Disruptions { request: Disruption::Loss, ..Default::default() };
        ((message.sender, message.receiver) == (sender, receiver)).then_some(loss)
    });
}

async fn check_departure(world: &World, source: DiskId) -> Result<()> {
    sleep(MOVE_TIMEOUT).await;
    let membership = world.get_membership();
    ensure!(membership.list_moves().any(|it| it.source == source), "{membership:?}");
    Ok(())
}

async fn list_drains(world: &World) -> Vec<DrainStatus> {
    get_administration(world).get_cluster_status().await.moves.drains
}

#[test]
fn spare_takes_over_although_the_mover_cannot_reach_its_node() -> Result<()> {
    run_test(1, &[(13, 12)], async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        world.enable_spares(Duration::from_secs(5));
        wait_until_healthy(workload).await?;
        // The mover would yield if it could not reach a member of its own set.
        let is_outside = |node: &&NodeId| set.disks.iter().all(|disk| disk.node != **node);
        let spare_node = *world.nodes.iter().find(is_outside).context("set 0 is on all nodes")?;
        keep_spares(world, &[spare_node]).await;
        (0..2).for_each(|member| break_link(world, set.get_node(member), spare_node));
        let source = set.disks[5];
        set.drives[5].change_faults(|faults| faults.is_dead = true);
        check_departure(world, source).await
    })
}

#[test]
fn drain_ends_although_its_source_refuses_the_calls_of_its_target() -> Result<()> {
    run_test(2, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        store_master(workload).await?;
        let (source, target_node) = (set.disks[5], set.get_node(8));
        keep_spares(world, &[target_node]).await;
        break_link(world, target_node, source.node);
        drain_disk(world, source).await?;
        check_departure(world, source).await
    })
}

#[test]
fn disk_that_other_nodes_reach_is_not_given_up() -> Result<()> {
    run_test(3, ONE_SET, async |workload| {
        let (world, source) = (workload.world, workload.world.sets[0].disks[5]);
        store_master(workload).await?;
        drain_disk(world, source).await?;
        check_departure(world, source).await?;
        break_link(world, NodeId(0), source.node);
        drain_disk(world, source).await?;
        ensure!(!get_administration(world).cluster.get_membership().is_abandoned(source));
        Ok(())
    })
}

#[test]
fn drain_in_a_full_set_ends_on_its_first_target() -> Result<()> {
    run_test(4, ONE_SET, async |workload| {
        let (world, source) = (workload.world, workload.world.sets[0].disks[5]);
        store_master(workload).await?;
        let used_bytes = CAPACITY_BYTES - FULL_DRIVE_FREE_BYTES[0];
        world.drives.values().for_each(|it| it.change_faults(|it| it.used_bytes = used_bytes));
        sleep(Duration::from_secs(5)).await;
        drain_disk(world, source).await?;
        let record = get_administration(world).cluster.get_known_move_record();
        let target = record.context("no record is known")?.drains[&source].target;
        check_departure(world, source).await?;
        ensure!(world.sets[0].disks[5] == target && world.is_serving(target));
        Ok(())
    })
}

#[test]
fn status_says_why_a_drain_to_a_drained_node_waits() -> Result<()> {
    run_test(5, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        store_master(workload).await?;
        let (source, node) = (set.disks[3], set.get_node(5));
        keep_spares(world, &[node]).await;
        world.drives[&source].change_faults(|faults| faults.latency = Duration::from_millis(500));
        drain_disk(world, source).await?;
        // It is just enough for the member of `node`.
        let spare = list_spares(world).find(|disk| disk.node == set.get_node(6));
        world.drives[&spare.context("no spare")?].change_faults(|faults| faults.is_dead = false);
        sleep(Duration::from_secs(2)).await;
        let selection = DrainSelection { disks: Vec::new(), nodes: vec![node] };
        get_administration(world).start_drains(&selection).await?;
        sleep(MOVE_TIMEOUT).await;
        let drains = format!("{:?}", list_drains(world).await);
        ensure!(drains.contains("NoSpare"), "{drains}");
        Ok(())
    })
}

async fn wait_for_automatic_drain(workload: &Workload<'_>) -> Result<()> {
    wait_until("a drain has started", async || {
        let record = get_administration(workload.world).cluster.get_known_move_record();
        Ok(record.filter(|it| !it.drains.is_empty()).map(drop).context("none has"))
    })
    .await
}

#[test]
fn cancelled_automatic_drain_starts_again_only_after_the_delay() -> Result<()> {
    const SPARE_DELAY: Duration = Duration::from_secs(40);
    run_test(6, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        world.enable_spares(SPARE_DELAY);
        wait_until_healthy(workload).await?;
        ensure!(upload_master(workload, &workload.keys[0]).await?, "the upload failed");
        // The member moves to a node that has another, so the spares of its own node are better.
        let first_disk = set.disks[5];
        keep_spares(world, &[set.get_node(8)]).await;
        drain_disk(world, first_disk).await?;
        check_departure(world, first_disk).await?;
        for disk in list_spares(world).filter(|disk| disk.node != set.get_node(8)) {
            world.drives[&disk].change_faults(|faults| faults.is_dead = false);
        }
        // The copy cannot finish before the cancellation.
        drop_calls(world, |_, call| call.method == ListOldUploads::METHOD);
        wait_for_automatic_drain(workload).await?;
        let selection = DrainSelection { disks: vec![set.disks[5]], nodes: Vec::new() };
        get_administration(world).cancel_drains(&selection).await?;
        let cancelled_at = Instant::now();
        wait_for_automatic_drain(workload).await?;
        ensure!(cancelled_at.elapsed() > SPARE_DELAY / 2, "after {:?}", cancelled_at.elapsed());
        Ok(())
    })
}
