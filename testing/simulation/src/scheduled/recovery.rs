//! Records that a gateway or a reset has left half finished.

use anyhow::{Context, Result, ensure};
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    DeleteRequest, Deletion, KeyRecord, VersionRecord, VersionUpdate, WritePolicy,
};
use barrow_protocol::reports::Health;
use barrow_types::{ManifestHash, ObjectData, ObjectKey, SET_SIZE, UploadRef};

use super::publication::{empty_disks_without_repair, roll_back_during_publication};
use super::{ONE_SET, run_test, search_seeds};
use crate::checks::convergence::check_convergence;
use crate::checks::files::read_object_paths;
use crate::wait::wait_until;
use crate::workload::Workload;

/// Returns once the key has an object with shards.
async fn put_sharded_object<'a>(workload: &'a Workload<'a>) -> Result<&'a ObjectKey> {
    let name = workload.enable_object_lock().await?;
    let gateway = workload.world.get_endpoint(workload.world.nodes[0]).node.gateway.clone();
    loop {
        workload.put_version(false).await?;
        if matches!(gateway.get_object_info(name).await?.data, ObjectData::Sharded { .. }) {
            return Ok(name);
        }
    }
}

fn add_marker(record: &mut KeyRecord) -> Result<Deletion, StoreError> {
    let (request, policy) = (DeleteRequest::default(), WritePolicy::default());
    Ok(record.delete_version(&request, &policy, &Default::default(), None)?)
}

#[test]
fn status_shows_a_degraded_version_that_a_gateway_has_only_committed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, name) = (workload.world, put_sharded_object(workload).await?);
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        let (key, _) = gateway.locate_key(name).await?;
        empty_disks_without_repair(workload, &world.sets[key.set.id.0 as usize]).await?;
        key.set.change_register(key.register, add_marker).await?;
        loop {
            let is_flushed = key.read_record().await?.get_updates().is_empty();
            let health = workload.get_status().await?.health;
            ensure!(health == Health::Degraded, "the status is {health:?} with 9 holders");
            if is_flushed {
                return Ok(());
            }
        }
    })
}

#[test]
fn status_shows_a_holder_that_was_rolled_back_before_its_version_was_replaced() -> Result<()> {
    search_seeds("the member that was rolled back is recorded as a holder", |seed| {
        run_test(seed, ONE_SET, async |workload| {
            let (world, name) = (workload.world, put_sharded_object(workload).await?);
            let get_gateway = |node| world.get_endpoint(node).node.gateway.clone();
            let (key, _) = get_gateway(world.nodes[0]).locate_key(name).await?;
            let set = &world.sets[key.set.id.0 as usize];
            let member = world.random.generate_in(..SET_SIZE);
            let publish_and_replace = async {
                // The fault may fail either request.
                if workload.put_version(false).await.is_err() {
                    return Ok(false);
                }
                // A node that cannot reach the member replaces the version.
                let links = world.network.faults.lock().cut_links.clone();
                let Some(&(node, _)) = links.iter().rfind(|it| it.1 == set.get_node(member)) else {
                    return Ok(false);
                };
                let gateway = get_gateway(node);
                let object = gateway.get_object_info(name).await?;
                let ObjectData::Sharded { manifest, holders, .. } = object.data else {
                    return Ok(false);
                };
                let upload = UploadRef::new(name, object.upload_id);
                let paths = read_object_paths(set, upload, manifest)?;
                let (key, _) = gateway.locate_key(name).await?;
                if key.set.change_register(key.register, add_marker).await.is_err() {
                    return Ok(false);
                }
                let health = workload.get_status().await?.health;
                let drive = &set.drives[member];
                let lacks_files = !paths.iter().all(|path| drive.has_synced_since_state_loss(path));
                ensure!(health != Health::Healthy || !lacks_files, "member {member} lacks files");
                Ok(lacks_files && holders.get_members().contains(member))
            };
            roll_back_during_publication(world, set, member, publish_and_replace).await
        })
    })
}

#[test]
fn disks_flush_the_version_that_a_gateway_has_only_committed() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let name = put_sharded_object(workload).await?;
        let gateway = workload.world.get_endpoint(workload.world.nodes[0]).node.gateway.clone();
        let (key, _) = gateway.locate_key(name).await?;
        key.set.change_register(key.register, add_marker).await?;
        assert!(!key.read_record().await?.get_updates().is_empty());
        let ids = check_convergence(workload).await?;
        wait_until("the status counts every version", async || {
            let sets = workload.get_status().await?.sets;
            let count: u64 = sets.iter().map(|set| set.object_count).sum();
            let is_flushed = key.read_record().await?.get_updates().is_empty();
            Ok((is_flushed && count == ids.len() as u64).then_some(()).context("it does not"))
        })
        .await
    })
}

#[test]
fn lost_version_that_its_key_has_forgotten_can_be_deleted() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, name) = (workload.world, put_sharded_object(workload).await?);
        let node = world.get_endpoint(world.nodes[0]).node;
        let (_, record) = node.gateway.locate_key(name).await?;
        let mut version = record.find_version(None, &Default::default()).unwrap().unwrap();
        version.replaced = Some(version.label.published);
        if let Some(ObjectData::Sharded { manifest, .. }) =
            version.object.as_mut().map(|it| &mut it.data)
        {
            *manifest = ManifestHash([0; 32]);
        }
        let (name, label) = (ObjectKey::new(&name.bucket, "forgotten"), version.label);
        let set = node.gateway.locate_upload(&name, label.upload).await?.set;
        let update = VersionUpdate { label, revision: 1, version: Some(version) };
        let store_update = |record: &mut VersionRecord| {
            record.apply_update(&name, &update, label.published);
            Ok(())
        };
        let register = UploadRef::new(&name, label.upload).get_version_register();
        set.change_register(register, store_update).await?;
        let wait_for_health = |expected| {
            wait_until("the status follows", async move || {
                let health = workload.get_status().await?.health;
                Ok((health == expected).then_some(()).context("it has another health"))
            })
        };
        wait_for_health(Health::AtRisk).await?;
        node.administration.delete_lost_object(&name, label.upload).await?;
        ensure!(set.read_register::<VersionRecord>(register).await?.into_version().is_none());
        wait_for_health(Health::Healthy).await
    })
}
