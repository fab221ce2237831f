//! Changes of a bucket that arrive again after later ones.

use anyhow::Result;
use barrow_client::{Method, Request};

use super::repeats::RequestExt;
use super::{build_request, get_code, start_small_cluster};
use crate::BUCKET;

const EXPIRY_RULE: &str = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>\
    <Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>";

fn build_change(name: &str, document: impl Into<String>) -> Request {
    build_request(Method::PUT, "").with_query(name, "").with_body(document.into())
}

fn build_versioning(status: &str) -> Request {
    let status = format!("<Status>{status}</Status>");
    build_change(
        "versioning",
        format!("<VersioningConfiguration>{status}</VersioningConfiguration>"),
    )
}

fn build_default_retention(days: u32) -> Request {
    let document = format!(
        "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
         <DefaultRetention><Mode>COMPLIANCE</Mode><Days>{days}</Days></DefaultRetention>\
         </Rule></ObjectLockConfiguration>"
    );
    build_change("object-lock", document)
}

#[tokio::test]
async fn repeated_change_of_a_setting_does_not_undo_a_later_one() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let build_removal = |name| build_request(Method::DELETE, "").with_query(name, "");
    let tags = "<Tagging><TagSet><Tag><Key>show</Key><Value>1</Value></Tag></TagSet></Tagging>";
    for (name, earlier, later) in [
        ("lifecycle", build_change("lifecycle", EXPIRY_RULE), build_removal("lifecycle")),
        ("versioning", build_versioning("Suspended"), build_versioning("Enabled")),
        ("object-lock", build_default_retention(1), build_default_retention(90)),
        ("tagging", build_removal("tagging"), build_change("tagging", tags)),
    ] {
        let read_setting = async || {
            let result = client.send(&build_request(Method::GET, "").with_query(name, "")).await;
            result.map(|it| it.body).map_err(|error| error.get_code().to_owned())
        };
        // The id is the same for all changes, none of which may suppress another.
        let earlier = earlier.with_sdk_invocation("id");
        client.send(&earlier).await?;
        let replaced = read_setting().await;
        client.send(&later.with_sdk_invocation("id")).await?;
        let expected = read_setting().await;
        assert_ne!(expected, replaced, "{name}");
        cluster.create_node_client(1).send(&earlier).await?;
        assert_eq!(read_setting().await, expected, "{name}");
    }
    Ok(())
}

#[tokio::test]
async fn refused_change_of_a_setting_is_not_applied_by_a_later_attempt() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let change = build_default_retention(1).with_sdk_invocation("id");
    assert_eq!(get_code(client.send(&change).await), "InvalidBucketState");
    client.set_versioning(BUCKET, "Enabled").await?;
    client.send(&build_default_retention(90)).await?;
    assert_eq!(get_code(client.send(&change).await), "InvalidBucketState");
    Ok(())
}

#[tokio::test]
async fn repeated_deletion_spares_a_later_bucket_and_its_uploads() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let deletion = build_request(Method::DELETE, "").with_sdk_invocation("id");
    client.send(&deletion).await?;
    client.create_bucket(BUCKET).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let part = client.upload_part(&upload, 1, "part").await?;
    client.send(&deletion).await?;
    client.complete_upload(&upload, &[part]).await?;
    Ok(())
}

#[tokio::test]
async fn refused_deletion_is_not_applied_by_a_later_attempt() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let [first, second] =
        ["1", "2"].map(|id| build_request(Method::DELETE, "").with_sdk_invocation(id));
    client.put_object(BUCKET, "key", "content").await?;
    assert_eq!(get_code(client.send(&first).await), "BucketNotEmpty");
    client.delete_object(BUCKET, "key").await?;
    assert_eq!(get_code(client.send(&first).await), "BucketNotEmpty");

    client.delete_bucket(BUCKET).await?;
    assert_eq!(get_code(client.send(&second).await), "NoSuchBucket");
    client.create_bucket(BUCKET).await?;
    assert_eq!(get_code(client.send(&second).await), "NoSuchBucket");
    client.put_object(BUCKET, "key", "content").await?;
    Ok(())
}
