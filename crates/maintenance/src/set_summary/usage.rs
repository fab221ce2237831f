//! Adds the open uploads to the usage of each bucket, and reports that of the buckets with a quota.

use std::collections::BTreeMap;

use barrow_disk::DiskResult;
use barrow_protocol::messages::ReportQuotaUsage;
use barrow_protocol::usage::{BucketUsages, compute_bucket_usages};

use crate::maintained::MaintainedReplica;

impl MaintainedReplica {
    /// Returns whether the usage may omit parts. The caller has just refreshed the uploads.
    pub(super) fn add_upload_usage(&self, buckets: &mut BucketUsages) -> bool {
        let tracker = self.backfill.tracker.lock();
        for (key, size) in tracker.list_upload_sizes() {
            buckets.entry(key.bucket.clone()).or_default().uploads.add_object(size);
        }
        tracker.may_omit_parts()
    }

    /// Tells every node this set's share of each quota. Without a quota it neither reads nor sends
    /// anything. The caller is the set's coordinator, and has just refreshed the uploads.
    pub(crate) async fn report_quota_usage(&self) -> DiskResult<()> {
        let totals =
            compute_bucket_usages(self.disk.get_registers().compute_index_totals(&[], &[])?);
        if totals.values().all(|usage| usage.quota_bytes.is_none()) {
            return Ok(());
        }
        let mut usages = self.read_index_excerpt(Vec::new(), 0).await?.buckets;
        let may_omit_parts = self.add_upload_usage(&mut usages);
        let buckets =
            usages.into_iter().filter_map(|(name, usage)| Some((name, usage.get_quota_usage()?)));
        let mut buckets = BTreeMap::from_iter(buckets);
        if may_omit_parts {
            // The figures are lower bounds, so they may only raise those of the last report.
            self.gateway.fetch_quota_reports().await;
            for (name, usage) in &mut buckets {
                let previous = self.gateway.quotas.find_reported_bytes(self.set.id, name);
                let Some(previous_bytes) = previous else { return Ok(()) };
                usage.used_bytes = usage.used_bytes.max(previous_bytes);
            }
        }
        let time = self.set.get_counted_time().time;
        let report = ReportQuotaUsage { set: self.set.id, time, buckets };
        let cluster = &self.gateway.cluster;
        for node in cluster.get_map().list_nodes() {
            // The call proceeds without its future. A node that misses it gets the next report.
            drop(cluster.call_node(node, &report));
        }
        Ok(())
    }
}
