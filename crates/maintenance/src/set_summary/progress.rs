//! Lists the multipart uploads of one set from what backfill knows, without further inventories.

use std::sync::Arc;

use barrow_disk::{DiskError, DiskResult};
use barrow_protocol::messages::ListUploadProgress;
use barrow_protocol::reports::UploadProgress;
use barrow_replica::DiskHandler;
use tokio::time::Instant;

use crate::maintained::MaintainedReplica;

/// With the longest keys, this many are a third of a message.
const MAX_UPLOAD_COUNT: usize = 8192;

impl DiskHandler<ListUploadProgress> for MaintainedReplica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ListUploadProgress,
    ) -> DiskResult<(Vec<UploadProgress>, usize)> {
        let started_at = Instant::now();
        let live = self.refresh_uploads(call.members, None).await?;
        if !self.backfill.tracker.lock().has_uploads_before(started_at) {
            // The caller then asks another member.
            return Err(DiskError::Overloaded);
        }
        let now = self.environment.get_timestamp();
        let measurements = self.backfill.tracker.lock().measure_uploads(live, now);
        let mut uploads = Vec::new();
        for (upload, parts) in measurements {
            let record = self.read_local_record(upload.register).await?;
            let open = record.find_upload(upload.id).filter(|open| open.get_settings().is_some());
            if let Some(open) = open {
                uploads.push(parts.into_progress(record.get_key(), open, self.set.id, now));
            }
        }
        let upload_count = uploads.len();
        uploads.sort_by_key(|upload| upload.initiated_unix_ms);
        uploads.truncate(call.limit.min(MAX_UPLOAD_COUNT));
        Ok((uploads, upload_count))
    }
}
