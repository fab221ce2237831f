//! Delayed writes, and the keys of a full home.

use std::time::{Duration, SystemTime};

use barrow_client::{Method, PayloadMode, Request};

use crate::placement::write_new_keys_of_full_home;
use crate::{BUCKET, KIB, start_cluster};

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn delayed_put_on_an_open_connection_undoes_no_later_write() {
    let (cluster, client) = start_cluster().await.unwrap();
    let delayed = Request::for_object(Method::PUT, BUCKET, "object")
        .with_header("user-agent", "rclone/v1")
        .with_payload_mode(PayloadMode::Unsigned)
        .with_signing_time(SystemTime::now() - Duration::from_mins(1))
        .with_body("earlier");
    client.put_object(BUCKET, "object", "later").await.unwrap();
    _ = cluster.create_node_client(0).send(&delayed).await;
    assert_eq!(client.get_object(BUCKET, "object").await.unwrap(), "later", "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue: Err(InsufficientStorage")]
async fn new_keys_leave_a_home_without_a_reserve() {
    let result = write_new_keys_of_full_home(1800 * KIB).await;
    assert!(result.is_ok(), "known issue: {result:?}");
}
