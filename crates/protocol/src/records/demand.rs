//! Which changes of keys and buckets a full set refuses.

use barrow_consensus::Payload;
use barrow_erasure::PartLayout;
use barrow_types::{MemberSet, ObjectData, ObjectInfo, RegisterId};

use super::bucket::BucketRecord;
use super::key::{KeyRecord, Ownership};
use super::register::decode_record;

/// What a change adds to its set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceDemand {
    /// Little or nothing. A full set accepts it.
    Essential,
    /// The forward of a new key to a set with space. A full set accepts it until its reserve is critical.
    Forward,
    /// An inline object, a bucket or a new register. A full set accepts it until its reserve is low.
    Optional,
    /// An upload or tags. A full set refuses it.
    NewData,
    /// Publishes a PutObject. The members outside `holders` must have room for a shard of `size`.
    Shards { size: u64, holders: MemberSet },
}

impl SpaceDemand {
    pub fn from_key_change(previous: &KeyRecord, record: &KeyRecord) -> Self {
        if record.get_uploads().iter().any(|upload| previous.find_upload(upload.id).is_none()) {
            // A salvage links the shards of the survivors, so it can proceed on a full set.
            let is_salvage = record.get_restoration_count() > previous.get_restoration_count();
            return if is_salvage { Self::Optional } else { Self::NewData };
        }
        match (previous.get_object(), record.get_object()) {
            (Some(old), Some(new)) if new.upload_id == old.upload_id => {
                let has_grown = count_tag_bytes(new) > count_tag_bytes(old);
                if has_grown { Self::NewData } else { Self::Essential }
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
            // Even a change without any effect creates the register.
            _ if *previous == KeyRecord::default() => match record.get_ownership() {
                Ownership::Forwarded(_) => Self::Forward,
                _ => Self::Optional,
            },
            _ => Self::Essential,
        }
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

/// Returns whether `payload` announces expiries, or makes an older version of the key of `id` current.
/// The record then grows by that version's inline object or attributes.
pub fn is_needed_for_deletion(id: RegisterId, previous: &Payload, payload: &Payload) -> bool {
    let find_sequence = |payload| {
        let record: KeyRecord = decode_record(payload).ok()?;
        // Without a history, sequences follow the clock, which can go back.
        let label = record.get_current_label().filter(|_| record.has_history())?;
        (RegisterId::for_key(record.get_key()) == id).then_some(label.sequence)
    };
    // Every expiry is first announced in this register, whose size is bounded.
    id == super::EXPIRY_REGISTER
        || find_sequence(previous).zip(find_sequence(payload)).is_some_and(|(old, new)| new < old)
}

fn count_tag_bytes(object: &ObjectInfo) -> usize {
    object.attributes.tags.iter().map(|(name, value)| name.len() + value.len()).sum()
}
