//! `barrow bench scenario`: named experiments on a local cluster, each with its targets.
//!
//! Disks and parts are scaled down together, which preserves queueing times while a scenario fits a
//! small machine. `--scale` multiplies both.

mod drift;
mod expansion;
mod extremes;
mod failures;
mod findings;
mod gateways;
mod harness;
mod maintenance;
mod overload;
mod permit_exhaustion;
mod placement;
mod short_faults;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};

use self::findings::Findings;
use self::gateways::Starvation::{CpuShare, DutyCycle};
use self::harness::{KIB, MB, MIB};
use self::permit_exhaustion::ClientFault;
use self::placement::Hardware;
use crate::local_cluster::LocalClusterArguments;
use crate::output::print_result;

#[derive(Args, Debug)]
#[command(arg_required_else_help = true)]
pub(crate) struct ScenarioArguments {
    /// Scenarios to run, one after another. Each takes 1 to 10 minutes and up to 30 GB
    #[arg(value_name = "NAME", required_unless_present = "all")]
    scenarios: Vec<Scenario>,
    /// Run every scenario
    #[arg(long, conflicts_with = "scenarios")]
    all: bool,
    /// Multiply part sizes and disk bandwidths, and so the space needed, by this factor
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=64))]
    scale: u64,
    /// Print one line of JSON per scenario
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: LocalClusterArguments,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Scenario {
    /// Masters of 3,000 parts while 3% of shard writes straggle
    #[value(name = "drift-3")]
    Drift3,
    /// Masters of 3,000 parts while 10% of shard writes straggle
    #[value(name = "drift-10")]
    Drift10,
    /// Masters of 3,000 parts while each disk in turn is slow
    DriftSlowDisk,
    /// Masters of 3,000 parts while each node in turn is killed and restarted
    DriftRestarts,
    /// 4 disks of one of 3 sets run at 1 MB/s
    SlowSet,
    /// More connections than there are permits send their bodies at 1 kB/s
    TricklingClients,
    /// More connections than there are permits go idle in mid-body
    IdleClients,
    /// More connections than there are permits close in mid-body
    VanishingClients,
    /// A disk stalls permanently at peak
    StalledDisk,
    /// A node is paused permanently at peak
    PausedNode,
    /// A node is killed at peak
    KilledNode,
    /// Each node in turn is drained and restarted at peak
    RollingRestart,
    /// 12 nodes grow to 24 at peak, while a client lists the masters
    Expansion,
    /// 2 nodes get almost no CPU time and a third is dead, and clients keep using all three
    StarvedGateways,
    /// The same, but the 2 nodes get 70% of the CPU time that they need
    #[value(name = "starved-gateways-70")]
    StarvedGateways70,
    /// The same with 50%
    #[value(name = "starved-gateways-50")]
    StarvedGateways50,
    /// The fault of starved-gateways behind HAProxy, which must be installed
    StarvedGatewaysHaproxy,
    /// 2 nodes are cut off from the others, but not from their clients
    IsolatedGateways,
    /// A few nodes get most connections, and a few keys most range reads
    Skew,
    /// 5 of 12 disks are slow at peak, and then recover
    Recovery,
    /// Ten faults of 15 s in turn on a saturated set, which must recover from each. It takes 20 minutes
    ShortFaults,
    /// The same with 48 gateways and 4 sets, except for the partition
    #[value(name = "short-faults-48")]
    ShortFaults48,
    /// 12 times more parts arrive than there are permits
    #[value(name = "overload-12x")]
    Overload12x,
    /// 36 times more parts arrive than there are permits, which overflows the queues
    #[value(name = "overload-36x")]
    Overload36x,
    /// Stragglers, a slow disk and a dead disk, with parts of 64 KiB on disks of 5 MB/s
    SmallParts,
    /// The same faults, with parts of 64 MiB on disks of 50 MB/s
    LargeParts,
    /// The same faults, with parts of 8 MiB on disks of 5 MB/s
    SlowDisks,
    /// The same faults, with parts of 8 MiB on uncapped disks
    FastDisks,
    /// Parts of 64 MiB on disks of 180 MB/s that each fsync occupies for 10 ms
    HardDisks,
    /// 200 clients upload one master after another to 24 sets
    PlacementSteady,
    /// The same, while 4 disks of each of 2 sets run at a tenth of their speed
    PlacementSlowSets,
    /// The same on sets that differ 2 times in speed and in size
    PlacementMixed,
    /// 200 clients start one master each at the same time
    PlacementWave,
    /// 200 clients fill sets that differ 2 times in size
    PlacementFilling,
    /// A disk of an idle cluster is replaced, and then all disks are scrubbed
    RepairIdle,
    /// The same with 4 disks of one set
    RepairFourDisks,
    /// A disk is replaced at peak
    RepairPeak,
    /// Restart, scrub and repair with 100 masters of 1,000 parts
    ManyShards,
    /// Restart, scrub and repair with 100,000 objects of one part
    ManyObjects,
}

impl Scenario {
    async fn run(self, arguments: &ScenarioArguments) -> Result<Findings> {
        match self {
            Self::Drift3 => drift::run_stragglers(arguments, 3).await,
            Self::Drift10 => drift::run_stragglers(arguments, 10).await,
            Self::DriftSlowDisk => drift::run_moving_slow_disk(arguments).await,
            Self::DriftRestarts => drift::run_restarts(arguments).await,
            Self::SlowSet => permit_exhaustion::run_slow_set(arguments).await,
            Self::TricklingClients => {
                permit_exhaustion::run_clients(arguments, ClientFault::Trickle).await
            }
            Self::IdleClients => permit_exhaustion::run_clients(arguments, ClientFault::Idle).await,
            Self::VanishingClients => {
                permit_exhaustion::run_clients(arguments, ClientFault::Disconnect).await
            }
            Self::StalledDisk => failures::run_stalled_disk(arguments).await,
            Self::PausedNode => failures::run_paused_node(arguments).await,
            Self::KilledNode => failures::run_killed_node(arguments).await,
            Self::RollingRestart => failures::run_rolling_restart(arguments).await,
            Self::Expansion => expansion::run_expansion(arguments).await,
            Self::StarvedGateways => gateways::run_starved(arguments, DutyCycle).await,
            Self::StarvedGateways70 => gateways::run_starved(arguments, CpuShare(0.7)).await,
            Self::StarvedGateways50 => gateways::run_starved(arguments, CpuShare(0.5)).await,
            Self::StarvedGatewaysHaproxy => gateways::run_starved_behind_haproxy(arguments).await,
            Self::IsolatedGateways => gateways::run_isolated(arguments).await,
            Self::Skew => overload::run_skew(arguments).await,
            Self::Recovery => overload::run_recovery(arguments).await,
            Self::ShortFaults => short_faults::run_short_faults(arguments, 1).await,
            Self::ShortFaults48 => short_faults::run_short_faults(arguments, 4).await,
            Self::Overload12x => overload::run_overload(arguments, 12).await,
            Self::Overload36x => overload::run_overload(arguments, 36).await,
            Self::SmallParts => extremes::run_capped(arguments, 64 * KIB, 5 * MB).await,
            Self::LargeParts => extremes::run_capped(arguments, 64 * MIB, 50 * MB).await,
            Self::SlowDisks => extremes::run_capped(arguments, 8 * MIB, 5 * MB).await,
            Self::HardDisks => maintenance::run_hard_disks(arguments).await,
            Self::PlacementSteady => placement::run_steady(arguments, Hardware::Equal).await,
            Self::PlacementSlowSets => {
                placement::run_steady(arguments, Hardware::TwoSlowSets).await
            }
            Self::PlacementMixed => placement::run_steady(arguments, Hardware::Mixed).await,
            Self::PlacementWave => placement::run_wave(arguments).await,
            Self::PlacementFilling => placement::run_filling(arguments).await,
            Self::RepairIdle => maintenance::run_idle_repair(arguments, 1).await,
            Self::RepairFourDisks => maintenance::run_idle_repair(arguments, 4).await,
            Self::RepairPeak => maintenance::run_peak_repair(arguments).await,
            Self::ManyShards => maintenance::run_many_shards(arguments, 1000).await,
            Self::ManyObjects => maintenance::run_many_shards(arguments, 1).await,
            Self::FastDisks => extremes::run_uncapped(arguments, 8 * MIB).await,
        }
    }
}

/// Runs the selected scenarios. The exit status is 1 if any target was missed.
pub(crate) async fn run_scenarios(arguments: ScenarioArguments) -> Result<ExitCode> {
    let scenarios = if arguments.all { Scenario::value_variants() } else { &arguments.scenarios };
    let mut exit_code = ExitCode::SUCCESS;
    for scenario in scenarios {
        let value = scenario.to_possible_value().expect("no scenario is hidden");
        let name = value.get_name();
        eprintln!("{name}: {}", value.get_help().expect("every scenario has a description"));
        let result = scenario.run(&arguments).await;
        let mut findings = result.with_context(|| format!("scenario {name} did not finish"))?;
        findings.scenario = name.to_owned();
        print_result(&findings, arguments.json)?;
        if !findings.meets_targets() {
            exit_code = ExitCode::FAILURE;
        }
    }
    Ok(exit_code)
}
