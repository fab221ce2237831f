//! Applies the [order of requests](crate::records::SigningOrder) to the changes of a key.

use std::sync::OnceLock;

use barrow_types::{UploadId, VersionId};
use serde::Serialize;

use super::{KeyError, KeyRecord};
use crate::records::invocations::InvocationId;
use crate::records::order::{Acceptance, SignedRequest, SigningOrder, StaleRequest};

impl From<StaleRequest> for KeyError {
    fn from(_: StaleRequest) -> Self {
        Self::StaleRequest
    }
}

impl KeyRecord {
    pub fn get_signing_order(&self) -> &SigningOrder {
        &self.extension.signing_order
    }

    /// Applies `change` unless `request` is stale. `description` must be equal in its retries.
    /// `request` is `None` for a change that no client has asked for.
    pub fn apply_in_order<T>(
        &mut self,
        request: Option<&SignedRequest>,
        description: &impl Serialize,
        change: impl FnOnce(&mut Self) -> Result<T, KeyError>,
    ) -> Result<T, KeyError> {
        if let Some(request) = request {
            self.extension.signing_order.check_request(request, description)?;
        }
        change(self).inspect(|_| self.record_change(request))
    }

    /// Aborts the upload `id` unless `request` is stale. That makes no other request stale.
    pub fn abort_upload_in_order(
        &mut self,
        id: UploadId,
        request: Option<&SignedRequest>,
    ) -> Result<(), KeyError> {
        if let Some(request) = request.filter(|_| self.find_upload(id).is_some()) {
            self.extension.signing_order.check_request(request, &("abort", id))?;
        }
        self.abort_upload(id)
    }

    /// Makes requests that were signed before `request` stale, and every logged answer outdated.
    pub(super) fn record_change(&mut self, request: Option<&SignedRequest>) {
        if let Some(request) = request {
            self.extension.signing_order.record_change(request);
        }
        self.extension.current_answer_count = (self.invocations.get_entry_count() > 0).then_some(0);
    }

    /// Fails if `request`, which deletes `version`, is stale. It deletes nothing.
    pub(super) fn check_deletion_order(
        &mut self,
        request: &SignedRequest,
        version: Option<VersionId>,
    ) -> Result<Acceptance, KeyError> {
        match version {
            // No later write has this id, so the request cannot undo one.
            Some(VersionId::Unique { .. }) => Ok(Acceptance::InOrder),
            _ => Ok(self.extension.signing_order.check_request(request, &version)?),
        }
    }

    /// Like [`Self::check_deletion_order`], for one entry of a DeleteObjects. The other keys rely on
    /// the answer [`Acceptance::Retry`], so that also needs a refusal with the same `entries_digest`.
    pub fn check_bulk_deletion_order(
        &mut self,
        request: &SignedRequest,
        version: Option<VersionId>,
        entries_digest: InvocationId,
    ) -> Result<Acceptance, KeyError> {
        let entry_result = self.check_deletion_order(request, version);
        if entry_result == Ok(Acceptance::InOrder) {
            return entry_result;
        }
        let request_result = self.extension.signing_order.check_request(request, &entries_digest);
        entry_result.and(request_result.map_err(KeyError::from))
    }

    /// See [`SigningOrder::check_abandoned_request`].
    pub fn check_abandoned_request(&self, request: Option<&SignedRequest>) -> Result<(), KeyError> {
        let Some(request) = request else { return Ok(()) };
        Ok(self.extension.signing_order.check_abandoned_request(request)?)
    }

    /// Like [`Self::check_abandoned_request`], for a Complete of the upload `id`. It also passes while
    /// the key's last write is known to precede `request`, whatever has happened to its tags or lock.
    /// `preceding_write` keeps that knowledge between the swaps of one request.
    pub fn check_abandoned_completion(
        &self,
        request: Option<&SignedRequest>,
        id: UploadId,
        preceding_write: &OnceLock<UploadId>,
    ) -> Result<(), KeyError> {
        let result = self.check_abandoned_request(request);
        // The deletion of a later version may have made this object current again.
        let last_write =
            self.object.as_ref().filter(|object| self.removed_modified < Some(object.modified));
        let Some(object) = last_write else { return result };
        if result.is_ok() {
            _ = preceding_write.set(object.upload_id);
        }
        // A PutObject gets its number after it was sent, and a Complete is signed after it knows `id`.
        let precedes_upload =
            object.etag.part_count.is_none() && object.upload_id.number < id.number;
        if precedes_upload || preceding_write.get() == Some(&object.upload_id) {
            Ok(())
        } else {
            result
        }
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::{ETag, ObjectData, Timestamp};

    use super::*;
    use crate::records::PublishedObject;

    fn apply_change(record: &mut KeyRecord, time_ms: u64, change: &str) {
        let request = SignedRequest::for_test(time_ms, time_ms);
        record.apply_in_order(Some(&request), &change, |_| Ok(())).unwrap();
    }

    fn create_id(number: u64) -> UploadId {
        UploadId { number, nonce: 0 }
    }

    fn write_object(record: &mut KeyRecord, upload_number: u64, part_count: Option<u16>) {
        let etag = ETag { md5: [0; 16], part_count };
        let modified = Timestamp(0);
        let summary = PublishedObject { size: 0, etag, checksum: None, modified, version: None };
        let data = ObjectData::Inline(Default::default());
        let object = summary.into_info(create_id(upload_number), Default::default(), data);
        record.add_object(object, modified, None, &Default::default()).unwrap();
    }

    #[test]
    fn abandoned_completion_passes_only_above_a_preceding_write() {
        for (number, part_count, signed_ms, expected) in [
            (6, Some(1), 0, true),
            (6, None, 1_000, false),
            (4, None, 9_000, true),
            (4, Some(1), 9_000, false),
        ] {
            let record = &mut KeyRecord::default();
            let request = SignedRequest::for_test(1_000, 1_000);
            let preceding_write = &OnceLock::new();
            let can_publish = |record: &KeyRecord| {
                (record.check_abandoned_completion(Some(&request), create_id(5), preceding_write))
                    .is_ok()
            };
            write_object(record, number, part_count);
            for (time, change) in [(signed_ms, "put"), (10_000, "tag")] {
                apply_change(record, time, change);
                assert_eq!(can_publish(record), expected, "{number} {part_count:?} {change}");
            }
            let first_object = record.object.clone();
            write_object(record, 7, None);
            assert!(!can_publish(record));
            for object in [first_object, None] {
                record.object = object;
                assert!(!can_publish(record));
            }
        }
    }

    #[test]
    fn key_confirms_the_retry_of_a_bulk_deletion_that_is_no_longer_stale_for_it() {
        let record = &mut KeyRecord::default();
        apply_change(record, 2_000, "put");
        for (time, entries, expected) in [
            (0, "same", Err(KeyError::StaleRequest)),
            (3_000, "other", Ok(Acceptance::InOrder)),
            (3_000, "same", Ok(Acceptance::Retry)),
        ] {
            let request = SignedRequest::for_test(time, time + 2_000);
            let digest = InvocationId::from_identity(&entries);
            assert_eq!(record.check_bulk_deletion_order(&request, None, digest), expected);
        }
    }
}
