//! Objects that cannot be repaired delay no other.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::PutRequest;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::ReadManifest;
use barrow_types::{ObjectKey, RegisterId};
use tokio::time::{Instant, sleep};

use super::status::{SECOND, drop_shards_from};
use super::{ONE_SET, delay_calls, run_test};
use crate::client::{Payload, send_request_to};
use crate::workload::Workload;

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
