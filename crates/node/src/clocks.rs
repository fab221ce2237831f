//! The workers that watch the wall clocks.

use std::sync::Arc;
use std::time::Duration;

use barrow_set_client::CLOCK_STORE_INTERVAL;
use futures::future::join_all;
use tokio::time::sleep;

use crate::node::Node;

const SURVEY_INTERVAL: Duration = Duration::from_secs(3);
/// Until a peer answers, the node cannot refuse a signature for its time.
const SURVEY_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Reads the clocks of each of this node's sets in turn.
pub(crate) async fn survey_peer_clocks(node: Arc<Node>) {
    let (clocks, worker) =
        (&node.cluster.peer_clocks, node.cluster.workers.register_worker("peer-clocks"));
    for slot in node.slots.iter().cycle() {
        let has_answer = worker.track_step(clocks.survey_set(&slot.get_set())).await;
        worker.record_run(if has_answer { Ok(()) } else { Err("no peer has reported its clock") });
        let offset = clocks.compare_clocks().find_offset_seconds().unwrap_or(0);
        metrics::gauge!("barrow_clock_offset_seconds").set(offset as f64);
        sleep(if has_answer { SURVEY_INTERVAL } else { SURVEY_RETRY_DELAY }).await;
    }
}

/// Keeps the counted time of this node's sets stored.
pub(crate) async fn store_counted_times(node: Arc<Node>) {
    let worker = node.cluster.workers.register_worker("counted-time");
    sleep(node.cluster.environment.generate_jitter(CLOCK_STORE_INTERVAL)).await;
    loop {
        let replicas = node.list_openings().filter(|replica| replica.is_serving());
        let runs = replicas.map(|replica| async move { replica.set.store_counted_time().await });
        let results = worker.track_step(join_all(runs)).await;
        worker.record_run(results.into_iter().collect::<Result<(), _>>());
        sleep(CLOCK_STORE_INTERVAL).await;
    }
}
