//! `barrow admin create-sets`.

use std::collections::BTreeSet;

use super::*;

/// Returns the names of the nodes of the disks of each set.
fn list_set_nodes(status: &Value) -> Vec<Vec<&str>> {
    fn list_nodes(set: &Value) -> Vec<&str> {
        let disks = set["disks"].as_array().into_iter().flatten().filter_map(Value::as_str);
        disks.filter_map(|disk| Some(disk.split_once('/')?.0)).collect()
    }
    status["sets"].as_array().into_iter().flatten().map(list_nodes).collect()
}

/// Uploads masters until one is on `set`, and returns its index.
async fn upload_master_to_set(cluster: &Cluster, set: usize) -> Result<u64> {
    for index in MASTER_COUNT..200 {
        upload_master(&cluster.create_client(), index).await?;
        if cluster.inspect_object(BUCKET, &format!("master{index}")).await?["set"] == set {
            return Ok(index);
        }
    }
    anyhow::bail!("set {set} gets no master")
}

#[tokio::test]
async fn one_node_that_joins_twelve_adds_a_set_with_one_disk_on_each_node() -> Result<()> {
    let (mut cluster, _) = start_with_masters(configure_cluster().with_disks_per_node(12)).await?;
    cluster.add_spare_node().await?;
    let plan = cluster.run_command(&["admin", "create-sets", "--dry-run"]).await?;
    assert!(plan.contains("New sets: 1. Moves: 11,"), "{plan}");
    assert_eq!(cluster.get_status().await?["moves"]["pending_set_count"], 0);

    let creation = cluster.run_command(&["admin", "create-sets", "--wait"]);
    run_under_load(&cluster.create_client(), creation).await?;
    cluster.wait_until_healthy().await?;
    let status = cluster.get_status().await?;
    let node_counts = list_set_nodes(&status).into_iter().map(|it| BTreeSet::from_iter(it).len());
    assert_eq!(Vec::from_iter(node_counts), [12; 13]);
    assert!(list_entries(&status["problems"], "subject").is_empty(), "{status:#}");
    let index = upload_master_to_set(&cluster, 12).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..4).await?;
    verify_master(&cluster.create_client(), index).await?;
    verify_masters(&cluster).await
}

#[tokio::test]
async fn eight_disks_of_a_created_set_serve_with_all_else_gone() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_spares()).await?;
    let output = cluster.try_command(&["admin", "create-sets"]).await?;
    let error = String::from_utf8(output.stderr)?;
    assert!(error.contains("12 spares beside the 12 that are kept, and 12 are usable"), "{error}");

    cluster.run_command(&["admin", "create-sets", "--keep-spares=0", "--wait"]).await?;
    let index = upload_master_to_set(&cluster, 1).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    cluster.nodes.iter().try_for_each(|node| node.disks[0].wipe_files())?;
    cluster.start_nodes(4..12).await?;
    wait_until("the master reads back", || async {
        verify_master(&cluster.create_client(), index).await.map(|()| true)
    })
    .await
}

#[tokio::test]
async fn nodes_with_their_own_set_join_after_a_created_one() -> Result<()> {
    let builder = configure_cluster()
        .with_nodes(3)
        .with_disks_per_node(4)
        .with_argument("--spares-per-node=4");
    let (mut cluster, _) = start_with_masters(builder).await?;
    cluster.run_command(&["admin", "create-sets", "--keep-spares=0", "--wait"]).await?;
    cluster.expand_cluster(3).await?;
    cluster.kill_nodes(0..6).await?;
    cluster.start_nodes(0..6).await?;
    cluster.wait_until_healthy().await?;
    let status = cluster.get_status().await?;
    let first_nodes = list_set_nodes(&status).into_iter().map(|nodes| nodes[0]);
    assert_eq!(Vec::from_iter(first_nodes), ["node0", "node0", "node3"]);
    cluster.run_command(&["cluster", "check"]).await?;
    for set in [1, 2] {
        verify_master(&cluster.create_client(), upload_master_to_set(&cluster, set).await?).await?;
    }
    Ok(())
}

#[tokio::test]
async fn cancelled_creation_keeps_the_members_and_lets_nodes_join_again() -> Result<()> {
    let builder = configure_cluster().with_nodes(3).with_disks_per_node(12);
    let (mut cluster, _) = start_with_masters(builder).await?;
    cluster.add_spare_node().await?;
    cluster.set_fault("all", "--bandwidth 64KB").await?;
    cluster.run_command(&["admin", "create-sets"]).await?;
    let expansion = ["cluster", "expand", "--hosts=node4", "--disks=disk0", "--as-spares"];
    let error = String::from_utf8(cluster.try_command(&expansion).await?.stderr)?;
    assert!(error.contains("the cluster is creating sets"), "{error}");

    cluster.run_command(&["admin", "create-sets", "--cancel"]).await?;
    cluster.clear_fault("all").await?;
    cluster.add_spare_node().await?;
    wait_for_status(&cluster, "all spares are ready", |status| {
        status["moves"]["ready_spare_count"] == 24 && list_set_nodes(status).len() == 3
    })
    .await
}
