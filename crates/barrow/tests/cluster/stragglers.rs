//! Uploads with slow, stalled and dead disks, and attempts of one part that overlap.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::{BodyFault, Client, Content, StatusCode, Upload};
use barrow_testkit::{Cluster, Network, wait_until};
use futures::future::try_join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{BUCKET, KIB, MIB, configure_cluster, start_cluster, start_cluster_with};

const PART_SIZE: u64 = 64 * KIB;

async fn get_total(cluster: &Cluster, metric: &str) -> Result<f64> {
    Ok(cluster.get_metrics().await?.sum_values(metric))
}

async fn wait_for_twelve_holders(cluster: &Cluster, key: &str) -> Result<()> {
    let has_twelve = || async { Ok(cluster.get_holders(BUCKET, key).await?.len() == 12) };
    wait_until("the object has 12 holders", has_twelve).await
}

/// Restarts `gateway`, so that only rebuilds can restore the shards that disks have missed.
async fn discard_hints(cluster: &Cluster, gateway: usize) -> Result<()> {
    cluster.kill_node(gateway).await?;
    cluster.start_node(gateway).await
}

/// Uploads 16 parts, and returns how many shards were not sent to their disk.
async fn count_skipped_shards(cluster: &Cluster, client: &Client, upload: &Upload) -> Result<f64> {
    let initial_count = get_total(cluster, "barrow_write_skipped_shards_total").await?;
    client.upload_parts(upload, Content::new(1, 16 * PART_SIZE), PART_SIZE, 16).await?;
    Ok(get_total(cluster, "barrow_write_skipped_shards_total").await? - initial_count)
}

#[tokio::test]
async fn stragglers_finish_and_return_their_budget() -> Result<()> {
    // The budget holds only a few stragglers, so most parts have to wait for theirs.
    let builder = configure_cluster().with_setting("write.straggler_budget", "1MiB");
    let (cluster, client) = start_cluster_with(builder).await?;
    cluster.set_fault("all", "--straggle-rate 0.1 --straggle-delay 300ms").await?;
    let content = Content::new(1, 100 * PART_SIZE);
    client.upload_object(BUCKET, "master", content, PART_SIZE).await?;

    client.verify_object(BUCKET, "master", content).await?;
    assert_eq!(get_total(&cluster, "barrow_complete_rebuilt_shards_total").await?, 0.0);
    wait_for_twelve_holders(&cluster, "master").await?;
    wait_until("the straggler budget is unused", || async {
        Ok(get_total(&cluster, "barrow_write_straggler_bytes").await? == 0.0)
    })
    .await
}

#[tokio::test]
async fn parts_larger_than_the_budget_pass_three_unresponsive_disks() -> Result<()> {
    let builder = configure_cluster().with_setting("write.straggler_budget", "1MiB");
    let (cluster, _) = start_cluster_with(builder).await?;
    let client = cluster.create_node_client(0);
    cluster.set_fault(&cluster.nodes[1].disks[0].id, "--stall").await?;
    cluster.pause_node(2);
    cluster.kill_node(3).await?;
    let content = Content::new(1, 64 * MIB);
    client.upload_object(BUCKET, "master", content, 32 * MIB).await?;
    client.verify_object(BUCKET, "master", content).await?;
    cluster.resume_node(2);
    Ok(())
}

#[tokio::test]
async fn slow_disk_is_skipped_until_it_recovers() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.set_fault(&cluster.nodes[5].disks[0].id, "--bandwidth 20kB").await?;
    wait_until("writes skip the slow disk", || async {
        Ok(count_skipped_shards(&cluster, &client, &upload).await? > 0.0
            && cluster.get_node_metrics(5).await?.sum_values("barrow_disk_exclusions_total") > 0.0)
    })
    .await?;
    cluster.clear_fault("all").await?;
    wait_until("writes use every disk", || async {
        Ok(count_skipped_shards(&cluster, &client, &upload).await? == 0.0)
    })
    .await
}

#[tokio::test]
async fn backfill_restores_common_holders_before_complete() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(11);
    let upload = client.create_upload(BUCKET, "master").await?;
    let content = Content::new(1, 2 * PART_SIZE);
    let mut parts = Vec::new();
    for (payload, (number, nodes)) in content.split_parts(PART_SIZE).zip([(1, 0..3), (2, 3..6)]) {
        cluster.kill_nodes(nodes.clone()).await?;
        parts.push(client.upload_part(&upload, number, payload).await?);
        discard_hints(&cluster, 11).await?;
        cluster.start_nodes(nodes).await?;
        cluster.wait_until_healthy().await?;
    }
    wait_until("every part has 12 holders", || async {
        let inspection = cluster.inspect_upload(&upload).await?;
        Ok((0..2).all(|index| inspection["parts"][index]["holders"].get(11).is_some()))
    })
    .await?;
    assert_eq!(get_total(&cluster, "barrow_hints_delivered_total").await?, 0.0);
    client.complete_upload(&upload, &parts).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn paused_attempt_cannot_outrank_its_retry() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let resume = CancellationToken::new();
    // The pause follows the first extent, so that files on the disks show the attempt to be open.
    let paused = (client.build_part_request(&upload, 1, Content::new(1, 128 * MIB)))
        .with_signing_time(SystemTime::now() - Duration::from_mins(1))
        .with_body_fault(BodyFault::Pause { offset: 127 * MIB, resume: resume.clone() });
    let retry_content = Content::new(2, PART_SIZE);
    let send_retry = async {
        let _resume_on_drop = resume.clone().drop_guard();
        wait_until("the first attempt has written an extent", || async {
            let mut files = cluster.list_disks().into_iter().flat_map(|disk| disk.list_files());
            Ok(files.any(|(path, _)| path.parent().is_some_and(|parent| parent.ends_with("tmp"))))
        })
        .await?;
        anyhow::Ok(client.upload_part(&upload, 1, retry_content).await?)
    };
    let (paused_response, part) = tokio::join!(client.send_once(&paused), send_retry);

    // A 200 would make it the last acknowledged body.
    assert_eq!(paused_response?.status, StatusCode::SERVICE_UNAVAILABLE);
    client.complete_upload(&upload, &[part?]).await?;
    Ok(client.verify_object(BUCKET, "master", retry_content).await?)
}

#[tokio::test]
async fn idle_disks_hedge_writes_that_straggle() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    cluster.set_fault("all", "--straggle-rate 0.05 --straggle-delay 2s").await?;
    let content = Content::new(1, 40 * PART_SIZE);
    wait_until("a disk has hedged a write", || async {
        client.upload_object(BUCKET, "master", content, PART_SIZE).await?;
        Ok(get_total(&cluster, "barrow_write_hedged_shards_total").await? > 0.0)
    })
    .await?;
    wait_for_twelve_holders(&cluster, "master").await?;
    cluster.run_command(&["admin", "verify", &format!("{BUCKET}/master")]).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn four_slow_disks_leave_a_quorum() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    for disk in &cluster.list_disks()[..4] {
        cluster.set_fault(&disk.id, "--bandwidth 500kB").await?;
    }
    let content = Content::new(1, 300 * PART_SIZE);
    client.upload_object(BUCKET, "master", content, PART_SIZE).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn long_rebuilds_for_complete_do_not_make_their_target_slow() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(11);
    let upload = client.create_upload(BUCKET, "master").await?;
    let mut parts = Vec::new();
    for (numbers, nodes) in [(1..=40, 0..3), (41..=80, 3..6)] {
        cluster.kill_nodes(nodes.clone()).await?;
        let upload_part = |number| client.upload_part(&upload, number, Content::new(1, MIB));
        parts.extend(try_join_all(numbers.map(upload_part)).await?);
        discard_hints(&cluster, 11).await?;
        cluster.start_nodes(nodes).await?;
        cluster.wait_until_healthy().await?;
    }
    // A rebuild then takes about 1 s.
    cluster.set_fault("all", "--bandwidth 1MB").await?;

    let other_upload = client.create_upload(BUCKET, "other").await?;
    let resume = CancellationToken::new();
    let paused = (client.build_part_request(&other_upload, 1, Content::new(2, PART_SIZE)))
        .with_body_fault(BodyFault::Pause { offset: KIB, resume: resume.clone() });
    let complete_upload = async {
        let _resume_on_drop = resume.drop_guard();
        client.complete_upload(&upload, &parts).await
    };
    let initial_count = get_total(&cluster, "barrow_write_dropped_shards_total").await?;
    tokio::try_join!(client.send(&paused), complete_upload)?;
    assert_eq!(get_total(&cluster, "barrow_write_dropped_shards_total").await?, initial_count);
    assert!(get_total(&cluster, "barrow_shards_rebuilt_total").await? > 0.0);
    assert_eq!(get_total(&cluster, "barrow_hints_delivered_total").await?, 0.0);
    Ok(())
}

/// Makes each call from `gateway` to `peer` take at least 500 ms, which counts as a late reply.
async fn delay_replies(network: &Network, gateway: usize, peer: usize) -> ! {
    let (requests, replies) = ((gateway, peer), (peer, gateway));
    loop {
        for (links, duration_ms) in
            [(vec![replies], 50), (vec![requests, replies], 500), (vec![requests], 50)]
        {
            network.set_blocked_links(links);
            sleep(Duration::from_millis(duration_ms)).await;
        }
    }
}

#[tokio::test]
async fn late_node_is_used_when_a_quorum_needs_it() -> Result<()> {
    let (mut cluster, _) = start_cluster().await?;
    let network = Network::install_relays(&mut cluster).await?;
    let client = cluster.create_node_client(0);
    let (old_content, new_content) = (Content::new(1, MIB), Content::new(2, MIB));
    let get_skipped_count = || async {
        let metrics = cluster.get_node_metrics(0).await?;
        anyhow::Ok(metrics.sum_values("barrow_write_skipped_shards_total"))
    };
    let check_quorums = async {
        wait_until("writes skip only the late node", || async {
            let initial_count = get_skipped_count().await?;
            client.put_object(BUCKET, "master", old_content).await?;
            Ok(get_skipped_count().await? == initial_count + 1.0)
        })
        .await?;
        cluster.kill_nodes(9..12).await?;
        // Only the second write is admitted by a gateway that knows of the dead nodes.
        client.put_object(BUCKET, "master", old_content).await?;
        client.put_object(BUCKET, "master", new_content).await?;

        cluster.pause_node(8);
        client.verify_object(BUCKET, "master", new_content).await?;
        cluster.kill_node(8).await?;
        client.verify_object(BUCKET, "master", new_content).await?;
        assert_eq!(client.get_object(BUCKET, "absent").await.unwrap_err().get_code(), "NoSuchKey");

        cluster.kill_node(7).await?;
        let error = client.get_object(BUCKET, "absent").await.unwrap_err();
        assert_eq!(error.get_code(), "ServiceUnavailable");
        Ok(())
    };
    tokio::select! {
        result = check_quorums => result,
        never = delay_replies(&network, 0, 1) => never,
    }
}
