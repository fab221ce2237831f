//! Counts the open uploads of one set by the live holders of their parts.

use barrow_types::WRITE_QUORUM;
use serde::{Deserialize, Serialize};

use super::sets::MAX_NAMED_OBJECTS;
use super::{DegradedObject, Health, HolderHistogram};
use crate::backfill::UploadRedundancy;

/// The open uploads that have acknowledged parts. A part counts within 30 s of its
/// acknowledgement, and an upload has as many live holders as its weakest part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UploadStatus {
    pub by_live_holders: HolderHistogram,
    /// Uploads with files to examine or shards to rebuild, unless their repair keeps failing.
    pub pending_count: u64,
    /// Uploads that have fewer than 9 live holders, or whose repair keeps failing.
    pub problem_count: u64,
    /// The first of those.
    pub named: Vec<DegradedUpload>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DegradedUpload {
    pub upload_id: String,
    pub object: DegradedObject,
}

impl UploadRedundancy {
    pub(super) fn get_health(&self) -> Health {
        Health::from_holders(self.live_holders, self.unexamined_count)
    }
}

impl UploadStatus {
    pub(super) fn from_uploads(mut uploads: Vec<UploadRedundancy>) -> Self {
        uploads.sort_by_key(|upload| upload.live_holders);
        let mut status = Self::default();
        for upload in uploads {
            let UploadRedundancy { live_holders, unexamined_count, repair_error, .. } = upload;
            status.by_live_holders[live_holders] += 1;
            status.pending_count += u64::from(upload.is_pending && repair_error.is_none());
            if live_holders + unexamined_count >= WRITE_QUORUM && repair_error.is_none() {
                continue;
            }
            status.problem_count += 1;
            if let Some(key) = upload.key.filter(|_| status.named.len() < MAX_NAMED_OBJECTS) {
                let object = DegradedObject { name: key.to_string(), live_holders, repair_error };
                status
                    .named
                    .push(DegradedUpload { upload_id: upload.upload.id.to_string(), object });
            }
        }
        status
    }
}
