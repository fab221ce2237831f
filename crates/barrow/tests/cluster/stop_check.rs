//! `barrow admin can-stop`.

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::{Network, wait_until};

use crate::operations::{run_command, wait_for_output};
use crate::repair::wait_for_status;
use crate::{BUCKET, MIB, configure_cluster, start_cluster, start_cluster_with};

#[tokio::test]
async fn rolling_restart_passes_a_dead_disk_and_keeps_the_write_quorum() -> Result<()> {
    let builder = configure_cluster().with_nodes(6).with_disks_per_node(2);
    let (cluster, client) = start_cluster_with(builder).await?;
    client.put_object(BUCKET, "old", Content::new(0, MIB)).await?;
    cluster.set_fault("node5/disk0", "--error-rate 1").await?;
    wait_for_output(&cluster, "admin status", 1, "11 of 12 serving").await?;
    wait_for_output(&cluster, "admin can-stop node0 node5", 1, "8 disks would remain").await?;
    wait_for_output(&cluster, "admin can-stop node0 node1", 1, "not serving: node5/disk0").await?;
    wait_for_output(&cluster, "admin can-stop node6", 2, r#"no node named "node6""#).await?;

    let client = cluster.create_node_client(5);
    for index in 0..5 {
        let previous_index = (index + 5) % 6;
        let command = format!("admin can-stop node{index} --after node{previous_index} --wait 2m");
        let (exit_code, output) = run_command(&cluster, &command).await?;
        assert!(exit_code == 0 && output.contains("at least 9 of 12"), "{output}");
        cluster.kill_node(index).await?;
        client.put_object(BUCKET, &index.to_string(), Content::new(1, MIB)).await?;
        client.verify_object(BUCKET, "old", Content::new(0, MIB)).await?;
        if index > 0 {
            client.verify_object(BUCKET, &previous_index.to_string(), Content::new(1, MIB)).await?;
        }
        let command = format!("admin can-stop node{}", (index + 1) % 5);
        assert_eq!(run_command(&cluster, &command).await?.0, 1);
        cluster.start_node(index).await?;
    }
    Ok(())
}

#[tokio::test]
async fn node_cannot_stop_while_an_object_or_a_part_needs_its_shard() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(0);
    let upload = client.create_upload(BUCKET, "open").await?;
    let disk_ids = ["node9/disk0", "node10/disk0", "node11/disk0"];
    for disk_id in disk_ids {
        cluster.set_fault(disk_id, "--error-rate 1").await?;
    }
    client.upload_part(&upload, 1, Content::new(1, 64 * MIB)).await?;
    client.put_object(BUCKET, "object", Content::new(2, 64 * MIB)).await?;
    // The three disks serve again, but have no space for the shards that they missed.
    for disk_id in disk_ids {
        cluster.set_fault(disk_id, "--error-rate 0 --capacity 8MB").await?;
    }
    cluster.kill_node(8).await?;
    wait_for_status(&cluster, "11 disks are live", |it| it["sets"][0]["live_disk_count"] == 11)
        .await?;
    wait_for_output(&cluster, "admin can-stop node1", 1, "1 objects and 1 open uploads").await?;
    wait_for_output(&cluster, "admin can-stop node9 --json", 0, r#""can_stop": true"#).await?;
    wait_for_output(&cluster, "admin can-stop node9 --after node8", 1, "node8: ").await?;

    cluster.clear_fault("all").await?;
    wait_for_output(&cluster, "admin can-stop node1", 0, "at least 10 of 12").await
}

#[tokio::test]
async fn lost_object_and_lost_part_do_not_prevent_a_stop() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    client.put_object(BUCKET, "object", Content::new(2, MIB)).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    for path in cluster.list_disks()[..5].iter().flat_map(|disk| disk.find_files("shard")) {
        std::fs::remove_file(path)?;
    }
    cluster.start_nodes(0..12).await?;
    wait_for_status(&cluster, "both are at risk", |status| {
        status["sets"][0]["failing_repair_count"] == 5 && status["at_risk_uploads"] == 1
    })
    .await?;
    wait_for_output(&cluster, "admin can-stop node11", 0, "Yes").await
}

#[tokio::test]
async fn paused_node_and_stalled_disk_count_as_absent() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    client.put_object(BUCKET, "object", Content::new(1, MIB)).await?;
    cluster.wait_until_healthy().await?;
    cluster.set_fault("node1/disk0", "--stall").await?;
    cluster.pause_node(0);
    wait_for_output(&cluster, "admin can-stop node2", 0, "at least 9 of 12").await?;
    wait_for_output(&cluster, "admin can-stop node2 node3", 1, "8 disks would remain").await
}

#[tokio::test]
async fn part_that_was_acknowledged_since_the_last_check_prevents_a_stop() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    cluster.wait_until_healthy().await?;
    let client = cluster.create_node_client(5);
    let upload = client.create_upload(BUCKET, "open").await?;
    wait_for_output(&cluster, "admin can-stop node1 node2", 0, "Yes").await?;

    network.set_blocked_links((9..12).map(|node| (5, node)));
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    let (exit_code, output) = run_command(&cluster, "admin can-stop node1 node2").await?;
    assert!(exit_code == 1 || cluster.find_files("shard").len() > 9, "{output}");
    network.set_blocked_links([]);
    wait_for_output(&cluster, "admin can-stop node1 node2", 0, "Yes").await
}

#[tokio::test]
async fn upload_whose_create_the_reporting_disk_has_missed_prevents_a_stop() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    cluster.wait_until_healthy().await?;
    let client = cluster.create_node_client(5);
    wait_for_output(&cluster, "admin can-stop node6 node7", 0, "Yes").await?;

    // The first member reports on the set.
    network.set_blocked_links((0..3).map(|node| (5, node)));
    let upload = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    let (exit_code, output) = run_command(&cluster, "admin can-stop node6 node7").await?;
    assert!(exit_code == 1 || cluster.find_files("shard").len() > 9, "{output}");
    network.set_blocked_links([]);
    wait_for_output(&cluster, "admin can-stop node6 node7", 0, "Yes").await
}

#[tokio::test]
async fn stop_that_leaves_eight_holders_needs_an_option() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(0);
    cluster.kill_nodes(9..12).await?;
    let upload = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    client.put_object(BUCKET, "object", Content::new(2, MIB)).await?;
    // A file with the name of an upload's directory keeps repair from storing its shards.
    let (source, targets) = (cluster.list_disks()[0], &cluster.list_disks()[9..]);
    for path in source.find_files("shard") {
        let directory = path.parent().unwrap().strip_prefix(&source.path)?;
        for disk in targets {
            std::fs::create_dir_all(disk.path.join(directory).parent().unwrap())?;
            std::fs::write(disk.path.join(directory), "")?;
        }
    }
    cluster.start_nodes(9..12).await?;

    let expected =
        "1 objects and 1 open uploads would have fewer than 9 live holders (as few as 8)";
    wait_for_output(&cluster, "admin can-stop node4", 1, expected).await?;
    wait_for_output(&cluster, "admin can-stop node9", 0, "at least 9 live holders").await?;
    let command = "admin can-stop node4 --min-holders 8";
    wait_for_output(&cluster, command, 0, "at least 8 live holders").await
}

#[tokio::test]
async fn rolling_restart_stops_after_a_node_that_returns_without_its_disks() -> Result<()> {
    assert_refusal_after_loss_of_all_disks(2).await
}

#[tokio::test]
async fn rolling_restart_stops_after_a_node_loses_its_only_disk() -> Result<()> {
    assert_refusal_after_loss_of_all_disks(1).await
}

async fn assert_refusal_after_loss_of_all_disks(disks_per_node: usize) -> Result<()> {
    let builder = configure_cluster().with_disks_per_node(disks_per_node);
    let (cluster, _) = start_cluster_with(builder).await?;
    cluster.kill_node(3).await?;
    for disk in &cluster.nodes[3].disks {
        std::fs::remove_dir_all(&disk.path)?;
    }
    cluster.start_node(3).await?;
    wait_for_output(&cluster, "admin can-stop node4", 0, "Yes").await?;
    wait_until("the refusal names the missing disk", || async {
        let (exit_code, output) =
            run_command(&cluster, "admin can-stop node4 --after node3 --wait 5s").await?;
        assert_eq!(exit_code, 1, "{output}");
        Ok(output.contains(&format!("node3/disk{}", disks_per_node - 1)))
    })
    .await
}
