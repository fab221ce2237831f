//! A fault at each step of a `create-sets` that must first drain a disk.
//!
//! Only 11 of 18 nodes have a working spare, and node 1 has two. Its second takes over a member from
//! a twelfth node, whose disk then joins the new set.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_protocol::reports::SpareState;
use barrow_types::{DiskId, NodeId, SetId};
use rayon::prelude::*;
use tokio::time::{sleep, timeout};

use super::moves::wait_until_healthy;
use super::run_test;
use crate::checks::convergence::check_convergence;
use crate::checks::survivors::check_eight_survivors;
use crate::operations::upload::upload_master;
use crate::wait::wait_until;
use crate::workload::Workload;
use crate::world::World;

const NEW_SET: SetId = SetId(3);
const FAULT_DURATION: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug)]
enum Step {
    DrainReserved,
    Copying,
    MoveCommitted,
    TargetServing,
    SourceErasing,
    SetReserved,
    SetHasDisks,
    SetFormatted,
    SetListed,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Partition,
    PowerLoss,
}

/// Returns the source and the target of the drain, once that is planned.
fn find_drain(world: &World) -> Option<(DiskId, DiskId)> {
    let record = world.get_endpoint(NodeId(0)).node.cluster.get_known_move_record()?;
    record.drains.values().next().map(|drain| (drain.source, drain.target))
}

fn has_reached(world: &World, step: Step, (source, target): (DiskId, DiskId)) -> bool {
    let node = world.get_endpoint(source.node).node;
    let get_spare = |disk: DiskId| {
        world.get_endpoint(disk.node).node.slots[usize::from(disk.index)].get_spare_status()
    };
    let has_state = |disk, state| get_spare(disk).is_some_and(|spare| spare.state == state);
    let record = node.cluster.get_known_move_record().unwrap_or_default();
    let has_disks = world.get_membership().has_all_members(NEW_SET);
    match step {
        Step::DrainReserved => true,
        Step::Copying => has_state(target, SpareState::Receiving),
        Step::MoveCommitted => !world.get_membership().is_empty(),
        Step::TargetServing => world.is_serving(target),
        Step::SourceErasing => has_state(source, SpareState::Erasing),
        Step::SetReserved => record.reserved_set.is_some(),
        Step::SetHasDisks => has_disks,
        Step::SetFormatted => has_disks && world.drives[&source].has_file("label"),
        Step::SetListed => node.cluster.find_set(NEW_SET).is_some(),
    }
}

async fn poll_until<T>(check: impl Fn() -> Option<T>) -> Result<T> {
    let polling = async {
        loop {
            if let Some(value) = check() {
                return value;
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(Duration::from_mins(5), polling).await.context("the step was not reached")
}

/// A power loss hits all nodes, and the other faults the `victims`.
async fn inject_fault(world: &World, fault: Fault, victims: &[NodeId]) {
    let processes = Vec::from_iter(victims.iter().map(|&node| world.get_endpoint(node).process));
    let list_links = |&node| world.nodes.iter().flat_map(move |&peer| [(node, peer), (peer, node)]);
    match fault {
        Fault::Kill => processes.iter().for_each(|process| process.kill()),
        Fault::Pause => processes.iter().for_each(|process| process.pause()),
        Fault::Partition => {
            let links = victims.iter().flat_map(list_links).filter(|(from, to)| from != to);
            world.network.faults.lock().cut_links.extend(links);
        }
        Fault::PowerLoss => world.nodes.iter().for_each(|&node| world.cut_power(node)),
    }
    sleep(FAULT_DURATION).await;
    world.network.faults.lock().cut_links.clear();
    processes.iter().filter(|process| process.is_paused()).for_each(|process| process.resume());
    world.nodes.iter().for_each(|&node| world.start_node(node));
}

async fn create_set_with_fault(workload: &Workload<'_>, step: Step, fault: Fault) -> Result<()> {
    let (world, key) = (workload.world, &workload.keys[0]);
    let is_kept = |disk: &DiskId| {
        world.parameters.map.contains_disk(*disk)
            || disk.node == NodeId(1)
            || (disk.node.0 < 11 && disk.index == 2)
    };
    let dead_spares = world.drives.iter().filter(|(disk, _)| !is_kept(disk));
    dead_spares.for_each(|(_, drive)| drive.change_faults(|faults| faults.is_dead = true));
    world.enable_spares(Duration::from_hours(1));
    wait_until_healthy(workload).await?;
    upload_master(workload, key).await?;
    wait_until("a set is planned", async || {
        let administration = world.get_endpoint(NodeId(1)).node.administration.clone();
        Ok(administration.request_sets(0, false).await.map_err(Into::into))
    })
    .await?;

    let drain @ (source, target) = poll_until(|| find_drain(world)).await?;
    poll_until(|| has_reached(world, step, drain).then_some(())).await?;
    // The first member of set 0 that is alive has the mover.
    let mover = world.sets[0].get_node(0);
    let victims =
        world.random.choose_item(&[[source.node; 2], [target.node; 2], [mover, target.node]]);
    futures::join!(inject_fault(world, fault, &victims), upload_master(workload, key)).1?;

    wait_until("the set is active", async || {
        let status = workload.get_status().await?;
        let is_active = status.moves.is_current && status.moves.pending_set_count == 0;
        Ok(is_active.then_some(()).with_context(|| format!("{:#?}", status.moves)))
    })
    .await?;
    let is_formed = world.sets.len() == 4 && world.sets[3].disks.contains(&source);
    ensure!(is_formed, "{drain:?} has led to {:?}", world.get_membership());
    upload_master(workload, key).await?;
    let objects = check_convergence(workload).await?;
    workload.check_replies()?;
    check_eight_survivors(workload, &objects).await
}

#[test]
fn set_is_created_despite_a_fault_at_any_step() -> Result<()> {
    use Step::*;
    let steps = [
        DrainReserved,
        Copying,
        MoveCommitted,
        TargetServing,
        SourceErasing,
        SetReserved,
        SetHasDisks,
        SetFormatted,
        SetListed,
    ];
    let faults = [Fault::Kill, Fault::Pause, Fault::Partition, Fault::PowerLoss];
    let cases =
        Vec::from_iter(steps.into_iter().flat_map(|step| faults.map(|fault| (step, fault))));
    cases.into_par_iter().enumerate().try_for_each(|(seed, (step, fault))| {
        let test =
            async |workload: &Workload<'_>| create_set_with_fault(workload, step, fault).await;
        run_test(seed as u64, &[(18, 2)], test).with_context(|| format!("{fault:?} at {step:?}"))
    })
}
