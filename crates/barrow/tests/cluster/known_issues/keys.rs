//! Delayed writes, and the keys of a full home.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::{Method, Request};
use barrow_types::{ObjectKey, RegisterId, SetId};

use crate::lost_sets::{LOST_SET, Site};
use crate::placement::write_new_keys_of_full_home;
use crate::s3_api::delayed_writes::build_stale_stream;
use crate::{BUCKET, KIB, start_cluster};

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn delayed_put_on_an_open_connection_undoes_no_later_write() {
    let (cluster, client) = start_cluster().await.unwrap();
    let delayed = build_stale_stream("object", "rclone/v1");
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

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn stream_of_boto3_with_a_clock_that_is_behind_needs_no_retry() {
    let (_cluster, client) = start_cluster().await.unwrap();
    client.put_object(BUCKET, "object", "earlier").await.unwrap();
    let reply = client.send_once(&build_stale_stream("object", "Botocore/1.40")).await.unwrap();
    assert!(reply.status.is_success(), "known issue");
}

async fn send_delayed_creation_beside_a_stopped_set() -> Result<u16> {
    let site = Site::start().await?;
    let has_order_on_other_set = |name: &String| {
        [RegisterId::for_bucket(name), RegisterId::for_key(&ObjectKey::new(name, ""))]
            .map(|id| site.config.map.get_set(id))
            == [SetId(0), LOST_SET]
    };
    let name = (0..).map(|index| format!("deleted{index}")).find(has_order_on_other_set).unwrap();
    let client = site.cluster.create_node_client(site.list_nodes(SetId(0))[0]);
    client.create_bucket(&name).await?;
    client.delete_bucket(&name).await?;
    site.cluster.kill_nodes(site.list_nodes(LOST_SET)).await?;
    let creation = Request::new(Method::PUT, format!("/{name}"))
        .with_signing_time(SystemTime::now() - Duration::from_mins(10));
    Ok(client.send_once(&creation).await?.status.into())
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn delayed_creation_revives_no_bucket_while_another_set_is_down() {
    assert_ne!(send_delayed_creation_beside_a_stopped_set().await.unwrap(), 200, "known issue");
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
