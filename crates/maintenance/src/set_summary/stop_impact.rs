//! Counts the objects and open uploads of one set that depend on some of its members.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{AssessStop, ListOpenUploads, MissingHolders, StopImpact};
use barrow_protocol::records::KeyRecord;
use barrow_replica::{DiskHandler, list_open_uploads};
use barrow_types::{MemberSet, READ_QUORUM, SET_SIZE, UploadRef, WRITE_QUORUM};
use futures::StreamExt;
use tokio::time::Instant;

use crate::maintained::MaintainedReplica;

/// Any group of this many serving members includes one that has an acknowledged record.
const WITNESS_COUNT: usize = SET_SIZE - WRITE_QUORUM + 1;

impl MaintainedReplica {
    /// Returns whether this disk's index, from which the tracker learns of uploads, has every open
    /// one. It lacks an upload whose Create it has missed, until anti-entropy copies the record.
    /// Returns `None` if a read fails.
    async fn has_all_open_uploads(&self, members: MemberSet) -> Option<bool> {
        let replies = self.set.call_members(members, &ListOpenUploads);
        let replies = replies.filter_map(|(_, reply)| ready(reply.ok()));
        let listings: Vec<_> = replies.map(|reply| reply.value).take(WITNESS_COUNT).collect().await;
        if listings.len() < WITNESS_COUNT {
            return None;
        }
        let listed: BTreeSet<UploadRef> = listings.into_iter().flatten().collect();
        let own = BTreeSet::from_iter(list_open_uploads(self.disk.get_registers()).await.ok()?);
        for upload in listed.difference(&own) {
            let committed: KeyRecord = self.set.read_register(upload.register).await.ok()?;
            if committed.find_upload(upload.id).is_some_and(|it| it.get_settings().is_some())
                && self
                    .read_local_record(upload.register)
                    .await
                    .ok()?
                    .find_upload(upload.id)
                    .is_none()
            {
                return Some(false);
            }
        }
        Some(true)
    }
}

/// It reads only the repair queues and the open uploads, so it is fast for any number of objects.
impl DiskHandler<AssessStop> for MaintainedReplica {
    async fn handle_call(self: &Arc<Self>, call: AssessStop) -> DiskResult<StopImpact> {
        let has_all_uploads = self.has_all_open_uploads(call.members).await == Some(true);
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
            has_pending_checks: !has_all_uploads
                || (scan.audited - scan.checking).len() + WRITE_QUORUM <= SET_SIZE,
            object_count: scan.missing_holders.values().filter(is_affected).count(),
            upload_count,
        })
    }
}
