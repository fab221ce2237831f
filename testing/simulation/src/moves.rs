//! A final phase with spares: disks and nodes die, and the operator drains others and creates
//! sets, under faults.
//!
//! No drive loses what it has synced, apart from at most one of each set that dies for good. The
//! delay is so short that spares also take over from drives and nodes that then return. In the end
//! every object must have 12 holders without any command, and 8 of those must serve it.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use barrow_maintenance::DrainSelection;
use barrow_protocol::reports::SpareState;
use barrow_types::{MoveCause, SET_SIZE};
use futures::future::join_all;
use tokio::time::sleep;

use crate::checks::convergence::{
    StoredObject, check_convergence, list_stored_objects, wait_until_readable,
};
use crate::checks::lost_objects::FileCopies;
use crate::checks::survivors::check_eight_survivors;
use crate::client::send_request;
use crate::faults::inject_transient_faults;
use crate::operations::OperationMix;
use crate::operations::buckets::create_bucket;
use crate::operations::get::{ReadOutcome, head_version};
use crate::operations::status::get_status;
use crate::operations::upload::old_formats::abort_interrupted_uploads;
use crate::wait::{wait_for_answer, wait_until};
use crate::workload::Workload;
use crate::world::{Drive, Snapshot, World};

const WINDOW: Duration = Duration::from_secs(30);

pub async fn check_moves(workload: &Workload<'_>) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    world.enable_spares(Duration::from_secs(random.choose_item(&[1, 3, 10])));
    let faults = async {
        if random.generate_bool(0.8) {
            inject_transient_faults(world, WINDOW).await;
        }
    };
    let drains = RefCell::default();
    let commands = (0..random.choose_item(&[0, 2, 6])).map(|_| run_command(world, &drains));
    let mix = OperationMix::generate(workload);
    world.has_unreliable_clients.set(true);
    futures::join!(
        mix.run_clients(workload, WINDOW),
        faults,
        destroy_hardware(world),
        join_all(commands),
        create_sets(world)
    )
    .0?;
    world.has_unreliable_clients.set(false);
    tracing::info!("the faults have ended");

    abort_interrupted_uploads(workload).await?;
    wait_until_settled(workload).await?;
    // The check of convergence would accept the loss of an object with several moved holders.
    let objects = wait_for_answer("the objects are listed", async || {
        // A fault may have interrupted a client between its deletion and its creation of a bucket.
        for bucket in workload.list_buckets().filter(|bucket| bucket.is_deletable) {
            create_bucket(workload, bucket).await?;
        }
        list_stored_objects(workload).await
    });
    for object in objects.await? {
        let StoredObject { key, id, info } = &object;
        wait_until_readable(workload, key, Some(*id)).await?;
        wait_until("the members have 8 shards, or the object is gone", async || {
            let copies = FileCopies::from_drives(
                world.find_set(&key.name, info.upload_id),
                &key.name,
                info,
            )?;
            let is_done = copies.is_repairable()
                || match head_version(workload, key, Some(*id)).await? {
                    ReadOutcome::Found(current) => current.upload_id != info.upload_id,
                    outcome => matches!(outcome, ReadOutcome::NotFound),
                };
            Ok(is_done.then_some(()).context("former disks serve it"))
        })
        .await?;
    }
    let objects = check_convergence(workload).await?;
    workload.check_replies()?;
    check_old_disks(world)?;
    check_eight_survivors(workload, &objects).await
}

/// Destroys one node, or one drive of each set, or nothing.
async fn destroy_hardware(world: &World) {
    let (random, sets) = (&world.random, world.list_installed_sets());
    sleep(random.generate_offset(WINDOW)).await;
    let node = world.choose_node();
    let is_spread =
        sets.iter().all(|set| set.disks.iter().filter(|disk| disk.node == node).count() <= 1);
    match random.generate_in(..3) {
        // The checks ask the first node.
        0 if is_spread && node != world.nodes[0] => {
            tracing::info!(node = node.0, "a node dies");
            world.destroy_node(node);
        }
        0 | 1 => {
            for set in sets {
                let member = random.generate_in(..SET_SIZE);
                tracing::info!(set = set.id.0, member, "a drive dies");
                set.drives[member].change_faults(|faults| faults.is_dead = true);
            }
        }
        _ => {}
    }
}

/// Starts or cancels a drain, or suspends the spares. `drains` are those that were started.
async fn run_command(world: &World, drains: &RefCell<Vec<DrainSelection>>) {
    let random = &world.random;
    sleep(random.generate_offset(WINDOW)).await;
    let disk = world.choose_set().disks[random.generate_in(..SET_SIZE)];
    let selection = match random.generate_bool(0.8) {
        true => DrainSelection { disks: vec![disk], nodes: Vec::new() },
        false => DrainSelection { disks: Vec::new(), nodes: vec![disk.node] },
    };
    let command = random.generate_in(..6);
    let cancelled = drains.borrow().last().cloned().filter(|_| command == 0);
    drains.borrow_mut().push(selection.clone());
    tracing::info!(command, ?disk, nodes = ?selection.nodes, "the operator controls moves");
    let request = send_request(world, async move |connection| {
        let administration = &connection.node.administration;
        let result = match (command, cancelled) {
            (_, Some(cancelled)) => administration.cancel_drains(&cancelled).await,
            (1, _) => administration.suspend_moves(true).await,
            _ => administration.start_drains(&selection).await,
        };
        Ok(result.is_ok())
    });
    _ = request.await;
}

/// Sometimes asks for sets that leave a spare for each set's dead drive, and sometimes cancels that.
async fn create_sets(world: &World) {
    let random = &world.random;
    for is_cancellation in [false, false, true].into_iter().take(random.choose_item(&[0, 0, 2, 3]))
    {
        sleep(random.generate_offset(WINDOW / 2)).await;
        let kept_count = world.sets.len() + random.choose_item(&[1, 8]);
        tracing::info!(is_cancellation, kept_count, "the operator controls the creation of sets");
        let request = send_request(world, async move |connection| {
            let administration = &connection.node.administration;
            Ok(match is_cancellation {
                true => administration.cancel_set_request().await.is_ok(),
                false => administration.request_sets(kept_count, false).await.is_ok(),
            })
        });
        _ = request.await;
    }
}

/// Waits until every member is in service and no move is pending. The operator ends a suspension,
/// replaces the drives that have failed, and gives up the drains and sets that lack usable spares.
pub async fn wait_until_settled(workload: &Workload<'_>) -> Result<()> {
    let world = workload.world;
    wait_until("all moves have finished", async || {
        let Some(status) = get_status(workload).await?.filter(|status| status.moves.is_current)
        else {
            return Ok(Err(anyhow!("no node has read the move record")));
        };
        let moves = &status.moves;
        let lacks_spare = moves.ready_spare_count == 0
            || moves.takeovers.iter().any(|takeover| takeover.obstacle.is_some());
        for departure in moves.departures.iter().filter(|entry| entry.is_refilled && lacks_spare) {
            let disk = world.parameters.map.find_disk(&departure.disk).context("unknown disk")?;
            world.drives[&disk].restore_snapshot(Snapshot::new_empty());
            world.drives[&disk].change_faults(|faults| faults.is_dead = false);
        }
        let is_stuck =
            moves.drains.iter().any(|drain| drain.error.is_some() || drain.copy.is_finished);
        let nodes = if lacks_spare || is_stuck {
            world.list_installed_nodes().to_vec()
        } else {
            Vec::new()
        };
        let (is_suspended, has_obstacle) = (moves.is_suspended, moves.set_obstacle.is_some());
        let request = send_request(world, async move |connection| {
            let administration = &connection.node.administration;
            if is_suspended {
                _ = administration.suspend_moves(false).await;
            }
            if has_obstacle {
                _ = administration.cancel_set_request().await;
            }
            Ok(administration
                .cancel_drains(&DrainSelection { disks: Vec::new(), nodes })
                .await
                .is_ok())
        });
        _ = request.await;

        // A vacated disk must become a spare again, and a member then returns to its node.
        let mut spares = status.nodes.iter().flat_map(|node| &node.spares);
        let is_reusable = |id: &str| {
            moves.departures.iter().any(|entry| {
                entry.disk == id && matches!(entry.cause, MoveCause::NodeOutage | MoveCause::NewSet)
            })
        };
        let is_erasing = spares.any(|spare| {
            spare.state == SpareState::Erasing
                || (spare.state == SpareState::Vacated && is_reusable(&spare.id))
        });
        // Status does not show a drive that has only just died.
        let has_dead_member = world.sets.iter().flat_map(|set| &set.drives).any(Drive::is_dead);
        let is_settled = moves.takeovers.is_empty()
            && !has_dead_member
            && moves.drains.is_empty()
            && moves.pending_set_count == 0
            && !is_erasing;
        Ok(is_settled.then_some(()).with_context(|| format!("{moves:#?}")))
    })
    .await?;
    // The remaining checks need the members to stay where they are.
    wait_for_answer("the spares are suspended", async || {
        let nodes = world.list_installed_nodes().to_vec();
        let request = send_request(world, async move |connection| {
            let administration = &connection.node.administration;
            let selection = DrainSelection { disks: Vec::new(), nodes };
            Ok(administration.suspend_moves(true).await.is_ok()
                && administration.cancel_drains(&selection).await.is_ok())
        });
        Ok((request.await == Ok(true)).then_some(()))
    })
    .await
}

/// Requires that no disk serves a member that has moved away from it.
fn check_old_disks(world: &World) -> Result<()> {
    let membership = world.get_membership();
    for entry in membership.list_moves() {
        let has_role = world.parameters.map.resolve_role(entry.source, &membership).is_some();
        ensure!(has_role || !world.is_serving(entry.source), "the source of {entry:?} serves");
    }
    Ok(())
}
