use std::fs;
use std::sync::atomic::Ordering::SeqCst;

use barrow_buffer::AlignedBuffer;
use futures::future::{select_all, try_join_all};

use super::fixture::*;
use crate::*;

#[tokio::test]
async fn shards_read_back_for_any_size_and_chunking() {
    let fixture = Fixture::new().await;
    let cases = [
        (0, 1),
        (1, 1),
        (32_700, 4096),
        (3_000_000, 70_001),
        (40 << 20, 256 << 10),
        (40 << 20, 999_999),
    ];
    for (number, (size, chunk_size)) in (1..).zip(cases) {
        let (part, shard) = encode_part(number, 1, size);
        let mut writer = fixture.create_writer(&part).unwrap();
        for chunk in shard.chunks(chunk_size) {
            writer.append(AlignedBuffer::from_chunks(&[chunk]).freeze()).await.unwrap();
        }
        writer.stage(part.clone()).await.unwrap().commit().await.unwrap();

        let read = fixture.disk.read_shard(UPLOAD, &part, 0..shard.len() as u64, IoClass::Client);
        assert!(
            read.await.unwrap().into_bytes().unwrap() == shard,
            "size {size}, chunk_size {chunk_size}"
        );
        assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await, Ok(true));
        let footer = ShardFooter::from_file_tail(&fs::read(fixture.get_shard_path(&part)).unwrap());
        assert_eq!(footer.unwrap().part, part);
    }
}

#[tokio::test]
async fn uncommitted_shard_counts_for_versions_until_it_is_dropped() {
    let fixture = Fixture::new().await;
    let committed = fixture.commit_part(1, 1, 100).await.unwrap();
    let (part, shard) = encode_part(1, 2, 100);
    let staged = fixture.stage_shard(&part, &shard).await.unwrap();
    assert_eq!(fixture.get_inventory().await.in_progress, [(1, part.version)]);
    assert_eq!(fixture.get_inventory().await.committed, std::slice::from_ref(&committed));

    drop(staged);
    wait_until(|| fixture.count_temporary_files() == 0).await;
    let inventory = fixture.get_inventory().await;
    assert_eq!((inventory.in_progress, inventory.committed), (vec![], vec![committed]));
}

#[tokio::test]
async fn shard_staged_before_reopening_cannot_commit() {
    let mut fixture = Fixture::new().await;
    let (part, shard) = encode_part(1, 1, 100);
    let staged = fixture.stage_shard(&part, &shard).await.unwrap();
    fixture.reopen_disk().await;
    assert_eq!(fixture.count_temporary_files(), 0);
    assert!(staged.commit().await.is_err());
    assert_eq!(fixture.get_inventory().await, Inventory::default());
}

#[tokio::test]
async fn incomplete_shard_is_not_staged() {
    let fixture = Fixture::new().await;
    let (part, shard) = encode_part(1, 1, 100_000);
    let result = fixture.stage_shard(&part, &shard.slice(1..)).await;
    assert!(matches!(result, Err(DiskError::InvalidArgument(_))));
}

#[tokio::test]
async fn two_writers_of_one_shard_both_commit() {
    let fixture = Fixture::new().await;
    let (first, _) =
        tokio::try_join!(fixture.commit_part(1, 1, 500), fixture.commit_part(1, 1, 500)).unwrap();
    assert_eq!(
        fixture.get_inventory().await,
        Inventory { committed: vec![first], ..Inventory::default() }
    );
}

#[tokio::test]
async fn concurrent_commits_share_directory_syncs() {
    let fixture = Fixture::new().await;
    fixture.disk.get_part_inventory(UPLOAD, 1).await.unwrap();
    fixture.commit_part(1, 1, 100).await.unwrap();
    let mut commits = Vec::new();
    for number in 2..=17 {
        let (part, shard) = encode_part(number, 1, 100);
        commits.push(fixture.stage_shard(&part, &shard).await.unwrap().commit());
    }
    fixture.interceptor.directory_sync_count.store(0, SeqCst);
    fixture.set_faults(Faults { stall: Some(true), ..Faults::default() });
    let resume = async { fixture.io.change_faults(&FaultChange::Clear) };
    tokio::try_join!(biased; try_join_all(commits), resume).unwrap();
    assert!(fixture.interceptor.directory_sync_count.load(SeqCst) <= 2);
    assert_eq!(fixture.get_inventory().await.committed.len(), 17);
}

#[tokio::test]
async fn failed_directory_sync_never_becomes_a_commit() {
    for fails_removals in [false, true] {
        let fixture = Fixture::new().await;
        let first = fixture.commit_part(1, 1, 100).await.unwrap();
        fixture.interceptor.fails_directory_syncs.store(true, SeqCst);
        fixture.interceptor.fails_removals.store(fails_removals, SeqCst);
        assert!(fixture.commit_part(2, 1, 100).await.is_err());
        assert!(fixture.commit_part(1, 1, 100).await.is_err());

        fixture.interceptor.fails_directory_syncs.store(false, SeqCst);
        fixture.disk.check_volume().await.unwrap();
        let third = fixture.commit_part(3, 1, 100).await.unwrap();
        assert_eq!(fixture.get_inventory().await.committed, [first, third]);
    }
}

#[tokio::test]
async fn late_failure_of_an_earlier_opening_removes_no_shard_that_is_reported() {
    let mut fixture = Fixture::new().await;
    let first = fixture.commit_part(1, 1, 100).await.unwrap();
    let (second, shard) = encode_part(2, 1, 100);
    let staged = fixture.stage_shard(&second, &shard).await.unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    *fixture.interceptor.directory_sync_blocker.lock() = Some(receiver);
    let blocked_commit = tokio::spawn(staged.commit());
    wait_until(|| fixture.interceptor.directory_sync_blocker.lock().is_none()).await;

    fixture.reopen_disk().await;
    let expected = [first, fixture.commit_part(2, 1, 100).await.unwrap()];
    drop(sender);
    assert!(blocked_commit.await.unwrap().is_err());
    assert_eq!(fixture.get_inventory().await.committed, expected);
}

#[tokio::test]
async fn discarding_a_shard_fsyncs_its_directory() {
    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 1, 100).await.unwrap();
    fixture.interceptor.directory_sync_count.store(0, SeqCst);
    fixture.disk.discard_shard(UPLOAD, &part).await.unwrap();
    assert_eq!(fixture.interceptor.directory_sync_count.load(SeqCst), 1);
}

#[tokio::test]
async fn wrong_shard_is_unreadable_although_its_discarding_fails_after_the_rename() {
    let fixture = Fixture::new().await;
    let part = fixture.commit_part(1, 1, 100).await.unwrap();
    fixture.interceptor.fails_directory_syncs.store(true, SeqCst);
    assert!(fixture.disk.discard_wrong_shard(UPLOAD, &part, 0..1, [0; 32]).await.is_err());
    assert!(fixture.disk.read_shard(UPLOAD, &part, 0..1, IoClass::Client).await.is_err());
}

#[tokio::test]
async fn markers_survive_reopening_and_are_not_shards() {
    let mut fixture = Fixture::new().await;
    let (part, _) = encode_part(4, 9, 100);
    fixture.disk.store_markers(UPLOAD, vec![part.clone()]).await.unwrap();
    fixture.reopen_disk().await;
    assert_eq!(fixture.get_inventory().await.markers, std::slice::from_ref(&part));
    assert_eq!(
        fixture.get_inventory().await,
        Inventory { markers: vec![part], ..Inventory::default() }
    );
}

#[tokio::test]
async fn damaged_shard_stops_counting_until_it_is_rewritten() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes[70_000] ^= 1,
        |bytes| *bytes.last_mut().unwrap() ^= 1,
        |bytes| bytes.truncate(70_000),
        |bytes| bytes.push(0),
    ];
    let fixture = Fixture::new().await;
    for damage in damages {
        let part = fixture.commit_part(1, 1, 1 << 20).await.unwrap();
        assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await, Ok(true));
        let mut bytes = fs::read(fixture.get_shard_path(&part)).unwrap();
        damage(&mut bytes);
        fs::write(fixture.get_shard_path(&part), &bytes).unwrap();

        assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await, Ok(false));
        assert_eq!(fixture.disk.get_part_inventory(UPLOAD, 1).await.unwrap().committed, []);
        let first_block = fixture.disk.read_shard(UPLOAD, &part, 0..65_536, IoClass::Client).await;
        assert!(first_block.unwrap().into_bytes().unwrap() == bytes[..65_536]);
    }
}

#[tokio::test]
async fn idle_writer_frees_its_memory_and_finishes_without_any() {
    let fixture = Fixture::with_budget(&NodeBudget::new(1, 8 << 20)).await;
    let (part, shard) = encode_part(1, 1, 15 << 20);
    let create_writer = |size| {
        let (class, purpose) = (IoClass::Client, ShardPurpose::NewData);
        fixture
            .disk
            .create_shard(UPLOAD, part.number, part.version, Some(size), class, purpose)
            .ok()
    };
    let fill_memory = || Vec::from_iter(std::iter::from_fn(|| create_writer(64 << 10)));
    let empty_count = fill_memory().len();
    let mut writer = create_writer(shard.len() as u64).unwrap();
    writer.append(shard.slice(..1_000_000)).await.unwrap();

    let others = fill_memory();
    writer.release_memory().await.unwrap();
    drop(others);
    let others = fill_memory();
    assert!(others.len() >= empty_count - 1, "{} of {empty_count} fit", others.len());
    for chunk in shard[1_000_000..].chunks(100_000) {
        writer.append(chunk.to_vec().into()).await.unwrap();
        assert!(writer.get_buffered_bytes() < PAGE_SIZE as u64);
    }
    writer.stage(part.clone()).await.unwrap().commit().await.unwrap();
    assert_eq!(fixture.disk.verify_shard(UPLOAD, &part, IoClass::Scrub).await, Ok(true));
}

#[tokio::test]
async fn later_shard_does_not_wait_for_the_whole_of_large_ones() {
    let fixture = Fixture::new().await;
    fixture.set_faults(Faults { bandwidth: Some(100 << 20), ..Faults::default() });
    let (large_part, _) = encode_part(1, 1, 1);
    let chunk = AlignedBuffer::from_chunks(&[vec![0; 4 << 20]]).freeze();
    let write_large_shard = async |mut writer: ShardWriter| {
        for _ in 0..20 {
            writer.append(chunk.clone()).await.unwrap();
        }
    };
    let writers = (0..10).map(|_| fixture.create_writer(&large_part).unwrap());
    tokio::select! {
        biased;
        _ = select_all(writers.map(write_large_shard).map(Box::pin)) => panic!("a large shard ended first"),
        result = fixture.commit_part(2, 1, 8 << 20) => drop(result.unwrap()),
    }
}
