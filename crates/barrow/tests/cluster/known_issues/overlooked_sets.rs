//! Added sets that a reset did not know.

use anyhow::Result;

use crate::expansion::{get_content, reset_without_added_set};
use crate::{BUCKET, wait_for_answer};

/// Returns whether the version from before the reset is readable.
async fn overwrite_key_of_overlooked_set() -> Result<bool> {
    let (cluster, key, version) = reset_without_added_set().await?;
    let client = cluster.create_node_client(0);
    wait_for_answer(async || client.create_bucket(BUCKET).await).await??;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.put_object(BUCKET, &key, "later").await?;
    cluster.start_nodes(4..8).await?;
    cluster.wait_until_healthy().await?;
    let verify = async || client.verify_version(BUCKET, &key, &version, get_content()).await;
    Ok(wait_for_answer(verify).await?.is_ok())
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn version_on_an_overlooked_set_survives_a_write_of_its_key() {
    let is_readable = overwrite_key_of_overlooked_set().await.unwrap();
    assert!(is_readable, "known issue: the earlier version is unreadable");
}
