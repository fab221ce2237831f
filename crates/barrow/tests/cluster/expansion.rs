//! `barrow cluster expand`, and the layouts that `barrow cluster check` refuses.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::process::Output;

use anyhow::{Result, ensure};
use barrow_client::{Client, Content};
use barrow_config::Config;
use barrow_testkit::{Cluster, ClusterBuilder, Disk, Signal, wait_until};
use barrow_types::SetId;
use futures::FutureExt;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::process::Command;

use crate::operations::wait_for_output;
use crate::{BUCKET, KIB, configure_cluster, start_cluster_with};

pub fn get_content() -> Content {
    Content::new(1, 100 * KIB)
}

/// One set, which stays writable without any one node.
pub fn configure_one_set() -> ClusterBuilder {
    configure_cluster().with_nodes(4).with_disks_per_node(3)
}

pub async fn run_with_config(config_path: &Path, arguments: &str) -> Result<Output> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_barrow"));
    command.args(arguments.split(' ')).arg("--config").arg(config_path).kill_on_drop(true);
    Ok(command.output().await?)
}

async fn assert_refused(config_path: &Path, arguments: &str, expected: &str) -> Result<()> {
    let output = run_with_config(config_path, arguments).await?;
    let is_explained = String::from_utf8_lossy(&output.stderr).contains(expected);
    assert!(output.status.code() == Some(2) && is_explained, "{arguments}: {output:?}");
    Ok(())
}

/// Uploads masters until one is on `set`, and returns its key.
pub async fn upload_master_to_set(cluster: &Cluster, client: &Client, set: u64) -> Result<String> {
    for key in (0..200).map(|number| format!("set{set}/master{number}")) {
        let upload = client.create_upload(BUCKET, &key).await?;
        let part = client.upload_part(&upload, 1, get_content()).await?;
        if cluster.inspect_upload(&upload).await?["set"] == set {
            client.complete_upload(&upload, &[part]).await?;
            return Ok(key);
        }
    }
    anyhow::bail!("set {set} took none of 200 masters")
}

async fn wait_for_disks(cluster: &Cluster, state: &str, disk_count: usize) -> Result<()> {
    let pattern = format!(r#""state":"{state}""#);
    wait_until(&format!("{disk_count} disks are {state}"), || async {
        Ok(cluster.get_status().await?.to_string().matches(&pattern).count() == disk_count)
    })
    .await
}

pub async fn list_keys(client: &Client) -> Result<Vec<String>> {
    Ok(client.list_objects(BUCKET, "").await?.into_iter().map(|object| object.key).collect())
}

#[tokio::test]
async fn added_sets_take_masters_that_a_node_with_the_old_file_serves() -> Result<()> {
    let (mut cluster, client) =
        start_cluster_with(configure_one_set().with_argument("--tls")).await?;
    client.put_object(BUCKET, "before", get_content()).await?;
    let old_path = cluster.config_path.with_file_name("old.toml");
    fs::copy(&cluster.config_path, &old_path)?;
    cluster.kill_node(3).await?;
    cluster.nodes[3].command[2] = format!("--config={}", old_path.display());
    cluster.expand_cluster(4).await?;
    cluster.expand_cluster(4).await?;
    let client = cluster.create_node_client(4);
    let first_key = upload_master_to_set(&cluster, &client, 1).await?;
    let second_key = upload_master_to_set(&cluster, &client, 2).await?;

    cluster.start_node(3).await?;
    let client = cluster.create_node_client(3);
    assert_eq!(list_keys(&client).await?, ["before", &first_key, &second_key]);
    client.verify_object(BUCKET, &second_key, get_content()).await?;
    cluster.wait_until_healthy().await?;
    assert_eq!(cluster.get_status().await?["sets"].as_array().map(Vec::len), Some(3));
    assert!(run_with_config(&old_path, "cluster check").await?.status.success());
    let arguments = "cluster expand --hosts other{1..4} --disks d{1..3}";
    assert_refused(&old_path, arguments, "has grown to 12").await?;

    // Only 9 disks of the master's own set return.
    cluster.kill_nodes(0..12).await?;
    cluster.start_nodes(9..12).await?;
    let client = cluster.create_node_client(9);
    let is_served = || async {
        Ok(client.verify_object(BUCKET, &second_key, get_content()).await.map(|()| true)?)
    };
    wait_until("the added set serves its master alone", is_served).await
}

#[tokio::test]
async fn reports_with_the_old_file_include_the_added_set_or_fail() -> Result<()> {
    let (mut cluster, client) = start_cluster_with(configure_one_set()).await?;
    let old_path = cluster.config_path.with_file_name("old.toml");
    fs::copy(&cluster.config_path, &old_path)?;
    cluster.expand_cluster(4).await?;
    upload_master_to_set(&cluster, &client, 1).await?;
    let wait_for_report = async |arguments: &str, exit_code, expected: &str| {
        wait_until(&format!("`{arguments}` prints {expected:?}"), || async {
            let Output { status, stdout, stderr } = run_with_config(&old_path, arguments).await?;
            let text = String::from_utf8([stdout, stderr].concat())?;
            ensure!(text.contains(expected), "the output is {text:?}");
            Ok(status.code() == Some(exit_code))
        })
        .await
    };
    wait_for_report("admin usage", 0, "in 1 objects").await?;
    cluster.kill_nodes(4..8).await?;
    wait_for_report("admin at-risk", 2, "set 1 is not listed").await?;

    // These nodes forget the added set, and their 6 disks are too few to read the map.
    cluster.kill_nodes(0..4).await?;
    cluster.start_nodes(0..2).await?;
    wait_for_report("admin at-risk", 2, "sets that the configuration lacks are not listed").await?;
    wait_for_report("admin usage", 2, "added sets may not be counted").await
}

#[tokio::test]
async fn interrupted_expansion_resumes() -> Result<()> {
    let (mut cluster, client) = start_cluster_with(configure_one_set()).await?;
    // With 8 disks the first set can be read, but it cannot decide.
    for disk in ["node0/disk0", "node1/disk0", "node2/disk0", "node3/disk0"] {
        cluster.set_fault(disk, "--error-rate 1").await?;
    }
    let arguments = cluster.start_expansion(4).await?;
    let waiting = arguments.join(" ") + " --timeout=0s";
    wait_until("the added nodes report the cause", || async {
        let output = run_with_config(&cluster.config_path, &waiting).await?;
        Ok(String::from_utf8(output.stderr)?.contains("set 0 has"))
    })
    .await?;
    let other = "cluster expand --hosts other{1..4} --disks d{1..3}";
    assert_refused(&cluster.config_path, other, "expansion 1 in").await?;

    cluster.kill_nodes(4..8).await?;
    cluster.clear_fault("all").await?;
    cluster.wait_until_healthy().await?;
    client.put_object(BUCKET, "during", get_content()).await?;
    assert_eq!(list_keys(&client).await?, ["during"]);
    cluster.start_nodes(4..8).await?;
    cluster.run_command(&arguments.iter().map(String::as_str).collect::<Vec<_>>()).await?;
    let key = upload_master_to_set(&cluster, &client, 1).await?;
    client.delete_object(BUCKET, "during").await?;
    assert_eq!(client.delete_bucket(BUCKET).await.unwrap_err().get_code(), "BucketNotEmpty");
    assert_eq!(list_keys(&client).await?, [key]);
    Ok(())
}

#[tokio::test]
async fn join_waits_until_an_old_node_has_dropped_a_wrong_address() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set()).await?;
    let old_text = fs::read_to_string(&cluster.config_path)?;
    let node_path = cluster.config_path.with_file_name("node0.toml");
    fs::write(&node_path, &old_text)?;
    cluster.kill_nodes(0..4).await?;
    cluster.nodes[0].command[2] = format!("--config={}", node_path.display());
    cluster.start_nodes(0..4).await?;
    cluster.wait_until_healthy().await?;
    for node in 0..4 {
        cluster.set_fault(&format!("node{node}/disk0"), "--error-rate 1").await?;
    }
    let arguments = cluster.start_expansion(4).await?.join(" ");
    let reload_node = async |text: &str, reload_count| {
        fs::write(&node_path, text)?;
        cluster.send_signal(0, Signal::HUP);
        wait_until("node0 has reloaded its file", || async {
            Ok(cluster.nodes[0].read_log()?.matches("reloaded the").count() == reload_count)
        })
        .await
    };
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    let mut document: toml_edit::DocumentMut = fs::read_to_string(&cluster.config_path)?.parse()?;
    document["nodes"][7]["rpc_port"] = i64::from(silent_listener.local_addr()?.port()).into();
    reload_node(&document.to_string(), 1).await?;
    cluster.clear_fault("all").await?;
    wait_until("the added nodes report the cause", || async {
        let output =
            run_with_config(&cluster.config_path, &format!("{arguments} --timeout=0s")).await?;
        assert!(!output.status.success(), "the nodes have joined");
        Ok(String::from_utf8(output.stderr)?.contains("node0 cannot reach node7"))
    })
    .await?;

    reload_node(&old_text, 2).await?;
    cluster.run_command(&Vec::from_iter(arguments.split(' '))).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_node(4).await?;
    assert!(list_keys(&cluster.create_node_client(0)).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn expansion_survives_a_crash_of_all_nodes_after_its_decision() -> Result<()> {
    let (mut cluster, client) =
        start_cluster_with(configure_one_set().with_disks_per_node(6)).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    cluster.set_fault("all", "--sync-time 500ms").await?;
    let arguments = cluster.start_expansion(4).await?;
    wait_until("an added node has the decision", || async {
        let logs = cluster.nodes[4..].iter().flat_map(|node| node.read_log());
        Ok(String::from_iter(logs).contains("adopted a later map"))
    })
    .await?;
    cluster.kill_nodes(0..8).await?;
    cluster.start_nodes(0..8).await?;
    cluster.run_command(&arguments.iter().map(String::as_str).collect::<Vec<_>>()).await?;
    cluster.wait_until_healthy().await?;
    let key = upload_master_to_set(&cluster, &client, 3).await?;
    assert_eq!(list_keys(&client).await?, [key.as_str()]);

    // The added set has the bucket's settings, so the overwrite keeps the master as a version.
    client.put_version(BUCKET, &key, Content::new(2, KIB)).await?;
    assert_eq!(client.list_versions(BUCKET, 10).await?.len(), 2);
    Ok(())
}

/// The background tasks of an added node work on its own sets before those are in the map.
#[tokio::test]
async fn added_nodes_keep_running_while_a_cluster_of_two_sets_cannot_decide() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set().with_disks_per_node(6)).await?;
    let map = Config::load_file(&cluster.config_path)?.map;
    for disk in &map.get_members(SetId(0))[..4] {
        cluster.set_fault(&map.get_disk_name(*disk), "--error-rate 1").await?;
    }
    let arguments = cluster.start_expansion(4).await?;
    wait_until("the last added node has tried to join", || async {
        Ok(cluster.nodes[7].read_log()?.contains("waiting to join the cluster"))
    })
    .await?;
    cluster.clear_fault("all").await?;
    cluster.run_command(&arguments.iter().map(String::as_str).collect::<Vec<_>>()).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn node_of_a_competing_expansion_exits() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set()).await?;
    cluster.expand_cluster(4).await?;
    // The other operator's nodes have the same ids, and other names.
    let rename_node = |text: String, id| text.replace(&format!("node{id}"), &format!("other{id}"));
    let text = (4..8).fold(fs::read_to_string(&cluster.config_path)?, rename_node);
    let other_path = cluster.config_path.with_file_name("other.toml");
    fs::write(&other_path, text)?;
    let expected = "has other4 with 3 disks, but the stored map has node4";
    assert_refused(&other_path, "cluster check", expected).await?;
    cluster.kill_node(4).await?;
    assert_refused(&other_path, "server --node other4", expected).await?;
    cluster.start_node(4).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn disks_of_different_expansions_are_foreign_when_swapped() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set()).await?;
    cluster.expand_cluster(4).await?;
    cluster.wait_until_healthy().await?;
    let [first, second] = [1, 5].map(|index| &cluster.nodes[index].disks[0].path);
    renameat_with(CWD, first, CWD, second, RenameFlags::EXCHANGE)?;
    for restarted_nodes in [vec![], vec![1, 5]] {
        cluster.kill_nodes(restarted_nodes.clone()).await?;
        cluster.start_nodes(restarted_nodes).await?;
        for (node, owner) in [(1, 5), (5, 1)] {
            let expected = &format!("is labelled as node{owner}/disk0");
            wait_for_output(&cluster, "admin status", 1, expected).await?;
            let check = format!("cluster check --node node{node}");
            wait_for_output(&cluster, &check, 0, expected).await?;
        }
    }
    renameat_with(CWD, first, CWD, second, RenameFlags::EXCHANGE)?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn check_refuses_a_layout_that_is_no_extension() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set()).await?;
    for (arguments, expected) in [
        ("--hosts other{1..4} --disks d{1..2}", "not a multiple of the set size 12"),
        ("--hosts node{3..6} --disks d{1..3}", "duplicates nodes[3].name"),
    ] {
        assert_refused(&cluster.config_path, &format!("cluster expand {arguments}"), expected)
            .await?;
    }
    cluster.expand_cluster(4).await?;
    let (text, path) = (fs::read_to_string(&cluster.config_path)?, &cluster.config_path);
    let edited_path = path.with_file_name("edited.toml");
    for (old, new, expected) in [
        ("expansion = 1\n", "", "has 8 nodes, but the stored map has 4 nodes"),
        ("expansion = 1\n", "expansion = 2\n", "nodes[4].expansion = 2"),
        ("name = \"node1\"", "name = \"store1\"", "has store1 with 3 disks"),
        ("name = \"node5\"", "name = \"node5\"\nrack = \"b\"", "node5 with 3 disks in rack b"),
    ] {
        let edited = text.replace(old, new);
        fs::write(&edited_path, &edited)?;
        assert_refused(&edited_path, "cluster check --offline", expected).await?;
        // A workstation has none of the disks.
        fs::write(&edited_path, edited.replace("/disk", "/absent"))?;
        assert_refused(&edited_path, "cluster check", expected).await?;
    }
    Ok(())
}

#[tokio::test]
async fn masters_on_an_added_set_survive_the_loss_of_the_first_set() -> Result<()> {
    let (mut cluster, client) = start_cluster_with(configure_one_set()).await?;
    cluster.expand_cluster(4).await?;
    let key = upload_master_to_set(&cluster, &client, 1).await?;
    cluster.wipe_nodes(0..4).await?;

    let error = cluster.run_command(&["cluster", "format"]).await.unwrap_err();
    assert!(error.to_string().contains("the cluster holds data"), "{error}");
    let client = cluster.create_node_client(0);
    wait_until("a node without the map serves the master", || async {
        Ok(client.verify_object(BUCKET, &key, get_content()).await.map(|()| true)?)
    })
    .await?;
    cluster.run_command(&["admin", "reset-set", "0", "--omit-keys", "--accept-data-loss"]).await?;
    client.verify_object(BUCKET, &key, get_content()).await?;
    assert_eq!(list_keys(&client).await?, [key]);
    client.put_object(BUCKET, "after", get_content()).await?;
    Ok(())
}

#[tokio::test]
async fn disks_that_restart_during_a_reset_do_not_serve_without_the_forwards() -> Result<()> {
    let (mut cluster, client) = start_cluster_with(configure_one_set()).await?;
    cluster.expand_cluster(4).await?;
    let key = upload_master_to_set(&cluster, &client, 1).await?;
    cluster.wipe_nodes(0..4).await?;
    wait_for_disks(&cluster, "blank", 12).await?;
    // Each step of the reset waits for node 0.
    for disk in &cluster.nodes[0].disks {
        cluster.set_fault(&disk.id, "--sync-time 1s").await?;
    }

    let reset_set =
        || cluster.try_command(&["admin", "reset-set", "0", "--omit-keys", "--accept-data-loss"]);
    let (other_disks, has_reset_ended) = (&cluster.list_disks()[3..12], Cell::new(false));
    let is_formatted = |disk: &&Disk| disk.path.join("label").exists();
    let restart_nodes = async {
        let is_settled =
            || async { Ok(has_reset_ended.get() || other_disks.iter().all(is_formatted)) };
        wait_until("the reset has formatted the disks or failed", is_settled).await?;
        cluster.kill_nodes(1..4).await?;
        cluster.start_nodes(1..4).await?;
        cluster.wipe_nodes(0..1).await
    };
    futures::try_join!(reset_set().inspect(|_| has_reset_ended.set(true)), restart_nodes)?;

    wait_until("the set serves", || async {
        reset_set().await?;
        list_keys(&client).await.map(|_| true)
    })
    .await?;
    cluster.wait_until_healthy().await?;
    Ok(cluster.create_node_client(1).verify_object(BUCKET, &key, get_content()).await?)
}

/// No set has a quorum, so only the surviving disks know of the expansion.
#[tokio::test]
async fn reset_learns_of_added_sets_from_surviving_disks() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set()).await?;
    let old_path = cluster.config_path.with_file_name("old.toml");
    fs::copy(&cluster.config_path, &old_path)?;
    cluster.expand_cluster(4).await?;
    cluster.kill_nodes(0..8).await?;
    cluster.wipe_nodes(0..2).await?;
    cluster.start_nodes(2..4).await?;
    wait_for_disks(&cluster, "blank", 6).await?;
    wait_for_disks(&cluster, "catching_up", 6).await?;
    assert_refused(
        &old_path,
        "admin reset-set 0 --accept-data-loss",
        "needs set 1 to accept writes",
    )
    .await?;

    cluster.kill_nodes(0..4).await?;
    cluster.wipe_nodes(4..6).await?;
    cluster.start_nodes((0..4).chain(6..8)).await?;
    for set in ["0", "1"] {
        let command = ["admin", "reset-set", set, "--accept-data-loss"];
        let reset_set = || async { cluster.run_command(&command).await.map(|_| true) };
        wait_until("the set is reset", reset_set).await?;
    }
    cluster.wait_until_healthy().await?;
    upload_master_to_set(&cluster, &cluster.create_node_client(4), 1).await.map(drop)
}
