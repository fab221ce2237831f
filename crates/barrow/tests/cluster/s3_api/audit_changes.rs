//! The audit log has the changes of access keys and hardware that no request makes.

use std::fs;

use anyhow::Result;
use barrow_testkit::{Cluster, Signal, wait_until};
use serde_json::{Value, json};

use super::access::add_render_key;
use super::audit_log::{find_lines, read_logs, wait_for_line};
use super::start_small_cluster;
use crate::expansion::configure_one_set;
use crate::start_cluster_with;

async fn wait_for_key_line(cluster: &Cluster, operation: &str) -> Result<Value> {
    let expected = json!({"operation": operation, "key_id": "render"});
    let find_line = || anyhow::Ok(find_lines(&cluster.nodes[0].read_log()?, &expected).pop());
    wait_until(&format!("node0 logs {expected}"), || async { Ok(find_line()?.is_some()) }).await?;
    Ok(find_line()?.unwrap())
}

#[tokio::test]
async fn every_change_of_a_configured_key_has_a_line_without_its_secret() -> Result<()> {
    const NEW_SECRET: &str = "the-next-secret-of-a-render-machine";
    let (cluster, _) = start_small_cluster(&[]).await?;
    let original_config = fs::read_to_string(&cluster.config_path)?;
    add_render_key(&cluster).await?;
    let added = wait_for_key_line(&cluster, "AddAccessKey").await?;
    assert_eq!(added["rights"], "masters*=write");

    fs::write(cluster.config_path.with_file_name("render.secret"), NEW_SECRET)?;
    cluster.send_signal(0, Signal::HUP);
    let changed = wait_for_key_line(&cluster, "ChangeAccessKey").await?;
    assert_ne!(changed["secret_fingerprint"], added["secret_fingerprint"]);

    cluster.stop_node(0).await?;
    fs::write(&cluster.config_path, fs::read_to_string(&cluster.config_path)? + "admin = true")?;
    cluster.start_node(0).await?;
    let loaded = wait_for_key_line(&cluster, "LoadAccessKey").await?;
    assert_eq!(loaded["rights"], "admin masters*=write");
    assert_eq!(loaded["secret_fingerprint"], changed["secret_fingerprint"]);

    fs::write(&cluster.config_path, original_config)?;
    cluster.run_command(&["cluster", "rotate-secret"]).await?;
    cluster.send_signal(0, Signal::HUP);
    wait_for_key_line(&cluster, "RemoveAccessKey").await?;
    wait_for_line(&cluster, json!({"operation": "ChangeClusterSecret"})).await?;
    let logs = read_logs(&cluster)?;
    assert_eq!(find_lines(&logs, &json!({"operation": "ChangeAccessKey"})).len(), 1);
    assert!(!logs.contains(NEW_SECRET) && !logs.contains(&cluster.credentials.secret_key));
    Ok(())
}

#[tokio::test]
async fn added_nodes_and_a_replaced_disk_have_lines() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set()).await?;
    cluster.expand_cluster(4).await?;
    let expansion =
        json!({"change": "add_nodes", "description": "expansion 1: node4, node5, node6, node7"});
    wait_until("a log has the expansion", || async {
        Ok(!find_lines(&read_logs(&cluster)?, &expansion).is_empty())
    })
    .await?;
    cluster.wait_until_healthy().await?;

    cluster.kill_node(0).await?;
    let disk = cluster.list_disks()[0];
    disk.wipe_files()?;
    cluster.start_node(0).await?;
    cluster.wait_until_healthy().await?;
    let replacement = json!({"operation": "ChangeLayout", "change": "replace_disk"});
    assert_eq!(wait_for_line(&cluster, replacement).await?["description"], disk.id);
    Ok(())
}
