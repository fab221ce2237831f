//! The lines of the audit log, and its destinations.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::{Context, Result};
use barrow_client::{Content, Method, Request};
use barrow_testkit::{Cluster, Signal, wait_until};
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::net::unix::pipe;

use super::access::add_render_key;
use super::connections::PROXY_HEADER;
use super::privileges::{build_copy, build_deletion};
use super::wire::{CONTINUE, RawConnection, sign_head};
use super::{build_request, get_code, start_small_cluster};
use crate::clocks::{set_clock_offset, start_cluster_with_clocks};
use crate::operations::wait_for_output;
use crate::{BUCKET, MIB};

/// Returns the lines of `text` that are JSON and have all fields of `expected`.
pub fn find_lines(text: &str, expected: &Value) -> Vec<Value> {
    let fields = expected.as_object().unwrap();
    let lines = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    lines.filter(|line| fields.iter().all(|(name, value)| line[name] == *value)).collect()
}

pub fn read_logs(cluster: &Cluster) -> Result<String> {
    cluster.nodes.iter().map(|node| node.read_log()).collect()
}

pub async fn wait_for_line(cluster: &Cluster, expected: Value) -> Result<Value> {
    let read_lines = || anyhow::Ok(find_lines(&read_logs(cluster)?, &expected));
    wait_until(&format!("a log has {expected}"), || async { Ok(!read_lines()?.is_empty()) })
        .await?;
    let mut lines = read_lines()?;
    assert_eq!(lines.len(), 1, "{lines:?}");
    Ok(lines.remove(0))
}

async fn wait_for_key_in_file(path: &Path, key: &str) -> Result<()> {
    wait_until(&format!("{path:?} has {key}"), || async {
        let text = fs::read_to_string(path).unwrap_or_default();
        Ok(find_lines(&text, &json!({"key": key})).len() == 1)
    })
    .await
}

/// Makes the writes of node 0 to `path` fail, and leaves lines waiting.
async fn fill_audit_file(cluster: &Cluster, path: &Path) -> Result<()> {
    let client = cluster.create_node_client(0);
    fs::remove_file(path)?;
    symlink("/dev/full", path)?;
    cluster.send_signal(0, Signal::HUP);
    wait_until("the node reports the failure", || async {
        client.put_object(BUCKET, "probe", "content").await?;
        Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_audit_write_failed") == 1.0)
    })
    .await
}

#[tokio::test]
async fn every_change_has_one_line_per_key() -> Result<()> {
    const KEY: &str = "a \"b\"\\\n\u{1b}[2J\u{9b}\u{2028}é}";
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let render = add_render_key(&cluster).await?;
    admin.set_versioning(BUCKET, "Enabled").await?;
    admin.enable_object_lock(BUCKET).await?;
    let put = render.send(&build_request(Method::PUT, KEY)).await?;
    let version = admin.put_version(BUCKET, "source", "content").await?;
    admin.get_object(BUCKET, "source").await?;
    let copy = admin.send(&build_copy("source", "copy")).await?;
    let upload = render.create_upload(BUCKET, "master").await?;
    render.complete_upload(&upload, &[render.upload_part(&upload, 1, "part").await?]).await?;
    let master = admin.send(&build_request(Method::HEAD, "master")).await?;
    let aborted = admin.create_upload(BUCKET, "aborted").await?;
    admin.abort_upload(&aborted).await?;
    admin.set_legal_hold(BUCKET, "source", &version, true).await?;
    admin.delete_version(BUCKET, "source", &version).await.unwrap_err();
    render.delete_object(BUCKET, "master").await.unwrap_err();
    admin.send(&build_deletion(&["copy", "master"])).await?;
    cluster.run_command(&["admin", "revoke-key", "render"]).await?;
    render.put_object(BUCKET, "late", "content").await.unwrap_err();

    let [put_version, copy_version, master_version] =
        [&put, &copy, &master].map(|response| response.get_header("x-amz-version-id").unwrap());
    for expected in [
        json!({"operation": "PutBucketVersioning", "bucket": BUCKET, "key": null}),
        json!({"operation": "PutObject", "bucket": BUCKET, "key": KEY, "outcome": "succeeded",
            "access_key": "render", "client": "127.0.0.1", "version_id": put_version,
            "request_id": put.get_header("x-amz-request-id")}),
        json!({"operation": "GetObject", "key": "source", "version_id": version, "size": 7,
            "etag": "9a0364b9e99bb480dd25e1f0284c8555"}),
        json!({"operation": "CopyObject", "key": "copy", "source": "masters/source",
            "version_id": copy_version, "size": 7, "etag": "9a0364b9e99bb480dd25e1f0284c8555"}),
        json!({"operation": "CreateMultipartUpload", "key": "master", "upload_id": upload.id}),
        json!({"operation": "CompleteMultipartUpload", "version_id": master_version, "size": 4}),
        json!({"operation": "AbortMultipartUpload", "key": "aborted", "upload_id": aborted.id}),
        json!({"operation": "PutObjectLegalHold", "version_id": version,
            "document": "<LegalHold><Status>ON</Status></LegalHold>"}),
        json!({"operation": "DeleteObject", "version_id": version, "outcome": "refused"}),
        json!({"operation": "DeleteObject", "key": "master", "error": "AccessDenied"}),
        json!({"operation": "DeleteObjects", "key": "copy", "delete_marker": true}),
        json!({"operation": "DeleteObjects", "key": "master", "outcome": "succeeded"}),
        json!({"operation": "Admin", "call": "revoke-key", "outcome": "succeeded"}),
        json!({"key": "late", "access_key": "render", "error": "InvalidAccessKeyId"}),
    ] {
        assert!(wait_for_line(&cluster, expected).await?["timestamp"].is_string());
    }
    let text = read_logs(&cluster)?;
    assert!(!text.contains(['\u{1b}', '\u{9b}', '\u{2028}']));
    for absent in [json!({"method": "HEAD"}), json!({"operation": "UploadPart"})] {
        assert_eq!(find_lines(&text, &absent), [] as [Value; 0]);
    }
    assert_eq!(find_lines(&text, &json!({"operation": "DeleteObjects"})).len(), 2);
    Ok(())
}

#[tokio::test]
async fn every_refusal_has_a_line_with_the_claimed_key_and_no_secret() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let render = add_render_key(&cluster).await?;
    let wrong_secret = render.with_options(|it| it.credentials.secret_key = "wrong".into())?;
    let secret = &cluster.credentials.secret_key;
    let swapped = admin.with_options(|it| it.credentials.access_key.clone_from(secret))?;
    let upload = render.create_upload(BUCKET, "master").await?;
    render.head_object(BUCKET, "denied").await.unwrap_err();
    wrong_secret.upload_part(&upload, 1, "part").await.unwrap_err();
    wrong_secret.list_objects(BUCKET, "show/").await.unwrap_err();
    swapped.get_object(BUCKET, "swapped").await.unwrap_err();
    for expected in [
        json!({"operation": "HeadObject", "key": "denied", "access_key": "render"}),
        json!({"operation": "UploadPart", "claimed_access_key": "render", "access_key": null}),
        json!({"prefix": "show/", "error": "SignatureDoesNotMatch"}),
        json!({"operation": "GetObject", "key": "swapped", "error": "InvalidAccessKeyId"}),
    ] {
        assert_eq!(wait_for_line(&cluster, expected).await?["outcome"], "refused");
    }
    assert!(!read_logs(&cluster)?.contains(secret));
    Ok(())
}

#[tokio::test]
async fn lock_and_its_bypass_are_marked() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    admin.set_versioning(BUCKET, "Enabled").await?;
    admin.enable_object_lock(BUCKET).await?;
    let put = build_request(Method::PUT, "locked")
        .with_header("x-amz-object-lock-mode", "GOVERNANCE")
        .with_header("x-amz-object-lock-retain-until-date", "2099-01-01T00:00:00Z");
    let response = admin.send(&put).await?;
    let version = response.get_header("x-amz-version-id").unwrap();
    let deletion = build_request(Method::DELETE, "locked").with_query("versionId", version);
    admin.send(&deletion).await.unwrap_err();
    for request in [deletion, build_deletion(&["listed"])] {
        admin.send(&request.with_header("x-amz-bypass-governance-retention", "true")).await?;
    }
    for expected in [
        json!({"operation": "PutObject", "lock_mode": "GOVERNANCE"}),
        json!({"operation": "DeleteObject", "outcome": "refused", "bypass_governance": null}),
        json!({"operation": "DeleteObject", "outcome": "succeeded", "bypass_governance": true}),
        json!({"operation": "DeleteObjects", "key": "listed", "bypass_governance": true}),
    ] {
        wait_for_line(&cluster, expected).await?;
    }
    Ok(())
}

#[tokio::test]
async fn metadata_read_has_a_line_on_request_with_the_address_behind_the_proxy() -> Result<()> {
    let settings = [("s3.audit_reads", "true"), ("s3.trusted_proxies", "['127.0.0.1']")];
    let (cluster, client) = start_small_cluster(&settings).await?;
    client.put_object(BUCKET, "master", "content").await?;
    let head = sign_head(&cluster, "GET /masters/master?tagging", &[])?;
    let mut connection = RawConnection::open(&cluster, "").await?;
    connection.send_bytes(&[PROXY_HEADER, head.as_bytes()].concat()).await?;
    connection.expect_response("TagSet").await?;
    let expected = json!({"operation": "GetObjectTagging", "key": "master", "client": "192.0.2.7"});
    wait_for_line(&cluster, expected).await.map(drop)
}

#[tokio::test]
async fn completion_that_outlives_its_client_has_its_final_outcome() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let etag = client.upload_part(&upload, 1, "part").await?.etag;
    let document = format!(
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>\
         </CompleteMultipartUpload>"
    );
    let length = document.len().to_string();
    let headers = [("content-length", length.as_str()), ("expect", "100-continue")];
    let line = format!("POST /masters/master?uploadId={}", upload.id);
    let mut connection =
        RawConnection::open(&cluster, &sign_head(&cluster, &line, &headers)?).await?;
    connection.expect_response(CONTINUE).await?;
    cluster.set_fault("all", "--latency 100ms").await?;
    connection.send_bytes(document.as_bytes()).await?;
    // This takes fewer rounds on the disks than the completion.
    client.create_upload(BUCKET, "other").await?;
    drop(connection);

    let line = wait_for_line(&cluster, json!({"operation": "CompleteMultipartUpload"})).await?;
    assert_eq!(line["outcome"], "succeeded", "{line}");
    assert_eq!(client.get_object(BUCKET, "master").await?, "part");
    Ok(())
}

#[tokio::test]
async fn slow_copy_has_its_outcome_after_status_200_and_after_its_client_left() -> Result<()> {
    let check_copy = async |client_leaves: bool| {
        let (cluster, client) = start_small_cluster(&[]).await?;
        client.put_object(BUCKET, "source", Content::new(1, 64 * MIB)).await?;
        cluster.set_fault("all", "--bandwidth 200KB").await?;
        let headers = [("x-amz-copy-source", "masters/source"), ("user-agent", "Botocore/1.45")];
        let head = sign_head(&cluster, "PUT /masters/copy", &headers)?;
        let mut connection = Some(RawConnection::open(&cluster, &head).await?);
        connection.as_mut().unwrap().expect_response("200 OK").await?;
        assert_eq!(
            find_lines(&read_logs(&cluster)?, &json!({"source": "masters/source"})).len(),
            0
        );
        connection.take_if(|_| client_leaves);
        cluster.clear_fault("all").await?;
        if client_leaves {
            wait_for_line(&cluster, json!({"key": "copy", "outcome": "refused"})).await?;
            assert_eq!(get_code(client.get_object(BUCKET, "copy").await), "NoSuchKey");
            return anyhow::Ok(());
        }
        wait_for_line(&cluster, json!({"key": "copy", "outcome": "succeeded"})).await?;
        Ok(client.verify_object(BUCKET, "copy", Content::new(1, 64 * MIB)).await?)
    };
    tokio::try_join!(check_copy(true), check_copy(false)).map(drop)
}

#[tokio::test]
async fn expiry_has_a_line_with_its_rule() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[("garbage.lifecycle_day", "'1s'")]).await?;
    client.put_object(BUCKET, "old", "content").await?;
    let upload = client.create_upload(BUCKET, "open").await?;
    let rule = "<LifecycleConfiguration><Rule><ID>scratch</ID><Status>Enabled</Status><Filter/>\
        <Expiration><Days>1</Days></Expiration><AbortIncompleteMultipartUpload>\
        <DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>\
        </Rule></LifecycleConfiguration>";
    client.configure_bucket(BUCKET, "lifecycle", rule).await?;
    for expected in [
        json!({"operation": "PutBucketLifecycle", "document": rule}),
        json!({"operation": "ExpireObject", "key": "old", "rule": "scratch", "outcome": "succeeded"}),
        json!({"operation": "ExpireUpload", "upload_id": upload.id, "outcome": "succeeded"}),
    ] {
        wait_for_line(&cluster, expected).await?;
    }
    Ok(())
}

#[tokio::test]
async fn expiry_of_a_null_delete_marker_has_that_version_id() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[("garbage.lifecycle_day", "'1s'")]).await?;
    for status in ["Enabled", "Suspended"] {
        let setting =
            format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        client.configure_bucket(BUCKET, "versioning", &setting).await?;
    }
    client.delete_object(BUCKET, "marker").await?;
    let rule = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration>\
        <ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>\
        </Rule></LifecycleConfiguration>";
    client.configure_bucket(BUCKET, "lifecycle", rule).await?;
    let expected = json!({"operation": "ExpireObject", "outcome": "succeeded"});
    assert_eq!(wait_for_line(&cluster, expected).await?["version_id"], "null");
    Ok(())
}

#[tokio::test]
async fn line_of_control_characters_fits_one_journal_record() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let (key, padding) = ("\u{7f}".repeat(1024), "\u{7f}".repeat(4096));
    client.put_object(BUCKET, &key, "content").await?;
    let request = Request::for_object(Method::PUT, BUCKET, &key)
        .with_query("tagging", "")
        .with_query("prefix", &padding)
        .with_body(format!("<!--{padding}--><Tagging><TagSet/></Tagging>"));
    client.send(&request).await?;
    wait_for_line(&cluster, json!({"operation": "PutObjectTagging", "key": key})).await?;
    let max_length = read_logs(&cluster)?.lines().map(str::len).max();
    assert!(max_length < Some(48 << 10), "{max_length:?}");
    Ok(())
}

#[tokio::test]
async fn rotated_file_is_closed_even_if_the_next_cannot_be_created() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[("s3.audit_file", "'audit.jsonl'")]).await?;
    let path = cluster.config_path.with_file_name("audit.jsonl");
    fs::rename(&path, path.with_extension("old"))?;
    fs::create_dir(&path)?;
    let is_closed = || {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", cluster.get_process_id(0)))?;
        let mut targets = descriptors.flatten().flat_map(|it| fs::read_link(it.path()));
        anyhow::Ok(!targets.any(|it| it.ends_with("audit.old")))
    };
    assert!(!is_closed()?);
    cluster.send_signal(0, Signal::HUP);
    wait_until("the rotated file is closed", || async {
        cluster.create_node_client(0).put_object(BUCKET, "probe", "content").await?;
        is_closed()
    })
    .await
}

#[tokio::test]
async fn full_file_stops_no_request_and_its_lines_reach_the_next_file() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[("s3.audit_file", "'audit.jsonl'")]).await?;
    let (client, path) =
        (cluster.create_node_client(0), cluster.config_path.with_file_name("audit.jsonl"));
    client.put_object(BUCKET, "first", "content").await?;
    wait_for_key_in_file(&path, "first").await?;

    fill_audit_file(&cluster, &path).await?;
    client.put_object(BUCKET, "second", "content").await?;
    wait_for_output(&cluster, "admin status", 0, "node0 audit-log: retrying").await?;

    fs::remove_file(&path)?;
    cluster.send_signal(0, Signal::HUP);
    wait_for_key_in_file(&path, "second").await
}

#[tokio::test]
async fn line_is_fsynced_without_a_later_request() -> Result<()> {
    // Without the setting, standard error is the file `server.log`.
    for settings in [&[("s3.audit_file", "'audit.jsonl'")][..], &[]] {
        let (cluster, _) = start_small_cluster(settings).await?;
        let count_syncs = || async {
            anyhow::Ok(cluster.get_node_metrics(2).await?.sum_values("barrow_audit_syncs_total"))
        };
        for key in ["first", "second"] {
            let previous_count = count_syncs().await?;
            cluster.create_node_client(2).put_object(BUCKET, key, "content").await?;
            let is_synced = || async { Ok(count_syncs().await? > previous_count) };
            wait_until("the node has fsynced the line", is_synced).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn restart_with_a_full_file_records_a_gap_after_the_torn_line() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[("s3.audit_file", "'audit.jsonl'")]).await?;
    let (client, path) =
        (cluster.create_node_client(0), cluster.config_path.with_file_name("audit.jsonl"));
    let count_gaps_after_start = async |key| {
        cluster.start_node(0).await?;
        cluster.wait_until_healthy().await?;
        client.put_object(BUCKET, key, "content").await?;
        cluster.stop_node(0).await?;
        let text = fs::read_to_string(&path)?;
        assert_eq!(find_lines(&text, &json!({"key": key, "outcome": "succeeded"})).len(), 1);
        anyhow::Ok(find_lines(&text, &json!({"operation": "AuditGap", "lost_lines": null})).len())
    };
    fill_audit_file(&cluster, &path).await?;
    cluster.stop_node(0).await?;
    fs::remove_file(&path)?;
    fs::write(&path, r#"{"timestamp":"20"#)?;
    assert_eq!(count_gaps_after_start("after the loss").await?, 1);
    assert_eq!(count_gaps_after_start("after a clean stop").await?, 1);
    Ok(())
}

#[tokio::test]
async fn deletions_that_a_stop_interrupts_have_lines() -> Result<()> {
    let settings = [("cluster.drain_timeout", "1s"), ("garbage.lifecycle_day", "1s")];
    let (cluster, client) = start_small_cluster(&settings).await?;
    let create_keys =
        |(prefix, count)| Vec::from_iter((0..count).map(|it| format!("{prefix}/{it:03}")));
    // DeleteObjects must outlast the drain by far, and deletes 32 keys at a time.
    let [expired_keys, deleted_keys] = [("expired", 200), ("deleted", 1000)].map(create_keys);
    for key in expired_keys.iter().chain(&deleted_keys) {
        client.put_object(BUCKET, key, "content").await?;
    }
    cluster.set_fault("all", "--sync-time 200ms").await?;
    let rules = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix>expired/</Prefix>\
                 <Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>";
    client.configure_bucket(BUCKET, "lifecycle", rules).await?;
    let has_line = |expected| anyhow::Ok(!find_lines(&read_logs(&cluster)?, &expected).is_empty());
    wait_until("keys expire", || async { has_line(json!({"operation": "ExpireObject"})) }).await?;
    let deletion = build_deletion(&Vec::from_iter(deleted_keys.iter().map(String::as_str)));
    let stop_nodes = async {
        let is_deleting = || async { has_line(json!({"operation": "DeleteObjects"})) };
        wait_until("keys are deleted", is_deleting).await?;
        try_join_all((0..cluster.nodes.len()).map(|index| cluster.stop_node(index))).await
    };
    tokio::join!(client.send_once(&deletion), stop_nodes).1?;

    let logs = read_logs(&cluster)?;
    assert!(has_line(json!({"operation": "DeleteObjects", "outcome": "unknown", "error": null}))?);
    let config = fs::read_to_string(&cluster.config_path)?;
    fs::write(&cluster.config_path, config.replace("lifecycle_day", "# lifecycle_day"))?;
    cluster.start_nodes(0..cluster.nodes.len()).await?;
    cluster.wait_until_healthy().await?;
    for (operation, keys) in [("ExpireObject", expired_keys), ("DeleteObjects", deleted_keys)] {
        let lines = find_lines(&logs, &json!({"operation": operation}));
        for key in keys.iter().filter(|&key| lines.iter().all(|line| line["key"] != **key)) {
            client.get_object(BUCKET, key).await.with_context(|| format!("{key} has no line"))?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn uploads_that_expiry_or_delete_bucket_aborts_have_lines() -> Result<()> {
    for (reason, expiry) in [("idle", "2s"), ("deleted_bucket", "7d")] {
        let settings = [("garbage.upload_expiry", expiry), ("garbage.sweep_interval", expiry)];
        let (cluster, client) = start_small_cluster(&settings).await?;
        let upload = client.create_upload(BUCKET, "master").await?;
        if reason == "deleted_bucket" {
            client.delete_bucket(BUCKET).await?;
        }
        let expected = json!({"operation": "ExpireUpload", "key": "master", "reason": reason,
            "upload_id": upload.id, "outcome": "succeeded"});
        wait_for_line(&cluster, expected).await?;
    }
    Ok(())
}

#[tokio::test]
async fn text_of_a_client_starts_no_line_in_the_log_of_a_node() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let record = json!({"target": "audit", "operation": "Forged"});
    let rules = format!(
        "<NotificationConfiguration><QueueConfiguration><Event>s3:ObjectCreated:*</Event>\
         <Queue>arn:barrow:sqs::a\n{record}\nb:webhook</Queue></QueueConfiguration>\
         </NotificationConfiguration>"
    );
    assert!(client.configure_bucket(BUCKET, "notification", &rules).await.is_err());
    let has_text = || async { Ok(read_logs(&cluster)?.contains(&record.to_string())) };
    wait_until("a node logs the refusal", has_text).await?;
    assert_eq!(find_lines(&read_logs(&cluster)?, &record), [] as [Value; 0]);
    Ok(())
}

#[tokio::test]
async fn crash_leaves_a_gap_in_the_default_destination_and_a_stop_leaves_none() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let count_gaps_after_run = async || {
        cluster.start_node(0).await?;
        cluster.stop_node(0).await?;
        let gap = json!({"operation": "AuditGap", "lost_lines": null});
        anyhow::Ok(find_lines(&cluster.nodes[0].read_log()?, &gap).len())
    };
    cluster.stop_node(0).await?;
    let initial_count = count_gaps_after_run().await?;
    assert_eq!(count_gaps_after_run().await?, initial_count);
    cluster.start_node(0).await?;
    cluster.kill_node(0).await?;
    assert_eq!(count_gaps_after_run().await?, initial_count + 1);
    Ok(())
}

#[tokio::test]
async fn reader_that_hangs_raises_the_alert_until_it_reads_again() -> Result<()> {
    let (mut cluster, _) = start_small_cluster(&[]).await?;
    cluster.stop_node(0).await?;
    let path = cluster.get_directory().join("log.fifo");
    assert!(std::process::Command::new("mkfifo").arg(&path).status()?.success());
    let mut reader = pipe::OpenOptions::new().open_receiver(&path)?;
    let script = format!(r#"exec "$@" 2> '{}'"#, path.display());
    cluster.nodes[0].command.splice(..0, ["sh", "-c", &script, "sh"].map(str::to_owned));
    cluster.start_node(0).await?;
    let read_gauge = async || {
        anyhow::Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_audit_write_failed"))
    };
    // Their lines exceed the capacity of the pipe.
    let (client, key) = (cluster.create_node_client(0), "k".repeat(1000));
    for _ in 0..100 {
        assert!(client.get_object(BUCKET, &key).await.is_err());
    }
    wait_until("the alert fires", || async { Ok(read_gauge().await? == 1.0) }).await?;
    tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
    wait_until("the alert ends", || async { Ok(read_gauge().await? == 0.0) }).await
}

#[tokio::test]
async fn lines_of_a_node_with_a_wrong_clock_have_the_time_of_its_peers() -> Result<()> {
    let (cluster, _) = start_cluster_with_clocks().await?;
    set_clock_offset(&cluster, 0, "+1d")?;
    wait_until("the node notices its offset", || async {
        Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_clock_offset_seconds") > 0.0)
    })
    .await?;
    cluster.create_node_client(0).put_object(BUCKET, "master", "content").await?;
    let line = wait_for_line(&cluster, json!({"key": "master"})).await?;
    let time: jiff::Timestamp = line["timestamp"].as_str().context("no timestamp")?.parse()?;
    assert!(time.duration_since(jiff::Timestamp::now()).abs().as_mins() < 10, "{line}");
    Ok(())
}
