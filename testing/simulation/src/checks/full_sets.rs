//! A full set still reads and deletes, and takes no new key while another set has space.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_protocol::StoreError;
use barrow_types::{ObjectKey, SET_SIZE, WRITE_QUORUM, mark_rare_branch};
use futures::future::join_all;
use tokio::time::sleep;

use super::convergence::{StoredObject, list_stored_objects, wait_until_readable};
use crate::model::{Bucket, Key};
use crate::operations::delete::{delete_object, delete_version};
use crate::operations::settings::{Setting, change_setting};
use crate::operations::status::get_status;
use crate::operations::upload::resumption::abandon_upload;
use crate::operations::upload::upload_master;
use crate::wait::{wait_for_answer, wait_until};
use crate::workload::Workload;
use crate::world::{
    CAPACITY_BYTES, Drive, DriveSet, FULL_DRIVE_FREE_BYTES, RegisterFile, Snapshot,
};

/// A disk has measured its free space again after this time.
pub const SPACE_CHECK_DELAY: Duration = Duration::from_secs(3);
const MAX_OUTAGE: Duration = Duration::from_secs(4);
const NEW_KEY_COUNT: usize = 8;

pub fn fill_set(set: &DriveSet, free_bytes: u64) {
    set.drives.iter().for_each(|drive| fill_drive(drive, free_bytes));
}

fn fill_drive(drive: &Drive, free_bytes: u64) {
    drive.change_faults(|faults| faults.used_bytes = CAPACITY_BYTES - free_bytes);
}

/// Fills every drive for good. All nodes restart after the deletions, and perhaps before them.
pub async fn check_full_cluster(
    workload: &Workload<'_>,
    objects: &[StoredObject<'_>],
) -> Result<()> {
    let world = workload.world;
    let free_bytes =
        world.random.choose_item(&[0, world.random.choose_item(&FULL_DRIVE_FREE_BYTES)]);
    world.has_had_faults.set(true);
    let exhausted_file =
        world.random.choose_item(&[None, Some(RegisterFile::Database), Some(RegisterFile::Log)]);
    for drive in world.sets.iter().flat_map(|set| &set.drives) {
        fill_drive(drive, free_bytes);
        drive.change_faults(|faults| faults.exhausted_file = exhausted_file);
    }
    if world.random.generate_bool(0.5) {
        world.list_installed_nodes().iter().for_each(|&node| world.restart_node(node));
    }
    let read_and_delete = async {
        let mut shuffled: Vec<_> = objects.iter().collect();
        shuffled.sort_by_cached_key(|_| world.random.generate_u64());
        for (index, &StoredObject { key, id, ref info }) in shuffled.into_iter().enumerate() {
            wait_until_readable(workload, key, Some(id)).await?;
            // Without a free block, only as many deletions succeed as fit into the log.
            if info.attributes.lock == Default::default() && (free_bytes > 0 || index == 0) {
                let delete = async || delete_version(workload, key, id, false).await;
                wait_for_answer("a version is deleted", delete).await?;
            }
        }
        world.list_installed_nodes().iter().for_each(|&node| world.restart_node(node));
        for object in objects {
            wait_until_readable(workload, object.key, Some(object.id)).await?;
        }
        anyhow::Ok(())
    };
    read_and_delete.await.with_context(|| format!("each drive has {free_bytes} free bytes"))
}

/// Fills all sets but one, which may have a brief outage, and creates uploads of new keys in `bucket`.
pub async fn check_last_free_set(workload: &Workload<'_>, bucket: &Bucket) -> Result<()> {
    let (world, free_set) = (workload.world, workload.world.choose_set().id);
    mark_rare_branch!("only one set has space for a new key");
    for set in world.sets.iter().filter(|set| set.id != free_set) {
        fill_set(set, FULL_DRIVE_FREE_BYTES[0]);
    }
    sleep(SPACE_CHECK_DELAY).await;
    let has_outage = world.random.generate_bool(0.7);
    world.fail_drives(|set, _| has_outage && set.id == free_set);
    if world.random.generate_bool(0.7) {
        world.list_installed_nodes().iter().for_each(|&node| world.restart_node(node));
    }
    let end_outage = async {
        sleep(world.random.generate_delay(MAX_OUTAGE)).await;
        world.fail_drives(|_, _| false);
    };
    let creations = (0..NEW_KEY_COUNT).map(|index| {
        let name = ObjectKey::new(&bucket.name, format!("new/{index}"));
        workload.send_once(async move |connection| connection.create_upload(&name).await)
    });
    let (replies, ()) = futures::join!(join_all(creations), end_outage);
    let is_refused =
        replies.iter().any(|it| matches!(it.result, Err(StoreError::StorageFull { .. })));
    ensure!(!is_refused, "Create got 507 although set {} has space", free_set.0);
    Ok(())
}

/// One full drive does not make a set full, even while a write needs that drive.
pub async fn check_one_full_drive(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, name) = (workload.world, key.name.clone());
    let Some(id) = abandon_upload(workload, key).await? else { return Ok(()) };
    let members = world.random.choose_indexes(SET_SIZE - WRITE_QUORUM + 1, SET_SIZE);
    let free_bytes = world.random.choose_item(&FULL_DRIVE_FREE_BYTES);
    fill_drive(&world.find_set(&name, id).drives[members[0]], free_bytes);
    world.fail_drives(|_, member| members[1..].contains(&member));
    sleep(world.random.generate_offset(2 * SPACE_CHECK_DELAY)).await;
    let payload = workload.generate_payload();
    let reply = workload.send_once(async move |connection| {
        connection.upload_part(&name, (id, 1), 1, connection.open_body(payload, true)).await
    });
    let is_refused = matches!(reply.await.result, Err(StoreError::StorageFull { .. }));
    ensure!(!is_refused, "UploadPart got 507 although only one drive is full");
    Ok(())
}

/// Full drives can keep a replaced version from getting its own register. Status must still count
/// every version, and repair must bring each to a new drive.
pub async fn check_repair_beside_full_drives(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    change_setting(workload, &key.bucket, Setting::IsVersioningEnabled(true)).await?;
    for key in workload.list_keys(&key.bucket) {
        upload_master(workload, key).await?;
    }
    // This waits for the late shards, for which a full drive would have no space.
    get_status(workload).await?;
    let members = random.choose_indexes(random.generate_in(5..=SET_SIZE), SET_SIZE);
    let (new_member, free_bytes) = (members[0], FULL_DRIVE_FREE_BYTES[2]);
    world.has_had_faults.set(true);
    for set in &world.sets {
        members[1..].iter().for_each(|&member| fill_drive(&set.drives[member], free_bytes));
    }
    sleep(SPACE_CHECK_DELAY).await;
    for key in workload.list_keys(&key.bucket) {
        delete_object(workload, key).await?;
    }
    for set in world.list_installed_sets() {
        set.replace_files(new_member, Snapshot::new_empty());
    }
    wait_until("a new drive beside full ones has every version", async || {
        let (objects, status) = (list_stored_objects(workload).await?, get_status(workload).await?);
        Ok(objects.zip(status).context("a request fails").and_then(|(objects, status)| {
            let (expected, counts) = (objects.len(), status.objects_by_live_holders);
            ensure!(counts[SET_SIZE] == expected as u64, "{expected} versions have {counts:?}");
            Ok(())
        }))
    })
    .await
}
