//! One short fault after another on saturated sets. Each must leave no state that feeds itself.
//!
//! The faults outlast a master, because only then do whole masters miss a disk.

use std::ops::Range;

use anyhow::{Context, Result};
use barrow_testkit::Network;
use barrow_types::SET_SIZE;
use futures::future::try_join_all;

use super::ScenarioArguments;
use super::findings::{Findings, Limit};
use super::harness::{Harness, KIB, MB, WINDOW_SECONDS};
use crate::load::Load;
use crate::workload::Workload;

const CLIENTS_PER_SET: usize = 8;
const FAULT_SECONDS: u32 = 15;
/// A window must begin this soon after a fault in which everything is as it was before the first one.
const MAX_RECOVERY_SECONDS: u32 = 120;
const MIN_GOODPUT_SHARE: f64 = 0.9;
/// The clients use the other nodes, as they do behind a load balancer. The first node has the queue of set 0.
const FAULTY_NODE_COUNT: usize = 3;

#[derive(Clone, Copy)]
enum Fault {
    /// These options of `barrow fault set` apply to this many members of each set.
    Disks(&'static str, usize),
    Pause,
    Kill,
    Partition,
}

const FAULTS: [(&str, Fault); 10] = [
    ("1 disk stalls", Fault::Disks("--stall", 1)),
    ("3 disks stall", Fault::Disks("--stall", 3)),
    ("3 disks fail", Fault::Disks("--error-rate 1", 3)),
    ("5 disks are slow", Fault::Disks("--bandwidth 200kB", 5)),
    ("2 disks have latency", Fault::Disks("--latency 500ms", 2)),
    ("all fsyncs are slow", Fault::Disks("--sync-time 50ms", SET_SIZE)),
    ("30% of writes are late", Fault::Disks("--straggle-rate 0.3 --straggle-delay 3s", SET_SIZE)),
    ("3 nodes pause", Fault::Pause),
    ("3 nodes are killed", Fault::Kill),
    ("3 nodes are cut off", Fault::Partition),
];

/// What the clients and the sets did in one window.
struct Measurement {
    acknowledged_bytes: u64,
    retry_count: u64,
    /// The masters that were published with under 12 holders.
    degraded_count: f64,
    /// Whether every object and every open upload had all of its shards at the end.
    is_healthy: bool,
}

struct Experiment {
    harness: Harness,
    /// Only with one set. The relays of 48 nodes would need over 20,000 descriptors in this process.
    network: Option<Network>,
    load: Load,
    set_count: usize,
}

/// Each of the `12 * set_count` nodes has one disk.
pub(super) async fn run_short_faults(
    arguments: &ScenarioArguments,
    set_count: usize,
) -> Result<Findings> {
    let experiment = Experiment::start(arguments, set_count).await?;
    experiment.load.run_window(WINDOW_SECONDS).await;
    let before = experiment.measure_window().await?;
    let mut recovery_times = Vec::new();
    for (name, fault) in FAULTS {
        if matches!(fault, Fault::Partition) && experiment.network.is_none() {
            continue;
        }
        eprintln!("{name}");
        experiment.apply_fault(fault).await?;
        recovery_times.push((name, experiment.measure_recovery(&before).await?));
    }
    let recording = experiment.harness.stop_and_verify(&experiment.load).await?;

    let mut findings = Findings::new(&recording);
    for (name, seconds) in recovery_times {
        let limit = Limit::AtMost(MAX_RECOVERY_SECONDS.into());
        findings.check_figure(&format!("Recovery after {name}, s"), seconds, limit);
    }
    Ok(findings)
}

impl Experiment {
    async fn start(arguments: &ScenarioArguments, set_count: usize) -> Result<Self> {
        let node_count = set_count * SET_SIZE;
        let builder = arguments.cluster.configure_cluster()?.with_nodes(node_count);
        let builder = builder.with_disks_per_node(1).with_setting("placement.sample_count", 1);
        let mut harness = Harness::from_builder(arguments, builder, Some(MB)).await?;
        let network = match set_count {
            1 => Some(Network::install_relays(&mut harness.cluster).await?),
            _ => None,
        };
        harness.reset_bandwidth("all").await?;
        let workload = Workload {
            clients: CLIENTS_PER_SET * set_count,
            parts_in_flight: 8,
            part_size: harness.scale * 512 * KIB,
            parts: 8..=16,
            ..harness.build_peak_workload()
        };
        let load = harness.start_load(FAULTY_NODE_COUNT..node_count, workload).await?;
        Ok(Self { harness, network, load, set_count })
    }

    /// Returns once the fault has ended.
    async fn apply_fault(&self, fault: Fault) -> Result<()> {
        const NODES: Range<usize> = 0..FAULTY_NODE_COUNT;
        let Self { harness, network, load, .. } = self;
        let cluster = &harness.cluster;
        match fault {
            Fault::Disks(options, member_count) => {
                let sets = (0..self.set_count).map(|set| harness.list_set_disks(set));
                let disks = Vec::from_iter(sets.flat_map(|it| it.into_iter().take(member_count)));
                try_join_all(disks.iter().map(|disk| cluster.set_fault(disk, options))).await?;
                load.run_window(FAULT_SECONDS).await;
                // Clearing the faults would also lift the cap for a moment.
                let end =
                    "--stall=false --error-rate 0 --latency 0s --sync-time 0s --straggle-rate 0";
                cluster.set_fault("all", end).await?;
                harness.reset_bandwidth("all").await?;
            }
            Fault::Pause => {
                NODES.for_each(|index| cluster.pause_node(index));
                load.run_window(FAULT_SECONDS).await;
                NODES.for_each(|index| cluster.resume_node(index));
            }
            Fault::Kill => {
                cluster.kill_nodes(NODES).await?;
                load.run_window(FAULT_SECONDS).await;
                try_join_all(NODES.map(|index| harness.start_node(index))).await?;
            }
            Fault::Partition => {
                let network = network.as_ref().context("a partition needs relays")?;
                network.isolate_nodes(NODES);
                load.run_window(FAULT_SECONDS).await;
                network.set_blocked_links([]);
            }
        }
        Ok(())
    }

    /// Returns the seconds until the start of the first window that is as good as `before`, or NaN.
    async fn measure_recovery(&self, before: &Measurement) -> Result<f64> {
        let min_bytes = MIN_GOODPUT_SHARE * before.acknowledged_bytes as f64;
        let end_second = self.load.state.get_second();
        while let seconds @ ..=MAX_RECOVERY_SECONDS = self.load.state.get_second() - end_second {
            let Measurement { acknowledged_bytes, retry_count, degraded_count, is_healthy } =
                self.measure_window().await?;
            let percent = 100 * acknowledged_bytes / before.acknowledged_bytes.max(1);
            eprintln!(
                "  from {seconds} s: {percent}% of the goodput, {retry_count} retries, \
                 {degraded_count} masters with under 12 holders, is_healthy={is_healthy}"
            );
            if acknowledged_bytes as f64 >= min_bytes
                && retry_count <= before.retry_count
                && degraded_count <= before.degraded_count
                && is_healthy
            {
                return Ok(seconds.into());
            }
        }
        Ok(f64::NAN)
    }

    async fn measure_window(&self) -> Result<Measurement> {
        let Self { harness: Harness { cluster, .. }, load, .. } = self;
        let count_degraded = async || {
            let (metrics, name) = (cluster.get_metrics().await?, "barrow_published_objects_total");
            anyhow::Ok(
                metrics.sum_values(name) - metrics.sum_values(&format!("{name}{{holders=\"12\"}}")),
            )
        };
        let count_retries = || {
            let recording = load.get_recording();
            recording.part_attempt_count - recording.part_count
        };
        let initial_degraded_count = count_degraded().await?;
        load.run_window(0).await;
        let (initial_bytes, initial_retry_count) =
            (load.state.get_acknowledged_bytes(), count_retries());
        load.run_window(WINDOW_SECONDS - 1).await;
        Ok(Measurement {
            acknowledged_bytes: load.state.get_acknowledged_bytes() - initial_bytes,
            retry_count: count_retries() - initial_retry_count,
            degraded_count: count_degraded().await? - initial_degraded_count,
            is_healthy: cluster.try_command(&["admin", "status"]).await?.status.success(),
        })
    }
}
