use std::fs;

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
