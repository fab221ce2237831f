//! How long a repair takes while the reads of its sources are slow, and what status predicts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_protocol::envelope::{DiskCall, StreamCall};
use barrow_protocol::messages::{ClaimShard, ReadShard, RebuildShards};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::holder_counts::sample_status;
use super::repair_order::put_objects;
use super::status::{SECOND, Upload};
use super::{ONE_SET, delay_calls, delay_method, drop_calls, run_test, run_test_with_parameters};
use crate::client::Payload;
use crate::workload::Workload;
use crate::world::{Parameters, World};

const PART_SIZE: usize = 20_000;
const PART_COUNT: usize = 40;
const READ_DELAY: Duration = Duration::from_secs(5);

/// Stores objects and the parts of an open upload while the node of member 11 is down, and discards their hints.
async fn store_backlog(workload: &Workload<'_>, object_count: usize) -> Result<()> {
    let (world, upload) = (workload.world, Upload::create(workload).await?);
    world.kill_node(world.sets[0].get_node(11));
    put_objects(workload, "frame", object_count).await?;
    for number in 1..=PART_COUNT {
        upload
            .send_part(number as _, Payload::generate_with_size(&world.random, PART_SIZE))
            .await?;
    }
    world.restart_node(world.nodes[0]);
    sleep(Duration::from_mins(1)).await;
    Ok(())
}

/// Returns the shards of member 11.
pub(super) fn count_restored_shards(world: &World) -> usize {
    world.sets[0].drives[11].list_files().keys().filter(|path| path.ends_with(".shard")).count()
}

/// Makes the set serve one read after another, each in a quarter of a second. Returns when the last one ends.
pub(super) fn serialize_reads(world: &World) -> Arc<Mutex<Instant>> {
    let busy_until = Arc::new(Mutex::new(Instant::now()));
    let queue_end = busy_until.clone();
    delay_calls(world, move |_, call| {
        (call.method == ReadShard::METHOD).then(|| {
            let mut queue_end = queue_end.lock();
            *queue_end = Instant::now().max(*queue_end) + SECOND / 4;
            *queue_end - Instant::now()
        })
    });
    busy_until
}

/// Returns the time from the first restored shard to the last one, if each node has the memory for one rebuild.
fn measure_backfill_with_little_memory(add_faults: impl FnOnce(&World)) -> Result<Duration> {
    let shrink_limits = |parameters: &mut Parameters| parameters.limit_mask = u64::MAX;
    run_test_with_parameters(1, ONE_SET, shrink_limits, async |workload| {
        let world = workload.world;
        store_backlog(workload, 0).await?;
        add_faults(world);
        delay_method(world, ReadShard::METHOD, READ_DELAY);
        world.start_node(world.sets[0].get_node(11));
        let (deadline, mut started_at) = (Instant::now() + Duration::from_mins(20), None);
        while let shard_count @ ..PART_COUNT = count_restored_shards(world) {
            ensure!(Instant::now() < deadline, "only {shard_count} shards are restored");
            started_at = started_at.or((shard_count > 0).then(Instant::now));
            sleep(SECOND).await;
        }
        Ok(started_at.context("all shards were restored at once")?.elapsed())
    })
}

#[test]
fn rebuilds_that_exceed_the_memory_of_their_node_run_on_other_nodes() -> Result<()> {
    let elapsed = measure_backfill_with_little_memory(|_| {})?;
    ensure!(elapsed < READ_DELAY * PART_COUNT as u32 / 2, "the backfill takes {elapsed:?}");
    Ok(())
}

#[test]
fn rebuild_that_fails_on_another_node_is_repeated_locally() -> Result<()> {
    for method in [ClaimShard::METHOD, RebuildShards::METHOD] {
        measure_backfill_with_little_memory(|world| {
            let coordinator = world.sets[0].get_node(0);
            drop_calls(world, move |sender, call| {
                call.method == method
                    && (sender == coordinator) == (method == RebuildShards::METHOD)
            });
        })
        .context(method)?;
    }
    Ok(())
}

#[test]
fn status_estimates_the_repair_of_objects_and_uploads_within_a_factor_of_two() -> Result<()> {
    for object_count in [0, 20, 60] {
        run_test(1, ONE_SET, async |workload| {
            let (world, shard_count) = (workload.world, PART_COUNT + object_count);
            store_backlog(workload, object_count).await?;
            serialize_reads(world);
            world.start_node(world.sets[0].get_node(11));

            let (deadline, mut estimates) = (Instant::now() + Duration::from_mins(10), Vec::new());
            while let missing_count @ 1.. = shard_count - count_restored_shards(world) {
                ensure!(Instant::now() < deadline, "{missing_count} shards are missing");
                // The first shards give the rate, and the last ones end between two samples.
                if (10..shard_count - 20).contains(&missing_count) {
                    let status = sample_status(world).await?;
                    estimates.push((Instant::now(), status.repair.remaining_seconds));
                }
                sleep(SECOND).await;
            }
            ensure!(!estimates.is_empty(), "the repair has ended between two samples");
            for (time, seconds) in estimates {
                let ratio = seconds.unwrap_or(0) as f64 / time.elapsed().as_secs_f64();
                ensure!((0.5..2.0).contains(&ratio), "{seconds:?} s for {:?}", time.elapsed());
            }
            Ok(())
        })
        .with_context(|| format!("object_count={object_count}"))?;
    }
    Ok(())
}
