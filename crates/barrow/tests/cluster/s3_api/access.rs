//! Signatures, addressing, and the rights of access keys.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::{Client, Content, Method, Request};
use barrow_testkit::{Cluster, Signal, wait_until};
use futures::future::join_all;

use super::wire::{RawConnection, sign_head, sign_head_at};
use super::{build_request, get_code, start_small_cluster};
use crate::{BUCKET, KIB};

/// Adds a key that can only write to [`BUCKET`], and returns its client.
pub(super) async fn add_render_key(cluster: &Cluster) -> Result<Client> {
    add_key_with_rights(cluster, &["write"]).await
}

pub(super) async fn add_key_with_rights(cluster: &Cluster, rights: &[&str]) -> Result<Client> {
    add_key(cluster, &format!("buckets = {{ 'masters*' = {rights:?} }}")).await
}

/// Adds the key `render` with the lines `settings` in its entry, and returns its client.
pub(super) async fn add_key(cluster: &Cluster, settings: &str) -> Result<Client> {
    const SECRET: &str = "the-secret-of-a-render-machine";
    fs::write(cluster.config_path.with_file_name("render.secret"), SECRET)?;
    let entry = format!(
        "\n[[access_keys]]\nid = 'render'\nsecret = {{ file = 'render.secret' }}\n{settings}\n"
    );
    fs::write(&cluster.config_path, fs::read_to_string(&cluster.config_path)? + &entry)?;
    let use_key = |client: Client| {
        client.with_options(|options| {
            options.credentials.access_key = "render".into();
            options.credentials.secret_key = SECRET.into();
        })
    };
    for index in cluster.list_running_nodes() {
        cluster.send_signal(index, Signal::HUP);
        let client = use_key(cluster.create_node_client(index))?;
        let request = Request::new(Method::GET, "/");
        let is_loaded = || async { Ok(client.send(&request).await.is_ok()) };
        wait_until("the node has loaded the key", is_loaded).await?;
    }
    Ok(use_key(cluster.create_client())?)
}

#[tokio::test]
async fn request_without_a_valid_signature_is_refused_before_its_body() -> Result<()> {
    let (cluster, _client) = start_small_cluster(&[]).await?;
    let line = "PUT /masters/object";
    let headers = [("content-length", "1000"), ("expect", "100-continue")];
    let head = sign_head(&cluster, line, &headers)?;
    let stale_time = SystemTime::now() - Duration::from_hours(1);
    for (text, expected) in [
        (head.replace("/object", "/other"), "SignatureDoesNotMatch"),
        (head.replace("/object", "/object?tagging"), "SignatureDoesNotMatch"),
        (head.replace("length: 1000", "length: 999"), "SignatureDoesNotMatch"),
        (head.replace(&cluster.credentials.access_key, "unknown"), "InvalidAccessKeyId"),
        (head.replace("/s3/", "/ec2/"), "AuthorizationHeaderMalformed"),
        (head.replace("authorization", "comment"), "AccessDenied"),
        (head.replace("\r\n\r\n", "\r\nx-amz-copy-source: a/b\r\n\r\n"), "AccessDenied"),
        (sign_head_at(&cluster, line, &headers, stale_time)?, "RequestTimeTooSkewed"),
    ] {
        let response =
            RawConnection::open(&cluster, &text).await?.expect_response(expected).await?;
        let id = response.lines().find_map(|line| line.strip_prefix("x-amz-request-id: ")).unwrap();
        let is_logged = || async { Ok(cluster.nodes[0].read_log()?.contains(id)) };
        wait_until("the log has the request id", is_logged).await?;
    }
    assert!(!cluster.nodes[0].read_log()?.contains(&cluster.credentials.secret_key));
    Ok(())
}

#[tokio::test]
async fn host_name_addresses_a_bucket() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    for key in ["a/b", "/a", "_barrow/health"] {
        client.put_object(BUCKET, key, format!("content of {key}")).await?;
        let head = sign_head(&cluster, &format!("GET /{key}"), &[("host", "masters.localhost:1")])?;
        let mut connection = RawConnection::open(&cluster, &head).await?;
        connection.expect_response(&format!("content of {key}")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn render_key_uploads_and_does_nothing_else() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    admin.create_bucket("private").await?;
    admin.put_object("private", "object", "private").await?;
    let render = add_render_key(&cluster).await?;
    let late_upload = render.create_upload(BUCKET, "master").await?;
    let late_part = render.upload_part(&late_upload, 1, "late").await?;
    let content = Content::new(1, 10 * KIB);
    render.upload_object(BUCKET, "master", content, 4 * KIB).await?;

    assert_eq!(get_code(render.complete_upload(&late_upload, &[late_part]).await), "AccessDenied");
    for request in [
        build_request(Method::PUT, "master"),
        build_request(Method::PUT, "master").with_header("if-match", "*"),
        build_request(Method::PUT, "master").with_header("if-none-match", "other"),
        build_request(Method::POST, "master").with_query("uploads", ""),
        build_request(Method::DELETE, "master"),
        build_request(Method::DELETE, "master").with_query("tagging", ""),
        build_request(Method::POST, "").with_query("delete", ""),
        build_request(Method::GET, "master"),
        build_request(Method::GET, ""),
        build_request(Method::DELETE, ""),
        build_request(Method::PUT, "copy").with_header("x-amz-copy-source", "private/object"),
        Request::new(Method::PUT, "/masters-2"),
        Request::new(Method::PUT, "/private/new"),
        Request::new(Method::GET, "/_barrow/status"),
    ] {
        assert_eq!(get_code(render.send(&request).await), "AccessDenied", "{request:?}");
    }
    let buckets = render.send(&Request::new(Method::GET, "/")).await?.get_text();
    assert!(buckets.contains(BUCKET) && !buckets.contains("private"), "{buckets}");
    render.abort_upload(&late_upload).await?;
    Ok(admin.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn only_a_key_with_the_overwrite_right_completes_the_upload_of_another() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let render = add_render_key(&cluster).await?;
    for (creator, completer, expected) in
        [(&render, &admin, "OK"), (&admin, &render, "AccessDenied")]
    {
        let upload = creator.create_upload(BUCKET, expected).await?;
        let parts = [creator.upload_part(&upload, 1, "part").await?];
        assert_eq!(get_code(completer.complete_upload(&upload, &parts).await), expected);
        assert_eq!(admin.head_object(BUCKET, expected).await.is_ok(), expected == "OK");
        creator.complete_upload(&upload, &parts).await?;
    }
    Ok(())
}

#[tokio::test]
async fn condition_on_an_etag_needs_the_read_right() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let writer = add_key_with_rights(&cluster, &["write", "overwrite", "delete"]).await?;
    let etag = writer.put_object(BUCKET, "master", "original").await?;
    let upload = writer.create_upload(BUCKET, "master").await?;
    let list = format!("<Delete><Object><Key>master</Key><ETag>{etag}</ETag></Object></Delete>");

    for request in [
        build_request(Method::PUT, "master").with_header("if-match", &etag),
        build_request(Method::PUT, "master").with_header("if-none-match", &etag),
        upload.build_request(Method::POST).with_header("if-match", &etag),
        build_request(Method::DELETE, "master").with_header("if-match", &etag),
    ] {
        assert_eq!(get_code(writer.send(&request).await), "AccessDenied", "{request:?}");
    }
    let deletion = build_request(Method::POST, "").with_query("delete", "").with_body(list);
    assert!(writer.send(&deletion).await?.get_text().contains("<Code>AccessDenied<"));
    assert_eq!(admin.get_object(BUCKET, "master").await?, "original");
    writer.send(&build_request(Method::PUT, "new").with_header("if-none-match", "*")).await?;
    Ok(())
}

#[tokio::test]
async fn racing_writers_without_the_overwrite_right_publish_one_object() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let render = add_render_key(&cluster).await?;
    for round in 0..10 {
        let key = format!("object-{round}");
        let get_content = |seed: usize| Content::new(seed as u64, [100, 300 * KIB][round % 2]);
        let writes = (0..4).map(|seed| render.put_object(BUCKET, &key, get_content(seed)));
        let results = join_all(writes).await;
        let stored = admin.get_object(BUCKET, &key).await?;
        for (seed, result) in results.into_iter().enumerate() {
            let is_winner = stored == get_content(seed).to_bytes();
            assert_eq!(get_code(result), if is_winner { "OK" } else { "AccessDenied" });
        }
    }
    Ok(())
}
