use barrow_types::{ETag, ManifestHash, NodeId, ObjectInfo, Retention};

use super::VersionPresence::{Missing, Present, Superseded};
use super::*;
use crate::records::key::change_log::MAX_DELETED_RANGES;
use crate::records::{
    DeleteRequest, ExpectedVersion, FileRetention, RegisterRecord, VersioningStatus,
    WriteConditions, WritePolicy,
};

fn create_policy(is_versioned: bool, now: u64) -> WritePolicy {
    let mut policy = WritePolicy { now: Timestamp(now), ..WritePolicy::default() };
    if is_versioned {
        policy.state.versioning.status = VersioningStatus::Enabled;
    }
    policy
}

fn create_successor() -> KeyRecord {
    create_later_successor(&KeyRecord::default())
}

fn create_later_successor(previous: &KeyRecord) -> KeyRecord {
    let generation = previous.changes.as_ref().map(|it| it.generation).unwrap_or_default();
    let mut record = KeyRecord::default();
    record.observe_generation(generation.generate_successor(Timestamp(0), 0));
    record
}

/// Returns the new version, as it would be found if the set were lost now.
fn put_object(record: &mut KeyRecord, policy: WritePolicy) -> RetiredVersion {
    let (key, conditions) = (&ObjectKey::new("bucket", "key"), &WriteConditions::default());
    let (upload_id, epoch) =
        record.begin_put(key, policy.now.0, policy.now, NodeId(0), conditions).unwrap();
    let object = ObjectInfo {
        upload_id,
        size: 1,
        etag: ETag { md5: [0; 16], part_count: None },
        checksum: None,
        modified: policy.now,
        attributes: Default::default(),
        data: ObjectData::Sharded {
            set: SetId(0),
            manifest: ManifestHash([0; 32]),
            holders: Box::default(),
        },
    };
    record.publish_version(epoch, Default::default(), object, conditions, &policy).unwrap();
    let version = record.find_version(None, &ArchiveView::default()).unwrap().unwrap();
    RetiredVersion::new(version, record, &[])
}

fn restore_version(record: &mut KeyRecord, retired: &RetiredVersion) -> VersionPresence {
    let previous = record.clone();
    let presence =
        record.restore_version(retired, SetId(0), Timestamp(9000), &ArchiveView::default());
    assert_eq!(record.check_transition(&previous), Ok(()));
    presence.unwrap()
}

fn delete_version(record: &mut KeyRecord, retired: &RetiredVersion) {
    let version = Some(retired.version.label.get_version_id());
    let request = DeleteRequest { version, ..DeleteRequest::default() };
    let policy = create_policy(retired.versioning.is_some(), 9000);
    record.delete_version(&request, &policy, &ArchiveView::default(), None).unwrap();
}

#[test]
fn final_version_replaces_that_of_an_outdated_survivor() {
    for (is_versioned, expected) in [(false, Superseded), (true, Present)] {
        let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
        let [first, last] =
            [1000, 2000].map(|now| put_object(old, create_policy(is_versioned, now)));
        let outcomes = [&first, &last, &first].map(|retired| restore_version(record, retired));
        assert_eq!(outcomes, [Missing, Missing, expected]);
        assert_eq!(record.current, Some(last.version.label));
    }
}

#[test]
fn later_write_stays_current_although_its_clock_is_behind() {
    for (is_versioned, expected) in [(false, Superseded), (true, Missing)] {
        let retired = put_object(&mut KeyRecord::default(), create_policy(is_versioned, 5000));
        let record = &mut create_successor();
        let later = put_object(record, create_policy(is_versioned, 1000));
        assert_eq!(restore_version(record, &retired), expected);
        assert_eq!(record.current, Some(later.version.label));
    }
}

#[test]
fn deletions_of_unknown_versions_count_after_their_log_overflows_except_under_compliance() {
    let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
    let retention = Retention { mode: RetentionMode::Compliance, until: Timestamp(10_000) };
    let policy = create_policy(true, 1000);
    let locked = put_object(old, WritePolicy { default_retention: Some(retention), ..policy });
    let others = Vec::from_iter((0..MAX_DELETED_RANGES + 2).map(|_| put_object(old, policy)));
    others.iter().chain([&locked]).for_each(|retired| delete_version(record, retired));
    assert!(others.iter().all(|retired| restore_version(record, retired) == Superseded));
    assert_eq!(restore_version(record, &locked), Missing);
}

#[test]
fn version_of_another_set_changes_no_upload_id_and_becomes_garbage() {
    let last_upload_number = UploadId::get_base_number(SetId(3));
    let old = &mut KeyRecord { last_upload_number, ..KeyRecord::default() };
    let (retired, record) = (put_object(old, create_policy(false, 1000)), &mut create_successor());
    let id = retired.version.label.upload;
    restore_version(record, &retired);
    assert_eq!(record.get_retention(id), FileRetention::Manifest(ManifestHash([0; 32])));
    assert_eq!(put_object(record, create_policy(false, 9000)).version.label.upload.get_set(), None);
    assert_eq!(record.get_retention(id), FileRetention::Nothing);
}

#[test]
fn deleted_later_write_does_not_keep_an_outdated_version_current() {
    let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
    let [first, last] = [1000, 2000].map(|now| put_object(old, create_policy(true, now)));
    restore_version(record, &first);
    let later = put_object(record, create_policy(true, 9000));
    delete_version(record, &later);
    assert_eq!(restore_version(record, &last), Missing);
    assert_eq!(record.current, Some(last.version.label));
}

#[test]
fn many_deletions_supersede_neither_older_versions_nor_those_of_the_next_reset() {
    let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
    let policy = create_policy(true, 1000);
    let versions = Vec::from_iter((0..2 * MAX_DELETED_RANGES + 8).map(|_| put_object(old, policy)));
    for (index, retired) in versions.iter().enumerate().skip(1) {
        restore_version(record, retired);
        if index % 2 == 1 {
            delete_version(record, retired);
        }
    }
    assert_eq!(restore_version(record, &versions[0]), Missing);
    let next = &mut create_later_successor(record);
    for kept in versions.iter().step_by(2).rev() {
        let retired = RetiredVersion::new(kept.version.clone(), record, &[]);
        assert_eq!(restore_version(next, &retired), Missing);
    }
}

#[test]
fn deleted_object_stays_hidden_after_a_rule_has_removed_its_marker() {
    let retired = put_object(&mut KeyRecord::default(), create_policy(true, 1000));
    let (record, policy, view) =
        (&mut create_successor(), &create_policy(true, 2000), &ArchiveView::default());
    let label = record.add_version(UploadId { number: 0, nonce: 0 }, None, policy);
    let expected = Some(ExpectedVersion {
        label,
        replaced: None,
        must_be_only_version: true,
        lock_change_count: 0,
        fence_count: 0,
        versioning: policy.state,
    });
    let expiry =
        DeleteRequest { version: Some(label.get_unique_id()), expected, ..Default::default() };
    record.delete_version(&expiry, policy, view, None).unwrap();
    assert_eq!([(); 2].map(|()| restore_version(record, &retired)), [Missing, Present]);
    assert_eq!((record.current, record.get_object()), (Some(label), None));
}

#[test]
fn deletion_in_a_bucket_that_has_lost_its_versioning_becomes_a_delete_marker() {
    let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
    let [first, last] = [1000, 2000].map(|now| put_object(old, create_policy(true, now)));
    record.delete_object(&WriteConditions::default()).unwrap();
    let outcomes = [&last, &first, &last].map(|retired| restore_version(record, retired));
    assert_eq!((outcomes, record.get_object()), ([Missing, Missing, Present], None));
}
