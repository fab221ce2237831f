//! A start beside programs before 0.5.0, from which the upgrade is not rolling.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_config::Config;
use barrow_testkit::{Cluster, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::release::{
    configure_release, get_release_binary, read_files, restart_with, wait_for_log, write_objects,
};
use super::state::VisibleState;
use super::{extract_archived_cluster, get_archive_directory};
use crate::{configure_cluster, create_test_bucket, start_cluster};

const NEW_BINARY: &str = env!("CARGO_BIN_EXE_barrow");

/// Requires that the stopped node 0 refuses to start because of node 1, and changes no file.
async fn check_refusal(cluster: &Cluster) -> Result<()> {
    let expected_files = read_files(&cluster.nodes[0].disks)?;
    let mut server = Command::new(NEW_BINARY);
    server.args(["server", "--node=node0", "--config"]).arg(&cluster.config_path);
    let output = timeout(Duration::from_mins(1), server.kill_on_drop(true).output()).await??;
    let expected_text = "a release before 0.5.0, from which the upgrade is not rolling: node1";
    ensure!(str::from_utf8(&output.stderr)?.contains(expected_text), "{output:?}");
    ensure!(!output.status.success(), "{output:?}");
    ensure!(read_files(&cluster.nodes[0].disks)? == expected_files, "the node has changed a file");
    Ok(())
}

/// Answers at the address of the stopped node 1 as a program of cluster version `version` does, until
/// the result is dropped. Version 1 closes a connection whose hello has another version.
async fn start_old_peer(cluster: &Cluster, version: u8) -> Result<JoinSet<Result<()>>> {
    let node = &Config::load_file(&cluster.config_path)?.nodes[1];
    let listener = TcpListener::bind((node.host.as_str(), node.rpc_port)).await?;
    let hello = [b"barrow".as_slice(), &[0, version, 0, version], &[0; 77]].concat();
    let mut tasks = JoinSet::new();
    tasks.spawn(async move {
        loop {
            let (mut socket, _) = listener.accept().await?;
            let mut request = [0; 128];
            if socket.read(&mut request).await.is_ok() && (version > 1 || request[7] == 1) {
                _ = socket.write_all(&hello).await;
            }
        }
    });
    Ok(tasks)
}

#[tokio::test]
async fn node_with_old_or_blank_disks_refuses_to_start_beside_an_old_peer() -> Result<()> {
    for version in 1..=4 {
        let archive = get_archive_directory().join(format!("two-sets/0.{version}.0.tar.gz"));
        let builder = configure_cluster().with_disks_per_node(2);
        let cluster = extract_archived_cluster(builder, &archive).await?;
        let _peer = start_old_peer(&cluster, version).await?;
        check_refusal(&cluster).await?;
        cluster.nodes[0].disks.iter().try_for_each(|disk| disk.wipe_files())?;
        check_refusal(&cluster).await?;
    }
    Ok(())
}

#[tokio::test]
async fn old_peer_does_not_keep_an_upgraded_node_from_restarting() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    client.put_object(crate::BUCKET, "master", "content").await?;
    cluster.kill_nodes(0..2).await?;
    let _peer = start_old_peer(&cluster, 4).await?;
    cluster.start_node(0).await?;
    let client = cluster.create_node_client(0);
    let read = async || client.get_object(crate::BUCKET, "master").await;
    assert_eq!(crate::wait_for_answer(read).await??, "content");
    Ok(())
}

#[tokio::test]
#[ignore = "needs the executable of a release before 0.5.0"]
async fn old_release_that_starts_later_never_joins_an_upgraded_node() -> Result<()> {
    let (mut cluster, client) = create_test_bucket(configure_release()?.start().await?).await?;
    write_objects(&client).await?;
    cluster.stop_node(0).await?;
    check_refusal(&cluster).await?;

    cluster.kill_nodes(1..12).await?;
    let old_files = read_files(&cluster.nodes[0].disks)?;
    restart_with(&mut cluster, 0, NEW_BINARY).await?;
    wait_for_log(&cluster, 0, "a disk is catching up").await?;
    assert!(read_files(&cluster.nodes[0].disks)? != old_files);
    cluster.start_nodes(1..12).await?;
    wait_for_log(&cluster, 0, "protocol version").await?;
    let old_client = cluster.create_node_client(1);
    let write = async || old_client.put_object(crate::BUCKET, "later", "content").await;
    crate::wait_for_answer(write).await??;
    let expected = VisibleState::read_from(&old_client).await?;
    assert!(VisibleState::read_from(&cluster.create_node_client(0)).await.is_err());

    // The old release refuses the converted disk, and serves from its peers.
    cluster.stop_node(0).await?;
    let converted_files = read_files(&cluster.nodes[0].disks)?;
    restart_with(&mut cluster, 0, &get_release_binary()?).await?;
    let has_refused =
        || async { Ok(cluster.get_status().await?["nodes"][0]["disks"][0]["state"] == "foreign") };
    wait_until("the old release refuses the disk", has_refused).await?;
    expected.assert_visible(&cluster.create_node_client(0)).await?;
    assert!(read_files(&cluster.nodes[0].disks)? == converted_files);

    cluster.kill_nodes(0..12).await?;
    cluster.binary = NEW_BINARY.into();
    for index in 0..12 {
        restart_with(&mut cluster, index, NEW_BINARY).await?;
    }
    cluster.wait_until_healthy().await?;
    expected.assert_visible(&cluster.create_client()).await?;
    Ok(())
}
