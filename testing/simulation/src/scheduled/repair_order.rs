//! Objects that cannot be repaired delay no other, and a refill takes the weakest objects first.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::PutRequest;
use barrow_maintenance::get_disk_status;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{ClaimShard, ReadManifest};
use barrow_protocol::reports::Health;
use barrow_types::{ObjectKey, RegisterId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::repair_pace::{count_restored_shards, serialize_reads};
use super::status::{SECOND, drop_shards_from};
use super::{ONE_SET, delay_calls, delay_method, run_test, run_test_with_parameters};
use crate::client::{Payload, send_request_to};
use crate::workload::Workload;
use crate::world::{Parameters, Snapshot};

const SHARDED_SIZE: usize = 20_000;

/// Stores the keys `{prefix}0` to `{prefix}{count - 1}`.
pub(super) async fn put_objects(workload: &Workload<'_>, prefix: &str, count: usize) -> Result<()> {
    let world = workload.world;
    for index in 0..count {
        let key = ObjectKey::new(&workload.keys[0].name.bucket, format!("{prefix}{index}"));
        let payload = Payload::generate_with_size(&world.random, SHARDED_SIZE);
        let request = PutRequest::new(key);
        let put = send_request_to(world, world.nodes[0], async |it| {
            it.put_object(request, payload).await
        });
        put.await?;
    }
    Ok(())
}

#[test]
fn unavailable_objects_do_not_delay_the_repair_of_a_readable_one() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        let rule = drop_shards_from(world, 9);
        put_objects(workload, "unavailable", 400).await?;
        world.nodes[7..9].iter().for_each(|&node| world.kill_node(node));
        world.network.rules.remove_rule(rule);
        // Each of their attempts takes several seconds, as that of a master does.
        let key = ObjectKey::new(&workload.keys[0].name.bucket, "readable0");
        let register = RegisterId::for_key(&key);
        delay_calls(world, move |_, call| {
            let is_other = call.method == ReadManifest::METHOD
                && call
                    .decode_message()
                    .is_ok_and(|it: ReadManifest| it.upload.register != register);
            is_other.then_some(4 * SECOND)
        });
        sleep(Duration::from_mins(1)).await;

        let count_shards =
            || set.drives[11].list_files().keys().filter(|path| path.ends_with(".shard")).count();
        let (previous_count, rule) = (count_shards(), drop_shards_from(world, 11));
        put_objects(workload, "readable", 1).await?;
        world.network.rules.remove_rule(rule);
        let stored_at = Instant::now();
        while count_shards() == previous_count {
            ensure!(stored_at.elapsed() < 10 * SECOND, "the readable object is not repaired");
            sleep(SECOND).await;
        }
        Ok(())
    })
}

#[test]
fn refill_from_saturated_disks_queues_no_read_until_it_times_out() -> Result<()> {
    const OBJECT_COUNT: usize = 64;
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        let rule = drop_shards_from(world, 11);
        put_objects(workload, "frame", OBJECT_COUNT).await?;
        let busy_until = serialize_reads(world);
        world.network.rules.remove_rule(rule);

        let started_at = Instant::now();
        while count_restored_shards(world) < OBJECT_COUNT {
            let delay = *busy_until.lock() - Instant::now();
            ensure!(delay < 40 * SECOND, "a read waits for {delay:?}");
            ensure!(started_at.elapsed() < Duration::from_mins(5), "the refill has not ended");
            sleep(SECOND).await;
        }
        Ok(())
    })
}

#[test]
fn refill_keeps_few_objects_in_memory_and_takes_the_weakest_early() -> Result<()> {
    const OBJECT_COUNT: usize = 60;
    let shrink_limits = |parameters: &mut Parameters| parameters.limit_mask = u64::MAX;
    run_test_with_parameters(1, ONE_SET, shrink_limits, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        put_objects(workload, "a", OBJECT_COUNT).await?;
        ensure!(workload.get_status().await?.health == Health::Healthy);
        // The pass reaches this key last, and the last member never gets its shard.
        drop_shards_from(world, 11);
        put_objects(workload, "z", 1).await?;
        let weakest = RegisterId::for_key(&ObjectKey::new(&workload.keys[0].name.bucket, "z0"));
        let weakest_prefix = String::from_iter(weakest.0.map(|byte| format!("{byte:02x}")));
        sleep(Duration::from_mins(1)).await;

        let node = set.get_node(0);
        world.kill_node(node);
        set.replace_files(0, Snapshot::new_empty());
        delay_method(world, ReadManifest::METHOD, SECOND);
        world.restart_node(node);
        let started_at = Instant::now();
        loop {
            sleep(SECOND / 4).await;
            let mut shards = Vec::from_iter(set.drives[0].list_files().into_keys());
            shards.retain(|path| path.ends_with(".shard"));
            let has_weakest = shards.iter().any(|path| path.contains(&weakest_prefix));
            ensure!(has_weakest || shards.len() < OBJECT_COUNT / 2, "the weakest object is late");
            let status = get_disk_status(&world.get_endpoint(node).node.slots[0]);
            let pending_count = status.map_or(0, |status| status.repair.pending_objects);
            ensure!(pending_count <= 8, "{pending_count} objects are in memory");
            if shards.len() > OBJECT_COUNT {
                return Ok(());
            }
            ensure!(started_at.elapsed() < Duration::from_mins(10), "the refill does not end");
        }
    })
}

#[test]
fn unavailable_objects_cost_few_attempts_and_are_repaired_once_their_disks_return() -> Result<()> {
    const OBJECT_COUNT: usize = 1000;
    run_test(1, ONE_SET, async |workload| {
        let world = workload.world;
        let rule = drop_shards_from(world, 9);
        put_objects(workload, "unavailable", OBJECT_COUNT).await?;
        world.nodes[7..9].iter().for_each(|&node| world.kill_node(node));
        world.network.rules.remove_rule(rule);
        let attempted = Arc::new(Mutex::new(0));
        let claims = attempted.clone();
        delay_calls(world, move |sender, call| {
            let is_own = sender.0 == 11 && call.address.is_some_and(|it| it.member == 11);
            *claims.lock() += usize::from(is_own && call.method == ClaimShard::METHOD);
            None
        });
        sleep(Duration::from_mins(1)).await;
        let attempt_count = *attempted.lock();
        ensure!((1..OBJECT_COUNT).contains(&attempt_count), "{attempt_count} attempts in a minute");
        ensure!(workload.get_status().await?.repair.is_blocked, "status omits the failures");
        world.nodes[7..9].iter().for_each(|&node| world.start_node(node));
        sleep(Duration::from_mins(1)).await;
        ensure!(workload.get_status().await?.health == Health::Healthy, "the repair is unfinished");
        Ok(())
    })
}
