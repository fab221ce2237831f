//! The rolling upgrade from the previous release, with both real programs and under load.
//!
//! `scripts/test` builds that release, and runs these tests with it in `BARROW_RELEASE_BINARY`.

use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_client::{Client, Content};
use barrow_testkit::{Cluster, LoadBalancer, Network, wait_until};
use barrow_types::version::NEWEST_VERSION;
use futures::future::try_join_all;
use tokio::process::Command;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::release::{
    get_release_binary, has_write_version, read_release_cluster_version, restart_with,
    start_release, wait_for_log, write_history, write_objects,
};
use super::state::VisibleState;
use crate::clocks::{
    assert_locked, enable_default_retention, install_clock_files, set_clock_offset,
};
use crate::{BUCKET, KIB};

const NEW_BINARY: &str = env!("CARGO_BIN_EXE_barrow");
const LOAD_BUCKET: &str = "load";

type Masters = Vec<(String, Content)>;

/// Clients with 3 attempts that upload, overwrite, read and delete. None of that may fail.
struct Load {
    is_stopping: Arc<AtomicBool>,
    clients: Vec<JoinHandle<Result<Masters>>>,
    _balancer: LoadBalancer,
}

impl Load {
    async fn start(cluster: &Cluster) -> Result<Self> {
        let balancer = LoadBalancer::start(cluster).await?;
        let endpoints = vec![balancer.endpoint.clone()];
        let client =
            cluster.create_client().with_options(|options| options.endpoints = endpoints)?;
        client.create_bucket(LOAD_BUCKET).await?;
        client.set_versioning(LOAD_BUCKET, "Enabled").await?;
        let is_stopping = Arc::<AtomicBool>::default();
        let start_client =
            |index| tokio::spawn(run_client(client.clone(), index, is_stopping.clone()));
        Ok(Self { clients: (0..2).map(start_client).collect(), is_stopping, _balancer: balancer })
    }

    /// Stops the clients, and reads back every master.
    async fn verify_masters(self, client: &Client) -> Result<()> {
        self.is_stopping.store(true, Relaxed);
        for masters in try_join_all(self.clients).await? {
            let masters = masters?;
            ensure!(!masters.is_empty(), "a client has uploaded nothing");
            for (key, content) in masters {
                client.verify_object(LOAD_BUCKET, &key, content).await?;
            }
        }
        Ok(())
    }
}

async fn run_client(client: Client, index: u64, is_stopping: Arc<AtomicBool>) -> Result<Masters> {
    let (mut masters, reused_key) = (Vec::new(), format!("{index}/state"));
    while !is_stopping.load(Relaxed) {
        let key = format!("{index}/{}", masters.len());
        let content = Content::new(index << 32 | masters.len() as u64, 400 * KIB);
        client.upload_object(LOAD_BUCKET, &key, content, 64 * KIB).await?;
        client.put_object(LOAD_BUCKET, &reused_key, content.slice(0..50 * KIB)).await?;
        client.verify_object(LOAD_BUCKET, &reused_key, content.slice(0..50 * KIB)).await?;
        client.delete_object(LOAD_BUCKET, &reused_key).await?;
        masters.push((key, content));
        sleep(Duration::from_millis(100)).await;
    }
    Ok(masters)
}

async fn run_admin(cluster: &Cluster, binary: &str, arguments: &[&str]) -> Result<Output> {
    let mut command = Command::new(binary);
    command.arg("admin").args(arguments).arg("--config").arg(&cluster.config_path);
    Ok(command.output().await?)
}

/// Waits until `barrow admin ARGUMENTS` exits with 0, in both programs.
async fn wait_for_success(cluster: &Cluster, arguments: &[&str]) -> Result<()> {
    for binary in [&get_release_binary()?, NEW_BINARY] {
        wait_until(&format!("{binary} admin {arguments:?} succeeds"), || async {
            let output = run_admin(cluster, binary, arguments).await?;
            ensure!(output.status.success(), "{output:?}");
            Ok(true)
        })
        .await?;
    }
    Ok(())
}

/// Restarts a node as the runbook does.
pub async fn replace_program(cluster: &mut Cluster, index: usize, binary: &str) -> Result<()> {
    let name = cluster.nodes[index].name.clone();
    restart_with(cluster, index, binary).await?;
    let next = if index == 0 { "node1" } else { "node0" };
    wait_for_success(cluster, &["can-stop", next, "--after", &name]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the executable of a release"]
async fn members_move_after_the_upgrade() -> Result<()> {
    let (mut cluster, client) = start_release(1).await?;
    write_objects(&client).await?;
    let load = Load::start(&cluster).await?;
    for index in 0..12 {
        replace_program(&mut cluster, index, NEW_BINARY).await?;
    }
    cluster.binary = NEW_BINARY.into();

    let expansion = ["cluster", "expand", "--hosts=node{0..11}", "--disks=a,b", "--as-spares"];
    cluster.run_command(&expansion).await?;
    for index in 0..12 {
        for name in ["a", "b"] {
            std::fs::create_dir(cluster.nodes[index].disks[0].path.with_file_name(name))?;
        }
        restart_with(&mut cluster, index, NEW_BINARY).await?;
        cluster.run_command(&["admin", "can-stop", "node0", "--wait=1m"]).await?;
    }
    cluster.wait_until_healthy().await?;
    cluster.run_command(&["admin", "drain", "node3/disk0", "node4/disk0", "--wait"]).await?;
    cluster.run_command(&["admin", "create-sets", "--keep-spares=0", "--wait"]).await?;
    load.verify_masters(&client).await?;
    cluster.wait_until_healthy().await?;
    let expected = VisibleState::read_from(&client).await?;
    cluster.kill_nodes(8..12).await?;
    assert_eq!(VisibleState::read_from(&cluster.create_node_client(3)).await?, expected);
    Ok(())
}

/// Each of `clients` must see the changes of the other.
async fn change_buckets_with_both_programs(clients: &[Client; 2]) -> Result<()> {
    for (changer, observer) in [(&clients[0], &clients[1]), (&clients[1], &clients[0])] {
        observer.create_bucket("mixed").await?;
        changer.set_versioning("mixed", "Enabled").await?;
        let id = observer.put_version("mixed", "key", Content::new(0, KIB)).await?;
        assert_eq!(changer.delete_bucket("mixed").await.unwrap_err().get_code(), "BucketNotEmpty");
        observer.delete_version("mixed", "key", &id).await?;
        changer.delete_bucket("mixed").await?;
        let refusal = observer.put_object("mixed", "key", "content").await.unwrap_err();
        assert_eq!(refusal.get_code(), "NoSuchBucket");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the executable of a release"]
async fn upgrade_under_load_permits_a_rollback_and_keeps_all_state() -> Result<()> {
    let (mut cluster, client) = start_release(2).await?;
    write_objects(&client).await?;
    write_history(&client).await?;
    let load = Load::start(&cluster).await?;
    let (expected, nodes) = (VisibleState::read_from(&client).await?, Vec::from_iter(0..12));

    for index in 0..11 {
        replace_program(&mut cluster, index, NEW_BINARY).await?;
        if index % 5 == 0 {
            expected.assert_visible(&client).await?;
        }
    }
    replace_program(&mut cluster, 0, &get_release_binary()?).await?;
    replace_program(&mut cluster, 11, NEW_BINARY).await?;
    expected.assert_visible(&cluster.create_node_client(0)).await?;
    change_buckets_with_both_programs(&[0, 1].map(|it| cluster.create_node_client(it))).await?;
    // The metric of a release is outdated for 1 s after a start. A version that has risen never falls.
    let version = read_release_cluster_version()?;
    wait_until("the version is unchanged", || has_write_version(&cluster, &nodes, version)).await?;

    replace_program(&mut cluster, 0, NEW_BINARY).await?;
    wait_until("the version rises", || has_write_version(&cluster, &nodes, NEWEST_VERSION)).await?;
    expected.assert_visible(&client).await?;
    client.set_versioning(LOAD_BUCKET, "Suspended").await?;
    load.verify_masters(&client).await?;
    wait_for_success(&cluster, &["status"]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the executable of a release"]
async fn upgrade_under_load_finishes_without_a_dead_disk_and_a_node_that_is_down() -> Result<()> {
    let (mut cluster, client) = start_release(2).await?;
    write_objects(&client).await?;
    cluster.kill_nodes([3, 11]).await?;
    let dead_disk = cluster.nodes[3].disks[0].path.clone();
    let moved_disk = dead_disk.with_extension("moved");
    std::fs::rename(&dead_disk, &moved_disk)?;
    std::fs::write(&dead_disk, "")?;
    cluster.start_node(3).await?;
    let (load, client) = (Load::start(&cluster).await?, cluster.create_client());
    let (expected, nodes) = (VisibleState::read_from(&client).await?, Vec::from_iter(0..11));

    for &index in &nodes {
        replace_program(&mut cluster, index, NEW_BINARY).await?;
    }
    wait_until("the version rises", || has_write_version(&cluster, &nodes, NEWEST_VERSION)).await?;
    load.verify_masters(&client).await?;

    cluster.start_node(11).await?;
    wait_for_log(&cluster, 11, "the peer accepts protocol versions 6..=6").await?;
    assert!(VisibleState::read_from(&cluster.create_node_client(11)).await.is_err());
    restart_with(&mut cluster, 11, NEW_BINARY).await?;
    std::fs::remove_file(&dead_disk)?;
    std::fs::rename(&moved_disk, &dead_disk)?;
    wait_for_success(&cluster, &["status"]).await?;
    expected.assert_visible(&cluster.create_node_client(11)).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the executable of a release"]
async fn new_commands_count_recent_parts_before_any_node_is_upgraded() -> Result<()> {
    let (cluster, client) = start_release(1).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.wait_until_healthy().await?;
    for index in 9..12 {
        cluster.set_fault(&format!("node{index}/disk0"), "--bandwidth 500kB").await?;
    }
    client.upload_part(&upload, 1, Content::new(1, 16_384 * KIB)).await?;
    let count_shards_after = async |arguments: &[&str]| {
        let is_success =
            || async { Ok(run_admin(&cluster, NEW_BINARY, arguments).await?.status.success()) };
        wait_until("the command succeeds", is_success).await?;
        anyhow::Ok(cluster.find_files("shard").len())
    };
    let counts = tokio::try_join!(
        count_shards_after(&["status"]),
        count_shards_after(&["can-stop", "node1", "--min-holders=11"]),
    )?;
    assert_eq!(counts, (12, 12));

    client.abort_upload(&upload).await?;
    let arguments = ["can-stop", "node1", "node2", "--min-holders=11"];
    assert_eq!(run_admin(&cluster, NEW_BINARY, &arguments).await?.status.code(), Some(1));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs the executable of a release"]
async fn status_waits_for_the_records_and_shards_of_nodes_that_are_not_upgraded() -> Result<()> {
    let (mut cluster, _) = start_release(1).await?;
    let network = Network::install_relays(&mut cluster).await?;
    restart_with(&mut cluster, 5, NEW_BINARY).await?;
    wait_for_success(&cluster, &["status"]).await?;
    let client = cluster.create_node_client(5);

    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.set_fault("node3/disk0", "--bandwidth 50kB").await?;
    client.upload_part(&upload, 1, Content::new(1, 1024 * KIB)).await?;
    wait_for_success(&cluster, &["status"]).await?;
    assert_eq!(cluster.find_files("shard").len(), 12);

    // Node 3 can neither receive the record from its gateway nor copy it.
    network.set_blocked_links((0..12).map(|target| (3, target)).chain([(8, 3)]));
    cluster.create_node_client(8).put_object(BUCKET, "inline", "text").await?;
    let status = timeout(Duration::from_secs(8), wait_for_success(&cluster, &["status"])).await;
    assert!(status.is_err(), "the status is healthy although a disk lacks a record");
    network.set_blocked_links([]);
    wait_for_success(&cluster, &["status"]).await
}

#[tokio::test]
#[ignore = "needs the executable of a release"]
async fn restart_into_the_upgrade_with_wrong_clocks_ends_no_retention() -> Result<()> {
    let (mut cluster, client) = start_release(1).await?;
    enable_default_retention(&client).await?;
    let version = client.put_version(BUCKET, "master", "locked").await?;
    cluster.kill_nodes(0..12).await?;
    cluster.nodes.iter_mut().for_each(|node| node.command[0] = NEW_BINARY.into());
    install_clock_files(&mut cluster)?;
    (1..12).try_for_each(|index| set_clock_offset(&cluster, index, "+1y"))?;
    cluster.start_nodes(0..12).await?;
    cluster.wait_until_healthy().await?;
    let client = cluster.create_node_client(0);
    assert_locked(&client, &version).await;
    wait_until("the set has a counted time", || async {
        let output = run_admin(&cluster, NEW_BINARY, &["status"]).await?;
        Ok(String::from_utf8(output.stdout)?.contains("wall clocks: unconfirmed"))
    })
    .await?;
    assert_locked(&client, &version).await;
    Ok(())
}
