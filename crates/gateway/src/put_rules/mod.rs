//! The swaps of a PutObject on its key's record, without I/O. Each recognizes its own effect, and
//! that of another attempt of the same invocation.

#[cfg(test)]
mod tests;

use barrow_protocol::records::{
    CompletionEpoch, Effect, KeyError, KeyRecord, PartListDigest, PublishedObject, WritePolicy,
};
use barrow_types::{NodeId, ObjectInfo, Timestamp, UploadId};

use crate::requests::PutRequest;

/// What distinguishes one attempt of a [`PutRequest`] from the others.
#[derive(Clone, Copy)]
pub struct PutAttempt {
    pub nonce: u64,
    pub initiated: Timestamp,
    pub gateway: NodeId,
    pub size: u64,
}

impl PutRequest {
    /// Returns the attempt's upload and its running epoch, or `None` if the request seems to be
    /// stored already. Then its body is needed only for [`Self::confirm_repeat`].
    pub(crate) fn begin_attempt(
        &self,
        record: &mut KeyRecord,
        PutAttempt { nonce, initiated, gateway, size }: PutAttempt,
    ) -> Result<Option<(UploadId, CompletionEpoch)>, KeyError> {
        if let Some(upload) = record.find_upload_by_nonce(nonce) {
            return Ok(Some((upload.id, upload.epoch)));
        }
        match record.find_answer(self.invocation) {
            Some(Ok(_) | Err(KeyError::AlreadyPublished(_))) => return Ok(None),
            Some(Err(refusal)) => return Err(refusal),
            None => {}
        }
        match record.begin_put(&self.key, nonce, initiated, gateway, &self.conditions) {
            Ok(upload) => Ok(Some(upload)),
            Err(KeyError::PreconditionFailed) if self.find_similar(record, size).is_some() => {
                Ok(None)
            }
            Err(error) => record.apply_once(self.invocation, |_| Err(error)).map(|_| None),
        }
    }

    /// Answers a request for which [`Self::begin_attempt`] created no upload.
    pub(crate) fn confirm_repeat(
        &self,
        record: &mut KeyRecord,
        body: &PublishedObject,
    ) -> Result<PublishedObject, KeyError> {
        // If the conditions hold, the key has changed meanwhile, and the client must retry.
        self.decide_answer(record, body, |record| {
            record.check_conditions(&self.conditions).and(Err(KeyError::EpochEnded))
        })
    }

    /// Makes `object` current, unless the request has been answered before.
    pub(crate) fn publish_attempt(
        &self,
        record: &mut KeyRecord,
        epoch: CompletionEpoch,
        object: &ObjectInfo,
        policy: &WritePolicy,
    ) -> Result<PublishedObject, KeyError> {
        let id = object.upload_id;
        self.decide_answer(record, &object.into(), |record| {
            if record.was_put_published(id) {
                let is_current = record.get_object().is_some_and(|it| it.upload_id == id);
                // The record no longer has the version id of a replaced object.
                let replaced = (!record.has_history()).then(|| object.into());
                let published = record.describe_object().filter(|_| is_current).or(replaced);
                return published.ok_or(KeyError::OutcomeForgotten);
            }
            let digest = PartListDigest::default();
            record.publish_version(epoch, digest, object.clone(), &self.conditions, policy)
        })
    }

    /// Success always describes an object with the content of `body`.
    fn decide_answer(
        &self,
        record: &mut KeyRecord,
        body: &PublishedObject,
        publish: impl FnOnce(&mut KeyRecord) -> Result<PublishedObject, KeyError>,
    ) -> Result<PublishedObject, KeyError> {
        let keep_if_equal = |object: Option<PublishedObject>| {
            object.filter(|object| has_same_content(object, body))
        };
        let answer = record.apply_once(self.invocation, |record| match publish(record) {
            Err(error @ KeyError::PreconditionFailed) => {
                keep_if_equal(self.find_similar(record, body.size))
                    .map(Effect::Published)
                    .ok_or(error)
            }
            result => result.map(Effect::Published),
        });
        let published = match answer {
            Err(KeyError::AlreadyPublished(content)) => {
                (content == body.etag.into()).then(|| body.clone())
            }
            answer => keep_if_equal(answer?.into_published()),
        };
        published.ok_or(KeyError::InvocationReused)
    }

    /// Returns the current object if the request accepts it, provided that the contents are equal.
    fn find_similar(&self, record: &KeyRecord, size: u64) -> Option<PublishedObject> {
        let object = record.get_object().filter(|_| self.accepts_identical_object)?;
        // The object may have got its retention from the bucket's default.
        let mut attributes = self.attributes.clone();
        attributes.lock.retention = attributes.lock.retention.or(object.attributes.lock.retention);
        let is_similar = object.size == size
            && object.etag.part_count.is_none()
            && object.attributes == attributes;
        record.describe_object().filter(|_| is_similar)
    }
}

fn has_same_content(object: &PublishedObject, body: &PublishedObject) -> bool {
    let checksums = object.checksum.as_ref().zip(body.checksum.as_ref());
    (object.size, object.etag) == (body.size, body.etag)
        && checksums.is_none_or(|((_, a), (_, b))| a.algorithm != b.algorithm || a == b)
}
