//! `barrow bench sweep`: random loads and disk faults, each compared with its own roofline.

mod case;
mod faults;
mod result;
mod roofline;
mod run;

use std::io::Write;
use std::process::{ExitCode, Stdio};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use futures::{StreamExt, stream};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};

use self::case::{Case, Mode};
use self::result::{CaseResult, Summary};
use crate::local_cluster::LocalClusterArguments;
use crate::output::print_result;
use crate::workload::build_count_parser;

#[derive(Args, Debug)]
pub(crate) struct SweepArguments {
    /// The first seed. A seed and a mode determine a case's load and faults
    #[arg(long)]
    seed: u64,
    /// Consecutive seeds to run. A standard case takes 1 to 3 minutes and up to 7 GB
    #[arg(long, default_value_t = 1, value_parser = build_count_parser(1))]
    count: usize,
    /// Cases to run at once. Each needs up to 2 cores
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = build_count_parser(1))]
    jobs: usize,
    /// Which cases to draw
    #[arg(long, default_value = "standard")]
    mode: Mode,
    /// Print the cases, and run none. With --json, print a line per disk fault
    #[arg(long)]
    dry_run: bool,
    /// Print one line of JSON per case, and one for the summary of several
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: LocalClusterArguments,
}

/// Runs the selected cases. The exit status is 1 if any target was missed.
pub(crate) async fn run_sweep(arguments: SweepArguments) -> Result<ExitCode> {
    let end = arguments.seed.checked_add(arguments.count as u64).context("--seed is too large")?;
    let seeds = arguments.seed..end;
    if arguments.dry_run {
        for seed in seeds {
            let case = Case::draw(seed, arguments.mode);
            if arguments.json {
                for fault in &case.schedule.faults {
                    writeln!(std::io::stdout(), "{}", serde_json::to_string(fault)?)?;
                }
            } else {
                let seconds = case.compute_in_flight_seconds();
                writeln!(std::io::stdout(), "Seed {seed}: {seconds:.0} s in flight\n{case}\n")?;
            }
        }
        return Ok(ExitCode::SUCCESS);
    }
    if arguments.count == 1 {
        let case = Case::draw(arguments.seed, arguments.mode);
        let result = run::run_case(&case, &arguments.cluster).await?;
        print_result(&result, arguments.json)?;
        return Ok(u8::from(!result.list_missed_targets().is_empty()).into());
    }

    let arguments = &arguments;
    let mut outcomes = stream::iter(seeds)
        .map(|seed| async move { (seed, run_in_subprocess(arguments, seed).await) })
        .buffer_unordered(arguments.jobs);
    let (mut results, mut unfinished_seeds) = (Vec::new(), Vec::new());
    while let Some((seed, outcome)) = outcomes.next().await {
        match outcome {
            Ok(result) => {
                print_result(&result, arguments.json)?;
                results.push(result);
            }
            Err(error) => {
                eprintln!("seed {seed} did not finish: {error:#}");
                unfinished_seeds.push(seed);
            }
        }
    }
    let summary = Summary::new(arguments.mode, &results, unfinished_seeds);
    print_result(&summary, arguments.json)?;
    Ok(u8::from(!summary.meets_targets()).into())
}

/// Gets SIGTERM when dropped, so that it removes its cluster.
struct CaseProcess(Child);

impl Drop for CaseProcess {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process(pid, Signal::TERM);
        }
    }
}

/// A case has up to 4,608 connections, so several would exhaust the descriptors of one process.
async fn run_in_subprocess(arguments: &SweepArguments, seed: u64) -> Result<CaseResult> {
    let mode = arguments.mode.to_possible_value().expect("no mode is hidden");
    let mut command = Command::new(std::env::current_exe()?);
    command
        .args(["bench", "sweep", "--json", "--mode", mode.get_name(), "--seed", &seed.to_string()])
        .args(arguments.cluster.list_arguments())
        .stdout(Stdio::piped());
    let mut process = CaseProcess(command.spawn()?);
    let mut output = Vec::new();
    process.0.stdout.take().expect("stdout is piped").read_to_end(&mut output).await?;
    let status = process.0.wait().await?;
    serde_json::from_slice(&output).with_context(|| format!("its process ended with {status}"))
}
