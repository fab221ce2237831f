//! Manifests and the other versioned records.

use std::fmt::Debug;

use barrow_disk::{Label, ShardFooter};
use barrow_placement::ClusterMap;
use barrow_protocol::records::RegisterRecord;
use barrow_protocol::records::{BucketRecord, KeyRecord, UploadKind};
use barrow_types::encoding::Versioned;
use barrow_types::{
    ClusterId, ETag, Manifest, NodeId, ObjectData, ObjectInfo, ObjectKey, Timestamp,
};

use crate::Target;
use crate::shards::create_footer;

pub const RECORDS: Target = Target { name: "records", check_input, create_seeds };

fn create_seeds() -> Vec<Vec<u8>> {
    let (key, footer) = (ObjectKey::new("bucket", "key"), create_footer());
    let mut bucket = BucketRecord::default();
    bucket.create_bucket(&key.bucket, "owner", Timestamp(1), &Default::default());
    let key_record = create_key_record(&key);
    let manifest = Manifest::new(key, footer.upload.id, vec![footer.part.clone(); 2]);
    let map = create_map().to_bytes();
    [manifest.to_bytes(), key_record.to_bytes(), bucket.to_bytes(), footer.to_bytes(), map]
        .map(Vec::from)
        .into()
}

fn create_map() -> ClusterMap {
    ClusterMap::new_uniform(ClusterId([1; 16]), 3, 4).unwrap()
}

fn create_key_record(key: &ObjectKey) -> KeyRecord {
    let (mut record, conditions, modified) =
        (KeyRecord::default(), Default::default(), Timestamp(1));
    let (upload_id, epoch) = record.begin_put(key, 1, modified, NodeId(0), &conditions).unwrap();
    let object = ObjectInfo {
        upload_id,
        size: 4,
        etag: ETag { md5: [1; 16], part_count: None },
        checksum: None,
        modified,
        attributes: Default::default(),
        data: ObjectData::Inline("data".into()),
        additional_crc64: None,
    };
    record.publish_object(epoch, Default::default(), object, &conditions).unwrap();
    record.create_upload(key, 2, modified, UploadKind::Multipart(Default::default())).unwrap();
    record
}

fn check_input(input: &[u8]) {
    check_round_trip::<Manifest>(input);
    check_round_trip::<ShardFooter>(input);
    check_round_trip::<Label>(input);
    check_index_entries::<KeyRecord>(input);
    check_index_entries::<BucketRecord>(input);
    if let Ok(stored_map) = ClusterMap::from_bytes(input) {
        create_map().find_conflict(&stored_map);
    }
}

/// Whatever decodes survives being stored again.
fn check_round_trip<R: Versioned + PartialEq + Debug>(input: &[u8]) -> Option<R> {
    let record = R::from_bytes(input).ok()?;
    assert_eq!(R::from_bytes(&record.to_bytes()).as_ref(), Ok(&record));
    Some(record)
}

fn check_index_entries<R: RegisterRecord + Debug>(input: &[u8]) {
    if let Some(record) = check_round_trip::<R>(input) {
        assert!(record.get_index_entries().is_sorted_by(|a, b| a.key < b.key));
    }
}
