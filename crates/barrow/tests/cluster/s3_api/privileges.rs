//! Rights by key prefix, and the monitoring key.

use std::fs;

use anyhow::Result;
use barrow_client::{Client, Method, Request};

use super::access::add_key;
use super::{build_request, get_code, start_small_cluster};
use crate::BUCKET;

const OBJECT_RIGHTS: &str = "['read', 'list', 'write', 'overwrite', 'delete', 'delete_version', \
                             'lock', 'bypass_governance']";

pub(super) fn build_deletion(keys: &[&str]) -> Request {
    let objects: String =
        keys.iter().map(|key| format!("<Object><Key>{key}</Key></Object>")).collect();
    let document = format!("<Delete>{objects}</Delete>");
    build_request(Method::POST, "").with_query("delete", "").with_body(document)
}

pub(super) fn build_copy(source: &str, key: &str) -> Request {
    build_request(Method::PUT, key).with_header("x-amz-copy-source", format!("{BUCKET}/{source}"))
}

fn build_retained_put(key: &str) -> Request {
    build_request(Method::PUT, key)
        .with_header("x-amz-object-lock-mode", "GOVERNANCE")
        .with_header("x-amz-object-lock-retain-until-date", "2999-01-01T00:00:00Z")
}

/// Returns requests that use each right for `key`, in an order in which all can succeed.
async fn build_requests(admin: &Client, key: &str) -> Result<Vec<Request>> {
    let version = admin.put_version(BUCKET, key, "content").await?;
    let upload = admin.create_upload(BUCKET, key).await?;
    let listing = build_request(Method::GET, "").with_query("prefix", key);
    let hold = "<LegalHold><Status>OFF</Status></LegalHold>";
    Ok(vec![
        build_request(Method::GET, key),
        build_request(Method::GET, key).with_query("versionId", &version),
        build_request(Method::GET, key).with_query("tagging", ""),
        build_request(Method::DELETE, key).with_query("tagging", ""),
        build_request(Method::PUT, key).with_query("legal-hold", "").with_body(hold),
        listing.clone(),
        listing.clone().with_query("list-type", 2),
        listing.clone().with_query("versions", ""),
        listing.with_query("uploads", ""),
        build_copy(key, "show-a/copy"),
        build_copy("show-a/copy", key),
        build_retained_put(key),
        build_request(Method::POST, key).with_query("uploads", ""),
        upload.build_request(Method::PUT).with_query("partNumber", 1).with_body("part"),
        upload.build_request(Method::GET),
        upload.build_request(Method::DELETE),
        build_request(Method::DELETE, key),
        build_request(Method::DELETE, key).with_query("versionId", &version),
    ])
}

#[tokio::test]
async fn each_right_applies_only_under_its_prefix() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    admin.set_versioning(BUCKET, "Enabled").await?;
    admin.enable_object_lock(BUCKET).await?;
    let settings = format!("buckets = {{ 'masters/show-a/*' = {OBJECT_RIGHTS} }}");
    let render = add_key(&cluster, &settings).await?;
    for (key, expected) in
        [("show-a/1", "OK"), ("show-ab/1", "AccessDenied"), ("show-a", "AccessDenied")]
    {
        for request in build_requests(&admin, key).await? {
            assert_eq!(get_code(render.send(&request).await), expected, "{request:?}");
        }
    }

    let foreign_upload = admin.create_upload(BUCKET, "show-b/1").await?;
    let parts = [admin.upload_part(&foreign_upload, 1, "part").await?];
    assert_eq!(get_code(render.complete_upload(&foreign_upload, &parts).await), "AccessDenied");
    let renamed_upload =
        build_request(Method::GET, "show-a/1").with_query("uploadId", &foreign_upload.id);
    assert_eq!(get_code(render.send(&renamed_upload).await), "NoSuchUpload");
    let upload = render.create_upload(BUCKET, "show-a/2").await?;
    let part_copy = upload.build_request(Method::PUT).with_query("partNumber", 1);
    for request in [
        part_copy.with_header("x-amz-copy-source", "masters/show-ab/1"),
        build_request(Method::GET, ""),
        build_request(Method::DELETE, ""),
        build_request(Method::DELETE, "").with_query("lifecycle", ""),
    ] {
        assert_eq!(get_code(render.send(&request).await), "AccessDenied", "{request:?}");
    }
    Ok(())
}

#[tokio::test]
async fn no_answer_reveals_another_prefix() -> Result<()> {
    const HIDDEN_NAME: &str = "unannounced";
    let (cluster, admin) = start_small_cluster(&[]).await?;
    admin.create_bucket("whole").await?;
    admin.set_versioning(BUCKET, "Enabled").await?;
    let settings = [
        (
            "lifecycle",
            "<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix>unannounced/</Prefix>\
             <Expiration><Days>900</Days></Expiration></Rule></LifecycleConfiguration>",
        ),
        (
            "tagging",
            "<Tagging><TagSet><Tag><Key>show</Key><Value>unannounced</Value></Tag></TagSet></Tagging>",
        ),
        (
            "cors",
            "<CORSConfiguration><CORSRule><AllowedOrigin>https://unannounced.example</AllowedOrigin>\
             <AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>",
        ),
    ];
    for (name, document) in settings {
        admin.configure_bucket(BUCKET, name, document).await?;
        admin.configure_bucket("whole", name, document).await?;
    }
    // One hidden key sorts before the permitted prefix, and one after it.
    let keys = ["a/unannounced", "show-a/1", "z/unannounced"];
    for key in keys {
        admin.put_object(BUCKET, key, "first").await?;
        admin.put_object(BUCKET, key, "second").await?;
        admin.create_upload(BUCKET, key).await?;
    }
    let rights = format!("buckets = {{ 'masters/show-a/*' = {OBJECT_RIGHTS}, whole = ['write'] }}");
    let render = add_key(&cluster, &rights).await?;

    for (name, _) in settings {
        let request = build_request(Method::GET, "").with_query(name, "");
        assert_eq!(get_code(render.send(&request).await), "AccessDenied", "{name}");
        let request = Request::new(Method::GET, "/whole").with_query(name, "");
        assert!(render.send(&request).await?.get_text().contains(HIDDEN_NAME), "{name}");
    }
    // Clients read these before an upload or a recursive deletion.
    for name in ["location", "versioning", "acl"] {
        render.send(&build_request(Method::GET, "").with_query(name, "")).await?;
    }

    let listing = build_request(Method::GET, "").with_query("prefix", "show-a/");
    for marker in ["", "a/", keys[0], "show-a/1", "z/", keys[2]] {
        let key_listing = listing.clone().with_query("key-marker", marker);
        let versions = key_listing.clone().with_query("versions", "");
        let mut requests = vec![
            listing.clone().with_query("marker", marker).with_query("delimiter", "/"),
            listing.clone().with_query("list-type", 2).with_query("start-after", marker),
            versions.clone(),
            key_listing.with_query("uploads", ""),
        ];
        if !marker.is_empty() {
            requests.push(versions.with_query("version-id-marker", "null"));
        }
        for request in requests {
            let text = render.send(&request).await?.get_text();
            // A response repeats the marker of its request.
            let expected_count = usize::from(marker.contains(HIDDEN_NAME));
            assert_eq!(text.matches(HIDDEN_NAME).count(), expected_count, "{text}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn each_key_of_a_bulk_deletion_needs_its_own_rights() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    admin.set_versioning(BUCKET, "Enabled").await?;
    admin.enable_object_lock(BUCKET).await?;
    let settings = "buckets = { 'masters/a/*' = ['delete_version', 'bypass_governance'], \
                    'mas*/b/*' = ['delete_version'], '*/c/*' = ['delete'] }";
    let render = add_key(&cluster, settings).await?;
    let mut objects = String::new();
    for key in ["a/1", "b/1", "c/1", "d/1"] {
        let response = admin.send(&build_retained_put(key)).await?;
        let id = response.get_header("x-amz-version-id").unwrap();
        objects += &format!("<Object><Key>{key}</Key><VersionId>{id}</VersionId></Object>");
    }
    let deletion = build_deletion(&[])
        .with_header("x-amz-bypass-governance-retention", true)
        .with_body(format!("<Delete>{objects}</Delete>"));
    for (request, expected) in [
        (deletion, vec!["b/1", "c/1", "d/1"]),
        (build_deletion(&["b/1", "c/1", "d/1"]), vec!["b/1", "d/1"]),
    ] {
        let text = render.send(&request).await?.get_text();
        assert_eq!(text.matches("<Code>AccessDenied<").count(), expected.len(), "{text}");
        let objects = admin.list_objects(BUCKET, "").await?;
        assert_eq!(objects.iter().map(|object| &object.key).collect::<Vec<_>>(), expected);
    }
    Ok(())
}

#[tokio::test]
async fn monitoring_key_runs_status_and_reads_or_changes_nothing() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    admin.put_object(BUCKET, "master", "content").await?;
    admin.create_bucket("empty").await?;
    let monitor = add_key(&cluster, "monitor = true").await?;
    cluster.wait_until_healthy().await?;
    // From here on the directory is a workstation that has only the monitoring key's secret.
    fs::remove_dir_all(cluster.config_path.with_file_name("secrets"))?;

    cluster.run_command(&["admin", "status"]).await?;
    cluster.run_command(&["admin", "uploads"]).await?;
    let usage = cluster.run_command(&["admin", "usage", "empty"]).await?;
    assert_eq!(usage, "empty: 0 B in 0 objects\n");
    let absent = cluster.try_command(&["admin", "usage", "absent"]).await?;
    assert!(String::from_utf8(absent.stderr)?.contains("does not exist"));
    for arguments in [
        &["admin", "inspect", "masters/master"][..],
        &["admin", "verify", "masters/master"],
        &["admin", "scrub"],
        &["admin", "reset-set", "0", "--accept-data-loss"],
        &["fault", "clear", "--disk", "all"],
    ] {
        let message = String::from_utf8(cluster.try_command(arguments).await?.stderr)?;
        assert!(message.contains("needs an admin key"), "{arguments:?}: {message}");
    }
    for request in [
        build_request(Method::GET, "master"),
        build_request(Method::GET, ""),
        build_request(Method::PUT, "new"),
        build_request(Method::DELETE, "master"),
        Request::new(Method::GET, "/_barrow/admin/list"),
        Request::new(Method::GET, "/_barrow/admin/revoke-key"),
        Request::new(Method::GET, "/_barrow/admin/delete-lost"),
    ] {
        assert_eq!(get_code(monitor.send(&request).await), "AccessDenied", "{request:?}");
    }
    Ok(())
}
