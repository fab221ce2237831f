//! Repeats failed repairs as soon as a member of the set returns.
//!
//! Their errors may have been caused by its absence. Until their next attempt, which is up to 30 s
//! away, status would otherwise say that they cannot finish.

use std::time::Duration;

use tokio::time::sleep;

use crate::maintained::MaintainedReplica;
use crate::repair_queue::Lane;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn retry_after_outages(replica: &MaintainedReplica) {
    let queue = &replica.repair_queue;
    loop {
        queue.attempt_failed.notified().await;
        let mut absent = replica.set.get_health().failed;
        while queue.count_tasks(Lane::Retry) > 0 {
            sleep(POLL_INTERVAL).await;
            let previous = std::mem::replace(&mut absent, replica.set.get_health().failed);
            if !(previous - absent).is_empty() {
                queue.forget_failures();
            }
        }
    }
}
