//! The commands and endpoints that operators use.

use std::fs;

use anyhow::Result;
use barrow_client::{BodyFault, Content, Method, Request};
use barrow_testkit::{Cluster, ClusterBuilder, Signal, wait_until};
use tokio_util::sync::CancellationToken;

use crate::{BUCKET, MIB, configure_cluster, start_cluster_with};

const RENDER_SECRET: &str = "the secret of the render machines";

/// One node may be down without stopping writes.
fn configure_small_cluster() -> ClusterBuilder {
    configure_cluster().with_nodes(4).with_disks_per_node(3)
}

/// Returns the exit status and both outputs of `barrow COMMAND`.
pub async fn run_command(cluster: &Cluster, command: &str) -> Result<(i32, String)> {
    let output = cluster.try_command(&Vec::from_iter(command.split(' '))).await?;
    let text = String::from_utf8([output.stdout, output.stderr].concat())?;
    Ok((output.status.code().unwrap_or(-1), text))
}

pub async fn wait_for_output(
    cluster: &Cluster,
    command: &str,
    exit_code: i32,
    expected: &str,
) -> Result<()> {
    wait_until(&format!("{command} prints {expected:?}"), || async {
        let (actual_code, text) = run_command(cluster, command).await?;
        anyhow::ensure!(
            actual_code == exit_code && text.contains(expected),
            "{actual_code}: {text}"
        );
        Ok(true)
    })
    .await
}

async fn wait_for_log(cluster: &Cluster, expected: &str) -> Result<()> {
    wait_until(expected, || async { Ok(cluster.nodes[0].read_log()?.contains(expected)) }).await
}

#[tokio::test]
async fn admin_commands_report_each_level_of_health_over_tls() -> Result<()> {
    let (cluster, client) =
        start_cluster_with(configure_small_cluster().with_argument("--tls")).await?;
    client.put_object(BUCKET, "reel\u{1b}1", Content::new(1, MIB)).await?;
    let upload = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&upload, 1, Content::new(2, MIB)).await?;
    for (command, expected) in [
        ("admin repair --wait", "1 with 12 live holders"),
        ("admin scrub --wait", "0 corrupt shards"),
        ("admin inspect masters/reel\u{1b}1", "Holders  12 of 12"),
        ("admin verify s3://masters/reel\u{1b}1", "at least 12 intact shards"),
        ("admin uploads", "masters/open"),
        ("cluster format", "already formatted"),
    ] {
        wait_for_output(&cluster, command, 0, expected).await?;
    }
    wait_for_output(&cluster, "admin inspect masters/absent", 2, "does not exist").await?;

    cluster.kill_node(0).await?;
    wait_for_output(&cluster, "admin status", 1, "node0: down").await?;
    wait_for_output(&cluster, "admin status --json", 1, r#""degraded_objects": 1"#).await?;
    cluster.kill_node(1).await?;
    wait_for_output(&cluster, "admin status", 2, r"masters/reel\u{1b}1: 6 live holders").await?;
    let health_request = Request::new(Method::GET, "/_barrow/health");
    cluster.create_node_client(3).send(&health_request).await?;
    cluster.kill_node(2).await?;
    // The last reply of node 2 counts for 250 ms after node 3 has read it.
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    let error = cluster.create_node_client(3).send(&health_request).await.unwrap_err();
    assert_eq!(error.get_code(), "ServiceUnavailable");
    cluster.kill_node(3).await?;
    wait_for_output(&cluster, "admin status --json", 2, r#""health": "unknown""#).await
}

#[tokio::test]
async fn repair_waits_for_a_disk_that_was_just_replaced() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_small_cluster()).await?;
    client.put_object(BUCKET, "reel", Content::new(1, MIB)).await?;
    cluster.kill_node(1).await?;
    cluster.nodes[1].disks[0].wipe_files()?;
    cluster.start_node(1).await?;
    let output = cluster.run_command(&["admin", "repair", "--wait"]).await?;
    assert!(output.contains("1 with 12 live holders"), "{output}");
    Ok(())
}

#[tokio::test]
async fn sigterm_lets_a_request_in_progress_finish() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_small_cluster()).await?;
    let (content, resume) = (Content::new(1, 4 * MIB), CancellationToken::new());
    let request = Request::for_object(Method::PUT, BUCKET, "slow")
        .with_body(content)
        .with_body_fault(BodyFault::Pause { offset: MIB, resume: resume.clone() });
    let client = cluster.create_node_client(0);
    let upload = tokio::spawn(async move { client.send(&request).await });
    wait_until("the request has a permit", || async {
        let metrics = cluster.get_node_metrics(0).await?;
        Ok(metrics.sum_values("barrow_admission_permits_in_use_peak") > 0.0)
    })
    .await?;
    cluster.send_signal(0, Signal::TERM);
    let health_request = Request::new(Method::GET, "/_barrow/health");
    wait_until("new connections are refused", || async {
        Ok(cluster.create_node_client(0).send(&health_request).await.is_err())
    })
    .await?;
    resume.cancel();
    upload.await??;
    wait_for_log(&cluster, "stopped after draining").await?;
    Ok(cluster.create_node_client(1).verify_object(BUCKET, "slow", content).await?)
}

#[tokio::test]
async fn sighup_adds_and_revokes_keys_and_ignores_an_invalid_file() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_small_cluster()).await?;
    let client = cluster.create_node_client(0).with_options(|options| {
        options.credentials.access_key = "render".to_owned();
        options.credentials.secret_key = RENDER_SECRET.to_owned();
    })?;
    let original = fs::read_to_string(&cluster.config_path)?;
    let reload_config = async |addition: &str, expected_message| {
        fs::write(&cluster.config_path, original.clone() + addition)?;
        cluster.send_signal(0, Signal::HUP);
        wait_for_log(&cluster, expected_message).await
    };
    fs::write(cluster.config_path.with_file_name("render.key"), RENDER_SECRET)?;
    let entry =
        "[[access_keys]]\nid = 'render'\nsecret.file = 'render.key'\nbuckets.masters = ['write']";
    reload_config(entry, "key_count=2").await?;
    client.put_object(BUCKET, "first", Content::new(1, 10)).await?;
    let admin_call = Request::new(Method::POST, "/_barrow/admin/status");
    assert_eq!(client.send(&admin_call).await.unwrap_err().get_code(), "AccessDenied");

    reload_config("[[access_keys]]", "kept the previous access keys").await?;
    client.put_object(BUCKET, "second", Content::new(2, 10)).await?;

    reload_config("", "key_count=1").await?;
    let error = client.put_object(BUCKET, "third", Content::new(3, 10)).await.unwrap_err();
    assert_eq!(error.get_code(), "InvalidAccessKeyId");
    let log = cluster.nodes[0].read_log()?;
    assert!(!log.contains(RENDER_SECRET) && !log.contains(&cluster.credentials.secret_key));
    Ok(())
}

#[tokio::test]
async fn invalid_or_disabled_faults_are_refused() -> Result<()> {
    let cluster = configure_small_cluster().with_setting("faults.enabled", false).start().await?;
    for (options, expected) in [
        ("--disk all --stall", "faults.enabled"),
        ("--disk node9/disk0 --stall", "no such disk"),
        ("--disk all --error-rate 3", "error_rate 3"),
    ] {
        let (exit_code, text) = run_command(&cluster, &format!("fault set {options}")).await?;
        assert!(exit_code == 2 && text.contains(expected), "{exit_code}: {text}");
    }
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn a_changed_layout_is_refused_without_changing_any_file() -> Result<()> {
    let (cluster, client) = start_cluster_with(configure_small_cluster()).await?;
    let content = Content::new(1, MIB);
    client.put_object(BUCKET, "reel", content).await?;
    cluster.kill_nodes(0..4).await?;
    let read_files = || -> Result<Vec<_>> {
        let files = cluster.nodes[0].disks.iter().flat_map(|disk| disk.list_files());
        files.map(|(path, _)| Ok((fs::read(&path)?, path))).collect()
    };
    let original_files = read_files()?;

    let original = fs::read_to_string(&cluster.config_path)?;
    let added_disks = (0..4).fold(original.clone(), |text, node| {
        let additions = [3, 4, 5].map(|disk| format!(r#", "node{node}/disk{disk}""#)).concat();
        text.replacen(r#"disk2"]"#, &format!(r#"disk2"{additions}]"#), 1)
    });
    fs::write(&cluster.config_path, added_disks)?;
    let expected = "has node0 with 6 disks, but the stored map has node0 with 3 disks";
    wait_for_output(&cluster, "server --node node0", 2, expected).await?;
    assert!(read_files()? == original_files);

    fs::write(&cluster.config_path, original)?;
    cluster.start_nodes(0..4).await?;
    cluster.wait_until_healthy().await?;
    Ok(client.verify_object(BUCKET, "reel", content).await?)
}

#[tokio::test]
async fn a_node_without_faults_enabled_refuses_those_that_another_node_forwards() -> Result<()> {
    let mut cluster = configure_small_cluster().start().await?;
    let mut document: toml_edit::DocumentMut = fs::read_to_string(&cluster.config_path)?.parse()?;
    document["faults"]["enabled"] = toml_edit::value(false);
    let path = cluster.config_path.with_file_name("protected.toml");
    fs::write(&path, document.to_string())?;
    let arguments = cluster.nodes[2].command.iter_mut().filter(|it| it.starts_with("--config="));
    arguments.for_each(|argument| *argument = format!("--config={}", path.display()));
    cluster.kill_node(2).await?;
    cluster.start_node(2).await?;

    // The command uses the node that answers first, which is usually another one.
    for _ in 0..5 {
        let (exit_code, text) =
            run_command(&cluster, "fault set --disk node2/disk0 --stall").await?;
        assert!(exit_code != 0 && text.contains("faults.enabled"), "{exit_code}: {text}");
    }
    Ok(())
}
