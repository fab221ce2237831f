//! Wrong bytes, bad sectors, stalls and refused writes in the label, the register database and its log.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::Duration;

use barrow_consensus::{Ballot, Proposal, Request, StartVector};
use barrow_types::RegisterId;
use tokio::time::timeout;

use super::fixture::*;
use crate::format::{DATABASE_PATH, LABEL_FILE};
use crate::registers::{LOG_PATH, ScanStep};

const REGISTER: RegisterId = RegisterId([1; 32]);

/// Returns a disk whose log has the only copy of a promise.
async fn create_fixture() -> Fixture {
    let fixture = Fixture::new().await;
    let prepare = Request::Prepare(Ballot::new(7, 0));
    fixture.disk.get_registers().handle_request(REGISTER, prepare).await.unwrap();
    fixture
}

async fn has_promise(fixture: &Fixture) -> bool {
    fixture.disk.get_registers().read_local(REGISTER).await.unwrap() != Default::default()
}

fn flip_bit(fixture: &Fixture, name: &str, offset: usize) {
    let path = fixture.root.path().join(name);
    let byte = fs::read(&path).unwrap()[offset] ^ 1;
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[byte], offset as u64).unwrap();
}

#[tokio::test]
async fn scrub_restores_a_damaged_label_or_log_from_memory() {
    for (name, is_bad_sector) in
        [LABEL_FILE, LOG_PATH].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut fixture = create_fixture().await;
        if is_bad_sector {
            fixture.interceptor.add_bad_page(name, 0);
        } else {
            flip_bit(&fixture, name, 10);
        }
        fixture.disk.scrub_root_files().await.unwrap();
        fixture.reopen_disk().await;
        assert!(!fixture.disk.is_blank() && has_promise(&fixture).await, "{name} {is_bad_sector}");
    }
}

#[tokio::test]
async fn scrub_finds_a_flipped_bit_in_the_database_header() {
    for offset in [3, 20, 70, 200, 319] {
        let fixture = create_fixture().await;
        fixture.disk.scrub_root_files().await.unwrap();
        flip_bit(&fixture, DATABASE_PATH, offset);
        assert!(fixture.disk.scrub_root_files().await.is_err(), "offset={offset}");
        assert!(!fixture.disk.get_registers().is_voting());
        fixture.disk.get_registers().reopen_if_failed().await.unwrap();
        fixture.disk.scrub_root_files().await.unwrap();
    }
}

#[tokio::test]
async fn disk_opens_with_a_bad_sector_and_keeps_its_shards() {
    for name in [LABEL_FILE, DATABASE_PATH, LOG_PATH] {
        let mut fixture = create_fixture().await;
        let part = fixture.commit_part(1, 1, 100).await.unwrap();
        fixture.interceptor.add_bad_page(name, 0);
        fixture.disk.close().await;
        fixture.disk = open_disk(&fixture.io).await;
        assert_eq!(fixture.disk.is_blank(), name != LOG_PATH, "{name}");
        fixture.disk.check_device().await.unwrap();
        fixture.disk.scrub_root_files().await.unwrap();
        assert!(fixture.get_shard_path(&part).exists());
    }
}

#[tokio::test]
async fn bad_sector_in_a_free_page_loses_no_register() {
    let fixture = create_fixture().await;
    let database = fs::read(fixture.root.path().join(DATABASE_PATH)).unwrap();
    let free_page = database.chunks(PAGE_SIZE).rposition(|page| page == [0; PAGE_SIZE]).unwrap();
    fixture.interceptor.add_bad_page(DATABASE_PATH, free_page);
    assert!(fixture.disk.scrub_root_files().await.is_err());
    fixture.disk.get_registers().reopen_if_failed().await.unwrap();
    fixture.disk.scrub_root_files().await.unwrap();
    assert!(!fixture.disk.is_blank() && has_promise(&fixture).await);
}

#[tokio::test]
async fn device_that_fails_all_reads_for_a_time_loses_nothing() {
    let mut fixture = create_fixture().await;
    fixture.disk.close().await;
    for name in [LABEL_FILE, DATABASE_PATH, LOG_PATH] {
        fixture.interceptor.add_bad_page(name, 0);
    }
    assert!(try_open_disk(&fixture.io).await.is_err());
    fixture.interceptor.bad_pages.lock().clear();
    fixture.reopen_disk().await;
    assert!(!fixture.disk.is_blank() && has_promise(&fixture).await);
}

#[tokio::test]
async fn read_only_disk_refuses_changes_but_keeps_its_vote() {
    let mut fixture = Fixture::new().await;
    let registers = fixture.disk.get_registers().clone();
    let prepare = || registers.handle_request(REGISTER, Request::Prepare(Ballot::new(7, 0)));
    fixture.interceptor.is_read_only.store(true, Ordering::SeqCst);
    assert!(prepare().await.is_err_and(|error| error.is_read_only()));
    assert!(registers.read_vote(REGISTER).await.is_ok() && !has_promise(&fixture).await);

    fixture.interceptor.is_read_only.store(false, Ordering::SeqCst);
    prepare().await.unwrap();
    fixture.reopen_disk().await;
    assert!(has_promise(&fixture).await);
}

#[tokio::test]
async fn start_that_a_read_only_disk_could_not_store_is_in_its_later_replies() {
    let fixture = Fixture::new().await;
    let (registers, mut starts) = (fixture.disk.get_registers(), StartVector::default());
    starts.record_start(3, 7);
    fixture.interceptor.is_read_only.store(true, Ordering::SeqCst);
    assert!(registers.merge_starts(starts.clone()).await.is_err_and(|it| it.is_read_only()));
    assert_eq!(registers.read_vote(REGISTER).await.unwrap().1, starts);

    fixture.interceptor.is_read_only.store(false, Ordering::SeqCst);
    let reply = registers.handle_request(REGISTER, Request::Prepare(Ballot::new(7, 0))).await;
    assert_eq!(reply.unwrap().1, starts);
}

#[tokio::test]
async fn scan_during_a_stalled_resize_blocks_no_task() {
    let fixture = create_fixture().await;
    let registers = fixture.disk.get_registers().clone();
    let (_stall, receiver) = mpsc::channel();
    *fixture.interceptor.resize_blocker.lock() = Some(receiver);
    let mut proposal: Proposal = Proposal { ballot: Ballot::new(8, 0), ..Proposal::default() };
    proposal.value.payload.body = vec![1; 8 << 20].into();
    let writer = registers.clone();
    tokio::spawn(async move { writer.handle_request(REGISTER, Request::Accept(proposal)).await });
    wait_until(|| fixture.interceptor.resize_blocker.lock().is_none()).await;

    let scan = registers.scan_index(Default::default(), (), |(), _| ScanStep::Next);
    _ = timeout(Duration::from_millis(500), scan).await;
    let lookup = tokio::task::spawn_blocking(move || registers.find_local_in_memory(REGISTER));
    assert!(timeout(Duration::from_mins(1), lookup).await.is_ok());
}
