//! Repair, scrub and restarts, and ingest onto a model of hard disks.

use std::time::{Duration, Instant};

use anyhow::Result;
use barrow_testkit::{Cluster, wait_until_within};
use barrow_types::READ_QUORUM;
use serde_json::Value;

use super::ScenarioArguments;
use super::findings::{Findings, Limit};
use super::harness::{ALL_NODES, Harness, KIB, MB, MIB, WINDOW_SECONDS};
use crate::load::Load;
use crate::recording::compute_mb_s;
use crate::target::Target;
use crate::workload::Workload;

const STEP_TIMEOUT: Duration = Duration::from_mins(15);
const REPAIRED_BYTES: &str = "barrow_repair_written_bytes_total";
const IDLE_WINDOW: Duration = Duration::from_secs(30);

async fn wait_for_status(
    cluster: &Cluster,
    description: &str,
    condition: impl Fn(&Value) -> bool,
) -> Result<()> {
    let is_reached = || async { Ok(condition(&cluster.get_status().await?)) };
    wait_until_within(STEP_TIMEOUT, description, is_reached).await
}

async fn wait_for_repair(cluster: &Cluster) -> Result<()> {
    wait_for_status(cluster, "the cluster is healthy", |status| status["health"] == "healthy").await
}

/// Replaces the disks of the first `disk_count` nodes with empty ones, while the nodes run.
fn replace_disks(cluster: &Cluster, disk_count: usize) -> Result<Instant> {
    for node in &cluster.nodes[..disk_count] {
        let path = &node.disks[0].path;
        std::fs::rename(path, path.with_extension("replaced"))?;
        std::fs::create_dir(path)?;
    }
    Ok(Instant::now())
}

async fn get_repaired_bytes(cluster: &Cluster) -> Result<u64> {
    Ok(cluster.get_node_metrics(0).await?.sum_values(REPAIRED_BYTES) as u64)
}

/// Returns the seconds that a pass over all disks takes.
async fn time_scrub(cluster: &Cluster) -> Result<f64> {
    let started_at = Instant::now();
    cluster.run_command(&["admin", "scrub"]).await?;
    let has_finished = || async {
        Ok(cluster.get_metrics().await?.sum_values("barrow_scrub_passes_total")
            >= ALL_NODES.len() as f64)
    };
    wait_until_within(STEP_TIMEOUT, "scrub has finished", has_finished).await?;
    Ok(started_at.elapsed().as_secs_f64())
}

/// Uploads as much as the disks take in `seconds`.
async fn fill_disks(harness: &Harness, seconds: f64) -> Result<Load> {
    let (clients, part_size) = (8, harness.scale * 8 * MIB);
    let part_count =
        (harness.get_set_roofline() * 1e6 * seconds) as u64 / part_size / clients as u64;
    let workload =
        Workload { clients, part_size, parts: part_count..=part_count, ..Workload::default() };
    let load = harness.start_load(ALL_NODES, workload).await?;
    load.wait_for_uploads().await;
    wait_for_repair(&harness.cluster).await?;
    Ok(load)
}

pub(super) async fn run_idle_repair(
    arguments: &ScenarioArguments,
    disk_count: usize,
) -> Result<Findings> {
    let harness = Harness::start_with_bandwidth(arguments, 1, Some(25 * MB)).await?;
    let cluster = &harness.cluster;
    let load = fill_disks(&harness, 20.0).await?;
    let replaced_at = replace_disks(cluster, disk_count)?;
    let has_begun = || async { Ok(get_repaired_bytes(cluster).await? > 0) };
    wait_until_within(STEP_TIMEOUT, "repair has begun", has_begun).await?;
    let delay_seconds = replaced_at.elapsed().as_secs_f64();
    wait_for_repair(cluster).await?;
    let shard_bytes = load.state.get_acknowledged_bytes() / READ_QUORUM as u64;
    let repair_rate = compute_mb_s(shard_bytes, replaced_at.elapsed().as_secs_f64());
    let scrub_rate = compute_mb_s(shard_bytes, time_scrub(cluster).await?);

    let mut findings = Findings::new(&harness.wait_and_verify(&load).await?);
    let disk_rate = harness.get_set_roofline() / READ_QUORUM as f64;
    findings.check_figure(
        "Seconds until the first shard is rebuilt",
        delay_seconds,
        Limit::AtMost(5.0),
    );
    findings.check_share(
        "Repair, start-up included, % of the disk's bandwidth",
        repair_rate,
        disk_rate,
        80.0,
    );
    findings.add_figure("Scrub, % of each disk's bandwidth", 100.0 * scrub_rate / disk_rate);
    Ok(findings)
}

pub(super) async fn run_peak_repair(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start(arguments, 1).await?;
    let cluster = &harness.cluster;
    let stored = fill_disks(&harness, 8.0).await?;
    let (load, before) = harness.start_peak(ALL_NODES).await?;
    replace_disks(cluster, 1)?;
    load.run_window(5).await;
    let (started_at, earlier_bytes) = (Instant::now(), get_repaired_bytes(cluster).await?);
    let during = load.run_window(WINDOW_SECONDS).await;
    let repair_rate = compute_mb_s(
        get_repaired_bytes(cluster).await? - earlier_bytes,
        started_at.elapsed().as_secs_f64(),
    );

    load.state.stop_clients();
    harness.clear_faults().await?;
    let mut recording = harness.wait_and_verify(&load).await?;
    wait_for_repair(cluster).await?;
    let [before, during] = [before, during].map(|window| recording.compute_goodput(&window));
    recording.masters.extend(stored.verify_masters().await?.masters);
    let mut findings = Findings::new(&recording);
    let disk_rate = harness.get_set_roofline() / READ_QUORUM as f64;
    findings.check_share("Goodput during repair, % of that before", during, before, 80.0);
    findings.check_share("Repair, % of the disk's bandwidth", repair_rate, disk_rate, 10.0);
    Ok(findings)
}

/// Stores 100,000 shards on each disk, in objects of `part_count` parts.
pub(super) async fn run_many_shards(
    arguments: &ScenarioArguments,
    part_count: u64,
) -> Result<Findings> {
    let builder = arguments.cluster.configure_cluster()?.with_setting("s3.min_part_size", "1KiB");
    let cluster = &builder.start().await?;
    let clients = 100;
    let workload = Workload {
        clients,
        parts_in_flight: 2,
        // Too large to be stored inline, and small enough for shard files of one page.
        part_size: 24 * KIB,
        parts: part_count..=part_count,
        masters: Some(100_000 / part_count as usize / clients),
        ..Workload::default()
    };
    let load = Load::start(Target::new(cluster.create_client(), None), workload, None).await?;
    load.wait_for_uploads().await;
    wait_for_repair(cluster).await?;

    let get_cpu_seconds = || -> Result<f64> {
        ALL_NODES.map(|index| Ok(cluster.get_resource_usage(index)?.cpu_time.as_secs_f64())).sum()
    };
    let earlier_cpu_seconds = get_cpu_seconds()?;
    tokio::time::sleep(IDLE_WINDOW).await;
    let idle_cores = (get_cpu_seconds()? - earlier_cpu_seconds) / IDLE_WINDOW.as_secs_f64();
    let mut figures =
        vec![("Idle CPU per node, % of a core", 100.0 * idle_cores / ALL_NODES.len() as f64)];

    let started_at = Instant::now();
    cluster.get_status().await?;
    figures.push(("Seconds for admin status", started_at.elapsed().as_secs_f64()));
    figures.extend(time_restart(cluster).await?);
    figures.push(("Seconds to scrub all 12 disks", time_scrub(cluster).await?));
    let replaced_at = replace_disks(cluster, 1)?;
    wait_for_status(cluster, "the loss is noticed", |status| status["health"] != "healthy").await?;
    wait_for_repair(cluster).await?;
    figures.push(("Seconds to refill a replaced disk", replaced_at.elapsed().as_secs_f64()));

    let mut findings = Findings::new(&load.verify_masters().await?);
    figures.into_iter().for_each(|(name, value)| findings.add_figure(name, value));
    Ok(findings)
}

async fn time_restart(cluster: &Cluster) -> Result<[(&'static str, f64); 2]> {
    cluster.kill_node(0).await?;
    let started_at = Instant::now();
    cluster.start_node(0).await?;
    let get_disk = |status: &Value| status["nodes"][0]["disks"][0].clone();
    wait_for_status(cluster, "the disk serves", |status| get_disk(status)["state"] == "serving")
        .await?;
    let serving_seconds = started_at.elapsed().as_secs_f64();
    wait_for_status(cluster, "the disk is audited", |status| {
        get_disk(status)["repair"]["is_auditing"] == false
    })
    .await?;
    Ok([
        ("Seconds from a restart until the disk serves", serving_seconds),
        ("Seconds until its inventory pass has finished", started_at.elapsed().as_secs_f64()),
    ])
}

pub(super) async fn run_hard_disks(arguments: &ScenarioArguments) -> Result<Findings> {
    let harness = Harness::start_with_bandwidth(arguments, 1, None).await?;
    harness.cluster.set_fault("all", "--bandwidth 180MB --sync-time 10ms").await?;
    let workload =
        Workload { clients: 8, part_size: 64 * MIB, parts: 24..=24, ..Workload::default() };
    let recording =
        harness.wait_and_verify(&harness.start_load(ALL_NODES, workload).await?).await?;

    let mut findings = Findings::new(&recording);
    let disk_rate = recording.compute_total_goodput() / READ_QUORUM as f64;
    findings.check_figure("MB/s of shards per disk", disk_rate, Limit::AtLeast(110.0));
    Ok(findings)
}
