//! The audit log's lines for deletions of keys that no S3 request names.

use barrow_protocol::StoreError;
use barrow_protocol::records::{DeleteRequest, Deletion};
use barrow_types::{ObjectKey, UploadId, VersionId};

use crate::Gateway;

#[derive(Clone, Copy)]
pub struct AuditedDeletion<'a> {
    pub operation: &'static str,
    pub key: &'a ObjectKey,
    pub version: Option<VersionId>,
    pub upload_id: Option<UploadId>,
    /// The id of the lifecycle rule.
    pub rule: Option<&'a str>,
    /// Why an upload is aborted without a rule.
    pub reason: Option<&'static str>,
}

/// Writes the line of a deletion that is cancelled, which may still take effect.
struct CancellationGuard<'a>(Option<AuditedDeletion<'a>>);

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        if let Some(deletion) = self.0 {
            deletion.write_line(Some(&StoreError::OutcomeUnknown), false);
        }
    }
}

impl<'a> AuditedDeletion<'a> {
    pub fn new(operation: &'static str, key: &'a ObjectKey) -> Self {
        Self { operation, key, version: None, upload_id: None, rule: None, reason: None }
    }

    pub fn for_upload(key: &'a ObjectKey, id: UploadId) -> Self {
        Self { upload_id: Some(id), ..Self::new("ExpireUpload", key) }
    }

    /// Runs `request`. A rule gets no line for a version that has changed since it was read.
    pub async fn run_deletion(
        mut self,
        gateway: &Gateway,
        request: &DeleteRequest,
    ) -> Result<Deletion, StoreError> {
        let result = self.run_guarded(gateway.delete_object(self.key, request, None)).await;
        let marker = result.as_ref().ok().filter(|deletion| deletion.is_delete_marker);
        let added_marker = marker.filter(|_| request.version.is_none());
        self.version = added_marker.and_then(|marker| marker.version).or(self.version);
        let is_refused = result.as_ref().is_err_and(StoreError::is_deletion_refusal);
        if self.rule.is_none() || !is_refused {
            self.write_line(result.as_ref().err(), marker.is_some());
        }
        result
    }

    /// Runs `abort`, which returns whether it has ended the upload.
    pub async fn run_abort(
        self,
        abort: impl Future<Output = Result<bool, StoreError>>,
    ) -> Result<bool, StoreError> {
        let result = self.run_guarded(abort).await;
        if result != Ok(false) {
            self.write_line(result.as_ref().err(), false);
        }
        result
    }

    async fn run_guarded<T>(self, change: impl Future<Output = T>) -> T {
        let mut guard = CancellationGuard(Some(self));
        let result = change.await;
        guard.0.take();
        result
    }

    fn write_line(self, error: Option<&StoreError>, is_delete_marker: bool) {
        let outcome = match error {
            None => "succeeded",
            Some(StoreError::Locked | StoreError::RetentionUncertain) => "refused",
            Some(_) => "unknown",
        };
        tracing::info!(
            target: "audit",
            operation = self.operation,
            outcome,
            error = error.map(ToString::to_string),
            bucket = self.key.bucket,
            key = self.key.key,
            version_id = self.version.map(|id| id.to_string()),
            delete_marker = is_delete_marker.then_some(true),
            upload_id = self.upload_id.map(|id| id.to_string()),
            rule = self.rule,
            reason = self.reason,
        );
    }
}
