//! A node's part in retiring a lost set. `barrow_maintenance::retirement` describes the protocol.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{
    EraseRetiredData, ExchangeRetirements, LockDiskForReset, ResetDiskState, RetireDisk,
};
use barrow_replica::NodeHandler;
use barrow_set_client::Cluster;
use barrow_types::{NodeId, Retirements};
use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::node::Node;

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time by which a stalled disk or a silent peer delays the start of the other disks.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
/// A starting node asks this many peers, and waits for half of them.
const STARTUP_PEER_COUNT: usize = 8;

impl Node {
    /// Learns the retirements in all labels of this node and on some peers. It precedes the opening
    /// of the disks, because the label of an old disk lacks its own retirement.
    pub(crate) async fn load_retirements(self: Arc<Self>) {
        let cluster = &self.cluster;
        let mut peers: Vec<_> = cluster.map.list_nodes().collect();
        peers.retain(|&peer| peer != cluster.node);
        // The old disks of a whole set may have returned together, so other sets' nodes come first.
        let own_disks = cluster.get_local_set().disks;
        peers.sort_by_cached_key(|&peer| {
            (own_disks.iter().any(|disk| disk.node == peer), cluster.environment.generate_u64())
        });
        peers.truncate(STARTUP_PEER_COUNT);
        let exchanges: FuturesUnordered<_> =
            peers.iter().map(|&peer| cluster.exchange_retirements(peer)).collect();
        let replies = exchanges.filter(|result| std::future::ready(result.is_ok()));
        let labels = join_all(self.slots.iter().map(|slot| slot.load_retirements()));
        _ = timeout(STARTUP_TIMEOUT, join(labels, replies.take(peers.len() / 2).count())).await;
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
        let previous = self.cluster.get_retirements();
        self.cluster.adopt_retirements(&call.0);
        if self.cluster.get_retirements() != previous {
            // Each disk's own worker repeats an update that fails, and reports it.
            join_all(self.slots.iter().map(|slot| slot.update_label())).await;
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
        self.find_disk(call.disk)?.retire_disk(call).await
    }
}

impl NodeHandler<EraseRetiredData> for Node {
    async fn handle_call(self: &Arc<Self>, call: EraseRetiredData) -> DiskResult<()> {
        self.find_disk(call.0)?.erase_retired_data().await
    }
}
