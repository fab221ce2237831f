//! `barrow admin drain`.

use super::*;

/// The spares take over from no disk by themselves.
fn configure_drains() -> ClusterBuilder {
    configure_spares().with_setting("repair.spare_delay", "30m")
}

/// Starts a drain of `node5/disk0` that cannot finish, and returns once its target has a shard.
async fn start_slow_drain(cluster: &Cluster) -> Result<()> {
    cluster.set_fault("node5/spare0", "--bandwidth 64KB").await?;
    cluster.run_command(&["admin", "drain", "node5/disk0"]).await?;
    let spare = &cluster.nodes[5].spares[0];
    wait_until("the target has a shard", || async { Ok(!spare.find_files("shard").is_empty()) })
        .await
}

#[tokio::test]
async fn drain_copies_each_shard_once_and_rebuilds_none() -> Result<()> {
    let (cluster, client) = start_with_masters(configure_drains()).await?;
    let (upload, content) = (client.create_upload(BUCKET, "open").await?, Content::new(9, MIB));
    let part = client.upload_part(&upload, 1, content).await?;
    cluster.wait_until_healthy().await?;
    let shard_count = cluster.nodes[5].disks[0].find_files("shard").len();
    let rebuilt_count = cluster.get_metrics().await?.sum_values("barrow_shards_rebuilt_total");

    cluster.run_command(&["admin", "drain", "node5/disk0", "--wait"]).await?;
    let status = cluster.get_status().await?;
    assert_eq!(status["health"], "healthy");
    assert_eq!(find_spare_state(&status, "node5/disk0"), Some("vacated"));
    let metrics = cluster.get_metrics().await?;
    assert_eq!(metrics.sum_values("barrow_shards_copied_total"), shard_count as f64);
    assert_eq!(metrics.sum_values("barrow_shards_rebuilt_total"), rebuilt_count);

    client.complete_upload(&upload, &[part]).await?;
    cluster.wait_until_healthy().await?;
    cluster.nodes[5].disks[0].wipe_files()?;
    cluster.kill_nodes(0..4).await?;
    cluster.create_client().verify_object(BUCKET, "open", content).await?;
    verify_masters(&cluster).await
}

#[tokio::test]
async fn drained_node_can_be_switched_off_under_load() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_drains().with_disks_per_node(2)).await?;
    let client = Client::new(cluster.get_client_options(1..12))?;
    run_under_load(&client, async {
        cluster.run_command(&["admin", "drain", "node0", "--wait"]).await?;
        cluster.kill_node(0).await?;
        cluster.wait_until_healthy().await
    })
    .await?;
    let status = cluster.get_status().await?;
    assert!(!list_entries(&status["problems"], "subject").contains(&"node0"), "{status:#}");
    verify_masters(&cluster).await
}

#[tokio::test]
async fn drain_resumes_after_every_node_has_crashed() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_drains()).await?;
    start_slow_drain(&cluster).await?;
    cluster.kill_nodes(0..12).await?;
    let copied_count = cluster.nodes[5].spares[0].find_files("shard").len();
    cluster.start_nodes(0..12).await?;
    assert_eq!(wait_for_takeover(&cluster, "node5/disk0").await?, "node5/spare0");
    let remaining_count = cluster.nodes[5].disks[0].find_files("shard").len() - copied_count;
    let metrics = cluster.get_metrics().await?;
    assert_eq!(metrics.sum_values("barrow_shards_copied_total"), remaining_count as f64);
    Ok(())
}

#[tokio::test]
async fn cancelled_drain_keeps_the_member_and_empties_its_target() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_drains()).await?;
    start_slow_drain(&cluster).await?;
    cluster.run_command(&["admin", "drain", "node5/disk0", "--cancel"]).await?;
    cluster.clear_fault("node5/spare0").await?;
    wait_for_status(&cluster, "the target is a spare again", |status| {
        find_spare_state(status, "node5/spare0") == Some("ready")
    })
    .await?;
    assert!(cluster.nodes[5].spares[0].find_files("shard").is_empty());
    assert!(cluster.get_holders(BUCKET, "master0").await?.contains(&&cluster.nodes[5].disks[0]));
    Ok(())
}

#[tokio::test]
async fn drain_is_refused_with_the_reason() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_cluster()).await?;
    for (name, reason) in [
        ("node5", "node5/disk0 cannot move: no spare is ready"),
        ("node5/spare0", "has no disk or node named"),
    ] {
        let output = cluster.try_command(&["admin", "drain", name]).await?;
        let error = String::from_utf8(output.stderr)?;
        assert!(!output.status.success() && error.contains(reason), "{error}");
    }
    assert_eq!(cluster.get_status().await?["moves"]["drained_nodes"], Value::Array(Vec::new()));
    Ok(())
}
