//! Command line of the audit.

use std::path::PathBuf;

use anyhow::Result;
use barrow_audit::{RunOptions, SoakOptions, check_history, record_history, run_soak};
use clap::Parser;

/// Checks Barrow's promises on a real cluster under load and faults
#[derive(Parser)]
enum Command {
    /// Record a history, and check it
    Run(RunOptions),
    /// Check the history of a run that has ended
    Check { history: PathBuf },
    /// Look for leaks of memory, descriptors and files in a long run under faults
    Soak(SoakOptions),
}

#[tokio::main]
async fn main() -> Result<()> {
    let (history, recording) = match Command::parse() {
        Command::Run(options) => (options.history.clone(), record_history(&options).await),
        Command::Check { history } => (history, Ok(())),
        Command::Soak(options) => return run_soak(&options).await,
    };
    // The history of a run that could not finish often shows why.
    let report = check_history(&history).inspect(|report| println!("{report}"));
    recording?;
    report?.require_success()
}
