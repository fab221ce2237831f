//! Raises the cluster version after a rolling upgrade. [`barrow_types::version`] has the rules.

use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::messages::ReportVersion;
use barrow_replica::NodeHandler;
use barrow_set_client::Cluster;
use barrow_types::version::{OLDEST_VERSION, VersionReport};
use futures::future::join_all;
use tokio::time::sleep;

use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl NodeHandler<ReportVersion> for Node {
    async fn handle_call(self: &Arc<Self>, _: ReportVersion) -> VersionReport {
        create_report(self)
    }
}

fn create_report(node: &Node) -> VersionReport {
    let versions = node.slots.iter().map(|slot| slot.get_opening()?.disk.get_cluster_version());
    let lowest = versions.min_by_key(|version| version.map(|it| (it.required, it.write)));
    VersionReport { newest: node.cluster.versions.get_newest_version(), stored: lowest.flatten() }
}

/// Runs until all labels of this node have the program's newest version as their write version.
pub(crate) async fn raise_cluster_version(node: Arc<Node>) {
    loop {
        let write_version = node.cluster.versions.get_write_version();
        metrics::gauge!("barrow_write_version").set(write_version);
        let VersionReport { newest, stored } = create_report(&node);
        if write_version.min(stored.map_or(OLDEST_VERSION, |stored| stored.write)) == newest {
            return;
        }
        sleep(POLL_INTERVAL).await;
        let reports = collect_reports(&node.cluster).await;
        if let Err(error) = node.cluster.versions.merge_reports(&reports) {
            tracing::error!(%error, "this node must be upgraded");
        }
        store_in_labels(&node).await;
    }
}

/// Returns one entry for each node, including those that this node learns of only now.
async fn collect_reports(cluster: &Cluster) -> Vec<Option<VersionReport>> {
    let calls = cluster.get_map().list_nodes().map(|peer| cluster.call_node(peer, &ReportVersion));
    let mut reports: Vec<_> = join_all(calls).await.into_iter().map(Result::ok).collect();
    let is_map_current = cluster.refresh_map().await.is_ok();
    if !is_map_current || cluster.get_map().list_nodes().len() > reports.len() {
        reports.push(None);
    }
    reports
}

async fn store_in_labels(node: &Node) {
    let version = node.cluster.versions.get_cluster_version();
    for replica in node.list_openings().filter(|replica| replica.is_serving()) {
        if let Err(error) = replica.disk.store_cluster_version(version).await {
            let (disk, directory) = (replica.get_name(), replica.get_directory());
            tracing::warn!(disk, directory, %error, "cannot store the cluster version in the label");
        }
    }
}
