//! Which changes of keys and buckets a full set refuses.

use std::cmp::Ordering;

use barrow_consensus::Payload;
use barrow_erasure::PartLayout;
use barrow_types::{MemberSet, ObjectData, ObjectInfo, READ_QUORUM, RegisterId};

use super::bucket::BucketRecord;
use super::key::{KeyRecord, Ownership};
use super::register::decode_record;
use super::{CLOCK_REGISTER, EXPIRY_REGISTER, REVOCATIONS_REGISTER};

/// What a change adds to its set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceDemand {
    /// Little or nothing. A full set accepts it.
    Essential,
    /// The forward of a new key to a set with space. A full set accepts it until its reserve is critical.
    Forward,
    /// An inline object, a bucket or a new register. A full set accepts it until its reserve is low.
    Optional,
    /// The first register of a noncurrent version. Once the reserve is low, the key's record keeps the version.
    VersionRegister,
    /// A delete marker that frees nothing, above an object whose shards have `shard_size` bytes.
    DeleteMarker { shard_size: u64 },
    /// The logged answer to a request that frees nothing. `shard_size` is 0 without an object.
    Answer { shard_size: u64 },
    /// An upload or tags. A full set refuses it.
    NewData,
    /// Publishes a PutObject. The members outside `holders` must have space for a shard of `size`.
    Shards { size: u64, holders: MemberSet },
}

impl SpaceDemand {
    pub fn from_key_change(previous: &KeyRecord, record: &KeyRecord) -> Self {
        if record.get_uploads().iter().any(|upload| previous.find_upload(upload.id).is_none()) {
            // The upload of an import gets no shards, so it can proceed on a full set.
            let is_import = record.get_restoration_count() > previous.get_restoration_count();
            return if is_import { Self::Optional } else { Self::NewData };
        }
        match (previous.get_object(), record.get_object()) {
            (Some(old), Some(new)) if new.upload_id == old.upload_id => {
                match count_tag_bytes(new).cmp(&count_tag_bytes(old)) {
                    Ordering::Greater => Self::NewData,
                    Ordering::Equal => Self::from_logged_answer(previous, record),
                    Ordering::Less => Self::Essential,
                }
            }
            // The deletion of a version has made the previous one current.
            (_, Some(new)) if previous.find_upload(new.upload_id).is_none() => Self::Essential,
            (_, Some(ObjectInfo { data: ObjectData::Inline(_), .. })) => Self::Optional,
            (_, Some(ObjectInfo { size, etag, data: ObjectData::Sharded { holders, .. }, .. }))
                if etag.part_count.is_none() =>
            {
                let size = PartLayout::new(*size).get_shard_length();
                Self::Shards { size, holders: holders.get_members() }
            }
            (hidden, None) if adds_delete_marker(previous, record) => {
                Self::DeleteMarker { shard_size: estimate_shard_size(hidden) }
            }
            // Even a change without any effect creates the register.
            _ if *previous == KeyRecord::default() => match record.get_ownership() {
                Ownership::Forwarded(_) => Self::Forward,
                _ => Self::Optional,
            },
            _ => Self::from_logged_answer(previous, record),
        }
    }

    /// Classifies a change that adds no upload and no version. Only a client's request logs an answer.
    fn from_logged_answer(previous: &KeyRecord, record: &KeyRecord) -> Self {
        let get_sequence = |record: &KeyRecord| record.get_current_label().map(|it| it.sequence);
        let get_hold = |object: Option<&ObjectInfo>| object?.attributes.lock.legal_hold;
        let (old, new) = (previous.get_object(), record.get_object());
        let update = record.get_updates().iter().find(|it| !previous.get_updates().contains(it));
        let noncurrent = update.and_then(|it| it.version.as_ref()?.object.as_ref());
        let is_deletion = (old.is_some() && new.is_none())
            || get_sequence(record) < get_sequence(previous)
            || update.is_some_and(|it| it.version.is_none());
        let is_release = get_hold(noncurrent) == Some(false)
            || (get_hold(old), get_hold(new)) == (Some(true), Some(false));
        if record.get_answer_count() <= previous.get_answer_count()
            || record.get_ownership() != previous.get_ownership()
            || !previous.get_uploads().is_empty()
            || is_deletion
            || is_release
        {
            return Self::Essential;
        }
        Self::Answer { shard_size: estimate_shard_size(noncurrent.or(new)) }
    }

    pub fn from_bucket_change(previous: &BucketRecord, record: &BucketRecord) -> Self {
        let is_created = record.get_bucket().is_some() && previous.get_bucket().is_none();
        if is_created || *previous == BucketRecord::default() {
            Self::Optional
        } else {
            Self::Essential
        }
    }
}

/// Returns whether a new version, which is no object, has made the current one of `previous` noncurrent.
fn adds_delete_marker(previous: &KeyRecord, record: &KeyRecord) -> bool {
    let Some(label) = previous.get_current_label() else { return false };
    let mut versions = record.get_updates().iter().filter_map(|update| update.version.as_ref());
    versions.any(|version| version.label == *label && version.replaced.is_some())
}

/// Returns whether `payload` is needed to delete a version or to revoke an access key. A key's record
/// grows by the inline object or attributes of a version that becomes current or loses its legal hold,
/// and by the event of a deletion.
pub fn is_needed_for_deletion(id: RegisterId, previous: &Payload, payload: &Payload) -> bool {
    // A set has one of each, and no client can make it grow without a bound.
    if [EXPIRY_REGISTER, CLOCK_REGISTER, REVOCATIONS_REGISTER].contains(&id) {
        return true;
    }
    // A refused change of settings would stay pending, and block every later change of the rules.
    let is_bucket = |record: BucketRecord| {
        record.get_bucket().is_some_and(|bucket| RegisterId::for_bucket(&bucket.name) == id)
    };
    if decode_record(previous).is_ok_and(is_bucket) {
        return true;
    }
    if let (Ok(old), Ok(new)) = (decode_record(previous), decode_record::<KeyRecord>(payload))
        && RegisterId::for_key(new.get_key()) == id
        && new.has_deletion_event_since(&old)
    {
        return true;
    }
    let decode_key_record = |payload| {
        let record: KeyRecord = decode_record(payload).ok()?;
        // Without a history, sequences follow the clock, which can go back.
        let sequence = record.get_current_label().filter(|_| record.has_history())?.sequence;
        (RegisterId::for_key(record.get_key()) == id).then_some((sequence, record))
    };
    let Some(((old_sequence, old), (new_sequence, new))) =
        decode_key_record(previous).zip(decode_key_record(payload))
    else {
        return false;
    };
    let added_updates = new.get_updates().iter().filter(|it| !old.get_updates().contains(it));
    let mut objects = added_updates.filter_map(|it| it.version.as_ref()?.object.as_ref());
    new_sequence < old_sequence
        || (new_sequence == old_sequence
            && objects.any(|it| it.attributes.lock.legal_hold == Some(false)))
}

fn estimate_shard_size(object: Option<&ObjectInfo>) -> u64 {
    object.map_or(0, |object| object.size / READ_QUORUM as u64)
}

fn count_tag_bytes(object: &ObjectInfo) -> usize {
    object.attributes.tags.iter().map(|(name, value)| name.len() + value.len()).sum()
}

#[cfg(test)]
mod tests {
    use barrow_types::ObjectKey;

    use super::*;

    #[test]
    fn full_disk_creates_the_registers_of_revocations_and_time_but_none_of_a_key() {
        let key_register = RegisterId::for_key(&ObjectKey::new("bucket", "key"));
        let is_accepted = |id| is_needed_for_deletion(id, &Payload::default(), &Payload::default());
        let results = [REVOCATIONS_REGISTER, CLOCK_REGISTER, key_register].map(is_accepted);
        assert_eq!(results, [true, true, false]);
    }
}
