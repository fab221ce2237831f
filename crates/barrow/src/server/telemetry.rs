//! The process-wide log subscriber and metrics recorder.

use std::io::{self, IsTerminal};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_config::Config;
use barrow_set_client::Cluster;
use clap::ValueEnum;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, fmt};

use super::audit_log::AuditLog;
use super::audit_marker::AuditMarker;
use super::log_text::EscapedFields;

/// The target of the events that form the audit log.
const AUDIT_TARGET: &str = "audit";
const LOG_FILTER_VARIABLE: &str = "BARROW_LOG";
/// Lines that wait for a slow reader of the log. Further ones are dropped.
const MAX_BUFFERED_LINES: usize = 16_384;
const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// From a cached read to a part that waits out the admission queue.
const DURATION_BUCKETS_SECONDS: [f64; 16] = [
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 25.0, 60.0, 120.0,
];
/// Histogram samples accumulate in memory until the next upkeep or scrape.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, ValueEnum)]
pub enum LogFormat {
    /// A message and `key=value` fields
    #[default]
    Text,
    /// One JSON object per line
    Json,
}

/// Writes the buffered lines when dropped.
pub struct LogGuard {
    writer: Option<WorkerGuard>,
    dropped_lines: ErrorCounter,
    audit_log: AuditLog,
    audit_marker: Option<AuditMarker>,
}

impl Drop for LogGuard {
    fn drop(&mut self) {
        if self.audit_log.flush_lines(LOG_FLUSH_TIMEOUT) {
            self.audit_marker.iter().for_each(AuditMarker::clear_marker);
        } else {
            tracing::error!("the last lines of the audit log are lost");
        }
        // `WorkerGuard` reports its own timeout on standard output, which may be the blocked pipe.
        let (guard, (sender, receiver)) = (self.writer.take(), mpsc::channel::<()>());
        std::thread::spawn(|| drop((guard, sender)));
        let _ = receiver.recv_timeout(LOG_FLUSH_TIMEOUT);
    }
}

/// Logs through a thread of its own, so that a reader who stops never blocks a request.
pub fn install_logger(
    format: LogFormat,
    config: &Config,
    node_name: &str,
    state_directory: &Path,
) -> Result<LogGuard> {
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(MAX_BUFFERED_LINES).finish(io::stderr());
    let dropped_lines = writer.error_counter();
    let filter = create_log_filter()?;
    let layer = fmt::layer().with_writer(writer).with_ansi(io::stderr().is_terminal());
    let layer = match format {
        LogFormat::Text => layer.fmt_fields(EscapedFields).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).with_span_list(false).boxed(),
    };
    let audit_log = AuditLog::open(config.get_audit_path())?;
    let audit_writer = audit_log.clone();
    let audit_layer = fmt::layer()
        .json()
        .flatten_event(true)
        .with_current_span(false)
        .with_span_list(false)
        .with_level(false)
        .with_timer(audit_log.get_clock())
        .with_writer(move || audit_writer.clone())
        .with_filter(Targets::new().with_target(AUDIT_TARGET, LevelFilter::INFO));
    tracing_subscriber::registry().with(layer.with_filter(filter)).with(audit_layer).init();
    let audit_file = config.get_audit_path().filter(|path| path.is_file());
    let marker_directory = audit_file.map_or(state_directory.into(), |it| it.with_file_name("."));
    let (audit_marker, may_have_gap) = match AuditMarker::set_marker(&marker_directory, node_name) {
        Ok((marker, was_set)) => (Some(marker), was_set),
        Err(error) => {
            tracing::warn!(%error, ?marker_directory, "every start will report an AuditGap");
            (None, true)
        }
    };
    if may_have_gap {
        audit_log.record_unknown_gap();
    }
    Ok(LogGuard { writer: Some(guard), dropped_lines, audit_log, audit_marker })
}

pub fn create_log_filter() -> Result<EnvFilter> {
    let filter = EnvFilter::builder()
        .with_env_var(LOG_FILTER_VARIABLE)
        .with_default_directive(LevelFilter::INFO.into())
        .from_env()
        .with_context(|| format!("{LOG_FILTER_VARIABLE} is invalid"))?;
    Ok(filter.add_directive(format!("{AUDIT_TARGET}=off").parse()?))
}

pub fn install_metrics_recorder() -> Result<PrometheusHandle> {
    let handle = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &DURATION_BUCKETS_SECONDS)?
        .install_recorder()?;
    metrics::gauge!("barrow_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
    Ok(handle)
}

/// Starts the upkeep of `metrics`, and gives the audit log a worker and the clocks of `cluster`.
pub fn start_workers(cluster: &Arc<Cluster>, log: &LogGuard, metrics: PrometheusHandle) {
    let (workers, audit_log) = (&cluster.workers, log.audit_log.clone());
    workers.add_worker(audit_log.get_worker());
    audit_log.get_clock().set_cluster(cluster.clone());
    let dropped_lines = log.dropped_lines.clone();
    let run_upkeep = move || {
        metrics::counter!("barrow_log_dropped_lines_total")
            .absolute(dropped_lines.dropped_lines() as u64);
        // The series must exist before the first loss, for an alert to see it increase.
        metrics::counter!("barrow_audit_lost_lines_total").increment(0);
        // The writer cannot report a write that never returns.
        metrics::gauge!("barrow_audit_write_failed").set(u8::from(audit_log.is_stalled()));
        metrics.run_upkeep();
    };
    tokio::spawn(
        workers.register_worker("telemetry").run_periodically(UPKEEP_INTERVAL, run_upkeep),
    );
}
