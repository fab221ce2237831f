//! Load that is uneven, that outlasts a fault, or that is far past capacity.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use barrow_client::{Client, StatusCode};

use super::ScenarioArguments;
use super::findings::{Findings, Limit};
use super::harness::{
    ALL_NODES, CLIENTS_AT_CAPACITY, Harness, KIB, SLOW_DISK_FAULT, WINDOW_SECONDS,
    build_health_request,
};
use crate::load::{Load, LoadState};
use crate::recording::{Operation, Outcome};
use crate::workload::Workload;

/// Gives 3 of the 12 nodes three quarters of the requests.
const ENDPOINT_SKEW: f64 = 1.5;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A tenth of the time that a part takes at peak.
const MAX_PROMPT_SECONDS: f64 = 2.0;
/// Goodput is averaged over this time, because parts are acknowledged in bursts.
const SMOOTHING_SECONDS: u32 = 5;

pub(super) async fn run_skew(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    let mut workload = harness.build_peak_workload();
    workload.reads.readers = 16;
    workload.reads.range_size = harness.scale * 256 * KIB;
    workload.reads.read_interval = Duration::from_secs(1);
    let load = Load::start(harness.build_target(ALL_NODES, ENDPOINT_SKEW)?, workload, None).await?;
    let busiest_node = harness.build_target(0..1, 0.0)?.client;
    load.spawn_background_task(|state| probe_node(state, busiest_node));
    load.run_window(WINDOW_SECONDS).await;
    let window = load.run_window(3 * WINDOW_SECONDS).await;
    let metrics = harness.cluster.get_node_metrics(0).await?;
    let recording = harness.stop_and_verify(&load).await?;

    let mut findings = Findings::new(&recording);
    let queue_depth = metrics.sum_values("barrow_admission_queue_depth_peak");
    findings.add_figure("Peak queue depth of the busiest node", queue_depth);
    findings.add_share(
        "Goodput, % of the disk roofline",
        recording.compute_goodput(&window),
        harness.get_set_roofline(),
    );
    findings.add_figure("Part p99, s", recording.compute_latency(Operation::Part, &window).p99);
    for operation in
        [Operation::Complete, Operation::Abort, Operation::RangeRead, Operation::Health]
    {
        let p99 = recording.compute_latency(operation, &window).p99;
        findings.check_figure(
            &format!("{operation:?} p99, s"),
            p99,
            Limit::AtMost(MAX_PROMPT_SECONDS),
        );
    }
    Ok(findings)
}

/// Times health checks and Aborts. The recording counts their failures.
async fn probe_node(state: Arc<LoadState>, client: Client) {
    for index in 0..u64::MAX {
        let check_health = async {
            match client.send_once(&build_health_request()).await {
                // The busiest node withdraws from the load balancer, which is an answer too.
                Err(error) if error.get_status() == Some(StatusCode::SERVICE_UNAVAILABLE) => Ok(()),
                result => result.map(drop),
            }
        };
        let _ = state.time_request(Operation::Health, check_health).await;
        let key = format!("probe-{index}");
        let create = client.create_upload(&state.workload.bucket, &key);
        if let Ok(upload) = state.time_request(Operation::Create, create).await {
            let _ = state.time_request(Operation::Abort, client.abort_upload(&upload)).await;
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

/// With 5 slow disks every write quorum includes two of them, so goodput must fall.
pub(super) async fn run_recovery(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    let (load, before) = harness.start_peak(ALL_NODES).await?;
    for index in 0..5 {
        harness.cluster.set_fault(harness.get_disk_id(index), SLOW_DISK_FAULT).await?;
    }
    let during = load.run_window(WINDOW_SECONDS).await;
    harness.reset_bandwidth("all").await?;
    let after = load.run_window(2 * WINDOW_SECONDS).await;
    let recording = harness.stop_and_verify(&load).await?;

    let rate_before = recording.compute_goodput(&before);
    let has_recovered = |&end: &u32| {
        recording.compute_goodput(&(end - SMOOTHING_SECONDS..end)) >= 0.9 * rate_before
    };
    let recovery_end = (during.end + SMOOTHING_SECONDS..=after.end).find(has_recovered);
    let recovery_seconds = recovery_end.map_or(f64::NAN, |end| f64::from(end - during.end));
    let mut findings = Findings::new(&recording);
    findings.add_share(
        "Goodput during the fault, % of before",
        recording.compute_goodput(&during),
        rate_before,
    );
    findings.check_figure(
        "Time until the 5 s mean is back at 90%, s",
        recovery_seconds,
        Limit::AtMost(10.0),
    );
    let rate_after = recording.compute_goodput(&(during.end + 10..after.end));
    findings.check_share(
        "Goodput from 10 s after the fault, % of before",
        rate_after,
        rate_before,
        80.0,
    );
    Ok(findings)
}

/// Every client uploads one master. Past what waiting can absorb, some of them must be refused.
pub(super) async fn run_overload(arguments: &ScenarioArguments, factor: usize) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    let workload = Workload {
        clients: factor * CLIENTS_AT_CAPACITY,
        parts: 16..=16,
        masters: Some(1),
        ..harness.build_peak_workload()
    };
    let recording =
        harness.wait_and_verify(&harness.start_load(ALL_NODES, workload).await?).await?;

    let mut findings = Findings::allowing_failures(&recording);
    findings.add_figure("Masters failed", recording.list_masters(Outcome::Failed).count() as f64);
    let (goodput, roofline) = (recording.compute_total_goodput(), harness.get_set_roofline());
    findings.check_share("Goodput, % of the disk roofline", goodput, roofline, 90.0);
    Ok(findings)
}
