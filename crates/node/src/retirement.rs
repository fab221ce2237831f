//! A node's part in retiring a lost set. `barrow_maintenance::retirement` describes the protocol.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskResult, Label};
use barrow_protocol::messages::{
    EraseRetiredData, ExchangeRetirements, LockDiskForReset, ResetDiskState, RetireDisk,
};
use barrow_replica::NodeHandler;
use barrow_set_client::Cluster;
use barrow_types::{NodeId, Retirements};
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::node::Node;

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time by which a stalled disk delays the start of a node. It covers a slow disk, whose
/// label may be the only one that has a retirement.
const LABEL_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for silent peers.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
const STARTUP_TIMEOUT_STEP_COUNT: u32 = 10;
/// A starting node asks its peers until this many have replied, or none remains.
const STARTUP_PEER_COUNT: usize = 16;

impl Node {
    /// Learns the retirements that this node and its peers have stored. It precedes the opening of
    /// the disks and every call to a disk, because the label of an old disk lacks its own retirement.
    pub(crate) async fn load_retirements(self: Arc<Self>) {
        let labels = self.load_labels().await;
        let cluster = &self.cluster;
        let mut peers: Vec<_> = cluster.map.list_nodes().collect();
        peers.retain(|&peer| peer != cluster.node);
        // The old disks of a whole set may have returned together, so other sets' nodes come first.
        let own_disks = cluster.get_local_set().get_disks();
        peers.sort_by_cached_key(|&peer| {
            (own_disks.iter().any(|disk| disk.node == peer), cluster.environment.generate_u64())
        });
        let exchanges = stream::iter(peers).map(|peer| cluster.exchange_retirements(peer));
        let results = exchanges.buffer_unordered(STARTUP_PEER_COUNT);
        let replies = results.filter(|result| std::future::ready(result.is_ok()));
        run_with_startup_timeout(PEER_TIMEOUT, replies.take(STARTUP_PEER_COUNT).count()).await;
        labels.iter().for_each(|(index, label)| self.slots[*index].adopt_moves(label));
        run_with_startup_timeout(LABEL_TIMEOUT, self.moves_file.load_moves()).await;
        cluster.mark_retirements_loaded();
    }

    async fn load_labels(&self) -> &[(usize, Label)] {
        let load_label = async |index: usize| Some((index, self.slots[index].load_label().await?));
        let load_all = || async {
            let mut loaded = Vec::new();
            let loads = FuturesUnordered::from_iter((0..self.slots.len()).map(load_label));
            let load_labels = loads.map(|load| loaded.extend(load)).count();
            // The file's worker repeats a read that fails, and reports it.
            let load_file = self.retirements_file.load_retirements();
            run_with_startup_timeout(LABEL_TIMEOUT, join(load_labels, load_file)).await;
            let (labels, maps): (Vec<_>, Vec<_>) =
                loaded.into_iter().map(|(index, (label, map))| ((index, label), map)).unzip();
            self.cluster.check_stored_maps(&maps);
            labels
        };
        self.labels_loaded.get_or_init(load_all).await
    }
}

/// The timeout passes in steps, so that a pause of the process uses only one of them.
async fn run_with_startup_timeout(duration: Duration, task: impl Future) {
    let mut task = pin!(task);
    for _ in 0..STARTUP_TIMEOUT_STEP_COUNT {
        if timeout(duration / STARTUP_TIMEOUT_STEP_COUNT, &mut task).await.is_ok() {
            return;
        }
    }
}

/// Exchanges the retirements with one random node after another. Status reports unreachable nodes.
pub(crate) async fn gossip_retirements(cluster: Arc<Cluster>) {
    let worker = cluster.workers.register_worker("retirements");
    loop {
        sleep(EXCHANGE_INTERVAL).await;
        let node_count = cluster.get_map().list_nodes().len() as u64;
        let peer = NodeId((cluster.environment.generate_u64() % node_count) as u32);
        _ = worker.track_step(cluster.exchange_retirements(peer)).await;
        worker.record_success();
    }
}

impl NodeHandler<ExchangeRetirements> for Node {
    async fn handle_call(self: &Arc<Self>, call: ExchangeRetirements) -> Retirements {
        // Nodes that start together would otherwise tell each other that no set is retired.
        self.load_labels().await;
        let previous = self.cluster.get_retirements();
        self.cluster.adopt_retirements(&call.0);
        if self.cluster.get_retirements() != previous {
            // The workers of the disks and of the file repeat an update that fails, and report it.
            let update_labels = join_all(self.slots.iter().map(|slot| slot.update_label()));
            _ = join(update_labels, self.retirements_file.store_retirements()).await;
        }
        self.cluster.get_retirements()
    }
}

impl NodeHandler<LockDiskForReset> for Node {
    async fn handle_call(self: &Arc<Self>, call: LockDiskForReset) -> DiskResult<ResetDiskState> {
        self.cluster.adopt_retirements(&call.retirements);
        self.find_disk(call.disk)?.lock_for_reset(call.attempt).await
    }
}

impl NodeHandler<RetireDisk> for Node {
    async fn handle_call(self: &Arc<Self>, call: RetireDisk) -> DiskResult<()> {
        self.find_disk(call.disk)?.retire_disk(call).await?;
        // The successor serves only once each of its nodes would refuse the old disks after a restart.
        self.retirements_file.store_retirements().await
    }
}

impl NodeHandler<EraseRetiredData> for Node {
    async fn handle_call(self: &Arc<Self>, call: EraseRetiredData) -> DiskResult<()> {
        self.find_disk(call.disk)?.erase_retired_data(call.set).await
    }
}
