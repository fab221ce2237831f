//! A disk or a node fails at peak.

use anyhow::Result;
use barrow_testkit::{Cluster, ResourceUsage};
use barrow_types::SET_SIZE;

use super::ScenarioArguments;
use super::findings::{Findings, Limit};
use super::harness::{
    ALL_NODES, CLIENTS_AT_PEAK, DISK_BANDWIDTH, Harness, WINDOW_SECONDS, measure_steady_state,
};
use crate::load::Load;
use crate::recording::{Operation, Window};
use crate::workload::Workload;

const FAILED_NODE: usize = 0;
const OTHER_NODES: std::ops::Range<usize> = 1..SET_SIZE;
const RESOURCE_NAMES: [&str; 3] = ["Resident MB", "Threads", "Descriptors"];
/// Allows for noise. A leak from the start of the fault would give up to 200%.
const MAX_RESOURCE_PERCENT: f64 = 125.0;

/// The highest value of each of [`RESOURCE_NAMES`] on any node, in both halves of a window.
struct ResourcePeaks([[f64; RESOURCE_NAMES.len()]; 2]);

impl ResourcePeaks {
    async fn sample_window(cluster: &Cluster, load: &Load) -> Result<(Self, Window)> {
        let start = load.state.get_second() + 1;
        let mut halves = [[0.0; RESOURCE_NAMES.len()]; 2];
        for peaks in &mut halves {
            for _ in 0..WINDOW_SECONDS * 3 / 2 {
                load.run_window(0).await;
                for index in ALL_NODES {
                    let ResourceUsage { resident_bytes, thread_count, descriptor_count, .. } =
                        cluster.get_resource_usage(index)?;
                    let values = [resident_bytes / 1_000_000, thread_count, descriptor_count];
                    for (peak, value) in peaks.iter_mut().zip(values) {
                        *peak = f64::max(*peak, value as f64);
                    }
                }
            }
        }
        Ok((Self(halves), start..load.state.get_second()))
    }

    fn check_growth(&self, findings: &mut Findings) {
        for (index, name) in RESOURCE_NAMES.iter().enumerate() {
            let [first, second] = self.0.map(|peaks| peaks[index]);
            findings.add_figure(&format!("{name}, peak of any node"), first.max(second));
            let name = format!("{name}, second half of the fault, % of the first");
            findings.check_figure(
                &name,
                100.0 * second / first,
                Limit::AtMost(MAX_RESOURCE_PERCENT),
            );
        }
    }
}

pub(super) async fn run_stalled_disk(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start(arguments, 2).await?;
    let cluster = &harness.cluster;
    let load = harness.start_load(ALL_NODES, harness.build_peak_workload()).await?;
    let stalled_disk = cluster.find_disk(&harness.list_set_disks(0)[0])?;
    let mut node_disks = cluster.nodes[stalled_disk.node_index].disks.iter();
    let other_disk = node_disks.find(|&disk| disk != stalled_disk).expect("a node has 2 disks");
    let count_stored_bytes =
        || other_disk.list_files().iter().map(|(_, size)| *size as f64).sum::<f64>();

    load.run_window(WINDOW_SECONDS / 2).await;
    let initial_bytes = count_stored_bytes();
    let before = load.run_window(WINDOW_SECONDS / 2).await;
    let bytes_at_stall = count_stored_bytes();
    cluster.set_fault(&stalled_disk.id, "--stall").await?;
    let (peaks, during) = ResourcePeaks::sample_window(cluster, &load).await?;
    // Each count is taken one second before the next window starts.
    let speed_before = (bytes_at_stall - initial_bytes) / (before.len() + 1) as f64;
    let speed_during = (count_stored_bytes() - bytes_at_stall) / (during.len() + 1) as f64;
    let recording = harness.stop_and_verify(&load).await?;

    let [rate_before, rate_during] =
        [before, during].map(|window| recording.compute_goodput(&window));
    let mut findings = Findings::new(&recording);
    findings.check_share("Goodput, % of before", rate_during, rate_before, 90.0);
    findings.check_share(
        "Writes to the node's other disk, % of before",
        speed_during,
        speed_before,
        90.0,
    );
    peaks.check_growth(&mut findings);
    Ok(findings)
}

/// The clients use the other nodes, as they do behind a load balancer with health checks.
pub(super) async fn run_paused_node(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    let (load, before) = harness.start_peak(OTHER_NODES).await?;
    harness.cluster.pause_node(FAILED_NODE);
    let (peaks, during) = ResourcePeaks::sample_window(&harness.cluster, &load).await?;
    let recording = harness.stop_and_verify(&load).await?;

    let [rate_before, rate_during] =
        [before, during].map(|window| recording.compute_goodput(&window));
    let mut findings = Findings::new(&recording);
    findings.check_share("Goodput, % of before", rate_during, rate_before, 90.0);
    peaks.check_growth(&mut findings);
    Ok(findings)
}

/// The killed node's clients are a separate load, so that their retries do not count in the p99.
pub(super) async fn run_killed_node(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    let build_workload = |node_count| Workload {
        clients: CLIENTS_AT_PEAK / SET_SIZE * node_count,
        ..harness.build_peak_workload()
    };
    let load = harness.start_load(OTHER_NODES, build_workload(OTHER_NODES.len())).await?;
    let failed_node_load =
        harness.start_load(FAILED_NODE..FAILED_NODE + 1, build_workload(1)).await?;
    // The slowest parts of the initial burst would raise the reference p99.
    load.run_window(WINDOW_SECONDS).await;
    let before = measure_steady_state(&load).await;
    harness.cluster.kill_node(FAILED_NODE).await?;
    drop(failed_node_load);
    let failover_load = harness.start_load(OTHER_NODES, build_workload(1)).await?;
    let after = load.run_window(2 * WINDOW_SECONDS).await;
    drop(failover_load);
    let recording = harness.stop_and_verify(&load).await?;

    let [p99_before, p99_after] =
        [before, after].map(|window| recording.compute_latency(Operation::Part, &window).p99);
    let mut findings = Findings::new(&recording);
    findings.add_figure("Part p99 before, s", p99_before);
    let percent = 100.0 * p99_after / p99_before;
    findings.check_figure(
        "Part p99 through the other nodes, % of before",
        percent,
        Limit::AtMost(120.0),
    );
    Ok(findings)
}

pub(super) async fn run_rolling_restart(arguments: &ScenarioArguments) -> Result<Findings> {
    // Each node drains its queue for 20 s, so the full rate would store too much.
    let harness = Harness::start_with_bandwidth(arguments, 1, Some(DISK_BANDWIDTH / 2)).await?;
    let mut workload = harness.build_peak_workload();
    workload.part_size /= 2;
    let load = harness.start_load(ALL_NODES, workload).await?;
    let start = load.run_window(WINDOW_SECONDS).await.end;
    for index in ALL_NODES {
        harness.cluster.stop_node(index).await?;
        harness.start_node(index).await?;
    }
    let during = start..load.run_window(0).await.end;
    let recording = harness.stop_and_verify(&load).await?;

    let mut findings = Findings::new(&recording);
    findings.add_figure("Time to restart 12 nodes, s", during.len() as f64);
    findings.add_share(
        "Goodput meanwhile, % of the disk roofline",
        recording.compute_goodput(&during),
        harness.get_set_roofline(),
    );
    Ok(findings)
}
