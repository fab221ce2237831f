//! Gateways keep the shards that a disk misses, and deliver them instead of a rebuild.

use anyhow::Result;
use barrow_client::{Client, Content, Part, Upload};
use barrow_testkit::{Cluster, wait_until};

use crate::{BUCKET, KIB, MIB, configure_cluster, start_cluster, start_cluster_with};

const PART_SIZE: u64 = 64 * KIB;
const PART_COUNT: u64 = 20;
const GATEWAY: usize = 11;

async fn get_gateway_metric(cluster: &Cluster, selector: &str) -> Result<f64> {
    Ok(cluster.get_node_metrics(GATEWAY).await?.sum_values(selector))
}

async fn count_rebuilt_shards(cluster: &Cluster) -> Result<f64> {
    Ok(cluster.get_metrics().await?.sum_values("barrow_shards_rebuilt_total"))
}

/// Kills `node`, and returns once the gateway has noticed that.
async fn kill_node(cluster: &Cluster, client: &Client, node: usize) -> Result<()> {
    cluster.kill_node(node).await?;
    let disk = &cluster.nodes[node].disks[0].id;
    wait_until(&format!("writes fail on {disk}"), || async {
        let selector = "barrow_write_failed_shards_total";
        let initial_count = get_gateway_metric(cluster, selector).await?;
        client.put_object(BUCKET, "probe", Content::new(1, MIB)).await?;
        Ok(get_gateway_metric(cluster, selector).await? > initial_count)
    })
    .await
}

async fn wait_for_empty_budget(cluster: &Cluster) -> Result<()> {
    wait_until("the gateway has no hints", || async {
        Ok(get_gateway_metric(cluster, "barrow_hint_bytes").await? == 0.0
            && get_gateway_metric(cluster, "barrow_write_retained_bytes").await? == 0.0)
    })
    .await
}

async fn wait_for_twelve_holders(cluster: &Cluster) -> Result<()> {
    let has_twelve = || async { Ok(cluster.get_holders(BUCKET, "master").await?.len() == 12) };
    wait_until("the object has 12 holders", has_twelve).await
}

/// Starts an upload whose parts node 0 misses, and returns it while that node is still down.
async fn upload_without_node(
    cluster: &Cluster,
    content: Content,
) -> Result<(Client, Upload, Vec<Part>)> {
    let client = cluster.create_node_client(GATEWAY);
    let upload = client.create_upload(BUCKET, "master").await?;
    kill_node(cluster, &client, 0).await?;
    let parts = client.upload_parts(&upload, content, PART_SIZE, 4).await?;
    Ok((client, upload, parts))
}

#[tokio::test]
async fn rolling_outages_leave_twelve_holders_with_few_rebuilds() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(GATEWAY);
    let upload = client.create_upload(BUCKET, "master").await?;
    let content = Content::new(1, 4 * PART_COUNT * PART_SIZE);
    let (mut payloads, mut parts) = (content.split_parts(PART_SIZE).zip(1..), Vec::new());
    for node in 0..4 {
        kill_node(&cluster, &client, node).await?;
        for (payload, number) in payloads.by_ref().take(PART_COUNT as usize) {
            parts.push(client.upload_part(&upload, number, payload).await?);
        }
        cluster.start_node(node).await?;
        wait_for_empty_budget(&cluster).await?;
    }
    client.complete_upload(&upload, &parts).await?;

    wait_for_twelve_holders(&cluster).await?;
    let delivered_count = get_gateway_metric(&cluster, "barrow_hints_delivered_total").await?;
    assert!(delivered_count >= (4 * PART_COUNT) as f64, "{delivered_count} hints were delivered");
    // Backfill may reach a returning disk before the gateway's first offer does.
    assert!(count_rebuilt_shards(&cluster).await? < (2 * PART_COUNT) as f64);
    // These reads need every delivered shard.
    cluster.kill_nodes(4..8).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn hints_are_no_holders_and_their_loss_costs_only_rebuilds() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let content = Content::new(1, PART_COUNT * PART_SIZE);
    let (client, upload, parts) = upload_without_node(&cluster, content).await?;
    client.complete_upload(&upload, &parts).await?;
    assert!(get_gateway_metric(&cluster, "barrow_hint_bytes").await? > 0.0);
    assert!(cluster.get_holders(BUCKET, "master").await?.len() < 12);

    cluster.kill_node(GATEWAY).await?;
    cluster.start_nodes([0, GATEWAY]).await?;
    wait_for_twelve_holders(&cluster).await?;
    assert!(count_rebuilt_shards(&cluster).await? >= PART_COUNT as f64);
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn hints_of_an_aborted_upload_are_discarded() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let content = Content::new(1, PART_COUNT * PART_SIZE);
    let (client, upload, _) = upload_without_node(&cluster, content).await?;
    client.abort_upload(&upload).await?;
    cluster.start_node(0).await?;

    wait_for_empty_budget(&cluster).await?;
    let selector = r#"barrow_hints_discarded_total{cause="obsolete"}"#;
    assert_eq!(get_gateway_metric(&cluster, selector).await?, PART_COUNT as f64);
    assert_eq!(get_gateway_metric(&cluster, "barrow_hints_delivered_total").await?, 0.0);
    Ok(())
}

#[tokio::test]
async fn hints_stay_within_the_budget_and_evicted_shards_are_rebuilt() -> Result<()> {
    let budget_bytes = 128 * KIB;
    let builder = configure_cluster().with_setting("write.straggler_budget", "128KiB");
    let (cluster, _) = start_cluster_with(builder).await?;
    let content = Content::new(1, 3 * PART_COUNT * PART_SIZE);
    let (client, upload, parts) = upload_without_node(&cluster, content).await?;
    let hint_bytes = get_gateway_metric(&cluster, "barrow_hint_bytes").await?;
    assert!(hint_bytes > 0.0 && hint_bytes <= budget_bytes as f64, "{hint_bytes} bytes of hints");

    cluster.start_node(0).await?;
    client.complete_upload(&upload, &parts).await?;
    wait_for_twelve_holders(&cluster).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn stopping_gateway_delivers_its_hints_first() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(GATEWAY);
    let disk = &cluster.nodes[0].disks[0];
    // The disk accepts 1 s of hints at a time, and needs 8 s for all. It keeps this limit after the errors.
    cluster.set_fault(&disk.id, "--bandwidth 1MB --error-rate 1").await?;
    let part_count = 3 * PART_COUNT;
    let content = Content::new(1, part_count * MIB);
    wait_until("the gateway has a hint of every part", || async {
        let initial_count = get_gateway_metric(&cluster, "barrow_hints_created_total").await?;
        client.upload_object(BUCKET, "master", content, MIB).await?;
        let count = get_gateway_metric(&cluster, "barrow_hints_created_total").await?;
        Ok(count >= initial_count + part_count as f64)
    })
    .await?;
    cluster.set_fault(&disk.id, "--error-rate 0").await?;
    wait_until("the first hint is delivered", || async {
        Ok(get_gateway_metric(&cluster, "barrow_hints_delivered_total").await? > 0.0)
    })
    .await?;
    cluster.stop_node(GATEWAY).await?;
    assert!(disk.find_files("shard").len() as u64 >= part_count);
    Ok(())
}
