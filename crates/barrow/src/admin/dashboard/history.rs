//! Adds up the nodes' traffic of the last hour.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use barrow_admin::traffic::{GetTrafficHistory, HISTORY_SECONDS, SAMPLE_SECONDS, TrafficSample};
use barrow_types::NodeId;
use futures::future::join_all;
use serde::Serialize;

use crate::admin::AdminClient;

/// The nodes take a sample at slightly different times, so a newer sum may be incomplete.
const MIN_SAMPLE_AGE_SECONDS: u64 = 1;

/// Retains what it has fetched from a node, also if that node restarts or stops answering.
#[derive(Default)]
pub struct TrafficHistory {
    /// The time of each node's latest sample.
    cursors: BTreeMap<NodeId, u64>,
    sums: BTreeMap<u64, TrafficSum>,
}

#[derive(Clone, Copy, Default, Serialize)]
struct TrafficSum {
    #[serde(flatten)]
    totals: TrafficSample,
    /// The nodes that have contributed. A restart deletes a node's samples.
    node_count: usize,
}

#[derive(Serialize)]
pub struct TrafficReport {
    end_unix_seconds: u64,
    sample_seconds: u64,
    node_count: usize,
    samples: Vec<(u64, TrafficSum)>,
}

impl TrafficHistory {
    /// Fails only if no node answers.
    pub async fn fetch_report(&mut self, client: &AdminClient) -> anyhow::Result<TrafficReport> {
        let end_unix_seconds = UNIX_EPOCH.elapsed()?.as_secs() - MIN_SAMPLE_AGE_SECONDS;
        let cursors = &self.cursors;
        let fetch_samples = |node| async move {
            let after_unix_seconds = cursors.get(&node).copied().unwrap_or(0);
            (node, client.call_node(node, &GetTrafficHistory { after_unix_seconds }).await)
        };
        let replies = join_all(client.list_nodes().map(fetch_samples)).await;
        anyhow::ensure!(replies.iter().any(|(_, reply)| reply.is_ok()), "no node answers");
        for (node, reply) in replies {
            for (unix_seconds, sample) in reply.unwrap_or_default() {
                self.cursors.insert(node, unix_seconds);
                let TrafficSum { totals: sum, node_count } =
                    self.sums.entry(unix_seconds).or_default();
                *node_count += 1;
                sum.stored_bytes += sample.stored_bytes;
                sum.sent_bytes += sample.sent_bytes;
                sum.failure_count += sample.failure_count;
                // Added nodes count themselves before the others do.
                let counts = [sum.cluster_node_count, sample.cluster_node_count].into_iter();
                sum.cluster_node_count = counts.filter(|&count| count > 0).min().unwrap_or(0);
            }
        }
        self.sums = self.sums.split_off(&(end_unix_seconds - HISTORY_SECONDS));
        let samples = self.sums.range(..=end_unix_seconds).map(|(&time, &sum)| (time, sum));
        let (samples, sample_seconds) = (samples.collect(), SAMPLE_SECONDS);
        let node_count = client.list_nodes().len();
        Ok(TrafficReport { end_unix_seconds, sample_seconds, node_count, samples })
    }
}
