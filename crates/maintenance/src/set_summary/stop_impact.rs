//! Counts the objects and open uploads of one set that depend on some of its members.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{AssessStop, MissingHolders, StopImpact};
use barrow_protocol::reports::{convert_report, v2};
use barrow_replica::DiskHandler;
use barrow_types::{MemberSet, READ_QUORUM};
use tokio::time::{Instant, sleep};

use super::PROGRESS_POLL_INTERVAL;
use crate::maintained::MaintainedReplica;
use crate::set_scan::SetScan;

/// A busy set always has new objects with 9 holders, so the check waits this long for those that
/// it finds first, and ignores later ones.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns whether the stop leaves too few of `holders`. One that takes none of them lowers nothing.
fn is_affected(call: &AssessStop, holders: MemberSet) -> bool {
    let remaining = holders - call.stopping;
    remaining.len() < if remaining == holders { READ_QUORUM } else { call.min_holders }
}

/// A stop changes nothing for an object that repair cannot read either.
fn is_unreadable(scan: &SetScan, missing: &MissingHolders) -> bool {
    (scan.live - missing.lacking).len() < READ_QUORUM && missing.repair_error.is_some()
}

impl MaintainedReplica {
    /// Returns the last scan, and the holders of the objects in `scan` that still lack some.
    async fn wait_for_new_objects(
        &self,
        call: &AssessStop,
        mut scan: SetScan,
    ) -> (SetScan, Vec<MemberSet>) {
        let (awaited, started_at) = (scan.list_uploads_in_progress(), Instant::now());
        loop {
            let (mut in_progress, mut settled) = (Vec::new(), Vec::new());
            for missing in scan.missing_holders.values().filter(|it| !is_unreadable(&scan, it)) {
                if !scan.is_in_progress(missing) {
                    settled.push(scan.select_holders(missing));
                } else if !missing.recent_uploads.is_disjoint(&awaited) {
                    in_progress.push(scan.select_holders(missing));
                }
            }
            let [is_waiting, is_refused] =
                [&in_progress, &settled].map(|list| list.iter().any(|&it| is_affected(call, it)));
            if !is_waiting || is_refused || started_at.elapsed() >= PROGRESS_TIMEOUT {
                return (scan, [in_progress, settled].concat());
            }
            sleep(PROGRESS_POLL_INTERVAL).await;
            scan = self.scan_set(scan.live, None).await;
        }
    }
}

/// It reads only the repair queues and the open uploads, so it is fast for any number of objects.
impl DiskHandler<AssessStop> for MaintainedReplica {
    async fn handle_call(self: &Arc<Self>, call: AssessStop) -> DiskResult<StopImpact> {
        let barrier = Instant::now();
        let describe_uploads = |live| {
            let tracker = self.backfill.tracker.lock();
            (tracker.list_part_copies(live, barrier), tracker.has_uploads_before(barrier))
        };
        let ((uploads, has_all_uploads), scan) =
            self.scan_uploads_and_objects(call.members, Some(barrier), describe_uploads).await?;
        let (has_recent_objects, live) = (scan.has_recent_objects(), scan.live);
        let (scan, objects) = self.wait_for_new_objects(&call, scan).await;
        let is_affected = |holders: &MemberSet| is_affected(&call, *holders);
        let all_holders = uploads.iter().flatten().chain(&objects).chain([&scan.audited]);
        Ok(StopImpact {
            audited_count: (scan.audited - call.stopping).len(),
            has_pending_checks: !has_all_uploads || !has_recent_objects || scan.live != live,
            object_count: objects.iter().filter(|holders| is_affected(holders)).count(),
            upload_count: uploads.iter().filter(|parts| parts.iter().any(is_affected)).count(),
            fewest_holders: all_holders.map(|&holders| (holders - call.stopping).len()).min(),
        })
    }
}

impl DiskHandler<v2::AssessStop> for MaintainedReplica {
    async fn handle_call(
        self: &Arc<Self>,
        v2::AssessStop { members, stopping }: v2::AssessStop,
    ) -> DiskResult<v2::StopImpact> {
        let call = AssessStop { members, stopping, min_holders: READ_QUORUM };
        Ok(convert_report(&self.handle_call(call).await?))
    }
}
