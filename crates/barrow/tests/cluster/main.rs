//! Tests against real clusters of `barrow` processes, one module per topic.
//!
//! Each test starts its own cluster. Set `BARROW_KEEP_CLUSTER=1` to keep its logs and disks.

mod bench;
mod catch_up;
mod clocks;
mod completion;
mod completion_rebuilds;
mod credentials;
mod devices;
mod disks;
mod expansion;
mod flow_control;
mod full_disks;
mod full_reset;
mod garbage;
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
mod outdated_survivors;
mod placement;
mod reads;
mod repair;
mod replaced_parts;
mod s3_api;
mod salvage;
mod salvage_changes;
mod salvage_damage;
mod scrub_control;
mod second_format;
mod setup;
mod slow_readers;
mod status;
mod stop_check;
mod stored_formats;
mod stragglers;
mod usage;
mod versions;

use anyhow::Result;
use barrow_client::Client;
use barrow_testkit::{Cluster, ClusterBuilder};

const BUCKET: &str = "masters";
const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// Describes a cluster of 12 nodes that accepts small parts.
fn configure_cluster() -> ClusterBuilder {
    ClusterBuilder::new(env!("CARGO_BIN_EXE_barrow")).with_setting("s3.min_part_size", "1KiB")
}

/// Starts the cluster that `builder` describes and creates [`BUCKET`].
async fn start_cluster_with(builder: ClusterBuilder) -> Result<(Cluster, Client)> {
    let cluster = builder.start().await?;
    let client = cluster.create_client();
    client.create_bucket(BUCKET).await?;
    Ok((cluster, client))
}

async fn start_cluster() -> Result<(Cluster, Client)> {
    start_cluster_with(configure_cluster()).await
}
