//! `barrow cluster up`: a cluster of child processes on loopback.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, SystemTime};
use std::{env, path, thread};

use anyhow::{Context, Result, bail, ensure};
use barrow_admin::calls::FormatCluster;
use barrow_config::{
    ClusterDescription, Config, DEFAULT_S3_PORT, DiskDescription, NodeConfig, NodeDescription,
};
use barrow_types::{DiskId, NodeId, SET_SIZE};
use clap::{Args, value_parser};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::sleep;
use toml_edit::DocumentMut;

use super::document::{
    Setting, append_spares, apply_settings, assign_ports, create_document, raise_kept_spares,
};
use super::files::{CONFIG_FILE_NAME, FileMode, read_file, write_file, write_secrets};
use super::format::{has_opened, wait_for_disks};
use super::tls_files::write_certificates;
use crate::admin::AdminClient;
use crate::admin::has_settled;
use crate::signals::StopSignals;

const START_TIMEOUT: Duration = Duration::from_mins(2);
/// A node that has not drained by then is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const CONFIG_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct UpArguments {
    /// Directory for the configuration, disks and logs. A second run reopens the data
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Number of nodes [default: 12]
    #[arg(long = "nodes", value_name = "N", value_parser = value_parser!(u16).range(3..=2048))]
    node_count: Option<u16>,
    /// Disks of each node [default: the fewest that fill whole sets of 12]
    #[arg(long, value_name = "D", value_parser = value_parser!(u8).range(1..))]
    disks_per_node: Option<u8>,
    /// Spares of each node: empty disks that take over from failed ones. A second run can add more [default: 0]
    #[arg(long, value_name = "S")]
    spares_per_node: Option<u8>,
    /// The first of N S3 ports, which N node-to-node ports follow [default: 9000]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Use TLS for S3 and between nodes
    #[arg(long)]
    tls: bool,
    /// Set a configuration key, such as admission.permits=64. May be repeated
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = Setting::parse_argument)]
    settings: Vec<Setting>,
}

pub async fn run_cluster(arguments: UpArguments) -> Result<()> {
    let mut stop_signals = StopSignals::new()?;
    let directory = path::absolute(&arguments.directory)?;
    let _lock = lock_directory(&directory)?;
    let config = prepare_config(&arguments, &directory)?;
    let description_path = directory.join(ClusterDescription::FILE_NAME);
    // Tools wait for this file, so one that a killed run left must not be visible.
    _ = fs::remove_file(&description_path);

    let spawn_node = |node| NodeProcess::spawn(&config, node, &directory);
    let mut nodes = config.list_present_nodes().map(spawn_node).collect::<Result<Vec<_>>>()?;
    let result = tokio::select! {
        result = supervise_nodes(&config, &mut nodes, &description_path) => result,
        () = stop_signals.receive_signal() => Ok(()),
    };
    _ = fs::remove_file(&description_path);
    tokio::select! {
        _ = tokio::time::timeout(STOP_TIMEOUT, stop_nodes(&mut nodes, Signal::TERM)) => {}
        () = stop_signals.receive_signal() => {}
    }
    _ = tokio::time::timeout(STOP_TIMEOUT, stop_nodes(&mut nodes, Signal::KILL)).await;
    result
}

fn lock_directory(directory: &Path) -> Result<File> {
    let file = fs::create_dir_all(directory).and_then(|()| File::open(directory));
    let file = file.with_context(|| format!("--dir {}", directory.display()))?;
    ensure!(
        file.try_lock().is_ok(),
        "another `barrow cluster up` is using {}",
        directory.display()
    );
    Ok(file)
}

/// Creates the configuration in `directory`, or applies `arguments` to the existing one.
fn prepare_config(arguments: &UpArguments, directory: &Path) -> Result<Config> {
    let path = directory.join(CONFIG_FILE_NAME);
    let is_new = !path.exists();
    let mut document =
        if is_new { create_local_document(arguments)? } else { reopen_document(arguments, &path)? };
    if let Some(spare_count) = arguments.spares_per_node {
        add_spares(&mut document, &path, spare_count.into())?;
    }
    if arguments.tls {
        apply_settings(&mut document, &["s3", "rpc"].map(|key| Setting::new("tls", key, true)))?;
    }
    apply_settings(&mut document, &arguments.settings)?;
    let text = document.to_string();
    let config = Config::parse_text(&text, &path)?;
    if is_new {
        write_secrets(directory)?;
    }
    if config.tls.as_ref().is_some_and(|tls| !tls.ca_certificate.exists()) {
        write_certificates(&config, &["localhost"])?;
    }
    write_file(&path, &text, FileMode::Public)?;
    Ok(config)
}

fn create_local_document(arguments: &UpArguments) -> Result<DocumentMut> {
    let node_count = arguments.node_count.unwrap_or(SET_SIZE as u16);
    let fills_sets =
        |disk_count: &usize| (usize::from(node_count) * disk_count).is_multiple_of(SET_SIZE);
    let default_disk_count = (1..SET_SIZE).find(fills_sets).unwrap_or(SET_SIZE);
    let disk_count = arguments.disks_per_node.map_or(default_disk_count, usize::from);
    let ports = assign_ports(arguments.base_port.unwrap_or(DEFAULT_S3_PORT), node_count)?;
    let create_node = |(index, (s3_port, rpc_port))| NodeConfig {
        name: format!("node{index}"),
        host: Ipv4Addr::LOCALHOST.to_string(),
        s3_port,
        rpc_port,
        rack: None,
        disks: (0..disk_count).map(|disk| format!("node{index}/disk{disk}").into()).collect(),
        spares: Vec::new(),
        expansion: 0,
        removed: false,
    };
    let nodes: Vec<_> = ports.enumerate().map(create_node).collect();
    let mut document = create_document(&nodes, Ipv4Addr::LOCALHOST.into(), arguments.tls);
    let settings = [
        Setting::new("faults", "enabled", true),
        Setting::new("storage", "require_mount_point", false),
    ];
    apply_settings(&mut document, &settings)?;
    Ok(document)
}

/// Gives `spare_count` spares to each node that has other disks. It removes none, because one may have a member.
fn add_spares(document: &mut DocumentMut, path: &Path, spare_count: usize) -> Result<()> {
    let nodes = Config::parse_text(&document.to_string(), path)?.nodes;
    let nodes = nodes.iter().enumerate().filter(|(_, node)| !node.disks.is_empty());
    for (index, NodeConfig { name, spares, .. }) in nodes {
        ensure!(
            spares.len() <= spare_count,
            "--spares-per-node {spare_count}: {name} has {}, and spares cannot be removed",
            spares.len()
        );
        let paths = (spares.len()..spare_count).map(|number| format!("{name}/spare{number}"));
        append_spares(document, index, paths);
        raise_kept_spares(document, spare_count - spares.len())?;
    }
    Ok(())
}

/// Keeps the user's edits. The ports may change, but the layout may not.
fn reopen_document(arguments: &UpArguments, path: &Path) -> Result<DocumentMut> {
    let nodes = Config::load_file(path)?.nodes;
    // The command that created the cluster also reopens it after an expansion.
    let initial_count = nodes.iter().filter(|node| node.expansion == 0).count();
    let node_count = arguments.node_count.map(usize::from).filter(|&count| count != initial_count);
    for (option, requested, actual) in [
        ("--nodes", node_count, nodes.len()),
        ("--disks-per-node", arguments.disks_per_node.map(usize::from), nodes[0].disks.len()),
    ] {
        if let Some(requested) = requested.filter(|&requested| requested != actual) {
            let path = path.display();
            bail!(
                "{option} {requested}: {path} has {actual}, and a cluster's layout cannot change, except with `barrow cluster expand`"
            );
        }
    }
    let mut document: DocumentMut = read_file(path)?.parse()?;
    if let Some(base_port) = arguments.base_port {
        for (index, (s3_port, rpc_port)) in assign_ports(base_port, nodes.len() as u16)?.enumerate()
        {
            document["nodes"][index]["s3_port"] = i64::from(s3_port).into();
            document["nodes"][index]["rpc_port"] = i64::from(rpc_port).into();
        }
    }
    Ok(document)
}

/// Formats and announces the cluster, and then reports nodes that exit and starts added ones.
/// Returns only on failure.
async fn supervise_nodes(
    config: &Config,
    nodes: &mut Vec<NodeProcess>,
    description_path: &Path,
) -> Result<()> {
    tokio::select! {
        biased;
        Some((node, status)) = wait_for_exit(nodes) => {
            let log = fs::read_to_string(&node.log_path).unwrap_or_default();
            let last_line = log.lines().last().unwrap_or_default().trim_start_matches("error: ");
            bail!("{} did not start ({status}): {last_line}", node.description.name);
        }
        result = format_when_ready(config) => result?,
    }
    let admin_key = config.load_admin_key()?;
    let mut description = ClusterDescription {
        config: config.path.clone(),
        secret_key: admin_key.secret.expose_value().to_owned(),
        access_key: admin_key.id,
        ca_certificate: config.get_s3_tls().map(|tls| tls.ca_certificate.clone()),
        nodes: nodes.iter().map(|node| node.description.clone()).collect(),
    };
    let environment_path = description_path.with_file_name("env.sh");
    write_file(&environment_path, &format_environment(config, &description)?, FileMode::Secret)?;
    write_description(description_path, &description)?;
    let [first, last] = [0, nodes.len() - 1].map(|index| &description.nodes[index].endpoint);
    println!("{} nodes serve S3 at {first} to {last}. Ctrl-C stops them.", nodes.len());
    println!("To point the AWS CLI, boto3 and `barrow admin` at them, run in another shell:\n");
    println!("  . {}\n", shlex::try_quote(&environment_path.to_string_lossy())?);

    // It continues without any child, because another program may have restarted the nodes.
    let mut modified = None;
    loop {
        tokio::select! {
            Some((node, status)) = wait_for_exit(nodes) => {
                let (name, log_path) = (&node.description.name, node.log_path.display());
                eprintln!("{name} exited ({status}); its log is {log_path}");
            }
            () = sleep(CONFIG_POLL_INTERVAL) => {}
        }
        let previous = std::mem::replace(&mut modified, get_modification_time(&config.path));
        if modified != previous && start_added_nodes(&config.path, nodes)? {
            description.nodes = nodes.iter().map(|node| node.description.clone()).collect();
            write_description(description_path, &description)?;
        }
    }
}

fn get_modification_time(path: &Path) -> Option<SystemTime> {
    fs::metadata(path).and_then(|metadata| metadata.modified()).ok()
}

/// Starts the nodes that `barrow cluster expand` has added. Returns whether there were any.
fn start_added_nodes(config_path: &Path, nodes: &mut Vec<NodeProcess>) -> Result<bool> {
    // The user may be in the middle of an edit.
    let Ok(config) = Config::load_file(config_path) else { return Ok(false) };
    let (directory, previous_count) = (config_path.with_file_name(""), nodes.len());
    for node in config.list_present_nodes() {
        let NodeConfig { name, expansion, .. } = config.get_node(node);
        if *expansion == 0 || nodes.iter().any(|process| process.description.name == *name) {
            continue;
        }
        nodes.push(NodeProcess::spawn(&config, node, &directory)?);
        println!("Started {name} at {}.", config.get_endpoint(node));
    }
    Ok(nodes.len() > previous_count)
}

fn write_description(path: &Path, description: &ClusterDescription) -> Result<()> {
    write_file(path, &serde_json::to_string_pretty(description)?, FileMode::Secret)
}

async fn format_when_ready(config: &Config) -> Result<()> {
    let client = AdminClient::new(config)?;
    wait_for_disks(&client, START_TIMEOUT, has_opened).await?;
    match client.call_newest_node(&FormatCluster).await {
        Ok(_) => wait_for_disks(&client, START_TIMEOUT, has_settled).await?,
        // The other sets can serve, and `barrow admin` needs running nodes to examine this one.
        Err(error) => eprintln!("warning: {error:#}"),
    }
    Ok(())
}

fn format_environment(config: &Config, description: &ClusterDescription) -> Result<String> {
    let mut variables = vec![
        ("BARROW_CONFIG", config.path.display().to_string()),
        ("AWS_ENDPOINT_URL", description.nodes[0].endpoint.clone()),
        ("AWS_ACCESS_KEY_ID", description.access_key.clone()),
        ("AWS_SECRET_ACCESS_KEY", description.secret_key.clone()),
        ("AWS_DEFAULT_REGION", config.s3.region.clone()),
    ];
    variables.extend(
        description.ca_certificate.iter().map(|path| ("AWS_CA_BUNDLE", path.display().to_string())),
    );
    variables
        .iter()
        .map(|(name, value)| Ok(format!("export {name}={}\n", shlex::try_quote(value)?)))
        .collect()
}

struct NodeProcess {
    child: Child,
    description: NodeDescription,
    log_path: PathBuf,
}

impl NodeProcess {
    fn spawn(config: &Config, node: NodeId, directory: &Path) -> Result<Self> {
        let NodeConfig { name, disks, spares, .. } = config.get_node(node);
        let node_directory = directory.join(name);
        // A directory that cannot be created is a failed disk, which the node reports.
        disks
            .iter()
            .chain(spares)
            .chain([&node_directory])
            .for_each(|path| _ = fs::create_dir_all(path));
        let log_path = node_directory.join("server.log");
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;

        let command = vec![
            env::current_exe()?.display().to_string(),
            "server".to_owned(),
            format!("--config={}", config.path.display()),
            format!("--node={name}"),
            format!("--worker-threads={}", count_worker_threads(config.nodes.len())?),
        ];
        let child = Command::new(&command[0])
            .args(&command[1..])
            .arg("--exit-with-parent")
            // Ctrl-C must reach only this process, or a node would get two stop signals.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let describe_disk = |(index, path): (usize, &PathBuf)| DiskDescription {
            id: config.map.get_disk_name(DiskId { node, index: index as u16 }),
            path: path.clone(),
        };
        let description = NodeDescription {
            name: name.clone(),
            endpoint: config.get_endpoint(node),
            pid: child.id().expect("the child has not been awaited"),
            command,
            disks: (0..).zip(disks).map(describe_disk).collect(),
            spares: (disks.len()..).zip(spares).map(describe_disk).collect(),
        };
        Ok(Self { child, description, log_path })
    }
}

/// Shares the CPUs among the nodes. Rounding up lets a busy node use a CPU that another leaves idle.
/// The runtime's own variable overrides that, for a load that concentrates on one node.
fn count_worker_threads(node_count: usize) -> Result<usize> {
    if let Ok(count) = env::var("TOKIO_WORKER_THREADS") {
        return count.parse().with_context(|| format!("TOKIO_WORKER_THREADS is {count:?}"));
    }
    Ok(thread::available_parallelism()?.get() / node_count + 1)
}

/// Returns the next node to exit, or `None` if none is running.
async fn wait_for_exit(nodes: &mut [NodeProcess]) -> Option<(&NodeProcess, ExitStatus)> {
    let running_nodes = nodes.iter_mut().filter(|node| node.child.id().is_some());
    let exits = running_nodes.map(|node| async {
        let status = node.child.wait().await.unwrap_or_default();
        (&*node, status)
    });
    exits.collect::<FuturesUnordered<_>>().next().await
}

async fn stop_nodes(nodes: &mut [NodeProcess], signal: Signal) {
    // A child has an id only until it is reaped, so the signal cannot reach a reused pid.
    for pid in nodes.iter().filter_map(|node| Pid::from_raw(node.child.id()? as i32)) {
        _ = kill_process(pid, signal);
    }
    while wait_for_exit(nodes).await.is_some() {}
}
