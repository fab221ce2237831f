//! Certificates, the cluster secret, and the check of a node's files, on running clusters.

mod certificates;
mod check;
mod records;
mod secret;

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, Content};
use barrow_testkit::{Cluster, Signal, wait_until};
use futures::future::try_join_all;
use tokio::sync::watch;

use crate::{BUCKET, KIB, configure_cluster, start_cluster_with};

const NODE_COUNT: usize = 6;
/// The only node that the tests restart, and that gets no client requests meanwhile.
const LAST_NODE: usize = NODE_COUNT - 1;

async fn start_tls_cluster() -> Result<(Cluster, Client)> {
    let builder = configure_cluster().with_nodes(NODE_COUNT).with_disks_per_node(2);
    start_cluster_with(builder.with_argument("--tls")).await
}

/// Runs `barrow cluster ARGUMENTS`, and returns its output.
async fn run_command(cluster: &Cluster, arguments: &str) -> Result<String> {
    cluster.run_command(&Vec::from_iter(format!("cluster {arguments}").split(' '))).await
}

/// Runs `barrow cluster ARGUMENTS`, which must fail with a message that contains `expected`.
async fn expect_failure(cluster: &Cluster, arguments: &str, expected: &str) -> Result<()> {
    expect_command_failure(cluster, &format!("cluster {arguments}"), expected).await
}

async fn expect_command_failure(cluster: &Cluster, command: &str, expected: &str) -> Result<()> {
    let output = cluster.try_command(&Vec::from_iter(command.split(' '))).await?;
    let has_message = String::from_utf8_lossy(&output.stderr).contains(expected);
    ensure!(output.status.code() == Some(2) && has_message, "expected {expected:?}: {output:?}");
    Ok(())
}

/// Sends SIGHUP, and returns what the node has logged from then until the end of its reload.
async fn reload_node(cluster: &Cluster, index: usize) -> Result<String> {
    let offset = cluster.nodes[index].read_log()?.len();
    let read_lines = || anyhow::Ok(cluster.nodes[index].read_log()?.split_off(offset));
    cluster.send_signal(index, Signal::HUP);
    let has_reloaded = || async { Ok(read_lines()?.contains("is_complete=")) };
    wait_until("the node has reloaded", has_reloaded).await?;
    read_lines()
}

async fn reload_nodes(cluster: &Cluster, indexes: impl Iterator<Item = usize>) -> Result<()> {
    for index in indexes {
        let log = reload_node(cluster, index).await?;
        ensure!(log.contains("is_complete=true"), "{log}");
    }
    Ok(())
}

/// Makes the last node and every other open new connections to each other.
async fn restart_last_node(cluster: &Cluster) -> Result<()> {
    cluster.stop_node(LAST_NODE).await?;
    cluster.start_node(LAST_NODE).await?;
    let is_connected = |index| async move {
        let request = barrow_client::Request::new(http::Method::GET, "/_barrow/admin/status");
        let response = cluster.create_node_client(index).send(&request).await?;
        let status: serde_json::Value = serde_json::from_slice(&response.body)?;
        let nodes = status["nodes"].as_array().context("status has no nodes")?;
        let disks = nodes.iter().flat_map(|node| node["disks"].as_array()).flatten();
        anyhow::Ok(disks.filter(|disk| disk["state"] == "serving").count() == 12)
    };
    wait_until("each node reaches all disks", || async {
        Ok(try_join_all((0..NODE_COUNT).map(is_connected)).await?.iter().all(|&it| it))
    })
    .await
}

/// Runs `steps` while clients that never retry write and verify objects, each on a new connection.
async fn run_under_load(cluster: &Cluster, steps: impl Future<Output = Result<()>>) -> Result<()> {
    let is_finished = watch::Sender::new(false);
    let run_client = |index| {
        let is_finished = is_finished.subscribe();
        async move {
            for number in 0.. {
                let client = cluster.create_node_client(index);
                let (key, content) =
                    (format!("{index}-{}", number % 8), Content::new(number, 96 * KIB));
                client.put_object(BUCKET, &key, content).await?;
                client.verify_object(BUCKET, &key, content).await?;
                if *is_finished.borrow() {
                    break;
                }
            }
            anyhow::Ok(())
        }
    };
    let run_steps = async { steps.await.map(|()| is_finished.send_replace(true)) };
    tokio::try_join!(try_join_all((0..LAST_NODE).map(run_client)), run_steps)?;
    for node in &cluster.nodes {
        let log = node.read_log()?;
        let is_refusal = |line: &&str| {
            ["different cluster.secret", "invalid peer certificate"]
                .iter()
                .any(|it| line.contains(it))
        };
        assert_eq!(log.lines().find(is_refusal), None);
    }
    Ok(())
}
