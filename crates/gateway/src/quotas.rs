//! What this node knows of the buckets' quotas and their usage.
//!
//! A bucket's objects are spread over all sets, so no write can check an exact total. Instead, the
//! coordinator of each set reports its share to every node. A write looks at the sum in memory, and
//! makes a call only before it is refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::ReportQuotaUsage;
use barrow_protocol::usage::QuotaUsage;
use barrow_types::SetId;
use metrics::gauge;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::state::Gateway;

/// The sets stop reporting when the last quota is removed. They report far more often otherwise.
const REPORT_LIFETIME: Duration = Duration::from_secs(30);
const GAUGE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct QuotaReports(Mutex<ReportState>);

#[derive(Default)]
struct ReportState {
    /// The last report of each set. That of a set that is down remains, because its objects do.
    by_set: BTreeMap<SetId, BTreeMap<String, QuotaUsage>>,
    /// The set that has reported last, and when.
    latest: Option<(SetId, Instant)>,
}

impl ReportState {
    /// Returns the report that says which quotas exist.
    fn find_latest_report(&self) -> Option<&BTreeMap<String, QuotaUsage>> {
        let (set, _) = self.latest.filter(|(_, time)| time.elapsed() < REPORT_LIFETIME)?;
        self.by_set.get(&set)
    }

    fn sum_usage(&self, bucket: &str) -> Option<QuotaUsage> {
        let quota_bytes = self.find_latest_report()?.get(bucket)?.quota_bytes;
        let shares = self.by_set.values().filter_map(|report| report.get(bucket));
        Some(QuotaUsage { quota_bytes, used_bytes: shares.map(|share| share.used_bytes).sum() })
    }
}

impl QuotaReports {
    pub fn record_report(&self, ReportQuotaUsage { set, buckets }: ReportQuotaUsage) {
        let mut state = self.0.lock();
        state.by_set.insert(set, buckets);
        state.latest = Some((set, Instant::now()));
    }

    /// Returns `None` unless the latest reports show that `bucket` has exceeded its quota.
    pub fn find_exceeded_quota(&self, bucket: &str) -> Option<QuotaUsage> {
        self.0.lock().sum_usage(bucket).filter(|usage| usage.is_exceeded())
    }

    fn list_usages(&self) -> Vec<QuotaUsage> {
        let state = self.0.lock();
        let buckets = state.find_latest_report().into_iter().flat_map(BTreeMap::keys);
        buckets.filter_map(|bucket| state.sum_usage(bucket)).collect()
    }
}

impl Gateway {
    /// Compares the `reported` usage with the current quota of `bucket`, so that a raised or removed
    /// quota takes effect at once. Returns `None` unless that is exceeded too.
    pub async fn confirm_exceeded_quota(
        &self,
        bucket: &str,
        reported: QuotaUsage,
    ) -> Result<Option<QuotaUsage>, StoreError> {
        let quota_bytes = self.get_bucket_quota(bucket).await?;
        let usage = quota_bytes.map(|quota_bytes| QuotaUsage { quota_bytes, ..reported });
        Ok(usage.filter(|usage| usage.is_exceeded()))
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
