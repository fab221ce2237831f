//! Errors of the clocks that no node can observe.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::{Method, Request};

use crate::BUCKET;
use crate::clocks::{
    NODE_COUNT, enable_default_retention, set_clock_offset, start_cluster_with_clocks,
};

/// Returns whether a locked version can be deleted after the clocks have jumped during a restart.
async fn delete_after_unobserved_jump() -> Result<bool> {
    let (cluster, client) = start_cluster_with_clocks().await?;
    let format_time = |seconds| {
        humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(seconds))
    };
    enable_default_retention(&client).await?;
    let request = Request::for_object(Method::PUT, BUCKET, "master")
        .with_header("x-amz-object-lock-mode", "COMPLIANCE")
        .with_header("x-amz-object-lock-retain-until-date", format_time(120));
    let response = client.send(&request.with_body("locked")).await?;
    cluster.kill_nodes(0..NODE_COUNT).await?;
    (0..NODE_COUNT).try_for_each(|index| set_clock_offset(&cluster, index, "+130"))?;
    cluster.start_nodes(0..NODE_COUNT).await?;
    cluster.wait_until_healthy().await?;
    let version = response.headers["x-amz-version-id"].to_str()?;
    Ok(client.delete_version(BUCKET, "master", version).await.is_ok())
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn small_jump_during_a_restart_ends_no_retention() {
    assert!(!delete_after_unobserved_jump().await.unwrap(), "known issue");
}
