//! The swaps of a PutObject on its key's record, without I/O. Each recognizes its own effect, and
//! that of another attempt of the same invocation.

#[cfg(test)]
mod tests;

use barrow_protocol::records::{
    CompletionEpoch, Effect, Invocation, KeyError, KeyRecord, NoncurrentView, PartListDigest,
    PublishedObject, WriteConditions, WritePolicy,
};
use barrow_types::{
    Checksum, ChecksumAlgorithm, ChecksumType, NodeId, ObjectInfo, Timestamp, UploadId,
};

use crate::requests::PutRequest;

/// What distinguishes one attempt of a [`PutRequest`] from the others.
#[derive(Clone, Copy)]
pub struct PutAttempt {
    pub nonce: u64,
    pub initiated: Timestamp,
    pub gateway: NodeId,
    pub size: u64,
}

/// What a publication needs besides the key's record. [`KeyError::ViewOutdated`] asks for a new one.
#[derive(Default)]
pub(crate) struct PutView {
    /// Has the version that [`PutRequest::source`] names.
    pub archive: NoncurrentView,
    /// [`KeyRecord::find_first_identical`] of an object that has been compared with the body, and whether
    /// all bytes are equal. Concurrent repetitions thus do not outdate each other's comparisons.
    pub comparison: Option<(UploadId, bool)>,
}

impl PutRequest {
    /// Returns the attempt's upload and its running epoch, or `None` if another attempt has stored
    /// the request. Then its body is needed only for [`Self::confirm_repeat`].
    pub(crate) fn begin_attempt(
        &self,
        record: &mut KeyRecord,
        PutAttempt { nonce, initiated, gateway, size }: PutAttempt,
    ) -> Result<Option<(UploadId, CompletionEpoch)>, KeyError> {
        if let Some(upload) = record.find_upload_by_nonce(nonce) {
            return Ok(Some((upload.id, upload.epoch)));
        }
        // The answer to an ambiguous request depends on its body, so the publication decides it.
        if record.is_ambiguous(self.invocation) {
            let conditions = &WriteConditions::default();
            return record.begin_put(&self.key, nonce, initiated, gateway, conditions).map(Some);
        }
        match record.find_answer(self.invocation) {
            Some(Ok(_) | Err(KeyError::AlreadyPublished(_))) => return Ok(None),
            Some(Err(refusal)) => return Err(refusal),
            None => {}
        }
        let conditions = self.select_conditions(self.find_similar(record, size).is_some());
        match record.begin_put(&self.key, nonce, initiated, gateway, &conditions) {
            Ok(upload) => Ok(Some(upload)),
            Err(error) => record.apply_once(self.invocation, |_| Err(error)).map(|_| None),
        }
    }

    /// Answers a request for which [`Self::begin_attempt`] created no upload.
    pub(crate) fn confirm_repeat(
        &self,
        record: &mut KeyRecord,
        body: &PublishedObject,
    ) -> Result<PublishedObject, KeyError> {
        self.decide_answer(record, body, |_| Err(KeyError::OutcomeForgotten))
    }

    /// Makes `object` current, unless the request has been answered before.
    pub(crate) fn publish_attempt(
        &self,
        record: &mut KeyRecord,
        epoch: CompletionEpoch,
        mut object: ObjectInfo,
        policy: &WritePolicy,
        view: &PutView,
    ) -> Result<PublishedObject, KeyError> {
        let (id, body) = (object.upload_id, &PublishedObject::from(&object));
        self.decide_answer(record, body, |record| {
            if record.was_put_published(id) {
                let is_current = record.get_object().is_some_and(|it| it.upload_id == id);
                // The record no longer has the version id of a replaced object.
                let replaced = (!record.has_history()).then(|| body.clone());
                let published = record.describe_object().filter(|_| is_current).or(replaced);
                return published.ok_or(KeyError::OutcomeForgotten);
            }
            let mut first_identical = None;
            // `publish_version` reports the outcome of an upload that has ended.
            if record.find_upload(id).is_some() {
                self.apply_source(record, &mut object, &view.archive)?;
                if let Some(current) = self.find_equal_digests(record, body) {
                    let first = record.find_first_identical(current.upload_id);
                    let comparison = view.comparison.filter(|it| it.0 == first);
                    first_identical = comparison.ok_or(KeyError::ViewOutdated)?.1.then_some(first);
                    object.checksum =
                        select_checksum(current.checksum.clone(), object.checksum.take());
                }
            }
            let conditions = &self.select_conditions(first_identical.is_some());
            let published = record.publish_version(
                epoch,
                PartListDigest::default(),
                object,
                conditions,
                policy,
            )?;
            if let Some(invocation) = self.invocation {
                record.record_copy_source(invocation, self.source_id);
            }
            if let Some(first) = first_identical {
                record.record_identical_uploads(first, id);
            }
            Ok(published)
        })
    }

    /// Returns the current object if the request may replace it, provided that it has the bytes of
    /// `body`. An MD5 does not prove that, because a client can construct collisions.
    pub(crate) fn find_equal_digests<'a>(
        &self,
        record: &'a KeyRecord,
        body: &PublishedObject,
    ) -> Option<&'a ObjectInfo> {
        self.find_similar(record, body.size).filter(|&it| has_same_content(&it.into(), body))
    }

    /// Fails unless the source of a copy within the key is unchanged, except for its tags.
    fn apply_source(
        &self,
        record: &KeyRecord,
        copy: &mut ObjectInfo,
        archive: &NoncurrentView,
    ) -> Result<(), KeyError> {
        let Some(source) = self.source else { return Ok(()) };
        let object = record.find_version(source.id, archive)?.and_then(|version| version.object);
        let object =
            object.filter(|it| it.upload_id == source.upload).ok_or(KeyError::SourceChanged)?;
        if source.copies_tags {
            copy.attributes.tags = object.attributes.tags;
        }
        Ok(())
    }

    fn select_conditions(&self, is_identical: bool) -> WriteConditions {
        let mut conditions = self.conditions.clone();
        conditions.if_none_match.take_if(|_| is_identical);
        conditions
    }

    /// Success always describes an object with the content of `body`.
    fn decide_answer(
        &self,
        record: &mut KeyRecord,
        body: &PublishedObject,
        publish: impl FnOnce(&mut KeyRecord) -> Result<PublishedObject, KeyError>,
    ) -> Result<PublishedObject, KeyError> {
        let digest = (!self.is_copy).then(|| body.etag.into());
        let invocation = self.invocation.map(|request| Invocation { body: digest, ..request });
        // The logged answer is right for a new call only if the key has what that call would store.
        let is_stored = |object: &ObjectInfo| {
            self.has_same_attributes(object) && (!self.is_copy || object.etag == body.etag)
        };
        let may_be_other_call =
            record.is_ambiguous(invocation) && !record.get_object().is_some_and(is_stored);
        if record.find_answer(invocation).is_some() {
            self.is_repeat.store(true, std::sync::atomic::Ordering::Relaxed);
        }
        let answer = record.apply_once(invocation, |record| {
            let published = publish(record)?;
            if may_be_other_call {
                Err(KeyError::OutcomeForgotten)
            } else {
                Ok(Effect::Published(published))
            }
        });
        let published = match answer {
            Err(KeyError::AlreadyPublished(content)) => {
                (content == body.etag.into()).then(|| body.clone())
            }
            answer => answer?.into_published().filter(|object| has_same_content(object, body)),
        };
        published.ok_or(KeyError::InvocationReused)
    }

    /// Like [`Self::find_equal_digests`], before the body of `size` bytes has been read.
    fn find_similar<'a>(&self, record: &'a KeyRecord, size: u64) -> Option<&'a ObjectInfo> {
        let object = record.get_object().filter(|_| self.replaces_identical_object)?;
        let is_similar = object.size == size
            && object.etag.part_count.is_none()
            && self.has_same_attributes(object);
        is_similar.then_some(object)
    }

    fn has_same_attributes(&self, object: &ObjectInfo) -> bool {
        // The object may have got its retention from the bucket's default.
        let mut attributes = self.attributes.clone();
        attributes.lock.retention = attributes.lock.retention.or(object.attributes.lock.retention);
        object.attributes == attributes
    }
}

/// Returns the checksum of an object that replaces an identical one. The stored one remains, unless it
/// is the CRC64NVME that every object has anyway.
fn select_checksum(
    stored: Option<(ChecksumType, Checksum)>,
    new: Option<(ChecksumType, Checksum)>,
) -> Option<(ChecksumType, Checksum)> {
    match &stored {
        Some((_, checksum)) if checksum.algorithm != ChecksumAlgorithm::Crc64Nvme => stored,
        _ => new.or(stored),
    }
}

fn has_same_content(object: &PublishedObject, body: &PublishedObject) -> bool {
    let checksums = object.checksum.as_ref().zip(body.checksum.as_ref());
    (object.size, object.etag) == (body.size, body.etag)
        && checksums.is_none_or(|((_, a), (_, b))| a.algorithm != b.algorithm || a == b)
}
