//! Buckets that release 0.2.0 had frozen for a change when its nodes stopped.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use barrow_client::Client;
use barrow_disk::{DiskIo, ReadOnlyDisk, Volume};
use barrow_protocol::records::{BucketChange, BucketRecord, decode_record};
use barrow_testkit::{Cluster, wait_until};
use barrow_types::{RegisterId, WRITE_QUORUM};
use tokio::task::JoinSet;

use super::release::start_release;
use super::{create_archive, extract_archived_cluster, generate_body, get_archive_directory};
use crate::configure_cluster;

const CHANGED_BUCKET: &str = "changed";
/// It is empty, because the release freezes no other bucket for a deletion.
const DELETED_BUCKET: &str = "deleted";
const BUCKETS: [&str; 2] = [CHANGED_BUCKET, DELETED_BUCKET];
const OBJECT_SIZE: usize = 50_000;

fn get_archive_path() -> PathBuf {
    get_archive_directory().join("0.2.0-frozen-buckets.tar.gz")
}

/// Returns how many of the buckets are frozen on a write quorum of their home set.
async fn count_frozen_buckets(cluster: &Cluster) -> Result<usize> {
    let mut disk_counts = [0; BUCKETS.len()];
    for disk in cluster.list_disks() {
        let disk = ReadOnlyDisk::new(DiskIo::new(Volume::from_directory(&disk.path)), "");
        for (bucket, count) in BUCKETS.iter().zip(&mut disk_counts) {
            let state = disk.read_register(RegisterId::for_bucket(bucket)).await?;
            let record: BucketRecord = decode_record(&state.accepted.value.payload)?;
            *count +=
                usize::from(matches!(record.get_pending_change(), Some(BucketChange::Frozen(_))));
        }
    }
    Ok(disk_counts.iter().filter(|&&count| count >= WRITE_QUORUM).count())
}

async fn repeat_change(client: Client, bucket: &str) {
    for status in ["Enabled", "Suspended"].iter().cycle() {
        match bucket {
            DELETED_BUCKET => {
                _ = client.create_bucket(bucket).await;
                _ = client.delete_bucket(bucket).await;
            }
            _ => _ = client.set_versioning(bucket, status).await,
        }
    }
}

#[tokio::test]
#[ignore = "needs the executable of release 0.2.0, and writes into the source tree"]
async fn write_frozen_buckets() -> Result<()> {
    ensure!(!get_archive_path().exists(), "{:?} exists", get_archive_path());
    let (cluster, client) = start_release(2).await?;
    client.create_bucket(CHANGED_BUCKET).await?;
    client.put_object(CHANGED_BUCKET, "master", generate_body(OBJECT_SIZE)).await?;
    loop {
        let _changes = JoinSet::from_iter(BUCKETS.map(|name| repeat_change(client.clone(), name)));
        let is_frozen = || async { Ok(count_frozen_buckets(&cluster).await? > 0) };
        wait_until("a bucket is frozen", is_frozen).await?;
        cluster.kill_nodes(0..12).await?;
        if count_frozen_buckets(&cluster).await? == BUCKETS.len() {
            return create_archive(&cluster, &get_archive_path(), &[]);
        }
        cluster.start_nodes(0..12).await?;
        cluster.wait_until_healthy().await?;
    }
}

#[tokio::test]
async fn frozen_buckets_keep_their_objects_and_accept_changes() -> Result<()> {
    let builder = configure_cluster().with_disks_per_node(2);
    let cluster = extract_archived_cluster(builder, &get_archive_path()).await?;
    assert_eq!(count_frozen_buckets(&cluster).await?, BUCKETS.len());
    cluster.start_nodes(0..12).await?;
    cluster.wait_until_healthy().await?;
    let client = cluster.create_client();
    assert!(client.get_object(CHANGED_BUCKET, "master").await? == generate_body(OBJECT_SIZE));
    client.put_object(CHANGED_BUCKET, "later", "content").await?;
    let are_cancelled = || async { Ok(count_frozen_buckets(&cluster).await? == 0) };
    wait_until("the frozen changes are cancelled without a request", are_cancelled).await?;

    client.set_versioning(CHANGED_BUCKET, "Enabled").await?;
    assert_ne!(client.put_version(CHANGED_BUCKET, "master", "later").await?, "null");
    client.put_object(DELETED_BUCKET, "master", "content").await?;
    let refusal = client.delete_bucket(DELETED_BUCKET).await.unwrap_err();
    assert_eq!(refusal.get_code(), "BucketNotEmpty");
    client.delete_object(DELETED_BUCKET, "master").await?;
    Ok(client.delete_bucket(DELETED_BUCKET).await?)
}
