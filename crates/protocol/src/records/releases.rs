//! Which files a change of a key's record has made garbage.

use barrow_types::UploadId;

use super::key::{FileRetention, KeyRecord};

/// Uploads of one key, each with the files that it must keep.
pub type FileRetentions = Vec<(UploadId, FileRetention)>;

/// Returns the uploads whose files `record` protects.
pub fn list_file_owners(record: &KeyRecord) -> FileRetentions {
    let uploads = record.get_uploads().iter().map(|upload| upload.id);
    let ids = uploads.chain(record.get_object().map(|object| object.upload_id));
    ids.map(|id| (id, record.get_retention(id))).collect()
}

/// Returns those of `previous_owners` that may have garbage now that the value is `record`.
pub fn list_releases(previous_owners: FileRetentions, record: &KeyRecord) -> FileRetentions {
    // A PutObject writes at most one attempt, so publishing it leaves nothing to delete.
    let put = record.get_object().filter(|object| object.etag.part_count.is_none());
    let find_release = |(id, previous): (UploadId, FileRetention)| {
        let retention = record.get_retention(id);
        let is_current_put = put.is_some_and(|object| object.upload_id == id);
        (retention != previous && !is_current_put).then_some((id, retention))
    };
    previous_owners.into_iter().filter_map(find_release).collect()
}
