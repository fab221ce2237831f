//! `barrow admin salvage --export`.

use std::fs;

use anyhow::{Context, Result};
use barrow_client::{Client, Content, Method, Request};
use barrow_config::EXPORT_BUCKET;
use barrow_maintenance::ExportIndexEntry;
use barrow_testkit::{Cluster, Disk, Signal, wait_until};

use crate::integrity::CRC_POLYNOMIAL;
use crate::lost_objects::{lose_set, reset_set};
use crate::reset_sources::stop_survivors;
use crate::salvage::{check_salvage, list_versions, replace_disks};
use crate::{BUCKET, KIB, start_cluster};

/// Returns no entry if the export bucket does not exist.
pub async fn read_index(client: &Client) -> Result<Vec<ExportIndexEntry>> {
    let objects = match client.list_objects(EXPORT_BUCKET, "index/").await {
        Err(error) if error.get_code() == "NoSuchBucket" => Vec::new(),
        objects => objects?,
    };
    let mut entries = Vec::new();
    for object in objects {
        entries
            .push(serde_json::from_slice(&client.get_object(EXPORT_BUCKET, &object.key).await?)?);
    }
    Ok(entries)
}

fn find_entry<'a>(
    index: &'a [ExportIndexEntry],
    key: &str,
    version_id: &str,
) -> Result<&'a ExportIndexEntry> {
    let entry = index.iter().find(|entry| entry.key.key == key && entry.version_id == version_id);
    entry.with_context(|| format!("the index lacks version {version_id} of {key}: {index:?}"))
}

/// Stops `cluster`, and returns its disks.
async fn take_disks(cluster: &Cluster) -> Result<Vec<Disk>> {
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(0..12).await?;
    Ok(cluster.list_disks().into_iter().cloned().collect())
}

#[tokio::test]
async fn new_cluster_gets_every_version_of_a_lost_one_with_its_attributes() -> Result<()> {
    let (lost_cluster, client) = &start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    let long_key = &format!("映画 \"<1>\"\n{}", "x".repeat(1000));
    let [master, frame] = [700, 100].map(|size| Content::new(size, size * KIB));
    client.upload_object(BUCKET, long_key, master, 100 * KIB).await?;
    let master_etag = client.head_object(BUCKET, long_key).await?.etag;
    let master_id = list_versions(client).await?.remove(0);
    let frame_id = client.put_version(BUCKET, "frame", frame).await?;
    client.set_legal_hold(BUCKET, "frame", &frame_id, true).await?;
    client.add_delete_marker(BUCKET, "frame").await?;
    let request = Request::for_object(Method::PUT, BUCKET, "inline")
        .with_header("x-amz-meta-reel", "7")
        .with_header("x-amz-tagging", "state=final")
        .with_header("x-amz-checksum-crc32", "rfPzYw==");
    let inline = client.send(&request.with_body("data")).await?;
    let empty_id = client.put_version(BUCKET, "empty", "").await?;
    let old_disks = &take_disks(lost_cluster).await?;

    let (cluster, client) = &start_cluster().await?;
    check_salvage(cluster, old_disks, "--yes", (0, "Versions absent: 4.")).await?;
    check_salvage(cluster, old_disks, "--export --dry-run", (0, "Versions exportable: 4.")).await?;
    assert!(read_index(client).await?.is_empty());
    // One database suffices for the versions that it contains.
    check_salvage(
        cluster,
        &old_disks[..1],
        "--export --yes",
        (2, "exported: 2, too few disks: 2."),
    )
    .await?;
    // Complete records also replace the index entries of those 2.
    check_salvage(cluster, &old_disks[4..], "--export --yes", (0, "Versions exported: 4.")).await?;
    check_salvage(cluster, old_disks, "--export", (0, "no version that the cluster lacks")).await?;
    assert_eq!(list_versions(client).await?, [""; 0]);

    let index = &read_index(client).await?;
    let entry = find_entry(index, long_key, &master_id)?;
    assert!(entry.is_latest && entry.key.bucket == BUCKET && entry.size == 700 * KIB, "{entry:?}");
    client.verify_object(EXPORT_BUCKET, &entry.object, master).await?;
    assert_eq!(client.head_object(EXPORT_BUCKET, &entry.object).await?.etag, master_etag);
    assert_eq!(
        client.get_object(EXPORT_BUCKET, &find_entry(index, "empty", &empty_id)?.object).await?,
        ""
    );

    let entry = find_entry(index, "inline", inline.get_header("x-amz-version-id").unwrap())?;
    let request = Request::for_object(Method::GET, EXPORT_BUCKET, &entry.object);
    let copy = client.send(&request.with_header("x-amz-checksum-mode", "ENABLED")).await?;
    let headers = ["x-amz-meta-reel", "x-amz-tagging-count", "x-amz-checksum-crc32"];
    assert_eq!(headers.map(|name| copy.get_header(name)), ["7", "1", "rfPzYw=="].map(Some));

    let entry = find_entry(index, "frame", &frame_id)?;
    assert!(!entry.is_latest);
    client.verify_object(EXPORT_BUCKET, &entry.object, frame).await?;
    let copies = client.list_versions(EXPORT_BUCKET, 100).await?;
    assert_eq!(copies.iter().filter(|copy| copy.key.starts_with("objects/")).count(), 4);
    let copy_id = &copies.iter().find(|copy| copy.key == entry.object).unwrap().version_id;
    let refusal = client.delete_version(EXPORT_BUCKET, &entry.object, copy_id).await.unwrap_err();
    assert_eq!(refusal.get_code(), "AccessDenied");
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn manifest_of_a_refused_complete_is_neither_restored_nor_exported() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "frame", "published").await?;
    let upload = client.create_upload(BUCKET, "frame").await?;
    let etag = client.upload_part(&upload, 1, Content::new(1, 100 * KIB)).await?.etag;
    let part = format!("<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>");
    let request = (upload.build_request(Method::POST).with_header("if-none-match", "*"))
        .with_body(format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"));
    // Complete sends the manifest only while it waits for the register.
    cluster.set_fault("all", "--sync-time 50ms").await?;
    wait_until("each disk has the manifest", || async {
        assert_eq!(client.send(&request).await.unwrap_err().get_code(), "PreconditionFailed");
        Ok(cluster.find_files("manifest").len() == 12)
    })
    .await?;

    let old_disks = &replace_disks(cluster, 0..5, "old").await?;
    reset_set(cluster).await?;
    check_salvage(cluster, old_disks, "--export --yes", (0, "no version that the cluster lacks"))
        .await?;
    assert!(read_index(client).await?.is_empty());
    assert_eq!(client.get_object(BUCKET, "frame").await?, "published");
    assert_eq!(list_versions(client).await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn copy_of_an_empty_multipart_object_has_its_etag_checksum_and_part() -> Result<()> {
    let (lost_cluster, client) = &start_cluster().await?;
    let upload = client.create_upload(BUCKET, "empty").await?;
    client.complete_upload(&upload, &[client.upload_part(&upload, 7, "").await?]).await?;
    let read_attributes = async |client: &Client, bucket: &str, key: &str| {
        let request = Request::for_object(Method::GET, bucket, key).with_query("attributes", "");
        let request = request.with_header("x-amz-object-attributes", "ETag,Checksum,ObjectParts");
        // The parts of a copy always list their checksums.
        let text = client.send(&request).await?.get_text();
        anyhow::Ok(text.split_once("<Size>0</Size>").context("no part is listed")?.0.to_owned())
    };
    let expected = read_attributes(client, BUCKET, "empty").await?;
    let old_disks = &take_disks(lost_cluster).await?;

    let (cluster, client) = &start_cluster().await?;
    check_salvage(cluster, &old_disks[..4], "--export --yes", (0, "Versions exported: 1.")).await?;
    let copy = &read_index(client).await?[0].object;
    assert_eq!(read_attributes(client, EXPORT_BUCKET, copy).await?, expected);
    Ok(())
}

#[tokio::test]
async fn export_from_complete_records_corrects_one_from_outdated_disks() -> Result<()> {
    let (lost_cluster, client) = &start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    let id = &client.put_version(BUCKET, "frame", "content").await?;
    let client = &stop_survivors(lost_cluster).await?;
    client.set_legal_hold(BUCKET, "frame", id, true).await?;
    client.add_delete_marker(BUCKET, "frame").await?;
    lost_cluster.kill_nodes(0..9).await?;
    let old_disks = &Vec::from_iter(lost_cluster.list_disks().into_iter().cloned());

    let (cluster, client) = &start_cluster().await?;
    for (disks, output, is_corrected) in [
        (&old_disks[9..], "Versions exported: 1.", false),
        (&old_disks[8..], "Versions exported: 1.", true),
        (&old_disks[9..], "no version that the cluster lacks", true),
    ] {
        check_salvage(cluster, disks, "--export --yes", (0, output)).await?;
        let entry = &read_index(client).await?[0];
        let copy =
            client.send(&Request::for_object(Method::HEAD, EXPORT_BUCKET, &entry.object)).await?;
        let is_held = copy.get_header("x-amz-object-lock-legal-hold") == Some("ON");
        assert_eq!(
            [entry.source.has_complete_records, !entry.is_latest, is_held],
            [is_corrected; 3]
        );
    }
    Ok(())
}

#[tokio::test]
async fn export_that_continues_the_upload_of_another_sets_its_own_legal_hold() -> Result<()> {
    let (lost_cluster, client) = &start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    client.put_object(BUCKET, "frame", "content").await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let part = client.upload_part(&upload, 1, Content::new(1, 100 * KIB)).await?;
    client.complete_upload(&upload, &[part]).await?;
    client.set_legal_hold(BUCKET, "master", &list_versions(client).await?[1], true).await?;
    let old_disks = &take_disks(lost_cluster).await?;

    let (cluster, client) = &start_cluster().await?;
    let expected = (0, "Versions exported: 1.");
    check_salvage(cluster, old_disks, "--export --yes --prefix masters/frame", expected).await?;
    // An interrupted export from records without the hold leaves such an upload.
    let copy_key = &format!("objects/{}", upload.id);
    client.create_upload(EXPORT_BUCKET, copy_key).await?;
    check_salvage(cluster, old_disks, "--export --yes", expected).await?;
    let copy = client.send(&Request::for_object(Method::HEAD, EXPORT_BUCKET, copy_key)).await?;
    assert_eq!(copy.get_header("x-amz-object-lock-legal-hold"), Some("ON"));
    Ok(())
}

#[tokio::test]
async fn export_repeats_a_copy_that_a_later_loss_has_taken() -> Result<()> {
    let (lost_cluster, client) = &start_cluster().await?;
    let content = Content::new(1, 300 * KIB);
    client.put_object(BUCKET, "frame", content).await?;
    client.upload_object(BUCKET, "master", content, 100 * KIB).await?;
    let old_disks = &take_disks(lost_cluster).await?;

    let (cluster, client) = &start_cluster().await?;
    check_salvage(cluster, old_disks, "--export --yes", (0, "Versions exported: 2.")).await?;
    cluster.wait_until_healthy().await?;
    lose_set(cluster).await?;
    let options = &format!("--export --yes --prefix={BUCKET}/");
    check_salvage(cluster, old_disks, options, (0, "Versions exported: 2.")).await?;
    for entry in read_index(client).await? {
        client.verify_object(EXPORT_BUCKET, &entry.object, content).await?;
    }
    Ok(())
}

#[tokio::test]
async fn export_omits_shards_that_match_their_checksums_but_not_their_part() -> Result<()> {
    let (lost_cluster, client) = &start_cluster().await?;
    let sizes = Vec::from_iter((0..12).map(|index| 100 * KIB + index));
    for &size in &sizes {
        client.put_object(BUCKET, &size.to_string(), Content::new(size, size)).await?;
    }
    let old_disks = &take_disks(lost_cluster).await?[..9];
    for path in old_disks[0].find_files("shard") {
        let mut bytes = fs::read(&path)?;
        bytes.iter_mut().zip(CRC_POLYNOMIAL.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        fs::write(path, bytes)?;
    }

    let (cluster, client) = &start_cluster().await?;
    // Without a spare disk, a wrong shard can only be detected.
    check_salvage(cluster, &old_disks[..8], "--export --yes", (2, "failed")).await?;
    check_salvage(cluster, old_disks, "--export --yes", (0, "does not match the MD5 of its part"))
        .await?;
    let index = &read_index(client).await?;
    for size in sizes {
        let entry = find_entry(index, &size.to_string(), "null")?;
        client.verify_object(EXPORT_BUCKET, &entry.object, Content::new(size, size)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn key_with_every_right_in_every_bucket_cannot_use_the_export_bucket() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.put_object(BUCKET, "deleted", "secret").await?;
    cluster.wait_until_healthy().await?;
    replace_disks(cluster, 0..5, "old").await?;
    reset_set(cluster).await?;
    client.delete_object(BUCKET, "deleted").await?;
    check_salvage(cluster, &[], "--export --yes", (0, "Versions exported: 1.")).await?;
    let object = &read_index(client).await?.remove(0).object;

    fs::write(cluster.config_path.with_file_name("editor.secret"), "the secret of the editor")?;
    let entry = "\n[[access_keys]]\nid = 'editor'\nsecret = { file = 'editor.secret' }\n\
                 buckets = { '*' = ['read', 'list', 'write', 'delete', 'manage', 'configure'] }";
    fs::write(&cluster.config_path, fs::read_to_string(&cluster.config_path)? + entry)?;
    cluster.send_signal(0, Signal::HUP);
    let editor = &cluster.create_node_client(0).with_options(|options| {
        options.credentials.access_key = "editor".into();
        options.credentials.secret_key = "the secret of the editor".into();
    })?;
    wait_until("the node has loaded the key", || async {
        Ok(editor.list_objects(BUCKET, "").await.is_ok())
    })
    .await?;
    let copy = Request::for_object(Method::PUT, BUCKET, "copy")
        .with_header("x-amz-copy-source", format!("{EXPORT_BUCKET}/{object}"));
    for result in [
        editor.get_object(EXPORT_BUCKET, object).await.map(drop),
        editor.list_objects(EXPORT_BUCKET, "").await.map(drop),
        editor.delete_object(EXPORT_BUCKET, object).await,
        editor.send(&copy).await.map(drop),
    ] {
        assert_eq!(result.unwrap_err().get_code(), "AccessDenied");
    }
    client.send(&copy).await?;
    assert_eq!(client.get_object(BUCKET, "copy").await?, "secret");
    Ok(())
}
