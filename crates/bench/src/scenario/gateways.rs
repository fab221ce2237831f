//! Gateways that stay in the clients' rotation although they serve few parts or none.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use barrow_testkit::{Cluster, Network};
use tokio::time::sleep;

use super::ScenarioArguments;
use super::findings::{Findings, Limit};
use super::harness::{
    ALL_NODES, CLIENTS_AT_CAPACITY, CLIENTS_AT_PEAK, Harness, KIB, WINDOW_SECONDS,
};
use crate::recording::Outcome;
use crate::workload::Workload;

const FAULTY_NODES: Range<usize> = 0..2;
const DEAD_NODE: usize = 2;
const STARVED_RUN_TIME: Duration = Duration::from_millis(5);
const STARVED_PAUSE_TIME: Duration = Duration::from_millis(300);

/// The clients have enough parts in flight to fill the queues of both starved nodes.
pub(super) async fn run_starved(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    let cluster = &harness.cluster;
    let workload = Workload {
        clients: 2 * CLIENTS_AT_PEAK,
        part_size: harness.scale * 256 * KIB,
        parts: 300..=3000,
        ..harness.build_peak_workload()
    };
    let load = harness.start_load(ALL_NODES, workload).await?;
    load.run_window(WINDOW_SECONDS / 2).await;
    cluster.kill_node(DEAD_NODE).await?;
    let during = tokio::select! {
        window = load.run_window(8 * WINDOW_SECONDS) => window,
        never = starve_nodes(cluster) => never,
    };
    FAULTY_NODES.for_each(|index| cluster.resume_node(index));
    let metrics = cluster.get_node_metrics(FAULTY_NODES.start).await?;
    let recording = harness.stop_and_verify(&load).await?;

    let mut findings = Findings::new(&recording);
    let queue_depth = metrics.sum_values("barrow_admission_queue_depth_peak");
    findings.add_figure("Peak queue depth of a starved node", queue_depth);
    let share = 100.0 * recording.compute_goodput(&during) / harness.get_set_roofline();
    findings.add_figure("Goodput, % of the disk roofline", share);
    Ok(findings)
}

async fn starve_nodes(cluster: &Cluster) -> ! {
    loop {
        FAULTY_NODES.for_each(|index| cluster.pause_node(index));
        sleep(STARVED_PAUSE_TIME).await;
        FAULTY_NODES.for_each(|index| cluster.resume_node(index));
        sleep(STARVED_RUN_TIME).await;
    }
}

/// Masters are short and clients few, so that a part that is held soon leaves the disks idle. A
/// second load knows only one of the isolated nodes, as a client without a load balancer does.
pub(super) async fn run_isolated(arguments: &ScenarioArguments) -> Result<Findings> {
    let mut harness = Harness::start(arguments, 1).await?;
    let network = Network::install_relays(&mut harness.cluster).await?;
    harness.reset_bandwidth("all").await?;
    let build_workload =
        |clients| Workload { clients, parts: 16..=48, ..harness.build_peak_workload() };
    let load = harness.start_load(ALL_NODES, build_workload(CLIENTS_AT_CAPACITY)).await?;
    let pinned_workload = Workload { parts_in_flight: 2, ..build_workload(4) };
    let pinned_load = harness.start_load(0..1, pinned_workload).await?;
    load.run_window(WINDOW_SECONDS / 2).await;
    let before = load.run_window(WINDOW_SECONDS).await;
    network.isolate_nodes(FAULTY_NODES);
    let during = load.run_window(WINDOW_SECONDS * 3 / 2).await;
    network.set_blocked_links([]);
    load.run_window(WINDOW_SECONDS / 2).await;
    pinned_load.state.stop_clients();
    let recording = harness.stop_and_verify(&load).await?;
    let pinned = harness.wait_and_verify(&pinned_load).await?;

    let [rate_before, rate_during] =
        [before, during].map(|window| recording.compute_goodput(&window));
    let mut findings = Findings::new(&recording);
    findings.add_figure("Goodput, % of before", 100.0 * rate_during / rate_before);
    let failure_count = pinned.masters.len() - pinned.list_masters(Outcome::Verified).count();
    findings.check_figure(
        "Masters failed by clients of one isolated node",
        failure_count as f64,
        Limit::AtMost(0.0),
    );
    Ok(findings)
}
