//! CreateBucket while a set is down.

use anyhow::Result;
use barrow_client::{Method, Request};
use barrow_types::SetId;

use crate::lost_sets::{LOST_SET, Site};
use crate::wait_for_answer;

#[tokio::test]
async fn plain_bucket_is_created_on_every_set_or_not_at_all() -> Result<()> {
    let site = Site::start().await?;
    let Site { cluster, bucket, .. } = &site;
    let client = cluster.create_node_client(site.list_nodes(LOST_SET)[0]);
    let client = client.with_options(|options| options.max_attempts = 1)?;
    client.delete_bucket(bucket).await?;
    cluster.kill_nodes(site.list_nodes(SetId(0))).await?;
    assert_eq!(client.create_bucket(bucket).await.unwrap_err().get_code(), "ServiceUnavailable");
    let location = Request::new(Method::GET, format!("/{bucket}")).with_query("location", "");
    assert_eq!(client.send(&location).await.unwrap_err().get_code(), "NoSuchBucket");

    cluster.start_nodes(site.list_nodes(SetId(0))).await?;
    wait_for_answer(async || client.create_bucket(bucket).await).await??;
    // The bucket's home is lost right after the answer.
    site.wipe_lost_set().await?;
    let client = cluster.create_node_client(site.list_nodes(SetId(0))[0]);
    wait_for_answer(async || client.create_bucket(bucket).await).await??;
    site.reset_without_keys().await?;
    wait_for_answer(async || client.list_objects(bucket, "").await).await??;
    Ok(())
}
