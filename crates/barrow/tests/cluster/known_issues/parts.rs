//! Parts and completions whose history no node can know.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::{Client, Part, Upload};
use barrow_testkit::{Cluster, wait_until};
use tokio::time::sleep;

use super::check_all_trials;
use crate::s3_api::part_attempts::{finish_part, start_part};
use crate::{BUCKET, start_cluster};

async fn start_upload() -> Result<(Cluster, Client, Upload, Part)> {
    let (cluster, _) = start_cluster().await?;
    let client = cluster.create_node_client(0);
    let upload = client.create_upload(BUCKET, "master").await?;
    let part = client.upload_part(&upload, 1, "first").await?;
    Ok((cluster, client, upload, part))
}

async fn is_listed(client: &Client, upload: &Upload, part: &Part) -> Result<bool> {
    Ok(client.list_parts(upload).await?.iter().any(|listed| listed.etag == part.etag))
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn part_whose_response_is_lost_leaves_the_acknowledged_body() {
    let (cluster, client, upload, part) = start_upload().await.unwrap();
    // The node cannot tell a discarded response from a lost one.
    drop(cluster.create_client().upload_part(&upload, 1, "second").await.unwrap());
    assert!(is_listed(&client, &upload, &part).await.unwrap(), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn part_that_is_delayed_by_the_lead_of_its_clock_leaves_the_acknowledged_body() {
    let run_trial = async || {
        const CLOCK_LEAD: Duration = Duration::from_secs(3);
        let (_cluster, client, upload, part) = start_upload().await?;
        let delayed = client.build_part_request(&upload, 1, "delayed");
        let delayed = delayed.with_signing_time(SystemTime::now() + CLOCK_LEAD);
        sleep(CLOCK_LEAD).await;
        client.send_once(&delayed).await?;
        is_listed(&client, &upload, &part).await
    };
    assert!(check_all_trials(run_trial).await, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn overlapping_attempt_with_an_earlier_signature_is_acknowledged() {
    let (cluster, client) = start_cluster().await.unwrap();
    let upload = client.create_upload(BUCKET, "master").await.unwrap();
    let mut earlier = start_part(&cluster, &upload, 60).await.unwrap();
    client.upload_part(&upload, 1, "b").await.unwrap();
    assert!(finish_part(&mut earlier, b'a').await.unwrap(), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn replaced_body_stays_replaced_after_five_rollbacks() {
    let run_trial = async || {
        let (cluster, client, upload, replaced) = start_upload().await?;
        let replacement = cluster.create_client().upload_part(&upload, 1, "second").await?;
        let md5 = replacement.etag.replace('"', "");
        let has_all_files =
            || async { Ok(["shard", "marker"].map(|it| cluster.find_files(it).len()) == [24; 2]) };
        wait_until("every disk has both bodies", has_all_files).await?;
        cluster.kill_nodes(0..12).await?;
        // Leaves the files of 12 shards and 9 markers, of which 5 each were rolled back.
        for (extension, kept_count) in [("shard", 7), ("marker", 4)] {
            let mut paths = cluster.find_files(extension);
            paths.retain(|path| path.to_string_lossy().contains(&md5));
            paths[kept_count..].iter().try_for_each(fs::remove_file).unwrap();
        }
        cluster.start_nodes(0..12).await?;
        cluster.wait_until_healthy().await?;
        Ok(!is_listed(&client, &upload, &replaced).await?)
    };
    assert!(check_all_trials(run_trial).await, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn nine_disks_hold_a_master_when_its_client_reads_the_response_of_complete() {
    let (cluster, client, upload, part) = start_upload().await.unwrap();
    let lose_disks = async |nodes: std::ops::Range<usize>| {
        cluster.kill_nodes(nodes.clone()).await.unwrap();
        cluster.list_disks()[nodes].iter().try_for_each(|disk| disk.wipe_files()).unwrap();
    };
    cluster.wait_until_healthy().await.unwrap();
    lose_disks(9..12).await;
    let response = tokio::spawn(async move { client.complete_upload(&upload, &[part]).await });
    // A node that is killed before the response exists can make Complete fail instead.
    wait_until("the response has arrived", || async { Ok(response.is_finished()) }).await.unwrap();
    lose_disks(8..9).await;
    response.await.unwrap().unwrap();
    // A repeated attempt of the part leaves two files on a disk.
    let holders = cluster.list_disks().into_iter().filter(|it| !it.find_files("shard").is_empty());
    assert!(holders.count() >= 9, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn part_that_its_client_abandons_at_once_leaves_the_next_body() {
    let run_trial = async || {
        let (_cluster, client, upload, _) = start_upload().await?;
        // A clock that is ahead keeps a slow test from making the first request late.
        let time = SystemTime::now() + Duration::from_mins(5);
        let [abandoned, next] = ["abandoned", "next"]
            .map(|body| client.build_part_request(&upload, 1, body).with_signing_time(time));
        assert!(client.send_once(&next).await?.status.is_success());
        let expected = client.list_parts(&upload).await?;
        client.send_once(&abandoned).await?;
        Ok(client.list_parts(&upload).await? == expected)
    };
    assert!(check_all_trials(run_trial).await, "known issue");
}
