//! Finds the wrong shards of open uploads, which have no manifest and so no fingerprints.
//!
//! The member with shard 0 of a part decodes it, and so does each that has it recorded as undecodable.

use std::collections::BTreeSet;

use barrow_disk::IoClass;
use barrow_protocol::records::Upload;
use barrow_types::{PartInfo, READ_QUORUM, UploadRef};

use crate::maintained::MaintainedReplica;

impl MaintainedReplica {
    /// Returns the current parts of `upload` that this member decodes, if it is an open multipart upload.
    pub(super) async fn select_parts_to_decode(&self, upload: UploadRef) -> BTreeSet<PartInfo> {
        let record = self.read_local_record(upload.register).await.unwrap_or_default();
        if record.find_upload(upload.id).and_then(Upload::get_settings).is_none() {
            return BTreeSet::new();
        }
        // As for fingerprints, a set with too few disks has nothing to compare.
        let Ok(resolved) = self.set.resolve_parts(upload).await else { return BTreeSet::new() };
        let recorded = self.disk.list_undecodable_parts().remove(&upload).unwrap_or_default();
        let readable = resolved.parts.into_values().filter(|it| it.holders.len() >= READ_QUORUM);
        (readable.map(|part| part.info))
            .filter(|it| it.version.get_shard_index(self.member) == 0 || recorded.contains(it))
            .collect()
    }

    /// Has the wrong shards of `part` repaired. Returns false if they could not be identified.
    pub(super) async fn decode_open_part(&self, upload: UploadRef, part: &PartInfo) -> bool {
        self.set.discard_wrong_shards(upload, part, IoClass::Scrub).await != Ok(None)
    }
}
