//! P4: after a power loss, 8 members of a set serve its objects with every other drive gone.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use barrow_types::{DiskId, ObjectKey, READ_QUORUM, SET_SIZE, UploadId};

use crate::convergence::read_object;
use crate::workload::Workload;
use crate::world::{DriveFaults, DriveSet, World};

/// Reads each of the keys `with_object` from its set alone. Then reads all keys from 8 members of
/// every set, because the answer for an absent key also depends on the set of its bucket.
pub async fn check_eight_survivors(
    workload: &Workload<'_>,
    with_object: &[(ObjectKey, UploadId)],
) -> Result<()> {
    let world = workload.world;
    let choose_survivors = |set| choose_survivors(world, set);
    for set in world.sets.iter().filter(|_| world.sets.len() > 1) {
        let keys = with_object.iter().filter(|(key, id)| world.find_set(key, *id).id == set.id);
        let keys: Vec<_> = keys.map(|(key, _)| key.clone()).collect();
        if !keys.is_empty() {
            read_from_survivors(workload, &choose_survivors(set), &keys).await?;
        }
    }
    let survivors = world.sets.iter().flat_map(choose_survivors).collect();
    read_from_survivors(workload, &survivors, &workload.keys).await
}

/// Returns the members of `set` on two thirds of its nodes.
fn choose_survivors(world: &World, set: &DriveSet) -> BTreeSet<DiskId> {
    let nodes = Vec::from_iter(BTreeSet::from(set.disks.map(|disk| disk.node)));
    let indexes = world.random.choose_indexes(nodes.len() * READ_QUORUM / SET_SIZE, nodes.len());
    let survives = |disk: &DiskId| indexes.iter().any(|&index| nodes[index] == disk.node);
    let survivors: BTreeSet<_> = set.disks.into_iter().filter(survives).collect();
    assert_eq!(survivors.len(), READ_QUORUM, "the set is spread unevenly over its nodes");
    survivors
}

/// Restarts only the nodes of `survivors`. Their other drives fail every operation.
async fn read_from_survivors(
    workload: &Workload<'_>,
    survivors: &BTreeSet<DiskId>,
    keys: &[ObjectKey],
) -> Result<()> {
    let world = workload.world;
    world.nodes.iter().for_each(|&node| world.cut_power(node));
    for (disk, drive) in world.sets.iter().flat_map(|set| set.disks.iter().zip(&set.drives)) {
        let error_rate = if survivors.contains(disk) { 0.0 } else { 1.0 };
        drive.set_faults(DriveFaults { error_rate, ..DriveFaults::default() });
    }
    survivors.iter().for_each(|disk| world.start_node(disk.node));
    for key in keys {
        let context = || format!("P4: only {} disks are running", survivors.len());
        read_object(workload, key, false).await.with_context(context)?;
    }
    Ok(())
}
