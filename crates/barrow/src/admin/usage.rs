//! `barrow admin usage`.

use std::cmp::Reverse;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use barrow_admin::calls::{GetClusterStatus, ListSets};
use barrow_protocol::reports::{ClusterStatus, Health};
use barrow_protocol::usage::{BucketUsages, ObjectTotals, Usage};
use clap::Args;
use metrics::gauge;
use metrics_exporter_prometheus::PrometheusBuilder;
use serde::Serialize;

use super::ReportArguments;
use super::output::{format_bytes, print_report};

#[derive(Args)]
pub struct UsageArguments {
    #[command(flatten)]
    report: ReportArguments,
    /// Print Prometheus metrics, for the textfile collector of the node exporter
    #[arg(long, conflicts_with = "json")]
    prometheus: bool,
}

#[derive(Serialize)]
struct UsageReport {
    buckets: BucketUsages,
    /// The sets that did not answer or lack a quorum, whose objects may not be counted.
    unavailable_sets: Vec<u32>,
}

pub async fn print_usage(
    UsageArguments { report, prometheus }: UsageArguments,
) -> Result<ExitCode> {
    let client = report.config.create_admin_client()?;
    let status = client.call_cluster(&GetClusterStatus { is_sample: true }).await?;
    let unavailable = status.sets.iter().filter(|set| !set.has_answered || set.may_omit_keys);
    let usage = UsageReport {
        buckets: sum_bucket_usages(&status),
        unavailable_sets: unavailable.map(|set| set.set).collect(),
    };
    print_report(&usage, report.json, if prometheus { write_metrics } else { write_usage })?;
    let sets = usage.unavailable_sets;
    if !sets.is_empty() {
        eprintln!(
            "warning: too few disks of sets {sets:?} answer, so their objects may not be counted"
        );
    }
    let all_sets = client.call_cluster(&ListSets).await.context("added sets may not be counted")?;
    let (counted, total) = (status.sets.len(), all_sets.len());
    ensure!(counted >= total, "only {counted} of {total} sets are counted; repeat the command");
    Ok(if sets.is_empty() { ExitCode::SUCCESS } else { Health::Unknown.get_exit_code().into() })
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
    let describe_totals = |totals: ObjectTotals, noun| {
        format!("{} in {} {noun}", format_bytes(totals.bytes), totals.object_count)
    };
    let describe_bucket = |(name, &Usage { current, noncurrent }): (&String, &Usage)| {
        let line = format!("{name}: {}", describe_totals(current, "objects"));
        match noncurrent.object_count {
            0 => line,
            _ => format!("{line}, and {}", describe_totals(noncurrent, "noncurrent versions")),
        }
    };
    let mut buckets = Vec::from_iter(buckets);
    buckets.sort_by_key(|(_, usage)| Reverse(usage.current.bytes + usage.noncurrent.bytes));
    buckets.into_iter().map(describe_bucket).collect()
}

fn write_usage(output: &mut dyn Write, report: &UsageReport) -> io::Result<()> {
    describe_buckets(&report.buckets).iter().try_for_each(|line| writeln!(output, "{line}"))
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
        }
    });
    write!(output, "{}", recorder.handle().render())
}
