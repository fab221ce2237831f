//! Runs a range of simulation seeds on all CPUs.

use std::process::ExitCode;

use anyhow::anyhow;
use barrow_simulation::{Statistics, run_seed, run_version_seed};
use clap::Parser;
use rayon::prelude::*;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// Simulates a Barrow cluster under faults and checks its promises.
///
/// To follow one seed, set RUST_LOG=info or RUST_LOG=debug.
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Simulate a bucket with versioning, object lock and lifecycle rules
    #[arg(long)]
    versions: bool,
}

fn format_simulated_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    thread_local!(static START: tokio::time::Instant = tokio::time::Instant::now());
    write!(writer, "{:9.3}", START.with(|start| start.elapsed().as_secs_f64()))
}

fn main() -> ExitCode {
    let Arguments { seed, count, versions } = Arguments::parse();
    let run_seed = if versions { run_version_seed } else { run_seed };
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off")),
        )
        .with_timer(format_simulated_time as fn(&mut Writer<'_>) -> std::fmt::Result)
        .with_ansi(false)
        .init();
    let check_seed = |seed| {
        let result = std::panic::catch_unwind(|| run_seed(seed));
        let result = result.unwrap_or_else(|_| Err(anyhow!("a task panicked")));
        result.inspect_err(|error| println!("seed {seed} failed: {error:#}")).ok()
    };
    let reports: Vec<_> = (seed..seed + count).into_par_iter().filter_map(check_seed).collect();
    let mut totals = Statistics::new();
    for (name, event_count) in reports.iter().flat_map(|report| &report.statistics) {
        *totals.entry(name).or_default() += event_count;
    }
    totals.iter().for_each(|(name, total)| println!("{total:>12} {name}"));
    let failure_count = count - reports.len() as u64;
    println!("{} passed, {failure_count} failed", reports.len());
    ExitCode::from(u8::from(failure_count > 0))
}
