//! One round of faults: every kind once, in random order, most of them on top of a second fault.

use std::time::Duration;

use anyhow::Result;
use barrow_testkit::{Cluster, DiskSnapshot, wait_until};
use fastrand::Rng;
use tokio::time::{sleep, timeout};

use super::holders::{sample_holders, wait_for_holder_sample};
use super::recovery::{get_status, read_shared_keys};
use super::session::Session;
use crate::history::{Event, Nodes, Status};
use crate::{SHARD_COUNT, TOLERATED_LOSSES};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    KillAll,
    /// All nodes are killed, and 8 must serve alone before anything is repaired.
    EightSurvivors,
    Pause,
    Partition,
    OneWayPartition,
    /// Each link fails independently, so that nodes disagree on who is reachable.
    BrokenLinks,
    DiskFaults,
    Wipe,
    RollBack,
}

use Fault::*;

const FAULTS: [Fault; 10] = [
    Kill,
    KillAll,
    EightSurvivors,
    Pause,
    Partition,
    OneWayPartition,
    BrokenLinks,
    DiskFaults,
    Wipe,
    RollBack,
];
pub const DISK_FAULTS: [&str; 7] = [
    "--stall",
    "--error-rate 0.05",
    "--error-rate 1",
    "--latency 40ms",
    "--bandwidth 200KB",
    "--straggle-rate 0.3 --straggle-delay 2s",
    "--capacity 1MB",
];

pub struct FaultRound<'a> {
    session: &'a Session,
    random: Rng,
    max_duration: Duration,
    /// The only nodes that may lose state until the cluster has repaired itself.
    state_loss_nodes: Nodes,
}

pub fn choose_nodes(random: &mut Rng, count: usize) -> Nodes {
    random.choose_multiple(0..SHARD_COUNT, count).into_iter().collect()
}

impl<'a> FaultRound<'a> {
    pub fn new(session: &'a Session, mut random: Rng, max_duration: Duration) -> Self {
        let state_loss_nodes = choose_nodes(&mut random, TOLERATED_LOSSES);
        Self { session, random, max_duration, state_loss_nodes }
    }

    /// Returns with all nodes running and connected.
    pub async fn inject_faults(&mut self) -> Result<()> {
        let Session { cluster, network, recorder, .. } = self.session;
        sleep(self.draw_duration() / 2).await;
        let snapshots = self.take_snapshots().await?;
        let mut faults = FAULTS;
        self.random.shuffle(&mut faults);
        for fault in faults {
            sleep(self.draw_duration() / 2).await;
            match self.random.u8(..3) {
                _ if fault == EightSurvivors => {}
                0 => self.break_links(0.05),
                1 => self.set_disk_faults(1).await,
                _ => {}
            }
            self.inject_fault(fault, &snapshots).await?;
            network.set_blocked_links([]);
            clear_disk_faults(cluster).await?;
            recorder.record_fault("none".to_owned());
            sample_holders(self.session).await;
        }
        wait_for_holder_sample(self.session).await
    }

    async fn inject_fault(&mut self, fault: Fault, snapshots: &[DiskSnapshot]) -> Result<()> {
        let Session { cluster, network, recorder, .. } = self.session;
        // With up to 3 nodes missing writes go on, with 4 only reads, and with 5 nothing.
        let node_count = [1, 2, 3, 3, 4, 5][self.random.usize(..6)];
        let nodes = match fault {
            KillAll | EightSurvivors | BrokenLinks | DiskFaults => (0..SHARD_COUNT).collect(),
            Wipe | RollBack => self.state_loss_nodes.clone(),
            _ => choose_nodes(&mut self.random, node_count),
        };
        recorder.record_fault(format!("{fault:?} {nodes:?}"));
        let duration = self.draw_duration();
        match fault {
            Kill => {
                self.session.kill_nodes(&nodes).await?;
                self.sample_status(nodes.len(), duration).await;
                return cluster.start_nodes(nodes).await;
            }
            KillAll | Wipe | RollBack => {
                self.session.kill_nodes(&nodes).await?;
                self.lose_state(fault, snapshots)?;
                return cluster.start_nodes(nodes).await;
            }
            EightSurvivors => {
                let survivors = &nodes - &self.state_loss_nodes;
                self.session.kill_nodes(&nodes).await?;
                cluster.start_nodes(survivors.clone()).await?;
                read_shared_keys(self.session, &survivors).await;
                return cluster.start_nodes(self.state_loss_nodes.clone()).await;
            }
            Pause => {
                nodes.iter().for_each(|&node| cluster.pause_node(node));
                // Outlasts the clients' timeout, so that paused requests resume after their retries.
                self.sample_status(nodes.len(), self.max_duration).await;
                nodes.iter().for_each(|&node| cluster.resume_node(node));
                return Ok(());
            }
            Partition | OneWayPartition => {
                let is_outbound = (fault == OneWayPartition).then_some(self.random.bool());
                network.set_blocked_links(list_partition_links(&nodes, is_outbound));
            }
            BrokenLinks => self.break_links(0.12),
            DiskFaults => self.set_disk_faults(node_count).await,
        }
        sleep(duration).await;
        Ok(())
    }

    fn draw_duration(&mut self) -> Duration {
        self.max_duration.mul_f64(0.1 + 0.9 * self.random.f64())
    }

    /// Copies disks as a crash under load leaves them.
    async fn take_snapshots(&self) -> Result<Vec<DiskSnapshot>> {
        let (cluster, nodes) = (&self.session.cluster, &self.state_loss_nodes);
        self.session.recorder.record_fault(format!("Kill and snapshot {nodes:?}"));
        self.session.kill_nodes(nodes).await?;
        let disks = nodes.iter().flat_map(|&node| &cluster.nodes[node].disks);
        let snapshots = disks.map(|disk| cluster.snapshot_disk(disk)).collect();
        cluster.start_nodes(nodes.clone()).await?;
        snapshots
    }

    fn lose_state(&self, fault: Fault, snapshots: &[DiskSnapshot]) -> Result<()> {
        let Session { cluster, recorder, .. } = self.session;
        let (start, nodes) = (recorder.get_time(), self.state_loss_nodes.clone());
        let mut disks = nodes.iter().flat_map(|&node| &cluster.nodes[node].disks);
        match fault {
            Wipe => disks.try_for_each(|disk| disk.wipe_files())?,
            RollBack => snapshots.iter().try_for_each(DiskSnapshot::roll_back_disk)?,
            _ => return Ok(()),
        }
        recorder.record_event(&Event::StateLoss { period: start..recorder.get_time(), nodes });
        Ok(())
    }

    fn break_links(&mut self, probability: f64) {
        let links: Vec<_> = list_links().filter(|_| self.random.f64() < probability).collect();
        self.session.recorder.record_fault(format!("links {links:?}"));
        self.session.network.set_blocked_links(links);
    }

    async fn set_disk_faults(&mut self, mean_count_per_set: usize) {
        let Session { cluster, recorder, .. } = self.session;
        let disk_count = mean_count_per_set * cluster.nodes[0].disks.len();
        for disk in self.random.choose_multiple(cluster.list_disks(), disk_count) {
            let options = DISK_FAULTS[self.random.usize(..DISK_FAULTS.len())];
            // A broken link may keep the command from the disk's node.
            let result = timeout(self.max_duration, cluster.set_fault(&disk.id, options)).await;
            recorder.record_fault(format!("{} {options}: {result:?}", disk.id));
        }
    }

    /// Waits for `duration`, and records the status if the command answers in that time.
    async fn sample_status(&self, stopped_node_count: usize, duration: Duration) {
        let (status, ()) =
            tokio::join!(timeout(duration, get_status(self.session)), sleep(duration));
        if let Ok(Ok(status)) = status {
            let status = Status { stopped_node_count, ..status };
            self.session.recorder.record_event(&Event::Status(status));
        }
    }
}

pub async fn clear_disk_faults(cluster: &Cluster) -> Result<()> {
    // The command only warns of a node that it cannot reach.
    wait_until("the disk faults are cleared", || async {
        let output = cluster.try_command(&["fault", "clear", "--disk", "all"]).await?;
        Ok(output.status.success() && output.stderr.is_empty())
    })
    .await
}

/// Returns the links between `nodes` and the others, in both directions if `is_outbound` is `None`.
pub fn list_partition_links(
    nodes: &Nodes,
    is_outbound: Option<bool>,
) -> impl Iterator<Item = (usize, usize)> {
    list_links().filter(move |(source, target)| {
        nodes.contains(source) != nodes.contains(target)
            && is_outbound.is_none_or(|is_outbound| nodes.contains(source) == is_outbound)
    })
}

fn list_links() -> impl Iterator<Item = (usize, usize)> {
    (0..SHARD_COUNT).flat_map(|source| (0..SHARD_COUNT).map(move |target| (source, target)))
}
