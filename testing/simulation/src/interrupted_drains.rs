//! A phase in which drains meet full drives, and a reset.
//!
//! 1. Beside full drives, every drain ends, or status says why it waits.
//! 2. After a reset during a drain, no command destroys what the drives can restore, whichever of them
//!    are silent. Salvage then restores all of that.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_maintenance::{Administration, DrainSelection, LostObjectDeletion};
use barrow_protocol::reports::{Availability, Obstacle};
use barrow_types::{DiskId, READ_QUORUM, SET_SIZE, UploadRef};
use tokio::time::{Instant, sleep};

use crate::checks::all_drives::UploadShards;
use crate::checks::convergence::{StoredObject, check_convergence};
use crate::lost_sets::operator::{create_reset_request, run_salvage};
use crate::moves::wait_until_settled;
use crate::operations::upload::upload_master;
use crate::slow_refills::wait_until_caught_up;
use crate::wait::{wait_for_answer, wait_until};
use crate::workload::Workload;
use crate::world::{CAPACITY_BYTES, DriveSet, FULL_DRIVE_FREE_BYTES, Snapshot, World};

const SPARE_DELAY: Duration = Duration::from_secs(2);
/// Far more than a copy or a command needs.
const STEP_DURATION: Duration = Duration::from_secs(30);
const LOST_DRIVE_COUNT: usize = SET_SIZE - READ_QUORUM + 1;

fn get_administration(world: &World) -> Arc<Administration> {
    world.get_endpoint(world.choose_node()).node.administration.clone()
}

/// Returns the target, unless the drain is refused.
async fn start_drain(world: &World, source: DiskId) -> Option<DiskId> {
    let administration = get_administration(world);
    let selection = DrainSelection { disks: vec![source], nodes: Vec::new() };
    let result = administration.start_drains(&selection).await;
    tracing::info!(?source, ?result, "the operator drains a disk");
    Some(administration.cluster.get_known_move_record()?.drains.get(&source)?.target)
}

pub async fn check_interrupted_drains<'a>(workload: &'a Workload<'a>) -> Result<()> {
    let (world, key) = (workload.world, &workload.keys[0]);
    world.enable_spares(SPARE_DELAY);
    let upload = async || Ok(upload_master(workload, key).await?.then_some(()));
    wait_for_answer("an upload succeeds", upload).await?;
    let object = check_convergence(workload).await?.pop().context("the master is not listed")?;
    let set = world.find_set(&object.key.name, object.info.upload_id);
    for _ in 0..world.random.generate_in(0..=2) {
        drain_beside_full_drives(world, set).await?;
    }
    wait_until_settled(workload).await?;
    check_convergence(workload).await?;
    workload.check_replies()?;

    let shards =
        UploadShards::from_drives(set, UploadRef::new(&object.key.name, object.info.upload_id));
    let target = reset_during_drain(world, set).await?;
    check_recovery(world, set, &object, &shards, target).await
}

async fn drain_beside_full_drives(world: &World, set: &DriveSet) -> Result<()> {
    let random = &world.random;
    let probability = random.choose_item(&[0.2, 0.9, 1.0]);
    for drive in world.drives.values().filter(|_| random.generate_bool(probability)) {
        drive.change_faults(|it| it.used_bytes = CAPACITY_BYTES - FULL_DRIVE_FREE_BYTES[0]);
    }
    sleep(SPARE_DELAY).await;
    start_drain(world, set.disks[random.generate_in(..SET_SIZE)]).await;
    wait_until("every drain has ended, or waits for an operator", async || {
        let drains = get_administration(world).sample_cluster_status().await.moves.drains;
        // These end without an operator.
        let is_transient =
            |obstacle| matches!(obstacle, Obstacle::BlankPeer | Obstacle::EarlierMove);
        let running = drains.iter().find(|drain| drain.obstacle.is_none_or(is_transient));
        Ok(running.is_none().then_some(()).with_context(|| format!("{running:?}")))
    })
    .await?;
    world.drives.values().for_each(|drive| drive.change_faults(|it| it.used_bytes = 0));
    wait_until("every drain has ended", async || {
        let drains = get_administration(world).sample_cluster_status().await.moves.drains;
        Ok(drains.is_empty().then_some(()).with_context(|| format!("{drains:?}")))
    })
    .await?;
    wait_until_caught_up(world).await
}

/// Loses 5 or 6 drives of `set` during a drain, resets the set, and returns the drain's target.
async fn reset_during_drain(world: &World, set: &DriveSet) -> Result<Option<DiskId>> {
    let random = &world.random;
    let members =
        random.choose_indexes(LOST_DRIVE_COUNT + random.choose_item(&[0, 0, 1]), SET_SIZE);
    // A commit needs 9 other drives.
    let absent = &members[1..4];
    absent.iter().for_each(|&member| set.drives[member].change_faults(|it| it.is_dead = true));
    sleep(STEP_DURATION).await;
    let target = start_drain(world, set.disks[members[0]]).await;
    sleep(STEP_DURATION).await;
    for member in members {
        set.replace_files(member, Snapshot::new_empty());
        set.drives[member].change_faults(|faults| faults.is_dead = false);
    }
    world.list_installed_nodes().iter().for_each(|&node| world.restart_node(node));
    wait_until("the set is reset", async || {
        let request = create_reset_request(set.id);
        Ok(get_administration(world).reset_sets(&request).await.map_err(Into::into))
    })
    .await?;
    // A reset of the deciding set ends the suspension.
    let suspend =
        async || Ok(get_administration(world).suspend_moves(true).await.map_err(Into::into));
    wait_until("the spares are suspended", suspend).await?;
    wait_until_caught_up(world).await.map(|()| target)
}

async fn check_recovery(
    world: &World,
    set: &DriveSet,
    StoredObject { key, info, .. }: &StoredObject<'_>,
    shards: &UploadShards,
    target: Option<DiskId>,
) -> Result<()> {
    let (random, shard_count) = (&world.random, shards.count_on_all_drives(world));
    let disks = Vec::from_iter(world.drives.keys().copied());
    let delete_lost =
        async || get_administration(world).delete_lost_object(&key.name, info.upload_id).await;
    if shard_count < READ_QUORUM {
        return wait_until("the lost object is deleted", async || {
            let result = delete_lost().await;
            let is_gone =
                matches!(result, Ok(LostObjectDeletion::Deleted | LostObjectDeletion::Changed));
            Ok(is_gone.then_some(()).with_context(|| format!("{result:?}")))
        })
        .await;
    }
    let register = UploadRef::new(&key.name, info.upload_id).register;
    let is_readable = async || {
        let client = get_administration(world).cluster.get_set(set.id);
        client.check_availability(register, info).await == Availability::Readable
    };
    for _ in 0..3 {
        let disk = target.filter(|_| random.generate_bool(0.5));
        let disk = disk.unwrap_or_else(|| random.choose_item(&disks));
        let (drive, end) = (&world.drives[&disk], Instant::now() + STEP_DURATION);
        let kind = random.choose_item(&["unmount", "stall", "I/O errors"]);
        tracing::info!(?disk, kind, "a disk is absent");
        match kind {
            "unmount" => drive.replace_mount(Some(Snapshot::new_empty())),
            "stall" => drive.change_faults(|faults| faults.stalled_until = Some(end)),
            _ => drive.change_faults(|faults| faults.is_dead = true),
        }
        let (deletion, erasure) = futures::join!(delete_lost(), async {
            get_administration(world).check_erasure(set.id, |_, _| ready(false)).await
        });
        ensure!(deletion != Ok(LostObjectDeletion::Deleted), "{shard_count} shards were deleted");
        ensure!(erasure.is_err(), "`erase-retired` would erase {shard_count} shards");
        drive.replace_mount(None);
        drive.change_faults(|faults| faults.is_dead = false);
        tokio::time::sleep_until(end).await;
        wait_until_caught_up(world).await?;
    }
    wait_until("salvage has restored the object", async || {
        let endpoint = world.get_endpoint(world.choose_node());
        let (node, admission) = (&endpoint.node.administration, endpoint.admission.get_admission());
        let result = run_salvage(node, &[], &key.name.bucket, false, admission).await;
        Ok(is_readable().await.then_some(()).with_context(|| format!("{result:?}")))
    })
    .await
}
