//! The `barrow` command. Each subcommand has its own module.

// Unlike those of `std`, these macros do not panic once a reader such as `head` has closed the pipe.
#[macro_use(println, eprintln)]
extern crate anstream;

mod admin;
mod certificate_expiry;
mod cluster;
mod fault;
mod server;
mod signals;

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_config::Config;
use clap::{Args, CommandFactory, Parser, Subcommand, ValueHint};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Saves about a tenth of the CPU time of a small request. Huge pages are off for the heap, where
/// they would triple resident memory.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The exit status of a failed command. `barrow admin status` uses 1 for a degraded cluster.
const FAILURE_EXIT_CODE: u8 = 2;
/// A thread may be blocked on a stalled disk or in a name lookup.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// An S3-compatible, erasure-coded object store
#[derive(Parser)]
#[command(version, after_help = "To see it work, run `barrow demo`.")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Ingest masters under faults on a local cluster, destroy 4 disks, verify every byte
    Demo(barrow_bench::DemoArguments),
    /// Run one node
    Server(server::ServerArguments),
    /// Run a local cluster, or configure and format one on real machines
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Inspect and maintain a running cluster
    #[command(subcommand)]
    Admin(admin::AdminCommand),
    /// Inject disk faults into a running test cluster
    #[command(subcommand)]
    Fault(fault::FaultCommand),
    /// Upload masters to any S3 endpoint, verify every byte and report goodput
    Bench(Box<barrow_bench::BenchArguments>),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

#[derive(Args)]
struct ConfigArgument {
    /// The cluster's configuration file
    #[arg(long, env = "BARROW_CONFIG", value_name = "FILE", value_hint = ValueHint::FilePath)]
    config: PathBuf,
}

impl ConfigArgument {
    fn load_config(&self) -> Result<Config> {
        Ok(Config::load_file(&self.config)?)
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    // The macros of `anstream` would otherwise remove control characters from keys.
    anstream::ColorChoice::AlwaysAnsi.write_global();
    run_program(arguments.command).unwrap_or_else(|error| {
        // A reader such as `head` may close the output early.
        if error.downcast_ref::<io::Error>().map(io::Error::kind) != Some(io::ErrorKind::BrokenPipe)
        {
            eprintln!("error: {error:#}");
        }
        ExitCode::from(FAILURE_EXIT_CODE)
    })
}

fn run_program(command: Command) -> Result<ExitCode> {
    // Every client and shard stream takes a descriptor, and the usual soft limit is 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")?;
    // The allocator has turned huge pages off for the whole process, but shard buffers need them.
    // A kernel that refuses this only makes direct I/O slower.
    let _ = rustix::thread::disable_transparent_huge_pages(false);

    if let Command::Server(_) = command {
        server::select_batch_scheduling();
    }

    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Command::Server(server::ServerArguments { worker_threads: Some(count), .. }) = command {
        builder.worker_threads(count.into());
    }
    let runtime = builder.enable_all().build()?;
    let mut log_guard = None;
    let result = runtime.block_on(run_command(command, &mut log_guard));
    // Cancelled tasks write audit lines, so the log ends after them.
    runtime.shutdown_timeout(if log_guard.is_some() { SHUTDOWN_TIMEOUT } else { Duration::ZERO });
    result
}

async fn run_command(
    command: Command,
    log_guard: &mut Option<server::LogGuard>,
) -> Result<ExitCode> {
    match command {
        Command::Admin(command) => return admin::run_command(command).await,
        Command::Bench(arguments) => return barrow_bench::run_bench(*arguments).await,
        Command::Cluster(command) => cluster::run_command(command).await?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "barrow", &mut script);
            io::Write::write_all(&mut io::stdout(), &script)?;
        }
        Command::Demo(arguments) => barrow_bench::run_demo(arguments).await?,
        Command::Fault(command) => fault::run_command(command).await?,
        Command::Server(arguments) => server::run_server(arguments, log_guard).await?,
    }
    Ok(ExitCode::SUCCESS)
}
