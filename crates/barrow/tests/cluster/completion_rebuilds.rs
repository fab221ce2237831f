//! Completes that have to rebuild shards: their memory, and what they wait for.

use std::time::{Duration, Instant};

use anyhow::Result;
use barrow_client::{Content, Method, Part, Upload};
use barrow_testkit::{Cluster, wait_until};
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use crate::disks::wait_for_disk_state;
use crate::repair::wait_for_status;
use crate::{BUCKET, MIB, repeat_until_conclusive, start_cluster};

/// Uploads `upload_count` times `content` while nodes 9 to 11 are down. Node 9 then returns with a
/// disk of `bandwidth`, and node 8 goes down, so that a Complete has to rebuild every part.
async fn prepare_rebuilds(
    cluster: &Cluster,
    upload_count: usize,
    (content, part_size): (Content, u64),
    bandwidth: &str,
) -> Result<Vec<(Upload, Vec<Part>)>> {
    let (client, mut uploads) = (cluster.create_node_client(0), Vec::new());
    cluster.kill_nodes(9..12).await?;
    for index in 0..upload_count {
        let upload = client.create_upload(BUCKET, &format!("master-{index}")).await?;
        let parts = client.upload_parts(&upload, content, part_size, 4).await?;
        uploads.push((upload, parts));
    }
    // The gateway's hints would make the rebuilds unnecessary.
    cluster.kill_node(0).await?;
    cluster.start_node(0).await?;
    cluster.start_node(9).await?;
    let (disk, fault) = (&cluster.list_disks()[9].id, &format!("--bandwidth {bandwidth}"));
    wait_until("the disk is slow", || async { Ok(cluster.set_fault(disk, fault).await.is_ok()) })
        .await?;
    wait_for_status(cluster, "10 disks serve", |it| it["sets"][0]["live_disk_count"] == 10).await?;
    cluster.kill_node(8).await?;
    Ok(uploads)
}

#[tokio::test]
async fn concurrent_rebuilds_share_one_memory_budget() -> Result<()> {
    const GATEWAY: usize = 7;
    let (cluster, _) = start_cluster().await?;
    let uploads =
        prepare_rebuilds(&cluster, 16, (Content::new(1, 64 * MIB), 8 * MIB), "20MB").await?;
    let client = cluster.create_node_client(GATEWAY);
    let completions = uploads.iter().map(|(upload, parts)| client.complete_upload(upload, parts));
    try_join_all(completions).await?;
    let peak_bytes = cluster.get_resource_usage(GATEWAY)?.peak_resident_bytes;
    // Twice the budget of one set. The parts have 1,024 MiB.
    assert!(peak_bytes < 768 * MIB, "the node took {} MiB", peak_bytes / MIB);
    Ok(())
}

#[tokio::test]
async fn stragglers_of_a_paused_gateway_do_not_block_the_rebuild_of_their_shards() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    // The shards exceed what the stalled disks and their sockets buffer.
    let (gateway, content) = (cluster.create_node_client(0), Content::new(1, 160 * MIB));
    let upload = gateway.create_upload(BUCKET, "master").await?;
    let stalled = &cluster.list_disks()[9..];
    try_join_all(stalled.iter().map(|disk| cluster.set_fault(&disk.id, "--stall"))).await?;
    let part = gateway.upload_part(&upload, 1, content).await?;
    cluster.pause_node(0);
    try_join_all(stalled.iter().map(|disk| cluster.clear_fault(&disk.id))).await?;

    let has_all_shards = || async { Ok(cluster.find_files("shard").len() == 12) };
    wait_until("backfill has rebuilt the shards", has_all_shards).await?;
    let client = cluster.create_node_client(1);
    client.complete_upload(&upload, &[part]).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn complete_keeps_its_permit_after_its_client_has_left() -> Result<()> {
    const PERMIT_COUNT: usize = 128;
    let (cluster, _) = start_cluster().await?;
    let content = (Content::new(1, 400 * MIB), MIB);
    let (upload, parts) = prepare_rebuilds(&cluster, 1, content, "200kB").await?.remove(0);
    let client = cluster.create_node_client(7);
    let ended_upload = client.create_upload(BUCKET, "other").await?;
    client.abort_upload(&ended_upload).await?;
    wait_until("Abort finds no permit", || async {
        let completions = (0..PERMIT_COUNT).map(|_| client.complete_upload(&upload, &parts));
        _ = timeout(Duration::from_secs(2), join_all(completions)).await;
        client.send_once(&ended_upload.build_request(Method::DELETE)).await?;
        let refusals = r#"barrow_pool_refused_total{class="completion",reason="timeout"}"#;
        Ok(cluster.get_node_metrics(7).await?.sum_values(refusals) > 0.0)
    })
    .await
}

#[tokio::test]
async fn complete_stops_rebuilding_on_a_slow_disk_once_its_ninth_holder_returns() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    // Rebuilding every shard would take 100 s, and none takes so long that it times out.
    let content = (Content::new(1, 400 * MIB), MIB);
    let (upload, parts) = prepare_rebuilds(&cluster, 1, content, "500kB").await?.remove(0);
    let client = cluster.create_node_client(7);
    let restart_holder = async {
        wait_until("Complete has rebuilt a shard", || async {
            let metrics = cluster.get_node_metrics(7).await?;
            Ok(metrics.sum_values("barrow_complete_rebuilt_shards_total") > 0.0)
        })
        .await?;
        cluster.start_node(8).await
    };
    let (completion, restart) =
        tokio::join!(client.complete_upload(&upload, &parts), restart_holder);
    restart?;
    completion?;
    let rebuilt_count = cluster.list_disks()[9].find_files("shard").len();
    assert!(rebuilt_count < parts.len(), "Complete has waited for all {rebuilt_count} shards");
    Ok(client.verify_object(BUCKET, "master-0", content.0).await?)
}

#[tokio::test]
async fn complete_resumes_after_a_failure_that_leaves_the_set_a_quorum() -> Result<()> {
    repeat_until_conclusive(
        "the holder returns during the second search",
        complete_with_late_holder,
    )
    .await
}

/// Starts the eighth holder of a part after Complete's first search for holders. Returns false if
/// Complete has searched twice, and the holder's start was too slow for the second search.
async fn complete_with_late_holder() -> Result<bool> {
    const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);
    const MARGIN: Duration = Duration::from_secs(4);
    let content = Content::new(1, MIB);
    let (cluster, upload, parts) = upload_with_seven_holders(content).await?;
    let client = cluster.create_node_client(0);
    let started_at = Instant::now();
    let complete_upload =
        async { (client.complete_upload(&upload, &parts).await, started_at.elapsed()) };
    let start_holder = async {
        sleep(SEARCH_TIMEOUT + MARGIN).await;
        cluster.start_node(7).await?;
        wait_for_disk_state(&cluster, 7, "serving", "").await.map(|()| started_at.elapsed())
    };
    let ((completion, reply_delay), holder_delay) = tokio::join!(complete_upload, start_holder);
    let is_holder_late = holder_delay? + MARGIN > 2 * SEARCH_TIMEOUT;
    match completion {
        Err(error)
            if error.is_retryable() && is_holder_late && reply_delay >= 2 * SEARCH_TIMEOUT =>
        {
            return Ok(false);
        }
        result => result?,
    };
    client.verify_object(BUCKET, "master", content).await?;
    Ok(true)
}

/// Returns a set with 10 serving disks, of which 7 have the only part of the upload.
pub async fn upload_with_seven_holders(content: Content) -> Result<(Cluster, Upload, [Part; 1])> {
    let (cluster, mut uploads) =
        create_uploads_with_seven_holders(&["master".into()], content).await?;
    let (upload, parts) = uploads.remove(0);
    Ok((cluster, upload, parts))
}

/// Like [`upload_with_seven_holders`], with one upload for each of `keys`.
pub async fn create_uploads_with_seven_holders(
    keys: &[String],
    content: Content,
) -> Result<(Cluster, Vec<(Upload, [Part; 1])>)> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(0);
    let uploads = try_join_all(keys.iter().map(|key| client.create_upload(BUCKET, key))).await?;
    cluster.kill_nodes(9..12).await?;
    let uploads = try_join_all(uploads.into_iter().map(async |upload| {
        client.upload_part(&upload, 1, content).await.map(|part| (upload, [part]))
    }))
    .await?;
    // The gateway's hints would restore the missing shards.
    cluster.kill_node(0).await?;
    cluster.start_node(0).await?;
    wait_for_status(&cluster, "9 disks serve", |it| it["sets"][0]["live_disk_count"] == 9).await?;
    cluster.kill_nodes(7..9).await?;
    try_join_all((9..12).map(|node| cluster.start_node(node))).await?;
    wait_for_status(&cluster, "10 disks serve", |it| it["sets"][0]["live_disk_count"] == 10)
        .await?;
    Ok((cluster, uploads))
}
