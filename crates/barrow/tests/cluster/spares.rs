//! Spares that take over by themselves, and `barrow admin drain`.

mod drains;
mod new_sets;
mod nodes;
mod old_data;
mod refills;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, Content};
use barrow_testkit::{Cluster, ClusterBuilder, Network, wait_until};
use serde_json::Value;
use tokio::time::sleep;

use crate::repair::{upload_master, verify_master, wait_for_status};
use crate::{BUCKET, MIB, configure_cluster, start_cluster_with};

const SPARE_DELAY: Duration = Duration::from_secs(3);
/// If a spare could take over, it would have done so after this long.
const TAKEOVER_TIME: Duration = Duration::from_secs(15);
const MASTER_COUNT: u64 = 4;

fn configure_spares() -> ClusterBuilder {
    let delay = humantime::format_duration(SPARE_DELAY);
    configure_cluster()
        .with_argument("--spares-per-node=1")
        .with_setting("repair.spare_delay", delay)
}

/// Returns once [`MASTER_COUNT`] masters have 12 holders, and every spare is ready.
async fn start_with_masters(builder: ClusterBuilder) -> Result<(Cluster, Client)> {
    let (cluster, client) = start_cluster_with(builder).await?;
    for index in 0..MASTER_COUNT {
        upload_master(&client, index).await?;
    }
    cluster.wait_until_healthy().await?;
    wait_for_status(&cluster, "all spares are ready", |status| {
        status["moves"]["ready_spare_count"] == status["moves"]["spare_count"]
    })
    .await?;
    Ok((cluster, client))
}

fn list_entries<'a>(list: &'a Value, key: &str) -> Vec<&'a str> {
    list.as_array().into_iter().flatten().filter_map(|entry| entry[key].as_str()).collect()
}

fn find_spare_state<'a>(status: &'a Value, id: &str) -> Option<&'a str> {
    let nodes = status["nodes"].as_array()?.iter();
    let mut spares = nodes.filter_map(|node| node["spares"].as_array()).flatten();
    spares.find(|spare| spare["id"] == id)?["state"].as_str()
}

/// Returns the disk that has the member which has left `disk`, once the cluster is healthy.
async fn wait_for_takeover(cluster: &Cluster, disk: &str) -> Result<String> {
    let find_target = |status: &Value| {
        let mut departures = status["moves"]["departures"].as_array()?.iter();
        Some(departures.find(|entry| entry["disk"] == disk)?["target"].as_str()?.to_owned())
    };
    wait_for_status(cluster, "a spare has taken over, and the cluster is healthy", |status| {
        status["health"] == "healthy" && find_target(status).is_some()
    })
    .await?;
    find_target(&cluster.get_status().await?).context("the disk has a member again")
}

async fn verify_masters(cluster: &Cluster) -> Result<()> {
    for index in 0..MASTER_COUNT {
        let verify =
            || async { verify_master(&cluster.create_client(), index).await.map(|()| true) };
        wait_until("the master reads back", verify).await?;
    }
    Ok(())
}

/// Uploads and reads masters with a stock client's 3 attempts, until `task` ends.
async fn run_under_load<T>(client: &Client, task: impl Future<Output = Result<T>>) -> Result<T> {
    let load = async {
        for seed in 100.. {
            let (key, content) = (format!("load{}", seed % 8), Content::new(seed, 3 * MIB));
            client.upload_object(BUCKET, &key, content, MIB).await?;
            client.verify_object(BUCKET, &key, content).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        result = task => result,
        Err(error) = load => Err(error.context("a master has failed")),
    }
}

#[tokio::test]
async fn spare_replaces_a_dead_disk_and_is_one_of_eight_survivors() -> Result<()> {
    let (cluster, client) = start_with_masters(configure_spares()).await?;
    let target = run_under_load(&client, async {
        cluster.set_fault("node5/disk0", "--error-rate 1").await?;
        wait_for_takeover(&cluster, "node5/disk0").await
    });
    assert_eq!(target.await?, "node5/spare0");
    let holders = cluster.get_holders(BUCKET, "master0").await?;
    assert!(holders.len() == 12 && holders.contains(&&cluster.nodes[5].spares[0]), "{holders:?}");
    let live = cluster.get_node_metrics(5).await?;
    assert_eq!(live.select_values(r#"barrow_disk_live{disk="node5/disk0"}"#).count(), 0);

    cluster.kill_nodes(0..12).await?;
    cluster.nodes[5].disks[0].wipe_files()?;
    cluster.start_nodes(4..12).await?;
    verify_masters(&cluster).await
}

#[tokio::test]
async fn failed_disk_that_returns_never_votes_and_becomes_a_spare_once_it_is_emptied() -> Result<()>
{
    let (cluster, _) = start_with_masters(configure_spares()).await?;
    cluster.set_fault("node5/disk0", "--error-rate 1").await?;
    wait_for_takeover(&cluster, "node5/disk0").await?;

    // The old disk would be the eighth, and its own label does not have the move.
    cluster.kill_nodes(0..12).await?;
    cluster.nodes[5].spares[0].wipe_files()?;
    cluster.start_nodes(4..12).await?;
    wait_for_status(&cluster, "the old disk is vacated", |status| {
        find_spare_state(status, "node5/disk0") == Some("vacated")
    })
    .await?;
    let error = cluster.create_node_client(5).head_object(BUCKET, "master0").await.unwrap_err();
    assert!(error.is_retryable(), "{error}");

    cluster.start_nodes(0..4).await?;
    cluster.wait_until_healthy().await?;
    assert!(!cluster.nodes[5].disks[0].find_files("shard").is_empty());
    cluster.nodes[5].disks[0].wipe_files()?;
    wait_for_status(&cluster, "the emptied disk is a spare", |status| {
        find_spare_state(status, "node5/disk0") == Some("ready")
    })
    .await?;
    verify_masters(&cluster).await
}

#[tokio::test]
async fn vacated_disk_that_hangs_is_failed_and_does_not_delay_new_sets() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_spares()).await?;
    cluster.set_fault("node5/disk0", "--stall").await?;
    wait_for_takeover(&cluster, "node5/disk0").await?;
    wait_for_status(&cluster, "status names the disk", |status| {
        find_spare_state(status, "node5/disk0") == Some("failed")
            && list_entries(&status["problems"], "subject").contains(&"node5/disk0")
    })
    .await?;
    wait_until("the survey for new sets is complete", || async {
        let output = cluster.try_command(&["admin", "create-sets", "--dry-run"]).await?;
        Ok(String::from_utf8(output.stderr)?.contains("a set needs 12 spares"))
    })
    .await
}

#[tokio::test]
async fn members_leave_a_dead_node_and_return_to_it_once_it_is_repaired() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_spares().with_disks_per_node(2)).await?;
    // This node runs the mover.
    cluster.kill_node(0).await?;
    let client = cluster.create_client();
    let first = run_under_load(&client, wait_for_takeover(&cluster, "node0/disk0")).await?;
    let second = wait_for_takeover(&cluster, "node0/disk1").await?;
    assert_ne!(first, second);
    let status = cluster.get_status().await?;
    assert_eq!(status["moves"]["concentrated_disks"].as_array().map(Vec::len), Some(2));

    cluster.start_node(0).await?;
    let restoration = wait_for_status(&cluster, "the sets have their tolerance again", |status| {
        status["health"] == "healthy"
            && list_entries(&status["nodes"][0]["disks"], "id").len() == 2
            && status["moves"]["ready_spare_count"] == 12
    });
    run_under_load(&client, restoration).await?;
    cluster.kill_nodes(8..12).await?;
    verify_masters(&cluster).await
}

#[tokio::test]
async fn returned_disk_restores_masters_that_have_too_few_other_shards() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_spares()).await?;
    cluster.kill_nodes(7..12).await?;
    for path in cluster.nodes[7..11].iter().flat_map(|node| node.disks[0].find_files("shard")) {
        std::fs::remove_file(path)?;
    }
    cluster.start_nodes(7..11).await?;
    wait_for_status(&cluster, "a spare has taken over", |status| {
        list_entries(&status["moves"]["departures"], "disk") == ["node11/disk0"]
    })
    .await?;
    let error = verify_master(&cluster.create_client(), 0).await.unwrap_err();
    assert!(!format!("{error:#}").contains("is lost"), "{error:#}");
    wait_until("the masters are unavailable, and not lost", || async {
        let output = cluster.try_command(&["admin", "at-risk", "--json"]).await?;
        let counts = &serde_json::from_slice::<Value>(&output.stdout)?["object_counts"];
        assert_eq!(counts["lost"], 0, "the silent disk may restore them");
        Ok(counts["unavailable"] == MASTER_COUNT)
    })
    .await?;

    // The member would otherwise move back to its node.
    cluster.run_command(&["admin", "suspend-spares"]).await?;
    let expected = cluster.nodes[11].disks[0].find_files("shard").len();
    cluster.start_node(11).await?;
    let target = wait_for_takeover(&cluster, "node11/disk0").await?;
    // Each shard is copied, or else rebuilt from 8 that include the returned one.
    assert_eq!((cluster.find_disk(&target)?.find_files("shard").len(), expected), (12, 12));
    verify_masters(&cluster).await
}

#[tokio::test]
async fn small_disk_that_is_full_gives_its_member_to_a_larger_spare() -> Result<()> {
    let (cluster, client) = start_with_masters(configure_spares()).await?;
    cluster.set_fault("node5/disk0", "--capacity 8MiB").await?;
    let content = Content::new(9, 64 * MIB);
    client.upload_object(BUCKET, "large", content, MIB).await?;
    assert_eq!(wait_for_takeover(&cluster, "node5/disk0").await?, "node5/spare0");
    cluster.kill_nodes(0..4).await?;
    Ok(cluster.create_client().verify_object(BUCKET, "large", content).await?)
}

#[tokio::test]
async fn rack_that_is_cut_off_uses_no_spare() -> Result<()> {
    let (mut cluster, _) = start_with_masters(configure_spares()).await?;
    cluster.run_command(&["admin", "suspend-spares"]).await?;
    let network = Network::install_relays(&mut cluster).await?;
    cluster.wait_until_healthy().await?;
    cluster.run_command(&["admin", "resume-spares"]).await?;

    network.isolate_nodes(9..12);
    wait_for_status(&cluster, "status says why no spare takes over", |status| {
        list_entries(&status["moves"]["takeovers"], "obstacle") == ["several_silent_nodes"; 3]
    })
    .await?;
    sleep(TAKEOVER_TIME).await;
    assert_eq!(cluster.get_status().await?["moves"]["ready_spare_count"], 9);
    // The nodes reconnect one after another, in about the short delay of this test.
    cluster.run_command(&["admin", "suspend-spares"]).await?;
    network.set_blocked_links([]);
    cluster.wait_until_healthy().await?;
    let status = cluster.get_status().await?;
    ensure!(list_entries(&status["moves"]["departures"], "disk").is_empty(), "{status:#}");
    Ok(())
}

#[tokio::test]
async fn suspension_outlasts_a_restart_and_withholds_spares_until_it_ends() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_spares()).await?;
    cluster.run_command(&["admin", "suspend-spares"]).await?;
    cluster.kill_nodes(0..12).await?;
    cluster.start_nodes(0..11).await?;
    wait_until("the mover withholds the spare", || async {
        let metrics = cluster.get_metrics().await?;
        Ok(metrics.sum_values("barrow_members_without_spare") == 1.0
            && metrics.sum_values("barrow_spares_suspended") == 1.0)
    })
    .await?;
    let status = cluster.get_status().await?;
    assert_eq!(list_entries(&status["moves"]["takeovers"], "obstacle"), ["suspended"]);
    assert!(list_entries(&status["problems"], "condition").contains(&"suspended"));

    cluster.run_command(&["admin", "resume-spares"]).await?;
    wait_for_takeover(&cluster, "node11/disk0").await.map(drop)
}

#[tokio::test]
async fn spare_path_with_shards_of_an_unlabelled_disk_is_neither_used_nor_erased() -> Result<()> {
    let (cluster, _) = start_with_masters(configure_spares()).await?;
    let (disk, spare) = (&cluster.nodes[5].disks[0], &cluster.nodes[5].spares[0]);
    std::fs::rename(disk.path.join("uploads"), spare.path.join("uploads"))?;
    let shards = spare.find_files("shard");
    wait_for_status(&cluster, "the spare is foreign", |status| {
        find_spare_state(status, &spare.id) == Some("foreign")
    })
    .await?;
    cluster.set_fault(&disk.id, "--error-rate 1").await?;
    assert_ne!(wait_for_takeover(&cluster, &disk.id).await?, spare.id);
    assert_eq!(spare.find_files("shard"), shards);
    Ok(())
}

#[tokio::test]
async fn member_of_an_added_set_is_found_on_an_original_node_with_all_else_gone() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_spares()).await?;
    cluster.expand_cluster(12).await?;
    let client = cluster.create_client();
    let mut index = 0;
    loop {
        upload_master(&client, index).await?;
        if cluster.inspect_object(BUCKET, &format!("master{index}")).await?["set"] == 1 {
            break;
        }
        index += 1;
    }
    cluster.kill_node(12).await?;
    let target = wait_for_takeover(&cluster, "node12/disk0").await?;
    let target_node = cluster.find_disk(&target)?.node_index;

    cluster.kill_nodes(cluster.list_running_nodes()).await?;
    cluster.nodes[target_node].disks[0].wipe_files()?;
    cluster.start_nodes((17..24).chain([target_node])).await?;
    let client = cluster.create_node_client(23);
    wait_until("the master reads back", || async {
        verify_master(&client, index).await.map(|()| true)
    })
    .await
}
