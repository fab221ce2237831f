use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::sync::atomic::Ordering;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use barrow_consensus::{Ballot, Proposal, Request, StartVector, Vote};
use barrow_types::RegisterId;
use futures::FutureExt;

use super::fixture::*;
use crate::*;

#[tokio::test]
async fn unnamed_faults_keep_their_values() {
    let fixture = Fixture::new().await;
    fixture.set_faults(Faults { bandwidth: Some(5), ..Faults::default() });
    fixture.set_faults(Faults { error_rate: Some(1.0), ..Faults::default() });
    let invalid = Faults { error_rate: Some(f64::NAN), ..Faults::default() };
    assert!(fixture.io.change_faults(&FaultChange::Set(invalid)).is_err());
    assert_eq!(
        fixture.io.get_faults(),
        Faults { bandwidth: Some(5), error_rate: Some(1.0), ..Faults::default() }
    );
    assert!(matches!(fixture.commit_part(1, 1, 100).await, Err(DiskError::Io(_))));

    fixture.io.change_faults(&FaultChange::Clear).unwrap();
    fixture.commit_part(1, 1, 100).await.unwrap();
}

#[tokio::test]
async fn each_injected_errno_reaches_the_caller_and_counts_as_a_device_error() {
    let fixture = Fixture::new().await;
    for &errno in <DeviceErrno as strum::VariantArray>::VARIANTS {
        fixture.io.set_fault_errno(errno);
        fixture.set_faults(Faults { error_rate: Some(1.0), ..Faults::default() });
        let job = |file_system: &dyn FileSystem| Ok(file_system.list_directory("")?);
        let message = fixture.io.run_job(IoClass::Metadata, job).await.unwrap_err().to_string();
        assert!(message.contains(&std::io::Error::from(errno).to_string()), "{message}");
        assert!(fixture.io.has_recent_error(), "{errno:?}");
    }
}

#[tokio::test]
async fn bandwidth_is_shared_by_reads_and_writes() {
    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 1, 800_000).await.unwrap();
    fixture.set_faults(Faults { bandwidth: Some(1_000_000), ..Faults::default() });
    let started_at = Instant::now();
    let read = fixture.disk.read_shard(UPLOAD, &part, 0..100_000, IoClass::Client);
    tokio::try_join!(read, fixture.commit_part(2, 1, 800_000)).unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(200));
}

#[tokio::test]
async fn full_disk_reads_and_deletes_and_then_writes_again() {
    let fixture = Fixture::new().await;
    fixture.set_faults(Faults { capacity: Some(4 << 20), ..Faults::default() });
    fixture.disk.check_volume().await.unwrap();
    let part = fixture.commit_part(1, 1, 500_000).await.unwrap();
    let mut number = 2;
    while fixture.commit_part(number, 1, 4 << 20).await.is_ok() {
        number += 1;
    }
    fixture.disk.check_volume().await.unwrap();
    assert_eq!(fixture.commit_part(number, 1, 4 << 20).await, Err(DiskError::Full));
    assert!(fixture.disk.get_report().is_full);
    assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Client).await, Ok(true));

    fixture.disk.delete_upload(UPLOAD, Duration::ZERO).await.unwrap();
    fixture.disk.check_volume().await.unwrap();
    assert!(!fixture.disk.get_report().is_full);
    fixture.commit_part(1, 1, 4 << 20).await.unwrap();
}

#[tokio::test]
async fn sparse_register_database_takes_changes_without_a_free_block() {
    let mut fixture = Fixture::new().await;
    let create_id = |index: usize| RegisterId::for_bucket(&index.to_string());
    let mut proposal: Proposal = Proposal { ballot: Ballot::new(1, 0), ..Proposal::default() };
    proposal.value.payload.body = vec![1; 12_000].into();
    let accept_registers = async |fixture: &Fixture, indexes: Range<usize>| {
        for index in indexes {
            let request = Request::Accept(proposal.clone());
            fixture.disk.get_registers().handle_request(create_id(index), request).await.unwrap();
        }
    };
    // The injected capacity makes the part that redb adds to its file sparse.
    fixture.set_faults(Faults { capacity: Some(1 << 30), ..Faults::default() });
    accept_registers(&fixture, 0..300).await;
    fixture.reopen_disk().await;

    fixture.set_faults(Faults { capacity: Some(1), ..Faults::default() });
    fixture.disk.check_volume().await.unwrap();
    accept_registers(&fixture, 300..316).await;
    // The replay of the log needs a checkpoint.
    fixture.reopen_disk().await;
    let state = fixture.disk.get_registers().read_local(create_id(315)).await.unwrap();
    assert_eq!(state.accepted.value.payload.body, proposal.value.payload.body);
}

fn create_accept(counter: u64, body_size: usize) -> Request {
    let mut proposal: Proposal =
        Proposal { ballot: Ballot::new(counter, 0), ..Proposal::default() };
    proposal.value.payload.body = vec![1; body_size].into();
    Request::Accept(proposal)
}

#[tokio::test]
async fn registers_that_outgrow_their_blocks_still_vote_and_lose_nothing() {
    let mut fixture = Fixture::new().await;
    fixture.set_faults(Faults { capacity: Some(1 << 30), ..Faults::default() });
    let ids: Vec<_> = (0..300).map(|index| RegisterId::for_bucket(&index.to_string())).collect();
    let registers = fixture.disk.get_registers().clone();
    let (mut acknowledged, mut failure_count) = (BTreeMap::new(), 0);
    for (counter, &id) in (1..).flat_map(|counter| ids.iter().map(move |id| (counter, id))) {
        if counter == 2 {
            fixture.set_faults(Faults { capacity: Some(1), ..Faults::default() });
        }
        match registers.handle_request(id, create_accept(counter, 1000 * counter as usize)).await {
            Ok(_) => _ = acknowledged.insert(id, Ballot::new(counter, 0)),
            Err(DiskError::Full) if registers.is_voting() => break,
            Err(error) => {
                failure_count += 1;
                assert_eq!((error, failure_count), (DiskError::Full, 1));
                registers.reopen_if_failed().await.unwrap();
                registers.start_voting().await.unwrap();
            }
        }
    }
    assert_eq!(failure_count, 1, "a checkpoint must have found no space");

    let mut starts = StartVector::default();
    for has_space in [false, false, true, true] {
        (0..12).for_each(|member| starts.record_start(member, u32::MAX));
        fixture.disk.get_registers().merge_starts(starts.clone()).await.unwrap();
        if has_space {
            fixture.io.change_faults(&FaultChange::Clear).unwrap();
        }
        fixture.reopen_disk().await;
        let registers = fixture.disk.get_registers();
        for (&id, &ballot) in &acknowledged {
            let (vote, stored_starts) = registers.read_vote(id).await.unwrap();
            assert!(matches!(vote, Vote::Accepted(proposal) if proposal.ballot >= ballot));
            assert_eq!(stored_starts, starts);
        }
    }
    fixture.disk.get_registers().handle_request(ids[0], create_accept(99, 9000)).await.unwrap();
}

#[tokio::test]
async fn failed_fsync_fails_the_shards_that_were_written_before_it_and_no_later_one() {
    let fixture = Fixture::new().await;
    // The first extent of this shard is written before it is staged.
    let (part, shard) = encode_part(1, 0, 65 << 20);
    let mut writer = fixture.create_writer(&part).unwrap();
    writer.append(shard).await.unwrap();
    fixture.interceptor.fails_directory_syncs.store(true, SeqCst);
    assert!(fixture.commit_part(2, 0, 100).await.is_err());
    fixture.interceptor.fails_directory_syncs.store(false, SeqCst);

    assert!(matches!(writer.stage(part).await, Err(DiskError::Io(_))));
    fixture.commit_part(3, 0, 1 << 20).await.unwrap();
}

#[tokio::test]
async fn flush_is_not_confirmed_for_a_write_that_precedes_a_failed_fsync() {
    let fixture = Fixture::new().await;
    fixture.interceptor.fails_directory_syncs.store(true, SeqCst);
    let job = fixture.io.run_job(IoClass::Metadata, |file_system| {
        let write_file = |path| {
            let file = file_system.open_file(path, OpenMode::Create)?;
            file.write_all_at(b"shard", 0).map(|()| file)
        };
        let earlier = write_file("tmp/earlier")?;
        assert!(file_system.sync_directory("tmp").is_err());
        Ok([earlier, write_file("tmp/later")?].map(|file| file.confirm_flush().is_ok()))
    });
    assert_eq!(job.await, Ok([false, true]));
}

#[tokio::test]
async fn unreadable_progress_records_are_absent_and_lost_damage_clears_the_checked_flag() {
    let mut fixture = Fixture::new().await;
    for name in ["scrub", "activity", "damage", "findings"] {
        for is_readable in [true, false] {
            let path = fixture.root.path().join(name);
            let _ = fs::remove_file(&path);
            // A link to itself cannot be opened.
            if is_readable { fs::write(&path, "corrupt") } else { symlink(name, &path) }.unwrap();
            fixture.disk.set_checked_flag().await.unwrap();
            fixture.reopen_disk().await;
            assert_eq!(
                fixture.disk.clear_checked_flag().await,
                Ok(!["damage", "findings"].contains(&name))
            );
            assert_eq!(fixture.disk.read_scrub_progress().await, Ok(None));
            assert_eq!(fixture.disk.read_activity().await, Ok(ActivityRecord::default()));
        }
    }
}

#[tokio::test]
async fn read_that_fails_after_its_caller_has_left_is_recorded() {
    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 0, 800).await.unwrap();
    fixture.set_faults(Faults { stall: Some(true), error_rate: Some(1.0), ..Faults::default() });
    assert!(fixture.disk.read_shard(UPLOAD, &part, 0..1, IoClass::Client).now_or_never().is_none());
    fixture.set_faults(Faults { stall: Some(false), ..Faults::default() });

    let read = FailedRead { upload: UPLOAD, shard: Some(part) };
    assert_eq!(fixture.disk.wait_for_failed_reads().await, [read.clone()].into());
    let mut checked = Box::pin(fixture.disk.wait_until_failed_reads_checked());
    assert!((&mut checked).now_or_never().is_none());
    fixture.disk.remove_failed_read(&read);
    checked.await;
}

#[tokio::test]
async fn findings_of_earlier_releases_move_into_one_file() {
    let mut fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 0, 800).await.unwrap();
    fixture.disk.add_failed_read(FailedRead { upload: UPLOAD, shard: Some(part.clone()) });
    fixture.disk.set_part_undecodable(UPLOAD, part, true);
    fixture.disk.set_damaged_objects([UPLOAD.register].into());
    let expected = fixture.disk.select_findings(Clone::clone);
    let old_files = expected.encode_old_files();
    for (name, contents) in &old_files {
        fs::write(fixture.root.path().join(name), contents).unwrap();
    }
    fixture.reopen_disk().await;
    assert_eq!(fixture.disk.select_findings(Clone::clone), expected);

    fixture.disk.set_damaged_objects([].into());
    fixture.disk.store_findings().await.unwrap();
    let expected = fixture.disk.select_findings(Clone::clone);
    fixture.reopen_disk().await;
    assert_eq!(fixture.disk.select_findings(Clone::clone), expected);
    assert!(old_files.iter().all(|(name, _)| !fixture.root.path().join(name).exists()));
}

#[tokio::test]
async fn shard_whose_audit_failed_awaits_its_check_across_openings() {
    let mut fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 0, 800).await.unwrap();
    let path = fixture.root.path().join(UploadFile::Shard(part.clone()).get_path(UPLOAD));
    fs::remove_file(&path).and_then(|()| symlink(&path, &path)).unwrap();
    assert_eq!(fixture.disk.audit_shards(UPLOAD, vec![part.clone()]).await, Ok(vec![part.clone()]));

    let read = FailedRead { upload: UPLOAD, shard: Some(part) };
    for expected in [Some([read.clone()].into()), None] {
        fixture.disk.store_failed_reads().await.unwrap();
        fixture.reopen_disk().await;
        assert_eq!(fixture.disk.wait_for_failed_reads().now_or_never(), expected);
        fixture.disk.remove_failed_read(&read);
    }
}

#[tokio::test]
async fn check_of_a_shard_evicts_a_misread_block_from_the_page_cache() {
    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 1, 1000).await.unwrap();
    let read_start = async || {
        let bytes = fixture.disk.read_shard(UPLOAD, &part, 0..16, IoClass::Client).await;
        bytes.unwrap().into_bytes().unwrap()
    };
    let expected = read_start().await;
    fixture.interceptor.has_wrong_cache.store(true, Ordering::SeqCst);
    assert_ne!(read_start().await, expected);
    assert!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Repair).await.unwrap());
    assert_eq!(read_start().await, expected);
}

#[tokio::test]
async fn job_without_io_does_not_end_a_stall() {
    let fixture = Fixture::new().await;
    fixture.set_faults(Faults { stall: Some(true), ..Faults::default() });
    for _ in 0..2 {
        fixture.io.spawn_cleanup(|file_system| _ = file_system.get_space());
    }
    let stalled_at = Instant::now();
    fixture.io.run_job(IoClass::Metadata, |_| Ok(())).await.unwrap();
    let min_stall_age = stalled_at.elapsed();
    let stall_age = fixture.io.get_load().stall_age;
    fixture.set_faults(Faults { stall: Some(false), ..Faults::default() });
    assert!(stall_age >= min_stall_age, "{stall_age:?} is below {min_stall_age:?}");
}

#[tokio::test]
async fn file_that_a_closed_opening_fails_to_remove_is_removed_by_the_next() {
    let mut fixture = Fixture::new().await;
    let closed_disk = fixture.disk.clone();
    fixture.reopen_disk().await;
    let path = closed_disk.0.temporary_files.generate_path();
    fs::write(fixture.root.path().join(&path), "block").unwrap();
    fixture.set_faults(Faults { error_rate: Some(1.0), ..Faults::default() });
    closed_disk.abandon_file(path, None);
    wait_until(|| fixture.io.has_recent_error()).await;
    fixture.io.change_faults(&FaultChange::Clear).unwrap();

    wait_until(|| {
        fixture.disk.remove_abandoned_files();
        fixture.count_temporary_files() == 0
    })
    .await;
}
