//! Added sets that a reset did not know.

use anyhow::Result;
use barrow_testkit::wait_until;

use crate::overlooked_sets::{overwrite_key_of_overlooked_set, reset_without_added_set};
use crate::salvage::list_versions;
use crate::{BUCKET, wait_for_answer};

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

async fn list_deleted_key_with_unreadable_version() -> Result<usize> {
    let (cluster, client, key) = &overwrite_key_of_overlooked_set(async |_, _| Ok(())).await?;
    let disks = cluster.nodes[4..].iter().flat_map(|node| &node.disks);
    disks.flat_map(|disk| disk.find_files("shard")).try_for_each(std::fs::remove_file)?;
    cluster.start_nodes(4..8).await?;
    wait_until("both versions are listed", || async {
        Ok(list_versions(client).await?.len() == 2)
    })
    .await?;
    wait_for_answer(async || client.delete_object(BUCKET, key).await).await??;
    Ok(wait_for_answer(async || client.list_objects(BUCKET, "").await).await??.len())
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn key_whose_merge_has_failed_is_not_listed_after_its_deletion() {
    let key_count = list_deleted_key_with_unreadable_version().await.unwrap();
    assert!(key_count == 0, "known issue: the key is listed");
}
