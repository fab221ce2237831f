//! A sequence of random faults, none of which may lose acknowledged data.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use barrow_testkit::{Cluster, Network};
use fastrand::Rng;
use tokio::time::sleep;

use super::{LONG_LIVED_NODE_COUNT, SET_COUNT};
use crate::SHARD_COUNT;
use crate::run::faults::{DISK_FAULTS, choose_nodes, clear_disk_faults, list_partition_links};

/// Exceeds the clients' timeout.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(15);
const MAX_FAULT_INTERVAL: Duration = Duration::from_secs(8);
/// The only node whose disks are emptied, because a new object may have just 9 holders.
const WIPED_NODE: usize = SHARD_COUNT - 1;

/// Returns after `duration`, with all nodes running and connected. Fails if a node exits by itself.
pub async fn inject_faults(
    cluster: &Cluster,
    network: &Network,
    mut random: Rng,
    duration: Duration,
) -> Result<()> {
    let start = Instant::now();
    let log_fault = |fault: String| eprintln!("{:7.1} s  {fault}", start.elapsed().as_secs_f64());
    while start.elapsed() < duration {
        let disk_count = random.usize(..=2 * SET_COUNT);
        for disk in random.choose_multiple(cluster.list_disks(), disk_count) {
            let options = DISK_FAULTS[random.usize(..DISK_FAULTS.len())];
            let result = cluster.set_fault(&disk.id, options).await;
            log_fault(format!("{} {options}: {result:?}", disk.id));
        }
        // With up to 3 nodes missing writes go on, with 4 only reads, and with 5 nothing.
        let node_count = [1, 1, 1, 2, 2, 3, 4, 5][random.usize(..8)];
        let nodes = choose_nodes(&mut random, node_count);
        let fault_duration = MAX_FAULT_DURATION.mul_f64(random.f64());
        match random.u8(..6) {
            0 => sleep(fault_duration).await,
            1 => {
                log_fault(format!("pause {nodes:?}"));
                nodes.iter().for_each(|&node| cluster.pause_node(node));
                sleep(fault_duration).await;
                nodes.iter().for_each(|&node| cluster.resume_node(node));
            }
            2 | 3 => {
                let is_outbound = [None, None, Some(true), Some(false)][random.usize(..4)];
                log_fault(format!("partition {nodes:?}, is_outbound: {is_outbound:?}"));
                network.set_blocked_links(list_partition_links(&nodes, is_outbound));
                sleep(fault_duration).await;
                network.set_blocked_links([]);
            }
            4 => {
                let nodes = random.choose_multiple(LONG_LIVED_NODE_COUNT..SHARD_COUNT, node_count);
                log_fault(format!("kill {nodes:?}"));
                kill_nodes(cluster, &nodes).await?;
                sleep(fault_duration).await;
                cluster.start_nodes(nodes).await?;
            }
            _ => {
                log_fault(format!("kill and wipe {WIPED_NODE}"));
                kill_nodes(cluster, &[WIPED_NODE]).await?;
                cluster.nodes[WIPED_NODE].disks.iter().try_for_each(|disk| disk.wipe_files())?;
                cluster.start_node(WIPED_NODE).await?;
                sleep(fault_duration).await;
            }
        }
        require_running_nodes(cluster)?;
        clear_disk_faults(cluster).await?;
        log_fault("none".to_owned());
        sleep(MAX_FAULT_INTERVAL.mul_f64(random.f64())).await;
    }
    require_running_nodes(cluster)
}

async fn kill_nodes(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    require_running_nodes(cluster)?;
    cluster.kill_nodes(nodes.iter().copied()).await
}

fn require_running_nodes(cluster: &Cluster) -> Result<()> {
    for (index, node) in cluster.nodes.iter().enumerate() {
        ensure!(
            cluster.is_node_running(index),
            "{} has exited: {}",
            node.name,
            node.read_log()?.lines().last().unwrap_or_default()
        );
    }
    Ok(())
}
