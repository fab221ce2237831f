//! Keeps a node from starting beside programs from which the upgrade is not rolling.
//!
//! The node could not connect to those peers. It would also convert the labels of its disks, so that
//! their release could no longer open them.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_config::Config;
use barrow_disk::{DiskIo, Volume, VolumeContents};
use barrow_types::NodeId;
use barrow_types::version::OLDEST_VERSION;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::create_transport;
use super::preparation::load_credentials;

/// The longest time by which a stalled disk, or a peer that does not answer, delays the start.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Fails if a running peer has a program below [`OLDEST_VERSION`]. It changes no file.
///
/// A node with a converted disk always starts, so that one outdated peer cannot keep an upgraded
/// cluster down. Call this before the node listens. Otherwise nodes that start together would wait
/// for each other's answers.
pub async fn check_peer_releases(config: &Config, node: NodeId) -> Result<()> {
    if timeout(PROBE_TIMEOUT, has_converted_disk(config, node)).await == Ok(true) {
        return Ok(());
    }
    let transport = create_transport(config, node, &load_credentials(config, node)?);
    let old_peers = transport.list_incompatible_peers(PROBE_TIMEOUT).await;
    ensure!(
        old_peers.is_empty(),
        "these nodes run a release before 0.{OLDEST_VERSION}.0, from which the upgrade is not \
         rolling: {}. Stop them before you start this release, or start this node with its previous \
         release; its disks are unchanged",
        old_peers.join(", ")
    );
    Ok(())
}

async fn has_converted_disk(config: &Config, node: NodeId) -> bool {
    let checks = config.get_node(node).disks.iter().map(|directory| async move {
        match DiskIo::new(Volume::from_directory(directory)).inspect_volume().await {
            Ok(VolumeContents::Labelled(label)) => label.cluster_version.required >= OLDEST_VERSION,
            _ => false,
        }
    });
    FuturesUnordered::from_iter(checks).any(ready).await
}
