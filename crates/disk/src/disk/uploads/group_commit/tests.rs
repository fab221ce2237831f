use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Barrier, Once};

use barrow_types::encoding::Versioned;
use barrow_types::{Manifest, ObjectKey, UploadId, UploadRef};
use futures::FutureExt;
use futures::future::try_join_all;

use super::*;
use crate::disk::uploads::writer::{BUFFER_BUDGET_BYTES, BUFFER_RESERVE_BYTES};
use crate::io::RegisterTurn;
use crate::io::{Request, Transfer};
use crate::tests::fixture::{Fixture, UPLOAD, encode_part, open_disk, wait_until};
use crate::{DiskIo, Faults, Volume};

/// A part of this size has shards that are fsynced in groups.
const PART_SIZE: u64 = 1 << 20;

/// A file whose fsync calls a function. It needs only a flush if it has the result of that.
struct FakeFile<F>(F, Option<DiskResult<()>>);

impl<F: Fn() -> io::Result<()> + Send + Sync + 'static> File for FakeFile<F> {
    fn sync_data(&self) -> io::Result<()> {
        self.0()
    }
    fn needs_only_flush(&self) -> bool {
        self.1.is_some()
    }
    fn confirm_flush(&self) -> io::Result<()> {
        self.1.clone().expect("the file needs an fsync").map_err(io::Error::other)
    }
    fn read_exact_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
        unreachable!("a group only fsyncs")
    }
    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        unreachable!("a group only fsyncs")
    }
    fn get_size(&self) -> io::Result<u64> {
        unreachable!("a group only fsyncs")
    }
    fn set_size(&self, _: u64) -> io::Result<()> {
        unreachable!("a group only fsyncs")
    }
}

/// Files that are added without an `await` between them form one group.
fn add_file(disk: &Disk, sync: impl Fn() -> io::Result<()> + Send + Sync + 'static) -> PendingSync {
    GroupedWrite::new(disk, 1).run_write(|| Ok(Box::new(FakeFile(sync, None)))).unwrap()
}

#[tokio::test]
async fn one_failed_fsync_fails_its_whole_group_and_no_later_one() {
    let fixture = Fixture::new().await;
    for failing_index in 0..9 {
        let add = |index| {
            let sync = move || match index == failing_index {
                true => Err(io::Error::other("injected")),
                false => Ok(()),
            };
            add_file(&fixture.disk, sync).wait_until_synced()
        };
        for result in join_all((0..9).map(add)).await {
            assert_eq!(result.err(), Some(DiskError::Io("injected".into())));
        }
    }
    fixture.commit_part(1, 0, PART_SIZE).await.unwrap();
    assert_eq!(fixture.disk.get_report().load.backlog_bytes, 0);
}

#[tokio::test]
async fn disk_uses_groups_only_while_it_seeks() {
    let fixture = Fixture::new().await;
    let (io, (part, shard)) = (&fixture.disk.0.io, encode_part(1, 0, PART_SIZE));
    let is_shard_grouped = async || {
        let mut writer = fixture.create_writer(&part).unwrap();
        writer.append(shard.clone()).await.unwrap();
        writer.stage(part.clone()).await.unwrap().requester.is_some()
    };
    wait_until(|| {
        io.sync_and_measure(&FakeFile(|| Ok(()), None)).unwrap();
        !io.may_seek()
    })
    .await;
    assert!(!is_shard_grouped().await);
    fixture.set_faults(Faults { sync_time: Some(Duration::from_millis(100)), ..Faults::default() });
    for _ in 0..20 {
        is_shard_grouped().await;
    }
    assert!(is_shard_grouped().await, "the write path has not measured its fsyncs");
}

#[tokio::test]
async fn extents_count_before_their_commit_only_on_a_disk_that_does_not_seek() {
    let disk = &Fixture::new().await.disk;
    let count_written_bytes = || {
        let (shard, _) = disk.announce_shard(8 << 20);
        let initial_bytes = shard.get_remaining_bytes();
        shard.record_append(3 << 20, 1 << 20);
        initial_bytes - shard.get_remaining_bytes()
    };
    assert_eq!(count_written_bytes(), 0);
    wait_until(|| {
        disk.0.io.sync_and_measure(&FakeFile(|| Ok(()), None)).unwrap();
        !disk.0.io.may_seek()
    })
    .await;
    assert_eq!(count_written_bytes(), 2 << 20);
}

#[tokio::test]
async fn marker_waits_for_an_open_group_which_a_failed_write_also_ends() {
    let fixture = Fixture::new().await;
    let (disk, (part, _)) = (&fixture.disk, encode_part(1, 0, PART_SIZE));
    let grouped = GroupedWrite::new(disk, 1);
    let request = Request::new(IoClass::Client, Transfer::GroupedWrite(1));
    disk.run_request(request, |_, _| Ok(())).await.unwrap();

    let mut marker = Box::pin(disk.commit_marker(UPLOAD, part.clone()));
    assert!((&mut marker).now_or_never().is_none());
    assert_eq!(disk.0.uploads.group_commit.state.lock().directories.len(), 1);
    marker.await.unwrap();
    assert_eq!(disk.get_inventory(UPLOAD).await.unwrap().markers, [part]);

    disk.run_request(request, |_, _| Ok(())).await.unwrap();
    assert!(disk.0.io.is_busy_seeking());
    assert!(grouped.run_write(|| Err(DiskError::Full)).is_err());
    wait_until(|| !disk.0.io.is_busy_seeking()).await;
}

/// Measures the fsyncs of a hard disk until `is_done`.
async fn measure_hard_disk(disk: &Disk, is_done: fn(&DiskIo) -> bool) {
    wait_until(|| {
        let first_sync = Once::new();
        let sync = move || {
            first_sync.call_once(|| std::thread::sleep(Duration::from_millis(50)));
            Ok(())
        };
        disk.0.io.sync_and_measure(&FakeFile(sync, None)).unwrap();
        is_done(&disk.0.io)
    })
    .await;
}

/// Makes the disk count as a hard disk, and opens a group that stays open until a file is added.
async fn open_group_on_hard_disk(disk: &Disk) {
    measure_hard_disk(disk, DiskIo::is_known_to_seek).await;
    let request = Request::new(IoClass::Client, Transfer::GroupedWrite(1));
    disk.run_request(request, |_, _| Ok(())).await.unwrap();
}

#[tokio::test]
async fn slow_commits_of_markers_do_not_make_a_disk_seem_to_seek() {
    let fixture = Fixture::new().await;
    let disk = &fixture.disk;
    open_group_on_hard_disk(disk).await;
    fixture.set_faults(Faults { sync_time: Some(Duration::from_millis(20)), ..Faults::default() });
    for number in 1..=20 {
        let synced = add_file(disk, || Ok(())).wait_until_synced();
        let marker = disk.commit_marker(UPLOAD, encode_part(number, 0, 800).0);
        tokio::try_join!(biased; marker, synced).unwrap();
        if !disk.0.io.may_seek() {
            return;
        }
        let request = Request::new(IoClass::Client, Transfer::GroupedWrite(1));
        disk.run_request(request, |_, _| Ok(())).await.unwrap();
    }
    panic!("the disk still forms groups, although the fsyncs of its files take no time");
}

/// Commits a group of files with these results of a flush. Returns its result, and whether it fsynced.
async fn sync_group(disk: &Disk, flush_results: &[Option<DiskResult<()>>]) -> (bool, bool) {
    let has_synced = Arc::new(AtomicBool::new(false));
    let add_file = |flush_result: &Option<DiskResult<()>>| {
        let has_synced = has_synced.clone();
        let sync = move || {
            has_synced.store(true, SeqCst);
            Ok(())
        };
        let file = Box::new(FakeFile(sync, flush_result.clone()));
        GroupedWrite::new(disk, 1).run_write(|| Ok(file)).unwrap().wait_until_synced()
    };
    let results = join_all(flush_results.iter().map(add_file)).await;
    let is_success = results[0].is_ok();
    assert!(results.iter().all(|result| result.is_ok() == is_success));
    (is_success, has_synced.load(SeqCst))
}

#[tokio::test]
async fn flush_replaces_the_fsyncs_of_a_measured_hard_disk_only_if_all_files_allow_it() {
    let fixture = Fixture::new().await;
    let (disk, intact, lost) = (&fixture.disk, || Some(Ok(())), Some(Err(DiskError::Full)));
    assert_eq!(sync_group(disk, &[intact(), intact()]).await, (true, true));
    measure_hard_disk(disk, |io| !io.needs_measurement()).await;
    assert_eq!(sync_group(disk, &[intact(), intact()]).await, (true, false));
    assert_eq!(sync_group(disk, &[intact(), lost]).await, (false, false));
    fixture.set_faults(Faults { error_rate: Some(1.0), ..Faults::default() });
    assert_eq!(sync_group(disk, &[intact()]).await, (false, false));
    fixture.set_faults(Faults { error_rate: Some(0.0), ..Faults::default() });
    assert_eq!(sync_group(disk, &[intact(), None]).await, (true, true));
}

#[tokio::test]
async fn flush_needs_no_label() {
    let root = tempfile::TempDir::new().unwrap();
    let disk = &open_disk(&DiskIo::new(Volume::from_directory(root.path()))).await;
    measure_hard_disk(disk, |io| !io.needs_measurement()).await;
    assert_eq!(sync_group(disk, &[Some(Ok(()))]).await, (true, false));
}

#[tokio::test]
async fn copies_of_queued_markers_wait_for_the_group_and_others_do_not() {
    let fixture = Fixture::new().await;
    let (disk, parts) = (&fixture.disk, [1, 2, 3].map(|number| encode_part(number, 0, 800).0));
    disk.store_markers(UPLOAD, parts[..1].to_vec()).await.unwrap();
    let _directory = disk.0.uploads.get_directory(UPLOAD);
    disk.get_inventory(UPLOAD).await.unwrap();
    open_group_on_hard_disk(disk).await;
    let take_directory_count =
        || std::mem::take(&mut disk.0.uploads.group_commit.state.lock().directories).len();
    let mut marker = Box::pin(disk.commit_marker(UPLOAD, parts[1].clone()));
    assert!((&mut marker).now_or_never().is_none());
    take_directory_count();

    // Its job may finish before the first poll returns.
    disk.store_markers(UPLOAD, parts[1..].to_vec()).now_or_never().transpose().unwrap();
    assert_eq!(take_directory_count(), 0);
    let mut copy = Box::pin(disk.store_markers(UPLOAD, parts[..2].to_vec()));
    assert!((&mut copy).now_or_never().is_none());
    assert_eq!(disk.0.uploads.group_commit.state.lock().directories.len(), 1);
    assert_eq!(tokio::join!(marker, copy), (Ok(()), Ok(())));
}

#[tokio::test]
async fn manifest_is_fsynced_with_its_group_and_leaves_no_file_if_that_fails() {
    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 0, 800).await.unwrap();
    let manifest = Manifest::new(ObjectKey::new("bucket", "key"), UPLOAD.id, vec![part]);
    for has_failing_member in [true, false] {
        open_group_on_hard_disk(&fixture.disk).await;
        let sync =
            move || if has_failing_member { Err(io::Error::other("injected")) } else { Ok(()) };
        // Unlike `add_file`, this does not end the group.
        let (sender, _receiver) = oneshot::channel();
        let file = Box::new(FakeFile(sync, None));
        let member = Member { file, needs_only_flush: false, size: 0, sender };
        fixture.disk.0.uploads.group_commit.state.lock().members.push(member);
        let result = fixture.disk.store_manifest(UPLOAD, manifest.to_bytes()).await;
        assert_eq!(result.is_err(), has_failing_member);
        assert_eq!(fixture.get_inventory().await.manifests, Vec::from_iter(result));
        wait_until(|| fixture.count_temporary_files() == 0).await;
    }
}

#[tokio::test]
async fn group_is_expedited_only_for_an_upload_that_waits_for_it() {
    for has_shard in [false, true] {
        let fixture = Fixture::new().await;
        let (disk, (part, shard)) = (&fixture.disk, encode_part(1, 0, PART_SIZE));
        let mut writer = fixture.create_writer(&part).unwrap();
        writer.append(shard).await.unwrap();
        // No task ends the group.
        disk.0.uploads.group_commit.state.lock().has_task = true;
        open_group_on_hard_disk(disk).await;
        disk.expedite_commits(UPLOAD);
        assert!(!disk.0.io.is_sync_urgent());

        let wait_for_group = async {
            match has_shard {
                true => writer.stage(part).await.map(drop),
                false => disk.commit_marker(UPLOAD, part).await,
            }
        };
        let is_expedited = || {
            disk.expedite_commits(UPLOAD);
            disk.0.io.is_sync_urgent()
        };
        tokio::select! {
            result = wait_for_group => panic!("the group has ended with {result:?}"),
            () = wait_until(is_expedited) => {}
        }
    }
}

#[tokio::test]
async fn register_turn_waits_for_a_running_write_and_is_extended_within_its_credit() {
    let fixture = Fixture::new().await;
    let (disk, barrier) = (&fixture.disk, Arc::new(Barrier::new(2)));
    open_group_on_hard_disk(disk).await;
    let (request, job_barrier) =
        (Request::new(IoClass::Client, Transfer::Write(1)), barrier.clone());
    let mut write = Box::pin(disk.run_request(request, move |_, _| Ok(job_barrier.wait())));
    assert!((&mut write).now_or_never().is_none());
    let mut turn = Box::pin(disk.0.io.wait_for_register_turn());
    let has_waited = (&mut turn).now_or_never().is_none();
    barrier.wait();
    assert!(has_waited);

    let mut turn = turn.await;
    assert!(!turn.try_extend());
    let extensions = [(); 8].map(|()| {
        turn.record_sync();
        turn.try_extend()
    });
    assert_eq!(extensions, [true, true, true, true, true, true, true, false]);
}

#[tokio::test]
async fn frequent_register_changes_wait_for_the_end_of_the_group() {
    let fixture = Fixture::new().await;
    let (disk, is_synced) = (&fixture.disk, Arc::new(AtomicBool::new(false)));
    open_group_on_hard_disk(disk).await;
    // Only the turns with an fsync count.
    for has_synced in [false, true].repeat(8) {
        let mut turn = disk.0.io.wait_for_register_turn().now_or_never().unwrap();
        if has_synced {
            turn.record_sync();
        }
    }
    let mut turn = Box::pin(disk.0.io.wait_for_register_turn());
    assert!((&mut turn).now_or_never().is_none());
    let file_is_synced = is_synced.clone();
    let pending = add_file(disk, move || {
        file_is_synced.store(true, SeqCst);
        Ok(())
    });
    drop(pending);
    let turn = turn.await;
    assert!(matches!(turn, RegisterTurn::AfterGroup { .. }));
    assert!(is_synced.load(SeqCst) && disk.0.io.is_busy_seeking());
    drop(turn);
    wait_until(|| !disk.0.io.is_busy_seeking()).await;
}

#[tokio::test]
async fn stuck_fsync_delays_only_its_own_group() {
    let fixture = Fixture::new().await;
    let barrier = Arc::new(Barrier::new(2));
    let file_barrier = barrier.clone();
    // The group repeats a slow fsync to measure the device.
    let first_sync = Once::new();
    let stuck = add_file(&fixture.disk, move || {
        first_sync.call_once(|| _ = file_barrier.wait());
        Ok(())
    });
    wait_until(|| fixture.disk.0.uploads.group_commit.state.lock().members.is_empty()).await;
    fixture.commit_part(1, 0, PART_SIZE).await.unwrap();

    let mut stuck = Box::pin(stuck.wait_until_synced());
    assert!((&mut stuck).now_or_never().is_none());
    barrier.wait();
    stuck.await.unwrap();
}

#[tokio::test]
async fn one_failed_directory_fsync_fails_the_shards_of_every_upload_in_the_commit() {
    let fixture = Fixture::new().await;
    let uploads = [1, 2, 3].map(|number| UploadRef { id: UploadId { number, nonce: 2 }, ..UPLOAD });
    let (part, shard) = encode_part(1, 0, PART_SIZE);
    let (mut commits, mut requests) = (Vec::new(), Vec::new());
    for upload in uploads {
        let writer = fixture.disk.create_shard(
            upload,
            1,
            part.version,
            None,
            IoClass::Client,
            crate::ShardPurpose::NewData,
        );
        let mut writer = writer.unwrap();
        writer.append(shard.clone()).await.unwrap();
        let mut staged = writer.stage(part.clone()).await.unwrap();
        let (requester, request) = oneshot::channel();
        staged.requester = Some(requester);
        commits.push(staged.commit());
        requests.push(request);
    }
    let interceptor = &fixture.interceptor;
    interceptor.directory_sync_count.store(0, SeqCst);
    interceptor.fails_directory_syncs.store(true, SeqCst);
    let commit_all = async {
        fixture.disk.commit_pending_shards(try_join_all(requests).await.unwrap()).await;
    };
    let (results, ()) = tokio::join!(join_all(commits), commit_all);

    assert_eq!(results, [(); 3].map(|()| Err(DiskError::Io("injected".into()))));
    assert_eq!(interceptor.directory_sync_count.load(SeqCst), 1, "no fsync follows a failed one");
    interceptor.fails_directory_syncs.store(false, SeqCst);
    for upload in uploads {
        assert_eq!(fixture.disk.get_inventory(upload).await.unwrap().committed, []);
    }
}

#[tokio::test]
async fn shards_stay_in_memory_up_to_the_budget_and_are_written_beyond_it() {
    let fixture = Fixture::new().await;
    let buffered_bytes = &fixture.disk.0.io.get_accounts().shard_bytes;
    let (part, shard) = encode_part(1, 0, 48 << 20);
    // Writers share these pages, so the test needs little memory.
    let shard = barrow_buffer::AlignedBuffer::from_chunks(&[shard]).freeze();
    let fitting_count = BUFFER_BUDGET_BYTES as usize / shard.len();
    let mut writers = Vec::new();
    for index in 0..fitting_count + 16 {
        let mut writer = fixture.create_writer(&part).unwrap();
        writer.append(shard.clone()).await.unwrap();
        writers.push(writer);
        assert_eq!(fixture.count_temporary_files(), (index + 1).saturating_sub(fitting_count));
        assert!(buffered_bytes.get_used() <= BUFFER_BUDGET_BYTES + BUFFER_RESERVE_BYTES);
    }
    writers.pop().unwrap().stage(part.clone()).await.unwrap().commit().await.unwrap();
    assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await, Ok(true));
    drop(writers);
    assert_eq!(buffered_bytes.get_used(), 0);
}
