//! The faults of a degraded peak at extreme part sizes and disk speeds, with unchanged settings.

use std::time::Instant;

use anyhow::Result;
use barrow_types::READ_QUORUM;

use super::ScenarioArguments;
use super::findings::Findings;
use super::harness::{ALL_NODES, CLIENTS_AT_PEAK, Harness, SLOW_DISK_FAULT, WINDOW_SECONDS};
use crate::recording::compute_mb_s;
use crate::workload::Workload;

/// The time in which capped disks can take a run's masters.
const RUN_SECONDS: f64 = 50.0;
/// The checksums and the footer of a shard file occupy one more page.
const SHARD_OVERHEAD_BYTES: f64 = 4096.0;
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
    let shard_size = part_size as f64 / READ_QUORUM as f64;
    let format_roofline = roofline * shard_size / (shard_size + SHARD_OVERHEAD_BYTES);
    findings.check_share(
        "The same, counting 4 KiB of overhead per shard",
        goodput,
        format_roofline,
        90.0,
    );
    Ok(findings)
}

/// Without a cap the CPUs or the device set the limit, so the reference is a run without faults.
///
/// A run lasts only seconds, so detecting the slow disk and waiting for the last straggler are much
/// of it. A second target therefore applies to the rate from 40% to 80% of the bytes.
pub(super) async fn run_uncapped(
    arguments: &ScenarioArguments,
    part_size: u64,
) -> Result<Findings> {
    let total_bytes = arguments.scale * UNCAPPED_RUN_BYTES;
    let measure_run = async |has_faults| {
        let harness = Harness::start_with_bandwidth(arguments, 1, None).await?;
        if has_faults {
            inject_faults(&harness).await?;
        }
        let workload = build_workload(12, harness.scale * part_size, total_bytes);
        let load = harness.start_load(ALL_NODES, workload).await?;
        load.wait_for_bytes(total_bytes * 2 / 5).await;
        let start = Instant::now();
        load.wait_for_bytes(total_bytes * 4 / 5).await;
        let rate = compute_mb_s(total_bytes * 2 / 5, start.elapsed().as_secs_f64());
        anyhow::Ok((harness.wait_and_verify(&load).await?, rate))
    };
    let (healthy, healthy_rate) = measure_run(false).await?;
    let (degraded, degraded_rate) = measure_run(true).await?;

    let mut findings = Findings::new(&degraded);
    findings.check_share(
        "Goodput of the whole run, % of that without faults",
        degraded.compute_total_goodput(),
        healthy.compute_total_goodput(),
        90.0,
    );
    findings.add_figure("Steady rate without faults, MB/s", healthy_rate);
    findings.check_share(
        "Steady rate, % of that without faults",
        degraded_rate,
        healthy_rate,
        90.0,
    );
    Ok(findings)
}
