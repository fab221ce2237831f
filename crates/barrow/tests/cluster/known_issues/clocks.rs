//! Wall clocks that disagree without a majority.

use anyhow::Result;

use crate::clocks::{
    fetch_presigned_url, set_clock_offset, start_cluster_with_two_clocks, wait_for_url_response,
};

async fn fetch_url_after_peer_starts_ahead() -> Result<String> {
    let cluster = start_cluster_with_two_clocks().await?;
    cluster.kill_node(1).await?;
    set_clock_offset(&cluster, 1, "+2h")?;
    cluster.start_nodes([1]).await?;
    wait_for_url_response(&cluster, 0, 2, &["200 OK", "503 Service"]).await?;
    fetch_presigned_url(&cluster, 0, 0).await
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn presigned_url_is_accepted_after_the_only_peer_starts_with_a_clock_that_is_ahead() {
    let response = fetch_url_after_peer_starts_ahead().await.unwrap();
    assert!(!response.contains("its clock"), "known issue: {response}");
}
