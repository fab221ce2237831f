//! Counts the objects and open uploads of one set that depend on some of its members.

use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{AssessStop, MissingHolders, StopImpact};
use barrow_replica::DiskHandler;
use barrow_types::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};
use tokio::time::Instant;

use crate::maintained::MaintainedReplica;

/// It reads only the repair queues and the upload tracker, so it is fast for any number of objects.
impl DiskHandler<AssessStop> for MaintainedReplica {
    async fn handle_call(self: &Arc<Self>, call: AssessStop) -> DiskResult<StopImpact> {
        let started_at = Instant::now();
        let members = self.examine_changes_before(call.members, started_at).await?;
        let count_uploads = |live| {
            self.backfill.tracker.lock().count_dependent_uploads(live, call.stopping, started_at)
        };
        let (upload_count, scan) = self.scan_uploads_and_objects(members, count_uploads).await?;
        let remaining = scan.audited - call.stopping;
        let is_affected = |missing: &&MissingHolders| {
            // A stop changes nothing for an object that repair cannot read either.
            let is_unreadable =
                (scan.live - missing.lacking).len() < READ_QUORUM && missing.repair_error.is_some();
            (remaining - missing.lacking).len() < READ_QUORUM && !is_unreadable
        };
        Ok(StopImpact {
            audited_count: remaining.len(),
            // 9 members have an object's record, and each of them reports all holders that it lacks.
            has_pending_checks: (scan.audited - scan.checking).len() + WRITE_QUORUM <= SET_SIZE,
            object_count: scan.missing_holders.values().filter(is_affected).count(),
            upload_count,
        })
    }
}
