//! What this node knows of the buckets' quotas and their usage.
//!
//! A bucket's objects are spread over all sets, so no write can check an exact total. Instead, the
//! coordinator of each set reports its share to every node. A write looks at the sum in memory, and
//! makes a call only before it is refused.
//!
//! Without recent reports, either no quota exists, or this node has just started or resumed. The
//! bucket's record then decides, which every write reads anyway. If that has a quota, the write asks
//! the peers for their reports, and waits for those that are still missing.
//!
//! A node also asks its peers while the reports of one set are overdue, because only its own link to that
//! coordinator may be broken. A set that is down counts with its last report, which every node also
//! keeps in its state directory. If no node has one, the usage is unknown, and the write fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{ListQuotaReports, ReportQuotaUsage};
use barrow_protocol::usage::QuotaUsage;
use barrow_set_client::Cluster;
use barrow_types::{SetId, Timestamp};
use futures::future::join_all;
use metrics::gauge;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::state::Gateway;

/// The sets stop reporting when the last quota is removed. They report far more often otherwise.
const REPORT_LIFETIME: Duration = Duration::from_secs(20);
/// A set that has not reported this long after another one is taken to be down.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(100);
const GAUGE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct QuotaReports {
    state: Mutex<ReportState>,
    /// Held by the one request that asks the peers.
    fetch_lock: tokio::sync::Mutex<()>,
    usage_changed: Notify,
}

#[derive(Default)]
struct ReportState {
    /// The last report of each set. That of a set that is down remains, because its objects do.
    by_set: BTreeMap<SetId, Report>,
    /// The set that has reported last.
    latest_set: Option<SetId>,
    /// Since when this node has had a recent report without interruption.
    informed_at: Option<Instant>,
    /// Whether this node has asked its peers for their reports since `informed_at`.
    has_asked_peers: bool,
}

struct Report {
    time: Timestamp,
    buckets: BTreeMap<String, QuotaUsage>,
    /// A peer's report can be older than the earliest instant of this machine.
    initial_age: Duration,
    received_at: Instant,
}

impl Report {
    fn get_age(&self) -> Duration {
        self.initial_age + self.received_at.elapsed()
    }

    fn is_recent(&self) -> bool {
        self.get_age() < REPORT_LIFETIME
    }

    /// The age of a report from a file is unknown, and so are those of its copies on other nodes.
    fn supersedes(&self, other: &Self) -> bool {
        match self.is_recent() || other.is_recent() {
            true => self.get_age() <= other.get_age(),
            false => self.time > other.time,
        }
    }
}

impl ReportState {
    /// Returns the report that says which quotas exist.
    fn find_latest_report(&self) -> Option<&BTreeMap<String, QuotaUsage>> {
        let report = self.by_set.get(&self.latest_set?).filter(|report| report.is_recent())?;
        Some(&report.buckets)
    }

    fn sum_usage(&self, bucket: &str) -> Option<QuotaUsage> {
        let quota_bytes = self.find_latest_report()?.get(bucket)?.quota_bytes;
        Some(QuotaUsage { quota_bytes, used_bytes: self.sum_used_bytes(bucket) })
    }

    fn sum_used_bytes(&self, bucket: &str) -> u64 {
        let shares = self.by_set.values().filter_map(|report| report.buckets.get(bucket));
        shares.map(|share| share.used_bytes).sum()
    }

    /// Returns an active set whose share of `bucket` this node has never learned.
    fn find_unreported_set(&self, cluster: &Cluster, bucket: &str) -> Option<SetId> {
        let has_share = |id| self.by_set.get(&id).is_some_and(|it| it.buckets.contains_key(bucket));
        (0..cluster.count_active_sets() as u32).map(SetId).find(|&id| !has_share(id))
    }

    /// Returns whether every set has reported recently, or has had the time to.
    fn has_all_reports(&self, cluster: &Cluster) -> bool {
        let has_reported = |id| self.by_set.get(&id).is_some_and(Report::is_recent);
        self.find_latest_report().is_some()
            && (self.informed_at.is_some_and(|time| time.elapsed() >= REPORT_TIMEOUT)
                || cluster.list_active_sets().iter().all(|set| has_reported(set.id)))
    }

    /// Returns whether a quota exists, and the report of an active set is overdue.
    fn has_overdue_report(&self, cluster: &Cluster) -> bool {
        let is_overdue = |id| self.by_set.get(&id).is_none_or(|it| it.get_age() >= REPORT_TIMEOUT);
        self.find_latest_report().is_some()
            && cluster.list_active_sets().iter().any(|set| is_overdue(set.id))
    }

    /// Returns whether the peers cannot add a report, such as that of a set that went down earlier
    /// than `informed_at`, and no report is still expected.
    fn is_complete(&self, cluster: &Cluster) -> bool {
        let is_current = |report: &Report| {
            report.initial_age < REPORT_LIFETIME && Some(report.received_at) >= self.informed_at
        };
        let has_reported = |id| self.by_set.get(&id).is_some_and(is_current);
        self.has_all_reports(cluster)
            && (self.has_asked_peers
                || cluster.list_active_sets().iter().all(|set| has_reported(set.id)))
    }
}

impl QuotaReports {
    /// Ignores a report that is older than the set's last one.
    pub fn record_report(
        &self,
        ReportQuotaUsage { set, time, buckets }: ReportQuotaUsage,
        age: Duration,
    ) {
        let report = Report { time, buckets, initial_age: age, received_at: Instant::now() };
        let state = &mut *self.state.lock();
        let is_latest = |set| state.by_set.get(&set).is_none_or(|known| report.supersedes(known));
        if !is_latest(set) {
            return;
        }
        if state.find_latest_report().is_none() {
            (state.informed_at, state.has_asked_peers) = (Some(Instant::now()), false);
        }
        if state.latest_set.is_none_or(is_latest) {
            state.latest_set = Some(set);
        }
        if state.by_set.get(&set).is_none_or(|known| known.buckets != report.buckets) {
            self.usage_changed.notify_one();
        }
        state.by_set.insert(set, report);
    }

    /// Records a report from before this node's start. It counts only until a later one is known.
    pub fn restore_report(&self, report: ReportQuotaUsage) {
        self.record_report(report, REPORT_LIFETIME);
    }

    /// Returns once a report has changed a quota or a usage since the previous call.
    pub async fn wait_for_change(&self) {
        self.usage_changed.notified().await;
    }

    /// Returns the reply to [`ListQuotaReports`].
    pub fn list_reports(&self) -> Vec<(ReportQuotaUsage, Duration)> {
        let convert = |(&set, report): (_, &Report)| {
            let buckets = report.buckets.clone();
            (ReportQuotaUsage { set, time: report.time, buckets }, report.get_age())
        };
        self.state.lock().by_set.iter().map(convert).collect()
    }

    /// Returns the bytes of `bucket` in the last report of `set`.
    pub fn find_reported_bytes(&self, set: SetId, bucket: &str) -> Option<u64> {
        Some(self.state.lock().by_set.get(&set)?.buckets.get(bucket)?.used_bytes)
    }

    fn list_usages(&self) -> Vec<QuotaUsage> {
        let state = self.state.lock();
        let buckets = state.find_latest_report().into_iter().flat_map(BTreeMap::keys);
        buckets.filter_map(|bucket| state.sum_usage(bucket)).collect()
    }
}

impl Gateway {
    /// Returns whether this node knows without a call that `bucket` may get new objects.
    pub fn is_within_quota(&self, bucket: &str) -> bool {
        let state = self.quotas.state.lock();
        if state.find_latest_report().is_none() {
            return self.known_buckets.lacks_quota(bucket, REPORT_LIFETIME);
        }
        let is_within = |it: QuotaUsage| {
            !it.is_exceeded()
                && state.is_complete(&self.cluster)
                && state.find_unreported_set(&self.cluster, bucket).is_none()
        };
        state.sum_usage(bucket).is_none_or(is_within)
    }

    /// Returns the usage of `bucket` if it exceeds the quota. It reads that quota, so that a raised or
    /// removed one takes effect at once. It does not return while no set reports.
    pub async fn find_exceeded_quota(
        &self,
        bucket: &str,
    ) -> Result<Option<QuotaUsage>, StoreError> {
        let Some(quota_bytes) = self.get_bucket_quota(bucket).await? else { return Ok(None) };
        self.wait_for_quota_reports().await;
        let state = self.quotas.state.lock();
        let usage = QuotaUsage { quota_bytes, used_bytes: state.sum_used_bytes(bucket) };
        if usage.is_exceeded() {
            return Ok(Some(usage));
        }
        let unreported = state.find_unreported_set(&self.cluster, bucket);
        unreported.map_or(Ok(None), |set| Err(StoreError::UnknownQuotaUsage { set }))
    }

    /// The peers also have the last report of a set that is down.
    async fn wait_for_quota_reports(&self) {
        let has_all_reports = || self.quotas.state.lock().has_all_reports(&self.cluster);
        let _guard = self.quotas.fetch_lock.lock().await;
        if self.quotas.state.lock().is_complete(&self.cluster) {
            return;
        }
        let poll_reports = async || {
            while !has_all_reports() {
                sleep(REPORT_POLL_INTERVAL).await;
            }
        };
        loop {
            self.fetch_quota_reports().await;
            // The first report of a new quota may reach only the peers.
            if timeout(REPORT_TIMEOUT / 2, poll_reports()).await.is_ok() {
                return;
            }
        }
    }

    /// Adds the reports that the peers have.
    pub async fn fetch_quota_reports(&self) {
        // The nodes of this node's own set may all have been down when that set last reported.
        let nodes = self.cluster.list_present_nodes();
        let calls = nodes.into_iter().map(|node| self.cluster.call_node(node, &ListQuotaReports));
        for (report, age) in join_all(calls).await.into_iter().flatten().flatten() {
            self.quotas.record_report(report, age);
        }
        self.quotas.state.lock().has_asked_peers = true;
    }

    /// Fetches the reports that do not reach this node, so that no write waits for that. It never returns.
    pub async fn run_quota_fetches(self: Arc<Self>) {
        let worker = self.cluster.workers.register_worker("quota-fetches");
        loop {
            sleep(REPORT_TIMEOUT).await;
            if self.quotas.state.lock().has_overdue_report(&self.cluster) {
                self.fetch_quota_reports().await;
            }
            worker.record_success();
        }
    }

    /// The metrics need no signature, so they name no bucket. It never returns.
    pub async fn export_quota_gauges(self: Arc<Self>) {
        let export_gauges = || {
            let usages = self.quotas.list_usages();
            let ratios = usages.iter().map(|usage| usage.compute_used_ratio());
            gauge!("barrow_quota_max_used_ratio").set(ratios.fold(0.0, f64::max));
            let exceeded_count = usages.iter().filter(|usage| usage.is_exceeded()).count();
            gauge!("barrow_quota_exceeded_buckets").set(exceeded_count as f64);
        };
        let worker = self.cluster.workers.register_worker("quota-gauges");
        worker.run_periodically(GAUGE_INTERVAL, export_gauges).await;
    }
}
