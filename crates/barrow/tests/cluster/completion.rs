//! Complete, Abort, conditional writes and their races.

use std::fs;

use anyhow::Result;
use barrow_client::{Client, Content, Method, Part, Request, StatusCode, Upload};
use barrow_protocol::records::MAX_COMPLETION_COUNT;
use barrow_testkit::{Disk, wait_until};
use futures::future::{join_all, try_join_all};

use crate::garbage::list_upload_files;
use crate::{BUCKET, KIB, start_cluster};

const PART_SIZE: u64 = 100 * KIB;

/// Uploads one part and then deletes its shard files from `disks`.
async fn upload_damaged_part(
    client: &Client,
    upload: &Upload,
    number: u32,
    content: Content,
    disks: &[&Disk],
) -> Result<Part> {
    let part = client.upload_part(upload, number, content).await?;
    // Stragglers and backfill may add the files of other parts meanwhile.
    let prefix = format!("{number:05}-");
    let list_part_files = || {
        let mut paths = list_upload_files(disks);
        paths.retain(|path| {
            path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(&prefix))
                && path.extension().is_some_and(|it| it == "shard")
        });
        paths
    };
    barrow_testkit::wait_until("the disks have committed the part", || async {
        Ok(list_part_files().len() == disks.len())
    })
    .await?;
    list_part_files().iter().try_for_each(fs::remove_file)?;
    Ok(part)
}

#[tokio::test]
async fn part_lost_on_five_disks_fails_until_it_is_uploaded_again() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = Content::new(1, 2 * PART_SIZE);
    let second = content.slice(PART_SIZE..2 * PART_SIZE);
    let upload = client.create_upload(BUCKET, "master").await?;
    let parts = [
        client.upload_part(&upload, 1, content.slice(0..PART_SIZE)).await?,
        upload_damaged_part(&client, &upload, 2, second, &cluster.list_disks()[..5]).await?,
    ];

    let error = client.complete_upload(&upload, &parts).await.unwrap_err();
    assert_eq!(error.get_code(), "InvalidPart", "{error}");
    assert_eq!(client.get_object(BUCKET, "master").await.unwrap_err().get_code(), "NoSuchKey");

    client.upload_part(&upload, 2, second).await?;
    client.complete_upload(&upload, &parts).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn complete_rebuilds_shards_when_no_disk_holds_every_part() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = Content::new(1, 4 * PART_SIZE);
    let upload = client.create_upload(BUCKET, "master").await?;
    let (disks, mut parts) = (cluster.list_disks(), Vec::new());
    for ((content, disks), number) in content.split_parts(PART_SIZE).zip(disks.chunks(3)).zip(1..) {
        parts.push(upload_damaged_part(&client, &upload, number, content, disks).await?);
    }

    try_join_all((0..3).map(|_| client.complete_upload(&upload, &parts))).await?;

    let holders = cluster.get_holders(BUCKET, "master").await?;
    assert!(holders.len() >= 9, "{} holders", holders.len());
    let survivors: Vec<_> = holders.iter().take(8).map(|disk| disk.node_index).collect();
    cluster.kill_nodes((0..12).filter(|index| !survivors.contains(index))).await?;
    Ok(cluster.create_node_client(survivors[0]).verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn failed_second_body_leaves_the_acknowledged_one() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let (first, second) = (Content::new(1, PART_SIZE), Content::new(2, PART_SIZE));
    let upload = client.create_upload(BUCKET, "master").await?;
    let part = client.upload_part(&upload, 1, first).await?;

    // Full disks still answer metadata calls, so the second body reaches the other 8 disks.
    for disk in &cluster.list_disks()[..4] {
        cluster.set_fault(&disk.id, "--capacity 1KiB").await?;
    }
    let error = client.upload_part(&upload, 1, second).await.unwrap_err();
    assert!(error.get_status().is_some_and(|status| status.is_server_error()), "{error}");
    cluster.clear_fault("all").await?;
    wait_until("no disk is full", || async {
        let status = cluster.get_status().await?;
        Ok((0..4).all(|index| status["nodes"][index]["disks"][0]["is_full"] == false))
    })
    .await?;

    client.complete_upload(&upload, &[part]).await?;
    Ok(client.verify_object(BUCKET, "master", first).await?)
}

#[tokio::test]
async fn invalid_part_lists_leave_the_upload_open() -> Result<()> {
    let (_cluster, client) = start_cluster().await?;
    let content = Content::new(1, PART_SIZE + 10);
    let upload = client.create_upload(BUCKET, "master").await?;
    let parts = client.upload_parts(&upload, content, PART_SIZE, 2).await?;
    let extra = client.upload_part(&upload, 3, "unlisted").await?;
    let (first, second) = (parts[0].clone(), parts[1].clone());

    for (expected_code, listed) in [
        ("InvalidPartOrder", vec![second.clone(), first.clone()]),
        ("InvalidPartOrder", vec![first.clone(), first.clone()]),
        ("InvalidPart", vec![Part { number: 1, etag: second.etag.clone() }]),
        ("InvalidPart", vec![Part { number: 4, etag: first.etag.clone() }]),
        ("EntityTooSmall", vec![first, second, extra]),
    ] {
        let error = client.complete_upload(&upload, &listed).await.unwrap_err();
        assert_eq!(error.get_code(), expected_code, "{listed:?}");
    }

    client.complete_upload(&upload, &parts).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn complete_with_eight_disks_is_retryable() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = Content::new(1, 2 * PART_SIZE);
    let upload = client.create_upload(BUCKET, "master").await?;
    let parts = client.upload_parts(&upload, content, PART_SIZE, 2).await?;
    cluster.kill_nodes(8..12).await?;

    let client = cluster.create_node_client(0);
    let error = client.complete_upload(&upload, &parts).await.unwrap_err();
    assert_eq!(error.get_status(), Some(StatusCode::SERVICE_UNAVAILABLE), "{error}");

    cluster.start_node(8).await?;
    barrow_testkit::wait_until("Complete succeeds", || async {
        Ok(client.complete_upload(&upload, &parts).await.map(|_| true)?)
    })
    .await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn repeated_complete_succeeds_without_restoring_a_replaced_object() -> Result<()> {
    let (_cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let parts = client.upload_parts(&upload, Content::new(1, 2 * PART_SIZE), PART_SIZE, 2).await?;
    let etags = try_join_all((0..12).map(|_| client.complete_upload(&upload, &parts))).await?;
    client.put_object(BUCKET, "master", "newer").await?;

    let repeated_etag = client.complete_upload(&upload, &parts).await?;
    assert_eq!(etags, vec![repeated_etag; 12]);
    let error = client.complete_upload(&upload, &parts[..1]).await.unwrap_err();
    assert_eq!(error.get_code(), "NoSuchUpload");
    assert_eq!(client.abort_upload(&upload).await.unwrap_err().get_code(), "NoSuchUpload");
    assert_eq!(client.get_object(BUCKET, "master").await?, "newer");
    Ok(())
}

#[tokio::test]
async fn exactly_one_conditional_write_wins() -> Result<()> {
    let (_cluster, client) = start_cluster().await?;
    let mut condition = ("if-none-match", "*".to_owned());
    for size in [100, PART_SIZE, 200] {
        let put = async |seed| {
            let request = Request::for_object(Method::PUT, BUCKET, "lock")
                .with_header(condition.0, &condition.1)
                .with_body(Content::new(seed, size));
            client.send(&request).await.map(|_| seed)
        };
        let results = join_all((0..12).map(put)).await;

        let winners: Vec<_> = results.iter().flatten().collect();
        assert_eq!(winners.len(), 1, "{results:?}");
        for error in results.iter().filter_map(|result| result.as_ref().err()) {
            assert_eq!(error.get_code(), "PreconditionFailed", "{error}");
        }
        client.verify_object(BUCKET, "lock", Content::new(*winners[0], size)).await?;
        condition = ("if-match", client.head_object(BUCKET, "lock").await?.etag);
    }
    Ok(())
}

#[tokio::test]
async fn write_and_bucket_deletion_never_both_succeed() -> Result<()> {
    let (_cluster, client) = start_cluster().await?;
    // The write's delay moves toward the point at which either side may win.
    let (mut delay, mut win_counts) = (std::time::Duration::ZERO, [0, 0]);
    for round in 0..60 {
        let bucket = format!("race-{round}");
        let content = Content::new(round, if round % 2 == 0 { 100 } else { PART_SIZE });
        client.create_bucket(&bucket).await?;
        let put = async {
            tokio::time::sleep(delay).await;
            client.put_object(&bucket, "key", content).await
        };
        match tokio::join!(put, client.delete_bucket(&bucket)) {
            (Ok(_), Err(error)) if error.get_code() == "BucketNotEmpty" => {
                client.verify_object(&bucket, "key", content).await?;
                win_counts[0] += 1;
                delay = 2 * delay + std::time::Duration::from_micros(300);
            }
            (Err(error), Ok(())) if error.get_code() == "NoSuchBucket" => {
                win_counts[1] += 1;
                delay = (delay / 2).saturating_sub(std::time::Duration::from_micros(300));
                client.create_bucket(&bucket).await?;
                assert!(client.list_objects(&bucket, "").await?.is_empty());
            }
            results => panic!("round {round}: {results:?}"),
        }
    }
    assert!(!win_counts.contains(&0), "wins of the write and of the deletion: {win_counts:?}");
    Ok(())
}

#[tokio::test]
async fn upload_does_not_outlive_its_bucket() -> Result<()> {
    let (_cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let parts = [client.upload_part(&upload, 1, "content").await?];
    client.delete_bucket(BUCKET).await?;
    assert_eq!(
        client.complete_upload(&upload, &parts).await.unwrap_err().get_code(),
        "NoSuchBucket"
    );

    client.create_bucket(BUCKET).await?;
    assert_eq!(
        client.complete_upload(&upload, &parts).await.unwrap_err().get_code(),
        "NoSuchUpload"
    );
    assert!(client.list_objects(BUCKET, "").await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn repeated_complete_finds_a_version_whose_completion_is_forgotten() -> Result<()> {
    let (_cluster, client) = start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let upload_version = async || {
        let upload = client.create_upload(BUCKET, "master").await?;
        let parts = [client.upload_part(&upload, 1, upload.id.clone()).await?];
        anyhow::Ok((client.complete_upload(&upload, &parts).await?, upload, parts))
    };
    let (etag, upload, parts) = upload_version().await?;
    // Successive Completes of one key would each wait for the next second.
    for batch in Vec::from_iter(1..MAX_COMPLETION_COUNT).chunks(24) {
        futures::future::try_join_all(batch.iter().map(|_| upload_version())).await?;
    }
    let (.., other_parts) = upload_version().await?;
    assert_eq!(client.complete_upload(&upload, &parts).await?, etag);
    let error = client.complete_upload(&upload, &other_parts).await.unwrap_err();
    assert_eq!(error.get_code(), "NoSuchUpload");
    Ok(())
}
