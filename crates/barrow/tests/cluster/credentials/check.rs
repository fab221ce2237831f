//! `barrow cluster check` against what a start and a reload do with the same files.

use std::fs;
use std::net::TcpListener;

use barrow_config::Config;

use super::*;

/// The check and the start of the stopped last node must both fail with `expected`.
async fn expect_refusal(cluster: &Cluster, expected: &str) -> Result<()> {
    for arguments in ["check", "check --offline", "check --offline --node node5"] {
        expect_failure(cluster, arguments, expected).await?;
    }
    expect_command_failure(cluster, "server --node node5", expected).await
}

#[tokio::test]
async fn check_refuses_each_file_with_which_a_node_does_not_start() -> Result<()> {
    let (cluster, _) = start_tls_cluster().await?;
    cluster.stop_node(LAST_NODE).await?;
    run_command(&cluster, "check").await?;
    let text = fs::read_to_string(&cluster.config_path)?;
    let set_audit_file = |path: &str| text.replace("[s3]", &format!("[s3]\naudit_file = '{path}'"));
    let add_rack = text.replace("\nhost = ", "\nrack = 'a'\nhost = ");
    let address = "listen_address = \"127.0.0.1\"";
    for (name, content, expected) in [
        ("cluster.toml", Some(set_audit_file("absent/audit.jsonl")), "s3.audit_file"),
        ("cluster.toml", Some(set_audit_file("tls")), "Is a directory"),
        (
            "cluster.toml",
            Some(text.replace(address, "listen_address = '192.0.2.1'")),
            "listen_address",
        ),
        ("cluster.toml", Some(add_rack.clone()), "in rack a"),
        ("secrets/cluster.key", None, "cluster.secret"),
        ("secrets/admin.key", Some("short".to_owned()), "access_keys[0].secret"),
        ("tls/ca.crt", None, "tls.ca_certificate"),
        ("tls/nodes/node5.crt", None, "node5.crt"),
        ("tls/nodes/node5.key", Some(String::new()), "no PEM unencrypted private key"),
        (
            "tls/nodes/node5.key",
            Some("-----BEGIN PRIVATE KEY----- c2Vj -----END PRIVATE KEY-----".into()),
            "a line of its own",
        ),
    ] {
        let path = cluster.config_path.with_file_name(name);
        let original = fs::read(&path)?;
        content.map_or_else(|| fs::remove_file(&path), |content| fs::write(&path, content))?;
        expect_refusal(&cluster, expected).await?;
        fs::write(&path, original)?;
    }

    let port = Config::load_file(&cluster.config_path)?.nodes[LAST_NODE].rpc_port;
    let listener = TcpListener::bind(("127.0.0.1", port))?;
    expect_refusal(&cluster, "Address already in use").await?;
    drop(listener);

    for content in [add_rack, set_audit_file("absent/audit.jsonl")] {
        fs::write(&cluster.config_path, content)?;
        let log = reload_node(&cluster, 0).await?;
        assert!(log.contains("would not start") && log.contains("is_complete=false"), "{log}");
    }

    fs::write(&cluster.config_path, set_audit_file("audit.jsonl"))?;
    run_command(&cluster, "check").await?;
    assert!(!cluster.config_path.with_file_name("audit.jsonl").exists());

    // The command itself fails if the certificate expires before it has verified it.
    cluster
        .try_command(&["cluster", "issue-certificates", "--nodes=node5", "--validity=1s"])
        .await?;
    let has_expired =
        || async { expect_failure(&cluster, "check", "expired").await.map(|()| true) };
    wait_until("the certificate has expired", has_expired).await?;
    expect_refusal(&cluster, "expired").await
}

#[tokio::test]
async fn files_that_windows_saved_work_and_a_workstation_needs_no_node_files() -> Result<()> {
    let (mut cluster, _) = start_tls_cluster().await?;
    let node_files = ["secrets/cluster.key", "tls/nodes/node5.crt", "tls/nodes/node5.key"];
    let workstation_files = ["cluster.toml", "secrets/admin.key", "tls/ca.crt"];
    for name in node_files.into_iter().chain(workstation_files) {
        let path = cluster.config_path.with_file_name(name);
        fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path)?.replace('\n', "\r\n")))?;
    }
    run_command(&cluster, "check").await?;
    restart_last_node(&cluster).await?;
    cluster.wait_until_healthy().await?;

    let directory = cluster.get_directory().join("workstation");
    for name in workstation_files {
        fs::create_dir_all(directory.join(name).parent().unwrap())?;
        fs::copy(cluster.config_path.with_file_name(name), directory.join(name))?;
    }
    cluster.config_path = directory.join("cluster.toml");
    run_command(&cluster, "check").await?;
    expect_failure(&cluster, "check --node node0", "cluster.secret").await
}

#[tokio::test]
async fn near_miss_fails_the_check_but_a_node_still_starts() -> Result<()> {
    let (cluster, _) = start_tls_cluster().await?;
    let text = fs::read_to_string(&cluster.config_path)?;
    let rights = "admin = true\nbuckets = { Masters = ['read'] }";
    fs::write(&cluster.config_path, text.replace("admin = true", rights))?;
    expect_failure(&cluster, "check", "\"Masters\": matches no bucket").await?;
    cluster.stop_node(LAST_NODE).await?;
    cluster.start_node(LAST_NODE).await?;
    let node = &cluster.nodes[LAST_NODE];
    let is_logged = || async { Ok(node.read_log()?.contains("matches no bucket")) };
    wait_until("the node has logged the near miss", is_logged).await
}

#[tokio::test]
async fn misspelled_rack_is_refused_only_until_it_is_stored() -> Result<()> {
    let (cluster, _) = start_tls_cluster().await?;
    let nodes = 0..cluster.nodes.len();
    cluster.kill_nodes(nodes.clone()).await?;
    cluster.list_disks().iter().try_for_each(|disk| disk.wipe_files())?;
    crate::state_file::list_state_files(&cluster)?.iter().try_for_each(fs::remove_file)?;
    let mut text = fs::read_to_string(&cluster.config_path)?;
    for (index, rack) in ["a", "A", "b", "c", "d", "e"].iter().enumerate() {
        let line = format!("name = \"node{index}\"");
        text = text.replace(&line, &format!("{line}\nrack = '{rack}'"));
    }
    fs::write(&cluster.config_path, &text)?;
    let cause = "nodes[1].rack = \"A\": differs only in spelling from nodes[0].rack";
    expect_failure(&cluster, "check --offline", cause).await?;
    cluster.start_nodes(nodes).await?;
    expect_failure(&cluster, "format", cause).await?;

    // An earlier release did not refuse this layout. Here the command reads another file than the nodes.
    fs::write(&cluster.config_path, text.replace("rack = 'A'", "rack = 'f'"))?;
    run_command(&cluster, "format").await?;
    fs::write(&cluster.config_path, &text)?;
    for arguments in [&["cluster", "check"][..], &["cluster", "check", "--offline"]] {
        let output = cluster.run_command(arguments).await?;
        assert!(output.contains("one rack down, a set loses up to 4"), "{output}");
    }
    Ok(())
}
