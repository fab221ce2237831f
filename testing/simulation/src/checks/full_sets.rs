//! A full set still reads and deletes, and takes no new key while another set has space.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_protocol::StoreError;
use barrow_types::mark_rare_branch;
use tokio::time::sleep;

use super::convergence::{StoredObject, wait_until_readable};
use crate::model::Key;
use crate::operations::delete::delete_version;
use crate::wait::wait_for_answer;
use crate::workload::Workload;
use crate::world::{CAPACITY_BYTES, DriveSet, FULL_DRIVE_FREE_BYTES};

/// A disk has measured its free space again after this time.
pub const SPACE_CHECK_DELAY: Duration = Duration::from_secs(3);
const MAX_OUTAGE: Duration = Duration::from_secs(4);

pub fn fill_set(set: &DriveSet, free_bytes: u64) {
    for drive in &set.drives {
        drive.change_faults(|faults| faults.used_bytes = CAPACITY_BYTES - free_bytes);
    }
}

/// Fills every drive for good, and perhaps restarts all nodes.
pub async fn check_full_cluster(
    workload: &Workload<'_>,
    objects: &[StoredObject<'_>],
) -> Result<()> {
    let world = workload.world;
    let free_bytes = world.random.choose_item(&FULL_DRIVE_FREE_BYTES);
    world.has_had_faults.set(true);
    world.sets.iter().for_each(|set| fill_set(set, free_bytes));
    if world.random.generate_bool(0.5) {
        world.list_installed_nodes().iter().for_each(|&node| world.restart_node(node));
    }
    let read_and_delete = async {
        for (index, &StoredObject { key, id, ref info }) in objects.iter().enumerate() {
            wait_until_readable(workload, key, Some(id)).await?;
            // Without a free block, only as many deletions succeed as fit into the log.
            if info.attributes.lock == Default::default() && (free_bytes > 0 || index == 0) {
                let delete = async || delete_version(workload, key, id, false).await;
                wait_for_answer("a version is deleted", delete).await?;
            }
        }
        anyhow::Ok(())
    };
    read_and_delete.await.with_context(|| format!("each drive has {free_bytes} free bytes"))
}

/// Fills the home of the unused `key`, while the other sets have a brief outage.
pub async fn check_full_home(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, name) = (workload.world, key.name.clone());
    let home = &world.sets[world.get_home(&name).0 as usize];
    mark_rare_branch!("a new key has a full home");
    fill_set(home, FULL_DRIVE_FREE_BYTES[0]);
    sleep(SPACE_CHECK_DELAY).await;
    world.fail_drives(|set, _| set.id != home.id);
    if world.random.generate_bool(0.5) {
        world.list_installed_nodes().iter().for_each(|&node| world.restart_node(node));
    }
    let end_outage = async {
        sleep(world.random.generate_delay(MAX_OUTAGE)).await;
        world.fail_drives(|_, _| false);
    };
    let creation =
        workload.send_once(async move |connection| connection.create_upload(&name).await);
    let (reply, ()) = futures::join!(creation, end_outage);
    let is_refused = matches!(reply.result, Err(StoreError::StorageFull { .. }));
    ensure!(!is_refused, "Create got 507 although only the key's home is full");
    Ok(())
}
