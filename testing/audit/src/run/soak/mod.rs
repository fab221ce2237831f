//! A long run under load and random faults, which looks for leaks of memory, descriptors and files.
//!
//! It records no history, so that its own memory is bounded: each client checks its own answers.

mod faults;
mod load;
mod usage;

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_testkit::{Cluster, ClusterBuilder, Network, wait_until_within};
use clap::Args;
use fastrand::Rng;
use tokio::time::{sleep, timeout};

use self::load::Load;
use super::workload::run_clients_during;
use crate::SHARD_COUNT;

/// The nodes with a lower index are never killed.
const LONG_LIVED_NODE_COUNT: usize = 6;
const SET_COUNT: usize = 3;
const STATUS_INTERVAL: Duration = Duration::from_secs(5);
/// For an answer, for repair and for garbage collection. Only failing runs wait it out.
const RECOVERY_TIMEOUT: Duration = Duration::from_mins(5);
const MAX_PRINTED_PATHS: usize = 20;

#[derive(Args)]
pub struct SoakOptions {
    /// The `barrow` executable to check. Its cluster is created in $TMPDIR
    #[arg(long, value_name = "FILE", default_value = "target/release/barrow")]
    binary: PathBuf,
    /// How long the load and the faults last
    #[arg(long, value_name = "T", default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Selects the faults and requests. Their timing differs from run to run
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Concurrent clients
    #[arg(long = "clients", default_value_t = 12)]
    client_count: usize,
}

/// Prints the result of each check, and fails if one of them does.
pub async fn run_soak(options: &SoakOptions) -> Result<()> {
    ensure!(options.duration >= Duration::from_secs(10), "--duration must be at least 10s");
    let builder = ClusterBuilder::new(&options.binary)
        .with_nodes(SHARD_COUNT)
        .with_disks_per_node(SET_COUNT)
        .with_argument("--tls")
        .with_setting("s3.min_part_size", "1MiB")
        .with_setting("garbage.sweep_interval", "20s")
        .with_setting("scrub.interval", "5m");
    let mut cluster = builder.start().await?;
    let network = Network::install_relays(&mut cluster).await?;
    let load = Arc::new(Load::create_buckets(&cluster).await?);

    let mut random = Rng::with_seed(options.seed);
    let faults = faults::inject_faults(&cluster, &network, random.fork(), options.duration);
    let mut samples = Vec::new();
    let supervision = async {
        tokio::select! {
            result = faults => result,
            () = usage::collect_samples(&cluster, &load, &mut samples) => unreachable!(),
            () = poll_status(&cluster) => unreachable!(),
        }
    };
    let run_client = |stop| load.clone().run_client(random.fork(), stop);
    let fault_result = run_clients_during(options.client_count, run_client, supervision).await?;

    let results = [
        ("nodes keep running", fault_result),
        ("resource usage levels off", usage::check_samples(&samples)),
        ("answers are correct", load.check_answers()),
        ("the cluster becomes healthy", wait_for_health(&cluster).await),
        ("no file is left", delete_all_files(&cluster, &load).await),
        ("no node panics", stop_cluster(cluster)),
    ];
    for (check, result) in &results {
        match result {
            Ok(()) => println!("passed: {check}"),
            Err(error) => println!("FAILED: {check}: {error:#}"),
        }
    }
    ensure!(results.iter().all(|(_, result)| result.is_ok()), "the soak has failed");
    Ok(())
}

/// Acts as a monitoring system, and never returns. Under faults, any result is valid.
async fn poll_status(cluster: &Cluster) {
    loop {
        let polls = async { tokio::join!(cluster.get_status(), cluster.get_metrics()) };
        let _ = tokio::join!(timeout(STATUS_INTERVAL, polls), sleep(STATUS_INTERVAL));
    }
}

async fn wait_for_health(cluster: &Cluster) -> Result<()> {
    let is_healthy = || async { cluster.run_command(&["admin", "status"]).await.map(|_| true) };
    wait_until_within(RECOVERY_TIMEOUT, "the status is healthy", is_healthy).await
}

async fn delete_all_files(cluster: &Cluster, load: &Load) -> Result<()> {
    load.delete_everything().await?;
    wait_until_within(RECOVERY_TIMEOUT, "the disks are empty", || async {
        let mut paths = Vec::new();
        for disk in cluster.list_disks() {
            paths.extend(list_paths(&disk.path.join("tmp"))?);
            for directory in list_paths(&disk.path.join("uploads"))? {
                paths.extend(list_paths(&directory)?);
            }
        }
        let examples = &paths[..paths.len().min(MAX_PRINTED_PATHS)];
        ensure!(paths.is_empty(), "{} paths remain, such as {examples:#?}", paths.len());
        Ok(true)
    })
    .await
}

fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
}

/// Dropping `cluster` prints the panics in its nodes' logs, and panics if there are any.
fn stop_cluster(cluster: Cluster) -> Result<()> {
    ensure!(catch_unwind(AssertUnwindSafe(|| drop(cluster))).is_ok(), "see the standard error");
    Ok(())
}
