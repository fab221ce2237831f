//! The S3 API on the wire: what stock clients never send, and what they cannot observe.
//!
//! `tests/clients` covers the operations themselves.

mod access;
mod audit_changes;
mod audit_downloads;
pub mod audit_log;
mod bad_input;
mod bucket_repeats;
mod bulk_deletions;
mod configuration;
mod connections;
mod copies;
mod created_keys;
mod dates;
pub mod delayed_writes;
mod extreme_values;
mod framing;
mod health;
mod identical_puts;
mod in_place_copies;
mod limits;
mod listing_arguments;
mod part_access;
pub mod part_attempts;
mod privileges;
mod quotas;
pub mod repeats;
mod resumed_requests;
pub mod revocation;
mod slow_bodies;
mod versions;
pub mod wire;

use anyhow::Result;
use barrow_client::{Client, Method, Request};
use barrow_testkit::{Cluster, wait_until};
use barrow_types::version::NEWEST_VERSION;

use crate::{BUCKET, configure_cluster, start_cluster_with};

/// Starts the smallest cluster, since these tests exercise one gateway.
async fn start_small_cluster(settings: &[(&str, &str)]) -> Result<(Cluster, Client)> {
    let mut builder = configure_cluster().with_nodes(3).with_disks_per_node(4);
    for (key, value) in settings {
        builder = builder.with_setting(key, value);
    }
    start_cluster_with(builder).await
}

/// A new cluster writes the formats of the oldest version for about a second.
pub async fn wait_for_newest_version(cluster: &Cluster) -> Result<()> {
    for index in cluster.list_running_nodes() {
        wait_until("the node writes the newest version", || async {
            let version = cluster.get_node_metrics(index).await?.sum_values("barrow_write_version");
            Ok(version == f64::from(NEWEST_VERSION))
        })
        .await?;
    }
    Ok(())
}

fn build_request(method: Method, key: &str) -> Request {
    Request::for_object(method, BUCKET, key)
}

/// Returns the S3 error code, or `OK`.
fn get_code<T>(result: barrow_client::Result<T>) -> String {
    result.as_ref().map_or_else(|error| error.get_code(), |_| "OK").to_owned()
}
