//! Reports the damage that readers find.

use barrow_protocol::messages::VerifyShard;
use barrow_types::{MemberIndex, PartInfo, UploadRef};

use crate::client::SetClient;

/// Further reports are dropped. The next read or scrub finds the same damage.
const MAX_PENDING_REPORTS: usize = 64;

impl SetClient {
    /// Reports, without waiting, that a reader found the shard of `part` on `member` corrupt or missing.
    pub(crate) fn report_bad_shard(&self, member: MemberIndex, upload: UploadRef, part: &PartInfo) {
        let report = (self.disks[member], upload, part.number);
        let mut pending_reports = self.resources.pending_reports.lock();
        if pending_reports.len() >= MAX_PENDING_REPORTS || !pending_reports.insert(report) {
            return;
        }
        drop(pending_reports);
        // The disk reads the shard again, because the bytes may have been damaged in transit.
        let verified = self.call_member(member, &VerifyShard { upload, part: part.clone() });
        let set = self.clone();
        self.environment.spawn_task(async move {
            let _ = verified.await;
            set.resources.pending_reports.lock().remove(&report);
        });
    }
}
