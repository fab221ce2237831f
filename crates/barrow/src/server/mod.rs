//! `barrow server`: assembles one node from the other crates.

mod access_keys;
mod audit_log;
mod descriptors;
mod scheduling;
mod telemetry;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use barrow_admin::AdminApi;
use barrow_admission::{Admission, Limits};
use barrow_config::{AdmissionConfig, Config, S3Config};
use barrow_disk::Volume;
use barrow_node::{Node, create_service};
use barrow_rpc::{NodeAddress, TcpOptions, TcpTransport, TlsIdentity};
use barrow_runtime::Environment;
use barrow_s3::ServerOptions;
use barrow_set_client::ClusterOptions;
use barrow_types::NodeId;
use clap::Args;
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::net::TcpListener;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::access_keys::{publish_config_summary, watch_access_keys};
use self::descriptors::{DescriptorShares, divide_descriptors};
pub use self::scheduling::select_batch_scheduling;
use self::telemetry::LogFormat;
use crate::ConfigArgument;
use crate::signals::StopSignals;

#[derive(Args)]
#[command(
    after_help = "SIGTERM and SIGINT drain the node and then stop it; a second signal stops \
                        it at once. SIGHUP reloads the access keys and reopens s3.audit_file. \
                        BARROW_LOG sets the log level."
)]
pub struct ServerArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// This node's name in the configuration file
    #[arg(long, value_name = "NAME")]
    node: String,
    /// Threads for networking, hashing and encoding [default: one per CPU]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub worker_threads: Option<u16>,
    /// Format of the log, which goes to standard error
    #[arg(long, value_enum, default_value_t, value_name = "FORMAT")]
    log_format: LogFormat,
    /// Exit when the parent process does, so that a killed `cluster up` leaves no nodes
    #[arg(long, hide = true)]
    exit_with_parent: bool,
}

pub async fn run_server(arguments: ServerArguments) -> Result<()> {
    if arguments.exit_with_parent {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    let mut stop_signals = StopSignals::new()?;
    let config = arguments.config.load_config()?;
    let node_id = config.map.find_node(&arguments.node).with_context(|| {
        format!("--node {:?}: {} has no node of that name", arguments.node, config.path.display())
    })?;
    let _log_guard = telemetry::install_logger(arguments.log_format, &config)?;
    let metrics = telemetry::install_metrics_recorder()?;
    let tls = load_tls_identity(&config, &arguments.node)?;
    let access_keys = watch_access_keys(&config)?;

    // Binding comes first, so that a second process for the same node never opens its disks.
    let (s3_listener, rpc_listener) = bind_listeners(&config, node_id)?;
    let transport = create_transport(&config, node_id, config.get_rpc_tls().and(tls.clone()))?;
    let node = start_node(&config, node_id, &transport, rpc_listener);
    publish_config_summary(&config, access_keys.clone(), &node)?;
    let DescriptorShares { max_connections, permits } = divide_descriptors(&config);
    let AdmissionConfig { queue_limit, queue_timeout, .. } = config.admission;
    let admission = Admission::new(Limits { permits, queue_limit, queue_timeout });
    let options = ServerOptions {
        admin: Arc::new(AdminApi {
            node: node.clone(),
            admission: admission.clone(),
            faults: config.faults.clone(),
            metrics,
        }),
        config: S3Config { max_connections, ..config.s3.clone() },
        tls: config.get_s3_tls().and(tls).map(|identity| identity.server_config),
        gateway: node.gateway.clone(),
        access_keys,
        admission,
    };
    let shutdown = CancellationToken::new();
    let s3_server = tokio::spawn(barrow_s3::serve(s3_listener, options, shutdown.clone()));
    let (endpoint, version) = (config.get_endpoint(node_id), env!("CARGO_PKG_VERSION"));
    tracing::info!(node = arguments.node, endpoint, version, "started");

    tokio::select! {
        () = stop_signals.receive_signal() => {}
        conflict = node.cluster.wait_for_layout_conflict() => {
            bail!("{}: a cluster's layout can only be extended: {conflict}", config.path.display());
        }
    }
    let drain_timeout = config.cluster.drain_timeout;
    tracing::info!(?drain_timeout, "draining");
    shutdown.cancel();
    let drain = async {
        _ = s3_server.await;
        node.cluster.finish_background_writes().await;
    };
    tokio::select! {
        () = drain => tracing::info!("stopped after draining"),
        () = sleep(drain_timeout) => tracing::warn!("stopped at cluster.drain_timeout"),
        () = stop_signals.receive_signal() => tracing::warn!("stopped by a second signal"),
    }
    Ok(())
}

fn load_tls_identity(config: &Config, node_name: &str) -> Result<Option<TlsIdentity>> {
    let Some(tls) = config.get_s3_tls().or(config.get_rpc_tls()) else { return Ok(None) };
    let certificate = tls.get_certificate_path(node_name);
    let private_key = tls.get_private_key_path(node_name);
    let identity = TlsIdentity::load_files(&tls.ca_certificate, &certificate, &private_key);
    identity.map(Some).with_context(|| config.path.display().to_string())
}

/// Returns the S3 listener and the node-to-node listener.
fn bind_listeners(config: &Config, node: NodeId) -> Result<(TcpListener, TcpListener)> {
    let s3_address = SocketAddr::new(config.cluster.listen_address, config.get_node(node).s3_port);
    let rpc_address = SocketAddr::new(s3_address.ip(), config.get_node(node).rpc_port);
    let s3_listener = barrow_s3::bind_listener(s3_address, &config.s3)
        .with_context(|| format!("cannot listen on {s3_address} (s3_port)"))?;
    let rpc_listener = barrow_rpc::bind_listener(rpc_address)
        .with_context(|| format!("cannot listen on {rpc_address} (rpc_port)"))?;
    Ok((s3_listener, rpc_listener))
}

fn create_transport(
    config: &Config,
    node: NodeId,
    tls: Option<TlsIdentity>,
) -> Result<Arc<TcpTransport>> {
    let addresses = config
        .nodes
        .iter()
        .map(|node| NodeAddress { host: node.host.clone(), port: node.rpc_port });
    Ok(TcpTransport::new(TcpOptions {
        local_node: node,
        map: config.map.clone(),
        addresses: addresses.collect(),
        secret: config.load_cluster_secret()?,
        tls,
        versions: Default::default(),
    }))
}

fn start_node(
    config: &Config,
    node: NodeId,
    transport: &Arc<TcpTransport>,
    listener: TcpListener,
) -> Arc<Node> {
    let create_volume = |directory| {
        let volume = Volume::from_directory(directory);
        if config.faults.enabled { volume.with_fault_injection() } else { volume }
    };
    let volumes = config.get_node(node).disks.iter().map(create_volume).collect();
    let expansion_number = config.get_node(node).expansion;
    let options = ClusterOptions {
        node,
        map: config.epochs[expansion_number as usize].clone(),
        config: config.store.clone(),
        environment: Environment::from_system(),
        transport: transport.clone(),
    };
    let node = Node::new(options, volumes);
    transport.start_server(listener, create_service(node.clone()));
    node.start_background_tasks();
    if expansion_number > 0 {
        tokio::spawn(node.clone().join_cluster(config.get_expansion(expansion_number)));
    }
    node
}
