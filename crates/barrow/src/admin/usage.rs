//! `barrow admin usage`.

use std::cmp::Reverse;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use barrow_admin::calls::{GetClusterStatus, ListSets};
use barrow_admin::{GetQuota, MeasurePrefix};
use barrow_protocol::reports::{ClusterStatus, Health};
use barrow_protocol::usage::{BucketUsages, ObjectTotals, Usage};
use clap::Args;
use metrics::gauge;
use metrics_exporter_prometheus::PrometheusBuilder;
use serde::Serialize;

use super::output::{escape_name, format_bytes, print_report};
use super::{AdminClient, ReportArguments};

#[derive(Args)]
pub struct UsageArguments {
    /// Show only this bucket, or the keys with this prefix. A prefix is listed, which needs an admin key
    #[arg(value_name = "BUCKET[/PREFIX]", conflicts_with = "prometheus")]
    path: Option<String>,
    #[command(flatten)]
    report: ReportArguments,
    /// Print Prometheus metrics, for the textfile collector of the node exporter
    #[arg(long, conflicts_with = "json")]
    prometheus: bool,
}

#[derive(Serialize)]
struct UsageReport {
    buckets: BucketUsages,
    /// Present if the totals cover only the keys that start with it.
    #[serde(skip_serializing_if = "Option::is_none")]
    prefix: Option<String>,
    /// The sets that did not answer, lack a quorum or have yet to examine their open uploads. Their usage
    /// may be too low.
    unavailable_sets: Vec<u32>,
}

pub async fn print_usage(arguments: UsageArguments) -> Result<ExitCode> {
    let UsageArguments { path, report, prometheus } = arguments;
    let client = report.config.create_admin_client()?;
    let path = path.as_deref().map(|path| path.strip_prefix("s3://").unwrap_or(path));
    let (bucket, prefix) = path.map(|path| path.split_once('/').unwrap_or((path, ""))).unzip();
    if let Some((bucket, prefix)) = bucket.zip(prefix).filter(|(_, prefix)| !prefix.is_empty()) {
        let usage = UsageReport {
            buckets: measure_prefix(&client, bucket, prefix).await?,
            prefix: Some(prefix.to_owned()),
            unavailable_sets: Vec::new(),
        };
        print_report(&usage, report.json, write_usage)?;
        return Ok(ExitCode::SUCCESS);
    }

    let status = client.call_cluster(&GetClusterStatus { is_sample: true }).await?;
    let mut buckets = sum_bucket_usages(&status);
    if let Some(bucket) = bucket {
        buckets.retain(|name, _| name == bucket);
        if buckets.is_empty() {
            // This distinguishes an empty bucket from one that does not exist.
            let quota_bytes = client.call_cluster(&GetQuota { bucket: bucket.to_owned() }).await?;
            buckets.insert(bucket.to_owned(), Usage { quota_bytes, ..Usage::default() });
        }
    }
    let unavailable = status
        .sets
        .iter()
        .filter(|set| !set.has_answered || set.may_omit_keys || set.may_omit_parts);
    let unavailable_sets = unavailable.map(|set| set.set).collect();
    let usage = UsageReport { buckets, prefix: None, unavailable_sets };
    print_report(&usage, report.json, if prometheus { write_metrics } else { write_usage })?;
    let sets = usage.unavailable_sets;
    if !sets.is_empty() {
        eprintln!(
            "warning: too few disks of sets {sets:?} answer, or have examined the open uploads, so the totals may be too low"
        );
    }
    let all_sets = client.call_cluster(&ListSets).await.context("added sets may not be counted")?;
    let (counted, total) = (status.sets.len(), all_sets.len());
    ensure!(counted >= total, "only {counted} of {total} sets are counted; repeat the command");
    Ok(if sets.is_empty() { ExitCode::SUCCESS } else { Health::Unknown.get_exit_code().into() })
}

async fn measure_prefix(client: &AdminClient, bucket: &str, prefix: &str) -> Result<BucketUsages> {
    let call = MeasurePrefix { bucket: bucket.to_owned(), prefix: prefix.to_owned() };
    let usage = client.call_cluster(&call).await?;
    Ok([(call.bucket, usage)].into())
}

pub fn sum_bucket_usages(status: &ClusterStatus) -> BucketUsages {
    let mut buckets = BucketUsages::new();
    for (name, &usage) in status.sets.iter().flat_map(|set| &set.buckets) {
        *buckets.entry(name.clone()).or_default() += usage;
    }
    buckets
}

/// Returns one line per bucket, the largest first.
pub fn describe_buckets(buckets: &BucketUsages) -> Vec<String> {
    let mut buckets = Vec::from_iter(buckets);
    buckets.sort_by_key(|(_, usage)| Reverse(usage.get_total_bytes()));
    buckets.into_iter().map(|(name, usage)| format!("{name}: {}", describe_usage(usage))).collect()
}

fn describe_usage(usage: &Usage) -> String {
    let describe_totals = |totals: ObjectTotals, noun| {
        format!("{} in {} {noun}", format_bytes(totals.bytes), totals.object_count)
    };
    let mut text = describe_totals(usage.current, "objects");
    for (totals, noun) in
        [(usage.noncurrent, "noncurrent versions"), (usage.uploads, "open uploads")]
    {
        if totals.object_count > 0 {
            text += &format!(", and {}", describe_totals(totals, noun));
        }
    }
    if let Some(quota) = usage.get_quota_usage() {
        let percent = (100.0 * quota.compute_used_ratio()).floor();
        text += &format!("; {percent}% of its quota of {}", format_bytes(quota.quota_bytes));
    }
    text
}

fn write_usage(output: &mut dyn Write, report: &UsageReport) -> io::Result<()> {
    let Some(prefix) = &report.prefix else {
        return describe_buckets(&report.buckets)
            .iter()
            .try_for_each(|line| writeln!(output, "{line}"));
    };
    report.buckets.iter().try_for_each(|(name, usage)| {
        writeln!(output, "{name}/{}: {}", escape_name(prefix), describe_usage(usage))
    })
}

fn write_metrics(output: &mut dyn Write, report: &UsageReport) -> io::Result<()> {
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || {
        gauge!("barrow_bucket_unavailable_sets").set(report.unavailable_sets.len() as f64);
        for (name, usage) in &report.buckets {
            for (versions, totals) in usage.list_totals() {
                let labels = [("bucket", name.clone()), ("versions", versions.to_owned())];
                gauge!("barrow_bucket_objects", &labels).set(totals.object_count as f64);
                gauge!("barrow_bucket_bytes", &labels).set(totals.bytes as f64);
            }
            let labels = [("bucket", name.clone())];
            gauge!("barrow_bucket_upload_bytes", &labels).set(usage.uploads.bytes as f64);
            if let Some(quota) = usage.get_quota_usage() {
                gauge!("barrow_bucket_quota_bytes", &labels).set(quota.quota_bytes as f64);
                gauge!("barrow_bucket_quota_used_ratio", &labels).set(quota.compute_used_ratio());
            }
        }
    });
    write!(output, "{}", recorder.handle().render())
}
