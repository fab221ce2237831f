//! Every step of a node's start that can fail. `barrow cluster check` and a reload run the same
//! steps, so a new one belongs here.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result, anyhow};
use barrow_config::{AccessKey, ClusterSecrets, Config, LoadedTargets, NodeConfig, TlsConfig};
use barrow_delivery::Targets;
use barrow_rpc::TlsIdentity;
use barrow_types::NodeId;
use tokio::net::TcpListener;

use super::audit_log::check_audit_file;
use super::telemetry::create_log_filter;

/// The contents of the files that a configuration names, which a node reloads at SIGHUP.
#[derive(Clone)]
pub struct Credentials {
    pub access_keys: Vec<AccessKey>,
    pub secrets: ClusterSecrets,
    pub tls: Option<TlsIdentity>,
    pub targets: (LoadedTargets, Targets),
}

pub struct Listeners {
    pub s3: TcpListener,
    pub rpc: TcpListener,
}

pub fn find_node(config: &Config, name: &str) -> Result<NodeId> {
    let path = config.path.display();
    let node = config.map.find_node(name);
    let node = node.with_context(|| format!("--node {name:?}: {path} has no node of that name"))?;
    anyhow::ensure!(!config.get_node(node).removed, "--node {name:?}: the node has been removed");
    Ok(node)
}

/// Runs on the machine of `node`, and changes no file. Binding is last, so all else has passed if
/// the error [`is_port_in_use`].
pub fn prepare_node(config: &Config, node: NodeId) -> Result<(Credentials, Listeners)> {
    let credentials = load_credentials(config, node)?;
    create_log_filter()?;
    config.get_audit_path().as_deref().map(check_audit_file).transpose()?;
    Ok((credentials, bind_listeners(config, node)?))
}

pub fn is_port_in_use(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::AddrInUse)
}

/// The part of [`prepare_node`] that runs on any machine that has the node's files.
pub fn load_credentials(config: &Config, node: NodeId) -> Result<Credentials> {
    let load_identity = |tls| load_tls_identity(tls, config.get_node(node));
    Ok(Credentials {
        access_keys: config.load_access_keys()?,
        secrets: config.load_cluster_secrets()?,
        tls: config.get_tls().map(load_identity).transpose()?,
        targets: load_targets(config)?,
    })
}

/// Returns the webhooks and remotes as they are configured, and their clients.
pub fn load_targets(config: &Config) -> Result<(LoadedTargets, Targets)> {
    let loaded = config.load_targets()?;
    let targets = barrow_s3::create_targets(&loaded, &config.s3.region);
    Ok((loaded, targets.map_err(|error| anyhow!("{}: {error}", config.path.display()))?))
}

/// Fails unless the other nodes would accept the certificate of `node` now.
pub fn load_tls_identity(tls: &TlsConfig, node: &NodeConfig) -> Result<TlsIdentity> {
    let (certificate, private_key) =
        (tls.get_certificate_path(&node.name), tls.get_private_key_path(&node.name));
    Ok(TlsIdentity::load_files(&tls.ca_certificate, &certificate, &private_key, &node.host)?)
}

fn bind_listeners(config: &Config, node: NodeId) -> Result<Listeners> {
    let s3_address = SocketAddr::new(config.cluster.listen_address, config.get_node(node).s3_port);
    let rpc_address = SocketAddr::new(s3_address.ip(), config.get_node(node).rpc_port);
    let describe_failure =
        |address, key| format!("cannot listen on {address} (cluster.listen_address and {key})");
    let s3 = barrow_s3::bind_listener(s3_address, &config.s3)
        .with_context(|| describe_failure(s3_address, "s3_port"))?;
    let rpc = barrow_rpc::bind_listener(rpc_address)
        .with_context(|| describe_failure(rpc_address, "rpc_port"))?;
    Ok(Listeners { s3, rpc })
}
