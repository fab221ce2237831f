//! Runs the clusters, the load and the faults, and records the history.

mod delivery;
mod faults;
mod files;
mod holders;
mod lost_uploads;
mod masters;
mod overload;
mod races;
mod recorder;
mod recovery;
mod requests;
mod session;
mod shard_loss;
mod soak;
mod stale_parts;
mod versions;
mod webhook;
mod workload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use barrow_testkit::ClusterBuilder;
use bytesize::ByteSize;
use clap::Args;
use clap::builder::RangedU64ValueParser;
use fastrand::Rng;

use self::faults::FaultRound;
use self::masters::Masters;
use self::recorder::Recorder;
use self::session::Session;
pub use self::soak::{SoakOptions, run_soak};
use self::workload::Workload;

#[derive(Args)]
pub struct RunOptions {
    /// The `barrow` executable to check
    #[arg(long, value_name = "FILE", default_value = "target/release/barrow")]
    pub binary: PathBuf,
    /// Where to write the history
    #[arg(long, value_name = "FILE", default_value = "target/history.jsonl")]
    pub history: PathBuf,
    /// Selects the faults and requests. Their timing differs from run to run
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Rounds of load under faults, each followed by recovery
    #[arg(long = "rounds", default_value_t = 10)]
    pub round_count: usize,
    /// The longest time for which one fault lasts. Clients time out after half of it
    #[arg(long, value_name = "T", default_value = "6s", value_parser = humantime::parse_duration)]
    pub max_fault_duration: Duration,
    /// Concurrent clients
    #[arg(long = "clients", default_value_t = 24)]
    pub client_count: usize,
    /// Races of Complete against each kind of competitor
    #[arg(long = "races", default_value_t = 1000)]
    pub race_count: usize,
    /// Sets of the cluster. With several, a key, its home and its bucket can be on different disks
    #[arg(long = "sets", default_value_t = 4, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    pub set_count: usize,
    /// The largest part of the clients that upload masters
    #[arg(long, value_name = "SIZE", default_value = "64MiB")]
    pub max_part_size: ByteSize,
    /// Use plain TCP for clients and between nodes
    #[arg(long = "no-tls", action = clap::ArgAction::SetFalse)]
    pub uses_tls: bool,
}

/// Writes `options.history`. An error means that the run could not go on, not that a promise broke.
pub async fn record_history(options: &RunOptions) -> Result<()> {
    let recorder = Arc::new(Recorder::new(&options.history)?);
    let mut random = Rng::with_seed(options.seed);
    let builder = ClusterBuilder::new(&options.binary).with_setting("s3.min_part_size", "1B");
    recorder.log_progress("overload");
    // This phase reads the status lines on the wire, so it never uses TLS.
    overload::run_overload(builder.clone(), &recorder).await?;

    recorder.log_progress("delivery");
    // The other phases keep the faults and requests of their seed.
    let delivery_random = Rng::with_seed(!options.seed);
    delivery::run_delivery_round(builder.clone(), &recorder, options, delivery_random).await?;

    let builder = builder.with_disks_per_node(options.set_count);
    let builder = if options.uses_tls { builder.with_argument("--tls") } else { builder };
    let session = Session::start(builder, recorder.clone()).await?;
    stale_parts::abandon_parts(&session, &mut random).await?;
    recorder.log_progress("holders");
    holders::lose_files_before_publication(&session, &mut random).await?;
    let workload = Workload::new(&session, options.max_fault_duration / 2);
    let masters = Masters::new(&session, options.max_part_size.as_u64());
    masters.upload_largest_parts(&mut random).await?;
    for round in 1..=options.round_count {
        recorder.log_progress(&format!("round {round}: faults"));
        let mut faults = FaultRound::new(&session, random.fork(), options.max_fault_duration);
        let load = workload.run_during(options.client_count, random.fork(), faults.inject_faults());
        masters.run_during(round, random.fork(), load).await???;
        recorder.log_progress(&format!("round {round}: recovery"));
        recovery::wait_for_repair(&session).await?;
        recovery::read_from_survivors(&session, &mut random).await?;
    }
    recorder.log_progress("shard losses");
    shard_loss::lose_shard_combinations(&session, &mut random).await?;
    recovery::wait_for_repair(&session).await?;
    recorder.log_progress("races");
    races::run_races(&session, options, &mut random).await;
    recovery::wait_for_repair(&session).await?;
    recovery::read_from_survivors(&session, &mut random).await?;
    recorder.log_progress("versions");
    versions::run_version_round(&session, options, &mut random).await?;
    recorder.log_progress("finished");
    session.record_panics()
}
