//! Quorum drift: every part of a long master reaches 9 disks, but not the same 9.

use anyhow::Result;
use barrow_testkit::{Disk, wait_until};
use barrow_types::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};
use futures::future::try_join_all;

use super::ScenarioArguments;
use super::findings::{Findings, Limit};
use super::harness::{ALL_NODES, Harness, KIB, MB};
use crate::load::Load;
use crate::recording::{Master, Operation, Outcome, Recording};
use crate::workload::Workload;

const MASTER_COUNT: usize = 8;
const PART_COUNT: u64 = 3000;
const STRAGGLE_DELAY_SECONDS: f64 = 2.0;

pub(super) async fn run_stragglers(
    arguments: &ScenarioArguments,
    percent: u32,
) -> Result<Findings> {
    let harness = start_harness(arguments).await?;
    let rate = f64::from(percent) / 100.0;
    let fault = format!("--straggle-rate {rate} --straggle-delay {STRAGGLE_DELAY_SECONDS}s");
    harness.cluster.set_fault("all", &fault).await?;
    let load = start_masters(&harness).await?;
    let (recording, mut findings) = verify_masters(&harness, &load).await?;
    let complete = recording.compute_latency(Operation::Complete, &recording.get_ingest_window());
    findings.check_figure(
        "Complete p99, s",
        complete.p99,
        Limit::AtMost(STRAGGLE_DELAY_SECONDS + 1.0),
    );
    Ok(findings)
}

pub(super) async fn run_moving_slow_disk(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = start_harness(arguments).await?;
    let load = start_masters(&harness).await?;
    for index in ALL_NODES {
        harness.cluster.set_fault(harness.get_disk_id(index), "--bandwidth 100kB").await?;
        wait_for_progress(&load, index + 1, SET_SIZE).await;
        harness.reset_bandwidth(harness.get_disk_id(index)).await?;
    }
    Ok(verify_masters(&harness, &load).await?.1)
}

pub(super) async fn run_restarts(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = start_harness(arguments).await?;
    let load = start_masters(&harness).await?;
    // Each node is down for half of its turn, so that every disk misses parts of every master.
    for index in ALL_NODES {
        harness.cluster.kill_node(index).await?;
        wait_for_progress(&load, 2 * index + 1, 2 * SET_SIZE).await;
        harness.start_node(index).await?;
        wait_for_progress(&load, index + 1, SET_SIZE).await;
    }
    Ok(verify_masters(&harness, &load).await?.1)
}

async fn start_harness(arguments: &ScenarioArguments) -> Result<Harness> {
    Harness::start_with_bandwidth(arguments, 1, Some(5 * MB)).await
}

async fn start_masters(harness: &Harness) -> Result<Load> {
    let workload = Workload {
        clients: MASTER_COUNT,
        part_size: harness.scale * 128 * KIB,
        parts: PART_COUNT..=PART_COUNT,
        ..Workload::default()
    };
    harness.start_load(ALL_NODES, workload).await
}

/// Waits until `numerator / denominator` of all parts are acknowledged, or the uploads have ended.
async fn wait_for_progress(load: &Load, numerator: usize, denominator: usize) {
    let total_bytes = MASTER_COUNT as u64 * PART_COUNT * load.state.workload.part_size;
    load.wait_for_bytes(total_bytes * numerator as u64 / denominator as u64).await;
}

/// Reads each master from 8 of the holders recorded when the uploads end, and then from all nodes.
async fn verify_masters(harness: &Harness, load: &Load) -> Result<(Recording, Findings)> {
    load.wait_for_uploads().await;
    let bucket = &load.state.workload.bucket;
    let uploads = load.get_recording();
    let masters = uploads.list_masters(Outcome::Completed);
    let inspections =
        masters.clone().map(|master| harness.cluster.get_holders(bucket, &master.key));
    let holder_lists = try_join_all(inspections).await?;
    let min_holder_count = holder_lists.iter().map(Vec::len).min().unwrap_or(0) as f64;
    harness.clear_faults().await?;
    let mut failure_count = 0.0;
    for (master, holders) in masters.zip(holder_lists) {
        if !is_readable_from_subset(harness, bucket, master, holders).await? {
            failure_count += 1.0;
        }
    }

    let recording = load.verify_masters().await?;
    let mut findings = Findings::new(&recording);
    findings.add_share(
        "Goodput, % of the disk roofline",
        recording.compute_total_goodput(),
        harness.get_set_roofline(),
    );
    findings.check_figure("Fewest holders", min_holder_count, Limit::AtLeast(WRITE_QUORUM as f64));
    findings.check_figure(
        "Masters unreadable from 8 random holders",
        failure_count,
        Limit::AtMost(0.0),
    );
    Ok((recording, findings))
}

async fn is_readable_from_subset(
    harness: &Harness,
    bucket: &str,
    master: &Master,
    holders: Vec<&Disk>,
) -> Result<bool> {
    let survivors =
        fastrand::choose_multiple(holders.iter().map(|disk| disk.node_index), READ_QUORUM);
    let other_nodes = ALL_NODES.filter(|index| !survivors.contains(index));
    harness.cluster.kill_nodes(other_nodes.clone()).await?;
    let client = harness.cluster.create_client();
    // A survivor may still be catching up after the restart for the previous master.
    let is_served = || async { Ok(client.head_object(bucket, &master.key).await.map(|_| true)?) };
    wait_until("8 holders answer", is_served).await?;
    let result = client.verify_object(bucket, &master.key, master.get_content()).await;
    try_join_all(other_nodes.map(|index| harness.start_node(index))).await?;
    harness.clear_faults().await?;
    Ok(result
        .inspect_err(|error| eprintln!("{} from nodes {survivors:?}: {error}", master.key))
        .is_ok())
}
