//! A holder that is rolled back during the publishing round, which the random faults seldom cause.

use std::time::Duration;

use anyhow::Result;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::ListVersions;
use barrow_types::SET_SIZE;
use rayon::prelude::*;
use tokio::time::sleep;

use crate::faults::{Fault, inject_fault};
use crate::workload::objects::ReadOutcome;
use crate::workload::status::STATUS_EVENT;
use crate::{prepare_cluster, run_in_world};

const FAULT_DURATION: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[test]
fn status_shows_a_holder_that_was_rolled_back_during_the_publication() -> Result<()> {
    let count_checks = |seed| {
        run_in_world(seed, async |workload| {
            prepare_cluster(workload).await?;
            let (world, key) = (workload.world, &workload.keys[0]);
            // A key with an object stays on its set.
            workload.upload_master(key).await?;
            let ReadOutcome::Found(object) = workload.head_object(key).await? else { return Ok(0) };
            let set = world.find_set(key, object.upload_id);
            let member = world.random.generate_in(..SET_SIZE);
            let fault = Fault::RollbackDuringPublication;
            let publish = async {
                workload.upload_master(key).await?;
                workload.check_status_of_object(key).await
            };
            // Otherwise anti-entropy delivers the record before Complete returns.
            let stop_anti_entropy = async {
                while !set.state_losses.lock().iter().any(|loss| loss.recovery.is_some()) {
                    sleep(POLL_INTERVAL).await;
                }
                let node = set.get_node(member);
                world.network.faults.lock().failing_method = Some((node, ListVersions::METHOD));
                std::future::pending().await
            };
            let fault = inject_fault(world, fault, set, member, FAULT_DURATION);
            tokio::select! {
                biased;
                ((), result) = futures::future::join(fault, publish) => result?,
                () = stop_anti_entropy => {}
            }
            Ok(workload.statistics.take().get(STATUS_EVENT).copied().unwrap_or(0))
        })
    };
    let check_count: u64 = (0..60).into_par_iter().map(count_checks).sum::<Result<_>>()?;
    assert!(check_count > 0, "no seed recorded the member that was rolled back");
    Ok(())
}
