//! Delayed writes, and the keys of a full home.

use anyhow::Result;

use super::check_all_trials;
use crate::placement::write_new_keys_of_full_home;
use crate::s3_api::delayed_writes::build_stale_stream;
use crate::{BUCKET, KIB, start_cluster};

/// Returns false for status 507, and fails for any other error.
fn is_accepted(result: Result<()>) -> Result<bool> {
    match result {
        Err(error) if error.to_string().starts_with("InsufficientStorage") => Ok(false),
        result => result.map(|()| true),
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn new_keys_leave_a_home_without_a_reserve() {
    let run_trial = async || is_accepted(write_new_keys_of_full_home(1800 * KIB).await);
    assert!(check_all_trials(run_trial).await, "known issue");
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
#[should_panic(expected = "known issue")]
async fn set_without_a_reserve_adds_a_delete_marker_above_a_small_object() {
    let run_trial = async || {
        let (cluster, client) = start_cluster().await?;
        client.set_versioning(BUCKET, "Enabled").await?;
        client.put_object(BUCKET, "object", "content").await?;
        crate::full_disks::limit_capacity(&cluster, 12, KIB).await?;
        is_accepted(client.delete_object(BUCKET, "object").await.map(drop).map_err(Into::into))
    };
    assert!(check_all_trials(run_trial).await, "known issue");
}
