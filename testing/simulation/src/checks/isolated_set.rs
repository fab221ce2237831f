//! 9 disks of a key's home accept its writes while every other drive of the cluster fails, whatever
//! the faults have left unfinished.

use std::time::Duration;

use anyhow::{Context, Result};
use barrow_types::{WRITE_QUORUM, mark_rare_branch};
use tokio::time::sleep;

use crate::model::Key;
use crate::operations::put::put_object;
use crate::operations::settings::change_bucket_tags;
use crate::operations::upload::upload_master;
use crate::wait::wait_for_answer;
use crate::workload::Workload;

/// About as long as a change of settings takes, so that the outage interrupts it at any step.
const CHANGE_DURATION: Duration = Duration::from_millis(100);

/// No client may have used `key`, so that its home owns it. Its bucket must not be deletable.
pub async fn check_isolated_set(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let world = workload.world;
    let home = &world.sets[world.get_home(&key.name).0 as usize];
    let is_caught_up = async || {
        let has_recovered = home.state_losses.lock().iter().all(|loss| loss.recovery.is_some());
        Ok((has_recovered && home.disks.iter().all(|&it| world.is_serving(it))).then_some(()))
    };
    wait_for_answer("all disks of the home serve", is_caught_up).await?;
    mark_rare_branch!("one set serves writes alone");
    let working = world.random.choose_members(WRITE_QUORUM);
    let begin_outage = async {
        sleep(world.random.generate_offset(CHANGE_DURATION)).await;
        world.fail_drives(|set, member| set.id != home.id || !working.contains(member));
    };
    futures::join!(change_bucket_tags(workload, key), begin_outage).0?;
    let write = async || match put_object(workload, key).await? {
        Some(_) => Ok(upload_master(workload, key).await?.then_some(())),
        None => Ok(None),
    };
    let result = wait_for_answer("the writes succeed", write).await;
    world.fail_drives(|_, _| false);
    result.with_context(|| format!("only the members {working:?} of set {} work", home.id.0))
}
