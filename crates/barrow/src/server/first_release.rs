//! Keeps a node from converting its disks while its peers still run release 0.1.0.

use std::time::Duration;

use anyhow::{Result, bail};
use barrow_config::Config;
use barrow_disk::{DiskIo, Volume};
use barrow_rpc::TcpTransport;
use barrow_types::NodeId;
use futures::future::join_all;
use tokio::time::timeout;

/// The longest time by which a stalled disk delays the start.
const LABEL_TIMEOUT: Duration = Duration::from_secs(2);

/// Fails if `node` has disks of 0.1.0 and a peer runs that release. The node could not serve
/// with that peer, and could not be rolled back once it has opened the disks.
pub async fn check_first_release_peers(
    config: &Config,
    node: NodeId,
    transport: &TcpTransport,
) -> Result<()> {
    let reads = config.get_node(node).disks.iter().map(|directory| async move {
        let io = DiskIo::new(Volume::from_directory(directory));
        timeout(LABEL_TIMEOUT, io.has_version_1_label()).await == Ok(true)
    });
    if join_all(reads).await.contains(&true)
        && let Some(peer) = transport.list_first_release_peers().await.first()
    {
        bail!(
            "{peer} still runs release 0.1.0, and that upgrade is not rolling. Stop all nodes and \
             then start them, or start this node with 0.1.0; its disks are unchanged"
        );
    }
    Ok(())
}
