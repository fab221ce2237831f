//! Keys that clients see as empty must be free to change their set.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{ProbeWriteSpeed, Propose, ReadUploadLoad};
use barrow_protocol::records::{DeleteRequest, KeyRecord, Ownership};
use barrow_types::{ObjectKey, RegisterId};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::status::Upload;
use super::{create_upload_on, delay_calls, run_test, run_test_with_parameters};
use crate::checks::full_sets::{SPACE_CHECK_DELAY, fill_set};
use crate::client::create_deadlines;
use crate::operations::settings::Setting;
use crate::workload::Workload;
use crate::world::{FULL_DRIVE_FREE_BYTES, Parameters, World};

fn run_without_sweeps(test: impl AsyncFnOnce(&Workload<'_>) -> Result<()>) -> Result<()> {
    let delay_sweeps =
        |it: &mut Parameters| it.config.garbage.sweep_interval = Duration::from_hours(24);
    run_test_with_parameters(1, &[(12, 2)], delay_sweeps, test)
}

#[test]
fn interrupted_put_does_not_keep_its_key_on_a_full_set() -> Result<()> {
    run_without_sweeps(async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let (node, now) = (world.nodes[1], world.get_timestamp());
        let gateway = world.get_endpoint(node).node.gateway.clone();
        let begin = |it: &mut KeyRecord| it.begin_put(key, 1, now, node, &Default::default());
        let (owner, result) = gateway.change_key(key, begin).await?;
        ensure!(result.is_ok(), "{result:?}");
        fill_set(&world.sets[owner.set.id.0 as usize], FULL_DRIVE_FREE_BYTES[0]);
        sleep(SPACE_CHECK_DELAY).await;
        Upload::create(workload).await.map(drop)
    })
}

#[test]
fn key_leaves_a_full_set_directly_after_the_deletion_of_its_last_version() -> Result<()> {
    run_without_sweeps(async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        workload.store_setting(Setting::IsVersioningEnabled(true)).await?;
        workload.put_version(false).await?;
        workload.put_version(false).await?;
        let (node, versions) = (world.nodes[1], workload.list_versions().await?);
        let gateway = world.get_endpoint(node).node.gateway.clone();
        let (owner, ()) = gateway.change_key(key, |_| ()).await?;
        fill_set(&world.sets[owner.set.id.0 as usize], FULL_DRIVE_FREE_BYTES[0]);
        sleep(SPACE_CHECK_DELAY).await;
        delay_calls(world, move |sender, call| {
            (sender == node && call.method == Propose::METHOD).then_some(Duration::from_millis(300))
        });
        for version in versions {
            let version = Some(version.id);
            let request = DeleteRequest { version, ..Default::default() };
            gateway.delete_object(key, &request, None).await?;
        }
        Upload::create(workload).await.map(drop)
    })
}

#[test]
fn key_that_returns_to_its_full_home_during_a_create_leaves_it_again() -> Result<()> {
    run_without_sweeps(async |Workload { world, keys, .. }| {
        let (key, writer) = (&keys[0].name, world.nodes[1]);
        let [first, second] = [world.nodes[0], writer].map(|it| world.get_endpoint(it).node);
        let home = first.cluster.get_map().get_set(RegisterId::for_key(key));
        fill_set(&world.sets[home.0 as usize], FULL_DRIVE_FREE_BYTES[0]);
        // Until then, the drives of the other set may be catching up.
        sleep(Duration::from_mins(1)).await;
        let id = create_upload_on(&first.gateway, key).await?;
        first.gateway.abort_upload(key, id).await?;
        // The key returns after 1 s, between the placement of the next upload and its proposal.
        sleep(Duration::from_millis(600)).await;
        delay_calls(world, move |sender, call| {
            (sender == writer && call.method == Propose::METHOD)
                .then_some(Duration::from_millis(800))
        });
        let deadlines = create_deadlines(Duration::from_secs(25));
        let creation =
            second.gateway.create_upload(key, Default::default(), None, "client", deadlines, None);
        let set = creation.await?.get_set().unwrap_or(home);
        ensure!(set != home, "the upload is on the full set");
        Ok(())
    })
}

#[test]
fn keys_that_are_emptied_in_bulk_all_return_to_their_home() -> Result<()> {
    run_without_sweeps(async |Workload { world, .. }| {
        let (node, home) = (world.get_endpoint(world.nodes[0]).node, world.sets[0].id);
        fill_set(&world.sets[0], FULL_DRIVE_FREE_BYTES[0]);
        sleep(SPACE_CHECK_DELAY).await;
        // Until then, the drives of the other set may be catching up.
        sleep(Duration::from_mins(1)).await;
        let keys = (0..).map(|index| ObjectKey::new("masters", format!("master{index}")));
        let has_home = |key: &_| node.cluster.get_map().get_set(RegisterId::for_key(key)) == home;
        let keys = Vec::from_iter(keys.filter(has_home).take(2200));
        let mut ids = Vec::new();
        for keys in keys.chunks(100) {
            let creations = keys.iter().map(|key| create_upload_on(&node.gateway, key));
            ids.extend(try_join_all(creations).await?);
        }
        for (keys, ids) in keys.chunks(100).zip(ids.chunks(100)) {
            let aborts = keys.iter().zip(ids).map(|(key, &id)| node.gateway.abort_upload(key, id));
            try_join_all(aborts).await?;
        }
        sleep(Duration::from_secs(2)).await;
        let set = node.cluster.get_set(home);
        let mut records = Vec::<KeyRecord>::new();
        // The last keys have had the least time.
        for keys in keys.chunks(100).rev() {
            let reads = keys.iter().map(|key| set.read_register(RegisterId::for_key(key)));
            records.append(&mut try_join_all(reads).await?);
        }
        records.retain(|record| matches!(record.get_ownership(), Ownership::Forwarded(_)));
        ensure!(records.is_empty(), "{} keys are still forwarded", records.len());
        Ok(())
    })
}

/// Creates `count` uploads through all gateways in turn, and returns how many each of 3 sets has got.
async fn create_uploads(world: &World, count: usize) -> Result<[usize; 3]> {
    let mut upload_counts = [0; 3];
    for index in 0..count {
        let node = world.get_endpoint(world.nodes[index % world.nodes.len()]).node;
        let key = ObjectKey::new("masters", format!("master{index}"));
        let id = create_upload_on(&node.gateway, &key).await?;
        let home = node.cluster.get_map().get_set(RegisterId::for_key(&key));
        upload_counts[id.get_set().unwrap_or(home).0 as usize] += 1;
    }
    Ok(upload_counts)
}

/// The uploads send no part, like the newest ones in a set's queue.
#[test]
fn waiting_uploads_spread_evenly_although_another_member_is_late_for_each_gateway() -> Result<()> {
    run_test(1, &[(12, 3)], async |Workload { world, .. }| {
        // Until then, some drives may be catching up.
        sleep(Duration::from_mins(1)).await;
        delay_calls(world, |sender, call| {
            // In one set, two gateways in three miss the first member's reply, and one the second's too.
            let address = call.address.filter(|_| call.method == ReadUploadLoad::METHOD)?;
            let is_late = address.set.0 == 0 && address.member < sender.0 as usize % 3;
            is_late.then_some(Duration::from_millis(500))
        });
        let upload_counts = create_uploads(world, 45).await?;
        ensure!(upload_counts == [15; 3], "the sets have {upload_counts:?} uploads");
        Ok(())
    })
}

#[test]
fn idle_set_gets_no_upload_if_a_quorum_needs_a_disk_that_writes_slowly() -> Result<()> {
    run_test(1, &[(12, 3)], async |Workload { world, .. }| {
        // Until then, some drives may be catching up.
        sleep(Duration::from_mins(1)).await;
        delay_calls(world, |_, call| {
            // Set 0 has 4 slow disks, and set 1 has 3.
            let address = call.address.filter(|_| call.method == ProbeWriteSpeed::METHOD)?;
            let is_slow = address.member < [4, 3, 0][address.set.0 as usize];
            is_slow.then_some(Duration::from_secs(4))
        });
        let upload_counts = create_uploads(world, 24).await?;
        ensure!(upload_counts == [0, 12, 12], "the sets have {upload_counts:?} uploads");
        Ok(())
    })
}
