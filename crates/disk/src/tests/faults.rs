use std::time::{Duration, Instant};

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
