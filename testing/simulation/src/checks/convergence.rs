//! What must hold once the faults have ended. The operator only scrubs and deletes lost objects.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, ensure};
use barrow_maintenance::LostObjectDeletion;
use barrow_protocol::records::AttributeChange;
use barrow_protocol::reports::Health;
use barrow_types::{MemberSet, ObjectData, ObjectInfo, ObjectKey, VersionId, mark_rare_branch};
use futures::future::try_join_all;

use super::cluster_records::check_cluster_records;
use super::deliveries::check_deliveries;
use super::files::check_files;
use super::lost_objects::FileCopies;
use super::open_uploads::abort_repaired_uploads;
use crate::model::Key;
use crate::operations::attributes::change_attributes;
use crate::operations::buckets::create_bucket;
use crate::operations::delete::delete_version;
use crate::operations::get::{ReadOutcome, head_version, read_version};
use crate::operations::list::list_versions;
use crate::operations::maintenance::control_scrub;
use crate::operations::membership::check_membership;
use crate::operations::risks::{delete_lost_object, list_objects_at_risk};
use crate::operations::settings::read_settings;
use crate::operations::status::get_status;
use crate::wait::wait_until;
use crate::workload::Workload;

/// A gateway without a quorum fails its share of the requests, which must not fail every long listing.
const HEAD_ATTEMPT_COUNT: usize = 4;

/// A version that is an object.
pub struct StoredObject<'a> {
    pub key: &'a Key,
    pub id: VersionId,
    pub info: ObjectInfo,
}

/// Requires that every version is readable and has 12 holders, that the drives have no other file,
/// that no permit is in use and that the status is healthy. Returns the objects.
pub async fn check_convergence<'a>(workload: &'a Workload<'_>) -> Result<Vec<StoredObject<'a>>> {
    let world = workload.world;
    let objects = wait_until("the cluster has converged", async || {
        // This comes first, so that a status that is healthy too early is caught.
        let status = get_status(workload).await?;
        if world.sets.iter().any(|set| !set.damages.lock().is_empty()) {
            control_scrub(workload, false).await;
        }
        let mut progress = check_membership(world);
        for bucket in workload.list_buckets() {
            // A DeleteBucket of unknown outcome may take effect after the faults have ended.
            if bucket.is_deletable {
                create_bucket(workload, bucket).await?;
            }
            progress = progress.and(abort_repaired_uploads(workload, bucket).await?);
        }
        progress = progress.and(check_cluster_records(workload).await);
        let Some(objects) = list_stored_objects(workload).await? else {
            return Ok(Err(anyhow!("the versions cannot be listed")));
        };
        for object in &objects {
            progress = progress.and(delete_if_reported_lost(workload, object).await?);
        }
        progress = progress.and(check_deliveries(workload, &objects).await?);
        let progress =
            progress.and_then(|()| check_steady_state(workload, &objects)).and_then(|()| {
                let is_healthy = status.as_ref().is_some_and(|it| it.health == Health::Healthy);
                ensure!(is_healthy, "the status is not healthy: {status:?}");
                Ok(())
            });
        Ok(progress.map(|()| objects))
    })
    .await?;
    for StoredObject { key, id, .. } in &objects {
        wait_until_readable(workload, key, Some(*id)).await?;
    }
    try_join_all(workload.keys.iter().map(|key| read_settings(workload, key))).await?;
    world.sets.iter().for_each(|set| set.clear_losses());
    Ok(objects)
}

pub async fn wait_until_readable(
    workload: &Workload<'_>,
    key: &Key,
    id: Option<VersionId>,
) -> Result<()> {
    wait_until(&format!("{} is readable", key.name), async || {
        Ok(match read_version(workload, key, id, true).await? {
            ReadOutcome::Unavailable => Err(anyhow!("the GET of version {id:?} fails")),
            _ => Ok(()),
        })
    })
    .await
}

/// Returns `None` if a request fails.
pub async fn list_stored_objects<'a>(
    workload: &'a Workload<'_>,
) -> Result<Option<Vec<StoredObject<'a>>>> {
    let mut objects = Vec::new();
    for bucket in workload.list_buckets() {
        let Some(versions) = list_versions(workload, bucket).await? else { return Ok(None) };
        for (name, version) in versions.into_iter().filter(|(_, it)| it.object.is_some()) {
            let key = workload.find_key(&ObjectKey::new(&bucket.name, name))?;
            let mut outcome = ReadOutcome::Unavailable;
            for _ in 0..HEAD_ATTEMPT_COUNT {
                outcome = head_version(workload, key, Some(version.id)).await?;
                if !matches!(outcome, ReadOutcome::Unavailable) {
                    break;
                }
            }
            match outcome {
                ReadOutcome::Found(info) => {
                    objects.push(StoredObject { key, id: version.id, info: *info })
                }
                ReadOutcome::NotFound => {}
                ReadOutcome::Unavailable => return Ok(None),
            }
        }
    }
    Ok(Some(objects))
}

/// An object that has lost more shards than the code tolerates must be reported by the status and
/// by `at-risk`, and is then deleted. The inner result is a success if `object` is not lost.
async fn delete_if_reported_lost(
    workload: &Workload<'_>,
    object: &StoredObject<'_>,
) -> Result<Result<()>> {
    let &StoredObject { key, id, ref info } = object;
    let set = workload.world.find_set(&key.name, info.upload_id);
    let copies = FileCopies::from_drives(set, &key.name, info)?;
    if copies.is_repairable() {
        return Ok(Ok(()));
    }
    // A rule may have deleted the object and its files since it was read.
    if let Err(error) =
        copies.check_object_is_lost(workload.contents.find_content(info.etag)?.start)
    {
        return Ok(Err(error));
    }
    let risks = list_objects_at_risk(workload, set.id).await?.unwrap_or_default();
    let is_listed = risks.iter().any(|it| ObjectKey::new(&it.bucket, &it.key) == key.name);
    if !is_listed || get_status(workload).await?.is_none_or(|status| status.at_risk_objects == 0) {
        return Ok(Err(anyhow!("the lost version {id} of {} is not reported", key.name)));
    }
    mark_rare_branch!("an object has lost more than 4 shards");
    read_version(workload, key, Some(id), true).await?;
    match delete_lost_object(workload, key, id, info).await? {
        Some(LostObjectDeletion::Deleted | LostObjectDeletion::Changed) | None => {}
        // The bytes of a tiny part fit in fewer than 8 shards, so it can outlive its redundancy.
        Some(_) => {
            if info.attributes.lock != Default::default() {
                workload.world.correct_clocks();
                change_attributes(workload, key, Some(id), AttributeChange::LegalHold(false))
                    .await?;
            }
            delete_version(workload, key, id, true).await?;
        }
    }
    Ok(Err(anyhow!("the lost version {id} of {} cannot be deleted", key.name)))
}

fn check_steady_state(workload: &Workload<'_>, objects: &[StoredObject<'_>]) -> Result<()> {
    let world = workload.world;
    let mut expected_paths = vec![BTreeSet::new(); world.sets.len()];
    for StoredObject { key, id, info } in objects {
        let ObjectData::Sharded { holders, .. } = &info.data else { continue };
        let (members, set) = (holders.get_members(), world.find_set(&key.name, info.upload_id));
        ensure!(
            members == MemberSet::ALL,
            "version {id} of {} has the holders {members:?}",
            key.name
        );
        expected_paths[set.id.0 as usize]
            .extend(FileCopies::from_drives(set, &key.name, info)?.into_paths());
    }
    world.sets.iter().zip(&expected_paths).try_for_each(|(set, paths)| check_files(set, paths))?;
    let mut nodes = world.list_installed_nodes().iter();
    nodes.try_for_each(|&node| world.get_endpoint(node).admission.check_idle())
}
