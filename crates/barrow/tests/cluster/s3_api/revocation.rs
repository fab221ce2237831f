//! `barrow admin revoke-key`. Every node keeps the revoked key in its configuration file.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use barrow_client::{Client, Content, Method, Request};
use barrow_signature::{CanonicalRequest, Signer, format_timestamp};
use barrow_testkit::{Cluster, Network, Signal, wait_until};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::access::add_key_with_rights;
use super::audit_log::{read_logs, wait_for_line};
use super::privileges::build_copy;
use super::wire::{CONTINUE, RawConnection, sign_head};
use super::{build_request, get_code, start_small_cluster};
use crate::{
    BUCKET, MIB, configure_cluster, repeat_until_conclusive, start_cluster, start_cluster_with,
};

pub const KEY_ID: &str = "leaked";
const SECRET: &str = "the-secret-of-the-leaked-key";
const REFUSAL: &str = "InvalidAccessKeyId";

/// Adds [`KEY_ID`] as a second admin key.
pub async fn add_key(cluster: &Cluster) -> Result<()> {
    fs::write(cluster.config_path.with_file_name("leaked.secret"), SECRET)?;
    let entry =
        "\n[[access_keys]]\nid = 'leaked'\nsecret = { file = 'leaked.secret' }\nadmin = true";
    fs::write(&cluster.config_path, fs::read_to_string(&cluster.config_path)? + entry)?;
    for index in cluster.list_running_nodes() {
        cluster.send_signal(index, Signal::HUP);
        let client = create_key_client(cluster, index)?;
        let is_loaded = || async { Ok(client.create_bucket(BUCKET).await.is_ok()) };
        wait_until("the node has loaded the key", is_loaded).await?;
    }
    Ok(())
}

pub fn create_key_client(cluster: &Cluster, index: usize) -> Result<Client> {
    Ok(cluster.create_node_client(index).with_options(|options| {
        options.credentials.access_key = KEY_ID.into();
        options.credentials.secret_key = SECRET.into();
    })?)
}

/// Returns a presigned GET of `object_key` from node 0.
pub fn presign_request(key_id: &str, secret: &str, object_key: &str) -> Result<String> {
    let (path, now) =
        (format!("/{BUCKET}/{object_key}"), SystemTime::now() - Duration::from_secs(1));
    let signer = Signer::new(secret, "us-east-1", now);
    let query = format!(
        "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={key_id}%2F{}&X-Amz-Date={}\
         &X-Amz-Expires=3600&X-Amz-SignedHeaders=host",
        signer.get_scope().replace('/', "%2F"),
        format_timestamp(now)
    );
    let signature = signer.sign_request(&CanonicalRequest {
        method: &Method::GET,
        path: &path,
        query: &query,
        headers: &[("host".parse()?, "localhost".parse()?)].into_iter().collect(),
        signed_headers: "host",
        payload_hash: "UNSIGNED-PAYLOAD",
    });
    Ok(format!(
        "GET {path}?{query}&X-Amz-Signature={signature} HTTP/1.1\r\nhost: localhost\r\n\r\n"
    ))
}

async fn get_command_error(cluster: &Cluster, arguments: &[&str]) -> Result<String> {
    let output = cluster.try_command(arguments).await?;
    assert!(!output.status.success(), "{output:?}");
    Ok(String::from_utf8(output.stderr)?)
}

/// Returns the name of a new object in each of two sets.
async fn put_object_in_each_set(cluster: &Cluster) -> Result<[String; 2]> {
    let mut keys = [String::new(), String::new()];
    for key in (0..).map(|number| format!("object{number}")) {
        cluster.create_client().put_object(BUCKET, &key, "content").await?;
        let set = cluster.inspect_object(BUCKET, &key).await?["set"].as_u64().unwrap();
        keys[set as usize] = key;
        if !keys.iter().any(String::is_empty) {
            break;
        }
    }
    Ok(keys)
}

async fn list_nodes_of_set(cluster: &Cluster, set: usize) -> Result<Vec<usize>> {
    let disks = cluster.get_status().await?["sets"][set]["disks"].take();
    let get_node = |id: &serde_json::Value| Ok(cluster.find_disk(id.as_str().unwrap())?.node_index);
    disks.as_array().unwrap().iter().map(get_node).collect()
}

#[tokio::test]
async fn revocation_holds_on_nodes_that_were_down_paused_or_cut_off() -> Result<()> {
    let (mut cluster, admin) = start_cluster().await?;
    admin.put_object(BUCKET, "object", "content").await?;
    add_key(&cluster).await?;
    let network = Network::install_relays(&mut cluster).await?;
    let clients: Vec<_> =
        (0..12).map(|index| create_key_client(&cluster, index)).collect::<Result<_>>()?;
    for client in &clients {
        client.get_object(BUCKET, "object").await?;
    }
    let url = presign_request(KEY_ID, SECRET, "object")?;
    RawConnection::open(&cluster, &url).await?.expect_response("200 OK").await?;

    cluster.pause_node(0);
    cluster.kill_node(10).await?;
    network.isolate_nodes(11..12);
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;

    let mut connection = RawConnection::open(&cluster, &url).await?;
    cluster.resume_node(0);
    connection.expect_response(REFUSAL).await?;
    let (deletion, ()) = tokio::join!(clients[11].delete_object(BUCKET, "object"), async {
        let is_isolated = || async {
            Ok(cluster.get_node_metrics(11).await?.sum_values("barrow_node_isolated") == 1.0)
        };
        wait_until("the deletion waits on an isolated node", is_isolated).await.unwrap();
        network.set_blocked_links([]);
    });
    assert!(deletion.is_err());
    cluster.start_node(10).await?;
    cluster.create_node_client(11).send(&Request::new(Method::GET, "/_barrow/health")).await?;
    for (index, client) in clients.iter().enumerate() {
        let code = match index % 4 {
            0 => get_code(client.send(&Request::new(Method::GET, "/")).await),
            1 => get_code(client.put_object(BUCKET, "object", "other").await),
            2 => get_code(client.delete_object(BUCKET, "object").await),
            _ => get_code(client.send(&Request::new(Method::GET, "/_barrow/admin/node")).await),
        };
        assert_eq!(code, REFUSAL, "node {index}");
    }
    assert_eq!(admin.get_object(BUCKET, "object").await?, "content");

    cluster.wait_until_healthy().await?;
    let report = cluster.run_command(&["admin", "status"]).await?;
    assert!(report.contains("still configured") && report.contains("leaked: node0, "), "{report}");
    Ok(())
}

#[tokio::test]
async fn eight_restarted_disks_of_any_set_serve_valid_keys_and_refuse_the_revoked() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_cluster().with_nodes(24)).await?;
    add_key(&cluster).await?;
    let keys = put_object_in_each_set(&cluster).await?;
    let nodes = [list_nodes_of_set(&cluster, 0).await?, list_nodes_of_set(&cluster, 1).await?];

    cluster.kill_nodes(nodes[0][..4].to_vec()).await?;
    let error = get_command_error(&cluster, &["admin", "revoke-key", KEY_ID]).await?;
    assert!(error.contains("may still work") && error.contains("usable disks"), "{error}");
    cluster.start_nodes(nodes[0][..4].to_vec()).await?;
    cluster.wait_until_healthy().await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;

    for (key, nodes) in keys.iter().zip(&nodes) {
        cluster.kill_nodes(cluster.list_running_nodes()).await?;
        cluster.start_nodes(nodes[..8].to_vec()).await?;
        let client = cluster.create_node_client(nodes[0]);
        let is_served = || async { Ok(client.get_object(BUCKET, key).await? == "content") };
        wait_until("8 disks serve the object", is_served).await?;
        let result = create_key_client(&cluster, nodes[1])?.get_object(BUCKET, key).await;
        assert_eq!(get_code(result), REFUSAL);
    }
    Ok(())
}

#[tokio::test]
async fn revoked_key_gets_no_status_from_a_node_that_has_missed_the_revocation() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    add_key(&cluster).await?;
    cluster.kill_node(11).await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    cluster.kill_nodes(0..11).await?;
    cluster.start_nodes([11]).await?;
    let client =
        create_key_client(&cluster, 11)?.with_options(|options| options.max_attempts = 1)?;
    for call in ["status", "can-stop", "uploads", "node", "layout"] {
        let request = Request::new(Method::GET, format!("/_barrow/admin/{call}"));
        assert_eq!(get_code(client.send(&request).await), "ServiceUnavailable", "{call}");
    }
    // The command has the secrets of both admin keys.
    assert_ne!(cluster.get_status().await?["health"], "healthy");
    Ok(())
}

#[tokio::test]
async fn survivors_of_a_lost_set_refuse_a_reset_by_the_revoked_key() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    add_key(&cluster).await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    cluster.kill_nodes(0..12).await?;
    cluster.list_disks()[..5].iter().try_for_each(|disk| disk.wipe_files())?;
    cluster.start_nodes(0..12).await?;
    wait_until("all disks are open", || async {
        let status = cluster.get_status().await?;
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        Ok(nodes.all(|node| {
            ["blank", "catching_up"].map(|it| json!(it)).contains(&node["disks"][0]["state"])
        }))
    })
    .await?;
    cluster.kill_node(1).await?;
    cluster.start_node(1).await?;
    let reset = Request::new(Method::POST, "/_barrow/admin/reset-set").with_body(r#"{"set":0}"#);
    assert_eq!(get_code(create_key_client(&cluster, 1)?.send(&reset).await), REFUSAL);
    Ok(())
}

#[tokio::test]
async fn set_that_lost_every_disk_learns_the_revocations_again() -> Result<()> {
    let (cluster, _) = start_cluster_with(configure_cluster().with_nodes(24)).await?;
    add_key(&cluster).await?;
    let [_, key] = put_object_in_each_set(&cluster).await?;
    let nodes = list_nodes_of_set(&cluster, 1).await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    cluster.kill_nodes(nodes.clone()).await?;
    nodes.iter().try_for_each(|&index| cluster.nodes[index].disks[0].wipe_files())?;
    cluster.start_nodes(nodes.clone()).await?;
    let reset = ["admin", "reset-set", "1", "--omit-keys", "--accept-data-loss"];
    wait_until("the set is reset", || async { cluster.run_command(&reset).await.map(|_| true) })
        .await?;

    // After a restart, a node that gets only this request knows only what that set stores.
    wait_until("the set has the revocation", || async {
        cluster.kill_node(nodes[0]).await?;
        cluster.start_node(nodes[0]).await?;
        let result = create_key_client(&cluster, nodes[0])?.get_object(BUCKET, &key).await;
        Ok(get_code(result) == REFUSAL)
    })
    .await
}

#[tokio::test]
async fn last_admin_key_and_unknown_key_are_not_revoked() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let revoke_first = ["admin", "revoke-key", &cluster.credentials.access_key];
    let error = get_command_error(&cluster, &revoke_first).await?;
    assert!(error.contains("is the last admin key"), "{error}");
    let error = get_command_error(&cluster, &["admin", "revoke-key", "typo"]).await?;
    assert!(error.contains("No reachable node has the access key \"typo\""), "{error}");
    cluster.run_command(&["admin", "revoke-key", "removed", "--unknown-key"]).await?;

    add_key(&cluster).await?;
    cluster.run_command(&revoke_first).await?;
    assert_eq!(get_code(cluster.create_client().create_bucket("other").await), REFUSAL);
    let error = get_command_error(&cluster, &["admin", "revoke-key", KEY_ID]).await?;
    assert!(error.contains("is revoked"), "{error}");
    let body = json!({"key_id": KEY_ID, "allows_unknown_key": false}).to_string();
    let call = Request::new(Method::POST, "/_barrow/admin/revoke-key").with_body(body);
    let error = create_key_client(&cluster, 0)?.send(&call).await.unwrap_err();
    assert!(error.to_string().contains("another admin key must remain"), "{error}");

    // Admin commands use the second admin key of the file now.
    cluster.wait_until_healthy().await?;
    let revoked_keys = cluster.get_status().await?["configuration"]["revoked_keys"].take();
    assert_eq!(revoked_keys.as_array().unwrap().len(), 2);
    Ok(())
}

/// Returns an admin client, and a cluster whose other clients and raw connections have [`KEY_ID`].
/// The latter go to a node that does not execute `revoke-key`.
async fn start_cluster_with_leaked_key() -> Result<(Cluster, Client)> {
    let (mut cluster, admin) = start_small_cluster(&[("s3.max_body_lag", "1h")]).await?;
    add_key(&cluster).await?;
    admin.put_object(BUCKET, "source", Content::new(1, 64 * MIB)).await?;
    (cluster.credentials.access_key, cluster.credentials.secret_key) =
        (KEY_ID.into(), SECRET.into());
    cluster.nodes[0].endpoint = cluster.nodes[2].endpoint.clone();
    Ok((cluster, admin))
}

#[tokio::test]
async fn bodies_and_downloads_that_outlast_the_revocation_fail() -> Result<()> {
    let (cluster, admin) = start_cluster_with_leaked_key().await?;
    let upload = admin.create_upload(BUCKET, "master").await?;
    let large_body = "x".repeat(300_000);
    let mut requests = Vec::new();
    for (line, body) in [
        ("PUT /masters/small", "x"),
        ("PUT /masters/large", &large_body),
        (&format!("PUT /masters/master?partNumber=1&uploadId={}", upload.id), &large_body),
        ("POST /masters?delete", "<Delete><Object><Key>source</Key></Object></Delete>"),
        ("POST /_barrow/admin/revoke-key", r#"{"key_id":"other","allows_unknown_key":true}"#),
    ] {
        let headers = [("content-length", &*body.len().to_string()), ("expect", "100-continue")];
        let mut connection =
            RawConnection::open(&cluster, &sign_head(&cluster, line, &headers)?).await?;
        connection.expect_response(CONTINUE).await?;
        requests.push((connection, body));
    }
    let download =
        cluster.create_node_client(1).send_once(&build_request(Method::GET, "source")).await?;

    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    // The interval between the checks of a download.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(download.read_to_end().await.is_err());
    for (mut connection, body) in requests {
        connection.send_bytes(body.as_bytes()).await?;
        connection.expect_response(REFUSAL).await?;
    }
    assert!(admin.list_parts(&upload).await?.is_empty());
    let keys = admin.list_objects(BUCKET, "").await?.into_iter().map(|object| object.key);
    assert_eq!(Vec::from_iter(keys), ["source"]);
    Ok(())
}

#[tokio::test]
async fn slow_copy_and_completion_publish_nothing_after_the_revocation() -> Result<()> {
    let (cluster, admin) = start_cluster_with_leaked_key().await?;
    let set_error_rate = async |node: usize, rate: u8| {
        for disk in &cluster.nodes[node].disks[..3] {
            cluster.set_fault(&disk.id, &format!("--error-rate {rate}")).await?;
        }
        anyhow::Ok(())
    };
    // Only 8 working disks have the part, so Complete rebuilds a shard.
    let upload = admin.create_upload(BUCKET, "master").await?;
    set_error_rate(0, 1).await?;
    let parts = [admin.upload_part(&upload, 1, Content::new(2, 64 * MIB)).await?];
    cluster.set_fault("all", "--bandwidth 400KB").await?;
    set_error_rate(0, 0).await?;
    cluster.set_fault("node1/disk0", "--error-rate 1").await?;
    let accepts_writes = || async { Ok(admin.put_object(BUCKET, "probe", "x").await.is_ok()) };
    wait_until("the first disks serve again", accepts_writes).await?;

    let (leaked, copy) = (cluster.create_node_client(2), build_copy("source", "copy"));
    let (copy, completion, revocation) =
        tokio::join!(leaked.send(&copy), leaked.complete_upload(&upload, &parts), async {
            // This takes more rounds on the disks than the first check of the other requests.
            leaked.create_upload(BUCKET, "other").await?;
            cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
            cluster.clear_fault("all").await
        });
    revocation?;
    assert_eq!([get_code(copy), get_code(completion)], [REFUSAL; 2]);
    for key in ["copy", "master"] {
        assert_eq!(get_code(admin.get_object(BUCKET, key).await), "NoSuchKey");
    }
    Ok(admin.complete_upload(&upload, &parts).await.map(drop)?)
}

#[tokio::test]
async fn slow_comparison_of_identical_objects_publishes_nothing_after_the_revocation() -> Result<()>
{
    repeat_until_conclusive("the key is revoked during the comparison", async || {
        let (cluster, admin) = start_small_cluster(&[]).await?;
        admin.set_versioning(BUCKET, "Enabled").await?;
        let writer = add_key_with_rights(&cluster, &["write"]).await?;
        let put_master = || writer.put_object(BUCKET, "master", Content::new(1, 32 * MIB));
        put_master().await?;
        cluster.wait_until_healthy().await?;
        cluster.set_fault("all", "--bandwidth 400KB").await?;
        let (result, version_count) = tokio::join!(put_master(), async {
            let has_manifests = || async { Ok(cluster.find_files("manifest").len() >= 21) };
            wait_until("the second object is stored", has_manifests).await?;
            // An earlier revocation is refused too, but before the comparison.
            tokio::time::sleep(Duration::from_secs(2)).await;
            cluster.run_command(&["admin", "revoke-key", "render"]).await?;
            let version_count = admin.list_versions(BUCKET, 1000).await?.len();
            cluster.clear_fault("all").await.map(|()| version_count)
        });
        if version_count? > 1 {
            return Ok(false);
        }
        assert_eq!(get_code(result), REFUSAL);
        assert_eq!(admin.list_versions(BUCKET, 1000).await?.len(), 1);
        Ok(true)
    })
    .await
}

#[tokio::test]
async fn changes_that_wait_for_a_busy_key_are_refused_after_the_revocation() -> Result<()> {
    repeat_until_conclusive("the key is revoked while its changes wait", async || {
        let (cluster, _) = start_small_cluster(&[]).await?;
        add_key(&cluster).await?;
        let (admin, writer) = (cluster.create_node_client(0), create_key_client(&cluster, 0)?);
        admin.put_object(BUCKET, "master", "content").await?;
        cluster.set_fault("all", "--sync-time 200ms").await?;
        let start_tagging = |index| {
            let tag = format!("<Tag><Key>index</Key><Value>{index}</Value></Tag>");
            let request = (build_request(Method::PUT, "master").with_query("tagging", ""))
                .with_body(format!("<Tagging><TagSet>{tag}</TagSet></Tagging>"));
            let admin = admin.clone();
            tokio::spawn(async move { admin.send(&request).await.is_ok() })
        };
        let mut taggings: FuturesUnordered<_> = (0..50).map(start_tagging).collect();
        taggings.by_ref().take(5).count().await;
        let deletion = tokio::spawn(async move { writer.delete_object(BUCKET, "master").await });
        taggings.by_ref().take(5).count().await;

        cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
        if taggings.iter().filter(|tagging| !tagging.is_finished()).count() < 10 {
            return Ok(false);
        }
        assert_eq!(get_code(deletion.await?), REFUSAL);
        assert_eq!(admin.get_object(BUCKET, "master").await?, "content");
        Ok(true)
    })
    .await
}

#[tokio::test]
async fn rule_whose_trial_outlasts_the_revocation_is_not_installed() -> Result<()> {
    let webhook = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("'http://{}/'", webhook.local_addr()?);
    let settings = [("webhooks.pipeline.url", &*url), ("webhooks.pipeline.buckets", "'*'")];
    let (cluster, admin) = start_small_cluster(&settings).await?;
    add_key(&cluster).await?;
    let rules = "<NotificationConfiguration><QueueConfiguration>\
                 <Queue>arn:barrow:sqs::pipeline:webhook</Queue><Event>s3:ObjectCreated:*</Event>\
                 </QueueConfiguration></NotificationConfiguration>";
    let client = create_key_client(&cluster, 2)?;
    let revoke_during_trial = async {
        let (mut connection, _) = webhook.accept().await?;
        connection.read_u8().await?;
        cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
        connection.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await?;
        anyhow::Ok(connection)
    };
    let (result, connection) =
        tokio::join!(client.configure_bucket(BUCKET, "notification", rules), revoke_during_trial);
    connection?;
    assert_eq!(get_code(result), REFUSAL);
    let request = build_request(Method::GET, "").with_query("notification", "");
    assert!(!str::from_utf8(&admin.send(&request).await?.body)?.contains("pipeline"));
    Ok(())
}

#[tokio::test]
async fn long_admin_call_ends_with_the_revocation() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    add_key(&cluster).await?;
    admin.put_object(BUCKET, "master", Content::new(1, 16 * MIB)).await?;
    cluster.wait_until_healthy().await?;
    cluster.set_fault("all", "--bandwidth 50kB").await?;
    let client = create_key_client(&cluster, 2)?.with_options(|it| it.max_attempts = 1)?;
    let call = json!({"key": {"bucket": BUCKET, "key": "master"}});
    let request = Request::new(Method::POST, "/_barrow/admin/verify").with_body(call.to_string());
    let is_reading =
        || async { Ok(cluster.get_metrics().await?.sum_values("barrow_disk_backlog_bytes") > 0.0) };
    let revoke_during_call = async {
        wait_until("the call reads", is_reading).await?;
        cluster.run_command(&["admin", "revoke-key", KEY_ID]).await
    };
    let (result, revocation) = tokio::join!(client.send(&request), revoke_during_call);
    revocation?;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("The command was stopped"), "{error}");
    Ok(())
}

#[tokio::test]
async fn node_with_an_old_file_waits_for_slow_peers_before_it_names_uploads() -> Result<()> {
    /// After this, a node can no longer tell slow peers from dead ones.
    const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
    repeat_until_conclusive("the peers answer within the handshake timeout", async || {
        let builder = configure_cluster().with_nodes(4).with_disks_per_node(3);
        let (mut cluster, _) = start_cluster_with(builder).await?;
        cluster.kill_node(3).await?;
        let old_path = cluster.config_path.with_file_name("old.toml");
        fs::copy(&cluster.config_path, &old_path)?;
        let argument = cluster.nodes[3].command.iter_mut().find(|it| it.starts_with("--config="));
        *argument.unwrap() = format!("--config={}", old_path.display());
        add_key(&cluster).await?;
        cluster.run_command(&["admin", "revoke-key", &cluster.credentials.access_key]).await?;

        (0..3).for_each(|index| cluster.pause_node(index));
        let start = Instant::now();
        let client = cluster.create_node_client(3);
        let request =
            Request::new(Method::GET, "/_barrow/admin/uploads").with_body(r#"{"limit": 1}"#);
        let call_beside_slow_peers = async {
            let is_listening = || async { Ok(cluster.get_node_metrics(3).await.is_ok()) };
            wait_until("the node listens", is_listening).await?;
            let resume_peers = async {
                tokio::time::sleep(Duration::from_secs(2)).await;
                (0..3).for_each(|index| cluster.resume_node(index));
            };
            Ok(get_code(tokio::join!(client.send(&request), resume_peers).0))
        };
        let ((), code) = tokio::try_join!(cluster.start_node(3), call_beside_slow_peers)?;
        assert!(code == REFUSAL || start.elapsed() >= HANDSHAKE_TIMEOUT, "{code}");
        Ok(code == REFUSAL)
    })
    .await
}

#[tokio::test]
async fn secret_in_place_of_an_id_is_refused_and_not_logged() -> Result<()> {
    const CREATED_SECRET: &str = "barrow-sk-0123456789abcdefghijABCDEFGHIJ";
    let (cluster, admin) = start_small_cluster(&[]).await?;
    add_key(&cluster).await?;
    for secret in [SECRET, CREATED_SECRET] {
        for arguments in [
            &["admin", "revoke-key", secret][..],
            &["admin", "revoke-key", secret, "--unknown-key"],
            &["admin", "create-key", secret, "--allow=masters=read"],
        ] {
            let error = get_command_error(&cluster, arguments).await?;
            assert!(error.contains("secret, not its id"), "{error}");
        }
    }
    for index in 0..3 {
        let key = format!("last of node {index}");
        admin.put_object(BUCKET, &key, "content").await?;
        cluster.create_node_client(index).delete_object(BUCKET, &key).await?;
        wait_for_line(&cluster, json!({"operation": "DeleteObject", "key": key})).await?;
    }
    let logs = read_logs(&cluster)?;
    assert!(logs.contains("[secret]") && !logs.contains(SECRET) && !logs.contains(CREATED_SECRET));
    Ok(())
}
