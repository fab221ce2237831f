use std::fs;
use std::ops::Range;
use std::time::Duration;

use barrow_types::encoding::Versioned;
use barrow_types::{Manifest, ObjectKey, PartInfo, RegisterId, SET_SIZE, UploadRef};

use super::fixture::*;
use crate::*;

const HOUR: Duration = Duration::from_hours(1);

fn create_manifest(parts: &[PartInfo]) -> Manifest {
    Manifest::new(ObjectKey::new("bucket", "key"), UPLOAD.id, parts.to_vec())
}

#[tokio::test]
async fn manifest_is_refused_if_a_shard_file_has_disappeared() {
    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 1, 100).await.unwrap();
    fs::remove_file(fixture.get_shard_path(&part)).unwrap();
    let result = fixture.disk.store_manifest(UPLOAD, create_manifest(&[part]).to_bytes()).await;
    assert_eq!(result, Err(DiskError::MissingShards { count: 1 }));
    assert_eq!(fixture.get_inventory().await, Inventory::default());
}

#[tokio::test]
async fn manifest_waits_for_a_straggler() {
    let fixture = Fixture::new().await;
    let (part, shard) = encode_part(1, 1, 100);
    let staged = fixture.stage_shard(&part, &shard).await.unwrap();
    let stored = fixture.disk.store_manifest(UPLOAD, create_manifest(&[part]).to_bytes());
    let (hash, ()) = tokio::try_join!(biased; stored, staged.commit()).unwrap();
    assert_eq!(fixture.disk.audit_object(UPLOAD, hash).await, Ok(true));
}

#[tokio::test]
async fn manifest_waits_for_the_check_of_a_listed_shard_whose_read_has_failed() {
    for is_corrupt in [false, true] {
        let fixture = Fixture::new().await;
        let (disk, part) = (&fixture.disk, fixture.commit_part(1, 1, 100).await.unwrap());
        let other_part = fixture.commit_part(2, 1, 100).await.unwrap();
        let store_manifest = |part: &PartInfo| {
            disk.store_manifest(UPLOAD, create_manifest(std::slice::from_ref(part)).to_bytes())
        };
        let read = FailedRead { upload: UPLOAD, shard: Some(part.clone()) };
        disk.add_failed_read(read.clone());
        let check_shard = async {
            // Without the wait, the other manifest would be stored first.
            for _ in 0..3 {
                store_manifest(&other_part).await.unwrap();
            }
            if is_corrupt {
                disk.discard_shard(UPLOAD, &part).await.unwrap();
            }
            disk.remove_failed_read(&read);
        };
        let (result, ()) = tokio::join!(biased; store_manifest(&part), check_shard);
        assert_eq!(result.err(), is_corrupt.then_some(DiskError::MissingShards { count: 1 }));
    }
}

#[tokio::test]
async fn audit_finds_missing_and_truncated_files() {
    let fixture = Fixture::new().await;
    for (is_manifest, is_removed) in [(false, false), (false, true), (true, false), (true, true)] {
        let part = fixture.commit_part(1, 1, 100).await.unwrap();
        let manifest = create_manifest(std::slice::from_ref(&part));
        let hash = fixture.disk.store_manifest(UPLOAD, manifest.to_bytes()).await.unwrap();
        assert_eq!(fixture.disk.audit_object(UPLOAD, hash).await, Ok(true));

        let file = if is_manifest { UploadFile::Manifest(hash) } else { UploadFile::Shard(part) };
        let path = fixture.root.path().join(file.get_path(UPLOAD));
        if is_removed { fs::remove_file(path) } else { fs::write(path, "x") }.unwrap();
        assert_eq!(fixture.disk.audit_object(UPLOAD, hash).await, Ok(false));
    }
}

/// Commits `count` parts, and gives those at `foreign_indexes` the footer of another member.
async fn commit_parts(
    fixture: &Fixture,
    count: u16,
    foreign_indexes: Range<usize>,
) -> Vec<PartInfo> {
    let commits = (1..=count).map(|number| fixture.commit_part(number, 1, 100));
    let parts = futures::future::try_join_all(commits).await.unwrap();
    for part in &parts[foreign_indexes] {
        let mut footer = read_footer(fixture, part);
        footer.shard_index = (footer.shard_index + 1) % SET_SIZE;
        write_footer(fixture, part, &footer);
    }
    parts
}

fn read_footer(fixture: &Fixture, part: &PartInfo) -> ShardFooter {
    ShardFooter::from_file_tail(&fs::read(fixture.get_shard_path(part)).unwrap()).unwrap()
}

fn write_footer(fixture: &Fixture, part: &PartInfo, footer: &ShardFooter) {
    let blocks = encode_part(part.number, 1, 100).1;
    fs::write(fixture.get_shard_path(part), [&blocks[..], &footer.to_file_tail()].concat())
        .unwrap();
}

#[tokio::test]
async fn manifest_is_refused_for_a_truncated_shard_or_the_footer_of_another_shard() {
    let fixture = Fixture::new().await;
    let edits: [Option<fn(&mut ShardFooter)>; 4] = [
        None,
        Some(|footer| footer.shard_index += 1),
        Some(|footer| footer.upload.id.number += 1),
        Some(|footer| footer.part.number += 1),
    ];
    for edit in edits {
        let parts = commit_parts(&fixture, 3, 0..0).await;
        let mut footer = read_footer(&fixture, &parts[1]);
        match edit {
            None => fs::write(fixture.get_shard_path(&parts[1]), "").unwrap(),
            Some(edit) => {
                edit(&mut footer);
                write_footer(&fixture, &parts[1], &footer);
            }
        }
        let result = fixture.disk.store_manifest(UPLOAD, create_manifest(&parts).to_bytes()).await;
        assert_eq!(result, Err(DiskError::MissingShards { count: 1 }));
        assert_eq!(fixture.get_inventory().await.corrupt, parts[1..2]);
    }
}

#[tokio::test]
async fn one_foreign_footer_in_the_sample_causes_a_check_of_all() {
    let fixture = Fixture::new().await;
    let parts = commit_parts(&fixture, 300, 5..290).await;
    assert_eq!(fixture.disk.audit_shards(UPLOAD, parts.clone()).await, Ok(Vec::new()));
    assert_eq!(fixture.get_inventory().await.corrupt, parts[5..290]);
}

#[tokio::test]
async fn first_commit_discards_the_shards_of_another_member() {
    let mut fixture = Fixture::new().await;
    let foreign = commit_parts(&fixture, 3, 0..3).await;
    fixture.reopen_disk().await;
    let own = fixture.commit_part(4, 1, 100).await.unwrap();
    let expected = Inventory { committed: vec![own], corrupt: foreign, ..Inventory::default() };
    assert_eq!(fixture.get_inventory().await, expected);
}

#[tokio::test]
async fn trimming_keeps_only_what_the_manifest_lists() {
    let fixture = Fixture::new().await;
    let older = [fixture.commit_part(1, 1, 100).await.unwrap()];
    let newer = [fixture.commit_part(1, 2, 200).await.unwrap()];
    fixture.disk.store_markers(UPLOAD, vec![encode_part(2, 1, 100).0]).await.unwrap();
    fixture.disk.store_manifest(UPLOAD, create_manifest(&older).to_bytes()).await.unwrap();
    let hash =
        fixture.disk.store_manifest(UPLOAD, create_manifest(&newer).to_bytes()).await.unwrap();

    fixture.disk.trim_upload(UPLOAD, hash).await.unwrap();
    let expected =
        Inventory { committed: newer.to_vec(), manifests: vec![hash], ..Inventory::default() };
    assert_eq!(fixture.get_inventory().await, expected);
}

#[tokio::test]
async fn deletion_waits_for_leases_and_grace() {
    let mut fixture = Fixture::new().await;
    fixture.commit_part(1, 1, 100).await.unwrap();
    fixture.disk.renew_lease(UPLOAD, HOUR);
    let deletion = fixture.disk.delete_upload(UPLOAD, Duration::ZERO).await;
    assert!(matches!(deletion, Ok(Deletion::Deferred(_))));

    fixture.reopen_disk().await;
    assert_eq!(fixture.disk.delete_upload(UPLOAD, HOUR).await, Ok(Deletion::Deferred(HOUR)));
    assert_eq!(fixture.get_inventory().await.committed.len(), 1);

    fixture.reopen_disk().await;
    assert_eq!(fixture.disk.delete_upload(UPLOAD, Duration::ZERO).await, Ok(Deletion::Done));
    assert_eq!(fixture.disk.list_uploads(None, 10).await, Ok((Vec::new(), Ok(()))));
}

#[tokio::test]
async fn uploads_are_listed_in_pages() {
    let fixture = Fixture::new().await;
    let create_upload = |index: u8| UploadRef {
        register: RegisterId(std::array::from_fn(|position| {
            if position == 0 { index / 3 * 80 } else { index }
        })),
        ..UPLOAD
    };
    let expected: Vec<_> = (0..10).map(create_upload).collect();
    for &upload in expected.iter().rev() {
        fixture.disk.store_markers(upload, vec![encode_part(1, 1, 0).0]).await.unwrap();
    }
    let mut after = None;
    // A page ends with a prefix, which has 3 uploads.
    for page in expected.chunks(6).chain([&[][..]]) {
        assert_eq!(fixture.disk.list_uploads(after, 4).await, Ok((page.to_vec(), Ok(()))));
        after = page.last().copied();
    }
}

#[tokio::test]
async fn scrub_and_probes_find_damage_that_the_page_cache_hides() {
    use std::os::unix::fs::MetadataExt;
    use std::sync::atomic::Ordering;

    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 1, 100_000).await.unwrap();
    let manifest = create_manifest(std::slice::from_ref(&part)).to_bytes();
    let hash = fixture.disk.store_manifest(UPLOAD, manifest).await.unwrap();
    let path = fixture.root.path().join(UploadFile::Manifest(hash).get_path(UPLOAD));
    let get_inode = || path.metadata().unwrap().ino();
    let inode = get_inode();
    fixture.disk.scrub_manifest(UPLOAD, hash, IoClass::Scrub).await.unwrap();
    assert_eq!(get_inode(), inode);

    fixture.interceptor.has_erased_device.store(true, Ordering::SeqCst);
    fixture.disk.scrub_manifest(UPLOAD, hash, IoClass::Scrub).await.unwrap();
    assert_ne!(get_inode(), inode, "the manifest is rewritten");
    assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await, Ok(false));
    assert!(fixture.disk.get_registers().verify_file().await.is_err());
    wait_until(|| {
        fixture.disk.start_probes();
        fixture.disk.describe_fault().is_some_and(|fault| fault.contains("read back differs"))
    })
    .await;
}
