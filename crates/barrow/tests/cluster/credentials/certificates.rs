//! Issuing, renewing and reloading certificates.

use std::fs;

use barrow_client::ClientOptions;

use super::*;

const DAY_SECONDS: f64 = 86_400.0;

/// Returns the whole days for which the certificate of `kind` that node 0 uses stays valid.
async fn get_remaining_days(cluster: &Cluster, kind: &str) -> Result<f64> {
    let series = format!("barrow_certificate_expiry_timestamp_seconds{{certificate=\"{kind}\"}}");
    let expiry = cluster.get_node_metrics(0).await?.sum_values(&series);
    Ok(((expiry - jiff::Timestamp::now().as_second() as f64) / DAY_SECONDS).round())
}

#[tokio::test]
async fn renewal_fails_no_request_and_reaches_clients_and_peers() -> Result<()> {
    let (cluster, _) = start_tls_cluster().await?;
    let old_authority = cluster.get_directory().join("old.crt");
    fs::copy(cluster.ca_certificate.as_ref().unwrap(), &old_authority)?;
    let options = cluster.get_client_options([0]);
    let create_old_client = || {
        Client::new(ClientOptions {
            ca_certificate: Some(old_authority.clone()),
            max_attempts: 1,
            ..options.clone()
        })
    };
    run_under_load(&cluster, async {
        run_command(&cluster, "renew-authority --validity 100d").await?;
        run_command(&cluster, "issue-certificates --validity 20d").await?;
        reload_nodes(&cluster, 0..2).await?;
        restart_last_node(&cluster).await?;
        reload_nodes(&cluster, 2..LAST_NODE).await?;
        assert_eq!(get_remaining_days(&cluster, "node").await?, 20.0);
        assert_eq!(get_remaining_days(&cluster, "authority").await?, 100.0);
        assert!(cluster.nodes[0].read_log()?.contains("the node's certificate is valid until"));
        create_old_client()?.put_object(BUCKET, "key", "content").await?;

        run_command(&cluster, "renew-authority --new-key --validity 200d").await?;
        reload_nodes(&cluster, 0..1).await?;
        let status = cluster.get_status().await?;
        assert_eq!(status["configuration"]["differences"][0]["section"], "tls.ca_certificate");
        assert_eq!(get_remaining_days(&cluster, "authority").await?, 100.0);
        reload_nodes(&cluster, 1..NODE_COUNT).await?;
        run_command(&cluster, "issue-certificates").await?;
        reload_nodes(&cluster, 1..NODE_COUNT).await?;
        expect_failure(&cluster, "renew-authority --remove-old", "still needed: node0").await?;
        reload_nodes(&cluster, 0..1).await?;
        run_command(&cluster, "renew-authority --remove-old").await?;
        reload_nodes(&cluster, 0..LAST_NODE).await?;
        restart_last_node(&cluster).await
    })
    .await?;
    assert_eq!(get_remaining_days(&cluster, "authority").await?, 200.0);
    let error = create_old_client()?.put_object(BUCKET, "key", "content").await.unwrap_err();
    assert!(error.to_string().contains("UnknownIssuer"), "{error}");
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn names_are_added_removed_and_follow_a_changed_host() -> Result<()> {
    let (cluster, _) = start_tls_cluster().await?;
    let endpoint = cluster.nodes[0].endpoint.replace("127.0.0.1", "localhost").parse()?;
    let options = ClientOptions {
        endpoints: vec![endpoint],
        max_attempts: 1,
        ..cluster.get_client_options([0])
    };
    let put_by_name =
        async || Client::new(options.clone())?.put_object(BUCKET, "key", "content").await;
    put_by_name().await?;
    let arguments =
        "issue-certificates --add-names S3.example,*.s3.example --remove-names localhost";
    run_command(&cluster, arguments).await?;
    reload_nodes(&cluster, 0..1).await?;
    assert!(put_by_name().await.unwrap_err().to_string().contains("not valid for name"));

    let text = fs::read_to_string(&cluster.config_path)?;
    fs::write(&cluster.config_path, text.replacen("host = \"127.0.0.1", "host = \"localhost", 1))?;
    expect_failure(&cluster, "check", "not valid for name \"localhost\"").await?;
    fs::remove_file(cluster.config_path.with_file_name("tls/nodes/node1.crt"))?;
    let output = run_command(&cluster, "issue-certificates --nodes node{0..1}").await?;
    assert!(
        output.contains("node0.crt: localhost, *.s3.example, 127.0.0.1, s3.example\n"),
        "{output}"
    );
    assert!(output.contains("node1.crt: 127.0.0.1, *.s3.example, s3.example\n"), "{output}");
    assert!(!output.contains("node2"), "{output}");
    run_command(&cluster, "check").await?;
    let log = reload_node(&cluster, 0).await?;
    assert!(log.contains("is_complete=true") && !log.contains("need a restart"), "{log}");
    put_by_name().await?;

    for (arguments, expected) in [
        ("--nodes node9", "has no node \"node9\""),
        ("--add-names https://s3.example", "is not a host name"),
        ("--validity 0s", "--validity 0s: must be between"),
    ] {
        expect_failure(&cluster, &format!("issue-certificates {arguments}"), expected).await?;
    }
    Ok(())
}

#[tokio::test]
async fn bad_file_keeps_the_previous_certificate_but_not_the_previous_keys() -> Result<()> {
    let (cluster, _) = start_tls_cluster().await?;
    let entry = "\n[[access_keys]]\nid = 'second'\nsecret.file = 'secrets/admin.key'\n";
    fs::write(&cluster.config_path, fs::read_to_string(&cluster.config_path)? + entry)?;
    let get_failure_flag = async || {
        anyhow::Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_config_reload_failed"))
    };
    let read_file = |name| fs::read(cluster.config_path.with_file_name(format!("tls/{name}")));
    for (name, content, expected) in [
        ("nodes/node0.crt", Vec::new(), "no PEM certificate"),
        ("nodes/node0.crt", read_file("nodes/node0.crt")?[..200].to_vec(), "tls.certificate"),
        ("nodes/node0.key", read_file("nodes/node1.key")?, "tls.private_key"),
        ("ca.crt", read_file("nodes/node1.crt")?, "UnknownIssuer"),
    ] {
        let (path, original) =
            (cluster.config_path.with_file_name("tls").join(name), read_file(name)?);
        fs::write(&path, content)?;
        let log = reload_node(&cluster, 0).await?;
        fs::write(&path, original)?;
        for expected in ["kept the previous certificate", expected, "key_count=2"] {
            assert!(log.contains(expected), "{expected}: {log}");
        }
        assert_eq!(get_failure_flag().await?, 1.0);
        cluster.create_node_client(0).put_object(BUCKET, "key", Content::new(1, 96 * KIB)).await?;
    }
    reload_nodes(&cluster, 0..1).await?;
    assert_eq!(get_failure_flag().await?, 0.0);
    Ok(())
}

#[tokio::test]
async fn old_authority_stays_while_an_rpc_port_has_its_certificate() -> Result<()> {
    let builder = configure_cluster().with_nodes(NODE_COUNT).with_argument("--tls");
    let cluster = builder.with_disks_per_node(2).with_setting("tls.s3", false).start().await?;
    run_command(&cluster, "renew-authority --new-key").await?;
    reload_nodes(&cluster, 0..NODE_COUNT).await?;
    run_command(&cluster, "issue-certificates").await?;
    reload_nodes(&cluster, 1..NODE_COUNT).await?;
    expect_failure(&cluster, "renew-authority --remove-old", "still needed: node0").await?;
    reload_nodes(&cluster, 0..1).await?;
    run_command(&cluster, "renew-authority --remove-old").await.map(drop)
}
