//! Runs a range of simulation seeds.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Duration;

use barrow_simulation::{
    Batch, BatchResult, get_undecided_search_count, list_branches_by_hit_count,
};
use clap::Parser;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a Barrow cluster under faults and checks its promises.
///
/// Exits with 0 if every seed that ran has passed, with 1 if one has failed, and with 2 for invalid
/// arguments. To follow one seed, set RUST_LOG=info or RUST_LOG=debug.
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds [default: 1, or unlimited with --time-limit]
    #[arg(long)]
    count: Option<u64>,
    /// The number of seeds that run at a time [default: the number of CPUs]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Start no seed after this time, such as 90s or 1h
    #[arg(long, value_parser = humantime::parse_duration)]
    time_limit: Option<Duration>,
    /// Start no seed after one has failed
    #[arg(long)]
    fail_fast: bool,
    /// Print how often each marked rare branch was reached
    #[arg(long)]
    coverage: bool,
}

fn format_simulated_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    thread_local!(static START: tokio::time::Instant = tokio::time::Instant::now());
    write!(writer, "{:9.3}", START.with(|start| start.elapsed().as_secs_f64()))
}

fn main() -> ExitCode {
    let Arguments { seed, count, threads, time_limit, fail_fast, coverage } = Arguments::parse();
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off")),
        )
        .with_timer(format_simulated_time as fn(&mut Writer<'_>) -> std::fmt::Result)
        .with_ansi(false)
        .init();
    let count = count.unwrap_or(if time_limit.is_some() { u64::MAX } else { 1 });
    let seeds = seed..seed.saturating_add(count);
    let batch = Batch { seeds, thread_count: threads, time_limit, stops_at_failure: fail_fast };
    let BatchResult { passed_count, failed_seeds } =
        batch.run_seeds(|seed, error| println!("seed {seed} failed: {error:#}"));
    for branch in list_branches_by_hit_count().into_iter().filter(|_| coverage) {
        println!("{:>9} {} ({})", branch.get_hit_count(), branch.description, branch.location);
    }
    if let count @ 1.. = get_undecided_search_count() {
        println!("the search for a linearization exceeded its step limit for {count} keys");
    }
    println!("{passed_count} passed, {} failed", failed_seeds.len());
    ExitCode::from(u8::from(!failed_seeds.is_empty()))
}
