//! P4: after a power loss, 8 members of a set serve its objects with every other drive gone.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use barrow_disk::UploadFile;
use barrow_types::{DiskId, ManifestHash, READ_QUORUM, SET_SIZE, UploadRef, VersionId};

use super::convergence::{StoredObject, wait_until_readable};
use crate::model::Key;
use crate::operations::upload::resumption::abandon_upload;
use crate::workload::Workload;
use crate::world::{DriveSet, World};

/// Reads each of `objects` from its set alone. Then reads all keys from 8 members of
/// every set, because the answer for an absent key also depends on the set of its bucket.
pub async fn check_eight_survivors(
    workload: &Workload<'_>,
    objects: &[StoredObject<'_>],
) -> Result<()> {
    let (world, sets) = (workload.world, workload.world.list_installed_sets());
    if world.random.generate_bool(0.3) {
        make_open_upload_unreadable(workload).await?;
    }
    let choose_survivors = |set| choose_survivors(world, set);
    for set in sets.iter().filter(|_| sets.len() > 1) {
        let keys = objects
            .iter()
            .filter(|it| world.find_set(&it.key.name, it.info.upload_id).id == set.id);
        let keys: Vec<_> = keys.map(|it| (it.key, Some(it.id))).collect();
        if !keys.is_empty() {
            read_from_survivors(workload, &choose_survivors(set), &keys).await?;
        }
    }
    let survivors = sets.iter().flat_map(choose_survivors).collect();
    let keys: Vec<_> = workload.keys.iter().map(|key| (key, None)).collect();
    read_from_survivors(workload, &survivors, &keys).await
}

/// One survivor cannot read the directory of an open upload, which must not affect any object.
async fn make_open_upload_unreadable(workload: &Workload<'_>) -> Result<()> {
    let (world, key) = (workload.world, &workload.keys[0]);
    let Some(id) = abandon_upload(workload, key).await? else { return Ok(()) };
    let path = UploadFile::Manifest(ManifestHash([0; 32])).get_path(UploadRef::new(&key.name, id));
    let directory = path.rsplit_once('/').map(|(directory, _)| directory.to_owned());
    let drive = &world.find_set(&key.name, id).drives[world.random.generate_in(..SET_SIZE)];
    drive.change_faults(|faults| faults.unreadable_directory = directory);
    Ok(())
}

/// Returns the members of `set` on two thirds of its nodes. After moves, which can leave the nodes
/// with different numbers of members, it omits or adds some to get 8.
fn choose_survivors(world: &World, set: &DriveSet) -> BTreeSet<DiskId> {
    let nodes = Vec::from_iter(BTreeSet::from(set.disks.map(|disk| disk.node)));
    let indexes = world.random.choose_indexes(nodes.len() * READ_QUORUM / SET_SIZE, nodes.len());
    let is_chosen = |disk: &DiskId| indexes.iter().any(|&index| nodes[index] == disk.node);
    assert!(
        world.has_spares()
            || set.disks.iter().filter(|disk| is_chosen(disk)).count() == READ_QUORUM,
        "the set is spread unevenly over its nodes, although no member can have moved"
    );
    let mut disks = *set.disks;
    disks.sort_by_key(|disk| !is_chosen(disk));
    disks.into_iter().take(READ_QUORUM).collect()
}

/// Restarts only the nodes of `survivors`. Their other drives fail every operation.
async fn read_from_survivors(
    workload: &Workload<'_>,
    survivors: &BTreeSet<DiskId>,
    keys: &[(&Key, Option<VersionId>)],
) -> Result<()> {
    let world = workload.world;
    world.list_installed_nodes().iter().for_each(|&node| world.cut_power(node));
    world.fail_drives(|set, member| !survivors.contains(&set.disks[member]));
    survivors.iter().for_each(|disk| world.start_node(disk.node));
    for &(key, id) in keys {
        let context = || format!("P4: only {} disks are running", survivors.len());
        wait_until_readable(workload, key, id).await.with_context(context)?;
    }
    Ok(())
}
