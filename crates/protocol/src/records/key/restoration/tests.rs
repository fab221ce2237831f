use barrow_types::{ETag, ManifestHash, NodeId, ObjectInfo, Retention};

use super::VersionPresence::{Missing, Present, Superseded};
use super::*;
use crate::records::key::change_pages::MAX_HELD_ENTRIES;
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
        record.restore_version(retired, SetId(0), Timestamp(9000).into(), &ArchiveView::default());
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
    let others = Vec::from_iter((0..MAX_HELD_ENTRIES.get() + 2).map(|_| put_object(old, policy)));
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
    let versions =
        Vec::from_iter((0..2 * MAX_HELD_ENTRIES.get() + 8).map(|_| put_object(old, policy)));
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

/// Expires the version as a rule does.
fn expire_version(record: &mut KeyRecord, retired: &RetiredVersion, policy: &WritePolicy) {
    let (view, id) = (&ArchiveView::default(), retired.version.label.get_unique_id());
    let Version { label, replaced, .. } = record.find_version(Some(id), view).unwrap().unwrap();
    let expected = Some(ExpectedVersion {
        label,
        replaced,
        must_be_only_version: false,
        lock_change_count: record.get_lock_change_count(),
        fence_count: 0,
        versioning: policy.state,
    });
    let request = DeleteRequest { version: replaced.map(|_| id), expected, ..Default::default() };
    let previous = record.clone();
    record.delete_version(&request, policy, view, None).unwrap();
    assert_eq!(record.check_transition(&previous), Ok(()));
}

#[test]
fn expiry_of_an_outdated_version_leaves_its_replacement_current() {
    use VersioningStatus::{Enabled, Suspended, Unversioned};
    for status in [Unversioned, Enabled, Suspended] {
        let [first, last, expiry] = [1000, 2000, 8000].map(|now| {
            let mut policy = create_policy(false, now);
            policy.state.versioning.status = status;
            policy
        });
        let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
        let [first, last] = [first, last].map(|policy| put_object(old, policy));
        restore_version(record, &first);
        expire_version(record, &first, &expiry);
        assert_ne!(restore_version(record, &first), Missing, "{status:?}");
        assert_eq!(restore_version(record, &last), Missing, "{status:?}");
        assert_eq!(record.current, Some(last.version.label), "{status:?}");
    }
}

#[test]
fn deletion_of_an_outdated_null_version_by_its_unique_id_spares_its_replacement() {
    let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
    let [first, last] = [1000, 2000].map(|now| put_object(old, create_policy(false, now)));
    restore_version(record, &first);
    let version = Some(first.version.label.get_unique_id());
    let request = DeleteRequest { version, ..DeleteRequest::default() };
    let policy = create_policy(false, 9000);
    record.delete_version(&request, &policy, &ArchiveView::default(), None).unwrap();
    assert_eq!([&first, &last].map(|it| restore_version(record, it)), [Superseded, Missing]);
}

#[test]
fn expiry_counts_only_if_the_rule_has_seen_the_true_state() {
    let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
    let [current, last] = [1000, 2000].map(|now| put_object(old, create_policy(true, now)));
    let mut noncurrent = current.clone();
    noncurrent.version.replaced = Some(Timestamp(2000));
    assert_eq!([&last, &noncurrent].map(|it| restore_version(record, it)), [Missing; 2]);
    expire_version(record, &noncurrent, &create_policy(true, 9000));
    let revision = record.get_last_revision();
    record.history.as_mut().unwrap().evict_update(revision);

    let retention = Some(Retention { mode: RetentionMode::Governance, until: Timestamp(10_000) });
    let [held, governed] =
        [(Some(true), None), (None, retention)].map(|(legal_hold, retention)| {
            let mut locked = noncurrent.clone();
            locked.version.object.as_mut().unwrap().attributes.lock =
                barrow_types::ObjectLock { legal_hold, retention };
            locked
        });
    let target = Some((current.version.label.upload, None));
    let view = &ArchiveView { eviction_count: 1, target, newest: None };
    let outcomes = [noncurrent, current, held, governed]
        .map(|retired| record.check_presence(&retired, Timestamp(9000), view).unwrap());
    assert_eq!(outcomes, [Superseded, Missing, Missing, Missing]);
}

#[test]
fn record_of_another_format_with_the_same_generation_proves_no_deletion() {
    let old = &mut KeyRecord::default();
    let [first, last] = [1000, 2000].map(|now| put_object(old, create_policy(true, now)));
    delete_version(old, &first);
    for (record, expected) in
        [(old, [Present, Superseded]), (&mut KeyRecord::default(), [Missing; 2])]
    {
        let outcomes = [&last, &first].map(|retired| {
            record.detect_earlier_format(retired);
            restore_version(record, retired)
        });
        assert_eq!(outcomes, expected);
    }
}

#[test]
fn acknowledged_object_replaces_a_later_write_that_was_never_chosen() {
    let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
    let [mut master, failed] = [1000, 2000].map(|now| put_object(old, create_policy(false, now)));
    restore_version(record, &failed);
    master.outdated_versions.push(failed.version.clone());
    assert_eq!([&master, &failed].map(|it| restore_version(record, it)), [Missing, Superseded]);
    assert_eq!(record.current, Some(master.version.label));
}

#[test]
fn later_removal_of_a_restored_version_is_found_in_a_page() {
    let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
    let versions = Vec::from_iter(
        (0..MAX_HELD_ENTRIES.get() + 2).map(|_| put_object(old, create_policy(true, 1000))),
    );
    restore_version(record, &versions[0]);
    restore_version(record, &versions[1]);
    let earlier = record.clone();
    versions[1..].iter().for_each(|retired| delete_version(record, retired));
    let pages = [record.create_change_page().unwrap()];
    record.evict_change_page(&pages[0]);
    assert_eq!(record.list_later_pages(&earlier), [pages[0].get_register_id()]);
    let is_removed =
        |index: usize| record.has_later_removal(&earlier, &pages, versions[index].version.label);
    assert_eq!([0, 1].map(is_removed), [false, true]);
}

#[test]
fn removal_of_an_outdated_version_supersedes_no_other_with_its_sequence() {
    for sequence in [0, 1000] {
        let (old, record) = (&mut KeyRecord::default(), &mut create_successor());
        let [outdated, last] = [1000, 2000].map(|now| {
            let mut retired = put_object(old, create_policy(false, now));
            retired.version.label.sequence = sequence;
            retired
        });
        restore_version(record, &outdated);
        let version = Some(outdated.version.label.get_unique_id());
        let request = DeleteRequest { version, ..DeleteRequest::default() };
        let policy = create_policy(false, 9000);
        record.delete_version(&request, &policy, &ArchiveView::default(), None).unwrap();
        let outcomes = [&outdated, &last].map(|retired| restore_version(record, retired));
        assert_eq!(outcomes, [Superseded, Missing], "sequence={sequence}");
    }
}

#[test]
fn record_without_a_new_generation_keeps_only_a_version_that_is_later() {
    for (now, expected) in [(1000, Missing), (3000, Superseded)] {
        let (old, record) = (&mut KeyRecord::default(), &mut KeyRecord::default());
        let [_, mut last] = [1000, 2000].map(|now| put_object(old, create_policy(false, now)));
        last.bucket_generation = Some(500);
        put_object(record, create_policy(false, now));
        record.begin_restoration(&last);
        assert_eq!(restore_version(record, &last), expected, "now={now}");
    }
}

#[test]
fn record_without_a_new_generation_takes_the_version_of_its_open_upload() {
    let retired = put_object(&mut KeyRecord::default(), create_policy(false, 1000));
    let (record, conditions) = (&mut KeyRecord::default(), &WriteConditions::default());
    record.begin_put(&retired.key, 1000, Timestamp(1000), NodeId(0), conditions).unwrap();
    record.begin_restoration(&retired);
    assert_eq!(restore_version(record, &retired), Missing);
    assert!(record.get_uploads().is_empty());
}

#[test]
fn suspended_namesake_supersedes_a_null_version_that_it_has_seen() {
    let mut retired = put_object(&mut KeyRecord::default(), create_policy(false, 1000));
    retired.is_versioning_enabled = true;
    let (record, mut policy) = (&mut create_successor(), create_policy(true, 9500));
    restore_version(record, &retired);
    policy.state.versioning.status = VersioningStatus::Suspended;
    put_object(record, policy);
    assert_eq!(restore_version(record, &retired), Superseded);
}

#[test]
#[should_panic(expected = "Superseded")]
fn record_without_a_new_generation_takes_a_version_whose_number_it_has_reissued() {
    let retired = put_object(&mut KeyRecord::default(), create_policy(true, 1000));
    let record = &mut KeyRecord::default();
    let later = put_object(record, create_policy(true, 2000));
    record.begin_restoration(&retired);
    assert_eq!(restore_version(record, &retired), Missing);
    assert_eq!(record.current, Some(later.version.label));
}
