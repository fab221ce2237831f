//! Files of an earlier format version are used as they are, and those of a later one are untouched.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use barrow_consensus::{Ballot, Request};
use barrow_types::encoding::Versioned;
use barrow_types::version::ClusterVersion;
use barrow_types::{ManifestHash, ObjectKey, PartInfo, v1};
use serde::{Deserialize, Serialize};

use super::fixture::*;
use crate::format::{decode_sealed, encode_sealed};
use crate::*;

#[derive(Serialize, Deserialize)]
struct FutureRecord;

impl Versioned for FutureRecord {
    const FORMAT_NAME: &str = "future record";
    const FORMAT_VERSION: u8 = 200;
}

fn convert_to_v1(part: &PartInfo) -> v1::PartInfo {
    v1::PartInfo {
        number: part.number,
        counter: part.version.counter,
        attempt_id: part.version.attempt_id,
        size: part.size,
        md5: part.md5,
        checksum: part.checksum.clone(),
        modified: part.modified,
    }
}

/// Commits a part with the values that version 1 has, and gives its file `footer`.
async fn commit_with_footer<F: Versioned>(
    fixture: &Fixture,
    size: u64,
    footer: impl FnOnce(&PartInfo) -> F,
) -> PartInfo {
    let (part, shard) = encode_part(1, 1, size);
    let part = convert_to_v1(&part).into();
    fixture.stage_shard(&part, &shard).await.unwrap().commit().await.unwrap();
    let sealed = encode_sealed(&footer(&part));
    let mut contents = shard.to_vec();
    contents.resize((shard.len() + sealed.len()).next_multiple_of(4096) - sealed.len(), 0);
    fs::write(fixture.get_shard_path(&part), [contents, sealed].concat()).unwrap();
    part
}

fn create_v1_footer(part: &PartInfo) -> format::v1::ShardFooter {
    let shard_index = part.version.get_shard_index(create_label().member);
    format::v1::ShardFooter { upload: UPLOAD, part: convert_to_v1(part), shard_index }
}

fn encode_v1_label() -> Vec<u8> {
    let Label { disk, member, incarnation, cluster_map, .. } = create_label();
    encode_sealed(&format::v1::Label { disk, member, incarnation, cluster_map })
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read_path).collect()
}

#[tokio::test]
async fn version_1_object_passes_trim_audit_and_scrub() {
    // Between these sizes the footer starts to need another page.
    for size in (31_000..33_000).step_by(100) {
        let fixture = Fixture::new().await;
        let part = commit_with_footer(&fixture, size, create_v1_footer).await;
        let (key, parts) = (ObjectKey::new("bucket", "key"), vec![convert_to_v1(&part)]);
        let manifest = v1::Manifest { key, upload_id: UPLOAD.id, parts }.to_bytes();
        let hash = fixture.disk.store_manifest(UPLOAD, manifest).await.unwrap();

        fixture.disk.trim_upload(UPLOAD, hash).await.unwrap();
        assert_eq!(fixture.disk.audit_object(UPLOAD, hash).await, Ok(true));
        assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await, Ok(true));
    }
}

#[tokio::test]
async fn version_1_footer_of_another_member_is_corrupt() {
    let fixture = Fixture::new().await;
    let create_footer =
        |part: &PartInfo| format::v1::ShardFooter { shard_index: 0, ..create_v1_footer(part) };
    let part = commit_with_footer(&fixture, 100, create_footer).await;
    assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await, Ok(false));
}

#[tokio::test]
async fn unknown_footer_and_manifest_are_refused_and_kept() {
    let fixture = Fixture::new().await;
    let part = commit_with_footer(&fixture, 100, |_| FutureRecord).await;
    let (manifest, uploads) = (FutureRecord.to_bytes(), fixture.root.path().join("uploads"));
    let hash = ManifestHash::from_encoded(&manifest);
    let manifest_path = fixture.root.path().join(UploadFile::Manifest(hash).get_path(UPLOAD));
    fs::write(manifest_path, manifest).unwrap();

    let expected_files = read_files(&uploads);
    for result in [
        fixture.disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await.map(drop),
        fixture.disk.audit_object(UPLOAD, hash).await.map(drop),
        fixture.disk.trim_upload(UPLOAD, hash).await,
    ] {
        assert!(matches!(result, Err(DiskError::UnsupportedFormat(_))), "{result:?}");
    }
    assert!(read_files(&uploads) == expected_files);
}

#[tokio::test]
async fn disk_with_a_file_of_an_unknown_version_is_refused_and_unchanged() {
    type Edit = fn(&mut Vec<u8>);
    let replace_record: Edit = |file| *file = encode_sealed(&FutureRecord);
    let append_frame: Edit = |log| {
        let body = FutureRecord.to_bytes();
        let header = [body.len() as u32, crc_fast::crc32_iscsi(&body)].map(u32::to_le_bytes);
        let mut offset = 0;
        while let Some(length) = log[offset..].first_chunk().filter(|length| **length != [0; 4]) {
            offset += size_of_val(&header) + u32::from_le_bytes(*length) as usize;
        }
        log.splice(offset..offset, [header.as_flattened(), &body].concat());
    };
    let cases: [(&str, Edit, &str); 5] = [
        ("label", replace_record, "disk label has format version 200"),
        ("scrub", replace_record, "scrub progress has format version 200"),
        ("registers.redb.log", append_frame, "log frame has format version 200"),
        ("registers.redb", |file| (file[64], file[192]) = (2, 2), "redb format version 2"),
        ("registers.redb", |file| (file[64], file[192]) = (4, 4), "redb format version 4"),
    ];
    for ((name, edit, expected_reason), has_label) in
        cases.into_iter().flat_map(|case| [(case, true), (case, false)])
    {
        let fixture = Fixture::new().await;
        fixture.commit_part(1, 1, 100).await.unwrap();
        fixture.disk.close().await;
        if !has_label {
            fs::remove_file(fixture.root.path().join("label")).unwrap();
        }
        let path = fixture.root.path().join(name);
        let mut contents = fs::read(&path).unwrap_or_default();
        edit(&mut contents);
        fs::write(path, contents).unwrap();

        let expected_files = read_files(fixture.root.path());
        let contents = fixture.io.inspect_volume().await;
        assert!(
            matches!(&contents, Ok(VolumeContents::Unknown(text)) if text.contains(expected_reason)),
            "expected {expected_reason:?}, got {contents:?}"
        );
        let error = try_open_disk(&fixture.io).await.err();
        assert_eq!(error, Some(DiskError::NotServing(DiskState::Foreign)));
        assert!(read_files(fixture.root.path()) == expected_files, "{expected_reason}");
    }
}

#[tokio::test]
async fn one_damaged_redb_version_byte_is_corruption() {
    let fixture = Fixture::new().await;
    fixture.disk.close().await;
    let path = fixture.root.path().join("registers.redb");
    let mut contents = fs::read(&path).unwrap();
    contents[64] ^= 1;
    fs::write(path, contents).unwrap();
    assert!(try_open_disk(&fixture.io).await.unwrap().is_blank());
}

#[tokio::test]
async fn registers_open_only_after_the_migrated_label_is_durable() {
    let fixture = Fixture::new().await;
    fixture.disk.close().await;
    let v1_label = encode_v1_label();
    let [label, database, temporary] =
        ["label", "registers.redb", "tmp/label"].map(|name| fixture.root.path().join(name));
    fs::write(&label, &v1_label).unwrap();

    let expected_database = fs::read(&database).unwrap();
    fixture.interceptor.fails_directory_syncs.store(true, Ordering::SeqCst);
    assert!(try_open_disk(&fixture.io).await.is_err());
    assert!(fs::read(&database).unwrap() == expected_database);
    fixture.interceptor.fails_directory_syncs.store(false, Ordering::SeqCst);

    // What a crash before the rename leaves.
    fs::write(&label, &v1_label).unwrap();
    fs::write(temporary, "torn").unwrap();
    assert!(!try_open_disk(&fixture.io).await.unwrap().is_blank());
    let migrated = fs::read(&label).unwrap();
    assert_eq!(decode_sealed(&migrated), Ok(create_label()));
    assert!(decode_sealed::<format::v1::Label>(&migrated).is_err());
}

#[tokio::test]
async fn disk_without_a_free_block_migrates_its_label_and_votes() {
    let mut fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 1, 100).await.unwrap();
    let label_path = fixture.root.path().join("label");
    fs::write(&label_path, encode_v1_label()).unwrap();
    let used_bytes = read_files(fixture.root.path()).values().map(|file| file.len() as u64).sum();
    fixture.set_faults(Faults { capacity: Some(used_bytes), ..Faults::default() });
    fixture.disk.check_volume().await.unwrap();
    assert_eq!(fixture.disk.get_report().space.available_bytes, 0);

    fixture.reopen_disk().await;
    assert_eq!(fs::read(label_path).unwrap(), encode_sealed(&create_label()));
    assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Client).await, Ok(true));

    // The log has lost its preallocated blocks, and cannot grow.
    let ballot = Ballot::new(1, 0);
    let registers = fixture.disk.get_registers();
    registers.handle_request(UPLOAD.register, Request::Prepare(ballot)).await.unwrap();
    fixture.reopen_disk().await;
    let state = fixture.disk.get_registers().read_local(UPLOAD.register).await.unwrap();
    assert_eq!(state.promised, ballot);
}

#[tokio::test]
async fn cluster_version_is_stored_in_the_label() {
    let fixture = Fixture::new().await;
    let cluster_version = ClusterVersion { required: 5, write: 4 };
    fixture.disk.update_label(cluster_version, Default::default()).await.unwrap();
    assert_eq!(fixture.disk.get_cluster_version(), Some(cluster_version));
    let expected = VolumeContents::Labelled(Label { cluster_version, ..create_label() });
    assert_eq!(fixture.io.inspect_volume().await, Ok(expected));
}

#[tokio::test]
async fn read_only_opening_replays_the_log_and_changes_no_file() {
    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 1, 100).await.unwrap();
    let ballot = Ballot::new(7, 0);
    let prepare = Request::Prepare(ballot);
    fixture.disk.get_registers().handle_request(UPLOAD.register, prepare).await.unwrap();
    fixture.disk.close().await;
    let root = fixture.root.path();
    let expected_files = read_files(root);

    let io = DiskIo::new(Volume::from_directory(root.parent().unwrap()));
    let directory = root.file_name().unwrap().to_str().unwrap();
    assert_eq!(io.read_label(directory).await, Ok(Some(create_label())));
    let disk = ReadOnlyDisk::new(io, directory);
    assert_eq!(disk.read_register(UPLOAD.register).await.unwrap().promised, ballot);
    let blocks = disk.read_shard(UPLOAD, &part, 0..10).await.unwrap().into_bytes().unwrap();
    assert_eq!(blocks, encode_part(1, 1, 100).1[..10]);
    assert_eq!(disk.get_inventory(UPLOAD).await.unwrap().committed, [part]);
    drop(disk);
    assert!(read_files(root) == expected_files);
}
