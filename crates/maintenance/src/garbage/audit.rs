//! The audit log's lines for deletions that no S3 request makes.

use barrow_protocol::StoreError;
use barrow_protocol::records::Deletion;
use barrow_types::{ObjectKey, UploadId, VersionId};

pub(crate) struct AuditedDeletion<'a> {
    pub operation: &'static str,
    pub key: &'a ObjectKey,
    pub version: Option<VersionId>,
    pub upload_id: Option<UploadId>,
    /// The id of the lifecycle rule.
    pub rule: Option<&'a str>,
}

impl<'a> AuditedDeletion<'a> {
    pub fn new(operation: &'static str, key: &'a ObjectKey) -> Self {
        Self { operation, key, version: None, upload_id: None, rule: None }
    }

    pub fn record_deletion(mut self, result: &Result<Deletion, StoreError>) {
        let marker = result.as_ref().ok().filter(|deletion| deletion.is_delete_marker);
        self.version = marker.and_then(|marker| marker.version).or(self.version);
        self.record_outcome(result.as_ref().err(), marker.is_some());
    }

    pub fn record_outcome(self, error: Option<&StoreError>, is_delete_marker: bool) {
        let outcome = match error {
            None => "succeeded",
            Some(StoreError::Locked) => "refused",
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
        );
    }
}
