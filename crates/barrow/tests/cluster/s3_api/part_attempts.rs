//! Attempts of a part that are interrupted or overlap.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::{Content, Part, Upload};
use barrow_testkit::{Cluster, wait_until};
use tokio::time::sleep;

use super::wire::{CONTINUE, RawConnection, sign_head_at};
use super::{get_code, start_small_cluster};
use crate::{BUCKET, KIB, start_cluster};

/// Sends the headers of part 1, of one byte and signed `age_seconds` ago.
async fn send_head(cluster: &Cluster, upload: &Upload, age_seconds: u64) -> Result<RawConnection> {
    let line = format!("PUT /masters/master?partNumber=1&uploadId={}", upload.id);
    let headers = [("content-length", "1"), ("expect", "100-continue")];
    let signed_at = SystemTime::now() - Duration::from_secs(age_seconds);
    RawConnection::open(cluster, &sign_head_at(cluster, &line, &headers, signed_at)?).await
}

/// Like [`send_head`], and returns once the part has opened its streams.
async fn start_part(cluster: &Cluster, upload: &Upload, age_seconds: u64) -> Result<RawConnection> {
    let mut connection = send_head(cluster, upload, age_seconds).await?;
    connection.expect_response(CONTINUE).await?;
    Ok(connection)
}

async fn wait_for_file_count(cluster: &Cluster, extension: &str, minimum: usize) -> Result<()> {
    let has_files = || async { Ok(cluster.find_files(extension).len() >= minimum) };
    wait_until(&format!("{minimum} disks have a {extension}"), has_files).await
}

/// Returns once the first 6 disks have committed part 1, while the others take `delay`.
async fn commit_six_shards(
    cluster: &Cluster,
    upload: &Upload,
    delay: &str,
) -> Result<RawConnection> {
    for disk in &cluster.list_disks()[6..] {
        cluster.set_fault(&disk.id, &format!("--straggle-rate 1 --straggle-delay {delay}")).await?;
    }
    let mut connection = start_part(cluster, upload, 0).await?;
    connection.send_bytes(b"a").await?;
    wait_for_file_count(cluster, "shard", 6).await?;
    Ok(connection)
}

/// Completes `upload` with the parts that ListParts shows, and returns the object.
async fn complete_listed_parts(cluster: &Cluster, upload: &Upload) -> Result<Vec<u8>> {
    let client = cluster.create_client();
    let listed = client.list_parts(upload).await?.into_iter();
    let parts = Vec::from_iter(listed.map(|it| Part { number: it.number, etag: it.etag }));
    client.complete_upload(upload, &parts).await?;
    Ok(client.get_object(BUCKET, "master").await?.into())
}

#[tokio::test]
async fn commit_finishes_after_its_client_has_left() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    drop(commit_six_shards(&cluster, &upload, "2s").await?);
    wait_for_file_count(&cluster, "shard", 12).await?;
    assert_eq!(complete_listed_parts(&cluster, &upload).await?, b"a");
    Ok(())
}

#[tokio::test]
async fn unreadable_part_of_a_dead_gateway_is_neither_listed_nor_at_risk() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let _connection = commit_six_shards(&cluster, &upload, "5s").await?;
    cluster.kill_node(0).await?;
    wait_for_file_count(&cluster, "refusal", 4).await?;
    // Leaves the files of a gateway whose last frame reached 7 disks.
    cluster.kill_nodes(7..12).await?;
    let late_shards =
        cluster.list_disks().into_iter().skip(7).flat_map(|it| it.find_files("shard"));
    Vec::from_iter(late_shards).iter().try_for_each(fs::remove_file)?;
    cluster.start_nodes((7..11).chain([0])).await?;
    let client = cluster.create_node_client(1);
    assert_eq!(get_code(client.list_parts(&upload).await), "ServiceUnavailable");

    cluster.start_node(11).await?;
    cluster.wait_until_healthy().await?;
    assert_eq!(client.list_parts(&upload).await?, []);
    client.upload_part(&upload, 1, Content::new(1, KIB)).await?;
    complete_listed_parts(&cluster, &upload).await?;
    Ok(client.verify_object(BUCKET, "master", Content::new(1, KIB)).await?)
}

#[tokio::test]
async fn overlapping_attempts_succeed_and_the_later_signature_wins() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    for ages in [[0, 60], [60, 0]] {
        for finishing_order in [[0, 1], [1, 0]] {
            let upload = client.create_upload(BUCKET, "master").await?;
            let mut connections = Vec::new();
            for age_seconds in ages {
                connections.push(start_part(&cluster, &upload, age_seconds).await?);
            }
            for index in finishing_order {
                connections[index].send_bytes(&[ages[index] as u8]).await?;
                connections[index].expect_response("200 OK").await?;
            }
            let winner_age = complete_listed_parts(&cluster, &upload).await?;
            assert_eq!(winner_age, [0], "ages {ages:?}, finishing order {finishing_order:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn queued_part_is_refused_only_if_the_later_signature_won_before_it_arrived() -> Result<()> {
    let (cluster, _) =
        start_small_cluster(&[("admission.permits", "1"), ("s3.max_body_lag", "1h")]).await?;
    let client = cluster.create_node_client(1);
    for (is_overlapping, expected_status) in [(true, "HTTP/1.1 200"), (false, "HTTP/1.1 503")] {
        let holder =
            start_part(&cluster, &client.create_upload(BUCKET, "master").await?, 0).await?;
        let upload = client.create_upload(BUCKET, "master").await?;
        if !is_overlapping {
            client.upload_part(&upload, 1, "b").await?;
        }
        let mut queued = send_head(&cluster, &upload, 60).await?;
        // Nothing shows when the queued request has read the part.
        sleep(Duration::from_secs(2)).await;
        client.upload_part(&upload, 1, "b").await?;
        drop(holder);
        queued.expect_response(CONTINUE).await?;
        queued.send_bytes(b"a").await?;
        queued.expect_response(expected_status).await?;
        assert_eq!(complete_listed_parts(&cluster, &upload).await?, b"b");
    }
    Ok(())
}
