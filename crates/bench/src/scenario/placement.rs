//! A site of 24 sets whose clients choose their keys without regard to the sets.

use std::time::Duration;

use anyhow::{Context, Result};
use barrow_buffer::ALIGNMENT;
use barrow_erasure::PartLayout;
use barrow_types::SET_SIZE;
use futures::future::try_join_all;
use tokio::time::sleep;

use super::ScenarioArguments;
use super::findings::{Findings, Limit};
use super::harness::{ALL_NODES, Harness, KIB, MB};
use crate::load::Load;
use crate::recording::{Outcome, Recording, compute_mb_s};
use crate::workload::Workload;

const SET_COUNT: usize = 24;
const CLIENT_COUNT: usize = 200;
const DISK_BANDWIDTH: u64 = MB / 2;
const DISK_CAPACITY: u64 = 1000 * MB;
const PART_SIZE: u64 = 512 * KIB;
const WARMUP_GENERATIONS: usize = 5;
const WINDOW_SECONDS: u32 = 80;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hardware {
    Equal,
    /// 4 disks of each of 2 sets have a tenth of the bandwidth.
    TwoSlowSets,
    /// Half of the sets have half of the bandwidth, and half of each half are twice as large.
    Mixed,
}

/// Measures after each client has uploaded 5 masters on average.
pub(super) async fn run_steady(
    arguments: &ScenarioArguments,
    hardware: Hardware,
) -> Result<Findings> {
    let harness = start_harness(arguments).await?;
    let bandwidth = harness.scale * DISK_BANDWIDTH;
    let mut full_speed_set_count = SET_COUNT as f64;
    for set in 0..SET_COUNT {
        if hardware == Hardware::TwoSlowSets && set < 2 {
            set_faults(&harness, set, 4, &format!("--bandwidth {}", bandwidth / 10)).await?;
            full_speed_set_count -= 1.0;
        } else if hardware == Hardware::Mixed {
            let (divisor, capacity) =
                (1 + set as u64 % 2, DISK_CAPACITY * (1 + set as u64 / 2 % 2));
            let (bandwidth, capacity) = (bandwidth / divisor, harness.scale * capacity);
            let fault = format!("--bandwidth {bandwidth} --capacity {capacity}");
            set_faults(&harness, set, SET_SIZE, &fault).await?;
            full_speed_set_count -= 1.0 - 1.0 / divisor as f64;
        }
    }
    let workload =
        Workload { parts: 16..=96, masters: Some(usize::MAX), ..build_workload(&harness) };
    let load = harness.start_load(ALL_NODES, workload).await?;
    let mut completed_count = 0;
    while completed_count < WARMUP_GENERATIONS * CLIENT_COUNT {
        sleep(POLL_INTERVAL).await;
        completed_count += load.discard_completed_masters().await?;
    }
    let window = load.run_window(WINDOW_SECONDS).await;
    let recording = harness.stop_and_verify(&load).await?;

    let mut findings = Findings::new(&recording);
    let roofline = full_speed_set_count * compute_set_limit(&harness);
    let is_counted = |set| hardware != Hardware::TwoSlowSets || set >= Some(2);
    let goodput = recording.compute_goodput_where(&window, |master| is_counted(master.set));
    let (name, min_percent) = match hardware {
        Hardware::Equal => ("Goodput, % of what the shard format allows", 97.0),
        Hardware::TwoSlowSets => ("Goodput of the other sets, % of what the format allows", 96.0),
        Hardware::Mixed => ("Goodput, % of what the shard format allows", 95.0),
    };
    findings.check_share(name, goodput, roofline, min_percent);
    let time_per_gb = recording.compute_time_per_gb();
    let (name, ratio) = ("p99 time per GB over the median", time_per_gb.p99 / time_per_gb.p50);
    if hardware == Hardware::Equal {
        findings.check_figure(name, ratio, Limit::AtMost(1.3));
    } else {
        findings.add_figure(name, ratio);
    }
    // At this scale Create and Complete take as long as several parts, which slows short masters.
    let mut long_masters = recording.clone();
    long_masters.masters.retain(|master| master.get_size() >= 56 * harness.scale * PART_SIZE);
    let time_per_gb = long_masters.compute_time_per_gb();
    findings
        .add_figure("The same for masters of 56 parts or more", time_per_gb.p99 / time_per_gb.p50);
    Ok(findings)
}

/// The result depends on which sizes share a set, so the target applies to the mean of 10 runs.
pub(super) async fn run_wave(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = start_harness(arguments).await?;
    let workload = Workload { parts: 16..=160, ..build_workload(&harness) };
    let load = harness.start_load(ALL_NODES, workload).await?;
    let recording = harness.wait_and_verify(&load).await?;

    let mut findings = Findings::new(&recording);
    let roofline = SET_COUNT as f64 * compute_set_limit(&harness);
    let goodput = recording.compute_total_goodput();
    findings.add_share("Goodput, % of what the shard format allows", goodput, roofline);
    let (master_count, byte_count) = find_busiest_set(&recording);
    findings.add_figure("Most masters on one set", master_count as f64);
    let busiest_rate = compute_mb_s(byte_count, recording.get_ingest_seconds());
    let name = "Goodput of the set with the most bytes, % of its limit";
    findings.add_share(name, busiest_rate, compute_set_limit(&harness));
    Ok(findings)
}

/// Uploads until the first master fails. Half of the sets are twice as large as the others.
pub(super) async fn run_filling(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = start_harness(arguments).await?;
    for set in 0..SET_COUNT {
        let capacity = harness.scale * 40 * MB * (1 + set as u64 % 2);
        set_faults(&harness, set, SET_SIZE, &format!("--capacity {capacity}")).await?;
    }
    let workload = Workload { parts: 2..=8, masters: Some(usize::MAX), ..build_workload(&harness) };
    let load = harness.start_load(ALL_NODES, workload).await?;
    // The next status may already show the space that the failed master has freed.
    let mut used_percent = 0.0;
    while !has_failures(&load) {
        let status = harness.cluster.get_status().await?;
        let get_bytes = |name| status[name].as_f64().context("the status lacks the usable space");
        let free_fraction = get_bytes("usable_free_bytes")? / get_bytes("usable_bytes")?;
        if !has_failures(&load) {
            used_percent = 100.0 * (1.0 - free_fraction);
        }
        sleep(POLL_INTERVAL).await;
    }
    let mut findings = Findings::allowing_failures(&harness.stop_and_verify(&load).await?);
    let name = "Space used before the first refusal, %";
    findings.check_figure(name, used_percent, Limit::AtLeast(93.0));
    Ok(findings)
}

async fn start_harness(arguments: &ScenarioArguments) -> Result<Harness> {
    let builder = arguments.cluster.configure_cluster()?.with_disks_per_node(SET_COUNT);
    let harness = Harness::from_builder(arguments, builder, Some(DISK_BANDWIDTH)).await?;
    // Otherwise all sets would report the free space of the file system that they share.
    let capacity = harness.scale * DISK_CAPACITY;
    let fault = format!("--straggle-rate 0.03 --straggle-delay 2s --capacity {capacity}");
    harness.cluster.set_fault("all", &fault).await?;
    Ok(harness)
}

/// Applies `options` to the first `disk_count` disks of `set`.
async fn set_faults(harness: &Harness, set: usize, disk_count: usize, options: &str) -> Result<()> {
    let disks = harness.list_set_disks(set);
    let commands = disks[..disk_count].iter().map(|disk| harness.cluster.set_fault(disk, options));
    try_join_all(commands).await.map(drop)
}

fn build_workload(harness: &Harness) -> Workload {
    Workload { clients: CLIENT_COUNT, part_size: harness.scale * PART_SIZE, ..Workload::default() }
}

/// Returns the MB/s of masters that one set could take if its disks wrote only shard files.
fn compute_set_limit(harness: &Harness) -> f64 {
    let part_size = harness.scale * PART_SIZE;
    let file_size =
        PartLayout::new(part_size).get_shard_length().next_multiple_of(ALIGNMENT as u64);
    compute_mb_s(part_size, file_size as f64 / (harness.scale * DISK_BANDWIDTH) as f64)
}

/// Returns the most masters and the most bytes that any set has received.
fn find_busiest_set(recording: &Recording) -> (usize, u64) {
    let mut totals = [(0, 0); SET_COUNT];
    for master in recording.list_masters(Outcome::Verified) {
        let total = &mut totals[master.set.unwrap_or_default() as usize];
        *total = (total.0 + 1, total.1 + master.get_size());
    }
    totals.into_iter().fold((0, 0), |most, total| (most.0.max(total.0), most.1.max(total.1)))
}

fn has_failures(load: &Load) -> bool {
    !load.get_recording().failed_requests.is_empty()
}
