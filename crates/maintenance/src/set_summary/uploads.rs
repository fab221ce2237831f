//! Counts the open uploads of one set by the live holders of their parts.

use barrow_protocol::reports::{DegradedObject, DegradedUpload, Health, UploadStatus};
use barrow_types::WRITE_QUORUM;

use super::MAX_NAMED_OBJECTS;
use crate::upload_tracker::UploadRedundancy;

impl UploadRedundancy {
    pub fn get_health(&self) -> Health {
        Health::from_holders(self.live_holders, self.unexamined_count)
    }
}

pub(crate) fn summarize_uploads(mut uploads: Vec<UploadRedundancy>) -> UploadStatus {
    uploads.sort_by_key(|upload| upload.live_holders);
    let mut status = UploadStatus::default();
    for upload in uploads {
        let UploadRedundancy { live_holders, unexamined_count, repair_error, .. } = upload;
        status.by_live_holders[live_holders] += 1;
        let is_unknown =
            (live_holders + 1..=live_holders + unexamined_count).contains(&WRITE_QUORUM);
        status.unexamined_by_live_holders[live_holders] += u64::from(is_unknown);
        status.pending_count += u64::from(upload.is_pending && repair_error.is_none());
        for (total, bytes) in status.missing_bytes.iter_mut().zip(upload.missing_bytes) {
            *total += bytes;
        }
        if live_holders + unexamined_count >= WRITE_QUORUM && repair_error.is_none() {
            continue;
        }
        status.problem_count += 1;
        if let Some(key) = upload.key.filter(|_| status.named.len() < MAX_NAMED_OBJECTS) {
            let object = DegradedObject { name: key.to_string(), live_holders, repair_error };
            status.named.push(DegradedUpload { upload_id: upload.upload.id.to_string(), object });
        }
    }
    status
}
