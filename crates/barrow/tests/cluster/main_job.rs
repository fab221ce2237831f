//! The main job end to end: masters are uploaded and read back.

use anyhow::Result;
use barrow_client::{Content, PayloadMode, StatusCode};
use barrow_testkit::wait_until;

use crate::{BUCKET, KIB, MIB, start_cluster};

#[tokio::test]
async fn master_reads_back_in_every_payload_mode() -> Result<()> {
    let (_cluster, client) = start_cluster().await?;
    for (mode, seed) in PayloadMode::ALL.into_iter().zip(1..) {
        let client = client.with_options(|options| options.payload_mode = mode)?;
        let content = Content::new(seed, 5 * MIB + 17);
        client.upload_object(BUCKET, mode.get_name(), content, 2 * MIB).await?;
        client.verify_object(BUCKET, mode.get_name(), content).await?;
    }
    Ok(())
}

#[tokio::test]
async fn eight_restarted_holders_serve_a_master_and_seven_answer_503() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let content = Content::new(1, 20 * MIB);
    client.upload_object(BUCKET, "master", content, 640 * KIB).await?;
    let holders = cluster.get_holders(BUCKET, "master").await?;
    let survivors: Vec<usize> = holders.iter().rev().take(8).map(|disk| disk.node_index).collect();
    cluster.kill_nodes(0..12).await?;

    cluster.start_nodes(survivors[..7].iter().copied()).await?;
    let client = cluster.create_node_client(survivors[0]);
    let error = client.verify_object(BUCKET, "master", content).await.unwrap_err();
    assert_eq!(error.get_status(), Some(StatusCode::SERVICE_UNAVAILABLE), "{error}");

    cluster.start_node(survivors[7]).await?;
    wait_until("the 8 disks have caught up", || async {
        Ok(client.head_object(BUCKET, "master").await?.size == content.len())
    })
    .await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn master_with_several_pages_of_parts_up_to_number_10_000_reads_back() -> Result<()> {
    let (_cluster, client) = start_cluster().await?;
    let content = Content::new(1, 1101 * KIB);
    let upload = client.create_upload(BUCKET, "master").await?;
    let mut parts = client.upload_parts(&upload, content.slice(0..1100 * KIB), KIB, 64).await?;
    parts.push(client.upload_part(&upload, 10_000, content.slice(1100 * KIB..1101 * KIB)).await?);
    assert_eq!(client.list_parts(&upload).await?.len(), 1101);
    assert!(client.complete_upload(&upload, &parts).await?.ends_with("-1101\""));
    Ok(client.verify_object(BUCKET, "master", content).await?)
}
