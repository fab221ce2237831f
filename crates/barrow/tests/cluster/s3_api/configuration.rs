//! Status of nodes that run with different configurations.

use std::fs;

use anyhow::Result;
use barrow_testkit::{Cluster, Signal, wait_until};
use serde_json::json;

use super::start_small_cluster;

async fn wait_for_difference(cluster: &Cluster, section: &str) -> Result<()> {
    let expected = json!([{"section": section, "node_groups": [["node0", "node2"], ["node1"]]}]);
    wait_until(&format!("only {section} differs"), || async {
        let status = cluster.get_status().await?;
        Ok(status["configuration"]["differences"] == expected && status["health"] == "degraded")
    })
    .await
}

#[tokio::test]
async fn secret_that_one_node_reloaded_degrades_status_until_all_have() -> Result<()> {
    const SECRETS: [&str; 2] = ["the-first-render-secret", "the-second-render-secret"];
    let (cluster, _) = start_small_cluster(&[]).await?;
    let entry = "\n[[access_keys]]\nid = 'render'\nsecret = { file = 'render.secret' }\n";
    fs::write(&cluster.config_path, fs::read_to_string(&cluster.config_path)? + entry)?;
    for secret in SECRETS {
        fs::write(cluster.config_path.with_file_name("render.secret"), secret)?;
        cluster.send_signal(1, Signal::HUP);
        wait_for_difference(&cluster, "access_keys").await?;
        let output = cluster.try_command(&["admin", "status"]).await?;
        let report = String::from_utf8(output.stdout)?;
        assert_eq!(output.status.code(), Some(1));
        assert!(report.contains("access_keys: node0, node2 differ from node1"), "{report}");

        cluster.send_signal(0, Signal::HUP);
        cluster.send_signal(2, Signal::HUP);
        cluster.wait_until_healthy().await?;
    }
    Ok(())
}

#[tokio::test]
async fn host_that_one_node_restarted_with_degrades_status() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let text = fs::read_to_string(&cluster.config_path)?;
    let changed_text = text.replacen("host = \"127.0.0.1\"", "host = \"localhost\"", 1);
    assert_ne!(changed_text, text);
    fs::write(&cluster.config_path, changed_text)?;
    cluster.kill_node(1).await?;
    cluster.start_node(1).await?;
    wait_for_difference(&cluster, "nodes").await
}
