//! `barrow cluster check`: runs the steps of a node's start that can fail, without starting it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use barrow_admin::GetSecretDigests;
use barrow_admin::calls::{GetLayout, GetNodeReport};
use barrow_config::{Config, Severity};
use barrow_disk::{DiskIo, Volume, VolumeContents};
use barrow_maintenance::list_uncovered_nodes;
use barrow_placement::ClusterMap;
use barrow_types::encoding::Versioned;
use barrow_types::{DiskId, NodeId};
use clap::Args;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::mount_options::warn_of_missing_options;
use super::tolerance::describe_layout;
use crate::ConfigArgument;
use crate::admin::{AdminClient, summarize_lines};
use crate::certificate_expiry::{Expiry, list_expiries};
use crate::server::preparation::{find_node, is_port_in_use, load_credentials, prepare_node};

/// A node also starts with a stalled disk.
const LABEL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The node of this machine [default: each node whose disks or certificate are here]
    #[arg(long, env = "BARROW_NODE", value_name = "NAME")]
    node: Option<String>,
    /// Contact no node, and compare the layout only with the disks of this machine
    #[arg(long)]
    offline: bool,
}

pub async fn run_check(arguments: CheckArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    let named_node = arguments.node.map(|name| find_node(&config, &name)).transpose()?;
    let labelled_nodes = check_labels(&config, named_node).await?;
    let nodes = match named_node {
        Some(node) => [node].into(),
        None => select_nodes(&config, &labelled_nodes)?,
    };
    let has_directory = |node| config.get_node(node).list_directories().any(|path| path.exists());
    let is_local = |node| {
        named_node.is_some()
            || labelled_nodes.contains(&node)
            || labelled_nodes.is_empty() && has_directory(node)
    };
    for &node in &nodes {
        let name = &config.get_node(node).name;
        let tls = load_credentials(&config, node)?.tls;
        for expiry in tls.iter().flat_map(list_expiries).filter(Expiry::is_near) {
            eprintln!("warning: {name}: {expiry}");
        }
        if is_local(node) {
            let is_labelled = labelled_nodes.contains(&node);
            let result = check_local_node(&config, node, is_labelled, arguments.offline).await;
            result.with_context(|| name.clone())?;
        }
    }
    if !nodes.iter().copied().any(is_local) {
        eprintln!("note: only a node's own machine can check its ports and s3.audit_file");
    }
    let labelled_maps = labelled_nodes.iter().map(|&node| config.get_start_map(node));
    let mut stored_count = labelled_maps.map(|map| map.list_nodes().len()).max().unwrap_or(0);
    if !arguments.offline {
        stored_count = stored_count.max(compare_with_cluster(&config).await?);
    }
    check_near_misses(&config, stored_count)?;
    warn_of_uncovered_nodes(&config);
    println!("The configuration is valid.\n{}", describe_layout(&config.map));
    Ok(())
}

/// The file does not show the moves, so this judges the layout that it gives a new cluster.
fn warn_of_uncovered_nodes(config: &Config) {
    let map = &config.map;
    let disks = config.store.disk_directories.keys().copied();
    let spares = Vec::from_iter(disks.filter(|&disk| !map.contains_disk(disk)));
    // The members of a removed node have taken spares, and only status knows which.
    if spares.is_empty() || config.nodes.iter().any(|node| node.removed) {
        return;
    }
    let sets = Vec::from_iter(map.list_sets().map(|set| *map.get_members(set)));
    let nodes = list_uncovered_nodes(map, &sets, &spares);
    if let Some(&first) = nodes.first() {
        eprintln!(
            "warning: the spares cannot take all members of {} of the nodes, such as {}; see \"Spares\" in the runbook",
            nodes.len(),
            map.get_node(first).name
        );
    }
}

/// Fails for the near misses that must be corrected, and warns of the others. The first
/// `stored_node_count` nodes are known to be in the stored cluster map.
pub fn check_near_misses(config: &Config, stored_node_count: usize) -> Result<()> {
    let mut errors = Vec::new();
    for near_miss in config.list_near_misses() {
        match near_miss.severity {
            Severity::Warning => eprintln!("warning: {near_miss}"),
            Severity::Error => errors.push(near_miss.to_string()),
            Severity::ErrorUntilStored(node) if node.0 as usize >= stored_node_count => {
                errors.push(format!("{near_miss}; correct it unless the node is formatted"));
            }
            Severity::ErrorUntilStored(_) => eprintln!(
                "warning: {near_miss}; formatting fixes this value, and the tolerance counts all \
                 spellings of a rack as one"
            ),
        }
    }
    let path = config.path.display();
    ensure!(errors.is_empty(), "{path} has mistyped values:{}", summarize_lines(&errors));
    Ok(())
}

/// Fails unless the layouts of `config` and `stored` differ only in whole expansions.
pub fn check_extension(config: &Config, stored: &ClusterMap) -> Result<()> {
    let configured = config.epochs.iter().find(|map| map.epoch == stored.epoch);
    reject_conflict(config, configured.unwrap_or(&config.map).find_extension_conflict(stored))
}

fn reject_conflict(config: &Config, conflict: Option<String>) -> Result<()> {
    let Some(conflict) = conflict else { return Ok(()) };
    let path = config.path.display();
    bail!("{path}: {conflict}. A layout can only be extended, with `barrow cluster expand`")
}

/// Compares the maps on this machine's disks as their node would, and returns those nodes.
async fn check_labels(config: &Config, named_node: Option<NodeId>) -> Result<BTreeSet<NodeId>> {
    let nodes =
        config.list_present_nodes().filter(|&node| named_node.is_none_or(|named| named == node));
    let list_disks = |node| {
        (0..).map(move |index| DiskId { node, index }).zip(config.get_node(node).list_directories())
    };
    let disks: BTreeMap<_, _> = nodes.flat_map(list_disks).collect();
    let directories: BTreeSet<_> = disks.values().copied().collect();
    warn_of_missing_options(directories.iter().map(|directory| directory.as_path()));
    let labels = join_all(directories.iter().map(|directory| read_label(directory))).await;
    let mut labelled_nodes = BTreeSet::new();
    for (directory, label) in directories.iter().zip(labels) {
        let Some((disk, stored)) = label else { continue };
        if stored.cluster_id != config.map.cluster_id {
            eprintln!("warning: {} is a disk of another cluster.id", directory.display());
            continue;
        }
        if disks.get(&disk) == Some(directory) {
            reject_conflict(config, config.get_start_map(disk.node).find_conflict(&stored))?;
            labelled_nodes.insert(disk.node);
        } else {
            check_extension(config, &stored)?;
            let (directory, name) = (directory.display(), stored.get_disk_name(disk));
            eprintln!("warning: {directory} is labelled as {name}, so its node will not use it");
        }
    }
    Ok(labelled_nodes)
}

/// Returns `None` unless `directory` is a formatted disk that this user can read.
async fn read_label(directory: &Path) -> Option<(DiskId, ClusterMap)> {
    let io = DiskIo::new(directory.exists().then(|| Volume::from_directory(directory))?);
    match timeout(LABEL_TIMEOUT, io.inspect_volume()).await.ok()?.ok()? {
        VolumeContents::Labelled(label) => {
            Some((label.disk, ClusterMap::from_bytes(&label.cluster_map).ok()?))
        }
        _ => None,
    }
}

/// A node's machine has one certificate, the directory of `cluster init` has all, and a workstation
/// has neither a certificate nor the cluster secret.
fn select_nodes(config: &Config, labelled_nodes: &BTreeSet<NodeId>) -> Result<BTreeSet<NodeId>> {
    let has_certificate = |&node: &NodeId| {
        let name = &config.get_node(node).name;
        config.get_tls().is_some_and(|tls| tls.get_certificate_path(name).exists())
    };
    let certified_nodes: BTreeSet<_> =
        config.list_present_nodes().filter(has_certificate).collect();
    let has_secret = config.get_cluster_secret_path().is_none_or(Path::exists);
    let has_disks = config
        .list_present_entries()
        .flat_map(|node| node.list_directories())
        .any(|path| path.exists());
    match (certified_nodes.len(), config.get_tls()) {
        _ if !labelled_nodes.is_empty() => Ok(labelled_nodes | &certified_nodes),
        (0, _) if !has_secret && !has_disks => {
            config.load_operator_keys().context("cluster.secret has no file either")?;
            eprintln!("warning: cluster.secret has no file here, so no node's files were checked");
            Ok(BTreeSet::new())
        }
        (0, Some(tls)) => {
            let example = tls.get_certificate_path(&config.nodes[0].name);
            bail!("tls.certificate: no node has a file, such as {}", example.display())
        }
        (1, _) => Ok(certified_nodes),
        _ => Ok(config.list_present_nodes().collect()),
    }
}

async fn check_local_node(
    config: &Config,
    node: NodeId,
    is_labelled: bool,
    is_offline: bool,
) -> Result<()> {
    match prepare_node(config, node) {
        Ok(_) => {}
        Err(error) if !is_port_in_use(&error) => return Err(error),
        Err(_) if is_node_running(config, node, is_offline).await => {}
        Err(error) if is_labelled => return Err(error),
        // A running node locks no directory that it cannot use as a disk.
        Err(error) => eprintln!("warning: unless {} runs: {error:#}", config.get_node(node).name),
    }
    Ok(())
}

async fn is_node_running(config: &Config, node: NodeId, is_offline: bool) -> bool {
    let is_locked = |path| File::open(path).is_ok_and(|file| file.try_lock_shared().is_err());
    let call_node = async { AdminClient::new(config)?.call_node(node, &GetNodeReport).await };
    config.get_node(node).list_directories().any(is_locked)
        || !is_offline && call_node.await.is_ok()
}

/// Returns the number of nodes in the cluster's map, or 0 if no node answers.
async fn compare_with_cluster(config: &Config) -> Result<usize> {
    let fetch_layout = async {
        let client = AdminClient::new(config)?;
        anyhow::Ok((client.call_cluster(&GetLayout).await?, client))
    };
    match fetch_layout.await {
        Ok((layout, client)) => {
            check_extension(config, &layout.map)?;
            let node_count = layout.map.list_nodes().len();
            if node_count > config.nodes.len() {
                eprintln!(
                    "warning: the cluster has grown to {node_count} nodes, which remain in it"
                );
            }
            compare_secrets(config, &client).await?;
            Ok(node_count)
        }
        Err(error) => {
            eprintln!("warning: the layout was not compared with the cluster: {error:#}");
            Ok(0)
        }
    }
}

/// Fails if nodes answer, and each would refuse a node with this file's secrets.
async fn compare_secrets(config: &Config, client: &AdminClient) -> Result<()> {
    let Ok(secrets) = config.load_cluster_secrets() else { return Ok(()) };
    let calls = config.list_present_nodes().map(|node| client.call_node(node, &GetSecretDigests));
    let (mut replies, mut has_reply) = (FuturesUnordered::from_iter(calls), false);
    while let Some(reply) = replies.next().await {
        match reply {
            Ok(digests) if digests.is_disjoint(&secrets.compute_digests()) => has_reply = true,
            Ok(_) => return Ok(()),
            Err(_) => {}
        }
    }
    ensure!(
        !has_reply,
        "cluster.secret: no running node has this secret; change it with `barrow cluster rotate-secret`"
    );
    Ok(())
}
