//! Rules and retentions on a quiet bucket.
//!
//! Beside the other clients of a round, some request explains nearly every removal of a version.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use barrow_protocol::records::LifecycleRule;
use tokio::time::sleep;

use super::expiry::create_rule;
use crate::model::Key;
use crate::operations::delete::delete_version;
use crate::operations::expiry::start_and_stop_expiry;
use crate::operations::get::head_version;
use crate::operations::list::list_key_versions;
use crate::operations::outages::run_with_future_clocks;
use crate::operations::put::put_object;
use crate::operations::settings::{Setting, change_object_lock, change_setting};
use crate::workload::Workload;

const WRITE_COUNT: usize = 12;
/// Of most writes without faults.
const MAX_WRITE_DURATION: Duration = Duration::from_millis(120);

/// An expiry that its owner has stopped removes nothing.
pub async fn check_stopped_expiries(workload: &Workload<'_>, key: &Key) -> Result<()> {
    for _ in 0..WRITE_COUNT / 2 {
        start_and_stop_expiry(workload, key).await?;
    }
    Ok(())
}

/// A version ages only once it is noncurrent, however long the write that replaces it stalls.
pub async fn check_stalled_replacements(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, rule) = (workload.world, LifecycleRule { expiration: None, ..create_rule(1) });
    change_setting(workload, &key.bucket, Setting::IsVersioningEnabled(true)).await?;
    change_setting(workload, &key.bucket, Setting::Rules(vec![rule])).await?;
    world.has_had_faults.set(true);
    let (day, has_finished) = (world.parameters.config.garbage.lifecycle_day, Cell::new(false));
    let writes = async {
        for _ in 0..WRITE_COUNT {
            let node = world.choose_node();
            let pause_node = async {
                sleep(world.random.generate_offset(MAX_WRITE_DURATION)).await;
                let process = world.get_endpoint(node).process;
                process.pause();
                sleep(day).await;
                process.resume();
                sleep(day / 2).await;
            };
            world.favoured_node.set(Some(node));
            futures::join!(put_object(workload, key), pause_node).0?;
        }
        has_finished.set(true);
        anyhow::Ok(())
    };
    let reads = async {
        while !has_finished.get() {
            head_version(workload, key, None).await?;
            list_key_versions(workload, key).await?;
            sleep(day / 5).await;
        }
        Ok(())
    };
    futures::try_join!(writes, reads).map(drop)
}

/// A jump of all clocks ends no retention.
pub async fn check_retentions(workload: &Workload<'_>, key: &Key) -> Result<()> {
    change_setting(workload, &key.bucket, Setting::IsVersioningEnabled(true)).await?;
    workload.world.has_had_faults.set(true);
    for _ in 0..WRITE_COUNT {
        change_object_lock(workload, key).await?;
        if let Some(id) = put_object(workload, key).await?.and_then(|object| object.version) {
            run_with_future_clocks(workload, delete_version(workload, key, id, false)).await?;
        }
    }
    Ok(())
}
