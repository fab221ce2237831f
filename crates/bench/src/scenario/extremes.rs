//! The faults of a degraded peak at extreme part sizes and disk speeds, with unchanged settings.

use anyhow::Result;

use super::ScenarioArguments;
use super::findings::Findings;
use super::harness::{ALL_NODES, CLIENTS_AT_PEAK, Harness, SLOW_DISK_FAULT, WINDOW_SECONDS};
use crate::workload::Workload;

/// The time in which capped disks can take a run's masters.
const RUN_SECONDS: f64 = 50.0;
/// The size of all masters of one run on uncapped disks.
const UNCAPPED_RUN_BYTES: u64 = 15 << 30;

async fn inject_faults(harness: &Harness) -> Result<()> {
    let cluster = &harness.cluster;
    cluster.set_fault("all", "--straggle-rate 0.03 --straggle-delay 2s").await?;
    cluster.set_fault(harness.get_disk_id(3), SLOW_DISK_FAULT).await?;
    cluster.set_fault(harness.get_disk_id(7), "--error-rate 1").await
}

/// Returns one master per client, of `total_bytes` in all.
fn build_workload(clients: usize, part_size: u64, total_bytes: u64) -> Workload {
    let part_count = total_bytes / part_size / clients as u64;
    Workload { clients, part_size, parts: part_count..=part_count, ..Workload::default() }
}

pub(super) async fn run_capped(
    arguments: &ScenarioArguments,
    part_size: u64,
    disk_bandwidth: u64,
) -> Result<Findings> {
    let harness = Harness::start_with_bandwidth(arguments, 1, Some(disk_bandwidth)).await?;
    inject_faults(&harness).await?;
    let (part_size, roofline) = (harness.scale * part_size, harness.get_set_roofline());
    // More parts than the disks take in one window would only run into the clients' timeout.
    let parts_in_flight = roofline * 1e6 * f64::from(WINDOW_SECONDS) / part_size as f64;
    let clients =
        CLIENTS_AT_PEAK.min(parts_in_flight as usize / Workload::default().parts_in_flight);
    let workload = build_workload(clients, part_size, (roofline * 1e6 * RUN_SECONDS) as u64);
    let recording =
        harness.wait_and_verify(&harness.start_load(ALL_NODES, workload).await?).await?;

    let mut findings = Findings::new(&recording);
    let goodput = recording.compute_total_goodput();
    findings.check_share("Goodput, % of the disk roofline", goodput, roofline, 90.0);
    Ok(findings)
}

/// Without a cap the CPUs or the device set the limit, so the reference is a run without faults.
pub(super) async fn run_uncapped(
    arguments: &ScenarioArguments,
    part_size: u64,
) -> Result<Findings> {
    let measure_run = async |has_faults| {
        let harness = Harness::start_with_bandwidth(arguments, 1, None).await?;
        if has_faults {
            inject_faults(&harness).await?;
        }
        let total_bytes = harness.scale * UNCAPPED_RUN_BYTES;
        let workload = build_workload(12, harness.scale * part_size, total_bytes);
        harness.wait_and_verify(&harness.start_load(ALL_NODES, workload).await?).await
    };
    let healthy_rate = measure_run(false).await?.compute_total_goodput();
    let recording = measure_run(true).await?;

    let mut findings = Findings::new(&recording);
    findings.add_figure("Goodput without faults, MB/s", healthy_rate);
    let goodput = recording.compute_total_goodput();
    findings.check_share("Goodput, % of that without faults", goodput, healthy_rate, 90.0);
    Ok(findings)
}
