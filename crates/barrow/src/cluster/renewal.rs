//! `barrow cluster issue-certificates` and `barrow cluster renew-authority`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_admin::calls::GetNodeReport;
use barrow_config::{Config, NodeConfig, TlsConfig};
use barrow_tls::TlsStream;
use clap::Args;
use futures::future::try_join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::certificates::{Authority, DEFAULT_VALIDITY, normalize_name};
use super::files::{FileMode, read_file, write_file};
use super::name_list::{NameList, flatten_lists, parse_name_list};
use super::rotate_secret::check_node_list;
use super::tls_files::{
    issue_certificate, list_node_names, list_shared_names, open_authority, write_authority,
};
use crate::ConfigArgument;
use crate::admin::AdminClient;
use crate::certificate_expiry::list_expiries;
use crate::server::preparation::load_tls_identity;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args)]
#[command(
    after_help = "Each node gets a new key. Its certificate is valid for its host and for the \
                        names of its previous one, or else for those that the other nodes share."
)]
pub struct IssueArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Names of the nodes [default: all]
    #[arg(long, num_args = 1.., value_name = "LIST", value_parser = parse_name_list)]
    nodes: Vec<NameList>,
    /// Further host names or addresses, such as a load balancer's
    #[arg(long, num_args = 1.., value_name = "LIST", value_parser = parse_name_list)]
    add_names: Vec<NameList>,
    /// Names of the previous certificates to omit
    #[arg(long, num_args = 1.., value_name = "LIST", value_parser = parse_name_list)]
    remove_names: Vec<NameList>,
    /// How long the certificates are valid
    #[arg(long, value_name = "DURATION", default_value = DEFAULT_VALIDITY)]
    validity: humantime::Duration,
}

#[derive(Args)]
#[command(
    after_help = "By default the key stays, so the nodes' certificates remain valid and the \
                        new file can reach nodes and clients in any order."
)]
pub struct AuthorityArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Add an authority with a new key, which signs from now on. For a leaked or lost key
    #[arg(long)]
    new_key: bool,
    /// Remove the other authorities, if every node runs with a certificate of the present key
    #[arg(long, conflicts_with_all = ["new_key", "validity"])]
    remove_old: bool,
    /// How long the authority is valid
    #[arg(long, value_name = "DURATION", default_value = DEFAULT_VALIDITY)]
    validity: humantime::Duration,
}

pub fn issue_certificates(arguments: IssueArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    let tls = get_tls_section(&config)?;
    let authority = open_authority(tls)?;
    let selected: BTreeSet<_> = flatten_lists(&arguments.nodes).into_iter().collect();
    for name in &selected {
        let path = config.path.display();
        ensure!(config.map.find_node(name).is_some(), "--nodes: {path} has no node {name:?}");
    }
    let parse_names = |lists: &[NameList]| -> Result<BTreeSet<_>> {
        flatten_lists(lists).into_iter().map(normalize_name).collect()
    };
    let added_names = parse_names(&arguments.add_names).context("--add-names")?;
    let removed_names = parse_names(&arguments.remove_names).context("--remove-names")?;
    let shared_names = list_shared_names(&config, tls);
    let nodes = config
        .list_present_entries()
        .filter(|node| selected.is_empty() || selected.contains(&*node.name));
    let mut expiries = Vec::new();
    for node in nodes {
        let previous_names = list_node_names(tls, node).unwrap_or_else(|| shared_names.clone());
        let names = &(&previous_names | &added_names) - &removed_names;
        let names = issue_certificate(&authority, tls, node, &names, *arguments.validity)?;
        println!("{}: {}", tls.get_certificate_path(&node.name).display(), names.join(", "));
        expiries = list_expiries(&load_tls_identity(tls, node)?);
    }
    expiries.iter().for_each(|expiry| println!("Now {expiry}."));
    println!("Copy each certificate and its key to its node, and reload the node.");
    Ok(())
}

pub async fn renew_authority(arguments: AuthorityArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    let tls = get_tls_section(&config)?;
    let next_step = if arguments.new_key {
        let authority = Authority::new(*arguments.validity)?;
        write_authority(&authority, tls, &read_file(&tls.ca_certificate)?)?;
        "\nOnly then run `barrow cluster issue-certificates`: an HAProxy or a client with the old file \
         refuses the new certificates. Last, run this command with --remove-old."
    } else if arguments.remove_old {
        let certificate = open_authority(tls)?.certificate;
        check_nodes(&config, tls, &certificate)
            .await
            .context("another authority is still needed")?;
        write_file(&tls.ca_certificate, &certificate, FileMode::Public)?;
        ""
    } else {
        let authority = open_authority(tls)?;
        let renewed = authority.renew_certificate(*arguments.validity)?;
        let text = renewed + &authority.other_certificates;
        write_file(&tls.ca_certificate, &text, FileMode::Public)?;
        ""
    };
    let path = tls.ca_certificate.display();
    println!(
        "Wrote {path}. Copy it to each node, HAProxy, Prometheus, S3 client and workstation, and \
         reload or restart them.{next_step}"
    );
    Ok(())
}

fn get_tls_section(config: &Config) -> Result<&TlsConfig> {
    config.tls.as_ref().with_context(|| format!("{} has no [tls] section", config.path.display()))
}

/// Fails unless `authority` has issued each node's file and the certificate that it serves.
async fn check_nodes(config: &Config, tls: &TlsConfig, authority: &str) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (mut config, mut tls) = (config.clone(), tls.clone());
    tls.ca_certificate = directory.path().join("ca.crt");
    write_file(&tls.ca_certificate, authority, FileMode::Public)?;
    config.tls = Some(tls.clone());
    let client = AdminClient::new(&config)?;
    let calls = client.list_nodes().map(|node| client.call_node(node, &GetNodeReport));
    try_join_all(calls).await?;
    try_join_all(config.list_present_entries().map(|node| check_rpc_certificate(&tls, node)))
        .await?;
    check_node_list(&client, &config).await
}

/// Verifies the node's file, and with `tls.rpc` the certificate on its RPC port.
async fn check_rpc_certificate(tls: &TlsConfig, node: &NodeConfig) -> Result<()> {
    let identity = load_tls_identity(tls, node)?;
    if !tls.rpc {
        return Ok(());
    }
    let handshake = async {
        let socket = TcpStream::connect((&*node.host, node.rpc_port)).await?;
        TlsStream::connect(identity.client_config, node.host.clone().try_into()?, socket).await?;
        anyhow::Ok(())
    };
    let result = async { timeout(HANDSHAKE_TIMEOUT, handshake).await? }.await;
    result.with_context(|| format!("{}: rpc_port {}", node.name, node.rpc_port))
}
