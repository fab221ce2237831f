//! The refill of a spare from the disk that it has replaced.

use super::*;

/// A disk runs 16 copies. The rest is for the rebuilds that hedge with a read of the former disk.
const MAX_QUEUED_COPY_COUNT: f64 = 32.0;

#[tokio::test]
async fn slow_spare_queues_few_copies_from_a_node_that_has_returned() -> Result<()> {
    let (cluster, client) = start_with_masters(configure_spares()).await?;
    client.upload_object(BUCKET, "large", Content::new(9, 160 * MIB), MIB).await?;
    cluster.wait_until_healthy().await?;
    for node in &cluster.nodes {
        cluster.set_fault(&node.spares[0].id, "--bandwidth 100KB").await?;
    }
    cluster.kill_node(5).await?;
    let count_events = async |name| anyhow::Ok(cluster.get_metrics().await?.sum_values(name));
    // These rebuilds open repair's window.
    let initial_bytes = count_events("barrow_repair_written_bytes_total").await?;
    wait_until("a spare has got 2 MiB", || async {
        let bytes = count_events("barrow_repair_written_bytes_total").await? - initial_bytes;
        Ok(bytes >= 2.0 * MIB as f64)
    })
    .await?;

    cluster.start_node(5).await?;
    let (mut max_queued_count, mut restored_bytes) = (0.0, 0.0);
    while restored_bytes < 7.0 * MIB as f64 {
        let read_count =
            count_events(r#"barrow_rpc_served_requests_total{method="salvage.read_shard"}"#)
                .await?;
        let queued_count = read_count - count_events("barrow_shards_copied_total").await?;
        max_queued_count = queued_count.max(max_queued_count);
        let previous_bytes = restored_bytes;
        let count_bytes = || count_events("barrow_repair_written_bytes_total");
        wait_until("the spare has got another shard", || async {
            Ok(count_bytes().await? - initial_bytes > previous_bytes)
        })
        .await?;
        restored_bytes = count_bytes().await? - initial_bytes;
    }
    assert!((1.0..=MAX_QUEUED_COPY_COUNT).contains(&max_queued_count), "{max_queued_count} copies");
    Ok(())
}
