//! DeleteBucket, and the handshake that keeps writes out of a deleted bucket.
//!
//! A writer commits `Completing` on its key and then reads the bucket on the same set. DeleteBucket
//! proposes the deletion on every set and then scans the keys. At least one of the two sees the
//! other's mark, and ends the other's attempt before it proceeds.

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketChange, BucketError, IndexedUpload};
use barrow_types::{ObjectKey, mark_rare_branch};
use futures::{StreamExt, TryStreamExt, stream};

use super::LocatedBucket;
use super::signing_order::BucketCall;
use crate::state::Gateway;
use crate::{AuditedDeletion, LocatedKey};

/// How many key registers DeleteBucket changes at a time.
const KEY_CONCURRENCY: usize = 32;

impl Gateway {
    /// Deletes a bucket without objects, and aborts its multipart uploads. Needs every set.
    pub async fn delete_bucket(
        &self,
        name: &str,
        call: impl Into<BucketCall>,
    ) -> Result<(), StoreError> {
        // Refusing a bucket that is in use must not disturb its writers.
        let decide = |_| async {
            let has_objects = self.has_objects(name).await?;
            Ok(if has_objects {
                Err(BucketError::NotEmpty)
            } else {
                Ok(BucketChange::ProposedDeletion)
            })
        };
        let bucket = self.locate_bucket(name);
        bucket.run_change(call.into(), decide).await?;
        // Garbage collection aborts the uploads that this misses.
        _ = bucket.abort_uploads_of_deleted_generations().await;
        Ok(())
    }
}

impl LocatedBucket<'_> {
    /// Ends every running completion epoch in the bucket, and then returns whether it is empty. In
    /// the other order, an upload could be published between the two scans and be missed by both.
    pub(super) async fn fence_writers(&self) -> Result<bool, StoreError> {
        let mut uploads = self.gateway.list_all_uploads(&self.name).await?;
        uploads.retain(|(_, upload)| upload.running_epoch.is_some());
        let reopen = |key: LocatedKey, upload: IndexedUpload| async move {
            let Some(epoch) = upload.running_epoch else { return Ok(()) };
            mark_rare_branch!("DeleteBucket ends the epoch of a writer");
            key.change_record(|record| record.reopen_upload(upload.summary.id, epoch))
                .await
                .map(drop)
        };
        self.change_uploads(uploads, reopen).await?;
        Ok(!self.gateway.has_objects(&self.name).await?)
    }

    async fn abort_uploads_of_deleted_generations(&self) -> Result<(), StoreError> {
        let mut uploads = self.gateway.list_all_uploads(&self.name).await?;
        // Read last, so that no listed upload belongs to a later generation.
        let current = self.read_home().await?.get_bucket().map(|bucket| bucket.generation);
        uploads.retain(|(_, it)| it.bucket_generation.is_some() && it.bucket_generation != current);
        let abort = |key: LocatedKey, upload: IndexedUpload| async move {
            let (id, reason) = (upload.summary.id, Some("deleted_bucket"));
            let audit = AuditedDeletion { reason, ..AuditedDeletion::for_upload(&key.name, id) };
            audit.run_abort(key.change_record(|it| it.abort_upload(id).is_ok())).await.map(drop)
        };
        self.change_uploads(uploads, abort).await
    }

    async fn change_uploads<F: Future<Output = Result<(), StoreError>>>(
        &self,
        uploads: Vec<(ObjectKey, IndexedUpload)>,
        change: fn(LocatedKey, IndexedUpload) -> F,
    ) -> Result<(), StoreError> {
        let change_upload = |(key, upload): (ObjectKey, IndexedUpload)| async move {
            change(self.gateway.locate_upload(&key, upload.summary.id).await?, upload).await
        };
        let changes = stream::iter(uploads).map(change_upload);
        changes.buffer_unordered(KEY_CONCURRENCY).try_collect().await
    }
}
