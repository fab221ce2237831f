//! Added sets that a reset did not know.

use anyhow::Result;

use crate::BUCKET;
use crate::overlooked_sets::reset_without_added_set;

async fn is_key_of_overlooked_set_absent() -> Result<bool> {
    let (cluster, key) = reset_without_added_set(async |_, _| Ok(())).await?;
    let client = cluster.create_node_client(0);
    client.create_bucket(BUCKET).await?;
    Ok(client.get_object(BUCKET, &key).await.is_err_and(|it| it.get_code() == "NoSuchKey"))
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn key_of_an_overlooked_set_is_not_absent_while_its_nodes_are_down() {
    assert!(!is_key_of_overlooked_set_absent().await.unwrap(), "known issue: GET answers 404");
}
