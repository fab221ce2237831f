//! Fails the health check of a node that is far slower than its peers, so that load balancers send
//! its clients elsewhere.
//!
//! Only the comparison counts. When all nodes are overloaded, withdrawing one would help nobody.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::Admission;
use barrow_gateway::Gateway;
use barrow_protocol::messages::{GatewayLoad, GetGatewayLoad};
use barrow_types::SET_SIZE;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MEASUREMENT_WINDOW: Duration = Duration::from_secs(3);
const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);
/// Added to the grants in the window, so that chance does not decide when there are few.
const GRANT_COUNT_OFFSET: u64 = 8;
/// A node without clients looks healthy, so it would otherwise return at once.
const MIN_WITHDRAWAL_TIME: Duration = Duration::from_secs(10);
/// A delay is far longer than another if it exceeds a multiple of that by these margins.
const SCHEDULING_MARGIN: Duration = Duration::from_millis(50);
const QUEUE_MARGIN: Duration = Duration::from_secs(10);

struct Sample {
    time: Instant,
    granted_count: u64,
}

/// Keeps `gateway.load` current, and never returns.
pub(crate) async fn monitor_load(gateway: Arc<Gateway>, admission: Admission) {
    tokio::join!(measure_load(&gateway, &admission), compare_load(&gateway));
}

async fn measure_load(gateway: &Gateway, admission: &Admission) {
    let worker = gateway.cluster.workers.register_worker("load");
    let take_sample =
        || Sample { time: Instant::now(), granted_count: admission.get_status().granted_count };
    let mut samples = VecDeque::from([take_sample()]);
    loop {
        sleep(SAMPLE_INTERVAL).await;
        samples.push_back(take_sample());
        remove_old_samples(&mut samples);
        let (status, duration) = (admission.get_status(), samples[0].time.elapsed());
        let grant_count = status.granted_count - samples[0].granted_count + GRANT_COUNT_OFFSET;
        // A request that waits for its set would wait as long on any node.
        let waiter_count = admission.count_permit_waiters();
        let mut load = gateway.load.lock();
        load.scheduling_delay =
            (duration / (samples.len() as u32 - 1)).saturating_sub(SAMPLE_INTERVAL);
        load.queue_delay = duration.mul_f64(waiter_count as f64 / grant_count as f64);
        worker.record_success();
    }
}

/// Keeps two samples at least. A pause of the process can make even the newest one old.
fn remove_old_samples(samples: &mut VecDeque<Sample>) {
    while samples.len() > 2 && samples[1].time.elapsed() >= MEASUREMENT_WINDOW {
        samples.pop_front();
    }
}

async fn compare_load(gateway: &Gateway) {
    let worker = gateway.cluster.workers.register_worker("withdrawal");
    let mut withdrawn_until = Instant::now();
    loop {
        sleep(COMPARISON_INTERVAL).await;
        let load = *gateway.load.lock();
        // A node that is not even slower than an idle one asks nobody.
        if is_far_slower(load, GatewayLoad::default())
            && worker.track_step(is_slower_than_most(gateway, load)).await
        {
            withdrawn_until = Instant::now() + MIN_WITHDRAWAL_TIME;
        }
        worker.record_success();
        let is_withdrawn = Instant::now() < withdrawn_until;
        gateway.load.lock().is_withdrawn = is_withdrawn;
        metrics::gauge!("barrow_node_withdrawn").set(u8::from(is_withdrawn));
        match (load.is_withdrawn, is_withdrawn) {
            (false, true) => tracing::warn!(?load, "this node is far slower than its peers"),
            (true, false) => tracing::info!("this node passes its health check again"),
            _ => {}
        }
    }
}

/// Returns whether most of a random sample of the peers answer that they could take over.
///
/// One of those must be as old as this node. A load balancer may not know the nodes of a later
/// expansion yet, and their idleness must not withdraw all the nodes that it does know.
async fn is_slower_than_most(gateway: &Gateway, load: GatewayLoad) -> bool {
    let cluster = &gateway.cluster;
    let mut peers = cluster.list_present_nodes();
    peers.retain(|&peer| peer != cluster.node);
    peers.sort_by_cached_key(|_| cluster.environment.generate_u64());
    peers.truncate(SET_SIZE - 1);
    let ask_peer = |&peer| cluster.call_node(peer, &GetGatewayLoad).map(move |reply| (peer, reply));
    let mut replies: FuturesUnordered<_> = peers.iter().map(ask_peer).collect();
    let (mut missing_count, mut has_old_peer) = (peers.len() / 2 + 1, false);
    while replies.len() >= missing_count
        && let Some((peer, reply)) = replies.next().await
    {
        if reply.is_ok_and(|peer_load| is_far_slower(load, peer_load)) {
            missing_count = missing_count.saturating_sub(1);
            has_old_peer |= (peer.0 as usize) < cluster.map.list_nodes().len();
            if missing_count == 0 && has_old_peer {
                return true;
            }
        }
    }
    false
}

/// The relation has no cycle, so at least one node is slower than no other.
fn is_far_slower(load: GatewayLoad, other: GatewayLoad) -> bool {
    let lacks_cpu = load.scheduling_delay > 4 * other.scheduling_delay + SCHEDULING_MARGIN;
    let has_long_queue = load.queue_delay > 2 * other.queue_delay + QUEUE_MARGIN;
    !other.is_withdrawn
        && (lacks_cpu || (has_long_queue && other.scheduling_delay <= SCHEDULING_MARGIN))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_load(scheduling_ms: u64, queue_seconds: u64) -> GatewayLoad {
        GatewayLoad {
            scheduling_delay: Duration::from_millis(scheduling_ms),
            queue_delay: Duration::from_secs(queue_seconds),
            is_withdrawn: false,
        }
    }

    #[test]
    fn pause_after_the_newest_sample_leaves_an_interval_to_measure() {
        let time = Instant::now() - MEASUREMENT_WINDOW;
        let mut samples = (0..5).map(|granted_count| Sample { time, granted_count }).collect();
        remove_old_samples(&mut samples);
        assert_eq!(Vec::from_iter(samples.iter().map(|it| it.granted_count)), [3, 4]);
    }

    #[test]
    fn only_a_large_difference_to_a_serving_peer_counts() {
        let peak = build_load(2, 11);
        assert!(is_far_slower(build_load(200, 0), peak) && is_far_slower(build_load(2, 40), peak));
        assert!(!is_far_slower(build_load(40, 25), peak));
        assert!(!is_far_slower(build_load(200, 40), GatewayLoad { is_withdrawn: true, ..peak }));
    }

    #[test]
    fn every_group_has_a_node_that_is_slower_than_no_other() {
        let loads = [0, 40, 60, 300, 2000].map(|ms| [0, 15, 100].map(|it| build_load(ms, it)));
        let loads = loads.as_flattened();
        for members in 1..1 << loads.len() {
            let group = (0..loads.len()).filter(|index| members >> index & 1 == 1);
            let is_fastest = |index: usize| {
                !group.clone().any(|other| is_far_slower(loads[index], loads[other]))
            };
            assert!(group.clone().any(is_fastest), "group {members:b}");
        }
    }
}
