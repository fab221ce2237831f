//! Gateways keep the shards that a disk misses, and deliver them instead of a rebuild.

use anyhow::Result;
use barrow_client::{Client, Content, Part, Upload};
use barrow_testkit::{Cluster, wait_until};
use futures::future::try_join_all;

use crate::operations::{run_command, wait_for_output};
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
            && get_gateway_metric(cluster, "barrow_write_straggler_bytes").await? == 0.0)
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
    client.delete_object(BUCKET, "probe").await?;
    cluster.start_node(0).await?;

    wait_for_empty_budget(&cluster).await?;
    let selector = r#"barrow_hints_discarded_total{cause="obsolete"}"#;
    let created_count = get_gateway_metric(&cluster, "barrow_hints_created_total").await?;
    assert!(created_count >= PART_COUNT as f64, "{created_count} hints were created");
    assert_eq!(get_gateway_metric(&cluster, selector).await?, created_count);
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

/// Leaves the gateway with `part_count` hints of 128 KiB, and returns once node 0 has got the first.
async fn start_slow_delivery(cluster: &Cluster, part_count: u64) -> Result<()> {
    let client = cluster.create_node_client(GATEWAY);
    let disk = &cluster.nodes[0].disks[0];
    // The disk accepts 1 s of hints at a time, and writes 8 per second. It keeps this limit after the errors.
    cluster.set_fault(&disk.id, "--bandwidth 1MB --error-rate 1").await?;
    let content = Content::new(1, part_count * MIB);
    wait_until("the gateway has a hint of every part", || async {
        let initial_count = get_gateway_metric(cluster, "barrow_hints_created_total").await?;
        client.upload_object(BUCKET, "master", content, MIB).await?;
        let count = get_gateway_metric(cluster, "barrow_hints_created_total").await?;
        Ok(count >= initial_count + part_count as f64)
    })
    .await?;
    // A disk that was only late has hints too, whose deliveries must not pass for those to node 0.
    wait_until("the other disks have every shard", || async {
        Ok(cluster.get_holders(BUCKET, "master").await?.len() == 11)
    })
    .await?;
    let count_deliveries = || get_gateway_metric(cluster, "barrow_hints_delivered_total");
    let initial_count = count_deliveries().await?;
    cluster.set_fault(&disk.id, "--error-rate 0").await?;
    wait_until("the first hint is delivered", || async {
        Ok(count_deliveries().await? > initial_count && !disk.find_files("shard").is_empty())
    })
    .await
}

#[tokio::test]
async fn stopping_gateway_delivers_its_hints_first() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    start_slow_delivery(&cluster, 3 * PART_COUNT).await?;
    cluster.stop_node(GATEWAY).await?;
    assert!(cluster.nodes[0].disks[0].find_files("shard").len() as u64 >= 3 * PART_COUNT);
    Ok(())
}

#[tokio::test]
async fn can_stop_waits_for_hints_that_would_outlast_the_drain() -> Result<()> {
    let builder = configure_cluster().with_setting("cluster.drain_timeout", "3s");
    let (cluster, _) = start_cluster_with(builder).await?;
    start_slow_delivery(&cluster, 6 * PART_COUNT).await?;
    let command = format!("admin can-stop node{GATEWAY}");
    wait_for_output(&cluster, &command, 1, "to deliver the shards that disks have missed").await?;

    let (exit_code, output) = run_command(&cluster, &format!("{command} --wait 2m")).await?;
    assert_eq!(exit_code, 0, "{output}");
    cluster.stop_node(GATEWAY).await?;
    assert!(cluster.nodes[0].disks[0].find_files("shard").len() as u64 >= 6 * PART_COUNT);
    Ok(())
}

#[tokio::test]
async fn put_object_leaves_a_hint() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(GATEWAY);
    kill_node(&cluster, &client, 0).await?;
    client.delete_object(BUCKET, "probe").await?;
    // The first has an Open step, and the second has none.
    let objects = [("master", Content::new(1, 3 * MIB)), ("frame", Content::new(2, MIB))];
    try_join_all(objects.map(|(key, content)| client.put_object(BUCKET, key, content))).await?;
    cluster.start_node(0).await?;
    wait_for_empty_budget(&cluster).await?;
    assert_eq!(get_gateway_metric(&cluster, "barrow_hints_delivered_total").await?, 2.0);

    wait_for_twelve_holders(&cluster).await?;
    cluster.kill_nodes(1..5).await?;
    try_join_all(objects.map(|(key, content)| client.verify_object(BUCKET, key, content))).await?;
    Ok(())
}

#[tokio::test]
async fn hints_that_a_slow_disk_has_no_capacity_for_do_not_block_its_repair() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let (client, disk) = (cluster.create_node_client(GATEWAY), &cluster.nodes[0].disks[0]);
    cluster.kill_nodes(1..3).await?;
    cluster.set_fault(&disk.id, "--error-rate 1").await?;
    let content = Content::new(1, PART_COUNT * 4 * PART_SIZE);
    client.upload_object(BUCKET, "master", content, 4 * PART_SIZE).await?;
    for other in &cluster.list_disks()[3..] {
        cluster.set_fault(&other.id, "--bandwidth 1MB").await?;
    }

    let write_forever = |index: usize| {
        let client = cluster.create_node_client(3 + index % 8);
        async move {
            let (key, content) = (format!("load-{index}"), Content::new(2, 100 * MIB));
            loop {
                let upload = client.create_upload(BUCKET, &key).await?;
                client.upload_parts(&upload, content, 4 * PART_SIZE, 6).await?;
                client.abort_upload(&upload).await?;
            }
        }
    };
    let restore_disk = async {
        cluster.set_fault(&disk.id, "--error-rate 0 --bandwidth 300kB").await?;
        wait_until("the master has a tenth holder", || async {
            Ok(cluster.get_holders(BUCKET, "master").await?.len() == 10)
        })
        .await
    };
    tokio::select! {
        result = try_join_all((0..16).map(write_forever)) => result.map(|_: Vec<()>| ()),
        result = restore_disk => result,
    }
}
