//! `barrow admin drain`.

use super::*;

/// The spares take over from no disk by themselves.
pub(super) fn configure_drains() -> ClusterBuilder {
    configure_spares().with_setting("repair.spare_delay", "30m")
}

/// Starts a drain of `node5/disk0` that cannot finish, and returns once its target has a shard.
pub(super) async fn start_slow_drain(cluster: &Cluster) -> Result<()> {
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

    cluster.run_command(&["admin", "drain", "node5/disk00", "--wait"]).await?;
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
async fn drain_of_a_disk_that_is_over_half_full_is_not_blocked() -> Result<()> {
    let (cluster, client) = start_with_masters(configure_drains()).await?;
    for index in 0..32 {
        client.put_object(BUCKET, &format!("frame{index}"), Content::new(index, 4 * MIB)).await?;
    }
    cluster.wait_until_healthy().await?;
    // The shards take about 18 MiB. The latency lets the command see the target's repair.
    cluster.set_fault("node5/spare0", "--capacity 32MiB --latency 20ms").await?;
    cluster.run_command(&["admin", "drain", "node5/disk0", "--wait"]).await.map(drop)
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

/// Copying its 212 shards would take over 4 minutes.
#[tokio::test]
async fn drain_of_a_very_slow_disk_rebuilds_its_shards() -> Result<()> {
    let (cluster, client) = start_with_masters(configure_drains()).await?;
    client.upload_object(BUCKET, "large", Content::new(9, 200 * MIB), MIB).await?;
    cluster.wait_until_healthy().await?;
    let rebuilt_count = cluster.get_metrics().await?.sum_values("barrow_shards_rebuilt_total");
    cluster.set_fault("node5/disk0", "--bandwidth 100KB").await?;
    cluster.run_command(&["admin", "drain", "node5/disk0", "--wait"]).await?;
    let metrics = cluster.get_metrics().await?;
    assert!(metrics.sum_values("barrow_shards_rebuilt_total") > rebuilt_count + 100.0);
    cluster.kill_nodes(0..4).await?;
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

/// The only other old disks have missed the move, so their start numbers do not reveal it.
#[tokio::test]
async fn reset_does_not_count_the_database_of_a_vacated_disk() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_drains().with_disks_per_node(2)).await?;
    let status = cluster.get_status().await?;
    let ids = status["sets"][1]["disks"].as_array().context("the status lacks set 1")?;
    let ids = Vec::from_iter(ids.iter().filter_map(Value::as_str));
    for id in &ids[..4] {
        cluster.set_fault(id, "--error-rate 1").await?;
    }
    wait_for_status(&cluster, "4 disks have failed", |status| {
        list_entries(&status["problems"], "condition")
            .iter()
            .filter(|&&name| name == "failed")
            .count()
            == 4
    })
    .await?;
    cluster.run_command(&["admin", "drain", ids[0]]).await?;
    wait_for_status(&cluster, "the target serves", |status| {
        status["sets"][1]["live_disk_count"] == 9
    })
    .await?;
    let status = cluster.get_status().await?;
    let target = list_entries(&status["moves"]["departures"], "target")[0];

    cluster.kill_nodes(0..12).await?;
    for id in ids[4..].iter().chain([&target]) {
        cluster.find_disk(id)?.wipe_files()?;
    }
    cluster.start_nodes(0..12).await?;
    let source = format!("--from={}", cluster.find_disk(ids[0])?.path.display());
    wait_until("the reset refuses the vacated disk", || async {
        let command = ["admin", "reset-set", "1", &source, "--accept-data-loss"];
        let output = cluster.try_command(&command).await?;
        let error = String::from_utf8(output.stderr)?;
        assert!(!output.status.success(), "the reset has trusted the vacated disk");
        Ok(error.contains("has 3 old disks")
            && error.contains("its replacement has the later ones"))
    })
    .await
}

#[tokio::test]
async fn drain_of_silent_nodes_is_refused_while_an_open_upload_needs_them() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_drains()).await?;
    let client = cluster.create_node_client(0);
    let (upload, content) = (client.create_upload(BUCKET, "open").await?, Content::new(9, MIB));
    cluster.kill_nodes(1..4).await?;
    let part = client.upload_part(&upload, 1, content).await?;
    // The gateway would otherwise deliver the shards that it has kept for the other members.
    cluster.kill_nodes([0, 10, 11]).await?;
    cluster.start_nodes(0..4).await?;
    wait_for_status(&cluster, "10 disks serve", |status| {
        status["sets"][0]["live_disk_count"] == 10
    })
    .await?;
    let output = cluster.try_command(&["admin", "drain", "node10", "node11"]).await?;
    let error = String::from_utf8(output.stderr)?;
    assert!(error.contains("an open upload may need the shards on node10/disk0"), "{error}");

    cluster.start_nodes(10..12).await?;
    cluster.wait_until_healthy().await?;
    let client = cluster.create_client();
    client.complete_upload(&upload, &[part]).await?;
    Ok(client.verify_object(BUCKET, "open", content).await?)
}

#[tokio::test]
async fn vacated_disk_does_not_serve_although_no_other_node_tells_of_its_move() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_drains()).await?;
    cluster.kill_node(5).await?;
    cluster.run_command(&["admin", "drain", "node5", "--wait"]).await?;
    cluster.start_node(5).await?;
    let is_vacated = |status: &Value| find_spare_state(status, "node5/disk0") == Some("vacated");
    wait_for_status(&cluster, "the node has learned of the move", is_vacated).await?;
    cluster.kill_nodes(0..12).await?;
    cluster.start_node(5).await?;
    wait_for_status(&cluster, "the disk is still vacated", is_vacated).await
}

#[tokio::test]
async fn drained_survivor_of_a_reset_is_not_released() -> Result<()> {
    let (cluster, client) = start_with_masters(configure_drains()).await?;
    crate::lost_objects::lose_set(&cluster).await?;
    for index in 0..MASTER_COUNT {
        let delete = || async {
            client.delete_object(BUCKET, &format!("master{index}")).await?;
            Ok(true)
        };
        wait_until("the lost master is deleted", delete).await?;
    }
    cluster.wait_until_healthy().await?;
    let output = cluster.try_command(&["admin", "drain", "node7/disk0", "--wait"]).await?;
    let error = String::from_utf8(output.stderr)?;
    assert!(error.contains("keep node7/disk0: it has data from before the reset"), "{error}");
    cluster.run_command(&["admin", "drain", "node2/disk0", "--wait"]).await?;

    cluster.set_fault("node7/disk0", "--error-rate 1").await?;
    let command = ["admin", "drain", "node7/disk0", "--wait"];
    let error = String::from_utf8(cluster.try_command(&command).await?.stderr)?;
    assert!(error.contains("keep node7/disk0: it does not answer"), "{error}");
    Ok(())
}

#[tokio::test]
async fn drain_of_a_spare_is_refused() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_drains()).await?;
    let output = cluster.try_command(&["admin", "drain", "node5/spare0", "--wait"]).await?;
    let error = String::from_utf8(output.stderr)?;
    assert!(error.contains("node5/spare0 has no member, but can get one"), "{error}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn drain_ends_although_no_disk_is_watched() -> Result<()> {
    let (mut cluster, _) =
        start_with_masters(configure_drains().with_nodes(3).with_disks_per_node(4)).await?;
    cluster.kill_nodes(0..3).await?;
    let script = r#"echo 1 > /proc/sys/user/max_inotify_watches; exec "$@""#;
    for node in &mut cluster.nodes {
        let prefix = ["unshare", "--map-root-user", "sh", "-ec", script, "sh"];
        node.command.splice(..0, prefix.map(str::to_owned));
    }
    cluster.start_nodes(0..3).await?;
    wait_for_status(&cluster, "all disks are unwatched", |status| {
        let conditions = list_entries(&status["problems"], "condition");
        conditions.iter().filter(|&&condition| condition == "unwatched").count() == 12
    })
    .await?;
    cluster.run_command(&["admin", "drain", "node0/disk0", "--wait"]).await?;
    verify_masters(&cluster).await
}
