//! Uploads that outlast gaps in the quorum, slow quorums, I/O errors and a lack of space.

use anyhow::Result;
use barrow_client::{Client, Content, Part};
use barrow_testkit::{Cluster, wait_until};
use futures::future::{join_all, try_join_all};

use crate::repair::wait_for_status;
use crate::{BUCKET, KIB, MIB, configure_cluster, start_cluster, start_cluster_with};

const PART_SIZE: u64 = 64 * KIB;
/// Just over one frame per shard. A disk stops counting a body that takes over 1 s to arrive, as
/// larger ones do on a loaded machine.
const THROTTLED_BODY_SIZE: u64 = 2 * MIB + 64 * KIB;

/// Makes the quorum need a disk that takes 1 s for each body of [`THROTTLED_BODY_SIZE`], so at most
/// 5 are ahead of a first attempt. Stores one as `key`, from which the disk measures its rate.
pub async fn throttle_quorum_disk(cluster: &Cluster, key: &str) -> Result<()> {
    cluster.set_fault(&cluster.nodes[8].disks[0].id, "--bandwidth 260kB").await?;
    cluster.kill_nodes(9..12).await?;
    let content = Content::new(1, THROTTLED_BODY_SIZE);
    cluster.create_node_client(0).put_object(BUCKET, key, content).await?;
    Ok(())
}

pub fn create_client_without_retries(cluster: &Cluster) -> Result<Client> {
    Ok(cluster.create_node_client(0).with_options(|options| options.max_attempts = 1)?)
}

async fn get_gateway_metric(cluster: &Cluster, name: &str) -> Result<f64> {
    Ok(cluster.get_node_metrics(0).await?.sum_values(name))
}

#[tokio::test]
async fn requests_wait_for_a_quorum_without_a_permit_and_use_one_attempt() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let (client, content) = (create_client_without_retries(&cluster)?, Content::new(1, PART_SIZE));
    let finished = client.create_upload(BUCKET, "finished").await?;
    let finished_parts = [client.upload_part(&finished, 1, content).await?];
    let running = client.create_upload(BUCKET, "running").await?;
    cluster.kill_nodes(8..12).await?;

    let restore_quorum = async {
        wait_until("both bodies wait without a permit", || async {
            Ok(get_gateway_metric(&cluster, "barrow_admission_queue_depth").await? == 2.0)
        })
        .await?;
        cluster.start_node(8).await
    };
    let (_, _, running_part, _, ()) = tokio::try_join!(
        async { Ok(client.create_upload(BUCKET, "new").await?) },
        async { Ok(client.complete_upload(&finished, &finished_parts).await?) },
        async { Ok(client.upload_part(&running, 1, content).await?) },
        async { Ok(client.put_object(BUCKET, "object", content).await?) },
        restore_quorum,
    )?;
    client.complete_upload(&running, &[running_part]).await?;
    for key in ["finished", "running", "object"] {
        client.verify_object(BUCKET, key, content).await?;
    }
    Ok(())
}

#[tokio::test]
async fn complete_resumes_after_it_has_lost_its_quorum() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let (client, content) = (create_client_without_retries(&cluster)?, Content::new(1, PART_SIZE));
    let upload = client.create_upload(BUCKET, "master").await?;
    let parts = [client.upload_part(&upload, 1, content).await?];
    cluster.kill_nodes(9..12).await?;
    // Each of the steps of Complete now waits for this disk.
    cluster.set_fault(&cluster.nodes[8].disks[0].id, "--latency 2s").await?;
    let interrupt_quorum = async {
        wait_until("Complete stores the manifest", || async {
            Ok(!cluster.find_files("manifest").is_empty())
        })
        .await?;
        cluster.kill_node(8).await?;
        wait_until("Complete waits", || async {
            Ok(cluster.nodes[0].read_log()?.contains("waits for its set to regain a quorum"))
        })
        .await?;
        cluster.start_node(8).await
    };
    let complete = async { Ok(client.complete_upload(&upload, &parts).await?) };
    tokio::try_join!(complete, interrupt_quorum)?;
    client.verify_object(BUCKET, "master", content).await?;
    Ok(())
}

#[tokio::test]
async fn requests_without_a_quorum_get_slow_down_with_the_cause() -> Result<()> {
    let builder = configure_cluster().with_setting("admission.queue_timeout", "1s");
    let (cluster, _) = start_cluster_with(builder).await?;
    let client = create_client_without_retries(&cluster)?;
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.kill_nodes(8..12).await?;
    for error in [
        client.upload_part(&upload, 1, Content::new(1, PART_SIZE)).await.unwrap_err(),
        client.create_upload(BUCKET, "other").await.unwrap_err(),
    ] {
        assert_eq!(error.get_code(), "SlowDown");
        assert!(error.to_string().contains("has 8 usable disks"), "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn slow_quorum_disk_limits_the_bodies_in_flight() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let client = create_client_without_retries(&cluster)?;
    let upload = client.create_upload(BUCKET, "master").await?;
    throttle_quorum_disk(&cluster, "first").await?;
    let content = Content::new(1, 12 * THROTTLED_BODY_SIZE);
    let parts = client.upload_parts(&upload, content, THROTTLED_BODY_SIZE, 12).await?;
    let peak = get_gateway_metric(&cluster, "barrow_admission_permits_in_use_peak").await?;
    assert!(peak <= 8.0, "{peak} bodies were in flight");
    client.complete_upload(&upload, &parts).await?;
    Ok(())
}

#[tokio::test]
async fn parts_in_the_queue_of_a_set_need_one_attempt_although_its_hosts_fail() -> Result<()> {
    let builder = configure_cluster().with_setting("admission.permits", "128");
    let (cluster, client) = start_cluster_with(builder).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    // The set needs 12 s for all parts, and only its queue makes them wait.
    cluster.set_fault("all", "--bandwidth 100kB").await?;
    client.put_object(BUCKET, "measures-the-rate", Content::new(1, MIB)).await?;
    let content = Content::new(1, 96 * PART_SIZE);
    let client = cluster.create_node_client(5).with_options(|options| options.max_attempts = 1)?;
    let fail_hosts = async {
        wait_until("parts wait for their set", || async {
            let metrics = cluster.get_node_metrics(5).await?;
            Ok(metrics.sum_values("barrow_admission_queue_depth") >= 16.0)
        })
        .await?;
        cluster.kill_node(0).await?;
        cluster.pause_node(1);
        Ok(())
    };
    let upload_parts =
        async { anyhow::Ok(client.upload_parts(&upload, content, PART_SIZE, 96).await?) };
    let (parts, ()) = tokio::try_join!(upload_parts, fail_hosts)?;
    cluster.kill_node(1).await?;
    client.complete_upload(&upload, &parts).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn retry_replaces_a_lost_stream_by_a_disk_that_starts_after_the_other_commits() -> Result<()>
{
    let (cluster, _) = start_cluster().await?;
    let (client, content) = (create_client_without_retries(&cluster)?, Content::new(1, PART_SIZE));
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.kill_nodes(9..12).await?;
    cluster
        .set_fault(&cluster.nodes[8].disks[0].id, "--straggle-rate 1 --straggle-delay 1h")
        .await?;
    let request =
        client.build_part_request(&upload, 1, content).with_header("amz-sdk-request", "attempt=3");
    let replace_disk = async {
        wait_until("8 disks have committed", || async {
            Ok(cluster.find_files("shard").len() == 8)
        })
        .await?;
        cluster.kill_node(8).await?;
        cluster.start_node(9).await
    };
    let send_part = async { Ok(client.send_once(&request).await?.read_to_end().await?) };
    let (response, ()) = tokio::try_join!(send_part, replace_disk)?;
    assert_eq!(response.status, 200);
    let part = Part { number: 1, etag: response.get_header("etag").unwrap().to_owned() };
    client.complete_upload(&upload, &[part]).await?;
    client.verify_object(BUCKET, "master", content).await?;
    Ok(())
}

#[tokio::test]
async fn first_attempt_replaces_two_lost_streams_by_a_disk_that_returns() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    let (client, content) = (create_client_without_retries(&cluster)?, Content::new(1, PART_SIZE));
    let upload = client.create_upload(BUCKET, "master").await?;
    cluster.kill_nodes(10..12).await?;
    // The gateway learns from this part which disks are down.
    let first_part = client.upload_part(&upload, 1, content).await?;
    for disk in &cluster.list_disks()[8..10] {
        cluster.set_fault(&disk.id, "--straggle-rate 1 --straggle-delay 1h").await?;
    }
    let replace_disks = async {
        let count_shards = || {
            let disks = cluster.list_disks().into_iter().take(8);
            disks.map(|disk| disk.find_files("shard").len()).sum::<usize>()
        };
        wait_until("8 disks have committed both parts", || async { Ok(count_shards() == 16) })
            .await?;
        cluster.kill_nodes(8..10).await?;
        cluster.start_node(10).await
    };
    let send_part = async { Ok(client.upload_part(&upload, 2, content).await?) };
    let (second_part, ()) = tokio::try_join!(send_part, replace_disks)?;
    client.complete_upload(&upload, &[first_part, second_part]).await?;
    Ok(())
}

#[tokio::test]
async fn masters_complete_although_their_quorum_needs_disks_with_io_errors() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    for disk in &cluster.list_disks()[..4] {
        cluster.set_fault(&disk.id, "--error-rate 0.02").await?;
    }
    let content = Content::new(1, 200 * PART_SIZE);
    let keys = ["first", "second", "third", "fourth"];
    try_join_all(keys.map(|key| client.upload_object(BUCKET, key, content, PART_SIZE))).await?;
    try_join_all(keys.map(|key| client.verify_object(BUCKET, key, content))).await?;
    Ok(())
}

#[tokio::test]
async fn oldest_upload_finishes_when_space_runs_out() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    cluster.set_fault("all", "--capacity 32MiB --bandwidth 8MB").await?;
    wait_for_status(&cluster, "the capacity applies", |status| {
        (0..12).all(|index| status["nodes"][index]["disks"][0]["total_bytes"] == 32 * MIB)
    })
    .await?;
    // Each disk has space for one master's shards of 18 MiB.
    let content = Content::new(1, 144 * MIB);
    let mut uploads = try_join_all(["a", "b"].map(|key| client.create_upload(BUCKET, key))).await?;
    // The second half of an id is the order of creation.
    uploads.sort_by(|left, right| left.id[16..].cmp(&right.id[16..]));
    let results = join_all(uploads.iter().map(|upload| async {
        let result = client.upload_parts(upload, content, MIB, 4).await;
        if result.is_err() {
            client.abort_upload(upload).await?;
        }
        client.complete_upload(upload, &result?).await
    }))
    .await;
    let codes = Vec::from_iter(results.iter().map(|it| it.as_ref().err().map(|it| it.get_code())));
    assert_eq!(codes, [None, Some("InsufficientStorage")]);
    Ok(())
}
