use barrow_types::{ETag, ObjectInfo, VersionId};

use super::*;

const TARGET: ImportTarget =
    ImportTarget { set: SetId(0), generation: SetGeneration(7), now: Timestamp(900) };

fn get_key() -> ObjectKey {
    ObjectKey::new("masters", "film")
}

fn create_version(sequence: u64, is_null: bool) -> RetiredVersion {
    let (upload, time) = (UploadId { number: sequence, nonce: 1 }, Timestamp(sequence));
    let object = ObjectInfo {
        upload_id: upload,
        size: 1,
        etag: ETag { md5: [0; 16], part_count: None },
        checksum: None,
        modified: time,
        attributes: Default::default(),
        data: ObjectData::Inline("x".into()),
        additional_crc64: None,
    };
    let label = VersionLabel { upload, sequence, is_null, modified: time, published: time };
    let version = Version {
        label,
        replaced: None,
        object: Some(object),
        copies: Default::default(),
        stamps: Default::default(),
    };
    RetiredVersion {
        key: get_key(),
        version,
        versioning: Some(VersioningState::default()),
        deleted_order: 0,
    }
}

/// Takes both steps of an import, and checks the invariants of each.
fn import_version(record: &mut KeyRecord, retired: &RetiredVersion) {
    let previous = record.clone();
    let upload = record.begin_import(&get_key(), TARGET, 99, NodeId(0)).unwrap();
    record.check_invariants(&previous).unwrap();
    let previous = record.clone();
    record.import_version(retired, TARGET, upload, &NoncurrentView::default()).unwrap();
    record.check_invariants(&previous).unwrap();
    assert_eq!(record.get_uploads(), []);
}

fn list_sequences(record: &KeyRecord) -> Vec<u64> {
    let noncurrent = record.get_updates().iter().map(|update| update.label);
    record.current.into_iter().chain(noncurrent).map(|label| label.sequence).collect()
}

#[test]
fn repeated_imports_add_each_version_once() {
    let record = &mut KeyRecord::default();
    for sequence in [30, 20, 30, 20, 10] {
        import_version(record, &create_version(sequence, sequence == 20));
    }
    assert_eq!(list_sequences(record), [30, 20, 10]);
    let null = record.find_version(Some(VersionId::Null), &NoncurrentView::default());
    assert_eq!(null.unwrap().unwrap().label.sequence, 20);
}

#[test]
fn second_reset_adds_neither_a_newer_version_nor_a_second_null_version() {
    let record = &mut KeyRecord::default();
    for (sequence, is_null) in [(20, true), (30, false), (10, true)] {
        import_version(record, &create_version(sequence, is_null));
    }
    assert_eq!(list_sequences(record), [20]);
}

#[test]
fn change_between_the_steps_of_an_import_ends_it() {
    let record = &mut KeyRecord::default();
    let upload = record.begin_import(&get_key(), TARGET, 99, NodeId(0)).unwrap();
    record.mark_changed(TARGET.generation);
    record
        .import_version(&create_version(10, true), TARGET, upload, &NoncurrentView::default())
        .unwrap();
    assert!(record.is_empty());
    assert_eq!(record.begin_import(&get_key(), TARGET, 98, NodeId(0)), Ok(None));
}

#[test]
fn first_version_needs_its_upload() {
    let record = &mut KeyRecord::default();
    let upload = record.begin_import(&get_key(), TARGET, 99, NodeId(0)).unwrap();
    record.abort_upload(upload.unwrap()).unwrap();
    let result = record.import_version(
        &create_version(10, true),
        TARGET,
        upload,
        &NoncurrentView::default(),
    );
    assert_eq!(result, Err(KeyError::BucketUnconfirmed));
}
