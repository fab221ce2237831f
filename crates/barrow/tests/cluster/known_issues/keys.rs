//! Delayed writes, and the keys of a full home.

use crate::placement::write_new_keys_of_full_home;
use crate::s3_api::delayed_writes::build_stale_stream;
use crate::{BUCKET, KIB, start_cluster};

#[tokio::test]
#[should_panic(expected = "known issue: Err(InsufficientStorage")]
async fn new_keys_leave_a_home_without_a_reserve() {
    let result = write_new_keys_of_full_home(1800 * KIB).await;
    assert!(result.is_ok(), "known issue: {result:?}");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn stream_of_boto3_with_a_clock_that_is_behind_needs_no_retry() {
    let (_cluster, client) = start_cluster().await.unwrap();
    client.put_object(BUCKET, "object", "earlier").await.unwrap();
    let reply = client.send_once(&build_stale_stream("object", "Botocore/1.40")).await.unwrap();
    assert!(reply.status.is_success(), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue: Some(507)")]
async fn set_without_a_reserve_adds_a_delete_marker_above_a_small_object() {
    let (cluster, client) = start_cluster().await.unwrap();
    client.set_versioning(BUCKET, "Enabled").await.unwrap();
    client.put_object(BUCKET, "object", "content").await.unwrap();
    crate::full_disks::limit_capacity(&cluster, 12, KIB).await.unwrap();
    let error = client.delete_object(BUCKET, "object").await.err();
    assert!(error.is_none(), "known issue: {:?}", error.and_then(|it| it.get_status()));
}
