//! `status` and `can-stop`, whose verdicts are compared with the drives.

use anyhow::{Context, Result, ensure};
use barrow_protocol::reports::{ClusterStatus, Health};
use barrow_types::{
    NodeId, ObjectData, READ_QUORUM, SET_SIZE, UploadRef, WRITE_QUORUM, mark_rare_branch,
};

use super::get::{ReadOutcome, head_version};
use crate::checks::files::read_object_paths;
use crate::checks::redundancy::RedundancyCheck;
use crate::client::Connection;
use crate::model::Key;
use crate::workload::Workload;

/// Returns `None` if the node did not answer.
pub async fn get_status(workload: &Workload<'_>) -> Result<Option<ClusterStatus>> {
    let check = RedundancyCheck::begin(workload);
    let nodes = workload.world.list_installed_nodes().iter();
    let set_count =
        nodes.map(|&it| workload.world.get_endpoint(it).node.cluster.count_active_sets()).max();
    let send = async |it: Connection| Ok(it.node.administration.get_cluster_status().await);
    let Ok(status) = workload.send_once(send).await.result else { return Ok(None) };
    tracing::info!(health = ?status.health, "status");
    check_health_without_faults(workload, &status)?;
    let is_complete = status.health >= Health::Unknown || Some(status.sets.len()) >= set_count;
    ensure!(is_complete, "the status is {:?}, but omits an active set", status.health);
    if status.health == Health::Healthy {
        check.require_holders(SET_SIZE, &[]).await.context("the status is healthy")?;
    }
    Ok(Some(status))
}

pub async fn check_status(workload: &Workload<'_>, _: &Key) -> Result<Option<ClusterStatus>> {
    if !workload.world.has_had_faults.get() {
        let sample =
            async |it: Connection| Ok(it.node.administration.sample_cluster_status().await);
        let reply = workload.send_once(sample).await;
        reply.result.iter().try_for_each(|status| check_health_without_faults(workload, status))?;
    }
    get_status(workload).await
}

/// Neither load nor a client's crash may look like lost redundancy.
fn check_health_without_faults(workload: &Workload<'_>, status: &ClusterStatus) -> Result<()> {
    let is_valid = status.health == Health::Healthy || workload.world.has_had_faults.get();
    ensure!(is_valid, "the status is not healthy without any fault: {status:?}");
    Ok(())
}

/// Reads `key`. Returns whether a recorded holder lacks its files, and checks the status then.
pub async fn observe_object(workload: &Workload<'_>, key: &Key) -> Result<bool> {
    let ReadOutcome::Found(object) = head_version(workload, key, None).await? else {
        return Ok(false);
    };
    let ObjectData::Sharded { manifest, holders, .. } = &object.data else { return Ok(false) };
    let set = workload.world.find_set(&key.name, object.upload_id);
    let paths = read_object_paths(set, UploadRef::new(&key.name, object.upload_id), *manifest)?;
    let lacks_files = holders.get_members().iter().any(|member| {
        !paths.iter().all(|path| set.drives[member].has_synced_since_state_loss(path))
            && workload.world.is_serving(set.disks[member])
    });
    if lacks_files {
        mark_rare_branch!("status runs while a recorded holder lacks files");
        get_status(workload).await?;
    }
    Ok(lacks_files)
}

pub async fn check_stop(workload: &Workload<'_>, _: &Key) -> Result<()> {
    let (world, check) = (workload.world, RedundancyCheck::begin(workload));
    let nodes: Vec<NodeId> =
        (0..world.random.generate_in(1..=3)).map(|_| world.choose_node()).collect();
    let (stopping, min_holders) =
        (nodes.clone(), world.random.choose_item(&[READ_QUORUM, WRITE_QUORUM]));
    let reply = workload.send_once(async move |Connection { node, .. }| {
        // The command resolves the names with its node's map.
        let is_known =
            stopping.iter().all(|id| (id.0 as usize) < node.cluster.get_map().list_nodes().len());
        if !is_known {
            return Ok(None);
        }
        let verdict = node.administration.check_stop(&stopping, min_holders).await;
        Ok(verdict.can_stop.then(|| verdict.fewest_holders.unwrap_or(READ_QUORUM)))
    });
    if let Ok(Some(holder_count)) = reply.await.result {
        let result = check.require_holders(holder_count, &nodes).await;
        result.with_context(|| {
            format!("can-stop allows {nodes:?} to stop, and counts {holder_count} holders")
        })?;
    }
    Ok(())
}

/// An operator often asks right after a fault has ended. Returns only a violation.
pub async fn check_status_after_faults(workload: &Workload<'_>) -> Result<()> {
    loop {
        workload.world.fault_end.notified().await;
        get_status(workload).await?;
    }
}
