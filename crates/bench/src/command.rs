//! The command line of `barrow bench`.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use indicatif::{ProgressBar, ProgressStyle};

use crate::load::Load;
use crate::local_cluster::{run_until_interrupt, wait_for_interrupt};
use crate::metadata::{MetadataArguments, run_metadata};
use crate::output::print_result;
use crate::recording::Recording;
use crate::report::Report;
use crate::scenario::{ScenarioArguments, run_scenarios};
use crate::sweep::{SweepArguments, run_sweep};
use crate::target::TargetArguments;
use crate::workload::Workload;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args, Debug)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct BenchArguments {
    #[command(subcommand)]
    command: Option<BenchCommand>,
    #[command(flatten)]
    report: ReportArguments,
    /// Leave the uploaded objects in the bucket
    #[arg(long)]
    keep: bool,
    /// UTC time at which to start, such as 2027-01-08T14:30:00Z; the same on every client machine
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
    start_at: Option<SystemTime>,
    /// UTC time before which not to verify, so that the reads disturb no other machine's uploads
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
    verify_at: Option<SystemTime>,
    /// Do not read back the masters that ended during --warmup, and leave them in the bucket
    #[arg(long, requires = "warmup")]
    skip_warmup_verification: bool,
    /// Write the full recording to this file, for `barrow bench merge`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    workload: Workload,
}

#[derive(Subcommand, Debug)]
enum BenchCommand {
    /// Combine the recordings of several client machines into one report
    Merge {
        /// Files that `barrow bench --output` wrote
        #[arg(value_name = "FILE", required = true)]
        paths: Vec<PathBuf>,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Time Complete, listings and other operations on many parts or keys, in a temporary bucket
    Metadata(MetadataArguments),
    /// Run fault scenarios on a local cluster and compare the results with their targets
    Scenario(ScenarioArguments),
    /// Run random loads and disk faults on local clusters, and compare each with its roofline
    Sweep(SweepArguments),
}

#[derive(Args, Debug)]
struct ReportArguments {
    /// Print the report as one line of JSON
    #[arg(long)]
    json: bool,
    /// Initial time that the steady state omits [default: a quarter of --duration]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    warmup: Option<Duration>,
}

impl ReportArguments {
    fn print_report(&self, recording: &Recording) -> Result<ExitCode> {
        let report = Report::new(recording, self.warmup);
        print_result(&report, self.json)?;
        Ok(report.get_exit_status().into())
    }
}

pub async fn run_bench(arguments: BenchArguments) -> Result<ExitCode> {
    match arguments.command {
        None => run_load(arguments).await,
        Some(BenchCommand::Metadata(arguments)) => run_metadata(arguments).await,
        Some(BenchCommand::Scenario(arguments)) => {
            run_until_interrupt(run_scenarios(arguments)).await
        }
        Some(BenchCommand::Sweep(arguments)) => run_until_interrupt(run_sweep(arguments)).await,
        Some(BenchCommand::Merge { paths, report }) => {
            let mut recording = Recording::load_file(&paths[0])?;
            for path in &paths[1..] {
                let result = recording.merge(Recording::load_file(path)?);
                result.with_context(|| format!("cannot merge {path:?}"))?;
            }
            report.print_report(&recording)
        }
    }
}

async fn run_load(arguments: BenchArguments) -> Result<ExitCode> {
    let target = arguments.target.build_target()?;
    // A bad path must fail before the run, and an earlier recording must survive a failed run.
    let open_file = |path: &PathBuf| {
        let file = File::options().create(true).append(true).open(path);
        file.with_context(|| format!("cannot open --output {path:?}"))
    };
    let output_file = arguments.output.as_ref().map(open_file).transpose()?;
    let load = Load::start(target, arguments.workload, arguments.start_at).await?;
    let state = &load.state;
    eprintln!("Uploading to {}/{}", state.workload.bucket, state.key_prefix);

    let wait_for_uploads =
        || show_progress("Uploading", || state.get_acknowledged_bytes(), load.wait_for_uploads());
    tokio::select! {
        () = wait_for_uploads() => {}
        result = wait_for_interrupt() => {
            result?;
            eprintln!("Completing the masters in progress. Interrupt again to abandon them.");
            state.stop_clients();
        }
    }
    run_until_interrupt(async {
        wait_for_uploads().await;
        if let Some(time) = arguments.verify_at {
            tokio::time::sleep(time.duration_since(SystemTime::now()).unwrap_or_default()).await;
        }
        if let Some(warmup) = arguments.report.warmup.filter(|_| arguments.skip_warmup_verification)
        {
            load.forget_masters_before(warmup);
        }
        let recording =
            show_progress("Verifying", || state.get_verified_bytes(), load.verify_masters())
                .await?;
        if let Some(mut file) = output_file {
            file.set_len(0)?;
            file.write_all(&serde_json::to_vec(&recording)?).context("cannot write --output")?;
        }
        let exit_code = arguments.report.print_report(&recording);
        if !arguments.keep
            && let Err(error) = load.delete_objects(&recording).await
        {
            eprintln!("warning: {error:#}");
        }
        exit_code
    })
    .await
}

/// Shows the growth of `count_bytes` on a terminal while `task` runs.
async fn show_progress<T>(
    label: &'static str,
    count_bytes: impl Fn() -> u64,
    task: impl Future<Output = T>,
) -> T {
    let template = "{spinner:.cyan} {msg} {elapsed:>4}  {decimal_bytes}  {decimal_bytes_per_sec}";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new_spinner().with_style(style).with_message(label);
    let mut task = std::pin::pin!(task);
    loop {
        match tokio::time::timeout(PROGRESS_INTERVAL, &mut task).await {
            Ok(output) => return output,
            Err(_) => bar.set_position(count_bytes()),
        }
    }
}
