//! Repeats failed repairs as soon as a member of the set returns.
//!
//! Their errors may have been caused by its absence. Status would otherwise say that they cannot
//! finish until they have, which takes minutes on saturated disks.

use std::time::Duration;

use barrow_types::MemberSet;
use tokio::time::sleep;

use crate::maintained::MaintainedReplica;
use crate::repair_queue::Lane;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn retry_after_outages(replica: &MaintainedReplica) {
    let queue = &replica.repair_queue;
    loop {
        queue.attempt_failed.notified().await;
        let mut absent = !replica.set.find_reachable_members(MemberSet::ALL).await;
        while queue.count_tasks(Lane::Retry) > 0 {
            sleep(POLL_INTERVAL).await;
            // Only a reply shows a return, because a member's failure expires without one.
            let reachable = replica.set.find_reachable_members(absent).await;
            if !(absent & reachable).is_empty() {
                queue.forget_failures();
            }
            absent = !reachable;
        }
    }
}
