//! Reports the corrupt blocks that readers find. A disk knows by itself of a read that has failed.

use barrow_protocol::messages::ReportCorruptShard;
use barrow_types::{MemberIndex, PartInfo, UploadRef};

use crate::client::SetClient;

/// Further reports are dropped. A disk replies at once, so only unreachable ones can cause that.
const MAX_PENDING_REPORTS: usize = 4096;

impl SetClient {
    /// Reports, without waiting, that the shard of `part` on `member` has failed its checksums. The
    /// disk reads it again, because the bytes may have been damaged in transit.
    pub(crate) fn report_corrupt_shard(
        &self,
        member: MemberIndex,
        upload: UploadRef,
        part: &PartInfo,
    ) {
        let report = (self.get_disk(member), upload, part.number);
        let mut pending_reports = self.resources.pending_reports.lock();
        if pending_reports.len() >= MAX_PENDING_REPORTS || !pending_reports.insert(report) {
            return;
        }
        drop(pending_reports);
        let (set, part) = (self.clone(), part.clone());
        self.environment.spawn_task(async move {
            _ = set.call_member(member, &ReportCorruptShard { upload, part }).await;
            set.resources.pending_reports.lock().remove(&report);
        });
    }
}
