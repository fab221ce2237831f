//! Rotation of the cluster secret.

use std::fs;

use serde_json::json;

use super::*;

async fn expect_only_secret_difference(cluster: &Cluster) -> Result<()> {
    let groups = json!([["node2", "node3", "node4", "node5"], ["node0", "node1"]]);
    let expected = json!([{"section": "cluster.secret", "node_groups": groups}]);
    wait_until("only cluster.secret differs", || async {
        Ok(cluster.get_status().await?["configuration"]["differences"] == expected)
    })
    .await
}

#[tokio::test]
async fn rotation_fails_no_request_and_ends_the_old_secret() -> Result<()> {
    let (cluster, _) = start_tls_cluster().await?;
    let path = cluster.config_path.with_file_name("secrets/cluster.key");
    let old_secret = fs::read_to_string(&path)?;
    expect_failure(&cluster, "rotate-secret --finish", "no rotation has begun").await?;
    run_under_load(&cluster, async {
        run_command(&cluster, "rotate-secret").await?;
        let both_secrets = fs::read_to_string(&path)?;
        reload_nodes(&cluster, 2..LAST_NODE).await?;
        restart_last_node(&cluster).await?;
        expect_only_secret_difference(&cluster).await?;
        expect_failure(&cluster, "rotate-secret --finish", "node1: it has not loaded").await?;
        run_command(&cluster, "rotate-secret").await?;
        assert_eq!(fs::read_to_string(&path)?, both_secrets);
        reload_nodes(&cluster, 0..2).await?;

        run_command(&cluster, "rotate-secret --finish").await?;
        reload_nodes(&cluster, 2..LAST_NODE).await?;
        restart_last_node(&cluster).await?;
        expect_only_secret_difference(&cluster).await?;
        reload_nodes(&cluster, 0..2).await
    })
    .await?;
    cluster.wait_until_healthy().await?;

    fs::write(&path, old_secret)?;
    expect_failure(&cluster, "check", "no running node has this secret").await?;
    let log = reload_node(&cluster, 0).await?;
    assert!(log.contains("kept the previous cluster secret"), "{log}");
    cluster.kill_node(LAST_NODE).await?;
    cluster.start_node(LAST_NODE).await?;
    let is_refused =
        || async { Ok(cluster.nodes[LAST_NODE].read_log()?.contains("different cluster.secret")) };
    wait_until("the old secret is refused", is_refused).await
}

#[tokio::test]
async fn node_that_is_down_delays_the_end_of_a_rotation_unless_it_is_skipped() -> Result<()> {
    let (cluster, _) = start_tls_cluster().await?;
    cluster.kill_node(LAST_NODE).await?;
    run_command(&cluster, "rotate-secret").await?;
    expect_failure(&cluster, "rotate-secret --finish --skip-unreachable", "node0").await?;
    reload_nodes(&cluster, 0..LAST_NODE).await?;
    expect_failure(&cluster, "rotate-secret --finish", "node5").await?;
    run_command(&cluster, "rotate-secret --finish --skip-unreachable").await?;
    reload_nodes(&cluster, 0..LAST_NODE).await?;
    cluster.start_node(LAST_NODE).await?;
    cluster.wait_until_healthy().await
}
