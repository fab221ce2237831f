//! Which files a change of a key's record has made garbage.

use barrow_types::UploadId;

use super::key::{FileRetention, KeyRecord};
use super::version::VersionUpdate;

/// Uploads of one key, each with the files that it must keep.
pub type FileRetentions = Vec<(UploadId, FileRetention)>;

/// The uploads whose files a key's record protected before a change.
pub struct FileOwners {
    retentions: FileRetentions,
    last_revision: u64,
}

impl FileOwners {
    pub fn from_record(record: &KeyRecord) -> Self {
        let uploads = record.get_uploads().iter().map(|upload| upload.id);
        let ids = uploads.chain(record.get_object().map(|object| object.upload_id));
        let retentions = ids.map(|id| (id, record.get_retention(id))).collect();
        Self { retentions, last_revision: record.get_last_revision() }
    }

    /// Returns the updates of versions that the change to `record` has made.
    pub fn list_updates<'a>(&self, record: &'a KeyRecord) -> &'a [VersionUpdate] {
        let updates = record.get_updates();
        &updates[updates.partition_point(|update| update.revision <= self.last_revision)..]
    }

    /// Returns the uploads that may have garbage now that the value is `record`.
    pub fn list_releases(&self, record: &KeyRecord) -> FileRetentions {
        // A PutObject writes at most one attempt, so publishing it leaves nothing to delete.
        let put = record.get_object().filter(|object| object.etag.part_count.is_none());
        let find_release = |&(id, previous): &(UploadId, FileRetention)| {
            // No change both replaces a version and evicts it, so its own register has no say.
            let retention = record.find_retention(id).unwrap_or(FileRetention::Nothing);
            let is_current_put = put.is_some_and(|object| object.upload_id == id);
            (retention != previous && !is_current_put).then_some((id, retention))
        };
        let deleted = self.list_updates(record).iter().filter(|update| update.version.is_none());
        let deleted = deleted.map(|update| (update.label.upload, FileRetention::Nothing));
        // After a reset, the upload of a deleted orphan can be open or published again.
        let deleted = deleted.filter(|&(id, _)| {
            record.find_upload(id).is_none() && record.find_held_object(id).is_none()
        });
        self.retentions.iter().filter_map(find_release).chain(deleted).collect()
    }
}
