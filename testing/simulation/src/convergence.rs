//! What must hold, without an operator, once the faults have ended.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use barrow_disk::UploadFile;
use barrow_gateway::ListEntry;
use barrow_protocol::StoreError;
use barrow_protocol::reports::{ClusterStatus, Health};
use barrow_types::{
    MemberSet, ObjectData, ObjectInfo, ObjectKey, READ_QUORUM, UploadId, UploadRef, WRITE_QUORUM,
};
use tokio::time::{Instant, sleep};

use crate::files::check_files;
use crate::workload::Workload;
use crate::workload::client::{retry_request, send_request};
use crate::workload::objects::{ReadOutcome, build_list_request};
use crate::world::World;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_mins(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(20);

/// Polls `check` until its inner result is a success. An outer error is a violation at once.
pub async fn wait_until<T>(goal: &str, check: impl AsyncFn() -> Result<Result<T>>) -> Result<T> {
    let start = Instant::now();
    let mut obstacle = None;
    while start.elapsed() < CONVERGENCE_TIMEOUT {
        match check().await? {
            Ok(value) => return Ok(value),
            // One failed request says less about the cause than an earlier finding does.
            Err(error) if obstacle.is_some() && error.is::<StoreError>() => {}
            Err(error) => obstacle = Some(error),
        }
        sleep((start.elapsed() / 2).clamp(Duration::from_millis(500), MAX_POLL_INTERVAL)).await;
    }
    Err(obstacle
        .expect("the check has failed")
        .context(format!("timeout while waiting until {goal}")))
}

/// Requires 12 holders of every object, no other file on any drive, no permit in use and a
/// healthy status. Returns the keys that have an object, and its upload.
pub async fn check_convergence(workload: &Workload<'_>) -> Result<Vec<(ObjectKey, UploadId)>> {
    let world = workload.world;
    for key in &workload.keys {
        let create_bucket = async || Ok(workload.create_bucket(key).await.map_err(Into::into));
        wait_until("the bucket exists", create_bucket).await?;
    }
    let start = Instant::now();
    let keys = wait_until("the cluster has converged", async || {
        let is_overdue = start.elapsed() > CONVERGENCE_TIMEOUT / 2;
        let mut objects = Vec::new();
        for key in &workload.keys {
            objects
                .extend(read_object(workload, key, is_overdue).await?.map(|object| (key, object)));
        }
        let keys = objects.iter().map(|(key, object)| ((*key).clone(), object.upload_id)).collect();
        Ok(check_steady_state(workload, &objects).await.map(|()| keys))
    })
    .await?;
    for key in &workload.keys {
        workload.list_object(key).await?;
    }
    world.sets.iter().for_each(|set| set.state_losses.lock().clear());
    Ok(keys)
}

/// Verifies the object of `key`. An object that has lost more shards than the code tolerates must
/// be reported by the status, and is then deleted.
pub async fn read_object(
    workload: &Workload<'_>,
    key: &ObjectKey,
    needs_redundancy: bool,
) -> Result<Option<ObjectInfo>> {
    let start = Instant::now();
    wait_until(&format!("{key} is readable"), async || {
        match workload.get_object(key, true).await? {
            // The bytes of a tiny part fit in fewer than 8 shards, so it can outlive its redundancy.
            ReadOutcome::Found(object)
                if !needs_redundancy || is_repairable(workload.world, key, &object).await =>
            {
                return Ok(Ok(Some(*object)));
            }
            ReadOutcome::NotFound => return Ok(Ok(None)),
            // A DeleteBucket of unknown outcome may take effect after the faults have ended.
            ReadOutcome::NoBucket => {
                workload.history.borrow().check_linearizability()?;
                _ = workload.create_bucket(key).await;
                return Ok(Err(anyhow::anyhow!("the bucket does not exist")));
            }
            ReadOutcome::Found(_) | ReadOutcome::Unavailable => {}
        }
        if start.elapsed() > MAX_POLL_INTERVAL && is_beyond_tolerance(workload, key).await? {
            if get_status(workload.world).await?.at_risk_objects == 0 {
                return Ok(Err(anyhow::anyhow!("the status does not report the lost object")));
            }
            workload.count_event("objects beyond 4 lost shards", 1);
            workload.delete_object(key).await?;
        }
        Ok(Err(anyhow::anyhow!("GET fails, or a part has fewer than 8 shards")))
    })
    .await
}

async fn is_beyond_tolerance(workload: &Workload<'_>, key: &ObjectKey) -> Result<bool> {
    let ReadOutcome::Found(object) = workload.head_object(key).await? else { return Ok(false) };
    has_lost_redundancy(workload, key, &object)
}

/// Returns whether injected state losses have left fewer than 8 of the holders of `object`.
pub fn has_lost_redundancy(
    workload: &Workload<'_>,
    key: &ObjectKey,
    object: &ObjectInfo,
) -> Result<bool> {
    let ObjectData::Sharded { holders, .. } = &object.data else { return Ok(false) };
    let upload_start = workload.find_content(object.etag)?.1.start;
    let losses = workload.world.find_set(key, object.upload_id).find_state_losses(upload_start);
    let survivor_count = (holders.get_members() - losses).len();
    Ok(survivor_count < READ_QUORUM && survivor_count + losses.len() >= WRITE_QUORUM)
}

/// Returns whether 8 drives have each shard of `object`.
pub async fn is_repairable(world: &World, key: &ObjectKey, object: &ObjectInfo) -> bool {
    let set = world.find_set(key, object.upload_id);
    list_object_paths(world, key, object).await.is_ok_and(|paths| {
        paths.iter().skip(1).all(|shard_path| set.find_copies(shard_path).len() >= READ_QUORUM)
    })
}

/// Returns the path of the manifest of `object`, and then those of its shards.
pub async fn list_object_paths(
    world: &World,
    key: &ObjectKey,
    object: &ObjectInfo,
) -> Result<Vec<String>> {
    let ObjectData::Sharded { manifest: hash, .. } = object.data else { return Ok(Vec::new()) };
    let (upload, key) = (UploadRef::new(key, object.upload_id), key.clone());
    let manifest = send_request(world, async move |connection| {
        let key = connection.node.gateway.locate_upload(&key, upload.id).await?;
        key.set.load_manifest(upload, hash).await
    })
    .await?;
    let shards = manifest.parts.iter().cloned().map(UploadFile::Shard);
    let files = std::iter::once(UploadFile::Manifest(hash)).chain(shards);
    Ok(files.map(|file| file.get_path(upload)).collect())
}

async fn check_steady_state(
    workload: &Workload<'_>,
    objects: &[(&ObjectKey, ObjectInfo)],
) -> Result<()> {
    let world = workload.world;
    for key in &workload.keys[1..] {
        abort_open_uploads(workload, key).await?;
    }
    let mut expected_paths = vec![BTreeSet::new(); world.sets.len()];
    for (key, object) in objects {
        let ObjectData::Sharded { holders, .. } = &object.data else { continue };
        let members = holders.get_members();
        ensure!(members == MemberSet::ALL, "{key} records only the holders {members:?}");
        let paths = list_object_paths(world, key, object).await?;
        expected_paths[world.find_set(key, object.upload_id).id.0 as usize].extend(paths);
    }
    world.sets.iter().zip(&expected_paths).try_for_each(|(set, paths)| check_files(set, paths))?;
    world.nodes.iter().try_for_each(|&node| world.get_endpoint(node).admission.check_idle())?;
    let status = get_status(world).await?;
    ensure!(status.health == Health::Healthy, "the status is not healthy: {status:?}");
    Ok(())
}

/// Aborts the uploads that clients have abandoned in the bucket of `key`.
async fn abort_open_uploads(workload: &Workload<'_>, key: &ObjectKey) -> Result<()> {
    let request = build_list_request(key);
    let page = send_request(workload.world, async move |connection| {
        connection.node.gateway.list_uploads(&request, None).await
    });
    for entry in page.await?.entries {
        let ListEntry::Key(name, upload) = entry else { bail!("a common prefix was listed") };
        workload.abort_upload(&ObjectKey::new(&key.bucket, name), upload.id).await?;
    }
    Ok(())
}

pub async fn get_status(world: &World) -> Result<ClusterStatus> {
    let attempt = async |_| {
        send_request(world, async |connection| {
            Ok(connection.node.administration.get_cluster_status().await)
        })
        .await
    };
    Ok(retry_request(attempt).await?)
}
