use std::ops::Range;
use std::time::{Duration, Instant};

use barrow_consensus::{Ballot, Proposal, Request};
use barrow_types::RegisterId;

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
