//! Raises the cluster version after a rolling upgrade. [`barrow_types::version`] has the rules.

use std::time::Duration;

use barrow_types::version::{OLDEST_VERSION, VersionReport};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Store;
use crate::routing::NodeCall;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(super) struct ReportVersion;

impl NodeCall for ReportVersion {
    const METHOD: &str = "upgrade.report_version";
    type Reply = VersionReport;

    async fn execute(self, store: &Store) -> VersionReport {
        create_report(store)
    }
}

impl Store {
    /// Returns the cluster version whose formats and messages every node can read.
    pub fn get_write_version(&self) -> u16 {
        self.local_disks.versions.get_write_version()
    }
}

fn create_report(store: &Store) -> VersionReport {
    let disks = store.map.list_disks(store.node);
    let versions = disks.map(|id| store.get_open_disk(id.index)?.get_cluster_version());
    let lowest = versions.min_by_key(|version| version.map(|it| (it.required, it.write)));
    VersionReport {
        newest: store.local_disks.versions.get_newest_version(),
        stored: lowest.flatten(),
    }
}

/// Runs until all labels of this node have the program's newest version as their write version.
pub(super) async fn raise_cluster_version(store: Store) {
    loop {
        let write_version = store.get_write_version();
        metrics::gauge!("barrow_write_version").set(write_version);
        let VersionReport { newest, stored } = create_report(&store);
        if write_version.min(stored.map_or(OLDEST_VERSION, |stored| stored.write)) == newest {
            return;
        }
        sleep(POLL_INTERVAL).await;
        let calls = store.map.list_nodes().map(|node| store.call_node(node, &ReportVersion));
        let reports: Vec<_> = join_all(calls).await.into_iter().map(Result::ok).collect();
        if let Err(error) = store.local_disks.versions.merge_reports(&reports) {
            tracing::error!(%error, "this node must be upgraded");
        }
        store_in_labels(&store).await;
    }
}

async fn store_in_labels(store: &Store) {
    let version = store.local_disks.versions.get_cluster_version();
    for disk in store.list_ready_disks() {
        if let Err(error) = disk.store_cluster_version(version).await {
            let disk = store.map.get_disk_name(disk.id);
            tracing::warn!(disk, %error, "cannot store the cluster version in the label");
        }
    }
}
