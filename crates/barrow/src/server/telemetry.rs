//! The process-wide log subscriber and metrics recorder.

use std::io::{self, IsTerminal};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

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
pub struct LogGuard(Option<WorkerGuard>);

impl Drop for LogGuard {
    fn drop(&mut self) {
        // `WorkerGuard` reports its own timeout on standard output, which may be the blocked pipe.
        let (guard, (sender, receiver)) = (self.0.take(), mpsc::channel::<()>());
        std::thread::spawn(|| drop((guard, sender)));
        let _ = receiver.recv_timeout(LOG_FLUSH_TIMEOUT);
    }
}

/// Logs through a thread of its own, so that a reader who stops never blocks a request.
pub fn install_logger(format: LogFormat) -> Result<LogGuard> {
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(MAX_BUFFERED_LINES).finish(io::stderr());
    let dropped_lines = writer.error_counter();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            metrics::counter!("barrow_log_dropped_lines_total")
                .absolute(dropped_lines.dropped_lines() as u64);
        }
    });
    let filter = EnvFilter::builder()
        .with_env_var(LOG_FILTER_VARIABLE)
        .with_default_directive(LevelFilter::INFO.into())
        .from_env()
        .with_context(|| format!("{LOG_FILTER_VARIABLE} is invalid"))?;
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        .with_ansi(io::stderr().is_terminal());
    match format {
        LogFormat::Text => subscriber.init(),
        LogFormat::Json => subscriber.json().flatten_event(true).with_span_list(false).init(),
    }
    Ok(LogGuard(Some(guard)))
}

pub fn install_metrics_recorder() -> Result<PrometheusHandle> {
    let handle = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &DURATION_BUCKETS_SECONDS)?
        .install_recorder()?;
    metrics::gauge!("barrow_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
    let upkeep_handle = handle.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            upkeep_handle.run_upkeep();
        }
    });
    Ok(handle)
}
