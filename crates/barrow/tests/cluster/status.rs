//! What the exit status of `barrow admin status` proves, and the problems that it names.

use std::fs;

use anyhow::Result;
use barrow_client::Content;
use barrow_testkit::{Network, Signal, wait_until};
use serde_json::Value;

use crate::operations::{run_command, wait_for_output};
use crate::repair::wait_for_status;
use crate::{BUCKET, MIB, configure_cluster, start_cluster, start_cluster_with};

#[tokio::test]
async fn status_waits_for_a_straggler_although_its_upload_completes_meanwhile() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    cluster.wait_until_healthy().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.set_fault("node7/disk0", "--bandwidth 50kB").await?;
    let parts = [client.upload_part(&upload, 1, Content::new(1, MIB)).await?];
    let count_shards = async {
        cluster.wait_until_healthy().await?;
        anyhow::Ok(cluster.find_files("shard").len())
    };
    let (shard_count, completion) =
        tokio::join!(count_shards, client.complete_upload(&upload, &parts));
    completion?;
    assert_eq!(shard_count?, 12);
    Ok(())
}

#[tokio::test]
async fn upload_that_the_first_member_has_missed_is_repaired_before_status_is_healthy() -> Result<()>
{
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    let client = cluster.create_node_client(5);
    cluster.set_fault("node0/disk0", "--bandwidth 50kB").await?;
    network.isolate_nodes(0..1);
    let upload = client.create_upload(BUCKET, "master").await?;
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    network.set_blocked_links([]);
    cluster.wait_until_healthy().await?;
    assert_eq!(cluster.find_files("shard").len(), 12);
    Ok(())
}

#[tokio::test]
async fn first_member_without_outbound_connections_stops_no_work_and_no_report() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    let client = cluster.create_node_client(5).with_options(|it| it.max_attempts = 3)?;
    let upload = client.create_upload(BUCKET, "master").await?;
    client.put_object(BUCKET, "object", Content::new(2, MIB)).await?;
    cluster.wait_until_healthy().await?;
    network.set_refused_node(Some(0));
    cluster.kill_nodes(10..12).await?;
    client.upload_part(&upload, 1, Content::new(1, MIB)).await?;
    cluster.start_nodes(10..12).await?;

    wait_until("backfill has finished", || async { Ok(cluster.find_files("shard").len() == 24) })
        .await?;
    wait_until("the gauges count the upload once", || async {
        let metrics = cluster.get_metrics().await?;
        let counts = [r#"barrow_uploads{live_holders="12"}"#, "barrow_uploads"];
        Ok(counts.map(|selector| metrics.sum_values(selector)) == [1.0; 2])
    })
    .await?;
    cluster.run_command(&["admin", "at-risk"]).await?;
    wait_for_output(&cluster, "admin uploads", 0, "masters/master").await?;
    wait_for_status(&cluster, "only the first disk is behind", |status| {
        status["health"] == "degraded"
            && status["nodes"][0]["disks"][0]["is_behind"] == true
            && status["objects_by_live_holders"][12] == 1
            && status["uploads_by_live_holders"][12] == 1
    })
    .await
}

#[tokio::test]
async fn first_node_that_cannot_reach_some_peers_falsifies_no_report() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    cluster.create_node_client(5).put_object(BUCKET, "object", Content::new(1, MIB)).await?;
    cluster.wait_until_healthy().await?;
    network.set_blocked_links((9..12).map(|target| (0, target)));
    wait_until("the second member exports the gauges", || async {
        Ok(cluster.get_node_metrics(1).await?.sum_values("barrow_objects") == 1.0)
    })
    .await?;
    let count_runs = |status: &Value| {
        let mut workers = status["nodes"][0]["disks"][0]["workers"].as_array()?.iter();
        workers.find(|worker| worker["name"] == "set-gauges")?["run_count"].as_u64()
    };
    let run_count = count_runs(&cluster.get_status().await?);
    wait_for_status(&cluster, "the first member has decided again", |status| {
        count_runs(status) > run_count && status["health"] == "healthy"
    })
    .await?;
    assert_eq!(cluster.get_node_metrics(0).await?.sum_values("barrow_objects"), 0.0);
    wait_for_output(&cluster, "admin can-stop node0", 0, "at least 11 live holders").await
}

#[tokio::test]
async fn small_disk_limits_the_free_space_and_a_full_set_is_not_healthy() -> Result<()> {
    let builder = configure_cluster().with_nodes(3).with_disks_per_node(4);
    let (cluster, client) = start_cluster_with(builder).await?;
    cluster.set_fault("all", "--capacity 400MB").await?;
    cluster.set_fault("node1/disk2", "--capacity 8MB").await?;
    wait_for_output(&cluster, "admin status", 0, "node1/disk2: small").await?;
    assert!(cluster.get_status().await?["usable_free_bytes"].as_u64() < Some(8 * 8_000_000));

    client.put_object(BUCKET, "master", Content::new(1, 64 * MIB)).await?;
    wait_for_output(&cluster, "admin status", 1, "it cannot finish").await?;
    assert!(cluster.get_status().await?["repair"]["remaining_seconds"].is_null());

    cluster.set_fault("all", "--capacity 400MB").await?;
    cluster.wait_until_healthy().await?;
    let disk = &cluster.get_status().await?["nodes"][0]["disks"][0];
    let used_bytes = 400_000_000 - disk["available_bytes"].as_u64().unwrap();
    // Each disk keeps its reserve of 2 MiB and a little more, so none has refused a shard.
    cluster.set_fault("all", &format!("--capacity {}B", used_bytes + 17 * MIB / 8)).await?;
    wait_for_output(&cluster, "admin status", 1, "set 0: refusing writes").await
}

#[tokio::test]
async fn status_names_a_pending_restart_a_paused_nodes_address_and_the_workers() -> Result<()> {
    let builder = configure_cluster().with_nodes(4).with_disks_per_node(3);
    let (cluster, _) = start_cluster_with(builder).await?;
    let original = fs::read_to_string(&cluster.config_path)?;
    fs::write(&cluster.config_path, original.replace("1KiB", "2KiB"))?;
    cluster.send_signal(2, Signal::HUP);
    let expected = "node2: restart pending: a reload cannot apply its file's changes to s3";
    wait_for_output(&cluster, "admin status", 0, expected).await?;
    fs::write(&cluster.config_path, original)?;
    cluster.send_signal(2, Signal::HUP);
    wait_for_output(&cluster, "admin status", 0, "Health   healthy").await?;

    let status = cluster.get_status().await?;
    let workers = status["nodes"][2]["workers"].as_array().unwrap();
    let names = "audit-log gauges idle-connections isolation load peer-lookup reload rpc-accept \
                 s3-accept telemetry traffic withdrawal";
    for name in names.split_whitespace() {
        assert!(workers.iter().any(|worker| worker["name"] == name), "{name}: {workers:?}");
    }

    cluster.pause_node(3);
    let (exit_code, output) = run_command(&cluster, "admin status").await?;
    let problem = output.lines().find(|line| line.contains("node3: down"));
    assert!(exit_code == 1 && problem.is_some_and(|line| line.contains("127.0.0.1:")), "{output}");
    Ok(())
}

#[tokio::test]
async fn blank_disk_is_no_holder_of_an_inline_object() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    cluster.create_node_client(0).put_object(BUCKET, "inline", "text").await?;
    cluster.wait_until_healthy().await?;
    network.set_refused_node(Some(11));
    cluster.kill_node(11).await?;
    cluster.list_disks()[11].wipe_files()?;
    cluster.start_node(11).await?;
    let command = format!("admin inspect {BUCKET}/inline");
    wait_for_output(&cluster, &command, 0, "11 of 12, all except node11/disk0").await?;
    network.set_refused_node(None);
    wait_for_output(&cluster, &command, 0, "12 of 12").await
}
