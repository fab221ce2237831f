//! The last hour of one node's S3 traffic, sampled from its metrics.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use barrow_set_client::Worker;
use http::Method;
use metrics_exporter_prometheus::PrometheusHandle;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::calls::AdminCall;

/// Samples end at the multiples of this in Unix time, so that those of all nodes add up.
pub const SAMPLE_SECONDS: u64 = 5;
pub const HISTORY_SECONDS: u64 = 3600;
pub const FAILURE_WINDOW: Duration = Duration::from_mins(1);
const RATE_WINDOW: Duration = Duration::from_secs(SAMPLE_SECONDS);

#[derive(Serialize, Deserialize)]
pub struct Traffic {
    /// Body bytes exchanged with clients since the node started.
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// Counts only the parts and objects that were acknowledged.
    pub ingest_bytes_per_second: u64,
    pub sent_bytes_per_second: u64,
    /// The S3 requests that got a server error within [`FAILURE_WINDOW`].
    pub recent_failures: Vec<FailureCount>,
}

#[derive(Serialize, Deserialize)]
pub struct FailureCount {
    pub operation: String,
    pub status: u16,
    pub count: u64,
}

/// Returns the samples of the node that receives it, by the Unix time of their end.
#[derive(Serialize, Deserialize)]
pub struct GetTrafficHistory {
    pub after_unix_seconds: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TrafficSample {
    pub stored_bytes: u64,
    pub sent_bytes: u64,
    pub failure_count: u64,
    /// The nodes that the cluster had at that time, or 0 if the node did not know.
    #[serde(default)]
    pub cluster_node_count: usize,
}

impl AdminCall for GetTrafficHistory {
    const NAME: &str = "traffic";
    const METHOD: Method = Method::GET;
    /// Short, because a later call returns the same samples.
    const TIMEOUT: Duration = Duration::from_secs(3);
    type Reply = Vec<(u64, TrafficSample)>;
}

/// The counters since the node started.
struct Snapshot {
    taken_at: Instant,
    unix_seconds: u64,
    received_bytes: u64,
    totals: TrafficSample,
    /// By status and operation.
    failure_counts: BTreeMap<(u16, String), u64>,
}

impl Snapshot {
    fn from_metrics(metrics: &str) -> Self {
        let get_counter = |name| {
            let parse_line = |line: &str| line.strip_prefix(name)?.trim().parse().ok();
            metrics.lines().find_map(parse_line).unwrap_or(0)
        };
        let failure_counts: BTreeMap<_, _> = metrics.lines().filter_map(parse_failures).collect();
        let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Self {
            taken_at: Instant::now(),
            // Rounds to the nearest multiple, because the two clocks drift apart during a sleep.
            unix_seconds: (unix_seconds + SAMPLE_SECONDS / 2) / SAMPLE_SECONDS * SAMPLE_SECONDS,
            received_bytes: get_counter("barrow_s3_received_bytes_total"),
            totals: TrafficSample {
                stored_bytes: get_counter("barrow_s3_stored_bytes_total"),
                sent_bytes: get_counter("barrow_s3_sent_bytes_total"),
                failure_count: failure_counts.values().sum(),
                cluster_node_count: get_counter("barrow_cluster_nodes") as usize,
            },
            failure_counts,
        }
    }

    fn subtract_totals(&self, earlier: &Self) -> TrafficSample {
        TrafficSample {
            stored_bytes: self.totals.stored_bytes - earlier.totals.stored_bytes,
            sent_bytes: self.totals.sent_bytes - earlier.totals.sent_bytes,
            failure_count: self.totals.failure_count - earlier.totals.failure_count,
            cluster_node_count: self.totals.cluster_node_count,
        }
    }
}

/// Parses a line of metrics, if it counts S3 requests that the cluster failed to serve.
fn parse_failures(line: &str) -> Option<((u16, String), u64)> {
    let (labels, count) = line.strip_prefix("barrow_s3_requests_total{")?.split_once("} ")?;
    let get_label = |prefix| labels.split_once(prefix)?.1.split('"').next();
    let (operation, status) = (get_label("operation=\"")?, get_label("status=\"")?.parse().ok()?);
    let is_failure = status >= 500 && status != 501 && !matches!(operation, "Monitor" | "Admin");
    is_failure.then_some(((status, operation.to_owned()), count.parse().ok()?))
}

pub struct TrafficMonitor {
    metrics: PrometheusHandle,
    /// The oldest first. It is never empty.
    snapshots: Mutex<VecDeque<Snapshot>>,
}

impl TrafficMonitor {
    /// Samples `metrics` for as long as the process runs.
    pub fn start(metrics: PrometheusHandle, worker: Worker) -> Arc<Self> {
        let snapshots = Mutex::new([Snapshot::from_metrics(&metrics.render())].into());
        let monitor = Arc::new(Self { metrics, snapshots });
        tokio::spawn(monitor.clone().run_sampling(worker));
        monitor
    }

    async fn run_sampling(self: Arc<Self>, worker: Worker) {
        loop {
            let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let interval_ms = SAMPLE_SECONDS * 1000;
            sleep(Duration::from_millis(interval_ms - unix_ms % interval_ms)).await;
            let mut snapshots = self.snapshots.lock();
            snapshots.push_back(Snapshot::from_metrics(&self.metrics.render()));
            if snapshots.len() as u64 > HISTORY_SECONDS / SAMPLE_SECONDS + 1 {
                snapshots.pop_front();
            }
            worker.record_success();
        }
    }

    pub(crate) fn measure_traffic(&self) -> Traffic {
        // With the lock held, no snapshot is newer than `current`.
        let snapshots = self.snapshots.lock();
        let current = Snapshot::from_metrics(&self.metrics.render());
        let find_start = |window| {
            let is_old = |snapshot: &&Snapshot| current.taken_at - snapshot.taken_at >= window;
            snapshots.iter().rfind(is_old).unwrap_or(&snapshots[0])
        };
        let (rate_start, failure_start) = (find_start(RATE_WINDOW), find_start(FAILURE_WINDOW));
        let seconds = (current.taken_at - rate_start.taken_at).max(RATE_WINDOW).as_secs_f64();
        let increase = current.subtract_totals(rate_start);
        let count_recent_failures = |(key, total): ((u16, String), u64)| {
            let count = total - failure_start.failure_counts.get(&key).unwrap_or(&0);
            (count > 0).then_some(FailureCount { status: key.0, operation: key.1, count })
        };
        let failure_counts = current.failure_counts.into_iter();
        Traffic {
            received_bytes: current.received_bytes,
            sent_bytes: current.totals.sent_bytes,
            ingest_bytes_per_second: (increase.stored_bytes as f64 / seconds) as u64,
            sent_bytes_per_second: (increase.sent_bytes as f64 / seconds) as u64,
            recent_failures: failure_counts.filter_map(count_recent_failures).collect(),
        }
    }

    pub(crate) fn list_samples(&self, call: GetTrafficHistory) -> Vec<(u64, TrafficSample)> {
        let snapshots = self.snapshots.lock();
        let pairs = snapshots.iter().zip(snapshots.iter().skip(1));
        let pairs = pairs.filter(|(_, end)| end.unix_seconds > call.after_unix_seconds);
        pairs.map(|(start, end)| (end.unix_seconds, end.subtract_totals(start))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_server_errors_of_s3_operations_are_failures() {
        let metrics = r#"
barrow_s3_requests_total{operation="PutObject",status="200"} 1
barrow_s3_requests_total{operation="PutObject",status="507"} 2
barrow_s3_requests_total{operation="GetObject",status="404"} 4
barrow_s3_requests_total{operation="Unknown",status="501"} 8
barrow_s3_requests_total{operation="Monitor",status="503"} 16
barrow_s3_requests_total{status="503",operation="UploadPart"} 32
"#;
        let expected = [((503, "UploadPart".to_owned()), 32), ((507, "PutObject".to_owned()), 2)];
        assert_eq!(Snapshot::from_metrics(metrics).failure_counts, expected.into());
    }
}
