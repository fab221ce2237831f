//! A node's part in raising the cluster version. [`Cluster::raise_version`] has the rules.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use barrow_maintenance::MaintainedReplica;
use barrow_protocol::messages::{AbsenceReport, ExchangeVersion, ProbeAbsentNodes, VersionReport};
use barrow_replica::{DiskSlot, NodeHandler};
use barrow_set_client::{ABSENCE_TIMEOUT, Cluster};
use barrow_types::NodeId;
use tokio::time::sleep;

use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const LABEL_RETRY_DELAY: Duration = Duration::from_secs(1);

impl NodeHandler<ExchangeVersion> for Node {
    async fn handle_call(
        self: &Arc<Self>,
        ExchangeVersion(version): ExchangeVersion,
    ) -> VersionReport {
        let versions = &self.cluster.versions;
        if let Err(error) = versions.merge_version(version) {
            tracing::error!(%error, "this node must be upgraded");
        }
        let current = versions.get_cluster_version();
        let find_required = |slot: &Arc<DiskSlot<MaintainedReplica>>| {
            Some(slot.get_opening()?.disk.get_cluster_version().unwrap_or(current).required)
        };
        let required_by_disks = self.slots.iter().map(find_required).collect();
        VersionReport { newest: versions.get_newest_version(), current, required_by_disks }
    }
}

impl NodeHandler<ProbeAbsentNodes> for Node {
    async fn handle_call(self: &Arc<Self>, call: ProbeAbsentNodes) -> AbsenceReport {
        self.cluster.probe_absent_nodes(&call.0).await
    }
}

/// Runs until this node writes the newest version of its program.
pub(crate) async fn raise_cluster_version(cluster: Arc<Cluster>) {
    let (versions, worker) = (&cluster.versions, cluster.workers.register_worker("upgrade"));
    while versions.get_write_version() < versions.get_newest_version() {
        worker.track_run(run_round(&cluster)).await;
        sleep(POLL_INTERVAL).await;
    }
}

/// Asks one random node. Only a node that draws itself asks all, so the whole cluster sends a few
/// calls per node and round.
async fn run_round(cluster: &Cluster) -> Result<(), impl Display> {
    let node_count = cluster.get_map().list_nodes().len() as u64;
    let peer = NodeId((cluster.environment.generate_u64() % node_count) as u32);
    if peer != cluster.node {
        cluster.exchange_version(peer).await;
        return Ok(());
    }
    match cluster.raise_version(ABSENCE_TIMEOUT).await {
        Err(error) if error.is_expected() => Ok(()),
        result => result,
    }
}

pub(crate) async fn export_write_version(cluster: Arc<Cluster>) {
    let mut changes = cluster.versions.subscribe_to_changes();
    changes.mark_changed();
    while changes.changed().await.is_ok() {
        metrics::gauge!("barrow_write_version").set(cluster.versions.get_write_version());
    }
}

/// Keeps the node's version, retirements and moves in the label of one disk, so that a stalled disk delays no other.
pub(crate) async fn store_cluster_version(
    cluster: Arc<Cluster>,
    slot: Arc<DiskSlot<MaintainedReplica>>,
) {
    let mut versions = cluster.versions.subscribe_to_changes();
    let mut retirements = cluster.subscribe_to_retirements();
    let mut membership = cluster.subscribe_to_membership();
    loop {
        if let Some(replica) = slot.get_opening() {
            // A blank disk's first label has the values of its opening, which may be outdated.
            let is_labelled = replica.disk.get_cluster_version().is_some();
            let worker = replica.workers.register_worker("cluster-version");
            if worker.track_run(slot.update_label()).await.is_some() && is_labelled {
                tokio::select! {
                    biased;
                    () = replica.disk.wait_until_closed() => {}
                    _ = versions.changed() => continue,
                    _ = retirements.changed() => continue,
                    _ = membership.changed() => continue,
                }
            }
        }
        sleep(LABEL_RETRY_DELAY).await;
    }
}
