//! `barrow cluster`: creates, checks, formats and expands clusters.

mod certificates;
mod check;
mod document;
mod expand;
mod files;
mod format;
mod haproxy;
mod init;
mod name_list;
mod nodes;
mod up;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Run a cluster of processes on this machine, in the foreground
    Up(up::UpArguments),
    /// Write the configuration, credentials and certificates for real machines
    Init(init::InitArguments),
    /// Validate a configuration file, its secrets and certificates, and compare its layout with the cluster's
    Check(check::CheckArguments),
    /// Format a new cluster once its nodes run. Never touches a disk that has data
    Format(format::FormatArguments),
    /// Add nodes to a running cluster, in whole sets
    Expand(expand::ExpandArguments),
    /// Print the configuration of an HAProxy that spreads clients over the nodes
    Haproxy(haproxy::HaproxyArguments),
}

pub async fn run_command(command: ClusterCommand) -> Result<()> {
    match command {
        ClusterCommand::Up(arguments) => up::run_cluster(arguments).await,
        ClusterCommand::Init(arguments) => init::initialize_cluster(arguments),
        ClusterCommand::Check(arguments) => check::run_check(arguments).await,
        ClusterCommand::Expand(arguments) => expand::run_expansion(arguments).await,
        ClusterCommand::Haproxy(arguments) => haproxy::print_configuration(arguments),
        ClusterCommand::Format(arguments) => format::run_format(arguments).await,
    }
}
