//! `barrow cluster`: creates, checks and formats clusters.

mod certificates;
mod document;
mod files;
mod format;
mod haproxy;
mod init;
mod name_list;
mod up;

use anyhow::Result;
use clap::Subcommand;

use crate::ConfigArgument;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Run a cluster of processes on this machine, in the foreground
    Up(up::UpArguments),
    /// Write the configuration, credentials and certificates for real machines
    Init(init::InitArguments),
    /// Validate a configuration file and its secrets, without contacting any node
    Check(ConfigArgument),
    /// Format a new cluster once its nodes run. Never touches a disk that has data
    Format(format::FormatArguments),
    /// Print the configuration of an HAProxy that spreads clients over the nodes
    Haproxy(haproxy::HaproxyArguments),
}

pub async fn run_command(command: ClusterCommand) -> Result<()> {
    match command {
        ClusterCommand::Up(arguments) => up::run_cluster(arguments).await,
        ClusterCommand::Init(arguments) => init::initialize_cluster(arguments),
        ClusterCommand::Check(argument) => {
            let config = argument.load_config()?;
            config.load_cluster_secret()?;
            config.load_access_keys()?;
            println!("The configuration is valid.\n{}", init::describe_layout(&config.map));
            Ok(())
        }
        ClusterCommand::Haproxy(arguments) => haproxy::print_configuration(arguments),
        ClusterCommand::Format(arguments) => format::run_format(arguments).await,
    }
}
