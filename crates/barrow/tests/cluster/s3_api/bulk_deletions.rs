//! DeleteObjects with unusual entries, and with keys that cannot be deleted now.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::{Client, Method, Request};
use barrow_testkit::wait_until;
use tokio::time::sleep;

use super::privileges::build_deletion;
use super::repeats::RequestExt;
use super::wire::{RawConnection, sign_head};
use super::{build_request, get_code, start_small_cluster};
use crate::{BUCKET, repeat_until_conclusive, start_cluster, wait_for_answer};

#[tokio::test]
async fn empty_key_is_refused_and_adds_no_delete_marker() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let text = client.send(&build_deletion(&[""])).await?.get_text();
    assert!(text.contains("<Code>InvalidArgument<"), "{text}");
    Ok(client.delete_bucket(BUCKET).await?)
}

#[tokio::test]
async fn empty_key_is_not_ordered_among_the_changes_of_its_bucket() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let signed_at = SystemTime::now() - Duration::from_mins(10);
    let reply = client.send_once(&build_deletion(&[""]).with_signing_time(signed_at)).await?;
    assert_eq!(reply.status, 200);
    Ok(())
}

#[tokio::test]
async fn each_entry_of_a_key_is_evaluated_once() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let etag = client.put_object(BUCKET, "object", "content").await?;
    let entries =
        ["other", &etag].map(|it| format!("<Object><Key>object</Key><ETag>{it}</ETag></Object>"));
    let deletion = build_request(Method::POST, "")
        .with_query("delete", "")
        .with_sdk_invocation("id")
        .with_body(format!("<Delete>{}</Delete>", entries.concat()));
    let text = client.send(&deletion).await?.get_text();
    assert!(text.contains("<Code>PreconditionFailed<") && text.contains("<Deleted>"), "{text}");
    assert_eq!(get_code(client.get_object(BUCKET, "object").await), "NoSuchKey");

    client.put_object(BUCKET, "object", "content").await?;
    assert_eq!(client.send(&deletion).await?.get_text(), text);
    assert_eq!(client.get_object(BUCKET, "object").await?, "content");
    Ok(())
}

#[tokio::test]
async fn request_fails_if_its_client_must_repeat_it() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let (client, deletion) = (cluster.create_node_client(0), build_deletion(&["first", "second"]));
    cluster.kill_node(2).await?;
    for request in [deletion.clone(), deletion.with_sdk_invocation("id")] {
        let code = get_code(client.send(&request).await);
        assert!(["ServiceUnavailable", "InternalError"].contains(&&*code), "{code}");
    }
    Ok(())
}

#[tokio::test]
async fn stale_key_makes_no_other_key_get_two_delete_markers() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.put_object(BUCKET, "first", "content").await?;
    let send_attempt = async || {
        let signed_at = SystemTime::now() - Duration::from_mins(10);
        let deletion = build_deletion(&["first", "second"]).with_signing_time(signed_at);
        cluster.create_node_client(0).send(&deletion).await
    };
    assert_eq!(get_code(send_attempt().await), "ServiceUnavailable");
    assert_eq!(client.list_versions(BUCKET, 1000).await?.len(), 1);
    if send_attempt().await.is_err() {
        send_attempt().await?;
    }
    assert_eq!(client.list_versions(BUCKET, 1000).await?.len(), 3);
    Ok(())
}

#[tokio::test]
async fn refusal_of_another_request_confirms_no_delayed_deletion() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let keys = ["first", "second", "third"];
    for key in keys {
        client.put_object(BUCKET, key, "later").await?;
    }
    for request in
        [build_request(Method::DELETE, "first"), build_deletion(&keys[..2]), build_deletion(&keys)]
    {
        let signed_at = SystemTime::now() - Duration::from_mins(10);
        assert_eq!(client.send_once(&request.with_signing_time(signed_at)).await?.status, 503);
    }
    for key in keys {
        assert_eq!(client.get_object(BUCKET, key).await?, "later");
    }
    Ok(())
}

#[tokio::test]
async fn invalid_version_id_or_a_conditional_header_deletes_nothing() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "object", "content").await?;
    for id in ["", " ", "&#1;"] {
        let entry = format!("<Object><Key>object</Key><VersionId>{id}</VersionId></Object>");
        let deletion = build_request(Method::POST, "")
            .with_query("delete", "")
            .with_body(format!("<Delete>{entry}</Delete>"));
        let text = client.send(&deletion).await?.get_text();
        assert!(text.contains("<Code>InvalidArgument<"), "{text}");
        assert!(!text.contains("&#1;") && !text.contains("&#x1;"), "{text}");
    }
    for name in ["if-match", "if-none-match", "if-unmodified-since"] {
        let deletion = build_deletion(&["object"]).with_header(name, "other");
        assert_eq!(get_code(client.send(&deletion).await), "NotImplemented");
    }
    assert_eq!(client.get_object(BUCKET, "object").await?, "content");
    Ok(())
}

/// Returns a DeleteObjects of the keys `000` to `639`, which deletes them in that order.
fn build_long_deletion() -> Request {
    let keys = Vec::from_iter((0..640).map(|index| format!("{index:03}")));
    build_deletion(&Vec::from_iter(keys.iter().map(String::as_str)))
}

async fn wait_for_first_deletion(client: &Client) -> Result<()> {
    wait_until("the first key is deleted", || async {
        Ok(get_code(client.get_object(BUCKET, "000").await) == "NoSuchKey")
    })
    .await
}

/// Returns false if the key has been deleted already.
async fn replace_last_key(client: &Client) -> Result<bool> {
    let put = build_request(Method::PUT, "639").with_header("if-match", "*").with_body("later");
    let result = wait_for_answer(async || client.send(&put).await).await?;
    let is_replaced = result.is_ok();
    assert!(is_replaced || get_code(result) == "NoSuchKey");
    Ok(is_replaced)
}

#[tokio::test]
async fn delayed_request_deletes_no_object_that_is_written_while_it_runs() -> Result<()> {
    repeat_until_conclusive("the last key is written before its deletion", async || {
        let (cluster, client) = start_small_cluster(&[]).await?;
        let signed_at = SystemTime::now() - Duration::from_mins(1);
        for key in ["000", "639"] {
            client.send(&build_request(Method::PUT, key).with_signing_time(signed_at)).await?;
        }
        cluster.set_fault("all", "--latency 5ms").await?;
        let deletion = build_long_deletion().with_signing_time(signed_at);
        let put_last_key = async {
            wait_for_first_deletion(&client).await?;
            replace_last_key(&client).await
        };
        let (_, is_replaced) =
            tokio::try_join!(async { Ok(client.send_once(&deletion).await?) }, put_last_key)?;
        assert!(!is_replaced || client.get_object(BUCKET, "639").await? == "later");
        Ok(is_replaced)
    })
    .await
}

#[tokio::test]
async fn request_that_its_gateway_resumes_late_deletes_no_later_object() -> Result<()> {
    const OVERDUE_AGE: Duration = Duration::from_secs(25);
    repeat_until_conclusive("the gateway is paused before the last deletion", async || {
        let (cluster, _) = start_cluster().await?;
        let client = cluster.create_node_client(1);
        for key in ["000", "639"] {
            client.put_object(BUCKET, key, "earlier").await?;
        }
        cluster.set_fault("all", "--latency 5ms").await?;
        let entries = (0..640).map(|index| format!("<Object><Key>{index:03}</Key></Object>"));
        let body = format!("<Delete>{}</Delete>", String::from_iter(entries));
        let headers = [("content-length", &*body.len().to_string())];
        let request = sign_head(&cluster, "POST /masters?delete=", &headers)? + &body;
        let mut connection = RawConnection::open(&cluster, &request).await?;
        wait_for_first_deletion(&client).await?;
        cluster.pause_node(0);
        // The duration of the pause is the trigger.
        sleep(OVERDUE_AGE).await;
        let is_replaced = replace_last_key(&client).await?;
        cluster.resume_node(0);
        connection.expect_response("HTTP/1.1").await?;
        assert!(!is_replaced || client.get_object(BUCKET, "639").await? == "later");
        Ok(is_replaced)
    })
    .await
}
