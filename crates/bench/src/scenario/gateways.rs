//! Gateways that stay in the clients' rotation although they serve few parts or none.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use barrow_testkit::{Cluster, LoadBalancer, Network, Signal, wait_until};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::ScenarioArguments;
use super::findings::{Findings, Limit};
use super::harness::{
    ALL_NODES, CLIENTS_AT_CAPACITY, CLIENTS_AT_PEAK, Harness, KIB, WINDOW_SECONDS,
    build_health_request,
};
use crate::load::Load;
use crate::recording::Outcome;
use crate::target::Target;
use crate::workload::Workload;

const FAULTY_NODES: Range<usize> = 0..2;
const DEAD_NODE: usize = 2;
const CPU_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CPU_BURST: Duration = Duration::from_millis(50);
const DUTY_CYCLE_RUN_TIME: Duration = Duration::from_millis(5);
const DUTY_CYCLE_PAUSE_TIME: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
pub(super) enum Starvation {
    /// The node runs for [`DUTY_CYCLE_RUN_TIME`] after each [`DUTY_CYCLE_PAUSE_TIME`].
    DutyCycle,
    /// The node gets this share of the CPU time that it used before.
    CpuShare(f64),
}

/// The clients have enough parts in flight to fill the queues of both starved nodes.
pub(super) async fn run_starved(
    arguments: &ScenarioArguments,
    starvation: Starvation,
) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    starve_gateways(&harness, harness.build_target(ALL_NODES, 0.0)?, starvation).await
}

pub(super) async fn run_starved_behind_haproxy(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    let load_balancer = LoadBalancer::start(&harness.cluster).await?;
    let mut target = harness.build_target(ALL_NODES, 0.0)?;
    let endpoints = vec![load_balancer.endpoint.clone()];
    target.client = target.client.with_options(|options| options.endpoints = endpoints)?;
    starve_gateways(&harness, target, Starvation::DutyCycle).await
}

async fn starve_gateways(
    harness: &Harness,
    target: Target,
    starvation: Starvation,
) -> Result<Findings> {
    let cluster = &harness.cluster;
    let workload = Workload {
        clients: 2 * CLIENTS_AT_PEAK,
        part_size: harness.scale * 256 * KIB,
        parts: 300..=3000,
        ..harness.build_peak_workload()
    };
    let load = Load::start(target, workload, None).await?;
    let warmup = load.run_window(WINDOW_SECONDS / 2).await;
    let initial_cpu_time = get_cpu_time(cluster, FAULTY_NODES.start)?;
    let before = load.run_window(WINDOW_SECONDS / 2).await;
    let cpu_time = get_cpu_time(cluster, FAULTY_NODES.start)? - initial_cpu_time;
    let core_count = cpu_time.as_secs_f64() / f64::from(before.end - warmup.end);
    cluster.kill_node(DEAD_NODE).await?;
    let limits = try_join_all(FAULTY_NODES.map(|index| async move {
        match starvation {
            Starvation::DutyCycle => run_duty_cycle(cluster, index).await,
            Starvation::CpuShare(share) => limit_cpu(cluster, index, share * core_count).await,
        }
    }));
    let observation = async {
        let withdrawal = measure_withdrawal_seconds(cluster, FAULTY_NODES.start);
        tokio::join!(load.run_window(8 * WINDOW_SECONDS), withdrawal)
    };
    let (during, withdrawal_seconds) = tokio::select! {
        observed = observation => observed,
        Err(error) = limits => return Err(error),
    };
    FAULTY_NODES.for_each(|index| cluster.resume_node(index));
    let metrics = cluster.get_node_metrics(FAULTY_NODES.start).await?;
    let recording = harness.stop_and_verify(&load).await?;

    let mut findings = Findings::new(&recording);
    findings.add_figure("Time until a starved node fails its health check, s", withdrawal_seconds);
    let queue_depth = metrics.sum_values("barrow_admission_queue_depth_peak");
    findings.add_figure("Peak queue depth of a starved node", queue_depth);
    findings.add_share(
        "Goodput, % of the disk roofline",
        recording.compute_goodput(&during),
        harness.get_set_roofline(),
    );
    Ok(findings)
}

/// Returns NaN if the node keeps passing its health check.
async fn measure_withdrawal_seconds(cluster: &Cluster, index: usize) -> f64 {
    let (client, start) = (cluster.create_node_client(index), Instant::now());
    let is_withdrawn = || async { Ok(client.send(&build_health_request()).await.is_err()) };
    let result = wait_until("the health check fails", is_withdrawn).await;
    result.map_or(f64::NAN, |()| start.elapsed().as_secs_f64())
}

async fn run_duty_cycle(cluster: &Cluster, index: usize) -> ! {
    loop {
        cluster.pause_node(index);
        sleep(DUTY_CYCLE_PAUSE_TIME).await;
        cluster.resume_node(index);
        sleep(DUTY_CYCLE_RUN_TIME).await;
    }
}

/// Pauses a node whenever it has used more than `core_count` CPU cores on average. Returns only an
/// error.
async fn limit_cpu(cluster: &Cluster, index: usize, core_count: f64) -> Result<()> {
    let (mut allowed_time, mut checked_at) = (get_cpu_time(cluster, index)?, Instant::now());
    loop {
        sleep(CPU_CHECK_INTERVAL).await;
        let cpu_time = get_cpu_time(cluster, index)?;
        let elapsed = mem::replace(&mut checked_at, Instant::now()).elapsed();
        allowed_time = (allowed_time + elapsed.mul_f64(core_count)).min(cpu_time + MAX_CPU_BURST);
        let signal = if cpu_time > allowed_time { Signal::STOP } else { Signal::CONT };
        cluster.send_signal(index, signal);
    }
}

fn get_cpu_time(cluster: &Cluster, index: usize) -> Result<Duration> {
    Ok(cluster.get_resource_usage(index)?.cpu_time)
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
    findings.check_share("Goodput, % of before", rate_during, rate_before, 90.0);
    let failure_count = pinned.masters.len() - pinned.list_masters(Outcome::Verified).count();
    findings.check_figure(
        "Masters failed by clients of one isolated node",
        failure_count as f64,
        Limit::AtMost(0.0),
    );
    Ok(findings)
}
