//! `barrow cluster expand --as-spares` and `barrow cluster remove-node`.

use barrow_config::Config;
use serde_json::json;

use super::*;
use crate::s3_api::audit_log::{find_lines, read_logs};

async fn expect_refusal(cluster: &Cluster, arguments: &[&str], reason: &str) -> Result<()> {
    let output = cluster.try_command(arguments).await?;
    let error = String::from_utf8(output.stderr)?;
    ensure!(!output.status.success() && error.contains(reason), "{arguments:?}: {error}");
    Ok(())
}

#[tokio::test]
async fn every_node_is_replaced_in_turn_by_one_with_another_name() -> Result<()> {
    let builder = configure_cluster().with_nodes(3).with_disks_per_node(4);
    let (mut cluster, _) = start_with_masters(builder).await?;
    for index in 0..3 {
        let name = &format!("node{index}");
        cluster.add_spare_node().await?;
        wait_for_status(&cluster, "the added spares are ready", |status| {
            status["moves"]["ready_spare_count"] == 4
        })
        .await?;
        let removal = &["cluster", "remove-node", name];
        expect_refusal(&cluster, removal, "still has members").await?;
        let client = Client::new(cluster.get_client_options(index + 1..index + 4))?;
        run_under_load(&client, async {
            cluster.run_command(&["admin", "drain", name, "--wait"]).await?;
            expect_refusal(&cluster, removal, "still runs").await?;
            cluster.kill_node(index).await?;
            cluster.run_command(removal).await?;
            cluster.wait_until_healthy().await
        })
        .await?;
    }
    let status = cluster.get_status().await?;
    assert_eq!(list_entries(&status["nodes"], "name"), ["node3", "node4", "node5"]);
    assert!(list_entries(&status["problems"], "subject").is_empty(), "{status:#}");
    assert_eq!(cluster.run_command(&["cluster", "list-nodes"]).await?.lines().count(), 3);
    expect_refusal(&cluster, &["server", "--node=node0"], "has been removed").await?;

    // No disk of the cluster map is left, so these nodes must find the members by the moves.
    cluster.kill_nodes(3..6).await?;
    cluster.start_nodes(3..6).await?;
    cluster.wait_until_healthy().await?;
    cluster.add_spare_node().await?;
    let client = cluster.create_node_client(6);
    upload_master(&client, MASTER_COUNT).await?;
    for index in 0..=MASTER_COUNT {
        verify_master(&client, index).await?;
    }
    Ok(())
}

#[tokio::test]
async fn key_of_a_full_set_gets_the_space_of_larger_nodes() -> Result<()> {
    let builder = configure_cluster().with_nodes(3).with_disks_per_node(4);
    let (mut cluster, client) = start_with_masters(builder).await?;
    cluster.set_fault("all", "--capacity 16MiB").await?;
    let filler_count = std::cell::Cell::new(0);
    wait_until("the set is full", || async {
        let key = format!("filler{}", filler_count.replace(filler_count.get() + 1));
        let result = client.put_object(BUCKET, &key, Content::new(1, 8 * MIB)).await;
        Ok(result.is_err_and(|error| error.get_status().is_some_and(|status| status == 507)))
    })
    .await?;
    let content = Content::new(2, 160 * MIB);
    assert!(client.upload_object(BUCKET, "master0", content, 8 * MIB).await.is_err());

    for index in 0..3 {
        let name = &format!("node{index}");
        cluster.add_spare_node().await?;
        cluster.run_command(&["admin", "drain", name, "--wait"]).await?;
        cluster.kill_node(index).await?;
        cluster.run_command(&["cluster", "remove-node", name]).await?;
    }
    cluster.wait_until_healthy().await?;
    verify_masters(&cluster).await?;
    let client = cluster.create_client();
    client.upload_object(BUCKET, "master0", content, 8 * MIB).await?;
    cluster.wait_until_healthy().await?;
    Ok(client.verify_object(BUCKET, "master0", content).await?)
}

#[tokio::test]
async fn added_node_takes_over_from_a_dead_one_which_is_then_removed() -> Result<()> {
    let delay = humantime::format_duration(SPARE_DELAY);
    let builder = configure_cluster().with_setting("repair.spare_delay", delay);
    let (mut cluster, _) = start_with_masters(builder).await?;
    cluster.kill_node(0).await?;
    cluster.add_spare_node().await?;
    assert_eq!(wait_for_takeover(&cluster, "node0/disk0").await?, "node12/spare0");
    cluster.run_command(&["cluster", "remove-node", "node0"]).await?;
    wait_for_status(&cluster, "status has no problem", |status| {
        list_entries(&status["problems"], "subject").is_empty()
    })
    .await?;
    cluster.run_command(&["admin", "scrub", "--wait"]).await?;
    let logs = read_logs(&cluster)?;
    for change in ["move_member", "remove_node"] {
        assert_eq!(find_lines(&logs, &json!({"change": change})).len(), 1, "{change}");
    }

    cluster.kill_nodes(1..5).await?;
    verify_masters(&cluster).await
}

#[tokio::test]
async fn existing_node_gets_further_spares() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_cluster()).await?;
    let command = ["cluster", "expand", "--hosts=node{3..4}", "--disks=extra", "--as-spares"];
    assert!(cluster.run_command(&command).await?.contains("Added 2 spares"));
    assert_eq!(Config::load_file(&cluster.config_path)?.cluster.kept_spares, 2);
    std::fs::create_dir(cluster.nodes[3].disks[0].path.with_file_name("extra"))?;
    cluster.kill_node(3).await?;
    cluster.start_node(3).await?;
    wait_for_status(&cluster, "the spare is ready", |status| {
        find_spare_state(status, "node3/spare0") == Some("ready")
    })
    .await
}

#[tokio::test]
async fn status_says_when_the_spares_cannot_take_the_members_of_a_node() -> Result<()> {
    let builder = configure_spares().with_nodes(4).with_disks_per_node(3);
    let (cluster, _) = start_with_masters(builder).await?;
    // Every other node has 3 disks of the set already.
    let status = cluster.get_status().await?;
    assert_eq!(status["moves"]["uncovered_nodes"], json!(["node0", "node1", "node2", "node3"]));
    assert!(list_entries(&status["problems"], "condition").contains(&"too few"), "{status:#}");
    let output = cluster.try_command(&["cluster", "check"]).await?;
    let warnings = String::from_utf8(output.stderr)?;
    assert!(warnings.contains("cannot take all members of 4 of the nodes"), "{warnings}");
    Ok(())
}
