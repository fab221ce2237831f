//! `barrow server`: assembles one node from the other crates.

mod audit_clock;
mod audit_log;
mod audit_marker;
mod credential_audit;
mod descriptors;
mod drain;
mod log_text;
mod memory;
mod old_peers;
pub mod preparation;
mod reload;
mod scheduling;
mod telemetry;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use barrow_admin::AdminApi;
use barrow_admin::traffic::TrafficMonitor;
use barrow_admission::{Admission, Limits};
use barrow_config::{AdmissionConfig, Config, S3Config};
use barrow_disk::{NodeBudget, Volume};
use barrow_node::{Node, create_service};
use barrow_rpc::{NodeAddress, TcpOptions, TcpTransport};
use barrow_runtime::Environment;
use barrow_s3::ServerOptions;
use barrow_set_client::ClusterOptions;
use barrow_types::NodeId;
use clap::Args;
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::descriptors::{DescriptorShares, divide_descriptors};
use self::preparation::{Credentials, find_node, prepare_node};
use self::reload::Reloader;
pub use self::scheduling::select_batch_scheduling;
use self::telemetry::LogFormat;
pub use self::telemetry::LogGuard;
use crate::ConfigArgument;
use crate::signals::StopSignals;

#[derive(Args)]
#[command(
    after_help = "SIGTERM and SIGINT stop the node once its requests have finished, which a slow \
                        download can delay for long; a second signal stops it at once. SIGHUP reloads the access keys, the cluster secret, the \
                        certificates, the webhooks and remotes and the nodes' addresses, and \
                        reopens s3.audit_file. BARROW_LOG sets the log level."
)]
pub struct ServerArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// This node's name in the configuration file
    #[arg(long, value_name = "NAME")]
    node: String,
    /// Where the node keeps small files outside its data disks, with which it refuses the disks of a
    /// set that was reset and notices lost audit lines [default: the directory of the configuration file]
    #[arg(long, value_name = "DIRECTORY", env = "BARROW_STATE_DIRECTORY")]
    state_directory: Option<PathBuf>,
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

/// Sets `log_guard`, which the caller must keep until the runtime has stopped.
pub async fn run_server(
    arguments: ServerArguments,
    log_guard: &mut Option<LogGuard>,
) -> Result<()> {
    if arguments.exit_with_parent {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    let mut stop_signals = StopSignals::new()?;
    let hangups = signal(SignalKind::hangup())?;
    let mut config = arguments.config.load_config()?;
    let node_id = find_node(&config, &arguments.node)?;
    config.store.write.node_memory_bytes = memory::measure_node_memory(&config, node_id);
    old_peers::check_peer_releases(&config, node_id).await?;
    // Binding comes first, so that a second process for the same node never opens its disks.
    let (credentials, listeners) = prepare_node(&config, node_id)?;
    let state_directory = arguments.state_directory.unwrap_or(config.path.with_file_name("."));
    let log_guard = log_guard.insert(telemetry::install_logger(
        arguments.log_format,
        &config,
        &arguments.node,
        &state_directory,
    )?);
    let metrics = telemetry::install_metrics_recorder()?;
    let transport = create_transport(&config, node_id, &credentials);
    let node = start_node(&config, node_id, state_directory, &transport, listeners.rpc);
    telemetry::start_workers(&node.cluster, log_guard, metrics.clone());
    let reloader = Reloader::new(config.clone(), credentials, node.clone(), transport);
    let DescriptorShares { max_connections, permits } = divide_descriptors(&config);
    let AdmissionConfig { queue_limit, queue_timeout, .. } = config.admission;
    let admission = Admission::new(Limits { permits, queue_limit, queue_timeout });
    let traffic_worker = node.cluster.workers.register_worker("traffic");
    let downloads = TaskTracker::new();
    let options = ServerOptions {
        admin: Arc::new(AdminApi {
            node: node.clone(),
            access_keys: reloader.access_keys.subscribe(),
            admission: admission.clone(),
            faults: config.faults.clone(),
            traffic: TrafficMonitor::start(metrics.clone(), traffic_worker),
            metrics,
        }),
        config: S3Config { max_connections, ..config.s3.clone() },
        tls: reloader.s3_tls.subscribe(),
        gateway: node.gateway.clone(),
        delivery: node.delivery.clone(),
        access_keys: reloader.access_keys.subscribe(),
        admission,
        downloads: downloads.clone(),
    };
    tokio::spawn(reloader.run_reloads(hangups));
    let shutdown = CancellationToken::new();
    let s3_server = tokio::spawn(barrow_s3::serve(listeners.s3, options, shutdown.clone()));
    let (endpoint, version) = (config.get_endpoint(node_id), env!("CARGO_PKG_VERSION"));
    tracing::info!(node = arguments.node, endpoint, version, "started");

    tokio::select! {
        () = stop_signals.receive_signal() => {}
        conflict = node.cluster.wait_for_layout_conflict() => {
            bail!("{}: a cluster's layout can only be extended: {conflict}", config.path.display());
        }
    }
    shutdown.cancel();
    let remaining_work = async {
        _ = s3_server.await;
        node.cluster.finish_background_writes().await;
    };
    tokio::select! {
        () = drain::drain_node(&config.cluster, remaining_work, &downloads) => {}
        () = stop_signals.receive_signal() => {
            tracing::warn!(download_count = downloads.len(), "stopped by a second signal");
        }
    }
    Ok(())
}

fn create_transport(config: &Config, node: NodeId, credentials: &Credentials) -> Arc<TcpTransport> {
    let addresses = config
        .nodes
        .iter()
        .map(|node| NodeAddress { host: node.host.clone(), port: node.rpc_port });
    TcpTransport::new(TcpOptions {
        local_node: node,
        map: config.map.clone(),
        addresses: addresses.collect(),
        secrets: credentials.secrets.clone(),
        tls: config.get_rpc_tls().and(credentials.tls.clone()),
        versions: Default::default(),
    })
}

fn start_node(
    config: &Config,
    node: NodeId,
    state_directory: PathBuf,
    transport: &Arc<TcpTransport>,
    listener: TcpListener,
) -> Arc<Node> {
    let disk_count = config.get_node(node).list_directories().count();
    let node_memory_bytes = config.store.write.node_memory_bytes;
    let buffer_bytes =
        config.memory.compute_buffer_bytes(&config.admission, disk_count, node_memory_bytes);
    let budget = NodeBudget::new(disk_count, buffer_bytes);
    let create_volume = |directory| {
        let volume = Volume::from_directory(directory).with_budget(&budget);
        if config.faults.enabled { volume.with_fault_injection() } else { volume }
    };
    let volumes = config.get_node(node).list_directories().map(create_volume).collect();
    let expansion_number = config.get_node(node).expansion;
    let options = ClusterOptions {
        node,
        map: config.get_start_map(node).clone(),
        config: config.store.clone(),
        environment: Environment::from_system(),
        transport: transport.clone(),
    };
    let node = Node::new(options, volumes, Volume::from_directory(state_directory));
    transport.start_server(listener, create_service(node.clone()), &node.cluster.workers);
    node.start_background_tasks();
    if expansion_number > 0 {
        tokio::spawn(node.clone().join_cluster(config.get_expansion(expansion_number)));
    }
    node
}
