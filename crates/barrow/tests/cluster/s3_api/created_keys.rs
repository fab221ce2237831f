//! `barrow admin create-key` and `list-keys`.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use barrow_client::{Client, Content, Method, Request};
use barrow_testkit::{Cluster, Signal, wait_until};
use serde_json::{Value, json};

use super::audit_log::{find_lines, read_logs, wait_for_line};
use super::revocation::presign_request;
use super::wire::RawConnection;
use super::{get_code, start_small_cluster};
use crate::clocks::{
    NODE_COUNT, format_time, install_clock_files, set_clock_offset, start_cluster_with_clocks,
};
use crate::expansion::configure_one_set;
use crate::operations::{run_command, wait_for_output};
use crate::{BUCKET, MIB, start_cluster_with};

const REFUSAL: &str = "InvalidAccessKeyId";
const KEY: &str = "show-a/master";

struct CreatedKey {
    id: &'static str,
    secret: String,
}

impl CreatedKey {
    /// The key can read and write under `show-a/`.
    async fn create(cluster: &Cluster, id: &'static str, options: &[&str]) -> Result<Self> {
        let command =
            ["admin", "create-key", id, "--json", "--allow", "masters/show-a/*=read,write"];
        let reply: Value =
            serde_json::from_str(&cluster.run_command(&[&command, options].concat()).await?)?;
        assert_eq!(reply["id"], id);
        Ok(Self { id, secret: reply["secret"].as_str().context("no secret")?.to_owned() })
    }

    fn create_client(&self, cluster: &Cluster, node_index: usize) -> Result<Client> {
        Ok(cluster.create_node_client(node_index).with_options(|options| {
            options.credentials.access_key = self.id.into();
            options.credentials.secret_key.clone_from(&self.secret);
        })?)
    }

    /// Returns the code of a GetObject of [`KEY`].
    async fn read_object(&self, cluster: &Cluster, node_index: usize) -> Result<String> {
        Ok(get_code(self.create_client(cluster, node_index)?.get_object(BUCKET, KEY).await))
    }

    async fn expect_code_on_all_nodes(&self, cluster: &Cluster, expected: &str) -> Result<()> {
        for index in cluster.list_running_nodes() {
            assert_eq!(self.read_object(cluster, index).await?, expected, "node {index}");
        }
        Ok(())
    }

    async fn get_description(&self, cluster: &Cluster) -> Result<Value> {
        let text = cluster.run_command(&["admin", "list-keys", "--json"]).await?;
        assert!(!text.contains(&self.secret) && !text.contains(&cluster.credentials.secret_key));
        let keys: Vec<Value> = serde_json::from_str(&text)?;
        keys.into_iter().find(|key| key["id"] == self.id).context("the key is not listed")
    }
}

async fn restart_all_nodes(cluster: &Cluster) -> Result<()> {
    cluster.kill_nodes(0..cluster.nodes.len()).await?;
    cluster.start_nodes(0..cluster.nodes.len()).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn key_works_on_a_node_that_was_down_and_on_added_nodes_until_it_is_revoked() -> Result<()> {
    let (mut cluster, _) = start_cluster_with(configure_one_set()).await?;
    cluster.kill_node(3).await?;
    let key = CreatedKey::create(&cluster, "vendor", &[]).await?;
    cluster.start_node(3).await?;
    let client = key.create_client(&cluster, 3)?;
    client.put_object(BUCKET, KEY, "content").await?;
    assert_eq!(
        get_code(client.put_object(BUCKET, "show-b/master", "content").await),
        "AccessDenied"
    );
    let status = Request::new(Method::GET, "/_barrow/admin/node");
    assert_eq!(get_code(client.send(&status).await), "AccessDenied");
    let wrong_secret = CreatedKey { id: key.id, secret: "wrong".into() };
    wrong_secret.expect_code_on_all_nodes(&cluster, "SignatureDoesNotMatch").await?;

    cluster.expand_cluster(4).await?;
    key.expect_code_on_all_nodes(&cluster, "OK").await?;
    let description = key.get_description(&cluster).await?;
    assert_eq!(description["rights"], json!(["masters/show-a/*=read,write"]));
    assert_eq!((&description["state"], &description["expires"]), (&json!("active"), &Value::Null));
    wait_for_line(&cluster, json!({"operation": "CreateAccessKey", "key_id": "vendor"})).await?;

    cluster.run_command(&["admin", "revoke-key", "vendor"]).await?;
    key.expect_code_on_all_nodes(&cluster, REFUSAL).await?;
    assert_eq!(key.get_description(&cluster).await?["state"], "revoked");
    Ok(())
}

#[tokio::test]
async fn no_disk_or_log_has_the_secret() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let key = CreatedKey::create(&cluster, "recognizable-id", &[]).await?;
    let swapped =
        admin.with_options(|options| options.credentials.access_key.clone_from(&key.secret))?;
    assert_eq!(get_code(swapped.get_object(BUCKET, "swapped").await), REFUSAL);
    wait_for_line(&cluster, json!({"key": "swapped"})).await?;
    assert!(!read_logs(&cluster)?.contains(&key.secret));

    cluster.kill_nodes(0..3).await?;
    let files = cluster.list_disks().into_iter().flat_map(|disk| disk.list_files());
    let contents: Vec<_> = files.map(|(path, _)| fs::read(path)).collect::<Result<_, _>>()?;
    let is_stored =
        |text: &str| contents.iter().any(|bytes| String::from_utf8_lossy(bytes).contains(text));
    assert!(is_stored(key.id) && !is_stored(&key.secret));
    Ok(())
}

#[tokio::test]
async fn bad_arguments_and_taken_ids_are_refused_with_their_cause() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    admin.put_object(BUCKET, KEY, "content").await?;
    let creations = [(); 2].map(|()| CreatedKey::create(&cluster, "vendor", &[]));
    let mut keys = Vec::from_iter(futures::future::join_all(creations).await.into_iter().flatten());
    assert_eq!(keys.len(), 1);
    cluster.run_command(&["admin", "revoke-key", "former", "--unknown-key"]).await?;
    for (arguments, expected) in [
        ("vendor --allow masters=read", "the id is taken"),
        ("former --allow masters=read", "the id is taken"),
        (&format!("{} --allow masters=read", cluster.credentials.access_key), "has the key"),
        ("a/b --allow masters=read", "must start with a letter or digit"),
        ("new --allow masters", "expected '='"),
        ("new --allow masters=raed", "expected one of `read`"),
        ("new --allow masters/show-a=read", "must end with '*'"),
        ("new --allow masters/a/*=manage", "applies to a whole bucket"),
        ("new --allow masters=read --expires 0s", "between 1 second and 100 years"),
        (&format!("new --allow masters/{}*=read", "x".repeat(5000)), "above 4096"),
    ] {
        let (exit_code, output) =
            run_command(&cluster, &format!("admin create-key {arguments}")).await?;
        assert!(exit_code == 2 && output.contains(expected), "{arguments}: {output}");
    }
    keys.remove(0).expect_code_on_all_nodes(&cluster, "OK").await
}

#[tokio::test]
async fn creation_without_a_write_quorum_leaves_the_id_free() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    cluster.kill_node(2).await?;
    wait_for_output(
        &cluster,
        "admin create-key vendor --allow masters=read",
        2,
        "no key was created",
    )
    .await?;
    cluster.start_node(2).await?;
    cluster.wait_until_healthy().await?;
    let key = CreatedKey::create(&cluster, "vendor", &[]).await?;
    key.expect_code_on_all_nodes(&cluster, "NoSuchKey").await
}

#[tokio::test]
async fn expiry_ends_the_key_its_urls_and_its_downloads_although_all_clocks_are_behind()
-> Result<()> {
    const LIFETIME: Duration = Duration::from_secs(15);
    let (cluster, admin) = start_cluster_with_clocks().await?;
    admin.put_object(BUCKET, KEY, Content::new(1, 64 * MIB)).await?;
    let start = Instant::now();
    let key = CreatedKey::create(&cluster, "vendor", &["--expires", "15s"]).await?;
    let created = Instant::now();
    let url = presign_request(key.id, &key.secret, KEY)?;
    let mut download = RawConnection::open(&cluster, &url).await?;
    assert!(download.read_head().await?.contains("200 OK"));
    (0..NODE_COUNT).try_for_each(|index| set_clock_offset(&cluster, index, "-50"))?;

    wait_until("the key expires", || async {
        let age_at_request = created.elapsed();
        let code = key.read_object(&cluster, 1).await?;
        assert!(code != "OK" || age_at_request < LIFETIME + Duration::from_secs(1));
        Ok(code == REFUSAL)
    })
    .await?;
    assert!(start.elapsed() > LIFETIME - Duration::from_secs(1));
    wait_until("the URL expires", || async {
        Ok(RawConnection::open(&cluster, &url).await?.read_head().await?.contains("403"))
    })
    .await?;
    assert!(download.count_remaining_bytes().await? < 64 * MIB);
    wait_for_line(&cluster, json!({"outcome": "interrupted", "error": REFUSAL})).await?;
    assert_eq!(key.get_description(&cluster).await?["state"], "expired");
    Ok(())
}

#[tokio::test]
async fn restart_with_earlier_clocks_revives_no_key() -> Result<()> {
    let (cluster, admin) = start_cluster_with_clocks().await?;
    admin.put_object(BUCKET, KEY, "content").await?;
    let key = CreatedKey::create(&cluster, "vendor", &["--expires", "2s"]).await?;
    wait_until("the key expires", || async { Ok(key.read_object(&cluster, 0).await? == REFUSAL) })
        .await?;
    cluster.kill_nodes(0..NODE_COUNT).await?;
    (0..NODE_COUNT).try_for_each(|index| set_clock_offset(&cluster, index, "-10m"))?;
    cluster.start_nodes(0..NODE_COUNT).await?;
    wait_until("every node refuses the key for good", || async {
        let mut codes = Vec::new();
        for index in 0..NODE_COUNT {
            codes.push(key.read_object(&cluster, index).await?);
        }
        assert!(!codes.contains(&"OK".to_owned()), "{codes:?}");
        Ok(codes.iter().all(|code| code == REFUSAL))
    })
    .await
}

#[tokio::test]
async fn clocks_that_are_set_back_after_an_outage_revive_no_key() -> Result<()> {
    let (cluster, admin) = start_cluster_with_clocks().await?;
    admin.put_object(BUCKET, KEY, "content").await?;
    let key = CreatedKey::create(&cluster, "vendor", &["--expires", "5m"]).await?;
    let set_clocks =
        |offset| (0..NODE_COUNT).try_for_each(|index| set_clock_offset(&cluster, index, offset));
    let wait_for_code = async |expected: &str| {
        for index in 0..NODE_COUNT {
            wait_until(&format!("node {index} answers {expected}"), || async {
                let code = key.read_object(&cluster, index).await?;
                assert_ne!(code, "OK");
                Ok(code == expected)
            })
            .await?;
        }
        anyhow::Ok(())
    };
    // To the nodes, this is an outage of 10 minutes under correct clocks.
    cluster.kill_nodes(0..NODE_COUNT).await?;
    set_clocks("+10m")?;
    cluster.start_nodes(0..NODE_COUNT).await?;
    wait_for_code(REFUSAL).await?;

    set_clocks("+0")?;
    for restarted_nodes in [0..0, 0..1, 0..NODE_COUNT] {
        cluster.kill_nodes(restarted_nodes.clone()).await?;
        cluster.start_nodes(restarted_nodes).await?;
        // A node also answers 503 until it has read its peers' clocks again, which it does every 3 s.
        let deadline = Instant::now() + Duration::from_secs(8);
        while Instant::now() < deadline {
            wait_for_code("ServiceUnavailable").await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn clocks_that_are_set_back_revive_no_key_on_a_set_that_counts_behind() -> Result<()> {
    let (mut cluster, admin) = start_cluster_with(configure_one_set()).await?;
    admin.put_object(BUCKET, KEY, "content").await?;
    cluster.expand_cluster(4).await?;
    cluster.kill_nodes(0..8).await?;
    install_clock_files(&mut cluster)?;
    let set_clocks =
        |offset| (0..8).try_for_each(|index| set_clock_offset(&cluster, index, offset));
    // The outage takes 10 minutes, and only set 0 is up for the confirmation.
    set_clocks("+10m")?;
    cluster.start_nodes(0..4).await?;
    wait_until("the confirmation fails only on set 1", || async {
        let command = format!("admin confirm-clock {}", format_time(600));
        Ok(run_command(&cluster, &command).await?.1.contains("set 1"))
    })
    .await?;
    cluster.start_nodes(4..8).await?;
    cluster.wait_until_healthy().await?;
    let valid_key = CreatedKey::create(&cluster, "valid", &["--expires", "5m"]).await?;
    wait_until("a key works on set 1", || async {
        Ok(valid_key.read_object(&cluster, 4).await? == "OK")
    })
    .await?;
    let key = CreatedKey::create(&cluster, "vendor", &["--expires", "2s"]).await?;
    wait_until("the key expires", || async { Ok(key.read_object(&cluster, 4).await? == REFUSAL) })
        .await?;

    set_clocks("+0")?;
    // A node also answers 503 until it has read its peers' clocks again, which it does every 3 s.
    let deadline = Instant::now() + Duration::from_secs(8);
    while Instant::now() < deadline {
        assert_ne!(key.read_object(&cluster, 4).await?, "OK");
    }
    Ok(())
}

#[tokio::test]
async fn confirmation_that_moves_a_count_back_revives_no_key() -> Result<()> {
    let (mut cluster, admin) = start_cluster_with(configure_one_set()).await?;
    admin.put_object(BUCKET, KEY, "content").await?;
    cluster.expand_cluster(4).await?;
    cluster.kill_nodes(0..8).await?;
    install_clock_files(&mut cluster)?;
    let set_clocks =
        |offset| (0..8).try_for_each(|index| set_clock_offset(&cluster, index, offset));
    // Only the count of set 0 gets ahead, as if it had been formatted with these clocks.
    set_clocks("+10m")?;
    cluster.start_nodes(0..4).await?;
    wait_until("the confirmation fails only on set 1", || async {
        let command = format!("admin confirm-clock {}", format_time(600));
        Ok(run_command(&cluster, &command).await?.1.contains("set 1"))
    })
    .await?;
    cluster.start_nodes(4..8).await?;
    cluster.wait_until_healthy().await?;
    let earlier_key = CreatedKey::create(&cluster, "earlier", &["--expires", "1h"]).await?;
    let key = CreatedKey::create(&cluster, "vendor", &["--expires", "2s"]).await?;
    wait_until("the key expires", || async { Ok(key.read_object(&cluster, 0).await? == REFUSAL) })
        .await?;

    set_clocks("+0")?;
    wait_until("the correct time is confirmed", || async {
        let time = humantime::format_rfc3339(SystemTime::now()).to_string();
        Ok(cluster.run_command(&["admin", "confirm-clock", &time]).await.is_ok())
    })
    .await?;
    let later_key = CreatedKey::create(&cluster, "later", &["--expires", "5m"]).await?;
    // A node that keeps running reads the register only once a minute.
    for index in [0, 4] {
        cluster.kill_node(index).await?;
        cluster.start_node(index).await?;
        for valid_key in [&earlier_key, &later_key] {
            let is_accepted =
                || async { Ok(valid_key.read_object(&cluster, index).await? == "OK") };
            wait_until("a valid key works", is_accepted).await?;
        }
        assert_eq!(key.read_object(&cluster, index).await?, REFUSAL, "node {index}");
    }
    Ok(())
}

#[tokio::test]
async fn rotation_of_the_cluster_secret_keeps_the_keys_and_a_replacement_does_not() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    admin.put_object(BUCKET, KEY, "content").await?;
    let older_key = CreatedKey::create(&cluster, "older", &[]).await?;
    cluster.run_command(&["cluster", "rotate-secret"]).await?;
    cluster.send_signal(0, Signal::HUP);
    wait_for_line(&cluster, json!({"operation": "ChangeClusterSecret"})).await?;
    let newer_key = CreatedKey::create(&cluster, "newer", &[]).await?;
    newer_key.expect_code_on_all_nodes(&cluster, "OK").await?;
    (1..3).for_each(|index| cluster.send_signal(index, Signal::HUP));
    wait_until("every node has both secrets", || async {
        Ok(find_lines(&read_logs(&cluster)?, &json!({"operation": "ChangeClusterSecret"})).len()
            == 3)
    })
    .await?;
    cluster.run_command(&["cluster", "rotate-secret", "--finish"]).await?;
    restart_all_nodes(&cluster).await?;
    older_key.expect_code_on_all_nodes(&cluster, "OK").await?;
    newer_key.expect_code_on_all_nodes(&cluster, "OK").await?;

    let path = cluster.config_path.with_file_name("secrets/cluster.key");
    fs::write(path, "a secret that no rotation has introduced")?;
    restart_all_nodes(&cluster).await?;
    older_key.expect_code_on_all_nodes(&cluster, REFUSAL).await?;
    assert_eq!(older_key.get_description(&cluster).await?["state"], "undecryptable");
    Ok(())
}

#[tokio::test]
async fn reset_of_the_only_set_keeps_keys_and_their_revocations() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let kept_key = CreatedKey::create(&cluster, "kept", &["--expires", "1d"]).await?;
    let revoked_key = CreatedKey::create(&cluster, "revoked", &[]).await?;
    cluster.run_command(&["admin", "revoke-key", "revoked"]).await?;
    cluster.kill_nodes(0..3).await?;
    cluster.list_disks()[..5].iter().try_for_each(|disk| disk.wipe_files())?;
    cluster.start_nodes(0..3).await?;
    wait_for_output(&cluster, "admin reset-set 0 --accept-data-loss", 0, "").await?;
    wait_until("the key works", || async {
        Ok(kept_key.read_object(&cluster, 0).await? == "NoSuchKey")
    })
    .await?;
    revoked_key.expect_code_on_all_nodes(&cluster, REFUSAL).await
}
