//! A crash during a repair leaves no file that counts without being durable.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_protocol::reports::Health;
use barrow_types::{ObjectKey, RegisterId};
use tokio::time::{Instant, sleep};

use super::repair_order::put_objects;
use super::status::SECOND;
use super::{ONE_SET, run_test};

const OBJECT_COUNT: usize = 200;

#[test]
fn manifest_that_was_renamed_just_before_a_crash_is_fsynced_before_it_counts() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, drive) = (workload.world, &workload.world.sets[0].drives[5]);
        put_objects(workload, "", OBJECT_COUNT).await?;
        ensure!(workload.get_status().await?.health == Health::Healthy);
        sleep(5 * SECOND).await;

        // This object has the lowest register, so the rest of the batch is checked after it.
        let path = drive.list_files().into_keys().find(|path| path.ends_with(".manifest"));
        let path = path.context("no manifest")?;
        drive.remove_path(&path);
        drive.change_faults(|it| it.latency = SECOND / 4);
        let opening = world.get_endpoint(world.nodes[5]).node.slots[0].get_opening();
        let listener = opening.context("the disk is closed")?.repair_listener.clone();
        for index in 0..OBJECT_COUNT {
            let key = ObjectKey::new(&workload.keys[0].name.bucket, index.to_string());
            listener.schedule_file_check(RegisterId::for_key(&key));
        }
        while !drive.has_file(&path) {
            // Each job then makes one operation per iteration.
            let until = Instant::now() + Duration::from_millis(3);
            drive.change_faults(|it| it.hang = Some((1.0, until)));
            sleep(Duration::from_millis(1)).await;
        }
        world.kill_node(world.nodes[5]);
        let is_durable = || drive.take_snapshot(0.0).list_files().contains_key(&path);
        ensure!(!is_durable(), "the crash came after the fsync");

        drive.change_faults(|it| (it.latency, it.hang) = Default::default());
        world.start_node(world.nodes[5]);
        while workload.get_status().await?.health != Health::Healthy {
            sleep(SECOND / 10).await;
        }
        ensure!(is_durable(), "the status is healthy, but a power failure would remove {path}");
        Ok(())
    })
}
