use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use barrow_runtime::Environment;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::fixture::*;
use crate::*;

#[tokio::test]
async fn disk_stays_blank_until_its_label_is_written() {
    let root = tempfile::tempdir().unwrap();
    let io = DiskIo::new(Volume::from_directory(root.path()));
    for writes_label in [false, true] {
        let disk = open_disk(&io).await;
        assert!(disk.get_registers().is_blank());
        disk.get_registers().start_voting().await.unwrap();
        assert_eq!(disk.get_inventory(UPLOAD).await, Err(DiskError::NotServing(DiskState::Blank)));
        if writes_label {
            disk.write_label().await.unwrap();
            assert_eq!(disk.get_state(), DiskState::Serving);
        }
        disk.close().await;
    }
    assert_eq!(io.inspect_volume().await, Ok(VolumeContents::Labelled(create_label())));
    assert_eq!(open_disk(&io).await.get_state(), DiskState::CatchingUp);
}

#[tokio::test]
async fn retired_directory_with_the_file_of_a_probe_is_erased() {
    let root = tempfile::tempdir().unwrap();
    let io = DiskIo::new(Volume::from_directory(root.path()));
    fs::create_dir_all(root.path().join("retired/old/uploads")).unwrap();
    fs::write(root.path().join("retired/old/uploads/probe"), "").unwrap();
    io.erase_retired_directory("retired/old".to_owned()).await.unwrap();
    assert_eq!(io.list_retired_directories().await, Ok(Vec::new()));
}

#[tokio::test]
async fn directory_with_other_files_is_unknown() {
    let root = tempfile::tempdir().unwrap();
    let io = DiskIo::new(Volume::from_directory(root.path()));
    fs::create_dir(root.path().join("lost+found")).unwrap();
    assert_eq!(io.inspect_volume().await, Ok(VolumeContents::Blank { is_mount_point: false }));
    fs::write(root.path().join("notes.txt"), "").unwrap();
    assert!(
        matches!(io.inspect_volume().await, Ok(VolumeContents::Unknown(text)) if text.contains("notes.txt"))
    );
}

#[tokio::test]
async fn emptied_disk_does_not_deny_its_uploads() {
    let fixture = Fixture::new().await;
    fixture.commit_part(1, 1, 100).await.unwrap();
    fs::remove_dir_all(fixture.root.path()).unwrap();
    fs::create_dir(fixture.root.path()).unwrap();

    assert!(fixture.commit_part(2, 1, 100).await.is_err());
    assert!(fixture.disk.get_inventory(UPLOAD).await.is_err());
    assert_eq!(fixture.disk.get_state(), DiskState::Failed);
    assert_eq!(fs::read_dir(fixture.root.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn disk_with_a_corrupt_label_is_blank_and_keeps_its_shards() {
    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 1, 100).await.unwrap();
    fixture.disk.close().await;
    fs::write(fixture.root.path().join("label"), "garbage").unwrap();

    let disk = open_disk(&fixture.io).await;
    assert!(disk.get_registers().is_blank());
    assert!(fixture.root.path().join("registers.redb.orphaned").exists());
    assert_eq!(disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await, Ok(true));
}

async fn open_as_second_volume(path: &Path) -> DiskResult<Disk> {
    try_open_disk(&DiskIo::new(Volume::from_directory(path))).await
}

fn list_modification_times(directory: &Path) -> Vec<(PathBuf, SystemTime)> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.path(), entry.metadata().unwrap().modified().unwrap())).collect()
}

#[tokio::test]
async fn second_opener_is_refused_and_changes_nothing() {
    let mut fixture = Fixture::new().await;
    fixture.reopen_disk().await;
    let (part, shard) = encode_part(1, 1, 100);
    let staged = fixture.stage_shard(&part, &shard).await.unwrap();
    let links = tempfile::tempdir().unwrap();
    let link = links.path().join("disk");
    std::os::unix::fs::symlink(fixture.root.path(), &link).unwrap();

    let expected_times = list_modification_times(fixture.root.path());
    for path in [fixture.root.path(), &link] {
        assert_eq!(open_as_second_volume(path).await.err(), Some(DiskError::Locked));
    }
    assert_eq!(list_modification_times(fixture.root.path()), expected_times);
    staged.commit().await.unwrap();
}

#[tokio::test]
async fn lock_is_released_with_the_last_handle() {
    let Fixture { root, disk, io: _io, .. } = Fixture::new().await;
    disk.close().await;
    assert_eq!(open_as_second_volume(root.path()).await.err(), Some(DiskError::Locked));
    drop(disk);
    let second_volume = Volume::from_directory(root.path());
    wait_until(|| second_volume.file_system.lock_root().is_ok()).await;
}

#[tokio::test]
async fn reopening_locks_a_replaced_directory() {
    let mut fixture = Fixture::new().await;
    fs::remove_dir_all(fixture.root.path()).unwrap();
    fs::create_dir(fixture.root.path()).unwrap();
    fixture.reopen_disk().await;
    assert_eq!(open_as_second_volume(fixture.root.path()).await.err(), Some(DiskError::Locked));
}

/// Exchanges the two directories, as unmounting one disk and mounting another does.
fn exchange_directories(first: &Path, second: &Path) {
    renameat_with(CWD, first, CWD, second, RenameFlags::EXCHANGE).unwrap();
}

#[tokio::test]
async fn failed_registers_are_not_reopened_in_an_unmounted_directory() {
    let (fixture, mount_point) = (Fixture::new().await, tempfile::tempdir().unwrap());
    exchange_directories(fixture.root.path(), mount_point.path());

    let registers = fixture.disk.get_registers();
    assert!(registers.verify_file().await.is_err());
    assert!(registers.reopen_if_failed().await.is_err());
    assert_eq!(list_modification_times(fixture.root.path()), []);
}

#[tokio::test]
async fn disk_that_takes_the_path_of_an_open_one_is_not_written() {
    let (fixture, other) = (Fixture::new().await, Fixture::new().await);
    let part = fixture.commit_part(1, 1, 100).await.unwrap();
    other.commit_part(1, 1, 100).await.unwrap();
    exchange_directories(fixture.root.path(), other.root.path());

    assert!(fixture.commit_part(2, 1, 100).await.is_err());
    assert!(fixture.disk.discard_shard(UPLOAD, &part).await.is_err());
    assert!(fixture.disk.delete_upload(UPLOAD, Duration::ZERO).await.is_err());
    exchange_directories(fixture.root.path(), other.root.path());
    assert_eq!(other.get_inventory().await.committed, [part]);
    assert_eq!(other.count_temporary_files(), 0);
}

#[tokio::test]
async fn disk_that_is_unmounted_after_its_inspection_is_not_opened() {
    let (fixture, mount_point) = (Fixture::new().await, tempfile::tempdir().unwrap());
    fixture.disk.close().await;
    let contents = fixture.io.inspect_volume().await.unwrap();
    exchange_directories(fixture.root.path(), mount_point.path());

    let opening = Disk::open(
        fixture.io.clone(),
        Environment::from_system(),
        create_label(),
        &contents,
        |_| None,
    );
    assert!(opening.await.is_err());
    assert_eq!(list_modification_times(fixture.root.path()), []);
}

#[tokio::test]
async fn unremovable_temporary_entries_keep_no_stale_file() {
    let mut fixture = Fixture::new().await;
    fixture.disk.close().await;
    // In any plausible order of the listing, a directory precedes a file.
    for index in 0..64 {
        let path = fixture.root.path().join(format!("tmp/stale{index}"));
        if index % 2 == 0 { fs::create_dir(path) } else { fs::write(path, "shard") }.unwrap();
    }
    fixture.reopen_disk().await;
    assert_eq!(fixture.count_temporary_files(), 32);
}
