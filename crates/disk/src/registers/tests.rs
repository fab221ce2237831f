use std::fs;
use std::os::unix::fs::FileExt;

use barrow_consensus::{Ballot, IndexEntry, Payload, Proposal};
use tempfile::TempDir;

use super::format::CORRUPT_DATABASE_PATH;
use super::*;
use crate::Volume;
use crate::format::DATABASE_PATH;

async fn open_registers(directory: &TempDir) -> Registers {
    let io = DiskIo::new(Volume::from_directory(directory.path()));
    let space = SpaceAccount::new(crate::Space { total_bytes: 1 << 40, available_bytes: 1 << 40 });
    Registers::open(io, Environment::from_system(), Arc::new(space), classify_entry, false)
        .await
        .unwrap()
}

fn classify_entry(entry: &IndexEntry) -> Option<(&[u8], u64)> {
    Some((entry.key.get(..1)?, entry.key.len() as u64))
}

async fn create_voting_registers(register_count: usize, body_size: usize) -> (TempDir, Registers) {
    let directory = TempDir::new().unwrap();
    let registers = open_registers(&directory).await;
    registers.start_voting().await.unwrap();
    let accepts = (0..register_count).map(|index| {
        let proposal = create_proposal(1, &format!("{index:05}"), body_size);
        registers.handle_request(create_id(index), Request::Accept(proposal))
    });
    futures::future::try_join_all(accepts).await.unwrap();
    (directory, registers)
}

/// Moves the logged registers into redb.
async fn reopen_registers(directory: &TempDir, registers: Registers) -> Registers {
    registers.close().await;
    let registers = open_registers(directory).await;
    registers.start_voting().await.unwrap();
    registers
}

fn has_logged_changes(directory: &TempDir) -> bool {
    fs::read(directory.path().join(LOG_PATH)).unwrap().iter().any(|&byte| byte != 0)
}

fn create_id(index: usize) -> RegisterId {
    RegisterId::for_bucket(&index.to_string())
}

fn create_proposal(counter: u64, index_key: &str, body_size: usize) -> Proposal {
    let mut proposal: Proposal =
        Proposal { ballot: Ballot::new(counter, 0), ..Proposal::default() };
    let entry = IndexEntry { key: index_key.to_owned().into(), summary: Bytes::new() };
    let body = index_key.bytes().cycle().take(body_size).collect();
    proposal.value.payload = Payload { body, index_entries: vec![entry] };
    proposal
}

async fn list_rows(registers: &Registers) -> Vec<(Bytes, Option<Ballot>)> {
    let scan = registers.scan_index(Bytes::new(), Vec::new(), |rows, row| {
        rows.push((row.key, row.vote));
        ScanStep::Next
    });
    scan.await.unwrap()
}

/// Returns the number of registers copied.
async fn merge_peer(registers: &Registers, peer: &Registers) -> usize {
    let mut copy_count = 0;
    for group in registers.get_group_digests().list_differing_groups(&peer.get_group_digests()) {
        let digests = registers.get_range_digests(group);
        let mut versions: Vec<(RegisterId, _)> = Vec::new();
        loop {
            let after = versions.last().map(|&(id, _)| id);
            let page = peer.list_versions(group, &digests, after, 2).await.unwrap();
            if page.is_empty() {
                break;
            }
            versions.extend(page);
        }
        let outdated = registers.select_outdated(versions).await.unwrap();
        let copies = peer.read_copies(outdated, usize::MAX).await.unwrap();
        copy_count += copies.len();
        registers.merge_copies(copies, |_, _, _| false).await.unwrap();
    }
    copy_count
}

#[tokio::test]
async fn reopened_disk_keeps_its_promise_but_does_not_vote_before_catch_up() {
    let (directory, registers) = create_voting_registers(3, 10).await;
    let (id, promised) = (create_id(0), Ballot::new(5, 0));
    registers.handle_request(id, Request::Prepare(promised)).await.unwrap();
    let digests = registers.get_group_digests();
    registers.close().await;
    assert!(registers.reopen_if_failed().await.is_err());

    let registers = open_registers(&directory).await;
    let accept = Request::Accept(create_proposal(4, "late", 10));
    assert!(!registers.is_blank());
    assert_eq!(registers.get_group_digests(), digests);
    assert!(registers.read_vote(id).await.is_err());
    assert!(registers.handle_request(id, accept.clone()).await.is_err());
    registers.start_voting().await.unwrap();
    assert_eq!(registers.handle_request(id, accept).await.unwrap().0, Reply::Rejected(promised));
}

#[tokio::test]
async fn reads_and_replay_give_the_latest_state_across_checkpoints() {
    let (directory, mut registers) = create_voting_registers(0, 0).await;
    let (mut random, mut expected) = (fastrand::Rng::with_seed(1), vec![Proposal::default(); 20]);
    for counter in 1..120 {
        let index = random.usize(..expected.len());
        expected[index] = create_proposal(counter, &index.to_string(), 20_000);
        let accept = Request::Accept(expected[index].clone());
        registers.handle_request(create_id(index), accept).await.unwrap();
        if random.usize(..30) == 0 {
            registers = reopen_registers(&directory, registers).await;
        }
        for (index, proposal) in expected.iter().enumerate() {
            let (vote, _) = registers.read_vote(create_id(index)).await.unwrap();
            assert!(vote == Vote::Accepted(proposal.clone()), "counter {counter}, index {index}");
        }
    }
}

#[tokio::test]
async fn change_in_the_batch_of_a_checkpoint_replaces_the_cached_register() {
    let (_directory, registers) = create_voting_registers(0, 0).await;
    let (id, proposal) = (create_id(0), create_proposal(1, "key", 10));
    registers.read_vote(id).await.unwrap();
    let fill_log = Request::Accept(create_proposal(1, "large", 1 << 20));
    registers.handle_request(create_id(1), fill_log).await.unwrap();
    registers.handle_request(id, Request::Accept(proposal.clone())).await.unwrap();
    assert_eq!(registers.read_vote(id).await.unwrap().0, Vote::Accepted(proposal));
}

#[tokio::test]
async fn corrupt_log_frame_rolls_the_disk_back_to_the_frame_before() {
    let (directory, registers) = create_voting_registers(1, 100).await;
    let accept = Request::Accept(create_proposal(2, "00000", 100));
    registers.handle_request(create_id(0), accept).await.unwrap();
    registers.close().await;
    let path = directory.path().join(LOG_PATH);
    let mut log = fs::read(&path).unwrap();
    let last_frame_end = log.iter().rposition(|&byte| byte != 0).unwrap();
    log[last_frame_end - 50] ^= 1;
    fs::write(path, log).unwrap();

    let state = open_registers(&directory).await.read_local(create_id(0)).await.unwrap();
    assert_eq!(state.accepted, create_proposal(1, "00000", 100));
}

#[tokio::test]
async fn corrupt_log_frame_makes_the_disk_blank_only_if_a_later_change_is_lost() {
    for (is_checkpointed, corrupt_frame) in [(false, 0), (false, 1), (true, 0)] {
        let (directory, mut registers) = create_voting_registers(1, 100).await;
        let accept = Request::Accept(create_proposal(1, "00001", 100));
        registers.handle_request(create_id(1), accept).await.unwrap();
        let path = directory.path().join(LOG_PATH);
        let mut log = fs::read(&path).unwrap();
        if is_checkpointed {
            registers = reopen_registers(&directory, registers).await;
        }
        registers.close().await;
        let frame_size = log.iter().rposition(|&byte| byte != 0).unwrap() / 2;
        log[corrupt_frame * frame_size + 50] ^= 1;
        fs::write(path, log).unwrap();

        // The first opening zeroes the log.
        for _ in 0..2 {
            let registers = open_registers(&directory).await;
            assert_eq!(registers.is_blank(), !is_checkpointed && corrupt_frame == 0);
            registers.close().await;
        }
    }
}

#[tokio::test]
async fn disk_stays_blank_until_its_catch_up_finishes() {
    let (_peer_directory, peer) = create_voting_registers(3, 10).await;
    let directory = TempDir::new().unwrap();
    let registers = open_registers(&directory).await;
    assert_eq!(merge_peer(&registers, &peer).await, 3);
    registers.close().await;
    assert!(open_registers(&directory).await.is_blank());
}

#[tokio::test]
async fn digests_find_exactly_the_outdated_registers() {
    let (_peer_directory, peer) = create_voting_registers(500, 10).await;
    let (_directory, registers) = create_voting_registers(100, 10).await;
    peer.handle_request(create_id(7), Request::Prepare(Ballot::new(2, 0))).await.unwrap();
    assert_eq!(merge_peer(&peer, &registers).await, 0);
    assert_eq!(merge_peer(&registers, &peer).await, 401);
    assert_eq!(registers.get_group_digests(), peer.get_group_digests());
    assert_eq!(list_rows(&registers).await, list_rows(&peer).await);
}

#[tokio::test]
async fn copy_below_a_promise_has_no_vote_in_reads_or_in_the_index() {
    let (_directory, registers) = create_voting_registers(1, 10).await;
    let (id, accepted) = (create_id(0), create_proposal(2, "new", 10));
    let copy = AcceptorState { promised: accepted.ballot, accepted, is_copied: false };
    registers.merge_copies(vec![(id, copy.clone())], |_, _, _| false).await.unwrap();
    assert_eq!(list_rows(&registers).await, [("new".into(), Some(copy.promised))]);

    let promise = AcceptorState { promised: Ballot::new(3, 0), ..AcceptorState::default() };
    registers.merge_copies(vec![(id, promise)], |_, _, _| false).await.unwrap();
    assert_eq!(list_rows(&registers).await, [("new".into(), None)]);
    assert_eq!(registers.read_vote(id).await.unwrap().0, Vote::Abstained);
}

#[tokio::test]
async fn file_corrupted_while_closed_opens_intact_or_blank() {
    let (directory, registers) = create_voting_registers(40, 1000).await;
    registers.close().await;
    // The opening commits the log, so that the last commit has the accepts.
    open_registers(&directory).await.close().await;
    fs::remove_file(directory.path().join(LOG_PATH)).unwrap();
    let path = directory.path().join(DATABASE_PATH);
    let original = fs::read(&path).unwrap();
    let used_offsets: Vec<_> = (0..original.len()).filter(|&i| original[i] != 0).collect();

    let mut random = fastrand::Rng::with_seed(1);
    for iteration in 0..120 {
        let mut damaged = original.clone();
        let offset = *random.choice(&used_offsets).unwrap();
        match iteration % 4 {
            0 => damaged[random.usize(..320)] ^= 1 << random.u8(..8),
            1 => damaged[offset] ^= 1 << random.u8(..8),
            2 => random.fill(&mut damaged[offset / 4096 * 4096..][..64]),
            _ => damaged.truncate(offset),
        }
        fs::write(&path, damaged).unwrap();
        let registers = open_registers(&directory).await;
        for index in 0..40 {
            let expected = match registers.is_blank() {
                true => Proposal::default(),
                false => create_proposal(1, &format!("{index:05}"), 1000),
            };
            let actual = registers.read_local(create_id(index)).await.unwrap().accepted;
            assert_eq!(actual, expected, "iteration {iteration}");
        }
        registers.close().await;
    }
    assert!(directory.path().join(CORRUPT_DATABASE_PATH).exists());
}

#[tokio::test]
async fn file_corrupted_while_open_is_never_served() {
    // Several times the size of the caches, so that reads reach the file.
    let (register_count, body_size) = (400, 30_000);
    let (directory, registers) = create_voting_registers(register_count, body_size).await;
    assert_eq!(list_rows(&registers).await.len(), register_count);
    let file = fs::File::options().write(true).open(directory.path().join(DATABASE_PATH)).unwrap();
    for offset in (4096..file.metadata().unwrap().len()).step_by(4096) {
        file.write_all_at(&[0xff; 8], offset).unwrap();
    }
    for index in 0..register_count {
        if let Ok((vote, _)) = registers.read_vote(create_id(index)).await {
            assert_eq!(vote, Vote::Accepted(create_proposal(1, &format!("{index:05}"), body_size)));
        }
    }
    assert!(!registers.is_voting());
    registers.reopen_if_failed().await.unwrap();
    assert!(registers.is_blank() && !registers.is_voting());
}

#[tokio::test]
async fn verification_finds_a_zeroed_truncated_or_removed_file() {
    let damages: [fn(&std::path::Path) -> std::io::Result<()>; 3] = [
        |path| fs::write(path, vec![0; fs::read(path)?.len()]),
        |path| fs::File::options().write(true).open(path)?.set_len(4096),
        |path| fs::remove_file(path),
    ];
    for damage in damages {
        let (directory, registers) = create_voting_registers(40, 1000).await;
        registers.verify_file().await.unwrap();
        damage(&directory.path().join(DATABASE_PATH)).unwrap();
        assert!(registers.verify_file().await.is_err());
        registers.wait_until_not_voting().await;
        registers.reopen_if_failed().await.unwrap();
        assert!(registers.is_blank());
    }
}

#[tokio::test]
async fn peer_lists_its_logged_changes_without_a_checkpoint() {
    let (directory, peer) = create_voting_registers(300, 10).await;
    let peer = reopen_registers(&directory, peer).await;
    // Half of these replace a register in redb, and half are new.
    for index in 280..320 {
        let proposal = create_proposal(2, &format!("{index:05}"), 10);
        peer.handle_request(create_id(index), Request::Accept(proposal)).await.unwrap();
    }
    let (_directory, registers) = create_voting_registers(0, 0).await;
    assert_eq!(merge_peer(&registers, &peer).await, 320);
    assert_eq!(registers.get_group_digests(), peer.get_group_digests());
    assert!(has_logged_changes(&directory));
}

#[tokio::test]
async fn totals_equal_a_scan_across_checkpoints_replays_and_merges() {
    let (directory, mut registers) = create_voting_registers(100, 10).await;
    let (_peer_directory, peer) = create_voting_registers(0, 0).await;
    let mut random = fastrand::Rng::with_seed(1);
    for step in 1..=100 {
        let index = random.usize(..20);
        let key = format!("{}-{index}", random.usize(..200));
        // Some of these ballots are rejected.
        let mut proposal = create_proposal(random.u64(..20) * 1000 + step + 1, &key, 20_000);
        proposal.value.payload.index_entries.truncate(random.usize(..4));
        let target = if random.bool() { &registers } else { &peer };
        target.handle_request(create_id(index), Request::Accept(proposal)).await.unwrap();
        merge_peer(&registers, &peer).await;
        if step % 40 == 0 {
            registers = reopen_registers(&directory, registers).await;
        }

        let mut expected = IndexTotals::new();
        for (key, _) in list_rows(&registers).await {
            let totals = expected.entry(vec![key[0]]).or_default();
            totals.entry_count += 1;
            totals.size += key.len() as u64;
        }
        assert_eq!(registers.compute_index_totals(&[], &[]).unwrap(), expected);
    }
}

#[tokio::test]
async fn scan_includes_the_log_without_a_checkpoint() {
    let (directory, registers) = create_voting_registers(20, 10).await;
    let registers = reopen_registers(&directory, registers).await;
    let mut random = fastrand::Rng::with_seed(1);
    for counter in 2..60 {
        let index = random.usize(..25);
        let key = format!("{:05}-{index}", random.usize(..25));
        let accept = Request::Accept(create_proposal(counter, &key, 10));
        let request =
            if random.bool() { accept } else { Request::Prepare(Ballot::new(counter, 0)) };
        registers.handle_request(create_id(index), request).await.unwrap();

        let mut expected = Vec::new();
        for index in 0..25 {
            let state = registers.read_local(create_id(index)).await.unwrap();
            let entries = state.accepted.value.payload.index_entries.iter();
            expected.extend(entries.map(|entry| (entry.key.clone(), state.get_voted_ballot())));
        }
        expected.sort();
        assert_eq!(list_rows(&registers).await, expected);

        let [first, second] =
            [random.usize(..10), random.usize(10..20)].map(|it| expected[it].0.clone());
        let target = second.clone();
        let scan = registers.scan_index(first.clone(), Vec::new(), move |keys, row| {
            keys.push(row.key);
            if keys.len() == 1 { ScanStep::Seek(target.clone()) } else { ScanStep::Stop }
        });
        assert_eq!(scan.await.unwrap(), [first, second]);
        assert!(has_logged_changes(&directory));
    }
}

/// The runtime has one thread, so the writer cannot run before every accept has been submitted.
#[tokio::test]
async fn queued_records_are_bounded_in_bytes() {
    let (_directory, registers) = create_voting_registers(0, 0).await;
    let proposal = create_proposal(1, "key", writer::MAX_QUEUED_BYTES / 8 - "key".len());
    let accept = || registers.handle_request(create_id(0), Request::Accept(proposal.clone()));
    let results = futures::future::join_all((0..12).map(|_| accept())).await;
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert_eq!(errors, vec![DiskError::Overloaded; 4]);
    accept().await.unwrap();
}
