//! A cluster that doubles at peak.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use barrow_client::Client;
use barrow_testkit::wait_until;
use barrow_types::SET_SIZE;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::ScenarioArguments;
use super::findings::{Findings, Limit};
use super::harness::{
    ALL_NODES, DISK_BANDWIDTH, Harness, KIB, WINDOW_SECONDS, measure_steady_state,
};
use crate::load::LoadState;
use crate::recording::Outcome;
use crate::workload::Workload;

const LISTING_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
struct ListingCounts {
    complete: u32,
    /// Those that failed, or that lacked a master which had completed before.
    incomplete: u32,
}

/// The clients keep using the first 12 nodes, as they do until their load balancer is reloaded.
pub(super) async fn run_expansion(arguments: &ScenarioArguments) -> Result<Findings> {
    let builder = arguments.cluster.configure_cluster()?;
    let mut harness = Harness::from_builder(arguments, builder, Some(DISK_BANDWIDTH / 4)).await?;
    let part_size = harness.scale * 256 * KIB;
    let workload = Workload { balance_sets: false, part_size, ..harness.build_peak_workload() };
    let load = harness.start_load(ALL_NODES, workload).await?;
    let counts = Arc::new(Mutex::new(ListingCounts::default()));
    let clients = ALL_NODES.map(|index| harness.cluster.create_node_client(index)).collect();
    load.spawn_background_task(|state| check_listings(state, clients, counts.clone()));
    let before = measure_steady_state(&load).await;

    let start = Instant::now();
    harness.cluster.expand_cluster(SET_SIZE).await?;
    let join_seconds = start.elapsed().as_secs_f64();
    let last_disk = harness.get_disk_id(2 * SET_SIZE - 1);
    let is_known = || async { harness.reset_bandwidth(last_disk).await.map(|()| true) };
    wait_until("the added disks accept faults", is_known).await?;
    harness.reset_bandwidth("all").await?;
    // A master stays on its set, so the added one fills up as the running masters end.
    let first_minute = load.run_window(3 * WINDOW_SECONDS).await;
    let after = load.run_window(3 * WINDOW_SECONDS).await;
    let recording = harness.stop_and_verify(&load).await?;

    let [rate_before, first_rate, rate_after] =
        [&before, &first_minute, &after].map(|window| recording.compute_goodput(window));
    let ListingCounts { complete, incomplete } = *counts.lock();
    let mut findings = Findings::new(&recording);
    findings.check_figure(
        "Time until the added set is active, s",
        join_seconds,
        Limit::AtMost(60.0),
    );
    findings.add_share(
        "Goodput before, % of one set's roofline",
        rate_before,
        harness.get_set_roofline(),
    );
    findings.add_share("Goodput in the first minute, % of before", first_rate, rate_before);
    findings.check_share(
        "Goodput in the second minute, % of before",
        rate_after,
        rate_before,
        190.0,
    );
    let added_rate = recording.compute_goodput_where(&after, |master| master.set == Some(1));
    findings.add_share("The same on the added set alone", added_rate, rate_before);
    findings.check_figure("Complete listings", complete.into(), Limit::AtLeast(1.0));
    findings.check_figure("Failed or incomplete listings", incomplete.into(), Limit::AtMost(0.0));
    Ok(findings)
}

/// Lists the masters through each of `clients` in turn.
async fn check_listings(
    state: Arc<LoadState>,
    clients: Vec<Client>,
    counts: Arc<Mutex<ListingCounts>>,
) {
    for client in clients.iter().cycle() {
        let expected_keys = state.list_keys(Outcome::Completed);
        let listing = client.list_objects(&state.workload.bucket, &state.key_prefix).await;
        let keys = listing.map(|objects| objects.into_iter().map(|object| object.key));
        if keys.is_ok_and(|keys| BTreeSet::from_iter(keys).is_superset(&expected_keys)) {
            counts.lock().complete += 1;
        } else {
            counts.lock().incomplete += 1;
        }
        sleep(LISTING_INTERVAL).await;
    }
}
