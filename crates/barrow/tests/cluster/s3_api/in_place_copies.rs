//! Copies within one key, which overlap other changes of that key.

use anyhow::Result;
use barrow_client::{Client, Content, Method, Request};
use barrow_testkit::{Cluster, wait_until};

use super::wire::{CONTINUE, RawConnection, sign_head};
use super::{build_request, get_code, start_small_cluster};
use crate::{BUCKET, KIB};

const KEY: &str = "object";
const SETTINGS: [(&str, &str); 2] = [("admission.permits", "1"), ("s3.max_body_lag", "1h")];

/// Returns the response to a copy of `source` that replaces the metadata of [`KEY`]. The copy has
/// looked up its source when another node applies `change`, and publishes afterwards.
async fn overlap_copy(
    cluster: &Cluster,
    source: &str,
    condition: &[(&str, &str)],
    change: Request,
) -> Result<String> {
    let headers = [("content-length", "1"), ("expect", "100-continue")];
    let mut holder =
        RawConnection::open(cluster, &sign_head(cluster, "PUT /masters/other", &headers)?).await?;
    holder.expect_response(CONTINUE).await?;
    let source = format!("{BUCKET}/{source}");
    let headers = [
        ("x-amz-copy-source", &*source),
        ("x-amz-metadata-directive", "REPLACE"),
        ("x-amz-meta-take", "2"),
    ];
    let head = sign_head(cluster, "PUT /masters/object", &[&headers, condition].concat())?;
    let mut copy = RawConnection::open(cluster, &head).await?;
    wait_until("the copy waits", || async {
        Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_admission_queue_depth") == 1.0)
    })
    .await?;
    cluster.create_node_client(1).send(&change).await?;
    drop(holder);
    copy.read_response().await
}

fn build_put(content: Content) -> Request {
    build_request(Method::PUT, KEY).with_body(content)
}

fn build_tagging(value: &str) -> Request {
    let tag = format!("<Tag><Key>state</Key><Value>{value}</Value></Tag>");
    let document = format!("<Tagging><TagSet>{tag}</TagSet></Tagging>");
    build_request(Method::PUT, KEY).with_query("tagging", "").with_body(document)
}

/// Checks that the current object is the copy, and has `content` and the tag `value`.
async fn verify_copy(client: &Client, content: Content, value: &str) -> Result<()> {
    client.verify_object(BUCKET, KEY, content).await?;
    let head = client.send(&build_request(Method::HEAD, KEY)).await?;
    assert_eq!(head.get_header("x-amz-meta-take"), Some("2"));
    let tags = client.send(&build_request(Method::GET, KEY).with_query("tagging", "")).await?;
    assert!(tags.get_text().contains(&format!("<Value>{value}<")), "{tags:?}");
    Ok(())
}

#[tokio::test]
async fn copy_onto_its_source_keeps_every_overlapping_change() -> Result<()> {
    let (cluster, client) = start_small_cluster(&SETTINGS).await?;
    let [old, new] = [1, 2].map(|seed| Content::new(seed, 100 * KIB));
    let tag_put = |content| build_put(content).with_header("x-amz-tagging", "state=approved");
    for (status, source) in [
        (None, KEY),
        (None, "object?versionId=null"),
        (Some("Suspended"), "object?versionId=null"),
        (Some("Enabled"), KEY),
    ] {
        if let Some(status) = status {
            client.set_versioning(BUCKET, status).await?;
        }
        for condition in [&[][..], &[("if-match", "*")]] {
            for (change, expected) in
                [(build_tagging("approved"), old), (tag_put(new), new), (tag_put(old), old)]
            {
                client.send(&build_put(old).with_header("x-amz-tagging", "state=draft")).await?;
                let response = overlap_copy(&cluster, source, condition, change).await?;
                assert!(response.contains("<CopyObjectResult"), "{source}: {response}");
                verify_copy(&client, expected, "approved").await?;
            }
        }
        let deletion = build_request(Method::DELETE, KEY);
        let response = overlap_copy(&cluster, source, &[], deletion).await?;
        assert!(response.starts_with("HTTP/1.1 40"), "{source}: {response}");
        assert_eq!(get_code(client.get_object(BUCKET, KEY).await), "NoSuchKey");
    }
    Ok(())
}

#[tokio::test]
async fn source_condition_holds_when_the_copy_takes_effect() -> Result<()> {
    let (cluster, client) = start_small_cluster(&SETTINGS).await?;
    let [old, new] = [1, 2].map(|seed| Content::new(seed, KIB));
    let stored = client.send(&build_put(old)).await?;
    let condition = [("x-amz-copy-source-if-match", stored.get_header("etag").unwrap())];
    let response = overlap_copy(&cluster, KEY, &condition, build_put(new)).await?;
    assert!(response.starts_with("HTTP/1.1 412"), "{response}");
    Ok(client.verify_object(BUCKET, KEY, new).await?)
}

#[tokio::test]
async fn restoration_sees_overlapping_changes_of_its_noncurrent_source() -> Result<()> {
    let (cluster, client) = start_small_cluster(&SETTINGS).await?;
    let [old, new] = [1, 2].map(|seed| Content::new(seed, 100 * KIB));
    client.set_versioning(BUCKET, "Enabled").await?;
    let id = client.put_version(BUCKET, KEY, old).await?;
    let source = &format!("{KEY}?versionId={id}");

    client.put_version(BUCKET, KEY, new).await?;
    let change = build_tagging("approved").with_query("versionId", &id);
    overlap_copy(&cluster, source, &[], change).await?;
    verify_copy(&client, old, "approved").await?;

    client.put_version(BUCKET, KEY, new).await?;
    let deletion = build_request(Method::DELETE, KEY).with_query("versionId", &id);
    let response = overlap_copy(&cluster, source, &[], deletion).await?;
    assert!(response.contains("NoSuchVersion"), "{response}");
    Ok(client.verify_object(BUCKET, KEY, new).await?)
}
