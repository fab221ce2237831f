//! Changes of a key that arrive after one with a later signature.

use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use barrow_client::{Client, Content, Method, Part, PayloadMode, Request, Upload};
use barrow_testkit::{Cluster, Disk, wait_until};
use barrow_types::{ObjectKey, RegisterId, SetId};
use serde_json::json;
use tokio::time::sleep;

use super::audit_log::wait_for_line;
use super::privileges::{build_copy, build_deletion};
use super::repeats::RequestExt;
use super::wire::{CONTINUE, RawConnection, sign_head};
use super::{build_request, get_code, start_small_cluster};
use crate::completion_rebuilds::upload_with_seven_holders;
use crate::known_issues::check_all_trials;
use crate::lost_sets::{LOST_SET, Site};
use crate::{BUCKET, KIB, repeat_until_conclusive};

fn sign_earlier(request: &Request, age_seconds: u64) -> Request {
    request.clone().with_signing_time(SystemTime::now() - Duration::from_secs(age_seconds))
}

pub(super) fn format_part_list(etag: &str) -> String {
    format!(
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>\
         </CompleteMultipartUpload>"
    )
}

#[tokio::test]
async fn delayed_change_is_refused_and_a_client_whose_clock_is_behind_can_retry() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "source", "source").await?;
    let upload = client.create_upload(BUCKET, "completed").await?;
    let etag = client.upload_part(&upload, 1, "part").await?.etag;
    let parts = format_part_list(&etag);
    let later = Content::new(1, KIB);
    for (key, request) in [
        ("inline", build_request(Method::PUT, "inline").with_body("earlier")),
        ("sharded", build_request(Method::PUT, "sharded").with_body(Content::new(2, 300 * KIB))),
        ("copied", build_copy("source", "copied")),
        ("completed", upload.build_request(Method::POST).with_body(parts)),
        ("deleted", build_request(Method::DELETE, "deleted")),
        ("listed", build_deletion(&["listed"])),
        ("untagged", build_request(Method::DELETE, "untagged").with_query("tagging", "")),
    ] {
        let has_tag = async || {
            let head = client.send(&build_request(Method::HEAD, key)).await;
            head.is_ok_and(|head| head.get_header("x-amz-tagging-count").is_some())
        };
        let put = build_request(Method::PUT, key).with_header("x-amz-tagging", "state=final");
        client.send(&put.with_body(later)).await?;
        let refusal = cluster.create_node_client(0).send(&sign_earlier(&request, 600)).await;
        assert_eq!(get_code(refusal), "ServiceUnavailable", "{key}");
        client.verify_object(BUCKET, key, later).await?;
        assert!(has_tag().await, "{key}");

        let retry =
            async |node| cluster.create_node_client(node).send(&sign_earlier(&request, 600)).await;
        if retry(1).await.is_err() {
            retry(2).await?;
        }
        assert!(!has_tag().await, "{key}");
    }
    Ok(())
}

#[tokio::test]
async fn late_abort_is_stale_only_after_a_later_part() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    for (part_age, expected_status) in [(None, 204), (Some(600), 204), (Some(300), 503)] {
        let upload = client.create_upload(BUCKET, &format!("master{part_age:?}")).await?;
        if let Some(age) = part_age {
            client.send(&sign_earlier(&client.build_part_request(&upload, 1, "part"), age)).await?;
        }
        let abort = sign_earlier(&upload.build_request(Method::DELETE), 600);
        assert_eq!(client.send_once(&abort).await?.status, expected_status, "{part_age:?}");
        assert_eq!(client.list_parts(&upload).await.is_ok(), expected_status == 503);
    }
    Ok(())
}

#[tokio::test]
async fn delayed_put_does_not_undo_the_deletion_of_an_absent_key() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let delayed = sign_earlier(&build_request(Method::PUT, "object"), 2);
    client.delete_object(BUCKET, "object").await?;
    assert_eq!(get_code(client.send(&delayed).await), "ServiceUnavailable");
    assert_eq!(get_code(client.get_object(BUCKET, "object").await), "NoSuchKey");
    Ok(())
}

#[tokio::test]
async fn delayed_put_with_a_digest_is_refused_although_its_connection_stays_open() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "object", "later").await?;
    let put = build_request(Method::PUT, "object").with_header("user-agent", "rclone/v1");
    let put = put.with_body("a").with_payload_mode(PayloadMode::Unsigned);
    let time = SystemTime::now() - Duration::from_mins(10);
    for request in [
        put.clone().with_header("content-md5", "DMF1ucDxtqgxw5niaXcmYQ=="),
        put.with_payload_mode(PayloadMode::Signed),
    ] {
        let reply =
            cluster.create_node_client(0).send_once(&request.with_signing_time(time)).await?;
        assert_eq!(reply.status, 503);
        assert_eq!(client.get_object(BUCKET, "object").await?, "later");
    }
    Ok(())
}

/// Returns a PutObject of `agent` with a clock that is behind, whose body may be a stream.
pub fn build_stale_stream(key: &str, agent: &str) -> Request {
    let request = build_request(Method::PUT, key).with_header("user-agent", agent);
    sign_earlier(&request.with_payload_mode(PayloadMode::Unsigned).with_body("stale"), 600)
}

#[tokio::test]
async fn delayed_stream_is_refused_although_its_connection_stays_open() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    for (key, agent) in [("first", "rclone/v1"), ("second", "mc")] {
        let delayed = build_stale_stream(key, agent);
        client.put_object(BUCKET, key, "later").await?;
        assert_eq!(cluster.create_node_client(0).send_once(&delayed).await?.status, 503);
        assert_eq!(client.get_object(BUCKET, key).await?, "later");
    }
    Ok(())
}

#[tokio::test]
async fn request_whose_body_has_stalled_undoes_no_later_write() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[("s3.max_body_lag", "1h")]).await?;
    let body = "<Delete><Object><Key>object</Key></Object></Delete>";
    let headers = [("content-length", &*body.len().to_string()), ("expect", "100-continue")];
    let mut connections = Vec::new();
    for line in ["PUT /masters/object", "POST /masters?delete="] {
        let mut connection =
            RawConnection::open(&cluster, &sign_head(&cluster, line, &headers)?).await?;
        connection.expect_response(CONTINUE).await?;
        connections.push(connection);
    }
    // The stall is the trigger. A busy node counts less of it than has passed.
    sleep(Duration::from_secs(10)).await;
    client.put_object(BUCKET, "object", "later").await?;
    for mut connection in connections {
        connection.send_bytes(body.as_bytes()).await?;
        connection.expect_response("HTTP/1.1 503").await?;
    }
    assert_eq!(client.get_object(BUCKET, "object").await?, "later");
    Ok(())
}

#[tokio::test]
async fn delayed_change_of_a_bucket_undoes_no_later_one() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let versioning = |method| build_request(method, "").with_query("versioning", "");
    let suspension = versioning(Method::PUT)
        .with_body("<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>");
    for request in [&build_request(Method::DELETE, ""), &suspension] {
        assert_eq!(client.send_once(&sign_earlier(request, 600)).await?.status, 503);
        assert!(client.send(&versioning(Method::GET)).await?.get_text().contains("Enabled"));
    }
    wait_until("a client whose clock is behind succeeds with a retry", || async {
        Ok(client.send_once(&sign_earlier(&suspension, 600)).await?.status == 200)
    })
    .await?;

    client.delete_bucket(BUCKET).await?;
    let creation = sign_earlier(&build_request(Method::PUT, ""), 100);
    assert_eq!(client.send_once(&creation).await?.status, 503);
    assert_eq!(get_code(client.list_objects(BUCKET, "").await), "NoSuchBucket");
    Ok(())
}

#[tokio::test]
async fn complete_that_a_condition_has_refused_is_not_published_by_another_attempt() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let document = format_part_list(&client.upload_part(&upload, 1, "part").await?.etag);
    let request = upload.build_request(Method::POST).with_header("if-none-match", "*");
    let build_call = |id| request.clone().with_body(document.clone()).with_sdk_invocation(id);
    client.put_object(BUCKET, "master", "other").await?;
    assert_eq!(get_code(client.send(&build_call("first")).await), "PreconditionFailed");
    client.delete_object(BUCKET, "master").await?;
    assert_eq!(get_code(client.send(&build_call("first")).await), "PreconditionFailed");
    assert_eq!(get_code(client.get_object(BUCKET, "master").await), "NoSuchKey");
    client.send(&build_call("second")).await?;
    assert_eq!(client.get_object(BUCKET, "master").await?, "part");
    Ok(())
}

#[tokio::test]
async fn abandoned_copy_undoes_no_later_write() -> Result<()> {
    repeat_until_conclusive("the copy reaches its publication after the later write", async || {
        let (cluster, client) = start_small_cluster(&[]).await?;
        client.put_object(BUCKET, "source", Content::new(1, 100 * KIB)).await?;
        cluster.set_fault("all", "--straggle-rate 1 --straggle-delay 2500ms").await?;
        let headers = [("x-amz-copy-source", "masters/source")];
        let request = sign_head(&cluster, "PUT /masters/master", &headers)?;
        let connection = RawConnection::open(&cluster, &request).await?;
        // A close cancels the copy until it has read its source.
        wait_until("the copy writes its shards", || async {
            let is_writing = |disk: &&Disk| {
                disk.list_files()
                    .iter()
                    .any(|it| it.0.parent().is_some_and(|it| it.ends_with("tmp")))
            };
            let writing_count = cluster.list_disks().into_iter().filter(is_writing).count();
            Ok(writing_count >= 9 || cluster.find_files("shard").len() > 12)
        })
        .await?;
        drop(connection);
        cluster.create_node_client(0).put_object(BUCKET, "master", "later").await?;
        let line = wait_for_line(&cluster, json!({"operation": "CopyObject"})).await?;
        assert!(client.get_object(BUCKET, "master").await? == "later", "the copy is current");
        Ok(line["error"] == "ServiceUnavailable")
    })
    .await
}

/// Sends a Complete of `master`, and closes its connection once node 0 has read it.
async fn abandon_complete(cluster: &Cluster, upload: &Upload, part: &Part) -> Result<()> {
    let count_received_bytes = async || {
        anyhow::Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_s3_received_bytes_total"))
    };
    let (line, document) =
        (format!("POST /masters/master?uploadId={}", upload.id), format_part_list(&part.etag));
    let expected_count = count_received_bytes().await? + document.len() as f64;
    let head = sign_head(cluster, &line, &[("content-length", &document.len().to_string())])?;
    let _connection = RawConnection::open(cluster, &(head + &document)).await?;
    wait_until("the node has read the part list", || async {
        Ok(count_received_bytes().await? >= expected_count)
    })
    .await
}

/// Starts the holders for which a Complete waits, and returns when it has ended.
async fn finish_complete(cluster: &Cluster) -> Result<()> {
    cluster.start_nodes(7..9).await?;
    wait_for_line(cluster, json!({"operation": "CompleteMultipartUpload"})).await.map(drop)
}

#[tokio::test]
async fn abandoned_complete_undoes_no_later_write() -> Result<()> {
    let (cluster, upload, parts) = upload_with_seven_holders(Content::new(1, 100 * KIB)).await?;
    let client = cluster.create_node_client(0);
    abandon_complete(&cluster, &upload, &parts[0]).await?;
    client.put_object(BUCKET, "master", "later").await?;
    finish_complete(&cluster).await?;
    assert!(client.get_object(BUCKET, "master").await? == "later", "the upload is current");
    Ok(client.complete_upload(&upload, &parts).await.map(drop)?)
}

async fn put_with_clock_ahead(client: &Client) -> Result<()> {
    let put = build_request(Method::PUT, "master").with_body("earlier");
    client.send(&put.with_signing_time(SystemTime::now() + Duration::from_mins(10))).await?;
    Ok(())
}

#[tokio::test]
async fn abandoned_complete_replaces_a_write_that_precedes_its_upload() -> Result<()> {
    const MIN_PROMPT_DELAY: Duration = Duration::from_millis(500);
    repeat_until_conclusive("the Complete arrives promptly", async || {
        let (cluster, client) = start_small_cluster(&[]).await?;
        put_with_clock_ahead(&client).await?;
        let upload = client.create_upload(BUCKET, "master").await?;
        let part = client.upload_part(&upload, 1, "part").await?;
        cluster.set_fault("all", "--latency 50ms").await?;
        let started_at = Instant::now();
        abandon_complete(&cluster, &upload, &part).await?;
        let is_prompt = started_at.elapsed() < MIN_PROMPT_DELAY;
        let line = wait_for_line(&cluster, json!({"operation": "CompleteMultipartUpload"})).await?;
        let is_published = client.get_object(BUCKET, "master").await? == "part";
        // After a slow read of the part list, the close can precede the detachment of the request.
        let is_cancelled = line["outcome"] == "unknown" && line["error"].is_null();
        assert!(is_published || !is_prompt || is_cancelled, "{line}");
        Ok(is_published)
    })
    .await
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn abandoned_complete_replaces_an_earlier_write_whose_clock_was_ahead() {
    let run_trial = async || {
        let (cluster, upload, parts) = upload_with_seven_holders(Content::new(1, KIB)).await?;
        let client = cluster.create_node_client(0);
        put_with_clock_ahead(&client).await?;
        abandon_complete(&cluster, &upload, &parts[0]).await?;
        finish_complete(&cluster).await?;
        Ok(client.get_object(BUCKET, "master").await? != "earlier")
    };
    assert!(check_all_trials(run_trial).await, "known issue");
}

#[tokio::test]
async fn delayed_creation_revives_no_bucket_while_another_set_is_down() -> Result<()> {
    let site = Site::start().await?;
    // Release 0.4.0 has stored the order of such a bucket on the set that stops.
    let has_empty_key_on_other_set = |name: &String| {
        [RegisterId::for_bucket(name), RegisterId::for_key(&ObjectKey::new(name, ""))]
            .map(|id| site.config.map.get_set(id))
            == [SetId(0), LOST_SET]
    };
    let name =
        (0..).map(|index| format!("deleted{index}")).find(has_empty_key_on_other_set).unwrap();
    let client = site.cluster.create_node_client(site.list_nodes(SetId(0))[0]);
    client.create_bucket(&name).await?;
    client.delete_bucket(&name).await?;
    site.cluster.kill_nodes(site.list_nodes(LOST_SET)).await?;
    let [creation, head] =
        [Method::PUT, Method::HEAD].map(|method| Request::new(method, format!("/{name}")));
    assert_eq!(client.send_once(&sign_earlier(&creation, 600)).await?.status, 503);
    assert_eq!(client.send_once(&head).await?.status, 404);

    // The outage alone explains that refusal. Once creations work again, only the order can refuse one.
    site.cluster.start_nodes(site.list_nodes(LOST_SET)).await?;
    wait_until("another bucket is created", || async {
        Ok(client.create_bucket("control").await.is_ok())
    })
    .await?;
    // With an equal age, the request would be the retry of the previous one.
    let refusal = client.send_once(&sign_earlier(&creation, 300)).await?.read_to_end().await?;
    assert_eq!(refusal.status, 503);
    assert!(refusal.get_text().contains("signed later"), "{}", refusal.get_text());
    assert_eq!(client.send_once(&head).await?.status, 404);
    Ok(())
}

#[tokio::test]
async fn outage_of_an_unrelated_set_interrupts_no_bulk_deletion() -> Result<()> {
    let site = Site::start().await?;
    let (cluster, nodes) = (&site.cluster, site.list_nodes(LOST_SET));
    let client = cluster.create_node_client(nodes[0]);
    cluster.kill_nodes(site.list_nodes(SetId(0))[..4].to_vec()).await?;
    for node in nodes {
        // Each deletion then outlasts the 1 s after which a missing quorum interrupts it.
        cluster.set_fault(&cluster.nodes[node].disks[0].id, "--sync-time 1200ms").await?;
    }
    let keys = std::cell::RefCell::new(site.list_keys(LOST_SET));
    repeat_until_conclusive("a slow deletion counts as concurrent", async || {
        let key = keys.borrow_mut().next().expect("the iterator is infinite");
        let put = Request::for_object(Method::PUT, &site.bucket, &key).with_body("frame");
        client.send(&put.with_signing_time(SystemTime::now() + Duration::from_mins(5))).await?;
        let document = format!("<Delete><Object><Key>{key}</Key></Object></Delete>");
        let request = Request::new(Method::POST, format!("/{}", site.bucket));
        client.send_once(&request.with_query("delete", "").with_body(document)).await?;
        let head = Request::for_object(Method::HEAD, &site.bucket, &key);
        Ok(client.send_once(&head).await?.status == 404)
    })
    .await
}
