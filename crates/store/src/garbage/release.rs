//! Deletes files as soon as a change of their key's register has made them garbage.

use barrow_disk::{Deletion, DiskError};
use barrow_types::{MemberSet, RegisterId, UploadId, UploadRef};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::local_disks::LocalDisk;
use crate::namespace::{KeyRecord, Retention};
use crate::routing::DiskCall;

/// Deletions that may wait for their grace period on one node. The sweep finds any others.
const MAX_PENDING_DELETIONS: usize = 65_536;

/// Uploads of one key, each with the files that it must keep.
pub(crate) type Retentions = Vec<(UploadId, Retention)>;

/// Returns the uploads whose files `record` protects.
pub(crate) fn list_file_owners(record: &KeyRecord) -> Retentions {
    let uploads = record.get_uploads().iter().map(|upload| upload.id);
    let ids = uploads.chain(record.get_object().map(|object| object.upload_id));
    ids.map(|id| (id, record.get_retention(id))).collect()
}

/// Returns those of `previous_owners` that may have garbage now that the value is `record`.
pub(crate) fn list_releases(previous_owners: Retentions, record: &KeyRecord) -> Retentions {
    // A PutObject writes at most one attempt, so publishing it leaves nothing to delete.
    let put = record.get_object().filter(|object| object.etag.part_count.is_none());
    let find_release = |(id, previous): (UploadId, Retention)| {
        let retention = record.get_retention(id);
        let is_current_put = put.is_some_and(|object| object.upload_id == id);
        (retention != previous && !is_current_put).then_some((id, retention))
    };
    previous_owners.into_iter().filter_map(find_release).collect()
}

/// Tells a disk the result of the deletion rule on a value that 9 members have accepted.
#[derive(Serialize, Deserialize)]
pub(super) struct ReleaseFiles {
    register: RegisterId,
    releases: Retentions,
}

impl DiskCall for ReleaseFiles {
    const METHOD: &str = "garbage.release";
    /// A full disk may need the space to catch up.
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = ();

    async fn execute(self, store: &Store, disk: &LocalDisk) -> Result<(), DiskError> {
        for (id, retention) in self.releases {
            store
                .apply_retention(disk, UploadRef { register: self.register, id }, retention)
                .await?;
        }
        Ok(())
    }
}

impl Store {
    /// Sends `releases` to the members without waiting. The sweep makes up for lost messages.
    pub(crate) fn announce_releases(&self, register: RegisterId, releases: Retentions) {
        if !releases.is_empty() {
            let call = ReleaseFiles { register, releases };
            drop(self.call_members(self.map.get_set(register), MemberSet::ALL, &call));
        }
    }

    /// `retention` must come from a value that 9 members have accepted.
    pub(super) async fn apply_retention(
        &self,
        disk: &LocalDisk,
        upload: UploadRef,
        retention: Retention,
    ) -> Result<(), DiskError> {
        match retention {
            Retention::All => {}
            Retention::Manifest(hash) => disk.trim_upload(upload, hash).await?,
            Retention::Nothing => self.schedule_deletion(disk, upload),
        }
        Ok(())
    }

    pub(super) fn is_deletion_pending(&self, disk: &LocalDisk, upload: UploadRef) -> bool {
        self.garbage.pending_deletions.lock().contains(&(disk.id, upload))
    }

    fn schedule_deletion(&self, disk: &LocalDisk, upload: UploadRef) {
        let deletion = (disk.id, upload);
        let mut pending = self.garbage.pending_deletions.lock();
        if pending.len() >= MAX_PENDING_DELETIONS || !pending.insert(deletion) {
            return;
        }
        let (store, disk) = (self.clone(), disk.clone());
        self.environment.spawn_task(async move {
            match store.delete_after_leases(&disk, upload).await {
                Ok(()) => metrics::counter!("barrow_garbage_deleted_uploads_total").increment(1),
                Err(error) => tracing::debug!(?upload, %error, "deletion is left to the sweep"),
            }
            store.garbage.pending_deletions.lock().remove(&deletion);
        });
    }

    async fn delete_after_leases(
        &self,
        disk: &LocalDisk,
        upload: UploadRef,
    ) -> Result<(), DiskError> {
        let grace_period = self.config.garbage.grace_period;
        while let Deletion::Deferred(delay) = disk.delete_upload(upload, grace_period).await? {
            tokio::time::sleep(delay).await;
        }
        Ok(())
    }
}
