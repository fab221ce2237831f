//! Tests against real clusters of `barrow` processes, one module per topic.
//!
//! Each test starts its own cluster. Set `BARROW_KEEP_CLUSTER=1` to keep its logs and disks.

mod bench;
mod bucket_creation;
mod catch_up;
mod clocks;
mod completion;
mod completion_rebuilds;
mod corruption;
mod credentials;
mod devices;
mod disks;
mod drain;
mod expansion;
mod flow_control;
mod full_disks;
mod full_reset;
mod garbage;
mod hints;
mod integrity;
mod isolation;
mod known_issues;
mod listing;
mod lost_objects;
mod lost_sets;
mod main_job;
mod mount_paths;
mod open_uploads;
mod operations;
mod placement;
mod reads;
mod repair;
mod replaced_parts;
mod reset_sources;
mod s3_api;
mod salvage;
mod salvage_damage;
mod salvage_export;
mod salvage_histories;
mod scrub_control;
mod second_format;
mod secondary_pools;
mod setup;
mod slow_readers;
mod spares;
mod state_file;
mod status;
mod stop_check;
mod stored_formats;
mod stragglers;
mod undecodable_parts;
mod usage;
mod versions;

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use barrow_client::Client;
use barrow_testkit::{Cluster, ClusterBuilder, wait_until};

const BUCKET: &str = "masters";
const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// Describes a cluster of 12 nodes that accepts small parts.
fn configure_cluster() -> ClusterBuilder {
    ClusterBuilder::new(env!("CARGO_BIN_EXE_barrow")).with_setting("s3.min_part_size", "1KiB")
}

/// Starts the cluster that `builder` describes, and creates [`BUCKET`] in the newest cluster version.
async fn start_cluster_with(builder: ClusterBuilder) -> Result<(Cluster, Client)> {
    let cluster = builder.start().await?;
    s3_api::wait_for_newest_version(&cluster).await?;
    create_test_bucket(cluster).await
}

async fn create_test_bucket(cluster: Cluster) -> Result<(Cluster, Client)> {
    let client = cluster.create_client();
    client.create_bucket(BUCKET).await?;
    Ok((cluster, client))
}

async fn start_cluster() -> Result<(Cluster, Client)> {
    start_cluster_with(configure_cluster()).await
}

/// Repeats `run_trial` while it returns false, which means that it has missed a time window of the
/// server. Unlike [`wait_until`], this fails at the first error.
async fn repeat_until_conclusive(
    description: &str,
    run_trial: impl AsyncFn() -> Result<bool>,
) -> Result<()> {
    const TIMEOUT: Duration = Duration::from_mins(5);
    let started_at = Instant::now();
    while !run_trial().await? {
        ensure!(
            started_at.elapsed() < TIMEOUT,
            "timeout of {TIMEOUT:?} repeating until {description}"
        );
    }
    Ok(())
}

/// Repeats `send_request` after retryable errors, and returns its first other result.
async fn wait_for_answer<T>(
    send_request: impl AsyncFn() -> barrow_client::Result<T>,
) -> Result<barrow_client::Result<T>> {
    let answer = Cell::new(None);
    wait_until("the request gets no retryable error", || async {
        match send_request().await {
            Err(error) if error.is_retryable() => return Err(error.into()),
            result => answer.set(Some(result)),
        }
        Ok(true)
    })
    .await?;
    Ok(answer.take().unwrap())
}
