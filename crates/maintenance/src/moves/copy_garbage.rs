//! Deletes what clients have deleted from the copy of a drain.
//!
//! A drain can wait for days. Its target has no registers and so no sweep, and would fill with the shards
//! of replaced objects.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::records::FileRetention;
use barrow_replica::ShardCopier;
use barrow_types::{Limit, UploadRef};

const PAGE_LENGTH: Limit<usize> = Limit::new(256, 2);

/// Deletes the uploads of the target that are not among `source_uploads`, if the set confirms that they
/// are garbage. The source may also have lost them, and the copy then has the member's only shards.
pub(super) async fn delete_copied_garbage(
    ShardCopier { set, disk, .. }: &ShardCopier<'_>,
    source_uploads: &[UploadRef],
) -> DiskResult<()> {
    let (source_uploads, mut after) = (BTreeSet::from_iter(source_uploads), None);
    loop {
        // An unreadable directory only keeps its garbage.
        let (uploads, _) = disk.list_uploads(after, PAGE_LENGTH.get()).await?;
        for &upload in uploads.iter().filter(|upload| !source_uploads.contains(upload)) {
            match set.read_retention(upload).await {
                // The source has already waited for the readers.
                Ok(FileRetention::Nothing) => {
                    _ = disk.delete_upload(upload, Duration::ZERO).await?
                }
                Ok(_) => {}
                // The next pass repeats this.
                Err(_) => return Ok(()),
            }
        }
        if uploads.len() < PAGE_LENGTH.get() {
            return Ok(());
        }
        after = uploads.last().copied();
    }
}
