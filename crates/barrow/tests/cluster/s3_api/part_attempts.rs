//! Attempts of a part that are interrupted or overlap.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use barrow_client::{Content, Method, Part, Upload};
use barrow_testkit::{Cluster, wait_until};

use super::start_small_cluster;
use super::wire::{CONTINUE, RawConnection, sign_head_at};
use crate::repair::wait_for_status;
use crate::{BUCKET, KIB, repeat_until_conclusive, start_cluster};

/// Returns the headers of part 1, of one byte.
fn sign_part(cluster: &Cluster, upload: &Upload, signed_at: SystemTime) -> Result<String> {
    let line = format!("PUT /masters/master?partNumber=1&uploadId={}", upload.id);
    sign_head_at(cluster, &line, &[("content-length", "1"), ("expect", "100-continue")], signed_at)
}

/// Sends the headers of part 1, signed `age_seconds` ago.
async fn send_head(cluster: &Cluster, upload: &Upload, age_seconds: u64) -> Result<RawConnection> {
    let signed_at = SystemTime::now() - Duration::from_secs(age_seconds);
    RawConnection::open(cluster, &sign_part(cluster, upload, signed_at)?).await
}

/// Like [`send_head`], and returns once the part has opened its streams.
pub async fn start_part(
    cluster: &Cluster,
    upload: &Upload,
    age_seconds: u64,
) -> Result<RawConnection> {
    let mut connection = send_head(cluster, upload, age_seconds).await?;
    connection.expect_response(CONTINUE).await?;
    Ok(connection)
}

async fn wait_for_file_count(cluster: &Cluster, extension: &str, minimum: usize) -> Result<()> {
    let has_files = || async { Ok(cluster.find_files(extension).len() >= minimum) };
    wait_until(&format!("{minimum} disks have a {extension}"), has_files).await
}

/// Returns once the first `shard_count` disks have committed part 1, while the others take `delay`.
pub async fn commit_shards(
    cluster: &Cluster,
    upload: &Upload,
    shard_count: usize,
    delay: &str,
) -> Result<RawConnection> {
    for disk in &cluster.list_disks()[shard_count..] {
        cluster.set_fault(&disk.id, &format!("--straggle-rate 1 --straggle-delay {delay}")).await?;
    }
    let mut connection = start_part(cluster, upload, 0).await?;
    connection.send_bytes(b"a").await?;
    wait_for_file_count(cluster, "shard", shard_count).await?;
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
    drop(commit_shards(&cluster, &upload, 6, "2s").await?);
    wait_for_file_count(&cluster, "shard", 12).await?;
    wait_for_file_count(&cluster, "marker", 12).await?;
    assert_eq!(complete_listed_parts(&cluster, &upload).await?, b"a");
    Ok(())
}

#[tokio::test]
async fn part_that_a_power_failure_has_interrupted_is_neither_listed_nor_at_risk() -> Result<()> {
    for shard_count in [5, 7] {
        let (cluster, client) = start_cluster().await?;
        let upload = client.create_upload(BUCKET, "master").await?;
        let _connection = commit_shards(&cluster, &upload, shard_count, "1h").await?;
        // No disk may see its gateway die.
        (0..12).for_each(|index| cluster.pause_node(index));
        cluster.kill_nodes(0..12).await?;
        cluster.start_nodes(0..11).await?;
        wait_for_status(&cluster, "11 disks serve", |it| it["sets"][0]["live_disk_count"] == 11)
            .await?;
        let client = cluster.create_node_client(1);
        assert_eq!(client.list_parts(&upload).await?, [], "{shard_count} shards");

        cluster.start_node(11).await?;
        cluster.wait_until_healthy().await?;
        assert_eq!(client.list_parts(&upload).await?, []);
        client.upload_part(&upload, 1, Content::new(1, KIB)).await?;
        complete_listed_parts(&cluster, &upload).await?;
        client.verify_object(BUCKET, "master", Content::new(1, KIB)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn unreadable_part_of_a_dead_gateway_is_neither_listed_nor_at_risk() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let _connection = commit_shards(&cluster, &upload, 6, "1h").await?;
    cluster.kill_node(0).await?;
    cluster.start_node(0).await?;
    for disk in &cluster.list_disks()[6..] {
        cluster.clear_fault(&disk.id).await?;
    }
    cluster.wait_until_healthy().await?;
    assert_eq!(cluster.create_node_client(1).list_parts(&upload).await?, []);
    Ok(())
}

#[tokio::test]
async fn part_that_has_failed_with_eight_shards_is_not_listed() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let mut connection = commit_shards(&cluster, &upload, 8, "1h").await?;
    cluster.kill_nodes(8..12).await?;
    connection.expect_response("HTTP/1.1 50").await?;
    assert_eq!(cluster.create_node_client(1).list_parts(&upload).await?, []);
    Ok(())
}

/// Sends the only byte of a part, and returns whether it was acknowledged or refused for a retry.
pub async fn finish_part(connection: &mut RawConnection, byte: u8) -> Result<bool> {
    connection.send_bytes(&[byte]).await?;
    let response = connection.read_response().await?;
    let is_acknowledged = response.starts_with("HTTP/1.1 200");
    ensure!(is_acknowledged || response.starts_with("HTTP/1.1 503"), "unexpected {response:?}");
    Ok(is_acknowledged)
}

#[tokio::test]
async fn last_acknowledged_of_two_overlapping_attempts_wins() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    for ages in [[0, 60], [60, 0]] {
        for finishing_order in [[0, 1], [1, 0]] {
            let upload = client.create_upload(BUCKET, "master").await?;
            let mut connections = Vec::new();
            for age_seconds in ages {
                connections.push(start_part(&cluster, &upload, age_seconds).await?);
            }
            let mut expected = Vec::new();
            for index in finishing_order {
                if finish_part(&mut connections[index], index as u8).await? {
                    expected = vec![index as u8];
                } else {
                    assert_ne!(index, finishing_order[0], "the first body to end was refused");
                    assert!(ages[index] > 0, "the later signature was refused, of ages {ages:?}");
                }
            }
            let winner = complete_listed_parts(&cluster, &upload).await?;
            assert_eq!(winner, expected, "ages {ages:?}, finishing order {finishing_order:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn attempt_that_was_signed_a_second_earlier_wins_if_it_is_acknowledged_last() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    // On a slow machine it becomes stale, which gives 503 before its commit and 500 after.
    repeat_until_conclusive("the earlier signature is acknowledged", async || {
        let upload = client.create_upload(BUCKET, "master").await?;
        let mut earlier = start_part(&cluster, &upload, 1).await?;
        client.upload_part(&upload, 1, "b").await?;
        earlier.send_bytes(b"a").await?;
        let response = earlier.read_response().await?;
        let expected = match &response[..12] {
            "HTTP/1.1 200" => b"a",
            "HTTP/1.1 500" | "HTTP/1.1 503" => b"b",
            _ => panic!("unexpected {response:?}"),
        };
        assert_eq!(complete_listed_parts(&cluster, &upload).await?, expected);
        Ok(expected == b"a")
    })
    .await
}

#[tokio::test]
async fn attempt_that_ends_last_outranks_one_that_was_signed_in_the_same_second() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let head = sign_part(&cluster, &upload, SystemTime::now())?;
    let mut connections = Vec::new();
    for _ in 0..3 {
        connections.push(RawConnection::open(&cluster, &head).await?);
        connections.last_mut().unwrap().expect_response(CONTINUE).await?;
    }
    for (index, connection) in connections.iter_mut().enumerate().rev() {
        assert!(finish_part(connection, index as u8).await?, "attempt {index} was refused");
    }
    assert_eq!(complete_listed_parts(&cluster, &upload).await?, [0]);
    Ok(())
}

#[tokio::test]
async fn attempt_that_may_have_timed_out_is_refused_and_its_retry_wins() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let mut stalled = start_part(&cluster, &upload, 60).await?;
    client.upload_part(&upload, 1, "b").await?;
    let parts = client.list_parts(&upload).await?;
    assert!(!finish_part(&mut stalled, b'a').await?);
    assert_eq!(client.list_parts(&upload).await?, parts);

    assert!(finish_part(&mut start_part(&cluster, &upload, 60).await?, b'a').await?);
    assert_eq!(complete_listed_parts(&cluster, &upload).await?, b"a");
    Ok(())
}

#[tokio::test]
async fn queued_part_is_refused_if_a_later_signature_wins_while_it_waits() -> Result<()> {
    let (cluster, _) =
        start_small_cluster(&[("admission.permits", "1"), ("s3.max_body_lag", "1h")]).await?;
    let client = cluster.create_node_client(1);
    let holder = start_part(&cluster, &client.create_upload(BUCKET, "master").await?, 0).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let mut queued = send_head(&cluster, &upload, 60).await?;
    client.upload_part(&upload, 1, "b").await?;
    drop(holder);
    queued.expect_response(CONTINUE).await?;
    queued.send_bytes(b"a").await?;
    queued.expect_response("HTTP/1.1 503").await?;
    assert_eq!(complete_listed_parts(&cluster, &upload).await?, b"b");
    Ok(())
}

/// Sends part 1 with a URL that was presigned at `time`, and returns whether it was acknowledged.
async fn send_presigned_part(
    cluster: &Cluster,
    upload: &Upload,
    time: SystemTime,
    byte: u8,
) -> Result<bool> {
    let uri = format!("http://localhost/masters/master?partNumber=1&uploadId={}", upload.id);
    let lifetime = Duration::from_hours(1);
    let uri = cluster.credentials.presign_uri(&Method::PUT, &uri.parse()?, time, lifetime)?;
    let path = uri.path_and_query().unwrap();
    let head = format!("PUT {path} HTTP/1.1\r\nhost: localhost\r\ncontent-length: 1\r\n\r\n");
    finish_part(&mut RawConnection::open(cluster, &head).await?, byte).await
}

#[tokio::test]
async fn presigned_part_is_refused_once_if_another_url_has_stored_a_body_since() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let [earlier, later] = [60, 30].map(|age| SystemTime::now() - Duration::from_secs(age));
    for byte in *b"ab" {
        assert!(send_presigned_part(&cluster, &upload, later, byte).await?);
    }
    let parts = client.list_parts(&upload).await?;
    assert!(!send_presigned_part(&cluster, &upload, earlier, b'c').await?);
    assert_eq!(client.list_parts(&upload).await?, parts);

    assert!(send_presigned_part(&cluster, &upload, earlier, b'c').await?);
    assert_eq!(complete_listed_parts(&cluster, &upload).await?, b"c");
    Ok(())
}

#[tokio::test]
async fn later_url_replaces_a_part_although_its_signer_has_a_clock_that_is_behind() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    for (age_seconds, byte) in [(60, b'a'), (50, b'b')] {
        let time = SystemTime::now() - Duration::from_secs(age_seconds);
        assert!(send_presigned_part(&cluster, &upload, time, byte).await?);
    }
    assert_eq!(complete_listed_parts(&cluster, &upload).await?, b"b");
    Ok(())
}
