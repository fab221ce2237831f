//! Added sets that were down and unknown during the reset of the first set.

use std::fs;

use anyhow::Result;
use barrow_client::Client;
use barrow_testkit::{Cluster, wait_until};

use crate::expansion::{
    configure_one_set, get_content, list_keys, run_with_config, upload_master_to_set,
};
use crate::salvage::list_versions;
use crate::{BUCKET, start_cluster_with, wait_for_answer};

/// Empties and resets the first set with the file from before the expansion.
/// Returns the cluster, whose added nodes are down, and the key of a master on their set. `prepare`
/// gets that key before the loss.
pub async fn reset_without_added_set(
    prepare: impl AsyncFnOnce(&Client, &str) -> Result<()>,
) -> Result<(Cluster, String)> {
    let builder = configure_one_set().with_setting("garbage.sweep_interval", "1s");
    let (mut cluster, client) = start_cluster_with(builder).await?;
    let old_path = cluster.config_path.with_file_name("old.toml");
    fs::copy(&cluster.config_path, &old_path)?;
    cluster.expand_cluster(4).await?;
    let key = upload_master_to_set(&cluster, &client, 1).await?;
    prepare(&client, &key).await?;
    cluster.kill_nodes(4..8).await?;
    cluster.nodes[..4]
        .iter_mut()
        .for_each(|it| it.command[2] = format!("--config={}", old_path.display()));
    cluster.wipe_nodes(0..4).await?;
    wait_until("the first set is reset", || async {
        Ok(run_with_config(&old_path, "admin reset-set 0 --accept-data-loss")
            .await?
            .status
            .success())
    })
    .await?;
    Ok((cluster, key))
}

#[tokio::test]
async fn added_set_that_a_reset_has_overlooked_gets_its_forwards_back() -> Result<()> {
    let (cluster, key) = reset_without_added_set(async |_, _| Ok(())).await?;
    cluster.start_nodes(4..8).await?;
    let client = cluster.create_node_client(0);
    wait_until("the master is listed", || async { Ok(list_keys(&client).await? == [&*key]) })
        .await?;
    Ok(wait_for_answer(async || client.verify_object(BUCKET, &key, get_content()).await).await??)
}

/// Starts the added nodes, and returns the ids of all versions once the key has left their set.
async fn wait_for_merge(cluster: &Cluster, expected_count: usize) -> Result<Vec<String>> {
    cluster.start_nodes(4..8).await?;
    let client = &cluster.create_node_client(0);
    let is_merged = || async { Ok(list_versions(client).await?.len() == expected_count) };
    wait_until("the key has the versions of both sets", is_merged).await?;
    wait_until("the added set has no shard", || async {
        let mut disks = cluster.nodes[4..].iter().flat_map(|node| &node.disks);
        Ok(disks.all(|disk| disk.find_files("shard").is_empty()))
    })
    .await?;
    cluster.wait_until_healthy().await?;
    list_versions(client).await
}

#[tokio::test]
async fn versions_and_locks_on_an_overlooked_set_survive_a_write_of_their_key() -> Result<()> {
    let mut held_id = String::new();
    let (cluster, key) = &reset_without_added_set(async |client, key| {
        client.set_versioning(BUCKET, "Enabled").await?;
        client.enable_object_lock(BUCKET).await?;
        held_id = client.put_version(BUCKET, key, get_content()).await?;
        client.set_legal_hold(BUCKET, key, &held_id, true).await?;
        Ok(())
    })
    .await?;
    let client = cluster.create_node_client(0);
    client.create_bucket(BUCKET).await?;
    client.put_object(BUCKET, key, "later").await?;

    let ids = wait_for_merge(cluster, 3).await?;
    assert_eq!(ids[..2], ["null", &held_id]);
    assert_eq!(client.get_object(BUCKET, key).await?, "later");
    for id in &ids[1..] {
        client.verify_version(BUCKET, key, id, get_content()).await?;
    }
    let refusal = client.delete_version(BUCKET, key, &ids[1]).await.unwrap_err();
    assert_eq!(refusal.get_code(), "AccessDenied");
    let refusal = client.set_versioning(BUCKET, "Suspended").await.unwrap_err();
    assert_eq!(refusal.get_code(), "InvalidBucketState");
    Ok(())
}

#[tokio::test]
async fn deletion_of_a_key_on_an_overlooked_set_stays_in_effect() -> Result<()> {
    let (cluster, key) = &reset_without_added_set(async |_, _| Ok(())).await?;
    let client = cluster.create_node_client(0);
    client.create_bucket(BUCKET).await?;
    client.delete_object(BUCKET, key).await?;

    let ids = wait_for_merge(cluster, 2).await?;
    assert_eq!(client.get_object(BUCKET, key).await.unwrap_err().get_code(), "NoSuchKey");
    assert!(list_keys(&client).await?.is_empty());
    Ok(client.verify_version(BUCKET, key, &ids[1], get_content()).await?)
}
