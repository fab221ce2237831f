//! DeleteBucket. `buckets` describes the handshake that keeps writes out of a deleted bucket.

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketChange, IndexedUpload, InvocationId, KeyRecord};
use barrow_types::ObjectKey;
use futures::{StreamExt, TryStreamExt, stream};

use crate::buckets::MAX_CHANGE_BACKOFF;
use crate::state::Gateway;

const MAX_DELETION_ATTEMPTS: usize = 5;

/// How many key registers DeleteBucket changes at a time.
const KEY_CONCURRENCY: usize = 32;

impl Gateway {
    /// Deletes a bucket without objects, and aborts its multipart uploads. Needs every set.
    pub async fn delete_bucket(
        &self,
        name: &str,
        invocation: Option<InvocationId>,
    ) -> Result<(), StoreError> {
        for _ in 0..MAX_DELETION_ATTEMPTS {
            // Refusing a bucket that is in use must not disturb its writers.
            self.get_bucket(name).await?;
            self.check_bucket_empty(name).await?;
            if self.attempt_deletion(name, invocation).await? {
                return Ok(());
            }
            tokio::time::sleep(self.environment.generate_jitter(MAX_CHANGE_BACKOFF)).await;
        }
        Err(StoreError::Contended)
    }

    /// Returns false if another request has ended the attempt.
    async fn attempt_deletion(
        &self,
        name: &str,
        invocation: Option<InvocationId>,
    ) -> Result<bool, StoreError> {
        let mut uploads = Vec::new();
        let decision = async {
            uploads = self.fence_writers(name).await?;
            Ok(Ok(None))
        };
        if !self
            .attempt_bucket_change(name, BucketChange::Deletion, invocation, |_| decision)
            .await?
        {
            return Ok(false);
        }
        // Garbage collection aborts the uploads that this misses.
        let abort = |record: &mut KeyRecord, upload: &IndexedUpload| {
            _ = record.abort_upload(upload.summary.id);
        };
        _ = self.change_uploads(uploads, abort).await;
        Ok(true)
    }

    /// Ends every running completion epoch in the bucket and then checks for objects. In the other
    /// order, an upload could be published between the two scans and be missed by both. Returns
    /// the bucket's multipart uploads.
    async fn fence_writers(
        &self,
        name: &str,
    ) -> Result<Vec<(ObjectKey, IndexedUpload)>, StoreError> {
        let mut uploads = self.list_all_uploads(name).await?;
        let completing = uploads.iter().filter(|(_, upload)| upload.running_epoch.is_some());
        let reopen = |record: &mut KeyRecord, upload: &IndexedUpload| {
            if let Some(epoch) = upload.running_epoch {
                record.reopen_upload(upload.summary.id, epoch);
            }
        };
        self.change_uploads(completing.cloned().collect(), reopen).await?;
        self.check_bucket_empty(name).await?;
        uploads.retain(|(_, upload)| upload.bucket_generation.is_some());
        Ok(uploads)
    }

    async fn change_uploads(
        &self,
        uploads: Vec<(ObjectKey, IndexedUpload)>,
        change: fn(&mut KeyRecord, &IndexedUpload),
    ) -> Result<(), StoreError> {
        let change_upload = |(key, upload): (ObjectKey, IndexedUpload)| async move {
            let key = self.locate_upload(&key, upload.summary.id).await?;
            key.change_record(|record| change(record, &upload)).await
        };
        let changes = stream::iter(uploads).map(change_upload);
        changes.buffer_unordered(KEY_CONCURRENCY).try_collect().await
    }

    async fn check_bucket_empty(&self, name: &str) -> Result<(), StoreError> {
        if self.has_objects(name).await? { Err(StoreError::BucketNotEmpty) } else { Ok(()) }
    }
}
