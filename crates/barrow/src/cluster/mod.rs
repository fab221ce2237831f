//! `barrow cluster`: creates, checks, formats and expands clusters.

mod certificates;
mod check;
mod document;
mod expand;
mod files;
mod format;
mod haproxy;
mod init;
mod list_nodes;
mod mount_options;
mod name_list;
mod nodes;
mod remove_node;
mod renewal;
mod rotate_secret;
mod tls_files;
mod tolerance;
mod up;

use anyhow::Result;
use clap::Subcommand;

pub use self::check::check_extension;
pub use self::files::read_file;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Run a cluster of processes on this machine, in the foreground
    Up(up::UpArguments),
    /// Write the configuration, credentials and certificates for real machines
    Init(init::InitArguments),
    /// Find what would keep a node from starting with a configuration and its files
    Check(check::CheckArguments),
    /// Format a new cluster once its nodes run. Never touches a disk that has data
    Format(format::FormatArguments),
    /// Add nodes to a running cluster, in whole sets or as spares
    Expand(expand::ExpandArguments),
    /// Remove nodes that have been drained and stopped
    RemoveNode(remove_node::RemovalArguments),
    /// Print the name and the host of each node
    ListNodes(list_nodes::ListArguments),
    /// Issue or renew the nodes' certificates
    IssueCertificates(renewal::IssueArguments),
    /// Extend the validity of the certificate authority, or replace its key
    RenewAuthority(renewal::AuthorityArguments),
    /// Replace the secret with which nodes authenticate each other, without an outage
    RotateSecret(rotate_secret::RotationArguments),
    /// Print the configuration of an HAProxy that spreads clients over the nodes
    Haproxy(haproxy::HaproxyArguments),
}

pub async fn run_command(command: ClusterCommand) -> Result<()> {
    match command {
        ClusterCommand::Up(arguments) => up::run_cluster(arguments).await,
        ClusterCommand::Init(arguments) => init::initialize_cluster(arguments),
        ClusterCommand::Check(arguments) => check::run_check(arguments).await,
        ClusterCommand::Expand(arguments) => expand::run_expansion(arguments).await,
        ClusterCommand::RemoveNode(arguments) => remove_node::remove_nodes(arguments).await,
        ClusterCommand::ListNodes(arguments) => list_nodes::print_nodes(arguments),
        ClusterCommand::IssueCertificates(arguments) => renewal::issue_certificates(arguments),
        ClusterCommand::RenewAuthority(arguments) => renewal::renew_authority(arguments).await,
        ClusterCommand::RotateSecret(arguments) => rotate_secret::run_rotation(arguments).await,
        ClusterCommand::Haproxy(arguments) => haproxy::print_configuration(arguments),
        ClusterCommand::Format(arguments) => format::run_format(arguments).await,
    }
}
