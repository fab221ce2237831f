//! Deterministic simulation of a cluster under faults.
//!
//! [`run_seed`] runs `barrow-node` and all crates below it on one thread, with modelled time,
//! drives and network (`world`). In each round, clients (`workload`) race with `faults`; then the
//! cluster must converge. The seed decides everything, so a failure repeats exactly.
//!
//! A seed chooses 1 to 3 sets on 3 to 18 nodes, with up to 8 disks per node. Bodies pass the real
//! `admission`, mostly with limits so low that they wait and are refused. A seed takes about half a
//! CPU second.
//!
//! # Faults
//!
//! - Processes: Crashes, also in the middle of a disk job; pauses; clock jumps of up to a day.
//! - Network: Delay, reordering and loss; two-way and one-way partitions.
//! - Power: One node or all. Each unsynced page, file size and directory entry is kept or lost
//!   separately.
//! - Drives: Latency, stalls and errors, on every set. A failed fsync may lose its data, and the
//!   next one succeeds.
//! - State loss: Wipes and rollbacks of up to 4 disks of each set at a time, and of up to all 12 in
//!   turn. Rollbacks between manifest and publication, and during the publishing round.
//!
//! # Checks
//!
//! - At the start: A node executes calls and streams for its own disks, and refuses those for every
//!   other set and member.
//! - Each body: Bodies in flight, queue length and waiting time stay within their limits.
//! - Each acknowledged part and Complete: 9 drives have each had all the shards synced at one time
//!   during the request.
//! - Each read: Every byte. Each recorded holder has synced the published files, or had all of them
//!   when it lost state and recovered during the round that recorded it or later.
//! - Each read that finds such a holder: Status is not healthy.
//! - Each `ObjectLost`: The object is current, under 8 copies of a shard (or none of the manifest)
//!   lasted through the read, and state losses explain that.
//! - Each ListParts: It shows the last acknowledged bodies, except those lost outside the fault
//!   model.
//! - Each race of Complete with Abort, another Complete or a new part: At most one side succeeds.
//! - After the faults: Each key's history is linearizable, refusals included.
//! - Within 20 simulated minutes: Every drive has exactly the files of its set's live objects, no
//!   permit is in use, and status is healthy. An object that lost more shards than the code
//!   tolerates is reported.
//! - At the end: After a power loss, 8 disks of a set serve its objects with every other disk gone.
//!
//! With `--versions`, clients instead add, lock, delete and list the versions of one key under the
//! same faults, and one node's clock starts 10 years off. Each acknowledged version must exist
//! until it is deleted, although a rule would expire it by that clock, and must return to 12
//! holders. A shorter rule must then remove all but the locked ones, with their files. The audit
//! has a round with the same checks of replies.
//!
//! Checks find a key's drives through `World::find_set`, which asks a gateway. The HTTP layer and
//! the TCP transport are outside the simulation; the cluster tests and the audit cover them.

mod addressing;
#[cfg(test)]
mod clock_tests;
mod convergence;
#[cfg(test)]
mod expansion_tests;
mod faults;
mod files;
mod holders;
mod lost_objects;
#[cfg(test)]
mod publication_tests;
mod survivors;
mod versions;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use tokio::runtime::{Builder, RngSeed, UnhandledPanic};
use tokio::time::timeout;

use addressing::check_addressing;
use convergence::{check_convergence, wait_until};
use survivors::check_eight_survivors;
use workload::Workload;
use world::World;

const MAX_ROUND_WINDOW: Duration = Duration::from_secs(30);
const FAULT_PHASE_TIMEOUT: Duration = Duration::from_mins(20);

/// How often each kind of event occurred.
pub type Statistics = BTreeMap<&'static str, u64>;

#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    pub statistics: Statistics,
    /// The next random number after the run. Two runs that differ anywhere differ here.
    pub fingerprint: u64,
}

/// Runs one simulation, and returns the first violation as an error. Panics if any task panics.
pub fn run_seed(seed: u64) -> Result<Report> {
    run_in_world(seed, run_rounds)
}

/// Like [`run_seed`], with clients that add, lock and delete the versions of one key.
pub fn run_version_seed(seed: u64) -> Result<Report> {
    run_in_world(seed, versions::run_version_rounds)
}

fn run_in_world<T>(seed: u64, run: impl AsyncFnOnce(&Workload<'_>) -> Result<T>) -> Result<T> {
    start_and_run_world(seed, World::start_cluster, run)
}

fn start_and_run_world<T>(
    seed: u64,
    start_world: fn(u64) -> Result<World>,
    run: impl AsyncFnOnce(&Workload<'_>) -> Result<T>,
) -> Result<T> {
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(UnhandledPanic::ShutdownRuntime)
        .build()?;
    runtime.block_on(async {
        let world = &start_world(seed)?;
        let workload = &Workload::new(world);
        tokio::select! {
            biased;
            result = run(workload) => result,
            never = holders::observe_recoveries(world) => never,
        }
    })
}

/// Formats the cluster and creates the buckets.
async fn prepare_cluster(workload: &Workload<'_>) -> Result<()> {
    let world = workload.world;
    let node = world.get_endpoint(world.nodes[0]).node;
    let format_cluster =
        async || Ok(node.administration.format_cluster().await.map_err(Into::into));
    wait_until("the cluster is formatted", format_cluster).await?;
    check_convergence(workload).await.map(drop)
}

async fn run_rounds(workload: &Workload<'_>) -> Result<Report> {
    let world = workload.world;
    prepare_cluster(workload).await?;
    check_addressing(world, world.random.choose_item(&world.nodes)).await?;
    let [hot_set, cold_set] = [0, 1].map(|index| world.get_home(&workload.keys[index]));
    workload.count_event("seeds with a bucket on several sets", (hot_set != cold_set).into());

    for round in 1..=world.random.generate_in(1..=2) {
        let window = MAX_ROUND_WINDOW / world.random.choose_item(&[1, 4, 15]);
        let faults = timeout(FAULT_PHASE_TIMEOUT, faults::inject_faults(world, window))
            .map(|result| result.context("a member that lost state never served again"));
        let ((), fault_count) = futures::try_join!(workload.run_clients(window), faults)?;
        workload.count_event("faults", fault_count);
        tracing::info!(round, "faults have ended");
        workload.history.borrow().check_linearizability()?;
        check_convergence(workload).await?;
    }

    wait_until("an upload succeeds", async || {
        let is_published = workload.upload_master(&workload.keys[1]).await?;
        Ok(is_published.then_some(()).context("its retries were exhausted"))
    })
    .await?;
    let objects = check_convergence(workload).await?;
    for &node in &world.nodes {
        let status = world.get_endpoint(node).admission.get_status();
        workload.count_event("nodes that queued a body", (status.queue_depth_peak > 0).into());
        workload.count_event("bodies refused by admission", status.refused_count as usize);
    }
    check_eight_survivors(workload, &objects).await?;
    workload.history.borrow().check_linearizability()?;
    workload.count_event("simulated seconds", world.start.elapsed().as_secs() as usize);
    Ok(Report { statistics: workload.statistics.take(), fingerprint: world.random.generate_u64() })
}
