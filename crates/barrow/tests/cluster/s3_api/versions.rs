//! The rights of versions and object lock, and repeated requests in a bucket with versioning.

use anyhow::Result;
use barrow_client::{Method, Request};

use super::access::add_key_with_rights;
use super::repeats::RequestExt;
use super::{build_request, get_code, start_small_cluster};
use crate::BUCKET;

fn build_locked_put(mode: &str) -> Request {
    build_request(Method::PUT, "master")
        .with_header("x-amz-object-lock-mode", mode)
        .with_header("x-amz-object-lock-retain-until-date", "2999-01-01T00:00:00Z")
}

fn build_deletion(id: &str) -> Request {
    build_request(Method::DELETE, "master")
        .with_query("versionId", id)
        .with_header("x-amz-bypass-governance-retention", "True")
}

#[tokio::test]
async fn rights_of_a_bucket_without_versioning_destroy_no_version() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let rights = ["read", "list", "write", "overwrite", "delete", "manage"];
    let editor = add_key_with_rights(&cluster, &rights).await?;
    // Without versioning, the null version is the object.
    editor.put_object(BUCKET, "master", "draft").await?;
    editor.delete_version(BUCKET, "master", "null").await?;
    editor.put_object(BUCKET, "master", "original").await?;
    admin.set_versioning(BUCKET, "Enabled").await?;
    admin.enable_object_lock(BUCKET).await?;

    let id = editor.put_version(BUCKET, "master", "later").await?;
    let marker = editor.add_delete_marker(BUCKET, "master").await?;
    let configure = |name| build_request(Method::PUT, "").with_query(name, "");
    let change_lock = |name| build_request(Method::PUT, "master").with_query(name, "");
    for request in [
        build_deletion("null"),
        build_deletion(&id),
        build_deletion(&marker),
        build_locked_put("COMPLIANCE"),
        change_lock("retention"),
        change_lock("legal-hold"),
        configure("versioning"),
        configure("object-lock"),
        configure("lifecycle"),
        configure("cors"),
        configure("acl"),
        build_request(Method::DELETE, "").with_query("publicAccessBlock", ""),
        build_request(Method::DELETE, "").with_query("lifecycle", ""),
    ] {
        assert_eq!(get_code(editor.send(&request).await), "AccessDenied", "{request:?}");
    }
    let list =
        format!("<Delete><Object><Key>master</Key><VersionId>{id}</VersionId></Object></Delete>");
    let bulk_deletion = build_request(Method::POST, "").with_query("delete", "").with_body(list);
    assert!(editor.send(&bulk_deletion).await?.get_text().contains("delete_version right"));
    assert_eq!(admin.list_versions(BUCKET, 1000).await?.len(), 3);
    Ok(())
}

#[tokio::test]
async fn governance_yields_only_to_its_right_and_compliance_to_no_key() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let cleaner = add_key_with_rights(&cluster, &["delete_version"]).await?;
    admin.set_versioning(BUCKET, "Enabled").await?;
    admin.enable_object_lock(BUCKET).await?;
    for (mode, expected) in [("GOVERNANCE", "OK"), ("COMPLIANCE", "AccessDenied")] {
        let response = admin.send(&build_locked_put(mode)).await?;
        let deletion = build_deletion(response.get_header("x-amz-version-id").unwrap());
        assert_eq!(get_code(cleaner.send(&deletion).await), "AccessDenied");
        assert_eq!(get_code(admin.send(&deletion).await), expected);
    }
    let removal = build_request(Method::PUT, "master")
        .with_query("retention", "")
        .with_header("x-amz-bypass-governance-retention", "true")
        .with_body("<Retention/>");
    assert_eq!(get_code(admin.send(&removal).await), "AccessDenied");
    assert_eq!(get_code(admin.set_versioning(BUCKET, "Suspended").await), "InvalidBucketState");
    Ok(())
}

#[tokio::test]
async fn repeated_invocation_gets_its_version_id_and_adds_no_version() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let mut objects = String::new();
    for (index, method) in [Method::DELETE, Method::PUT, Method::DELETE].into_iter().enumerate() {
        let request = build_request(method, "master").with_header("amz-sdk-invocation-id", index);
        let (original, repeat) = (client.send(&request).await?, client.send(&request).await?);
        let id = original.get_header("x-amz-version-id").unwrap();
        assert_eq!(repeat.get_header("x-amz-version-id"), Some(id));
        objects += &format!("<Object><Key>master</Key><VersionId>{id}</VersionId></Object>");
    }
    assert_eq!(client.list_versions(BUCKET, 1000).await?.len(), 3);

    // One invocation deletes several versions of one key.
    let bulk_deletion = build_request(Method::POST, "")
        .with_query("delete", "")
        .with_header("amz-sdk-invocation-id", "bulk")
        .with_body(format!("<Delete>{objects}</Delete>"));
    client.send(&bulk_deletion).await?;
    assert_eq!(client.list_versions(BUCKET, 1000).await?, []);
    Ok(())
}

#[tokio::test]
async fn write_and_delete_rights_do_not_remove_a_null_version_behind_a_delete_marker() -> Result<()>
{
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let writer = add_key_with_rights(&cluster, &["write", "delete"]).await?;
    admin.put_object(BUCKET, "master", "original").await?;
    admin.set_versioning(BUCKET, "Enabled").await?;
    admin.add_delete_marker(BUCKET, "master").await?;
    admin.set_versioning(BUCKET, "Suspended").await?;
    let versions = admin.list_versions(BUCKET, 1000).await?;

    let build_put = || build_request(Method::PUT, "master").with_body("later");
    let deletion = build_request(Method::DELETE, "master");
    for request in [build_put(), build_put().with_header("if-none-match", "*"), deletion] {
        assert_eq!(get_code(writer.send(&request).await), "AccessDenied");
    }
    let upload = writer.create_upload(BUCKET, "master").await?;
    let parts = [writer.upload_part(&upload, 1, "later").await?];
    assert_eq!(get_code(writer.complete_upload(&upload, &parts).await), "AccessDenied");
    assert_eq!(admin.list_versions(BUCKET, 1000).await?, versions);

    admin.delete_version(BUCKET, "master", "null").await?;
    Ok(writer.complete_upload(&upload, &parts).await.map(drop)?)
}

#[tokio::test]
async fn deletion_with_if_match_succeeds_only_once() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    for (expected, version_count) in [("NoSuchKey", 0), ("PreconditionFailed", 2)] {
        let put = client.send(&build_request(Method::PUT, "master")).await?;
        let etag = put.get_header("etag").unwrap();
        let deletion = build_request(Method::DELETE, "master").with_header("if-match", etag);
        client.send(&deletion).await?;
        assert_eq!(get_code(client.send(&deletion).await), expected);
        assert_eq!(client.list_versions(BUCKET, 1000).await?.len(), version_count);
        client.set_versioning(BUCKET, "Enabled").await?;
    }
    Ok(())
}

#[tokio::test]
async fn retry_of_a_conditional_deletion_succeeds_on_a_key_with_many_answers() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let id = client.put_version(BUCKET, "master", "content").await?;
    for index in 0..70 {
        let put = build_request(Method::PUT, "master").with_sdk_invocation(format!("put{index}"));
        client.send(&put).await?;
    }
    let deletion = build_deletion(&id).with_header("if-match", "*").with_sdk_invocation("deletion");
    client.send(&deletion).await?;
    Ok(client.send(&deletion).await.map(drop)?)
}

#[tokio::test]
async fn object_from_before_versioning_is_restored_as_the_null_version() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "master", "content").await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let copy = build_request(Method::PUT, "master")
        .with_header("x-amz-copy-source", format!("{BUCKET}/master?versionId=null"));
    client.send(&copy).await?;
    assert_eq!(client.list_versions(BUCKET, 1000).await?.len(), 2);
    Ok(())
}

#[tokio::test]
async fn listing_after_a_deleted_null_version_omits_no_older_one() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let id = client.put_version(BUCKET, "master", "older").await?;
    client.set_versioning(BUCKET, "Suspended").await?;
    client.put_object(BUCKET, "master", "newer").await?;
    client.delete_version(BUCKET, "master", "null").await?;
    let listing = build_request(Method::GET, "")
        .with_query("versions", "")
        .with_query("key-marker", "master")
        .with_query("version-id-marker", "null");
    let text = client.send(&listing).await?.get_text();
    assert!(text.contains(&id), "{text}");
    Ok(())
}
