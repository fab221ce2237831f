//! Tests of the state machines. The model check explores their interleavings.

use barrow_types::{
    ETag, Holders, Incarnation, ManifestHash, NodeId, ObjectData, ObjectInfo, ObjectKey, Retention,
    RetentionMode, SetId, Timestamp, UploadId,
};

use super::conditions::{ETagPattern, WriteConditions};
use super::key::{
    FileRetention, Generation, KeyError, KeyRecord, MAX_COMPLETION_COUNT, MAX_UPLOADS_PER_KEY,
    MultipartSettings, PartListDigest, PublishedObject, UploadKind,
};
use super::{
    ANSWER_LIFETIME, ObjectEntryFilter, RegisterRecord, VersionRecord, VersioningStatus,
    WritePolicy,
};

const DIGEST: PartListDigest = PartListDigest([1; 32]);
const OTHER_DIGEST: PartListDigest = PartListDigest([2; 32]);
const ALWAYS: &WriteConditions = &WriteConditions {
    if_match: None,
    if_none_match: None,
    protects_null_version: false,
    signed_request: None,
    stamped_write: None,
};

fn create_upload(record: &mut KeyRecord) -> Result<UploadId, KeyError> {
    let kind = UploadKind::Multipart(MultipartSettings::default());
    record.create_upload(&ObjectKey::new("bucket", "key"), 7, Timestamp(0), kind)
}

fn create_object(upload_id: UploadId, manifest_byte: u8) -> ObjectInfo {
    let manifest = ManifestHash([manifest_byte; 32]);
    let data = ObjectData::Sharded {
        set: SetId(0),
        manifest,
        holders: Box::new(Holders([Some(Incarnation(1)); 12])),
    };
    let etag = ETag { md5: [0; 16], part_count: Some(1) };
    let summary =
        PublishedObject { size: 1, etag, checksum: None, modified: Timestamp(0), version: None };
    summary.into_info(upload_id, Default::default(), data)
}

fn complete_new_upload(record: &mut KeyRecord) -> Result<UploadId, KeyError> {
    let id = create_upload(record)?;
    record.begin_completion(id, DIGEST, ALWAYS)?;
    record.publish_object(1, DIGEST, create_object(id, 1), ALWAYS)?;
    Ok(id)
}

#[test]
fn files_are_kept_until_their_upload_has_been_issued_and_has_ended() -> Result<(), KeyError> {
    let mut record = KeyRecord::default();
    assert_eq!(record.get_retention(UploadId { number: 1, nonce: 7 }), FileRetention::All);
    let open = create_upload(&mut record)?;
    let published = complete_new_upload(&mut record)?;
    assert_eq!(record.get_retention(open), FileRetention::All);
    assert_eq!(record.get_retention(published), FileRetention::Manifest(ManifestHash([1; 32])));

    record.abort_upload(open)?;
    record.delete_object(ALWAYS)?;
    assert_eq!([open, published].map(|id| record.get_retention(id)), [FileRetention::Nothing; 2]);
    assert_eq!(create_upload(&mut record)?.number, 3);
    Ok(())
}

#[test]
fn second_gateway_of_one_epoch_does_not_replace_the_manifest() -> Result<(), KeyError> {
    let mut record = KeyRecord::default();
    let id = complete_new_upload(&mut record)?;
    record.publish_object(1, DIGEST, create_object(id, 2), ALWAYS)?;
    assert_eq!(record.get_retention(id), FileRetention::Manifest(ManifestHash([1; 32])));
    Ok(())
}

#[test]
fn ended_epoch_cannot_publish() -> Result<(), KeyError> {
    let mut record = KeyRecord::default();
    let id = create_upload(&mut record)?;
    let publish = |record: &mut KeyRecord, epoch| {
        record.publish_object(epoch, DIGEST, create_object(id, 1), ALWAYS)
    };
    record.begin_completion(id, DIGEST, ALWAYS)?;
    assert_eq!(
        record.begin_completion(id, OTHER_DIGEST, ALWAYS),
        Err(KeyError::OtherCompletion(1))
    );
    record.reopen_upload(id, 1);
    assert_eq!(publish(&mut record, 1), Err(KeyError::EpochEnded));
    record.begin_completion(id, DIGEST, ALWAYS)?;
    assert_eq!(publish(&mut record, 1), Err(KeyError::EpochEnded));

    record.reopen_upload(id, 1);
    assert!(publish(&mut record.clone(), 2).is_ok());
    record.abort_upload(id)?;
    assert_eq!(publish(&mut record, 2), Err(KeyError::NoSuchUpload));
    Ok(())
}

#[test]
fn conditions_are_decided_at_publication() -> Result<(), KeyError> {
    let if_absent = WriteConditions { if_none_match: Some(ETagPattern::Any), ..Default::default() };
    let mut record = KeyRecord::default();
    let id = create_upload(&mut record)?;
    record.begin_completion(id, DIGEST, &if_absent)?;
    complete_new_upload(&mut record)?;

    let before = record.clone();
    let result = record.publish_object(1, DIGEST, create_object(id, 2), &if_absent);
    assert_eq!((result, record), (Err(KeyError::PreconditionFailed), before));
    Ok(())
}

#[test]
fn forgotten_completion_is_not_reported_as_a_failure() -> Result<(), KeyError> {
    let mut record = KeyRecord::default();
    let first = complete_new_upload(&mut record)?;
    for _ in 0..MAX_COMPLETION_COUNT {
        complete_new_upload(&mut record)?;
    }
    assert_eq!(record.get_outcome(first, DIGEST), Err(KeyError::OutcomeForgotten));
    Ok(())
}

/// Publishes a multipart upload whose object `edit` has changed.
fn publish_with(
    record: &mut KeyRecord,
    policy: &WritePolicy,
    edit: impl FnOnce(&mut ObjectInfo),
) -> UploadId {
    let id = create_upload(record).unwrap();
    record.begin_completion(id, DIGEST, ALWAYS).unwrap();
    let mut object = create_object(id, 1);
    edit(&mut object);
    record.publish_version(1, DIGEST, object, ALWAYS, policy).unwrap();
    id
}

#[test]
fn completion_is_remembered_for_its_lifetime() {
    let mut record = KeyRecord::default();
    let first = publish_with(&mut record, &WritePolicy::default(), |_| ());
    for (extra_ms, is_remembered) in [(0, true), (1, false)] {
        let now = Timestamp(ANSWER_LIFETIME.as_millis() as u64 + extra_ms);
        for _ in 0..100 {
            publish_with(&mut record, &WritePolicy { now, ..Default::default() }, |_| ());
        }
        assert_eq!(record.get_outcome(first, DIGEST).is_ok(), is_remembered);
    }
}

#[test]
fn transitions_that_violate_an_invariant_are_detected() -> Result<(), KeyError> {
    let mut open = KeyRecord::default();
    let id = create_upload(&mut open)?;
    let mut aborted = open.clone();
    aborted.abort_upload(id)?;
    assert_eq!(aborted.check_transition(&open), Ok(()));
    assert_eq!(open.check_transition(&aborted), Err("an ended upload stays ended"));
    assert_eq!(KeyRecord::default().check_transition(&open), Err("upload numbers only rise"));

    let mut prepared = KeyRecord::default();
    prepared.prepare_transfer(open.get_key(), SetId(0), Generation(1));
    create_upload(&mut prepared)?;
    let violation = prepared.check_transition(&KeyRecord::default());
    assert_eq!(violation, Err("only the owner has versions or uploads"));

    // No bucket has this policy, under which a write replaces a locked object.
    let policy = &WritePolicy { has_object_lock: true, ..Default::default() };
    let check_replacement = |edit: fn(&mut ObjectInfo)| {
        let mut previous = KeyRecord::default();
        publish_with(&mut previous, policy, edit);
        let mut record = previous.clone();
        publish_with(&mut record, policy, edit);
        record.check_transition(&previous)
    };
    assert_eq!(check_replacement(|_| ()), Ok(()));
    let violation = check_replacement(|object| object.attributes.lock.legal_hold = Some(true));
    assert_eq!(violation, Err("a version with a legal hold is not removed"));
    let violation = check_replacement(|object| {
        let retention = Retention { mode: RetentionMode::Compliance, until: Timestamp(1000) };
        object.attributes.lock.retention = Some(retention);
    });
    assert_eq!(violation, Err("a compliance retention lasts until its date"));
    let violation = check_replacement(|object| {
        if let ObjectData::Sharded { holders, .. } = &mut object.data {
            holders.0[..4].fill(None);
        }
    });
    assert_eq!(violation, Err("a published object has 9 holders"));
    Ok(())
}

#[test]
fn noncurrent_object_has_one_index_entry_at_every_step_of_its_flush() {
    let count_objects = |key: &KeyRecord, version: &VersionRecord| {
        let mut entries = [key.get_index_entries(), version.get_index_entries()].concat();
        entries.retain(|entry| entry.key.starts_with(b"o"));
        entries.sort_by_key(|entry| entry.key.clone());
        let mut filter = ObjectEntryFilter::default();
        entries.iter().filter(|entry| filter.accept_entry(&entry.key, &entry.summary)).count()
    };
    let (mut key, mut version, mut policy) = <(KeyRecord, VersionRecord, WritePolicy)>::default();
    policy.state.versioning.status = VersioningStatus::Enabled;
    publish_with(&mut key, &policy, |_| ());
    publish_with(&mut key, &policy, |_| ());
    assert_eq!(count_objects(&key, &version), 2);
    let update = key.get_updates()[0].clone();
    version.apply_update(key.get_key(), &update, policy.now);
    assert_eq!(count_objects(&key, &version), 2);
    key.evict_update(update.revision);
    assert_eq!(count_objects(&key, &version), 2);
}

#[test]
fn replaced_put_counts_as_published_but_an_aborted_one_does_not() -> Result<(), KeyError> {
    let (mut record, key) = (KeyRecord::default(), ObjectKey::new("bucket", "key"));
    let (aborted, _) = record.begin_put(&key, 1, Timestamp(0), NodeId(0), ALWAYS)?;
    let (published, epoch) = record.begin_put(&key, 2, Timestamp(0), NodeId(0), ALWAYS)?;
    assert!(!record.was_put_published(published));

    record.abort_upload(aborted)?;
    record.publish_object(epoch, DIGEST, create_object(published, 1), ALWAYS)?;
    complete_new_upload(&mut record)?;
    assert_eq!([aborted, published].map(|id| record.was_put_published(id)), [false, true]);
    Ok(())
}

#[test]
fn multipart_uploads_are_limited_without_blocking_puts() -> Result<(), KeyError> {
    let mut record = KeyRecord::default();
    for _ in 0..MAX_UPLOADS_PER_KEY {
        create_upload(&mut record)?;
    }
    assert_eq!(create_upload(&mut record), Err(KeyError::TooManyUploads));
    record.begin_put(&ObjectKey::new("bucket", "key"), 7, Timestamp(0), NodeId(0), ALWAYS).map(drop)
}
