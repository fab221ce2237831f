//! The workers that watch the wall clocks.

use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{ReadAgreedTime, ReadNodeClock};
use barrow_replica::NodeHandler;
use barrow_set_client::{CLOCK_STORE_INTERVAL, SetClient};
use barrow_types::Timestamp;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::node::Node;

const SURVEY_INTERVAL: Duration = Duration::from_secs(3);
/// Until a peer answers, the node cannot refuse a signature for its time.
const SURVEY_RETRY_DELAY: Duration = Duration::from_millis(200);
/// A set that has just begun to serve gets its counted time within this interval.
const COUNTING_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const SOURCE_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Reads the clocks of the cluster, with each of this node's sets in turn.
pub(crate) async fn survey_peer_clocks(node: Arc<Node>) {
    let (clocks, worker) =
        (&node.cluster.peer_clocks, node.cluster.workers.register_worker("peer-clocks"));
    for index in 0.. {
        let set = node.cluster.get_latest_generation(node.cluster.select_local_set(index).id);
        let has_answer = worker.track_step(clocks.survey_nodes(&node.cluster, &set)).await;
        worker.track_step(clocks.resolve_tie(&node.cluster, &set)).await;
        worker.record_run(if has_answer { Ok(()) } else { Err("no peer has reported its clock") });
        let offset = clocks.compare_clocks().find_offset_seconds().unwrap_or(0);
        metrics::gauge!("barrow_clock_offset_seconds").set(offset as f64);
        sleep(if has_answer { SURVEY_INTERVAL } else { SURVEY_RETRY_DELAY }).await;
    }
}

impl NodeHandler<ReadNodeClock> for Node {
    async fn handle_call(self: &Arc<Self>, _: ReadNodeClock) -> Timestamp {
        self.cluster.environment.get_timestamp()
    }
}

impl NodeHandler<ReadAgreedTime> for Node {
    async fn handle_call(self: &Arc<Self>, _: ReadAgreedTime) -> Timestamp {
        self.cluster.peer_clocks.get_agreed_time()
    }
}

/// Keeps the counted time of this node's sets stored.
pub(crate) async fn store_counted_times(node: Arc<Node>) {
    let worker = node.cluster.workers.register_worker("counted-time");
    let mut store_at =
        Instant::now() + node.cluster.environment.generate_jitter(CLOCK_STORE_INTERVAL);
    loop {
        let (is_due, retirements) = (Instant::now() >= store_at, node.cluster.get_retirements());
        let replicas = node.list_openings().filter(|replica| replica.is_serving());
        // A reset gives its successor the time of the surviving disks.
        let sets = replicas.map(|it| it.set.clone()).filter(|it| !retirements.is_pending(it.id));
        let sets = sets.filter(|set| is_due || !set.has_counted_time());
        let runs = sets.map(|set| store_counted_time(&node, set));
        let results = worker.track_step(join_all(runs)).await;
        let lacks_source = results.contains(&Ok(false));
        if is_due {
            worker.record_run(results.into_iter().try_for_each(|result| result.map(drop)));
            store_at = Instant::now() + CLOCK_STORE_INTERVAL;
        }
        sleep(if lacks_source { SOURCE_RETRY_DELAY } else { COUNTING_CHECK_INTERVAL }).await;
    }
}

/// Returns false if `set` has no source for its first counted time.
async fn store_counted_time(node: &Node, set: SetClient) -> Result<bool, StoreError> {
    let has_time = set.has_counted_time()
        || node
            .gateway
            .initialize_counted_time(&set, &node.cluster.list_active_sets(), &[])
            .await?;
    set.store_counted_time().await.map(|()| has_time)
}
