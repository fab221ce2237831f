//! `barrow cluster check`: finds what would keep a node from running with a configuration.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use barrow_admin::calls::GetLayout;
use barrow_config::Config;
use barrow_disk::{DiskIo, Volume, VolumeContents};
use barrow_placement::ClusterMap;
use barrow_types::encoding::Versioned;
use clap::Args;

use super::files::check_certificate;
use super::init::describe_layout;
use crate::ConfigArgument;
use crate::admin::AdminClient;

#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Contact no node, and compare the layout only with the disks of this machine
    #[arg(long)]
    offline: bool,
}

pub async fn run_check(arguments: CheckArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    config.load_cluster_secret()?;
    config.load_access_keys()?;
    check_certificates(&config)?;
    let directories: BTreeSet<_> = config.nodes.iter().flat_map(|node| &node.disks).collect();
    for directory in directories {
        let stored = read_stored_map(directory).await;
        if let Some(stored) = stored.filter(|map| map.cluster_id == config.map.cluster_id) {
            check_extension(&config, &stored)?;
        }
    }
    if !arguments.offline {
        compare_with_cluster(&config).await?;
    }
    println!("The configuration is valid.\n{}", describe_layout(&config.map));
    Ok(())
}

/// Fails unless the layouts of `config` and `stored` differ only in whole expansions.
pub fn check_extension(config: &Config, stored: &ClusterMap) -> Result<()> {
    let configured = config.epochs.iter().find(|map| map.epoch == stored.epoch);
    if let Some(conflict) = configured.unwrap_or(&config.map).find_extension_conflict(stored) {
        bail!(
            "{}: {conflict}. A layout can only be extended, with `barrow cluster expand`",
            config.path.display()
        );
    }
    Ok(())
}

async fn compare_with_cluster(config: &Config) -> Result<()> {
    match async { AdminClient::new(config)?.call_cluster(&GetLayout).await }.await {
        Ok(layout) => {
            check_extension(config, &layout.map)?;
            if layout.map.epoch > config.map.epoch {
                let node_count = layout.map.list_nodes().len();
                eprintln!(
                    "warning: the cluster has grown to {node_count} nodes, which remain in it"
                );
            }
        }
        Err(error) => eprintln!("warning: the layout was not compared with the cluster: {error:#}"),
    }
    Ok(())
}

/// A node's machine has only its own certificate.
fn check_certificates(config: &Config) -> Result<()> {
    let Some(tls) = config.get_s3_tls().or(config.get_rpc_tls()) else { return Ok(()) };
    let nodes = config.nodes.iter().filter(|node| tls.get_certificate_path(&node.name).exists());
    let nodes: Vec<_> = nodes.collect();
    let example = tls.get_certificate_path(&config.nodes[0].name);
    ensure!(
        !nodes.is_empty(),
        "tls.certificate: no node has a file, such as {}",
        example.display()
    );
    nodes.into_iter().try_for_each(|node| check_certificate(tls, node))
}

/// Returns `None` unless `directory` is a formatted disk that this user can read.
async fn read_stored_map(directory: &Path) -> Option<ClusterMap> {
    let volume = directory.exists().then(|| Volume::from_directory(directory))?;
    match DiskIo::new(volume).inspect_volume().await.ok()? {
        VolumeContents::Labelled(label) => ClusterMap::from_bytes(&label.cluster_map).ok(),
        _ => None,
    }
}
